"""Keeps credentials revoked if an access list that was given up returns with its data volume."""

from msgspec.structs import replace

from polefuse.config.access import AccessList
from polefuse.config.revisions import descends_from, index_lineage
from polefuse.config.revocations import Revocations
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

    def find_revocations(self, access: AccessList) -> Revocations:
        """Return the revocations of the other line if access lacks one of them."""
        other = self.replacement
        if other is None or not self._is_on_lost_line(access):
            return Revocations()
        digests = frozenset(item.sha256 for item in set(self.base.tokens) - set(other.tokens))
        oldest_generations = other.key_generations | other.previous_key_generations
        for pole in other.revoked_poles - self.base.revoked_poles:
            generations = (item.key_generations.get(pole, 0) for item in (self.lost, other))
            oldest_generations[pole] = max(generations) + 1
        revocations = Revocations(digests, oldest_generations)
        return revocations if revocations.restrict_access(access) != access else Revocations()

    def _is_on_lost_line(self, access: AccessList) -> bool:
        return _extends_line(access, self.lost) or _extends_line(self.lost, access)


def _extends_line(access: AccessList, ancestor: AccessList) -> bool:
    """Unlike descends_from, this tells apart two lines that have reached the same content."""
    own, other = index_lineage(access), index_lineage(ancestor)
    return descends_from(access, ancestor) and all(
        own[revision] == other[revision] for revision in own.keys() & other.keys()
    )


class AccessForks(Record, frozen=True):
    """The content of the file in the cache directory."""

    items: tuple[AccessFork, ...] = ()
    revocations: Revocations | None = None  # a copy of ConfigurationStore.revocations

    def record_access(self, access: AccessList, recoverable: AccessList) -> "AccessForks":
        """Return the forks once the node uses access, while its cache directory has recoverable."""
        items = [item.advance_replacement(access) for item in self.items]
        if recoverable != access:
            items = [item for item in items if item.replacement]
            items.append(AccessFork(access, recoverable))
        items = [item for item in items if item.replacement or not _extends_line(access, item.lost)]
        return replace(self, items=tuple(items))
