"""What ingest reports to the planner, one array per field."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import Measurements
from polefuse.wire.reassembly import Arrivals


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
