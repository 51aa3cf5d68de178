"""Revocations that need no revision number, for when the voters cannot decide one."""

from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from polefuse.config.access import AccessList, create_key_generation
from polefuse.config.revisions import hash_content
from polefuse.config.site import Record


class Revocations(Record, frozen=True):
    """A set that only grows within a generation, so that nodes can merge copies in any order."""

    token_digests: frozenset[str] = frozenset()
    # By pole ID, the lowest key generation that may be valid.
    oldest_generations: dict[int, int] = msgspec.field(default_factory=dict)

    def __bool__(self) -> bool:
        return bool(self.token_digests or self.oldest_generations)

    def __or__(self, other: "Revocations | None") -> "Revocations":
        if not other:
            return self
        # Of two generations of one pole, the higher is sorted last and therefore kept.
        generations = sorted([*self.oldest_generations.items(), *other.oldest_generations.items()])
        return Revocations(self.token_digests | other.token_digests, dict(generations))

    def compute_checksum(self) -> str:
        """Return the checksum of the set, or an empty string if it is empty."""
        fields = sorted(self.token_digests), sorted(self.oldest_generations.items())
        return hash_content(msgspec.json.encode(fields)) if self else ""

    def compute_rank(self) -> int:
        """Return a number that exceeds the rank of every proper subset."""
        return len(self.token_digests) + sum(self.oldest_generations.values())

    def restrict_access(self, access: AccessList) -> AccessList:
        """Return access without the revoked credentials."""
        tokens = [item for item in access.tokens if item.sha256 not in self.token_digests]
        if all(item.role != "admin" for item in tokens):
            # Without an admin token, no command could correct access.
            tokens = [item for item in access.tokens if item in tokens or item.role == "admin"]
        revoked_poles = {
            pole
            for pole, oldest in self.oldest_generations.items()
            if access.key_generations.get(pole, 0) < oldest
        }
        return replace(
            access,
            tokens=tuple(tokens),
            revoked_poles=access.revoked_poles | revoked_poles,
            previous_key_generations={
                pole: generation
                for pole, generation in access.previous_key_generations.items()
                if generation >= self.oldest_generations.get(pole, 0)
            },
        )

    def reissue_pole_keys(self, access: AccessList, poles: Collection[int]) -> AccessList:
        """Return access in which each of poles has only a new key, which no revocation covers."""
        generations = {
            pole: create_key_generation(
                max(access.key_generations.get(pole, 0), self.oldest_generations.get(pole, 0))
            )
            for pole in poles
        }
        return replace(
            access,
            key_generations=access.key_generations | generations,
            revoked_poles=access.revoked_poles.difference(poles),
            previous_key_generations={
                pole: generation
                for pole, generation in access.previous_key_generations.items()
                if pole not in poles
            },
        )


def extract_revocations(current: AccessList, target: AccessList) -> Revocations:
    """Return what target revokes. For a pole, that includes the keys of unknown earlier changes."""
    return Revocations(
        frozenset(item.sha256 for item in set(current.tokens) - set(target.tokens)),
        {
            pole: create_key_generation(current.key_generations.get(pole, 0))
            for pole in target.revoked_poles - current.revoked_poles
        },
    )
