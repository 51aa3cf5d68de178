"""The load controller that all replicas of a worker share: see journal/load-shedding.md."""

from collections import deque
from collections.abc import Callable
from enum import IntEnum
from typing import Final

from polefuse.constants import (
    DEADLINE_NS,
    FRAME_PERIOD_NS,
    MILLISECOND_NS,
    PLAN_HORIZON_FRAMES,
    PLAN_LEAD_FRAMES,
    SECOND_NS,
)
from polefuse.replication.history.copy_budget import CopyBudget
from polefuse.replication.limits import NEVER_NS


class LoadLevel(IntEnum):
    """Each level also sheds what the lower ones do."""

    NORMAL = 0
    BUSY = 1  # reads and surplus subscribers get only their minimum share
    ECONOMY = 2  # history copying gets no share, and plans are cheaper
    SATURATED = 3  # plans are the cheapest, and sectors move to members that have time
    OVERLOADED = 4  # some frames abstain


# The utilization from which a level applies. Queues grow from about 0.75.
_THRESHOLDS: Final = {LoadLevel.BUSY: 0.6, LoadLevel.ECONOMY: 0.7, LoadLevel.SATURATED: 0.9}
# A level ends after the utilization has been this far below its threshold for _HOLD_NS.
_HYSTERESIS: Final = 0.12
_HOLD_NS: Final = 2 * SECOND_NS
# The weight of each frame period in the utilization.
_SMOOTHING: Final = 0.25
# Even on an idle worker, a timer may wait this long for another timer or for background work.
_USUAL_LAG_NS: Final = 4 * MILLISECOND_NS
# A worker that takes over a frame expects this multiple of its utilization.
_FAILOVER_FACTOR: Final = 1.35
# A worker that finishes no input for this long was paused, unless it was mostly runnable.
_MIN_PAUSE_NS: Final = 3 * FRAME_PERIOD_NS
# A hypervisor may count a pause as steal. With 3% of a core, one input took 0.85 s.
_MAX_STARVATION_NS: Final = 1200 * MILLISECOND_NS
_MIN_BACKGROUND_SHARE: Final = 0.05
# With a backlog, frames are skipped if latency is above the first and heading for the second.
_TARGET_LATENCY_NS: Final = 160 * MILLISECOND_NS
_LATEST_FUSION_NS: Final = DEADLINE_NS - 25 * MILLISECOND_NS
# On a busy worker, the votes and the publication of a frame wait behind the work of a failover.
_LATEST_BUSY_FUSION_NS: Final = DEADLINE_NS - 70 * MILLISECOND_NS
_CLOSE_MARGIN_NS: Final = 25 * MILLISECOND_NS
# This rounds to every frame, because cheaper plans and routing may be enough.
_FIRST_FRAME_SHARE: Final = 0.97
# While decisions take over _HIGH_LATENCY_NS, frame_share falls by this factor once per plan
# horizon. During a backlog it falls in each frame period, until half of the frames are shed.
_DECREASE_FACTOR: Final = 0.88
_HIGH_LATENCY_NS: Final = 200 * MILLISECOND_NS
# A backlog counts as drained after this time without a late decision.
_BACKLOG_HOLD_NS: Final = 2 * DEADLINE_NS
# It grows by one to two steps per frame period, and faster the longer nothing has been delayed.
_INCREASE_STEP: Final = 0.004


class WorkerLoad:
    """Decides what a worker sheds, from the time that its frames take.

    utilization is the recent share of wall time in which frame work was running or overdue. It
    therefore includes steal, cgroup throttling and other processes as far as they delay frames,
    and excludes this worker's own background work. frame_share is the share of frames to fuse.
    The other shares are of one core. Times are monotonic.

    read_runnable_ns returns, for the current time, the total for which the worker has run or
    waited for a core. It tells a pause from a lack of CPU time.
    """

    def __init__(self, read_runnable_ns: Callable[[int], int] = lambda _: 0) -> None:
        self.level = LoadLevel.NORMAL
        self.utilization = 0.0
        self.frame_share = 1.0
        self.copy_budget = CopyBudget()
        self.busy_ns = 0  # the total since the start
        self._work_end_ns = self._interval_start_ns = self._interval_busy_ns = 0
        self._record_ns = NEVER_NS  # of the latest record_work
        self._read_runnable_ns = read_runnable_ns
        self._runnable_ns = 0  # at the start of this interval
        self._pause_ns = -NEVER_NS, -NEVER_NS  # the start and the end of the latest pause
        self._takeover_ns = -NEVER_NS  # the latest
        self._sample, self._min_latency_ns = 0.0, 0  # of the previous interval
        self._latencies_ns: list[int] = []  # of this interval's decisions
        self._own_decision_ns = 0  # the start of the newest interval with an own decision
        self._own_latency_ns = 0  # the highest in that interval
        self._usual_latency_ns = 0  # the median of the intervals' highest, without saturation
        self._decrease_ns = 0  # when frame_share last fell
        self._backlog_end_ns = 0  # when the backlog of an overload counts as drained
        self._frame_shares = deque([1.0], PLAN_HORIZON_FRAMES)  # The lowest is in effect.
        self._step_count = 1
        self._late_count = 0  # of consecutive intervals with late own decisions
        self._level_ends_ns = dict.fromkeys(_THRESHOLDS, 0)

    @property
    def read_share(self) -> float:
        """What reads and surplus subscribers may use."""
        if self.level is LoadLevel.OVERLOADED:
            return _MIN_BACKGROUND_SHARE / 4
        return max(_THRESHOLDS[LoadLevel.BUSY] - self.utilization, _MIN_BACKGROUND_SHARE)

    @property
    def copy_share(self) -> float:
        """What copying and scrubbing history may use."""
        is_shed = self.level >= LoadLevel.ECONOMY
        return 0.0 if is_shed else _THRESHOLDS[LoadLevel.ECONOMY] - self.utilization

    @property
    def connection_share(self) -> float:
        """What handshakes and requests other than reads may use."""
        return max(_THRESHOLDS[LoadLevel.SATURATED] - self.utilization, 2 * _MIN_BACKGROUND_SHARE)

    @property
    def prefers_other_owner(self) -> bool:
        """Whether saturation has lasted long enough for equally busy peers to have said so."""
        return self.utilization > _THRESHOLDS[LoadLevel.SATURATED]

    @property
    def has_failover_queues(self) -> bool:
        """Whether the load of a failover would make this worker busy."""
        return _FAILOVER_FACTOR * self.utilization > _THRESHOLDS[LoadLevel.BUSY]

    @property
    def is_backlogged(self) -> bool:
        """Whether every frame is shed until this worker's decisions are on time again."""
        return self.level is LoadLevel.OVERLOADED and self._own_latency_ns > DEADLINE_NS

    @property
    def has_slack(self) -> bool:
        """Whether an overloaded worker has drained its backlog, and has time for a takeover."""
        is_drained = self._interval_start_ns >= self._backlog_end_ns
        return is_drained and self.utilization < _THRESHOLDS[LoadLevel.BUSY]

    @property
    def latest_fusion_offset_ns(self) -> int:
        """The offset from capture after which a frame abstains instead of being fused."""
        margin_ns = _LATEST_FUSION_NS - _TARGET_LATENCY_NS
        offset_ns = _TARGET_LATENCY_NS + round(margin_ns * max(2 * self.frame_share - 1, 0))
        return min(offset_ns, _LATEST_BUSY_FUSION_NS) if self._is_failing_over else offset_ns

    @property
    def latest_close_offset_ns(self) -> int:
        """The offset from capture until which a frame can wait for uploads, and still be fused."""
        return (
            _LATEST_BUSY_FUSION_NS if self._is_failing_over else _LATEST_FUSION_NS
        ) - _CLOSE_MARGIN_NS

    @property
    def _is_failing_over(self) -> bool:
        """Whether this worker is busy, and has recently taken a frame over."""
        is_recent = self._interval_start_ns < self._takeover_ns + _HOLD_NS
        return is_recent and self.level >= LoadLevel.ECONOMY

    def find_pause_ns(self, now_ns: int) -> tuple[int, int]:
        """Return the start and the end of this worker's latest pause, however slowly it runs."""
        if (gap_ns := now_ns - self._record_ns) <= _MIN_PAUSE_NS:
            return self._pause_ns
        runnable_ns = self._read_runnable_ns(now_ns) - self._runnable_ns
        is_starved = gap_ns <= min(2 * runnable_ns, _MAX_STARVATION_NS)
        return self._pause_ns if is_starved else (self._record_ns, now_ns)

    def record_work(self, start_ns: int, now_ns: int) -> None:
        """Record that frame work was running or overdue since start_ns. Overlaps count once."""
        self._pause_ns, self._record_ns = self.find_pause_ns(now_ns), now_ns
        if start_ns < now_ns:
            self.busy_ns += now_ns - max(start_ns, self._work_end_ns)
            self._work_end_ns = now_ns
        if now_ns >= self._interval_start_ns + FRAME_PERIOD_NS:
            self._finish_interval(now_ns)

    def record_timer(self, deadline_ns: int, now_ns: int) -> None:
        """Record a timer that is running. On average, it became due in the middle of a stall."""
        self.record_work(now_ns - 2 * (now_ns - deadline_ns - _USUAL_LAG_NS), now_ns)

    def record_latency(self, latency_ns: int, is_own: bool) -> None:
        """Record a decision latency_ns after capture; is_own if this worker proposed it.

        Peers' decisions alone start no overload, since a worker learns them late after a pause.
        """
        self._latencies_ns.append(latency_ns)
        if latency_ns > DEADLINE_NS or self.level is not LoadLevel.OVERLOADED:
            self._backlog_end_ns = self._interval_start_ns + _BACKLOG_HOLD_NS
        if is_own:
            if self._own_decision_ns == self._interval_start_ns:
                latency_ns = max(latency_ns, self._own_latency_ns)
            self._own_decision_ns, self._own_latency_ns = self._interval_start_ns, latency_ns

    def record_takeover(self, now_ns: int) -> None:
        """Shed for the load of a failover before it arrives, since plans act only frames later."""
        self._takeover_ns = now_ns
        if self.level < LoadLevel.ECONOMY:
            self._update_level(now_ns, _FAILOVER_FACTOR * self.utilization)

    def _finish_interval(self, now_ns: int) -> None:
        sample = (self.busy_ns - self._interval_busy_ns) / (now_ns - self._interval_start_ns)
        self._interval_start_ns, self._interval_busy_ns = now_ns, self.busy_ns
        self._runnable_ns = self._read_runnable_ns(now_ns)
        self.utilization += _SMOOTHING * (min(sample, 1.0) - self.utilization)
        sustained_sample, self._sample = min(sample, self._sample), sample
        if self._latencies_ns:
            self._update_frame_share(sustained_sample)
            self._latencies_ns.clear()
        self._frame_shares.append(self.frame_share)
        is_saturated = sustained_sample > _THRESHOLDS[LoadLevel.SATURATED]
        self._update_level(now_ns, sustained_sample if is_saturated else self.utilization)

    def _update_frame_share(self, sustained_sample: float) -> None:
        previous_ns, self._min_latency_ns = self._min_latency_ns, min(self._latencies_ns)
        now_ns, max_latency_ns = self._interval_start_ns, max(self._latencies_ns)
        excess_ns = max_latency_ns - self._usual_latency_ns
        if self.level < LoadLevel.SATURATED:
            self._usual_latency_ns += max(-_USUAL_LAG_NS, min(excess_ns, _USUAL_LAG_NS))
        if self.level < LoadLevel.OVERLOADED:
            if self._is_overload_starting(previous_ns, sustained_sample):
                self.frame_share, self._step_count = _FIRST_FRAME_SHARE, 1
            return
        if now_ns - self._own_decision_ns > 2 * DEADLINE_NS:  # It owns no sector.
            self._own_latency_ns = self._min_latency_ns
        # The lower the share, the less a further decrease saves, so only a late frame causes one.
        limit_ns = _HIGH_LATENCY_NS if self.frame_share > _DECREASE_FACTOR**2 else DEADLINE_NS
        if max_latency_ns > limit_ns and self.utilization > _THRESHOLDS[LoadLevel.BUSY] / 2:
            if now_ns - self._decrease_ns > PLAN_HORIZON_FRAMES * FRAME_PERIOD_NS or (
                self.is_backlogged and 2 * _DECREASE_FACTOR * self.frame_share > 1
            ):
                self.frame_share = _DECREASE_FACTOR * min(self._frame_shares)
                self._decrease_ns = now_ns
            self._step_count = 1
        else:
            is_delayed = excess_ns > self._usual_latency_ns // 4
            self._step_count = (self._step_count + 1) // 2 if is_delayed else self._step_count + 3
            self.frame_share = min(
                self.frame_share + _INCREASE_STEP * (self._step_count + self.frame_share), 1.0
            )

    def _is_overload_starting(self, previous_ns: int, sustained_sample: float) -> bool:
        """A backlog delays even the fastest frame, unlike a radio spike or a takeover."""
        latency_ns = self._min_latency_ns
        is_proposing = self._interval_start_ns - self._own_decision_ns < 2 * DEADLINE_NS
        is_late = is_proposing and self._own_latency_ns > DEADLINE_NS
        self._late_count = self._late_count + 1 if is_late else 0
        # Peers are on time, but have not relieved this worker.
        if self._late_count > PLAN_HORIZON_FRAMES and self.level >= LoadLevel.ECONOMY:
            self._late_count = 0
            return True
        is_past_plan = self._own_latency_ns > PLAN_LEAD_FRAMES * FRAME_PERIOD_NS
        if (
            self._late_count > 1
            and is_past_plan
            and sustained_sample > _THRESHOLDS[LoadLevel.ECONOMY]
        ):
            return True  # Later frames already lack their grants and their owner.
        if not is_proposing or latency_ns <= _TARGET_LATENCY_NS:
            return False
        # The backlog grows until a plan takes effect.
        expected_ns = latency_ns + PLAN_LEAD_FRAMES * max(latency_ns - previous_ns, 0)
        if sustained_sample > _THRESHOLDS[LoadLevel.SATURATED]:
            return expected_ns > _LATEST_FUSION_NS
        # A worker that waits for slow peers is not saturated. Jitter or one stall must not count.
        return (
            sustained_sample > _THRESHOLDS[LoadLevel.BUSY]
            and previous_ns > FRAME_PERIOD_NS
            and (latency_ns > _LATEST_FUSION_NS or expected_ns > PLAN_LEAD_FRAMES * FRAME_PERIOD_NS)
        )

    def _update_level(self, now_ns: int, utilization: float) -> None:
        previous, self.level = self.level, LoadLevel.NORMAL
        for level, threshold in _THRESHOLDS.items():
            if utilization > threshold - _HYSTERESIS * (previous >= level) or self.frame_share < 1:
                self._level_ends_ns[level] = now_ns + _HOLD_NS
            if now_ns < self._level_ends_ns[level]:
                self.level = level
        if min(self._frame_shares) < 1:
            self.level = LoadLevel.OVERLOADED
