"""Decides when waiting for a frame's outstanding uploads stops paying.

It is an optimal-stopping rule over the measured distribution of uplink delays.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import LATEST_CLOSE_NS, MILLISECOND_NS
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records

# Closing by this offset leaves time to fuse, commit and publish within 100 ms of capture.
TARGET_CLOSE_NS: Final = 75 * MILLISECOND_NS
# Costs of waiting, as fractions of the frame's planned value.
WAIT_COST_PER_BIN: Final = 0.0005
TARGET_OVERRUN_COST: Final = 0.035

BIN_NS: Final = 5 * MILLISECOND_NS
BIN_COUNT: Final = LATEST_CLOSE_NS // BIN_NS + 1
HISTORY_DECAY: Final = 0.995  # per frame
# A frame in which even the fastest datagram is slower than usual is in a sector-wide spike. Such a
# frame waits under any history, and at full weight it would make the following frames wait too.
SPIKE_QUANTILE: Final = 0.7
SPIKE_WEIGHT: Final = 0.05

# One per value of an UPLOAD's histogram field.
DELAY_HISTOGRAM: Final = np.dtype(
    [
        ("counts", "f8", BIN_COUNT),  # bin b counts delays in [b - 1, b) * BIN_NS
        ("expected_count", "f8"),  # of uploads, lost ones included
        ("cdf", "f8", BIN_COUNT),
    ]
)
HISTOGRAM_COUNT: Final = 2
# The prior, uniform with 50% loss, keeps a share so that a delay never seen before is waited for.
_PRIOR_PROBABILITY_PER_BIN: Final = 0.5 / (BIN_COUNT - 1)
_PRIOR_COUNT: Final = 8
_PRIOR_SHARE: Final = 0.02


@internal_kernel
def _update_cdf(histogram: Record) -> None:
    total = 0.0
    for delay_bin in range(BIN_COUNT):
        total += histogram["counts"][delay_bin]
        histogram["cdf"][delay_bin] = total
    total = max(total, histogram["expected_count"])
    prior_count = _PRIOR_COUNT + _PRIOR_SHARE * total
    for delay_bin in range(BIN_COUNT):
        count = histogram["cdf"][delay_bin] + prior_count * _PRIOR_PROBABILITY_PER_BIN * delay_bin
        histogram["cdf"][delay_bin] = count / (total + prior_count)


@kernel
def find_best_close_ns(
    histograms: Records,
    links: Records,
    uploads: Records,
    is_complete: NDArray[np.bool_],
    now_offset_ns: int,
) -> int:
    """Return the offset that maximizes the expected value received minus the cost of waiting."""
    for histogram in histograms:
        _update_cdf(histogram)
    now_bin = now_offset_ns // BIN_NS
    expected_values = np.zeros(BIN_COUNT)
    total_value = 1e-30
    for pole, upload in enumerate(uploads):
        value = 0.0 if links[pole]["is_silent"] else upload["value"]
        total_value += value
        if is_complete[pole] or not value:
            continue
        cdf = histograms[upload["histogram"]]["cdf"]
        send_bin = (upload["send_offset_ns"] + BIN_NS - 1) // BIN_NS
        elapsed_probability = cdf[max(now_bin - send_bin, 0)]
        for close_bin in range(max(now_bin, send_bin) + 1, BIN_COUNT):
            probability = cdf[close_bin - send_bin] - elapsed_probability
            expected_values[close_bin] += value * probability / (1 - elapsed_probability)
    best_close_ns, best_surplus = now_offset_ns, 0.0
    for close_bin in range(now_bin + 1, BIN_COUNT):
        surplus = expected_values[close_bin] / total_value
        surplus -= WAIT_COST_PER_BIN * (close_bin - now_bin)
        if now_bin * BIN_NS <= TARGET_CLOSE_NS < close_bin * BIN_NS:
            surplus -= TARGET_OVERRUN_COST
        if surplus > best_surplus:
            best_close_ns, best_surplus = close_bin * BIN_NS, surplus
    return best_close_ns


@internal_kernel
def count_expected_uploads(histograms: Records, uploads: Records, min_delay_ns: int) -> float:
    """Add a frame whose fastest datagram took min_delay_ns; return the weight of its delays."""
    faster_count = total_count = 0.0
    for histogram in histograms:
        histogram["expected_count"] *= HISTORY_DECAY
        for delay_bin in range(BIN_COUNT):
            count = histogram["counts"][delay_bin]
            histogram["counts"][delay_bin] = HISTORY_DECAY * count
            total_count += count
            faster_count += count * (delay_bin * BIN_NS <= min_delay_ns)
    weight = SPIKE_WEIGHT if faster_count > SPIKE_QUANTILE * total_count else 1.0
    for upload in uploads:
        histograms[upload["histogram"]]["expected_count"] += weight * (upload["value"] > 0)
    return weight


@internal_kernel
def count_delay(histograms: Records, upload: Record, arrival_offset_ns: int, weight: float) -> None:
    """Add the delay of the first datagram of upload to arrive, which may be a repeat."""
    delay_bin = max((arrival_offset_ns - upload["send_offset_ns"]) // BIN_NS + 1, 1)
    if upload["value"] and delay_bin < BIN_COUNT:
        histograms[upload["histogram"]]["counts"][delay_bin] += weight
