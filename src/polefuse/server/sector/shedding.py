"""Keeps a busy worker from building a backlog: see journal/load-shedding.md."""

from collections import deque
from typing import Final

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, FRAMES_PER_SECOND, MILLISECOND_NS
from polefuse.planner.modes import PlanMode

# Queues grow from a CPU share of about 0.75, and a node's failure adds up to 0.2 to the others'.
# Above this share on any member, plans give up a little accuracy before a frame is at risk.
_ECONOMY_CPU_SHARE: Final = 0.65
# The weight of each frame in the moving average of that share, which therefore spans 2 s.
_CPU_SMOOTHING: Final = 0.05
# This is added to the share in a cheaper mode, so that NORMAL returns only if it would fit.
_ECONOMY_CPU_SAVING: Final = 0.12
# This applies to the own worker only, since a returning member is saturated for 2 s.
_MINIMAL_CPU_SHARE: Final = 0.9
# MINIMAL outlasts its trigger by this many frames.
_MINIMAL_HOLD_FRAMES: Final = 3 * FRAMES_PER_SECOND

# A worker lags while _LAGGING_BATCH_COUNT of its newest _BATCH_WINDOW batches started _LAG_NS late.
# A pause delays only one batch, and a takeover only decisions.
_LAG_NS: Final = 15 * MILLISECOND_NS
_LAGGING_BATCH_COUNT: Final = 3
_BATCH_WINDOW: Final = 6
# It also lags, and has a backlog, if its newest two batches started this late.
_MAX_BACKLOG_NS: Final = 30 * MILLISECOND_NS

# A frame whose fusion would start after this offset from capture is an abstain.
_LATEST_FUSION_NS: Final = DEADLINE_NS - 25 * MILLISECOND_NS
# The same on a lagging worker once a frame was too late, since the commit queues too.
_LATEST_OVERLOADED_FUSION_NS: Final = 170 * MILLISECOND_NS

# Each late frame multiplies the capacity by this. The part above 1 is a reserve, which
# lets the cheapest plans take effect before frames are skipped.
_DECREASE_FACTOR: Final = 0.8
MAX_CAPACITY: Final = 2.0
# The n-th consecutive punctual frame adds n times this.
_INCREASE_STEP: Final = 0.0018


class LoadShedder:
    """Chooses cheaper plans while the members are busy, and skips frames that would be late.

    capacity estimates the share of frames that can be fused. Plans pass it to the next proposer.
    """

    def __init__(self) -> None:
        self.capacity = MAX_CAPACITY
        self._increase = 0.0
        self._lags_ns = deque([0] * _BATCH_WINDOW, _BATCH_WINDOW)
        self._is_lagging = self._has_backlog = False
        self._is_economy, self._mean_cpu_share = False, 0.0
        self._minimal_frame_count = 0
        self._frame_credit = 0.0

    @property
    def plan_mode(self) -> PlanMode:
        """The mode in which an admitted frame is planned."""
        if self.is_skipping or self._minimal_frame_count > 0:
            return PlanMode.MINIMAL
        return PlanMode.ECONOMY if self._is_economy else PlanMode.NORMAL

    @property
    def is_shedding(self) -> bool:
        """Whether a lagging worker has recently been too late to fuse a frame."""
        return self.capacity < MAX_CAPACITY

    @property
    def is_skipping(self) -> bool:
        """Whether some frames are planned as abstains."""
        return self.capacity < 1

    @property
    def skips_most_frames(self) -> bool:
        return 2 * self.capacity < 1

    @property
    def is_overloaded(self) -> bool:
        """Whether this worker still lags after a frame was too late to fuse."""
        return self._is_lagging and self.is_shedding

    @property
    def prefers_other_owner(self) -> bool:
        """Whether a member that is not busy should own the sector."""
        return self._is_lagging and self.plan_mode == PlanMode.MINIMAL

    def observe_lag(self, lag_ns: int) -> None:
        """Record how long after its deadline a batch started."""
        self._lags_ns.append(lag_ns)
        self._has_backlog = min(lag_ns, self._lags_ns[-2]) > _MAX_BACKLOG_NS
        self._is_lagging = (
            self._has_backlog or sorted(self._lags_ns)[-_LAGGING_BATCH_COUNT] > _LAG_NS
        )

    def observe_decision(self, offset_ns: int, cpu_share: float, peer_cpu_share: float) -> None:
        """Record a decision offset_ns after capture, and the own and the highest peer CPU share."""
        self._minimal_frame_count -= 1
        self._mean_cpu_share += _CPU_SMOOTHING * (
            max(cpu_share, peer_cpu_share) - self._mean_cpu_share
        )
        saving = _ECONOMY_CPU_SAVING if self._is_economy else 0.0
        self._is_economy = self._mean_cpu_share + saving > _ECONOMY_CPU_SHARE
        is_at_risk = offset_ns > DEADLINE_NS - FRAME_PERIOD_NS or self._minimal_frame_count > 0
        if cpu_share > _MINIMAL_CPU_SHARE or (self._is_lagging and is_at_risk):
            self._minimal_frame_count = _MINIMAL_HOLD_FRAMES

    def admit_fusion(self, offset_ns: int) -> bool:
        """Return whether there is time to fuse, offset_ns after capture. Call once per proposal."""
        limit_ns = _LATEST_OVERLOADED_FUSION_NS if self.is_overloaded else _LATEST_FUSION_NS
        if (self._is_lagging and offset_ns > limit_ns) or (self._has_backlog and self.is_skipping):
            self.capacity *= _DECREASE_FACTOR
            self._increase = 0.0
        elif self.is_shedding:
            self._increase += _INCREASE_STEP
            self.capacity = min(self.capacity + self._increase, MAX_CAPACITY)
        return offset_ns <= limit_ns

    def admit_frame(self) -> bool:
        """Return whether the frame being planned will be fused. Call it once per plan."""
        self._frame_credit += min(self.capacity, 1.0)
        is_admitted = self._frame_credit >= 1
        self._frame_credit -= is_admitted
        return is_admitted
