"""Chooses the replicas to which a plan sends uploads."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import chain, compress
from typing import Final

import numpy as np

from polefuse.constants import FRAMES_PER_SECOND, PLAN_LEAD_FRAMES, REPLICA_COUNT
from polefuse.sector.collection import FrameCollection
from polefuse.sector.settings import SectorSettings
from polefuse.storage.limits import MAX_FRAME
from polefuse.wire.hello import Hello
from polefuse.wire.plan import Plan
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
# A slow member's votes delay grants and shorten the wait for uploads. It would be a poor owner too,
# so only this many frames in a row without uploads count as starvation.
_SLOW_STARVATION_FRAME_COUNT: Final = 5
_EXCLUSION_FRAMES: Final = 2 * FRAMES_PER_SECOND
# Another owner can do better only if an upload, or a hello through a peer, is this recent.
_CONTACT_FRAMES: Final = 5 * FRAMES_PER_SECOND
# With fewer poles uploading, the loss of one of two receivers would leave intersections blind.
_PAIR_GRANTED_FRACTION: Final = 0.7


@dataclass(slots=True)
class _Uplink:
    """The recent losses of one radio sector, whose path to a node can fail by itself."""

    loss_counts: dict[int, dict[int, int]] = field(default_factory=dict)  # by node, then frame
    failed_nodes: set[int] = field(default_factory=set)  # excluded because of loss_counts
    starved_count: int = 0  # uploads since the latest delivery through any receiver
    starved_frame: int = 0  # of the first of them
    delivery_frame: int = 0
    hello_frame: int = 0  # of the newest hello through a peer
    direct_frame: int = 0  # of the newest upload or hello that came to this replica itself

    @property
    def is_starved(self) -> bool:
        """Whether its uploads are lost, and a peer has shown that its poles are not just down."""
        return self.starved_count >= _FAILURE_LOSS_COUNT and (
            self.hello_frame >= self.starved_frame + _FAILURE_FRAME_COUNT
            or self.delivery_frame > self.direct_frame + _CONTACT_FRAMES
        )


class ReceiverMonitor:
    """Tracks, from the frames that this replica proposes, which receivers deliver uploads.

    A receiver whose relays are merely late is excluded only while the other two are in use.

    Attributes:
        decided_frame: The newest that this replica has learned, which the caller sets.
        has_slow_member: Likewise. That member would be a poorer standby than a late one.
    """

    def __init__(self, node: int) -> None:
        self.decided_frame = MAX_FRAME
        self.has_slow_member = False
        self._is_member_down = False
        self._avoided_nodes: Sequence[int] = ()
        self._node = node
        self._settings: SectorSettings | None = None
        self._uplinks = [_Uplink()]  # for each of _settings.budgets
        self._uplinks_by_pole: dict[int, _Uplink] = {}
        self._uplink_indices = np.zeros(0, np.int64)  # by pole row
        self._starved_count = self._contact_frame = 0  # of all uplinks together
        self._empty_frame_count = 0  # in a row, of the observed ones
        self._excluded_frames: dict[int, int] = {}  # by node
        self._shortened: list[tuple[FrameCollection, Plan]] = []  # not yet judged, oldest first

    @property
    def is_starved(self) -> bool:
        """Whether the newest granted uploads of a radio sector were lost through every receiver."""
        is_lasting = self._empty_frame_count >= _SLOW_STARVATION_FRAME_COUNT * self.has_slow_member
        is_starved = is_lasting and self._starved_count >= _FAILURE_LOSS_COUNT
        return is_starved or any(item.is_starved for item in self._uplinks)

    @property
    def excluded_nodes(self) -> tuple[int, ...]:
        """The nodes that get no uploads until they are readmitted."""
        return tuple(self._excluded_frames)

    def observe_frame(
        self, collection: FrameCollection, grants: Plan, settings: SectorSettings
    ) -> None:
        """Observe a closing frame. One that closes early is judged with its late uploads."""
        if settings is not self._settings:
            self._adopt_settings(settings)
        while self._shortened and self._shortened[0][0].frame + _LATE_FRAMES <= collection.frame:
            if (earlier := self._shortened.pop(0))[0].frame + _LATE_FRAMES == collection.frame:
                self._observe_deliveries(*earlier)
        if collection.is_shortened:
            self._shortened.append((collection, grants))
        else:
            self._observe_deliveries(collection, grants)

    def _adopt_settings(self, settings: SectorSettings) -> None:
        previous, self._settings = self._settings, settings
        row_counts = [len(budget.rows) for budget in settings.budgets]
        is_same = previous is not None and previous.pole_ids == settings.pole_ids
        if not (is_same and row_counts == np.bincount(self._uplink_indices).tolist()):
            self._uplinks, self._shortened = [_Uplink() for _ in row_counts], []
            self._uplink_indices = np.arange(len(row_counts)).repeat(row_counts)
            uplinks = map(self._uplinks.__getitem__, self._uplink_indices.tolist())
            self._uplinks_by_pole = dict(zip(settings.pole_ids, uplinks, strict=True))

    def _observe_deliveries(self, collection: FrameCollection, grants: Plan) -> None:
        frame = collection.frame
        if delivering := collection.find_delivering_nodes(self._node):
            self._starved_count, self._empty_frame_count, self._contact_frame = 0, 0, frame
            if len(self._uplinks) == 1:
                self._observe_uplink(collection, 0, delivering)
                return
            indices = {
                node: set(self._uplink_indices[rows].tolist())
                for node, rows in collection.list_delivered_rows(self._node, grants).items()
            }
            for index in range(len(self._uplinks)):
                nodes = {node for node in delivering if index in indices[node]}
                self._observe_uplink(collection, index, nodes)
        else:
            self._empty_frame_count += 1
            self._starved_count += sum(len(grants.pole_rows) for grants in collection.grant_sets)
        if self.is_starved:
            self._clear_exclusions()
        if frame > self._contact_frame + _CONTACT_FRAMES:  # The poles are down.
            self._starved_count = 0

    def _observe_uplink(
        self, collection: FrameCollection, index: int, delivering: set[int]
    ) -> None:
        """Count the uploads of the uplink index that went to a receiver that delivered none."""
        uplink, frame, receivers = self._uplinks[index], collection.frame, collection.plan.receivers
        for node in delivering.intersection(uplink.loss_counts):
            entries = uplink.loss_counts.pop(node).items()
            if recent := {key: item for key, item in entries if frame - key < _LOSS_MEMORY_FRAMES}:
                uplink.loss_counts[node] = recent
        if delivering:
            uplink.starved_count, uplink.delivery_frame = 0, frame
        if self._node in delivering:
            uplink.direct_frame = frame
        if delivering.issuperset(receivers):
            return
        granted = [*chain.from_iterable(grants.pole_rows for grants in collection.grant_sets)]
        rows = list(compress(granted, (self._uplink_indices[granted] == index).tolist()))
        if delivering:
            counts = Counter(select_receiver(receivers, frame, row, ordinal=0) for row in rows)
            for node in counts.keys() - delivering:
                self._count_losses(collection, uplink, node, counts[node])
        elif frame > max(uplink.delivery_frame, uplink.hello_frame) + _CONTACT_FRAMES:
            uplink.starved_count = 0  # Its poles are down, so none of them could readmit a node.
            uplink.failed_nodes.clear()
        elif rows:
            uplink.starved_frame = uplink.starved_frame if uplink.starved_count else frame
            uplink.starved_count += len(rows)

    def observe_members(self, is_member_down: bool, avoided_nodes: Sequence[int]) -> None:
        """Record what the replicas' heartbeats show. Replica describes avoided_nodes."""
        self._is_member_down, self._avoided_nodes = is_member_down, avoided_nodes

    def observe_uploads(self, node: int) -> None:
        """Record that node has relayed uploads, on time or not."""
        if self._excluded_frames and (self.has_slow_member or {*self._excluded_frames} != {node}):
            self._readmit_node(node)

    def observe_hellos(self, node: int, frame: int, hellos: Sequence[Hello]) -> None:
        """Readmit node, which has reached this replica with hellos, once no uplink lacks it."""
        if node != self._node:
            self._contact_frame = max(self._contact_frame, frame)
        is_due = frame >= self._excluded_frames.get(node, frame) + _EXCLUSION_FRAMES
        for hello in hellos if len(self._uplinks) > 1 else ():
            if uplink := self._uplinks_by_pole.get(hello.pole):
                if node != self._node:
                    uplink.hello_frame = max(uplink.hello_frame, hello.frame)
                else:
                    uplink.direct_frame = frame
                if is_due:
                    uplink.failed_nodes.discard(node)
        if is_due and (
            len(self._uplinks) == 1 or all(node not in item.failed_nodes for item in self._uplinks)
        ):
            self._readmit_node(node)

    def adopt_exclusions(self, frame: int, excluded_nodes: tuple[int, ...]) -> None:
        """Continue from the choice of the replica that planned frame."""
        self._excluded_frames = dict.fromkeys(excluded_nodes, frame)
        self._starved_count = self._empty_frame_count = 0
        for uplink in self._uplinks:
            uplink.starved_count = 0
            uplink.failed_nodes.intersection_update(excluded_nodes)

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

    def _count_losses(
        self, collection: FrameCollection, uplink: _Uplink, node: int, loss_count: int
    ) -> None:
        is_taken_over = collection.owner_node == node != self._node
        plan, offset_ns = collection.plan, collection.batch_ns - collection.capture_ns
        is_spike = plan.first_batch_offset_ns < plan.last_batch_offset_ns <= offset_ns
        if is_spike and not is_taken_over:  # Its uploads may have arrived after its last relay.
            return
        counts = uplink.loss_counts.setdefault(node, {})
        counts[collection.frame] = loss_count
        is_last_standby = bool(self._excluded_frames.keys() - {node, self._node})
        frame_count = _LAST_STANDBY_FRAME_COUNT if is_last_standby else _FAILURE_FRAME_COUNT
        # An owner that cannot receive from any peer lacks the relays, but also the decisions.
        can_receive = node == self._node or min(counts) <= self.decided_frame
        is_lasting = is_taken_over or (can_receive and len(counts) >= frame_count)
        if is_lasting and sum(counts.values()) >= _FAILURE_LOSS_COUNT:
            if node not in self._excluded_frames:
                for item in self._uplinks:  # The other nodes' losses may be of late uploads.
                    item.loss_counts = {node: item.loss_counts.get(node, {})}
            self._excluded_frames[node] = collection.frame
            uplink.failed_nodes.add(node)

    def _clear_exclusions(self) -> None:
        self._excluded_frames.clear()
        for uplink in self._uplinks:
            uplink.failed_nodes.clear()

    def _readmit_node(self, node: int) -> None:
        self._excluded_frames.pop(node, None)
        for uplink in self._uplinks:
            uplink.loss_counts.pop(node, None)
            uplink.failed_nodes.discard(node)
