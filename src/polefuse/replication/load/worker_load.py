"""The load controller that all replicas of a worker share: see journal/load-controller.md.

Every threshold on load is in this module. The others only act on its answers.
"""

from collections import deque
from collections.abc import Callable
from enum import IntEnum
from statistics import fmean
from typing import Final

from polefuse.constants import (
    DEADLINE_NS,
    FRAME_PERIOD_NS,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
    SECOND_NS,
)
from polefuse.replication.history.copy_budget import CopyBudget
from polefuse.replication.limits import GRANT_HORIZON_FRAMES, LATEST_PROPOSAL_NS, NEVER_NS
from polefuse.replication.load.fair_share import FrameCredit
from polefuse.replication.load.work_meter import WorkMeter, WorkSample


class LoadLevel(IntEnum):
    """Each level also sheds what the lower ones do."""

    NORMAL = 0
    BUSY = 1  # reads and surplus subscribers get only their minimum share
    ECONOMY = 2  # history copying gets no share, and plans are cheaper
    SATURATED = 3  # plans are the cheapest, and running peers get no help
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
# From this utilization, a failover to a worker that is also slowed can saturate it.
_EXPOSED_UTILIZATION: Final = 0.5
# From this utilization, a write's wait in the queue is worth one more message. This value and
# _FAILOVER_MARGIN_NS are fitted to the load tests: see journal/two-proofs.md.
_PARALLEL_WRITE_UTILIZATION: Final = 0.53
# Below this utilization, a takeover helps a late owner more than it adds to the queue.
_TAKEOVER_UTILIZATION: Final = 0.78
_MIN_BACKGROUND_SHARE: Final = 0.05
_MIN_STOLEN_SHARE: Final = 0.3
# Of the stolen share to the utilization.
_SEVERE_STEAL_RATIO: Final = 0.45
_FIRST_RELIEF_HOLD_NS, _MAX_RELIEF_HOLD_NS = 2 * _HOLD_NS, 8 * _HOLD_NS
_MAX_SLOWDOWN: Final = 1.3  # of a worker that has its core to itself
# A frame is fused only if it can be decided by the first offset, and can start by the second.
_LATEST_DECISION_NS: Final = DEADLINE_NS - 15 * MILLISECOND_NS
_LATEST_FUSION_NS: Final = DEADLINE_NS - 25 * MILLISECOND_NS
# In an overload, a standby can still abstain on time if it starts by this offset from capture.
LATEST_TAKEOVER_NS: Final = 180 * MILLISECOND_NS
# Below this share, a fusion must end by this offset, so that its commit precedes a takeover. Above
# it, that rule would keep a worker shedding whose frames are all on time.
_DEEP_OVERLOAD_SHARE, _OVERLOAD_PROPOSAL_NS = 0.75, 145 * MILLISECOND_NS
# A fusion that is too long for that may start until this offset.
_MIN_FUSION_LIMIT_NS: Final = 80 * MILLISECOND_NS
# A fusion that seeds its slots first, with its commit, as a multiple of a usual fusion.
_SEEDING_FACTOR: Final = 3
# For this long after a peer's failure, a commit waits this much longer than the measured ones.
_FAILOVER_ONSET_NS, _FAILOVER_MARGIN_NS = _HOLD_NS, 30 * MILLISECOND_NS
# In an overload, a commit can wait for a fusion that the measured ones did not meet.
_OVERLOAD_MARGIN_NS: Final = 15 * MILLISECOND_NS
_CLOSE_MARGIN_NS: Final = 25 * MILLISECOND_NS
# A backlog lasts this long after its latest sign.
_BACKLOG_HOLD_NS: Final = 2 * DEADLINE_NS
# Relative to a result. An error changes only the speed of control.
_ABSTAIN_COST: Final = 0.35
# After this many late decisions in a row, no frame is fused, and the plans are cut quickly.
_MAX_LATE_COUNT: Final = 4
_DEMAND_INTERVAL_COUNT: Final = 4
# A queue hides how many frames would fit once it has drained. So the mean share falls per interval
# only by this, plus the lag as a share of the next time.
_MIN_SHARE_DECREASE, _DRAIN_NS = 0.02, SECOND_NS
_BACKLOG_SHARE_DECREASE: Final = 0.2
_SHARE_SMOOTHING: Final = 1 / 3
# Plans exceed the mean share by the margin, and serve every second frame while any frames fit.
_PLAN_MARGIN, _MIN_PLANNED_SHARE = 0.1, 0.5
_LONG_FUSION_NS: Final = 40 * MILLISECOND_NS
# Frames are shed in advance after a shortage in this many of GRANT_HORIZON_FRAMES intervals. A
# plan acts that late, so it would outlast a briefer one.
_MIN_SHORTAGE_COUNT: Final = 6
_MIN_SHORTAGE_LAG_NS: Final = 50 * MILLISECOND_NS  # A queue this long counts like a refusal.
_TARGET_LAG_NS: Final = 20 * MILLISECOND_NS  # A longer queue counts as demand.
_COMMIT_SAMPLE_COUNT: Final = 5
# A peer that has several sectors in common with a busy worker sends at least this often.
_MAX_MESSAGE_GAP_NS: Final = 50 * MILLISECOND_NS


class WorkerLoad:
    """Decides what a worker sheds, and when it waits for a peer. Times are monotonic.

    Attributes:
        utilization: The recent mean of WorkSample.utilization. It excludes background work.
        frame_share: The share of frames to fuse now.
        planned_share: The share of frames for which poles upload, from which those are chosen.
        lacks_cpu: Whether much of the worker's CPU time is being taken from it.
        needs_relief: Whether it has recently lost about half. Its peers then fuse its frames and
            serve its subscribers even if they are busy: see journal/slow-survivor.md.
        commit_ns: The decaying maximum of the time from an own proposal to its decision.
    """

    def __init__(
        self,
        read_runnable_ns: Callable[[int], int] = lambda _: 0,
        read_cpu_ns: Callable[[], int] | None = None,
    ) -> None:
        self.level = LoadLevel.NORMAL
        self.utilization = 0.0
        self.frame_share = self.planned_share = self._mean_share = 1.0
        self.lacks_cpu = self.needs_relief = False
        self.commit_ns = 0
        self.credit = FrameCredit()
        self.copy_budget = CopyBudget()
        self.meter = WorkMeter(read_runnable_ns, read_cpu_ns)
        self._sample = WorkSample(0.0, 0.0, 0.0)  # of the previous interval
        # Of the recent intervals: the CPU share that they asked for, and their served share.
        self._demands = deque[tuple[float, int, int]](maxlen=_DEMAND_INTERVAL_COUNT)
        self._frame_shares = deque([1.0], GRANT_HORIZON_FRAMES)
        # Of the recent intervals: whether a saturated worker had a queue, or shed a frame.
        self._shortages = deque([False], GRANT_HORIZON_FRAMES)
        self._is_shortage_lasting = False
        self._refusals = deque([False], GRANT_HORIZON_FRAMES)  # of the recent intervals
        self._commits_ns = deque([0] * _COMMIT_SAMPLE_COUNT, _COMMIT_SAMPLE_COUNT)
        self._slow_commit_ns = 0  # the second longest of them
        self._frame_count = self._fused_count = 0  # of this interval's proposals
        self._level_ends_ns = dict.fromkeys(_THRESHOLDS, 0)
        self._late_count = 0  # of consecutive decisions
        self._lag_sum_ns = 0  # of this interval's closes
        self._timer_lags_ns = 0, 0  # at the ends of the last two intervals
        self._has_refusal = False  # A frame of this interval was too late to be fused.
        self._onset_end_ns = 0  # Until then, a new saturation may still deepen.
        self._backlog_end_ns = self._steal_end_ns = self._contention_end_ns = 0
        self._relief_hold_ns, self._relief_end_ns = _FIRST_RELIEF_HOLD_NS, -NEVER_NS
        self._steal_ratio = 0.0  # of stolen_share to utilization, while busy and lacking CPU time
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
    def is_busy(self) -> bool:
        """Whether this worker needs cheaper plans, and has no time for more sectors."""
        return self.level >= LoadLevel.ECONOMY or self.is_short_of_time

    @property
    def is_shedding(self) -> bool:
        """Whether any plan that is in effect may shed frames."""
        return self.level is LoadLevel.OVERLOADED

    @property
    def has_competing_frames(self) -> bool:
        """Whether sectors must take turns. One phase can overflow on a worker that has time."""
        return self.is_shedding or (self.is_busy and sum(self._refusals) >= _MIN_SHORTAGE_COUNT)

    @property
    def has_failover_queues(self) -> bool:
        """Whether the load of a failover would make this worker busy."""
        return _FAILOVER_FACTOR * self.utilization > _THRESHOLDS[LoadLevel.BUSY]

    @property
    def has_time_for_takeover(self) -> bool:
        """Whether this worker has time now, even if it has just been short of it."""
        return self.utilization < _TAKEOVER_UTILIZATION and self._can_help_peers

    @property
    def has_long_fusions(self) -> bool:
        """Whether a peer that is as slow would neither vote nor send for long during a fusion."""
        return self.meter.fusion_ns > _LONG_FUSION_NS

    @property
    def needs_both_voters(self) -> bool:
        """Whether a late proposal is worth a third vote."""
        if self.is_shedding:  # One of the peers is probably not in a fusion.
            return self.meter.is_fusion_ending and self.has_long_fusions
        return self.has_failover_queues and self._can_help_peers

    @property
    def _can_help_peers(self) -> bool:
        """Whether its own work has not just saturated this worker, as it does in an overload."""
        cpu_share = self._sample.utilization - max(self._sample.stolen_share, 0)
        return cpu_share < _THRESHOLDS[LoadLevel.SATURATED] and not self.is_shedding

    @property
    def _min_silence_ns(self) -> int:
        """The silence from which a peer may have failed. An overloaded one is silent in fusions."""
        return _MAX_MESSAGE_GAP_NS + self.meter.undisturbed_fusion_ns * self.is_shedding

    @property
    def needs_parallel_writes(self) -> bool:
        """Whether commits are worth one more message. In an overload, it would cost results."""
        has_queue = self.utilization > _PARALLEL_WRITE_UTILIZATION
        return has_queue and (self.lacks_cpu or not self.is_shedding)

    @property
    def needs_prompt_plans(self) -> bool:
        """Whether a failover or an overload could need cheaper plans at once."""
        is_exposed = self.utilization > _EXPOSED_UTILIZATION
        return self.is_short_of_time or (is_exposed and not self.is_busy)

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
    def has_lost_interval(self) -> bool:
        """Whether most of the latest interval was taken from it, which no level shows yet."""
        return self._sample.stolen_share > 2 * _MIN_STOLEN_SHARE

    @property
    def has_idle_core(self) -> bool:
        """Whether this worker has time now, and gets its core when it needs it."""
        return (
            self.utilization < _THRESHOLDS[LoadLevel.BUSY] and self.meter.slowdown < _MAX_SLOWDOWN
        )

    @property
    def queued_round_ns(self) -> int:
        """What both phases of a peer's round may take if it is as short of time as this worker."""
        return 2 * self.commit_ns if self.is_short_of_time else 0

    @property
    def latest_fusion_offset_ns(self) -> int:
        """The offset from capture after which a frame abstains instead of being fused."""
        if self._mean_share < _DEEP_OVERLOAD_SHARE:
            fusion_ns = self.meter.fusion_ns
            offset_ns = max(_OVERLOAD_PROPOSAL_NS - fusion_ns, _MIN_FUSION_LIMIT_NS)
            return min(offset_ns, _LATEST_DECISION_NS - fusion_ns - self._slow_commit_ns)
        if self.is_shedding or self._is_shortage_lasting:
            duration_ns = self.meter.slow_fusion_ns + self.commit_ns
            duration_ns += _OVERLOAD_MARGIN_NS * self.is_shedding
        else:  # A brief stall says little about the next fusion and commit.
            is_queued = self.level >= LoadLevel.ECONOMY
            duration_ns = self.meter.fusion_ns + self._slow_commit_ns * is_queued
        if self.meter.interval_start_ns < self._onset_end_ns:
            duration_ns += self.meter.timer_lag_ns  # The frames behind would be later still.
        if self.has_failover_queues and self._has_new_failure():
            duration_ns += _FAILOVER_MARGIN_NS
        return min(_LATEST_DECISION_NS - duration_ns, _LATEST_FUSION_NS)

    @property
    def latest_seeding_offset_ns(self) -> int:
        """latest_fusion_offset_ns for a frame that continues from another replica's result."""
        duration_ns = min(_SEEDING_FACTOR * self.meter.fusion_ns, FRAME_PERIOD_NS)
        return min(_LATEST_DECISION_NS - duration_ns, self.latest_fusion_offset_ns)

    @property
    def latest_close_offset_ns(self) -> int:
        """The offset from capture until which a frame can wait for uploads, and still be fused."""
        return self.latest_fusion_offset_ns - _CLOSE_MARGIN_NS

    def is_next_timer_late(self, age_ns: int, close_offset_ns: int) -> bool:
        """Return whether another timer would refuse a frame of age_ns, due at close_offset_ns."""
        if self.is_shedding:
            return age_ns + self.meter.timer_lag_ns > self.latest_fusion_offset_ns
        lag_ns = min(self.meter.timer_lag_ns, *self._timer_lags_ns)  # not a single pause
        return self.is_short_of_time and close_offset_ns + lag_ns > _LATEST_FUSION_NS

    def should_wait_for(self, node: int, now_ns: int, is_late: bool = False) -> bool:
        """Return whether node is probably only as late as this worker, so that it needs no help.

        A takeover or a third vote would then add to the queues that have caused the delay. is_late
        states that it could not meet the deadline anyway.
        """
        if not self.is_short_of_time or node not in self._message_times_ns:
            return False
        silence_ns = now_ns - self._message_times_ns[node]
        # A peer with few sectors in common is often silent, but not for a frame that it owns.
        is_late &= silence_ns < FRAME_PERIOD_NS + 2 * self.meter.timer_lag_ns
        return silence_ns < _MAX_MESSAGE_GAP_NS or (
            (is_late or self.is_backlogged) and now_ns < self.find_failure_ns(node)
        )

    def should_wait_for_owner(self, node: int, now_ns: int, age_ns: int) -> bool:
        """Return should_wait_for, for the owner of an overdue frame of age_ns."""
        is_late = age_ns + self.meter.timer_lag_ns > _LATEST_FUSION_NS  # even for an abstain
        return self.should_wait_for(node, now_ns, is_late)

    def is_sending(self, node: int, now_ns: int) -> bool:
        """Return whether node has been silent for no longer than a stall lasts."""
        return now_ns < self.find_failure_ns(node) + FRAME_PERIOD_NS

    def has_silent_peer(self, now_ns: int) -> bool:
        """Return whether a peer that sends in every frame period has just fallen silent."""
        return any(
            self._message_gaps_ns[node] < FRAME_PERIOD_NS
            and max(self._message_gaps_ns[node], self._min_silence_ns) < now_ns - time_ns
            and now_ns - time_ns < LATEST_PROPOSAL_NS
            for node, time_ns in self._message_times_ns.items()
        )

    def is_delayed_by_pause(self, now_ns: int, age_ns: int) -> bool:
        """Return whether a frame of age_ns could be planned only after a pause had ended."""
        _, end_ns = self.meter.find_pause_ns(now_ns)
        return now_ns - age_ns < end_ns + PLAN_LEAD_FRAMES * FRAME_PERIOD_NS

    def find_failure_ns(self, node: int) -> int:
        """Return the time from which node has probably failed, unless it sends another message."""
        if node not in self._message_times_ns:
            return NEVER_NS
        timeout_ns = max(2 * self._message_gaps_ns[node], self._min_silence_ns)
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

    def record_proposal(self, is_fused: bool, age_ns: int, lag_ns: int) -> None:
        """Record a frame that closes age_ns after its capture, and lag_ns after it was due."""
        if self.is_delayed_by_pause(self.meter.interval_start_ns, age_ns):
            return
        self._frame_count += 1
        self._fused_count += is_fused
        self._lag_sum_ns += lag_ns
        self._has_refusal |= age_ns > self.latest_fusion_offset_ns
        if age_ns > _LATEST_FUSION_NS and self.is_shedding:  # Even abstains are nearly late.
            self.frame_share = 0.0

    def record_decision(self, now_ns: int, age_ns: int, close_ns: int | None) -> None:
        """Record a decision age_ns after capture, of a frame closed here at close_ns."""
        if close_ns is not None:
            commit_ns = min(now_ns - self.meter.get_proposal_ns(close_ns), FRAME_PERIOD_NS)
            self.commit_ns = max(commit_ns, self.commit_ns * 7 // 8)
            self._commits_ns.append(commit_ns)
            self._slow_commit_ns = sorted(self._commits_ns)[-2]
        if self.is_delayed_by_pause(now_ns, age_ns):
            return
        if age_ns > DEADLINE_NS:
            self._backlog_end_ns = self.meter.interval_start_ns + _BACKLOG_HOLD_NS
        self._late_count = (self._late_count + 1) * (age_ns > DEADLINE_NS)

    def record_backlog(self) -> None:
        """Shed all frames, since a backlog yields no decisions that could show the overload."""
        self.frame_share = self._mean_share = 0.0
        self._update_planned_share()
        self._frame_shares.append(self.planned_share)
        self.level = LoadLevel.OVERLOADED

    def record_takeover(self, now_ns: int) -> None:
        """Shed for the load of a failover before it arrives, since plans act only frames later."""
        if not self.is_busy:
            self._update_level(now_ns, _FAILOVER_FACTOR * self.utilization)

    def _has_new_failure(self) -> bool:
        """Return whether one peer has just fallen silent, while another keeps sending."""
        newest_ns = max(self._message_times_ns.values(), default=0)
        return any(
            self.find_failure_ns(node) <= newest_ns < time_ns + _FAILOVER_ONSET_NS
            for node, time_ns in self._message_times_ns.items()
        )

    def _finish_interval(self, now_ns: int) -> None:
        # Each signal must last for two intervals, since a single stall shows in only one.
        has_pause = self.meter.pause_end_ns > self.meter.interval_start_ns > 0
        previous, sample = self._sample, self.meter.finish_interval(now_ns)
        if has_pause:  # A pause is no load.
            self.meter.timer_lag_ns = 0
            return
        self._sample, sustained = sample, WorkSample._make(map(min, previous, sample))
        self.utilization += _SMOOTHING * (sample.utilization - self.utilization)
        self._update_steal(now_ns, sample, sustained)
        if sustained.stolen_share > max(sustained.utilization / 2, _MIN_STOLEN_SHARE / 3):
            self._contention_end_ns = now_ns + _HOLD_NS
        self._timer_lags_ns = self._timer_lags_ns[1], self.meter.timer_lag_ns
        self._update_shares(sample, sustained)
        is_saturated = sustained.utilization > _THRESHOLDS[LoadLevel.SATURATED]
        self._update_level(now_ns, sustained.utilization if is_saturated else self.utilization)
        self.meter.has_long_pauses = self.is_short_of_time
        self._message_gaps_ns = {key: gap * 7 // 8 for key, gap in self._message_gaps_ns.items()}

    def _update_steal(self, now_ns: int, sample: WorkSample, sustained: WorkSample) -> None:
        """A relieved worker loses little time, so the end of its relief backs off."""
        is_busy = sample.utilization > _THRESHOLDS[LoadLevel.BUSY]
        if sustained.stolen_share > _MIN_STOLEN_SHARE and (is_busy or self.lacks_cpu):
            self._steal_end_ns = now_ns + _HOLD_NS
        lacked_cpu, self.lacks_cpu = self.lacks_cpu, now_ns < self._steal_end_ns
        if is_busy and self.lacks_cpu:
            weight = _SMOOTHING / 2 if lacked_cpu else 1
            ratio = sample.stolen_share / sample.utilization
            self._steal_ratio += weight * (ratio - self._steal_ratio)
        min_share = max(_SEVERE_STEAL_RATIO * sample.utilization, _MIN_STOLEN_SHARE / 3)
        if self._steal_ratio <= _SEVERE_STEAL_RATIO:
            self._relief_end_ns = min(self._relief_end_ns, now_ns)
        elif self.needs_relief and sample.stolen_share > min_share:
            self._relief_end_ns = now_ns + self._relief_hold_ns
        elif self.lacks_cpu and not self.needs_relief:
            is_repeat = now_ns < self._relief_end_ns + _MAX_RELIEF_HOLD_NS
            hold_ns = 2 * self._relief_hold_ns if is_repeat else _FIRST_RELIEF_HOLD_NS
            self._relief_hold_ns = min(hold_ns, _MAX_RELIEF_HOLD_NS)
            self._relief_end_ns = now_ns + self._relief_hold_ns
        self.needs_relief = now_ns < self._relief_end_ns

    def _update_shares(self, sample: WorkSample, sustained: WorkSample) -> None:
        """Serve the frames that fit, from a lasting shortage until all of them fit.

        Time and served frames are both measured, so the delay of plans causes no overshoot.
        """
        is_reduced = self._frame_shares[-1] < 1
        if not is_reduced and self.meter.interval_start_ns < self._onset_end_ns:
            self._demands.clear()  # The earlier intervals had less work.
        demand = max(sample.utilization, sample.runnable_share)
        self._demands.append((demand, self._frame_count, self._fused_count))
        lasting_demand = max(sustained.utilization, sustained.runnable_share)
        is_saturated = lasting_demand > _THRESHOLDS[LoadLevel.SATURATED]
        lag_ns = self._lag_sum_ns // max(self._frame_count, 1)
        has_queue = lag_ns > _MIN_SHORTAGE_LAG_NS
        has_shortage = (is_saturated and has_queue) or (self.is_short_of_time and self._has_refusal)
        self._refusals.append(self._has_refusal)
        self._shortages.append(is_reduced or has_shortage)
        self._is_shortage_lasting = sum(self._shortages) >= _MIN_SHORTAGE_COUNT
        has_backlog = self._late_count >= _MAX_LATE_COUNT and (has_shortage or self.is_shedding)
        is_failover = self.is_shedding and self._has_new_failure()
        if has_backlog or (is_failover and self.has_silent_peer(self.meter.interval_start_ns)):
            self.frame_share = 0.0
            self._mean_share = max(self._mean_share - _BACKLOG_SHARE_DECREASE, 0.0)
        elif self.is_shedding or (self._is_shortage_lasting and has_shortage and self._has_refusal):
            share = self._estimate_share(lag_ns)
            change = share - self._mean_share
            change = max(change * _SHARE_SMOOTHING, -_MIN_SHARE_DECREASE - lag_ns / _DRAIN_NS)
            self._mean_share = 1.0 if share == 1 else self._mean_share + change
            self.frame_share = max(share, self._mean_share)
        self._update_planned_share()
        self._frame_shares.append(self.planned_share)
        self._frame_count = self._fused_count = self._lag_sum_ns = 0
        self._has_refusal = False

    def _update_planned_share(self) -> None:
        """Plans act a second later, so they keep spare frames, whose uploads cost little."""
        if self._mean_share == 1:
            self.planned_share = 1.0
        elif self._mean_share > _PLAN_MARGIN:
            share = max(self._mean_share + _PLAN_MARGIN, _MIN_PLANNED_SHARE)
            self.planned_share = min(share, 1 - _PLAN_MARGIN)
        else:  # A backlog usually drains before this reaches 0.
            share = min(self.planned_share, _MIN_PLANNED_SHARE)
            self.planned_share = max(share - _MIN_SHARE_DECREASE, 0.0)

    def _estimate_share(self, lag_ns: int) -> float:
        """Return the share of the frames that were fused, plus those that the idle time allows."""
        demand, frame_count, fused_count = map(fmean, zip(*self._demands, strict=True))
        served_share = fused_count / frame_count if frame_count else self._mean_share
        demand += 2 * max(lag_ns - _TARGET_LAG_NS, 0) / _DRAIN_NS
        cost = _ABSTAIN_COST + (1 - _ABSTAIN_COST) * served_share
        fusion_demand = frame_count * self.meter.undisturbed_fusion_ns / FRAME_PERIOD_NS
        # The utilization that fusing all frames instead of none would add.
        slope = max(demand * (1 - _ABSTAIN_COST) / cost, fusion_demand, 0.01)
        return min(max(served_share + (1 - demand) / slope, 0.0), 1.0)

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
        if min(self._frame_shares) < 1:  # Some plans in effect may shed frames.
            self.level = LoadLevel.OVERLOADED
        if previous < LoadLevel.SATURATED <= self.level and not self.lacks_cpu:
            self._onset_end_ns = now_ns + _BACKLOG_HOLD_NS
