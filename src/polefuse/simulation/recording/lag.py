"""Records of how far a real-time load process was behind its schedule."""

import numpy as np

from polefuse.evaluation.records import RecordBuffer
from polefuse.simulation.sector_context import SectorContext

_NO_SAMPLE = -1


class LagRecorder:
    """Fills the table `generator_lag`. It writes nothing before flush."""

    def __init__(self, context: SectorContext, records: RecordBuffer, component: str) -> None:
        self._layout = context.layout
        self._frames = context.recorded_frames
        self._records = records
        self._component = component
        self._lags_ns = [_NO_SAMPLE] * len(self._frames)

    def record_lag(self, now_ns: int, lag_ns: int) -> None:
        """Record a lag that ended at now_ns, unless that is in the warm-up."""
        index = min(self._layout.get_frame(now_ns), self._frames.stop - 1) - self._frames.start
        if index >= 0:
            self._lags_ns[index] = max(self._lags_ns[index], lag_ns, 0)

    def flush(self) -> None:
        lags_ns = np.array(self._lags_ns, np.int64)
        if len(indices := np.flatnonzero(lags_ns != _NO_SAMPLE)):
            columns = {
                "sector": np.full(len(indices), self._layout.sector),
                "frame": self._frames.start + indices,
                "component": [self._component] * len(indices),
                "lag_ns": lags_ns[indices],
            }
            self._records.append_rows("generator_lag", columns)
