"""Tells an overload from an outage, for the frames that no replica proposed in time."""

from collections.abc import Callable
from typing import Final

from polefuse.constants import MILLISECOND_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.limits import (
    HEARTBEAT_INTERVAL_NS,
    HEARTBEAT_SLACK_NS,
    NEVER_NS,
    PEER_TIMEOUT_NS,
)
from polefuse.replication.load.worker_load import LoadLevel, WorkerLoad
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import Promise
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import NO_FRAME, Epoch

# The first frames of an overload are missed while its queues are still short.
_MIN_QUEUE_NS: Final = 10 * MILLISECOND_NS
# Below this utilization, a delayed heartbeat indicates a pause or a slow link, not an overload.
_MIN_QUEUED_UTILIZATION: Final = 0.3
_MAX_UPDATE_INTERVAL_NS: Final = HEARTBEAT_INTERVAL_NS + HEARTBEAT_SLACK_NS


class OverloadRecord:
    """A frame was missed in an overload if a member has since been busy, and always connected.

    Promises carry the range of such frames and the latest pause, so that a proposer learns of its
    voters' state. The backlog after a pause is an overload, but the pause itself is none.
    convert_outage returns the outcome that replaces an epoch's outage_outcome for such a frame.
    """

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        load: WorkerLoad,
        convert_outage: Callable[[bytes], bytes],
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._load = load
        self._convert_outage = convert_outage
        self._connected_frame = MAX_FRAME  # A quorum has been running and connected since then.
        self._busy_frame = NO_FRAME  # the newest
        self._resume_ns = -NEVER_NS  # of the worker, at the latest sample
        self._update_times_ns = timeline.now.monotonic_ns, timeline.now.monotonic_ns  # the last two
        self.promises: dict[int, Promise] = {}  # the latest of each node

    def update_state(self) -> None:
        """Sample the load and the connections. Call it with each heartbeat."""
        self.find_range()
        self._update_times_ns = self._update_times_ns[1], self._timeline.now.monotonic_ns

    def choose_abstain(self, start: int, stop: int, epoch: Epoch) -> bytes:
        """Return the outcome of the unproposed frames [start, stop) in epoch."""
        outcome = self._membership.get_outage_outcome(epoch)
        stop = min(stop, self._timeline.get_current_frame() + 1)  # Later ones share the cause.
        start = min(start, stop - 1)
        ranges = self.find_range(), *(item.overload_range for item in self.promises.values())
        is_overload = any(first <= start and stop <= end for first, end in ranges)
        is_overload &= not self.has_pause(start, stop)
        return self._convert_outage(outcome) if is_overload else outcome

    def has_pause(self, start: int, stop: int) -> bool:
        """Return whether this replica or a voter was paused during any frame of [start, stop)."""
        ranges = self.find_pause_range(), *(item.pause_range for item in self.promises.values())
        return any(first < stop and start < end for first, end in ranges)

    def find_pause_range(self) -> tuple[int, int]:
        """Return the start and the stop of the frames that this worker's latest pause overlaps."""
        timeline = self._timeline
        start_ns, end_ns = self._load.meter.find_pause_ns(timeline.now.monotonic_ns)
        start_frame = timeline.get_frame_at(start_ns + timeline.clock.offset_ns)
        return start_frame, timeline.get_frame_at(end_ns + timeline.clock.offset_ns) + 1

    def find_range(self) -> tuple[int, int]:
        """Return the start and the stop of the frames that this replica's load may have cost."""
        membership, now_ns = self._membership, self._timeline.now.monotonic_ns
        frame, oldest_ns = self._timeline.get_current_frame(), now_ns - PEER_TIMEOUT_NS
        _, resume_ns = self._load.meter.find_pause_ns(now_ns)
        # Utilization misses the time for which messages wait, which heartbeats measure.
        peers = [membership.peers[node] for node in membership.list_reachable_peers()]
        previous_ns, latest_ns = self._update_times_ns
        lag_ns = max(latest_ns - previous_ns, now_ns - latest_ns) - _MAX_UPDATE_INTERVAL_NS
        has_queue = max([lag_ns, *(peer.queue_ns for peer in peers)]) > _MIN_QUEUE_NS
        is_queued = has_queue and self._load.utilization > _MIN_QUEUED_UTILIZATION
        if is_queued or self._load.has_lost_interval or self._load.level >= LoadLevel.SATURATED:
            self._busy_frame = frame
            # A backlog that delays this replica's heartbeats delays its peers' messages as well.
            oldest_ns = min(oldest_ns, max(previous_ns, resume_ns))
        members = membership.epochs.get_members(frame)
        if not any(membership.has_sent_since(node, oldest_ns) for node in members):
            self._connected_frame = MAX_FRAME
        elif frame < self._connected_frame or resume_ns > self._resume_ns:
            self._connected_frame = frame
        self._resume_ns = resume_ns
        return self._connected_frame + 1, self._busy_frame + 1
