"""Predicts when a frame's uploads will have arrived, and tells whether they have.

journal/frame-timing.md gives the measurements.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import EVIDENCE_WINDOW_FRAMES, LATEST_CLOSE_NS, MILLISECOND_NS
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records

# A frame that is not nearly complete is checked again at this interval.
POLL_INTERVAL_NS: Final = 10 * MILLISECOND_NS
LATEST_BATCH_NS: Final = LATEST_CLOSE_NS - POLL_INTERVAL_NS // 2
# A frame may always wait this long, because hardly any upload arrives earlier.
MIN_LAST_BATCH_NS: Final = 25 * MILLISECOND_NS
INITIAL_DELAY_NS: Final = 30 * MILLISECOND_NS  # assumed until a datagram has arrived
# Each millisecond of waiting must bring this fraction of the datagrams.
WAIT_COST_PER_MS: Final = 0.005
# A frame is nearly complete with this fraction of the uploads that usually arrive.
COMPLETE_FRACTION: Final = 0.8
# A frame waits until its last batch while more than this fraction of the datagrams would be late.
MAX_LATE_FRACTION: Final = 0.07
# Per frame. A frame counts at most _LATE_FRACTION_CAP, since it outwaits a sector-wide spike.
_LATE_SMOOTHING, _LATE_FRACTION_CAP = 0.04, 0.2
_HISTORY_DECAY: Final = 0.98  # per frame
# A pole's least delay rises by at most this much per upload, so that a spike hardly moves it.
_DELAY_DRIFT_NS: Final = MILLISECOND_NS // 2

# Bin b of the histogram counts the datagrams that arrived under b - _ZERO_BIN milliseconds after
# the last send time of their plan.
_ZERO_BIN: Final = LATEST_CLOSE_NS // MILLISECOND_NS
BIN_COUNT: Final = 2 * _ZERO_BIN


@internal_kernel
def count_arrival(histogram: NDArray[np.float64], delay_ns: int) -> None:
    """Add a datagram that arrived delay_ns after the last send time of its plan."""
    delay_bin = _ZERO_BIN + delay_ns // MILLISECOND_NS + 1
    histogram[min(max(delay_bin, 0), BIN_COUNT - 1)] += 1


@internal_kernel
def update_best_delay_ns(histogram: NDArray[np.float64]) -> int:
    """Age histogram by one frame, and return the delay at which waiting stops paying."""
    total_count, count = histogram.sum(), 0.0
    best_bin, best_surplus = _ZERO_BIN + INITIAL_DELAY_NS // MILLISECOND_NS, -np.inf
    for delay_bin in range(BIN_COUNT):
        count += histogram[delay_bin]
        histogram[delay_bin] *= _HISTORY_DECAY
        surplus = count - WAIT_COST_PER_MS * total_count * delay_bin
        if 2 * count > total_count and surplus > best_surplus:
            best_bin, best_surplus = delay_bin, surplus
    return (best_bin - _ZERO_BIN) * MILLISECOND_NS


@internal_kernel
def update_late_fraction(late_fraction: float, samples: Records, batch_ns: int) -> float:
    """Return the moving average of the fraction of a frame's samples that arrive after batch_ns."""
    late_count = 0
    for sample in samples:
        late_count += sample["arrival_ns"] > batch_ns
    fraction = min(late_count / max(len(samples), 1), _LATE_FRACTION_CAP)
    return late_fraction + _LATE_SMOOTHING * (fraction - late_fraction)


@internal_kernel
def update_min_delay(link: Record, delay_ns: int) -> None:
    """Record that an upload of the pole of link took delay_ns."""
    # The first upload that a new planner sees may be in a spike too.
    previous_ns = link["min_delay_ns"] or 2 * POLL_INTERVAL_NS
    link["min_delay_ns"] = max(min(delay_ns, previous_ns + _DELAY_DRIFT_NS), 1)


@internal_kernel
def predict_first_batch_ns(
    links: Records,
    byte_limits: NDArray[np.int64],
    send_offsets_ns: NDArray[np.int64],
    delay_ns: int,
    last_batch_ns: int,
) -> int:
    """Return the offset delay_ns after the last send, or later for a pole that is always slower."""
    last_send_ns = slowest_ns = 0
    for pole, link in enumerate(links):
        if byte_limits[pole]:
            last_send_ns = max(last_send_ns, send_offsets_ns[pole])
            earliest_ns = send_offsets_ns[pole] + link["min_delay_ns"]
            if earliest_ns < last_batch_ns and not link["is_silent"]:
                slowest_ns = max(slowest_ns, earliest_ns)
    batch_ns = last_send_ns + delay_ns
    if slowest_ns > batch_ns:
        batch_ns = slowest_ns + POLL_INTERVAL_NS // 2
    # Closing a few milliseconds before the last batch would lose uploads and save little time.
    return batch_ns if batch_ns + POLL_INTERVAL_NS < last_batch_ns else last_batch_ns


@kernel
def is_nearly_complete(
    links: Records,
    uploads: Records,
    has_arrived: NDArray[np.bool_],
    has_any_arrived: bool,
    evidence_ages: NDArray[np.int64],
    arrival_probability: float,
) -> bool:
    """Return whether enough uploads have arrived, and no intersection is about to abstain.

    The arrays cover one radio sector, and has_any_arrived its whole shard. evidence_ages holds the
    frames since each intersection's newest upload.
    """
    expected_count = arrived_count = 0
    is_awaited = np.zeros(len(evidence_ages), np.bool_)
    is_expected = np.zeros(len(evidence_ages), np.bool_)
    for pole, link in enumerate(links):
        if uploads[pole]["value"] > 0:
            is_awaited[link["intersection_row"]] = True
            expected_count += not link["is_silent"]
            is_punctual = uploads[pole]["send_offset_ns"] + link["min_delay_ns"] < LATEST_BATCH_NS
            is_expected[link["intersection_row"]] |= is_punctual and not link["is_silent"]
    for pole, link in enumerate(links):
        if has_arrived[pole]:
            is_awaited[link["intersection_row"]] = False
            arrived_count += 1
    for row, age in enumerate(evidence_ages):
        # One that abstains already is awaited only while a pole of it can be expected.
        is_due = (
            age >= EVIDENCE_WINDOW_FRAMES if is_expected[row] else age == EVIDENCE_WINDOW_FRAMES
        )
        if is_awaited[row] and (is_due or not has_any_arrived):
            return False
    return arrived_count >= COMPLETE_FRACTION * arrival_probability * expected_count
