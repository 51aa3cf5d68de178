"""Tells an overload from an outage, for the frames that no replica proposed in time."""

from collections.abc import Callable
from typing import Final

from polefuse.constants import MILLISECOND_NS
from polefuse.replication.limits import MAX_FRAME, NEVER_NS, PEER_TIMEOUT_NS, ROUND_TIMEOUT_NS
from polefuse.replication.membership import Membership
from polefuse.replication.timeline import Timeline
from polefuse.replication.values import NO_FRAME, Epoch
from polefuse.replication.worker_load import LoadLevel, WorkerLoad

# The first frames of an overload are missed while its queues are still short.
_MIN_QUEUE_NS: Final = 10 * MILLISECOND_NS
# Below this utilization, a delayed heartbeat indicates a pause or a slow link, not an overload.
_MIN_QUEUED_UTILIZATION: Final = 0.3


class OverloadRecord:
    """A frame was missed in an overload if this replica has since been busy, and always connected.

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
        self._update_ns = -NEVER_NS

    def update_state(self) -> None:
        """Sample the load and the connections. Call it with each heartbeat."""
        membership, now_ns = self._membership, self._timeline.now.monotonic_ns
        frame, oldest_ns = self._timeline.get_current_frame(), now_ns - PEER_TIMEOUT_NS
        members = membership.epochs.get_members(frame)
        if not any(membership.has_sent_since(node, oldest_ns) for node in members):
            self._connected_frame = MAX_FRAME
        elif frame < self._connected_frame or now_ns > self._update_ns + ROUND_TIMEOUT_NS:
            self._connected_frame = frame
        self._update_ns = now_ns
        # Utilization misses the time for which messages wait, which heartbeats measure.
        peers = [membership.peers[node] for node in membership.list_reachable_peers()]
        has_queue = any(peer.queue_ns > _MIN_QUEUE_NS for peer in peers)
        is_queued = has_queue and self._load.utilization > _MIN_QUEUED_UTILIZATION
        if is_queued or self._load.level >= LoadLevel.SATURATED:
            self._busy_frame = frame

    def choose_abstain(self, start: int, stop: int, epoch: Epoch) -> bytes:
        """Return the outcome of the unproposed frames [start, stop) in epoch."""
        self.update_state()
        outcome = self._membership.get_outage_outcome(epoch)
        is_overload = self._connected_frame < start and stop - 1 <= self._busy_frame
        return self._convert_outage(outcome) if is_overload else outcome
