"""Chooses the replicas to which a plan sends uploads."""

from collections import Counter
from itertools import chain
from typing import Final

from polefuse.constants import FRAMES_PER_SECOND, REPLICA_COUNT
from polefuse.server.sector.collection import FrameCollection
from polefuse.server.sector.settings import SectorSettings
from polefuse.wire.upload import select_receiver

# A path has failed once this many consecutive uploads through it were lost.
_FAILURE_LOSS_COUNT: Final = 6
_EXCLUSION_FRAMES: Final = 2 * FRAMES_PER_SECOND
# With fewer poles uploading, the loss of one of two receivers would leave intersections blind.
_PAIR_GRANTED_FRACTION: Final = 0.7


class ReceiverMonitor:
    """Tracks, from the frames that this replica proposes, which receivers deliver uploads."""

    def __init__(self, node: int) -> None:
        self._node = node
        self._loss_counts: Counter[int] = Counter()
        self._starved_count = 0
        self._excluded_frames: dict[int, int] = {}  # by node

    @property
    def is_starved(self) -> bool:
        """Whether the newest granted uploads were lost through every receiver."""
        return self._starved_count >= _FAILURE_LOSS_COUNT

    @property
    def excluded_nodes(self) -> tuple[int, ...]:
        """The nodes that get no uploads until they are readmitted."""
        return tuple(self._excluded_frames)

    def observe_frame(self, collection: FrameCollection) -> None:
        """Count the uploads of a closing frame that went to a receiver that delivered none."""
        frame, receivers = collection.frame, collection.plan.receivers
        delivering = collection.relaying_nodes | (
            {self._node} if collection.direct_entries else set()
        )
        for node in delivering:
            self._loss_counts[node] = self._starved_count = 0
        if delivering.issuperset(receivers):
            return
        for pole_row in chain.from_iterable(grants.by_row for grants in collection.grant_sets):
            node = select_receiver(receivers, frame, pole_row, ordinal=0)
            if not delivering:
                self._starved_count += 1
            elif node not in delivering:
                self._loss_counts[node] += 1
                if self._loss_counts[node] >= _FAILURE_LOSS_COUNT:
                    self._excluded_frames[node] = frame
        if self.is_starved:
            self._excluded_frames.clear()

    def observe_hello(self, node: int, frame: int) -> None:
        """Readmit node, which has received a hello and reached this replica with it."""
        if frame >= self._excluded_frames.get(node, frame) + _EXCLUSION_FRAMES:
            del self._excluded_frames[node], self._loss_counts[node]

    def adopt_exclusions(self, frame: int, excluded_nodes: tuple[int, ...]) -> None:
        """Continue from the choice of the replica that planned frame."""
        self._excluded_frames = dict.fromkeys(excluded_nodes, frame)
        self._starved_count = 0

    def choose_receivers(
        self, settings: SectorSettings, owner_node: int, granted_count: int
    ) -> tuple[int, ...]:
        """Return the receivers of a frame in which granted_count poles upload."""
        if settings.routing == "owner":
            return (owner_node,)
        nodes = tuple([node for node in settings.members if node not in self._excluded_frames])
        is_redundant = granted_count >= _PAIR_GRANTED_FRACTION * len(settings.pole_ids)
        if settings.routing == "pair" and is_redundant and len(nodes) == REPLICA_COUNT:
            return nodes[:2] if owner_node != nodes[-1] else (nodes[0], owner_node)
        return nodes or settings.members
