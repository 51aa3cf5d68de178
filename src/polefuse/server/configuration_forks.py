"""Keeps credentials revoked if an access list that was given up returns with its data volume."""

from msgspec.structs import replace

from polefuse.config.access import AccessList
from polefuse.config.revisions import descends_from
from polefuse.config.site import Record


class AccessFork(Record, frozen=True):
    """Two lines of access lists that follow base. Each field is the latest known of its line."""

    base: AccessList
    lost: AccessList
    replacement: AccessList | None = None  # None until a change gives up lost

    def advance_replacement(self, access: AccessList) -> "AccessFork":
        """Return this fork after the node has used access."""
        if self._is_on_lost_line(access) or not descends_from(
            access, self.replacement or self.base
        ):
            return self
        return replace(self, replacement=access)

    def apply_revocations(self, access: AccessList) -> AccessList:
        """Return access without the credentials that only the other line has revoked."""
        other = self.replacement
        if other is None or not self._is_on_lost_line(access):
            return access
        revoked_tokens = set(self.base.tokens) - set(other.tokens)
        if all(token in revoked_tokens for token in access.tokens if token.role == "admin"):
            # Without an admin token, no command could resolve the fork.
            revoked_tokens = {token for token in revoked_tokens if token.role != "admin"}
        oldest_generations = other.key_generations | other.previous_key_generations
        for pole in other.revoked_poles - self.base.revoked_poles:
            next_generation = self.lost.key_generations.get(pole, 0) + 1
            oldest_generations[pole] = max(oldest_generations.get(pole, 0), next_generation)
        revoked_poles = {
            pole
            for pole, oldest in oldest_generations.items()
            if access.key_generations.get(pole, 0) < oldest
        }
        return replace(
            access,
            tokens=tuple(token for token in access.tokens if token not in revoked_tokens),
            revoked_poles=access.revoked_poles | revoked_poles,
            previous_key_generations={
                pole: generation
                for pole, generation in access.previous_key_generations.items()
                if generation >= oldest_generations.get(pole, 0)
            },
        )

    def _is_on_lost_line(self, access: AccessList) -> bool:
        return descends_from(access, self.lost) or descends_from(self.lost, access)


class AccessForks(Record, frozen=True):
    """The content of the file in the cache directory."""

    items: tuple[AccessFork, ...] = ()

    def record_access(self, access: AccessList, recoverable: AccessList) -> "AccessForks":
        """Return the forks once the node uses access, while its cache directory has recoverable."""
        items = [item.advance_replacement(access) for item in self.items]
        if recoverable != access:
            items = [item for item in items if item.replacement]
            items.append(AccessFork(access, recoverable))
        return AccessForks(
            tuple(
                item for item in items if item.replacement or not descends_from(access, item.lost)
            )
        )

    def apply_revocations(self, access: AccessList) -> AccessList:
        """Return the list to enforce instead of access."""
        for item in self.items:
            access = item.apply_revocations(access)
        return access
