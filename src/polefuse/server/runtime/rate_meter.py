"""The recent rate of a growing total."""

from collections import deque
from typing import Final

_WINDOW_S: Final = 10


class RateMeter:
    """Keeps up to one sample a second, back to the newest that is _WINDOW_S old."""

    def __init__(self) -> None:
        self._samples: deque[tuple[float, float]] = deque()

    def measure_rate(self, time_s: float, total: float) -> float:
        """Return the growth of total per second; 0 during the first second."""
        if not self._samples or time_s >= self._samples[-1][0] + 1:
            self._samples.append((time_s, total))
        while len(self._samples) > 1 and self._samples[1][0] <= time_s - _WINDOW_S:
            self._samples.popleft()
        start_s, start_total = self._samples[0]
        return (total - start_total) / (time_s - start_s) if len(self._samples) > 1 else 0.0
