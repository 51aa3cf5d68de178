"""Who votes on a frame, and which sets of votes are a quorum."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Final

import msgspec

from polefuse.constants import REPLICA_COUNT
from polefuse.storage.values import Epoch, EpochSettings

# Two unfenced votes are a quorum, and so are any three votes.
UNFENCED_WEIGHT: Final = 3
FENCED_WEIGHT: Final = 2
_QUORUM_WEIGHT: Final = 6


def compute_vote_weight(start: int, fence_frame: int) -> int:
    """Return the weight of a vote on frames from start by a replica with that fence."""
    return UNFENCED_WEIGHT if start > fence_frame else FENCED_WEIGHT


class Voters(msgspec.Struct, frozen=True, gc=False):
    """The surviving members of an epoch, and the successors of the destroyed ones.

    The successors together cast the fenced vote that each destroyed member would cast with an empty
    disk. Any of them may have copied a frame since, and then it does not vote.

    A joint round follows a sealed frame that cannot be decided now. It also needs a quorum of each
    of sealed_groups, so its decision holds whether or not that frame has decided its epoch.
    """

    members: tuple[int, ...]
    successors: tuple[int, ...] | None = None  # None unless a member is destroyed
    sealed_groups: tuple[tuple[int, ...], ...] = ()  # the members of each possible epoch

    @property
    def nodes(self) -> tuple[int, ...]:
        nodes = (*self.members, *self.successors) if self.successors else self.members
        return tuple(sorted({*nodes}.union(*self.sealed_groups))) if self.sealed_groups else nodes

    def is_quorum(self, weights: Mapping[int, int]) -> bool:
        """Return whether the votes with these weights, by node, complete a phase."""
        total_weight = sum([weights.get(node, 0) for node in self.members])
        if self.successors is not None and weights.keys() >= set(self.successors):
            total_weight += FENCED_WEIGHT * (REPLICA_COUNT - len(self.members))
        # A lone survivor needs the votes of all nodes that are left.
        for group in self.sealed_groups if len(self.members) > 1 else ():
            total_weight = min(total_weight, sum(weights.get(node, 0) for node in group))
        return total_weight >= _QUORUM_WEIGHT


def find_voters(
    epoch: Epoch, epochs: Sequence[Epoch], target: EpochSettings, sealed_members: Iterable[int]
) -> Voters:
    """Return the voters of epoch. sealed_members belong to epochs that may have been decided."""
    members = epoch.configuration.members
    later = [item.configuration for item in epochs if item.first_frame > epoch.first_frame]
    destroyed = {node for item in (*later, target) for node in item.destroyed_nodes}
    if destroyed.isdisjoint(members):
        return Voters(members)
    successors = {*sealed_members, *(node for item in (*later, target) for node in item.members)}
    return Voters(
        tuple(node for node in members if node not in destroyed),
        tuple(sorted(successors.difference(members, destroyed))),
    )
