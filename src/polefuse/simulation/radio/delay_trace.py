"""Replay of round-trip times measured on a real cellular network."""

import functools
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.csv_table import read_csv_table
from polefuse.constants import MILLISECOND_NS
from polefuse.errors import InputError

MAX_ROUND_TRIP_MS = 60_000
MAX_TRACE_BYTES = 64 << 20
# The column names of the CICV5G data set.
_COLUMN_ALIASES = {"pub_time_ms": "time_ms", "delay_ms": "round_trip_ms"}


class DelayTrace(NamedTuple):
    time_ms: NDArray[np.float64]  # [sample], ascending from 0
    one_way_ms: NDArray[np.float64]  # [sample]
    period_ms: float

    def sample_delays_ms(self, phases: NDArray[np.float64], offset_ns: int) -> NDArray[np.float64]:
        """Return the delay at offset_ns of each pole, which loops from its phase in [0, 1)."""
        time_ms = (phases * self.period_ms + offset_ns / MILLISECOND_NS) % self.period_ms
        return self.one_way_ms[np.searchsorted(self.time_ms, time_ms, side="right") - 1]


@functools.cache
def load_delay_trace(path: str) -> DelayTrace:
    """Read a table with the columns time_ms and round_trip_ms."""
    table = read_csv_table(
        Path(path),
        ("time_ms", "round_trip_ms"),
        aliases=_COLUMN_ALIASES,
        max_bytes=MAX_TRACE_BYTES,
        allow_unnamed_columns=True,
    )
    time_ms = table.parse_floats("time_ms", 0, 1e15)
    round_trip_ms = table.parse_floats("round_trip_ms", 0, MAX_ROUND_TRIP_MS)
    order = np.argsort(time_ms, kind="stable")
    time_ms, round_trip_ms = time_ms[order] - time_ms.min(), round_trip_ms[order]
    if time_ms[-1] == 0:
        raise InputError(f"{path}: time_ms must have at least two different values")
    # A round trip does not tell which direction stalled, so both get all of its excess delay.
    one_way_ms = round_trip_ms - round_trip_ms.min() / 2
    return DelayTrace(time_ms, one_way_ms, float(time_ms[-1]) * len(time_ms) / (len(time_ms) - 1))
