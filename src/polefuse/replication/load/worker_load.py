"""The load controller that all replicas of a worker share: see journal/load-controller.md.

Every threshold on load is in this module. The others only act on its answers.
"""

from collections import deque
from collections.abc import Callable
from enum import IntEnum
from typing import Final, NamedTuple

from polefuse.constants import (
    DEADLINE_NS,
    FRAME_PERIOD_NS,
    MILLISECOND_NS,
    PLAN_HORIZON_FRAMES,
    PLAN_LEAD_FRAMES,
    SECOND_NS,
)
from polefuse.replication.history.copy_budget import CopyBudget
from polefuse.replication.limits import LATEST_PROPOSAL_NS, NEVER_NS
from polefuse.replication.load.work_meter import WorkMeter, WorkSample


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
# A worker that takes over a frame expects this multiple of its utilization.
_FAILOVER_FACTOR: Final = 1.35
_MIN_BACKGROUND_SHARE: Final = 0.05
_MIN_STOLEN_SHARE: Final = 0.3
# The range of latest_fusion_offset_ns. A radio spike alone can delay a close until the first.
_MIN_FUSION_LIMIT_NS: Final = 150 * MILLISECOND_NS
_MIN_QUEUED_FUSION_LIMIT_NS: Final = 130 * MILLISECOND_NS
_MAX_FUSION_LIMIT_NS: Final = DEADLINE_NS - 25 * MILLISECOND_NS
_CLOSE_MARGIN_NS: Final = 25 * MILLISECOND_NS
# A queue that will be this long when the next plan takes effect threatens the deadline.
_MAX_LAG_NS: Final = 110 * MILLISECOND_NS
# A backlog lasts this long after its latest sign.
_BACKLOG_HOLD_NS: Final = 2 * DEADLINE_NS
# Shedding aims at a utilization in this range. It is lower while peers delay the commits.
_MIN_TARGET, _MAX_TARGET = 0.3, 0.98
_TARGET_DECREASE: Final = 0.9  # a factor, applied once per episode of high latency
_TARGET_INCREASE: Final = 0.002  # per frame period
_HIGH_LATENCY_NS: Final = 230 * MILLISECOND_NS
# Above the first lag, more frames are shed at once, so that the queue drains within the second.
_QUEUE_LAG_NS, _DRAIN_NS = 40 * MILLISECOND_NS, 400 * MILLISECOND_NS
# Costs relative to a result under a normal plan. An error changes only the speed of control.
_ABSTAIN_COST, _MINIMAL_PLAN_COST = 0.5, 0.7
_COST_INTERVAL_COUNT: Final = 8
# Of planned_share per frame period. A frame is served only if five plans in a row include it.
_MAX_SHARE_INCREASE, _MAX_SHARE_DECREASE = 0.05, 0.0125
# A peer that has several sectors in common with a busy worker sends at least this often.
_MAX_MESSAGE_GAP_NS: Final = 50 * MILLISECOND_NS


class _Demand(NamedTuple):
    """What one interval has asked of the worker."""

    cpu_share: float  # above 1 if the queue grew
    lasting_cpu_share: float  # the same, once the cheapest plans are in effect
    relative_cost: float  # of its frames, where 1 stands for results only


class WorkerLoad:
    """Decides what a worker sheds, and when it waits for a peer. Times are monotonic.

    Attributes:
        utilization: The recent mean of WorkSample.utilization. It excludes background work.
        frame_share: The share of frames to fuse now.
        planned_share: The share of frames for which poles upload. It ignores brief queues.
        lacks_cpu: Whether much of the worker's CPU time is being taken from it.
    """

    def __init__(
        self,
        read_runnable_ns: Callable[[int], int] = lambda _: 0,
        read_cpu_ns: Callable[[], int] | None = None,
    ) -> None:
        self.level = LoadLevel.NORMAL
        self.utilization = 0.0
        self.frame_share = self.planned_share = 1.0
        self.lacks_cpu = False
        self.copy_budget = CopyBudget()
        self.meter = WorkMeter(read_runnable_ns, read_cpu_ns)
        self._sample = WorkSample(0.0, 0.0, 0, 0.0)  # of the previous interval
        self._demands = deque[_Demand](maxlen=_COST_INTERVAL_COUNT)
        self._frame_shares = deque([1.0], PLAN_HORIZON_FRAMES)  # The lowest is in effect.
        self._frame_count, self._served_sum = 0, 0.0  # of this interval's proposals
        self._commit_ns = 0  # the decaying maximum of the time from a close to its decision
        self._level_ends_ns = dict.fromkeys(_THRESHOLDS, 0)
        self._target, self._affordable_share = _MAX_TARGET, 1.0
        self._saturated_count = 0  # of consecutive intervals
        self._is_threatened = False  # The deadline of an own frame was at risk in this interval.
        self._was_late = False  # an own decision, in the previous interval
        self._latency_ns = 0  # the highest of an own decision in this interval
        self._backlog_end_ns = self._steal_end_ns = self._contention_end_ns = self._delay_ns = 0
        self._message_times_ns: dict[int, int] = {}  # by node, of its latest
        self._message_gaps_ns: dict[int, int] = {}  # by node, a decaying maximum

    @property
    def read_share(self) -> float:
        """What reads and surplus subscribers may use."""
        if self.is_shedding:
            return _MIN_BACKGROUND_SHARE / 4
        return max(_THRESHOLDS[LoadLevel.BUSY] - self.utilization, _MIN_BACKGROUND_SHARE)

    @property
    def copy_share(self) -> float:
        """What copying and scrubbing history may use."""
        return 0.0 if self.is_busy else _THRESHOLDS[LoadLevel.ECONOMY] - self.utilization

    @property
    def connection_share(self) -> float:
        """What handshakes and requests other than reads may use."""
        return max(_THRESHOLDS[LoadLevel.SATURATED] - self.utilization, 2 * _MIN_BACKGROUND_SHARE)

    @property
    def prefers_other_owner(self) -> bool:
        """Whether saturation has lasted long enough for equally busy peers to have said so."""
        return self.utilization > _THRESHOLDS[LoadLevel.SATURATED] or self.lacks_cpu

    @property
    def is_busy(self) -> bool:
        """Whether this worker needs cheaper plans, and has no time for more sectors."""
        return self.level >= LoadLevel.ECONOMY

    @property
    def is_shedding(self) -> bool:
        """Whether any plan that is in effect may shed frames."""
        return self.level is LoadLevel.OVERLOADED

    @property
    def has_failover_queues(self) -> bool:
        """Whether the load of a failover would make this worker busy."""
        return _FAILOVER_FACTOR * self.utilization > _THRESHOLDS[LoadLevel.BUSY]

    @property
    def is_backlogged(self) -> bool:
        """Whether this worker's queue has just made a decision late."""
        is_recent = self.meter.interval_start_ns < self._backlog_end_ns
        return is_recent and self.is_short_of_time

    @property
    def is_short_of_time(self) -> bool:
        """Whether this worker is saturated, or has to wait for a core most of the time."""
        is_contended = self.meter.interval_start_ns < self._contention_end_ns
        return is_contended or self.level >= LoadLevel.SATURATED

    @property
    def latest_fusion_offset_ns(self) -> int:
        """The offset from capture after which a frame abstains instead of being fused."""
        if not (self.is_busy and (queue_ns := self.meter.queue_ns)) or self.lacks_cpu:
            return self.latest_close_offset_ns + _CLOSE_MARGIN_NS
        # The frames behind this one in the queue would be later still.
        offset_ns = _MAX_FUSION_LIMIT_NS - self._commit_ns - queue_ns // 2
        return max(offset_ns, _MIN_QUEUED_FUSION_LIMIT_NS)

    @property
    def latest_close_offset_ns(self) -> int:
        """The offset from capture until which a frame can wait for uploads, and still be fused."""
        offset_ns = _MAX_FUSION_LIMIT_NS - self._commit_ns * self.is_busy
        return max(offset_ns, _MIN_FUSION_LIMIT_NS) - _CLOSE_MARGIN_NS

    def should_wait_for(self, node: int, now_ns: int, is_late: bool = False) -> bool:
        """Return whether node is probably only as late as this worker, so that it needs no help.

        A takeover or a third vote would then add to the queues that have caused the delay. is_late
        states that it could not meet the deadline anyway.
        """
        if not self.is_short_of_time or node not in self._message_times_ns:
            return False
        is_recent = now_ns < self._message_times_ns[node] + _MAX_MESSAGE_GAP_NS
        return is_recent or (
            (is_late or self.is_backlogged) and now_ns < self.find_failure_ns(node)
        )

    def find_failure_ns(self, node: int) -> int:
        """Return the time from which node has probably failed, unless it sends another message."""
        if node not in self._message_times_ns:
            return NEVER_NS
        timeout_ns = max(2 * self._message_gaps_ns[node], _MAX_MESSAGE_GAP_NS)
        return self._message_times_ns[node] + min(timeout_ns, LATEST_PROPOSAL_NS)

    def record_work(self, start_ns: int, now_ns: int) -> None:
        """Record that frame work has run since start_ns."""
        self.meter.record_work(start_ns, now_ns)
        if now_ns >= self.meter.interval_start_ns + FRAME_PERIOD_NS:
            self._finish_interval(now_ns)

    def record_timer(self, deadline_ns: int, now_ns: int) -> None:
        """Record a timer that is running."""
        self.meter.record_timer(deadline_ns, now_ns)
        if now_ns >= self.meter.interval_start_ns + FRAME_PERIOD_NS:
            self._finish_interval(now_ns)

    def record_message(self, node: int, now_ns: int) -> None:
        """Record a message from node to any replica of this worker."""
        gap_ns = now_ns - self._message_times_ns.get(node, now_ns)
        self._message_times_ns[node] = now_ns
        if gap_ns >= self._message_gaps_ns.get(node, 0):
            self._message_gaps_ns[node] = min(gap_ns, LATEST_PROPOSAL_NS)

    def record_proposal(self, has_uploads: bool, is_fused: bool, age_ns: int) -> None:
        """Record a frame that this worker closes age_ns after its capture."""
        self._frame_count += 1
        self._served_sum += (has_uploads + is_fused) / 2
        self._is_threatened |= age_ns > self.latest_fusion_offset_ns

    def record_decision(self, age_ns: int, commit_ns: int | None) -> None:
        """Record a decision age_ns after capture, and commit_ns after this worker proposed it."""
        if commit_ns is not None:
            self._commit_ns = max(min(commit_ns, FRAME_PERIOD_NS), self._commit_ns * 7 // 8)
            self._latency_ns = max(self._latency_ns, age_ns)
        if age_ns > DEADLINE_NS:
            self._backlog_end_ns = self.meter.interval_start_ns + _BACKLOG_HOLD_NS

    def record_takeover(self, now_ns: int) -> None:
        """Shed for the load of a failover before it arrives, since plans act only frames later."""
        if not self.is_busy:
            self._update_level(now_ns, _FAILOVER_FACTOR * self.utilization)

    def _finish_interval(self, now_ns: int) -> None:
        # Each signal must last for two intervals, since a single stall shows in only one.
        previous, sample = self._sample, self.meter.finish_interval(now_ns)
        self._sample, sustained = sample, WorkSample._make(map(min, previous, sample))
        self.utilization += _SMOOTHING * (sample.utilization - self.utilization)
        is_busy = sample.utilization > _THRESHOLDS[LoadLevel.ECONOMY]
        if sustained.stolen_share > _MIN_STOLEN_SHARE and (is_busy or self.lacks_cpu):
            self._steal_end_ns = now_ns + _HOLD_NS
        self.lacks_cpu = now_ns < self._steal_end_ns
        if sustained.stolen_share > max(sustained.utilization / 2, _MIN_STOLEN_SHARE / 3):
            self._contention_end_ns = now_ns + _HOLD_NS
        self._add_demand(sample.utilization + max(sustained.lag_growth, 0))
        self._update_shares(sample, sustained.lag_growth)
        self._update_target(now_ns)
        self._is_threatened, self._latency_ns = False, 0
        is_saturated = sustained.utilization > _THRESHOLDS[LoadLevel.SATURATED]
        self._update_level(now_ns, sustained.utilization if is_saturated else self.utilization)
        self._message_gaps_ns = {key: gap * 7 // 8 for key, gap in self._message_gaps_ns.items()}

    def _update_shares(self, sample: WorkSample, lag_growth: float) -> None:
        """Serve the frames that fit, from the first threat to a deadline until all of them fit."""
        expected_lag_ns = sample.lag_ns + PLAN_LEAD_FRAMES * FRAME_PERIOD_NS * lag_growth
        is_late = self._latency_ns > DEADLINE_NS and self.is_short_of_time
        is_threatened = self._is_threatened or (lag_growth > 0 and expected_lag_ns > _MAX_LAG_NS)
        if is_threatened or is_late or self.is_shedding:
            self._update_affordable_share(is_threatened or is_late)
        self.frame_share, self.planned_share = 1.0, self._affordable_share
        was_late, self._was_late = self._was_late, is_late
        if is_late and (was_late or self.is_shedding):
            self.frame_share = 0.0
        elif is_late or (is_threatened and sample.lag_ns > _QUEUE_LAG_NS):
            demands = [(item.cpu_share, item.relative_cost) for item in self._demands]
            self.frame_share = _compute_frame_share(demands[-2:], 1 - sample.lag_ns / _DRAIN_NS)
        if is_late and self._latency_ns > LATEST_PROPOSAL_NS:  # No grant would arrive in time.
            self.planned_share = 0.0
        self._frame_shares.append(min(self.frame_share, self.planned_share))

    def _update_affordable_share(self, is_urgent: bool) -> None:
        """Time and served frames are both measured, so the delay of plans causes no overshoot."""
        demands = [(item.lasting_cpu_share, item.relative_cost) for item in self._demands]
        share, previous = _compute_frame_share(demands, self._target), self._affordable_share
        if self.utilization > self._target / 3:  # Otherwise the overload has ended.
            share = min(share, previous + _MAX_SHARE_INCREASE)
        self._affordable_share = share if is_urgent else max(share, previous - _MAX_SHARE_DECREASE)

    def _update_target(self, now_ns: int) -> None:
        """Lower the target if shedding has settled, and decisions are still nearly late."""
        if not self.is_shedding or self._latency_ns <= _HIGH_LATENCY_NS:
            self._target = min(self._target + _TARGET_INCREASE, _MAX_TARGET)
            return
        is_new = now_ns > self._delay_ns + _BACKLOG_HOLD_NS
        if is_new and self._saturated_count > _HOLD_NS // FRAME_PERIOD_NS:
            self._target = max(_TARGET_DECREASE * min(self._target, self.utilization), _MIN_TARGET)
        self._delay_ns = now_ns

    def _add_demand(self, cpu_share: float) -> None:
        served_share = min(self._frame_shares)
        if self._frame_count:
            served_share = self._served_sum / self._frame_count
        self._frame_count, self._served_sum = 0, 0.0
        self._saturated_count = self._saturated_count + 1 if self.is_short_of_time else 0
        plan_cost = _MINIMAL_PLAN_COST if self._saturated_count < PLAN_HORIZON_FRAMES else 1
        relative_cost = _ABSTAIN_COST + (1 - _ABSTAIN_COST) * served_share
        self._demands.append(_Demand(cpu_share, plan_cost * cpu_share, relative_cost))

    def _update_level(self, now_ns: int, utilization: float) -> None:
        previous, self.level = self.level, LoadLevel.NORMAL
        for level, threshold in _THRESHOLDS.items():
            if (
                utilization > threshold - _HYSTERESIS * (previous >= level)
                or self._frame_shares[-1] < 1
            ):
                self._level_ends_ns[level] = now_ns + _HOLD_NS
            if now_ns < self._level_ends_ns[level]:
                self.level = level
        if min(self._frame_shares) < 1:
            self.level = LoadLevel.OVERLOADED


def _compute_frame_share(demands: list[tuple[float, float]], utilization: float) -> float:
    """Return the share of served frames with which demands would have caused utilization.

    Each demand is a CPU share and the relative cost of its frames.
    """
    cpu_share, relative_cost = map(sum, zip(*demands, strict=True))
    affordable_cost = utilization * relative_cost / max(cpu_share, 0.01)
    return min(max((affordable_cost - _ABSTAIN_COST) / (1 - _ABSTAIN_COST), 0.0), 1.0)
