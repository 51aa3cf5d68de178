"""Keeps an overloaded worker from building a backlog: see journal/load-shedding.md."""

from collections import deque
from typing import Final, NamedTuple

from polefuse.constants import (
    DEADLINE_NS,
    FIRST_TAKEOVER_NS,
    FRAMES_PER_SECOND,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
)
from polefuse.planner.modes import PlanMode

# A frame whose fusion would start after this offset from capture is an abstain.
_LATEST_FUSION_NS: Final = DEADLINE_NS - 25 * MILLISECOND_NS
# An overloaded worker must commit before a standby starts to fuse the same frame.
_LATEST_OVERLOADED_FUSION_NS: Final = FIRST_TAKEOVER_NS - 20 * MILLISECOND_NS

# Queues grow from a CPU share of about 0.75, and a node's failure adds up to 0.2 to the others'.
# Above this share on any member, plans give up a little accuracy before a frame is at risk.
_ECONOMY_CPU_SHARE: Final = 0.65
_ECONOMY_HOLD_FRAMES: Final = 10 * FRAMES_PER_SECOND

# A worker lags while _LAGGING_BATCH_COUNT of its newest _BATCH_WINDOW batches started _LAG_NS late.
# A pause delays only one batch, and a takeover only decisions.
_LAG_NS: Final = 15 * MILLISECOND_NS
_LAGGING_BATCH_COUNT: Final = 3
_BATCH_WINDOW: Final = 6
# By how long after capture the newest frame was decided, a lagging worker is busy, which only thins
# the uploads, or overloaded, which also skips frames. The last limit applies once it sheds.
_BUSY_DECISION_NS: Final = FIRST_TAKEOVER_NS
_OVERLOAD_DECISION_NS: Final = DEADLINE_NS - 10 * MILLISECOND_NS
_SHEDDING_DECISION_NS: Final = _LATEST_FUSION_NS
# The backlog is the smaller lag of the newest two batches. It rises before decisions are late, so a
# sector that sheds stops recovering at the first limit, and sheds more at the second.
_HOLDING_BACKLOG_NS: Final = 40 * MILLISECOND_NS
_OVERLOAD_BACKLOG_NS: Final = 100 * MILLISECOND_NS
# A worker has spare time once this many consecutive batches have started within _IDLE_LAG_NS.
_IDLE_BATCH_COUNT: Final = 15
_IDLE_LAG_NS: Final = 12 * MILLISECOND_NS

# The load fraction thins the uploads down to this value, and below it the frames that are fused.
_SKIPPING_FRACTION: Final = 0.5
_MIN_FRACTION: Final = _SKIPPING_FRACTION / 20
_DECREASE_FACTOR: Final = 0.7
# A decrease shows in the lag only after this many frames.
_RESPONSE_FRAMES: Final = PLAN_LEAD_FRAMES + 1
# Recovery per frame: fast with spare time, and otherwise faster with each frame since a decrease.
_IDLE_RECOVERY_RATE: Final = 0.1
_RECOVERY_RATE_PER_FRAME: Final = 0.0005
# Thinning costs little accuracy, so it outlasts its cause.
_THINNING_HOLD_FRAMES: Final = 3 * FRAMES_PER_SECOND
# After a decrease, peers need this long to report whether they are busy too.
_HANDOVER_DELAY_FRAMES: Final = 2 * FRAMES_PER_SECOND


class LoadLevel(NamedTuple):
    """How much of its load a sector carries. Plans pass it from one proposer to the next."""

    fraction: float = 1.0
    decrease_frame: int = 0
    busy_frame: int = 0  # the newest that a busy or overloaded worker planned


class LoadShedder:
    """While batches start late, plans fewer poles and bytes, and then skips frames."""

    def __init__(self) -> None:
        self.level = LoadLevel()
        self._is_late: deque[bool] = deque(maxlen=_BATCH_WINDOW)
        self._decision_offset_ns = self._lag_ns = self._backlog_ns = 0
        self._is_falling_behind = False
        self._idle_count = self._economy_frame_count = 0
        self._frame_credit = 0.0

    @property
    def plan_mode(self) -> PlanMode:
        """The mode in which a granted frame is planned."""
        if self.level.fraction < 1:
            return PlanMode.MINIMAL
        return PlanMode.ECONOMY if self._economy_frame_count > 0 else PlanMode.NORMAL

    @property
    def is_shedding(self) -> bool:
        return self.level.fraction < 1 or self._is_overloaded

    @property
    def is_skipping(self) -> bool:
        """Whether some frames are planned as abstains."""
        return self.level.fraction < _SKIPPING_FRACTION

    @property
    def skips_most_frames(self) -> bool:
        return self.level.fraction < _SKIPPING_FRACTION / 2

    @property
    def _is_lagging(self) -> bool:
        return sum(self._is_late) >= _LAGGING_BATCH_COUNT

    @property
    def _is_overloaded(self) -> bool:
        return self._is_behind(
            _SHEDDING_DECISION_NS if self.level.fraction < 1 else _OVERLOAD_DECISION_NS
        )

    def _is_behind(self, limit_ns: int) -> bool:
        return self._decision_offset_ns > limit_ns and self._is_lagging

    def prefers_other_owner(self, frame: int) -> bool:
        """Return whether a member with spare time should own frame, so that it need not shed."""
        if self.level.fraction == 1:
            return self._is_overloaded
        return self._is_lagging and frame >= self.level.decrease_frame + _HANDOVER_DELAY_FRAMES

    def adopt_level(self, level: LoadLevel) -> None:
        """Continue from another proposer's level, unless this worker has long had spare time."""
        self.level = LoadLevel() if self._idle_count >= 2 * _IDLE_BATCH_COUNT else level

    def observe_lag(self, lag_ns: int) -> None:
        """Record how long after its deadline a batch started."""
        self._lag_ns, self._backlog_ns = lag_ns, min(lag_ns, self._lag_ns)
        self._is_late.append(lag_ns > _LAG_NS)
        self._idle_count = self._idle_count + 1 if lag_ns < _IDLE_LAG_NS else 0

    def observe_decision(self, offset_ns: int, cpu_share: float = 0.0) -> None:
        """Record a decision offset_ns after capture, with the members' highest CPU share."""
        self._economy_frame_count -= 1
        if cpu_share > _ECONOMY_CPU_SHARE:
            self._economy_frame_count = _ECONOMY_HOLD_FRAMES
        self._is_falling_behind = offset_ns > self._decision_offset_ns > DEADLINE_NS
        self._decision_offset_ns = offset_ns

    def update_level(self, frame: int) -> None:
        """Set level for the plan of frame."""
        previous, decrease_frame, busy_frame = self.level
        is_busy = self._is_behind(_BUSY_DECISION_NS)
        if previous == 1 and not is_busy:
            return
        if self._is_overloaded or self._backlog_ns > _OVERLOAD_BACKLOG_NS:
            fraction = self._compute_overload_fraction(frame)
        elif is_busy and previous >= _SKIPPING_FRACTION:
            fraction = max(previous * _DECREASE_FACTOR, _SKIPPING_FRACTION)
        elif self._backlog_ns > _HOLDING_BACKLOG_NS and not self.is_skipping:
            fraction = previous
        else:
            fraction = self._compute_recovered_fraction(frame)
        self.level = LoadLevel(
            fraction,
            frame if fraction < previous else decrease_frame,
            frame if is_busy else busy_frame,
        )

    def _compute_overload_fraction(self, frame: int) -> float:
        fraction, decrease_frame, _ = self.level
        if fraction > _SKIPPING_FRACTION:
            return _SKIPPING_FRACTION
        if frame >= decrease_frame + _RESPONSE_FRAMES or self._is_falling_behind:
            return max(fraction * _DECREASE_FACTOR, _MIN_FRACTION)
        return fraction

    def _compute_recovered_fraction(self, frame: int) -> float:
        fraction, decrease_frame, busy_frame = self.level
        rate = _IDLE_RECOVERY_RATE
        if self._idle_count < _IDLE_BATCH_COUNT:
            rate = min(_RECOVERY_RATE_PER_FRAME * max(frame - decrease_frame, 0), rate)
        is_held = frame < busy_frame + _THINNING_HOLD_FRAMES
        return min(fraction * (1 + rate), max(fraction, _SKIPPING_FRACTION) if is_held else 1.0)

    def can_fuse(self, offset_ns: int) -> bool:
        """Return whether there is time to fuse and plan, at offset_ns after a frame's capture."""
        return offset_ns <= (
            _LATEST_OVERLOADED_FUSION_NS if self._is_overloaded else _LATEST_FUSION_NS
        )

    def admit_frame(self) -> bool:
        """Return whether the frame being planned will be fused. Call it once per plan."""
        self._frame_credit += min(self.level.fraction / _SKIPPING_FRACTION, 1.0)
        is_admitted = self._frame_credit >= 1
        self._frame_credit -= is_admitted
        return is_admitted
