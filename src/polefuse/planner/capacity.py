"""Estimates the capacity of a sector's shared uplink, to back off when it is below the budget.

The byte limit falls to the measured arrival rate while a queue is standing. Loss alone never lowers
it, because radio loss says nothing about congestion. A long delay spike is harmless: its datagrams
arrive at the pacing rate, which exceeds the limit.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, SECOND_NS
from polefuse.jit import internal_kernel
from polefuse.planner.value import Record, Records

# A frame is queued if its fastest datagram is STANDING_QUEUE_NS slower than the base delay and the
# delay grows by MIN_GROWTH_NS within the frame, which a longer route or a spike does not cause.
STANDING_QUEUE_NS: Final = 12 * MILLISECOND_NS
MIN_GROWTH_NS: Final = 4 * MILLISECOND_NS
# This much growth is enough by itself: a short burst can overflow a queue that then drains.
SUFFICIENT_GROWTH_NS: Final = 25 * MILLISECOND_NS
# The link is congested if this many of the last WINDOW_FRAMES are queued.
CONGESTED_FRAME_COUNT: Final = 4
WINDOW_FRAMES: Final = 5
DRAIN_FACTOR: Final = 0.9
GROWTH_FACTOR: Final = 1.005  # per frame without a standing queue
INITIAL_BASE_DELAY_NS: Final = 40 * MILLISECOND_NS
BASE_DELAY_DRIFT_NS: Final = MILLISECOND_NS // 10  # per frame, to follow a longer route
MIN_SAMPLE_DATAGRAMS: Final = 6
LOSS_SMOOTHING: Final = 0.01  # per frame
STRAGGLER_FRACTION: Final = 0.2  # of a frame's datagrams, left out of its arrival rate
MAX_LOSS: Final = 0.5
MIN_BUDGET_FRACTION: Final = 0.005

CAPACITY: Final = np.dtype(
    [
        ("limit_bytes", "f8"),  # per frame; infinite until the link is first congested
        ("base_delay_ns", "i8"),
        ("uncongested_loss", "f8"),
        ("measured_frame_count", "i8"),
        # Ring buffers over the newest measured frames.
        ("arrival_rates", "f8", WINDOW_FRAMES),  # bytes per frame
        ("is_queued", "u1", WINDOW_FRAMES),
    ],
    align=True,
)
# One per data datagram of a frame, in order of arrival.
SAMPLE: Final = np.dtype([("send_ns", "i8"), ("arrival_ns", "i8"), ("wire_bytes", "i8")])


@internal_kernel
def insert_sample(samples: Records, count: int, send_ns: int, arrival_ns: int, size: int) -> None:
    """Insert a datagram of size wire bytes into samples[:count], keeping the order."""
    while count and samples[count - 1]["arrival_ns"] > arrival_ns:
        samples[count] = samples[count - 1]
        count -= 1
    sample = samples[count]
    sample["send_ns"], sample["arrival_ns"], sample["wire_bytes"] = send_ns, arrival_ns, size


@internal_kernel
def _measure_samples(samples: Records) -> tuple[int, int, float]:
    """Return the least delay of samples, its growth, and their bytes per frame period.

    The growth is how much the least delay among the later half of them exceeds the least of all.
    """
    send_sum_ns = span_ns = span_bytes = 0
    for sample in samples:
        send_sum_ns += sample["send_ns"]
    min_delay_ns = later_delay_ns = SECOND_NS
    for rank, sample in enumerate(samples):
        delay_ns = sample["arrival_ns"] - sample["send_ns"]
        min_delay_ns = min(min_delay_ns, delay_ns)
        if sample["send_ns"] * len(samples) >= send_sum_ns:
            later_delay_ns = min(later_delay_ns, delay_ns)
        if 0 < rank < len(samples) * (1 - STRAGGLER_FRACTION):
            span_ns = sample["arrival_ns"] - samples[0]["arrival_ns"]
            span_bytes += sample["wire_bytes"]
    arrival_rate = span_bytes * FRAME_PERIOD_NS / max(span_ns, 1)
    return min_delay_ns, later_delay_ns - min_delay_ns, arrival_rate


@internal_kernel
def _find_median(values: NDArray[np.float64]) -> float:
    """Return the upper median. Compiling np.median takes several seconds."""
    median = -np.inf
    for value in values:
        lower_count = 0
        for other in values:
            lower_count += other < value
        if lower_count <= len(values) // 2:
            median = max(median, value)
    return median


@internal_kernel
def update_capacity(capacity: Record, samples: Records, loss: float) -> None:
    """Learn from all samples of one frame, in which a fraction loss of the uploads was lost."""
    if len(samples) < MIN_SAMPLE_DATAGRAMS:
        capacity["limit_bytes"] *= GROWTH_FACTOR
        return
    min_delay_ns, growth_ns, arrival_rate = _measure_samples(samples)
    capacity["base_delay_ns"] = min(capacity["base_delay_ns"] + BASE_DELAY_DRIFT_NS, min_delay_ns)
    is_standing = min_delay_ns > capacity["base_delay_ns"] + STANDING_QUEUE_NS
    is_queued = growth_ns > (MIN_GROWTH_NS if is_standing else SUFFICIENT_GROWTH_NS)
    position = capacity["measured_frame_count"] % WINDOW_FRAMES
    capacity["arrival_rates"][position], capacity["is_queued"][position] = arrival_rate, is_queued
    capacity["measured_frame_count"] += 1
    queued_count = 0
    for position in range(WINDOW_FRAMES):
        queued_count += capacity["is_queued"][position]
    link_rate = _find_median(capacity["arrival_rates"][: capacity["measured_frame_count"]])
    # A datagram that is lost in the air has occupied the link too.
    link_rate /= 1 - capacity["uncongested_loss"]
    if queued_count >= CONGESTED_FRAME_COUNT:
        capacity["limit_bytes"] = DRAIN_FACTOR * link_rate
    elif not is_queued:
        error = min(loss, MAX_LOSS) - capacity["uncongested_loss"]
        capacity["uncongested_loss"] += LOSS_SMOOTHING * error
        grown_bytes = GROWTH_FACTOR * capacity["limit_bytes"]
        if growth_ns > MIN_GROWTH_NS:
            # The link, not the pacing, set the arrival rate, and further bytes would be late.
            grown_bytes = min(grown_bytes, max(capacity["limit_bytes"], link_rate))
        capacity["limit_bytes"] = max(grown_bytes, DRAIN_FACTOR * link_rate)
