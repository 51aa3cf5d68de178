"""Decides which clock has stamped a detector's images while the pole's own clock is wrong."""

from typing import Final

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.wire.view_code import MAX_VIEW_AGE_NS

# Images arrive anywhere within a frame, which hides a smaller clock error.
_MIN_ERROR_NS: Final = FRAME_PERIOD_NS
_MIN_AGE_NS: Final = -FRAME_PERIOD_NS // 2
_SMOOTHING: Final = 0.2


class SensorClock:
    """A detector on the pole's host shares its clock error, and one with its own clock does not."""

    def __init__(self) -> None:
        self._usual_age_ns: float | None = None  # while the pole's clock was right
        self._own_clock_lead_ns = 0.0  # how much better a correct clock explains the recent ages

    def estimate_error_ns(self, age_ns: int, wall_error_ns: int) -> int | None:
        """Return the error of an image's time, or None if both clocks are plausible.

        age_ns is the group's time minus the image's, and wall_error_ns the pole's clock error.
        """
        usual_ns = age_ns if self._usual_age_ns is None else self._usual_age_ns
        if not wall_error_ns:
            self._usual_age_ns = usual_ns + _SMOOTHING * (age_ns - usual_ns)
        if abs(wall_error_ns) < _MIN_ERROR_NS:
            self._own_clock_lead_ns = 0.0
            return wall_error_ns
        if self._usual_age_ns is not None:
            lead_ns = abs(age_ns + wall_error_ns - usual_ns) - abs(age_ns - usual_ns)
            self._own_clock_lead_ns += _SMOOTHING * (lead_ns - self._own_clock_lead_ns)
            return 0 if self._own_clock_lead_ns > 0 else wall_error_ns
        if not _MIN_AGE_NS <= age_ns <= MAX_VIEW_AGE_NS:
            return wall_error_ns
        return None if _MIN_AGE_NS <= age_ns + wall_error_ns <= MAX_VIEW_AGE_NS else 0
