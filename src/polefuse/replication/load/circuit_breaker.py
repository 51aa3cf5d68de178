"""Ends a congestion collapse, in which rounds delay and preempt each other and none finishes."""

from typing import Final

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.clock.timing import FrameTiming
from polefuse.replication.limits import LIVE_FRAMES, ROUND_TIMEOUT_NS
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.replication.membership.group_view import Membership

# The time for the queues to drain, and for one round to decide the missed frames.
_SUSPENSION_FRAMES: Final = 2 * ROUND_TIMEOUT_NS // FRAME_PERIOD_NS
# The member of top priority resumes alone. The others wait this many times as long.
_STANDBY_FACTOR: Final = 3
# This many live decisions end a suspension early.
_RECOVERY_DECISION_COUNT: Final = 4 * LIVE_FRAMES


class CircuitBreaker:
    """Suspends takeovers after LIVE_FRAMES own rounds during which no live frame was decided.

    Rounds also fail on stalled disks or links, so the heartbeats must have waited in queues too.

    Attributes:
        resume_frame: No earlier frame is taken over.
    """

    def __init__(
        self, timeline: Timeline, membership: Membership, timing: FrameTiming, load: WorkerLoad
    ) -> None:
        self.resume_frame = 0
        self._timeline = timeline
        self._membership = membership
        self._timing = timing
        self._load = load
        self._round_count = self._decision_count = 0
        self._awaits_cpu = False  # This member resumes first, and was short of time.

    @property
    def is_suspended(self) -> bool:
        return self._timeline.get_current_frame() < self.resume_frame

    @property
    def is_recovering(self) -> bool:
        """Whether takeovers are suspended, or were so recently that the queues may be long."""
        return self._timeline.get_current_frame() < self.resume_frame + _SUSPENSION_FRAMES

    def record_round(self, frame: int) -> None:
        """Count a takeover of frame."""
        self._round_count += 1
        is_congested = self._timing.queue_ns > FRAME_PERIOD_NS or self.is_recovering
        if self._round_count >= LIVE_FRAMES and is_congested:
            factor = 1 if self._membership.has_top_priority(frame) else _STANDBY_FACTOR
            self.resume_frame = frame + factor * _SUSPENSION_FRAMES
            self._awaits_cpu = factor == 1 and self._load.is_short_of_time
            self._round_count = self._decision_count = 0

    def check_load(self) -> None:
        """End a suspension whose cause was a shortage of CPU time that is over."""
        if self._awaits_cpu and self._load.has_idle_core:
            self.resume_frame, self._awaits_cpu = 0, False

    def record_live_decision(self) -> None:
        """Note that some replica's round has finished in time."""
        self._round_count = 0
        self._decision_count += 1
        if self._decision_count >= _RECOVERY_DECISION_COUNT:
            self.resume_frame = 0
