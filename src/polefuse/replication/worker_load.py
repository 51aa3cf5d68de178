"""The load controller that all replicas of a worker share: see journal/load-shedding.md."""

import statistics
from enum import IntEnum
from typing import Final

from polefuse.constants import (
    DEADLINE_NS,
    FRAME_PERIOD_NS,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
    SECOND_NS,
)
from polefuse.replication.copy_budget import CopyBudget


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
_MIN_BACKGROUND_SHARE: Final = 0.05
# With a backlog, frames are skipped if latency is above the first and heading for the second.
_TARGET_LATENCY_NS: Final = 160 * MILLISECOND_NS
_LATEST_FUSION_NS: Final = DEADLINE_NS - 25 * MILLISECOND_NS
# In each frame period, frame_share falls by the first, or grows by the second times the idle share.
_DECREASE_FACTOR: Final = 0.8
_INCREASE_FACTOR: Final = 0.06
_MIN_IDLE_SHARE: Final = 0.2
# Late frames cost more than punctual ones, so a backlog past the deadline must end quickly.
_LATE_DECREASE_FACTOR: Final = 0.4


class WorkerLoad:
    """Decides what a worker sheds, from the time that its frames take.

    utilization is the recent share of wall time in which frame work was running or overdue. It
    therefore includes steal, cgroup throttling and other processes as far as they delay frames,
    and excludes this worker's own background work. frame_share is the share of frames to fuse.
    The other shares are of one core. Times are monotonic.
    """

    def __init__(self) -> None:
        self.level = LoadLevel.NORMAL
        self.utilization = 0.0
        self.frame_share = 1.0
        self.copy_budget = CopyBudget()
        self.busy_ns = 0  # the total since the start
        self._work_end_ns = self._interval_start_ns = self._interval_busy_ns = 0
        self._sample, self._min_latency_ns = 0.0, 0  # of the previous interval
        self._latencies_ns: list[int] = []  # of this interval's decisions
        self._own_decision_ns = 0  # the start of the newest interval with an own decision
        self._level_ends_ns = dict.fromkeys(_THRESHOLDS, 0)

    @property
    def read_share(self) -> float:
        """What reads and surplus subscribers may use."""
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
    def latest_fusion_offset_ns(self) -> int:
        """The offset from capture after which a frame abstains instead of being fused."""
        margin_ns = _LATEST_FUSION_NS - _TARGET_LATENCY_NS
        return _TARGET_LATENCY_NS + round(margin_ns * max(2 * self.frame_share - 1, 0))

    def record_work(self, start_ns: int, now_ns: int) -> None:
        """Record that frame work was running or overdue since start_ns. Overlaps count once."""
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
        if is_own:
            self._own_decision_ns = self._interval_start_ns

    def record_takeover(self, now_ns: int) -> None:
        """Shed for the load of a failover before it arrives, since plans act only frames later."""
        if self.level < LoadLevel.ECONOMY:
            self._update_level(now_ns, _FAILOVER_FACTOR * self.utilization)

    def _finish_interval(self, now_ns: int) -> None:
        sample = (self.busy_ns - self._interval_busy_ns) / (now_ns - self._interval_start_ns)
        self._interval_start_ns, self._interval_busy_ns = now_ns, self.busy_ns
        self.utilization += _SMOOTHING * (min(sample, 1.0) - self.utilization)
        sustained_sample, self._sample = min(sample, self._sample), sample
        if self._latencies_ns:
            self._update_frame_share(sustained_sample)
            self._latencies_ns.clear()
        is_saturated = sustained_sample > _THRESHOLDS[LoadLevel.SATURATED]
        self._update_level(now_ns, sustained_sample if is_saturated else self.utilization)

    def _update_frame_share(self, sustained_sample: float) -> None:
        previous_ns, self._min_latency_ns = self._min_latency_ns, min(self._latencies_ns)
        is_late = self._min_latency_ns > _LATEST_FUSION_NS
        factor = _LATE_DECREASE_FACTOR if is_late else _DECREASE_FACTOR
        if self.level is not LoadLevel.OVERLOADED:
            if self._is_overload_starting(previous_ns, sustained_sample):
                self.frame_share *= factor
        elif (
            statistics.median_high(self._latencies_ns) <= self.latest_fusion_offset_ns
            or max(sustained_sample, self.utilization) <= _THRESHOLDS[LoadLevel.BUSY]
        ):
            # With most frames skipped already, little is left to shed if the share overshoots.
            is_growing = self._min_latency_ns > previous_ns and 2 * self.frame_share < 1
            spare_share = max(1 - self._sample, 0 if is_growing else _MIN_IDLE_SHARE)
            self.frame_share = min(self.frame_share + _INCREASE_FACTOR * spare_share, 1.0)
        elif self._min_latency_ns >= min(previous_ns, _LATEST_FUSION_NS):  # It is not draining.
            self.frame_share *= factor

    def _is_overload_starting(self, previous_ns: int, sustained_sample: float) -> bool:
        """A backlog delays even the fastest frame, unlike a radio spike or a takeover."""
        latency_ns = self._min_latency_ns
        is_proposing = self._interval_start_ns - self._own_decision_ns < 2 * DEADLINE_NS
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
        if self.frame_share < 1:
            self.level = LoadLevel.OVERLOADED
