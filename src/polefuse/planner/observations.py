"""What ingest reports to the planner, one array per field."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import Measurements


class Arrivals(NamedTuple):
    """The granted datagrams of one frame, repeats and parity included and hellos excluded."""

    pole_rows: NDArray[np.int64]  # [datagram]
    ordinals: NDArray[np.int64]  # [datagram], position in its pole's send order, from 0
    wire_bytes: NDArray[np.int64]  # [datagram]
    offsets_ns: NDArray[np.int64]  # [datagram], from the frame's capture time to arrival


class FrameBatch(NamedTuple):
    """Everything that arrived for one frame before it closed."""

    frame: int
    pole_rows: NDArray[np.int64]  # [token]
    token_indices: NDArray[np.int64]  # [token]
    measurements: Measurements  # [token]
    summaries: NDArray[np.uint8]  # [pole, MAX_SUMMARY_BYTES]
    summary_lengths: NDArray[np.int64]  # [pole], 0 without a summary
    is_complete: NDArray[np.bool_]  # [pole], every token that the pole sent has arrived
    arrivals: Arrivals
