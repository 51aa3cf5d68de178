"""Chooses the outcome of the past frames on which a quorum has no vote.

Machines that were rolled back to snapshots are identical to machines after a power failure, so the
absence of votes does not prove that nothing was delivered. Only state that no snapshot of a disk
contains can confirm an outage. journal/snapshot-witnesses.md gives the argument.
"""

from collections.abc import Callable
from typing import Final

from polefuse.constants import (
    FRAMES_PER_SECOND,
    PLAN_HORIZON_FRAMES,
    REPLICA_COUNT,
    SECOND_NS,
)
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.limits import NEVER_NS
from polefuse.replication.load.overloads import OverloadRecord
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import Summary, WitnessReport
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.rollbacks import find_durable_frame
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.requests import AcceptRecord, SealRecord
from polefuse.storage.values import LOST_OUTCOME, NO_FRAME, Epoch, Span, Value

# Frames that nothing has confirmed as an outage after this time are decided as lost.
WITNESS_TIMEOUT_NS: Final = 20 * SECOND_NS
# The same for a sealed frame without votes, since live service waits for its decision.
_SEALED_TIMEOUT_NS: Final = 3 * SECOND_NS
# A pole's time without grants may start this much before an outage, and end this much before it.
_TOLERANCE_FRAMES: Final = 2 * FRAMES_PER_SECOND


class OutageWitnesses:
    """An outage is confirmed by two members' processes, by the poles, or by two members' kernels.

    One pole may have been cut off, and a container can be rolled back under a running kernel. So
    poles and kernels count only once other poles have had pole_timeout_ns to report a later grant.
    """

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        learner: Learner,
        overloads: OverloadRecord,
        losses: DiskLosses,
        list_seals: Callable[[], list[SealRecord]],
        pole_timeout_ns: int,
    ) -> None:
        # The host record would show a rollback since this frame, or since a later boot.
        self.host_first_frame = MAX_FRAME
        self._timeline = timeline
        self._membership = membership
        self._learner = learner
        self._overloads = overloads
        self._losses = losses
        self._list_seals = list_seals
        self._pole_timeout_ns = pole_timeout_ns
        self._start_ns = timeline.now.monotonic_ns
        self._offset_ns = NEVER_NS  # the lowest one of the synchronized group clock
        self._ungranted_ranges: dict[int, int] = {}
        self._wait_start_ns: dict[int, int] = {}  # by the first frame without an outcome
        self._erased = FrameSet()  # served, although a quorum has no vote on them

    def add_ungranted_range(self, granted_frame: int, frame: int) -> None:
        """Record that at frame, the newest grant that a pole had received was for granted_frame."""
        if granted_frame < frame and self._has_unknown_frames(granted_frame, frame):
            ranges = self._ungranted_ranges
            ranges[granted_frame] = max(frame, ranges.get(granted_frame, 0))

    def discard_decided_frames(self) -> None:
        """Drop the state that concerns only decided frames."""
        known, waits = self._learner.known, self._wait_start_ns.items()
        self._wait_start_ns = {frame: time_ns for frame, time_ns in waits if frame not in known}
        self._erased = self._erased.subtract(known)
        self._losses.withheld = self._losses.withheld.subtract(known)
        ranges = self._ungranted_ranges.items()
        self._ungranted_ranges = dict(item for item in ranges if self._has_unknown_frames(*item))

    def build_report(self) -> WitnessReport:
        """Return what this replica can confirm."""
        timeline = self._timeline
        if not timeline.clock.is_synchronized:
            return WitnessReport(MAX_FRAME, MAX_FRAME, {})
        # This replica also ran during the frames that a forward step of the clock has skipped.
        self._offset_ns = min(self._offset_ns, timeline.clock.offset_ns)
        start_frame = timeline.get_frame_at(self._start_ns + self._offset_ns)
        # The monotonic clock starts at the boot.
        boot_frame = max(timeline.get_frame_at(self._offset_ns), self.host_first_frame)
        learner = self._learner
        learner.rollbacks.close_gap(start_frame)
        restart_bounds = learner.rollbacks.restart_gaps.bounds if self._losses.is_confirmed else []
        return WitnessReport(
            start_frame,
            min(boot_frame, start_frame),
            self._ungranted_ranges,
            restart_bounds=restart_bounds,
            durable_frame=find_durable_frame(learner.durable_manifest),
            peer_frames=learner.rollbacks.peer_frames,
            rollback_frames=learner.rollbacks.stop_frames,
        )

    def detect_rollbacks(self) -> None:
        """Compare the disks with which the replicas started to what the others remember of them."""
        membership, learner = self._membership, self._learner
        reports = {node: peer.summary.witness for node, peer in membership.peers.items()}
        reports[membership.node] = self.build_report()
        unknown_frame = learner.known.find_absent(membership.epochs.items[0].first_frame)
        learner.rollbacks.compare_reports(reports, self._losses.record, unknown_frame)

    def confirm_resumptions(self, summary: Summary) -> None:
        """Extend the poles' reports past each gap that ended under this process and summary's.

        They would otherwise count as reports on an earlier gap once that peer has restarted.
        """
        start_frame = max(self.build_report().start_frame, summary.witness.start_frame)
        served = self._learner.service.frames
        for granted_frame, frame in self._ungranted_ranges.items():
            edges = (edge for edge in summary.served_bounds[::2] if edge > granted_frame)
            resumed_frame = min(edges, default=NO_FRAME)
            is_current = start_frame <= min(resumed_frame, frame + _TOLERANCE_FRAMES)
            if is_current and resumed_frame in served:
                extended_frame = resumed_frame + PLAN_HORIZON_FRAMES
                self._ungranted_ranges[granted_frame] = max(frame, extended_frame)

    def has_majority_rollback(self, frame: int, epoch: Epoch) -> bool:
        """Return whether a voter of frame was rolled back, and another has lost votes too."""
        members, stop_frames = {*epoch.configuration.members}, self._learner.rollbacks.stop_frames
        nodes = {node for node in members if frame < stop_frames.get(node, 0)}
        lost_count = self._losses.count_lost_disks(members - nodes, frame)
        return bool(nodes) and len(nodes) + lost_count > REPLICA_COUNT // 2

    def has_process_witness(self, frame: int, epoch: Epoch) -> bool:
        """Return whether the members cannot have forgotten a result of frame in a restart."""
        start_frames = [item.start_frame for item in self._list_reports(epoch)]
        # Nothing precedes the first served frame: a snapshot from before it holds no history.
        learner = self._learner
        has_served = learner.expiry_frame > 0 or learner.service.frames.overlaps(0, frame + 1)
        return frame >= _find_majority_frame(start_frames) or not has_served

    def choose_outcome(
        self, start: int, stop: int, epoch: Epoch, accepted: list[AcceptRecord]
    ) -> bytes | None:
        """Return the outcome of [start, stop) in epoch; None while a witness may still report.

        accepted holds the votes that the same round has found on other frames.
        """
        is_outage = self._confirm_outage(start, stop, epoch, accepted, has_vote=False)
        if is_outage is None:
            return None
        return self._overloads.choose_abstain(start, stop, epoch) if is_outage else LOST_OUTCOME

    def choose_lone_value(
        self, span: Span, epoch: Epoch, accepted: list[AcceptRecord]
    ) -> Value | None:
        """Return the value of span, which has no majority among the votes of all members.

        Only lost votes could have decided it. After a rollback of several machines, they may as
        well have decided another, so it needs the witness that an outage after it would need.
        """
        is_outage = self._confirm_outage(span.start, span.stop, epoch, accepted, has_vote=True)
        if is_outage is None:
            return None
        return span.value if is_outage else Value(LOST_OUTCOME)

    def _confirm_outage(
        self, start: int, stop: int, epoch: Epoch, accepted: list[AcceptRecord], has_vote: bool
    ) -> bool | None:
        """Return whether a witness rules out a rollback; None while one may still report."""
        if self.has_process_witness(start, epoch):
            return True
        reports = self._list_reports(epoch)
        stop = min(stop, _find_majority_frame([item.start_frame for item in reports]))
        now_ns = self._timeline.now.monotonic_ns
        waited_ns = now_ns - self._wait_start_ns.setdefault(start, now_ns)
        served = FrameSet(self._learner.service.frames.bounds)
        for record in accepted:
            if record.span.value.author is not None:
                served.add_range(record.span.start, record.span.stop)
        is_outage = _evaluate_pole_reports(served.find_absent(start), stop, served.bounds, reports)
        # A member may remember that a frame without any vote was served.
        is_remembered = not has_vote and self._learner.service.frames.overlaps(start, stop)
        if is_remembered:
            self._erased.add_range(start, stop)
        # The rollback that has erased other frames may have erased the votes against a lone one.
        is_erased = is_remembered or (has_vote and self._erased.bounds)
        if is_outage is False or is_erased or self.has_majority_rollback(start, epoch):
            # Until the timeout, another round may still find the frame that planned a later grant.
            if waited_ns >= WITNESS_TIMEOUT_NS and self._losses.has_lost_voter(start, {}):
                self._losses.withheld.add_range(start, stop)
                return False if self._losses.has_permit else None
        elif is_outage or _find_majority_frame([item.boot_frame for item in reports]) <= start:
            return True if waited_ns >= self._pole_timeout_ns else None
        elif not has_vote and any(seal.frame == start for seal in self._list_seals()):
            return False if waited_ns >= _SEALED_TIMEOUT_NS else None
        return False if waited_ns >= WITNESS_TIMEOUT_NS else None

    def _list_reports(self, epoch: Epoch) -> list[WitnessReport]:
        peers, members = self._membership.peers, epoch.configuration.members
        target = self._membership.target
        if len({*members} - {*target.destroyed_nodes}) <= REPLICA_COUNT // 2:
            members = (*{*members, *target.members},)  # Successors stand in, as in their votes.
        return [
            self.build_report(),
            *(peers[node].summary.witness for node in members if node in peers),
        ]

    def _has_unknown_frames(self, granted_frame: int, frame: int) -> bool:
        """Return whether a past frame is unknown between the plan of granted_frame and frame."""
        unknown_frame = self._learner.known.find_absent(granted_frame - PLAN_HORIZON_FRAMES)
        return unknown_frame < min(frame, self._timeline.get_first_live_frame())


def _find_majority_frame(first_frames: list[int]) -> int:
    """Return the first frame from which a majority of the members can confirm an outage."""
    return min(sorted(first_frames)[REPLICA_COUNT // 2 :], default=MAX_FRAME)


def _evaluate_pole_reports(
    start: int, stop: int, served_bounds: list[int], reports: list[WitnessReport]
) -> bool | None:
    """Return whether the grants ended with the service before start; None if no pole knows."""
    served_stop = max((edge for edge in served_bounds[1::2] if edge <= start), default=start)
    resumed_frame = min((edge for edge in served_bounds[::2] if edge > start), default=MAX_FRAME)
    ranges = [
        (granted_frame, frame)
        for report in reports
        for granted_frame, frame in report.ungranted_ranges.items()
        if served_stop - _TOLERANCE_FRAMES <= granted_frame < resumed_frame
    ]
    if any(granted_frame >= served_stop + PLAN_HORIZON_FRAMES for granted_frame, _ in ranges):
        return False
    min_frame = stop - _TOLERANCE_FRAMES
    if resumed_frame < _find_majority_frame([item.start_frame for item in reports]):
        # The grants of the earlier processes from resumed_frame on hide any that preceded them.
        min_frame = resumed_frame + PLAN_HORIZON_FRAMES
    return any(min_frame <= frame for _, frame in ranges) or None
