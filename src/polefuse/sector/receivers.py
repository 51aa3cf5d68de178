"""Chooses the replicas to which a plan sends uploads."""

from collections import Counter
from collections.abc import Sequence
from itertools import chain
from typing import Final

from polefuse.constants import FRAMES_PER_SECOND, PLAN_LEAD_FRAMES, REPLICA_COUNT
from polefuse.sector.collection import FrameCollection
from polefuse.sector.settings import SectorSettings
from polefuse.wire.upload import select_receiver

# A receiver has failed once it has delivered none of this many uploads, in this many frames.
# A single frame can miss its relay because either worker stalled.
_FAILURE_LOSS_COUNT: Final = 6
_FAILURE_FRAME_COUNT: Final = 2
# The same for the last standby. An owner that cannot receive from its peers proposes fewer frames
# than this, so its plans leave uploads with the standby that takes over.
_LAST_STANDBY_FRAME_COUNT: Final = PLAN_LEAD_FRAMES + 2
# A delivery cancels the losses that are at least this old.
_LOSS_MEMORY_FRAMES: Final = 3
# The uploads of a frame that has closed early are counted this much later.
_LATE_FRAMES: Final = 2
_EXCLUSION_FRAMES: Final = 2 * FRAMES_PER_SECOND
# Another owner can do better only if an upload, or a hello through a peer, is this recent.
_CONTACT_FRAMES: Final = 5 * FRAMES_PER_SECOND
# With fewer poles uploading, the loss of one of two receivers would leave intersections blind.
_PAIR_GRANTED_FRACTION: Final = 0.7


class ReceiverMonitor:
    """Tracks, from the frames that this replica proposes, which receivers deliver uploads.

    A receiver whose relays are merely late is excluded only while the other two are in use.
    """

    def __init__(self, node: int) -> None:
        self._is_member_down = False
        self._avoided_nodes: Sequence[int] = ()
        self._node = node
        self._loss_counts: dict[int, dict[int, int]] = {}  # by node, then frame
        self._starved_count = self._contact_frame = 0
        self._excluded_frames: dict[int, int] = {}  # by node
        self._shortened: list[FrameCollection] = []  # not yet judged, oldest first

    @property
    def is_starved(self) -> bool:
        """Whether the newest granted uploads were lost through every receiver."""
        return self._starved_count >= _FAILURE_LOSS_COUNT

    @property
    def excluded_nodes(self) -> tuple[int, ...]:
        """The nodes that get no uploads until they are readmitted."""
        return tuple(self._excluded_frames)

    def observe_frame(self, collection: FrameCollection) -> None:
        """Observe a closing frame. One that closes early is judged with its late uploads."""
        while self._shortened and self._shortened[0].frame + _LATE_FRAMES <= collection.frame:
            if (earlier := self._shortened.pop(0)).frame + _LATE_FRAMES == collection.frame:
                self._observe_deliveries(earlier)
        if collection.is_shortened:
            self._shortened.append(collection)
        else:
            self._observe_deliveries(collection)

    def _observe_deliveries(self, collection: FrameCollection) -> None:
        """Count the uploads of collection that went to a receiver that delivered none."""
        frame, receivers = collection.frame, collection.plan.receivers
        delivering = collection.find_delivering_nodes(self._node)
        for node in delivering.intersection(self._loss_counts):
            entries = self._loss_counts.pop(node).items()
            if recent := {key: item for key, item in entries if frame - key < _LOSS_MEMORY_FRAMES}:
                self._loss_counts[node] = recent
        if delivering:
            self._starved_count, self._contact_frame = 0, frame
        if delivering.issuperset(receivers):
            return
        if delivering:
            rows = chain.from_iterable(grants.pole_rows for grants in collection.grant_sets)
            counts = Counter(select_receiver(receivers, frame, row, ordinal=0) for row in rows)
            for node in counts.keys() - delivering:
                self._count_losses(collection, node, counts[node])
        else:
            self._starved_count += sum(len(grants.pole_rows) for grants in collection.grant_sets)
            if self.is_starved:
                self._excluded_frames.clear()
            if frame > self._contact_frame + _CONTACT_FRAMES:  # The poles are down.
                self._starved_count = 0

    def observe_members(self, is_member_down: bool, avoided_nodes: Sequence[int]) -> None:
        """Record what the replicas' heartbeats show. Replica describes avoided_nodes."""
        self._is_member_down, self._avoided_nodes = is_member_down, avoided_nodes

    def observe_uploads(self, node: int) -> None:
        """Record that node has relayed uploads, on time or not."""
        if self._excluded_frames and self._excluded_frames.keys() != {node}:
            self._readmit_node(node)

    def observe_hello(self, node: int, frame: int) -> None:
        """Readmit node, which has received a hello and reached this replica with it."""
        if node != self._node:
            self._contact_frame = max(self._contact_frame, frame)
        if frame >= self._excluded_frames.get(node, frame) + _EXCLUSION_FRAMES:
            self._readmit_node(node)

    def adopt_exclusions(self, frame: int, excluded_nodes: tuple[int, ...]) -> None:
        """Continue from the choice of the replica that planned frame."""
        self._excluded_frames = dict.fromkeys(excluded_nodes, frame)
        self._starved_count = 0

    def choose_receivers(
        self, settings: SectorSettings, owner_node: int, granted_fraction: float
    ) -> tuple[int, ...]:
        """Return the receivers of a frame in which granted_fraction of the poles upload."""
        # With a member down, every quorum needs the owner, so a standby has no use for uploads.
        if settings.routing == "owner" or self._is_member_down:
            return (owner_node,)
        if owner_node != self._node:  # It may have been late, but not for frames that it owns.
            self._readmit_node(owner_node)
        nodes = tuple([node for node in settings.members if node not in self._excluded_frames])
        is_redundant = granted_fraction >= _PAIR_GRANTED_FRACTION
        if settings.routing == "pair" and is_redundant and len(nodes) == REPLICA_COUNT:
            standbys = [node for node in nodes if node != owner_node]
            standby = min(standbys, key=self._avoided_nodes.count)
            return tuple([node for node in nodes if node in (owner_node, standby)])
        # The first receiver other than the owner is the standby.
        return tuple(sorted(nodes or settings.members, key=self._avoided_nodes.count))

    def _count_losses(self, collection: FrameCollection, node: int, loss_count: int) -> None:
        is_taken_over = collection.owner_node == node != self._node
        plan, offset_ns = collection.plan, collection.batch_ns - collection.capture_ns
        is_spike = plan.first_batch_offset_ns < plan.last_batch_offset_ns <= offset_ns
        if is_spike and not is_taken_over:  # Its uploads may have arrived after its last relay.
            return
        counts = self._loss_counts.setdefault(node, {})
        counts[collection.frame] = loss_count
        is_last_standby = bool(self._excluded_frames.keys() - {node, self._node})
        frame_count = _LAST_STANDBY_FRAME_COUNT if is_last_standby else _FAILURE_FRAME_COUNT
        is_lasting = is_taken_over or len(counts) >= frame_count
        if is_lasting and sum(counts.values()) >= _FAILURE_LOSS_COUNT:
            if node not in self._excluded_frames:
                self._loss_counts = {node: counts}  # the others' may be of late uploads
            self._excluded_frames[node] = collection.frame

    def _readmit_node(self, node: int) -> None:
        self._excluded_frames.pop(node, None)
        self._loss_counts.pop(node, None)
