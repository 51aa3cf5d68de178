"""Orders a frame's uploads on the shared link."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import EVIDENCE_WINDOW_FRAMES, FRAME_PERIOD_NS, MAX_DATAGRAM_WIRE_BYTES
from polefuse.jit import kernel
from polefuse.planner.value import Records
from polefuse.wire.sizes import DATAGRAM_OVERHEAD_BYTES

# Uploads are paced this much faster than the link's estimated rate, so that they can exceed it.
PACING_GAIN: Final = 1.25
_EARLY_BUDGET_FRACTION: Final = 0.15
_MIN_EARLY_BYTES: Final = 400  # a smaller upload would spend too much on its header
_TYPICAL_TOKEN_COUNT: Final = 16  # of an upload under a repeatable grant
_NO_POLE: Final = -1
_EVIDENCE_GROUP, _BEST_GROUP, _LAST_GROUP = range(3)


def estimate_window_bytes(byte_limit: int, rate: int, pole_count: int) -> NDArray[np.int64]:
    """Return the expected bytes of each pole under repeatable grants of byte_limit.

    Repeats and missing poles are ignored, so that one pole's change leaves the other send times
    equal.
    """
    typical_bytes = DATAGRAM_OVERHEAD_BYTES + _TYPICAL_TOKEN_COUNT * rate
    return np.full(pole_count, min(byte_limit // 2, MAX_DATAGRAM_WIRE_BYTES // 2, typical_bytes))


@kernel
def demand_early_uploads(demands: Records, budget_bytes: int, frame: int) -> None:
    """If uploads are large, require a small one of each intersection that sends first in frame."""
    mean_bytes = budget_bytes // len(demands)
    max_bytes = int(_EARLY_BUDGET_FRACTION * EVIDENCE_WINDOW_FRAMES * mean_bytes)
    for row, demand in enumerate(demands):
        if max_bytes >= _MIN_EARLY_BYTES and (frame + row) % EVIDENCE_WINDOW_FRAMES == 0:
            demand["missing_count"] = max(demand["missing_count"], 1)
            demand["max_floor_bytes"] = max_bytes


@kernel
def pace_uploads(
    send_offsets_ns: NDArray[np.int64],
    poles_by_value: NDArray[np.int64],
    intersection_rows: NDArray[np.int64],
    expected_bytes: NDArray[np.int64],
    link_bytes: int,
    frame: int,
) -> None:
    """Fill send_offsets_ns for a link of link_bytes per frame; poles_by_value is ascending.

    In a sector-wide delay spike, only the first milliseconds of a frame arrive before it closes.
    So each intersection takes a turn in every evidence window to send its smallest upload first.
    The best upload of each other intersection follows, and then the rest, in order of value.
    """
    leaders = np.full(intersection_rows.max() + 1, _NO_POLE)  # by intersection row
    for pole in poles_by_value:
        row = intersection_rows[pole]
        is_smallest = (
            leaders[row] == _NO_POLE or expected_bytes[pole] <= expected_bytes[leaders[row]]
        )
        if expected_bytes[pole] and (is_smallest or (frame + row) % EVIDENCE_WINDOW_FRAMES):
            leaders[row] = pole
    byte_ns, sent_bytes = FRAME_PERIOD_NS / (PACING_GAIN * max(link_bytes, 1)), 0
    for group in range(_LAST_GROUP + 1):
        for pole in poles_by_value[::-1]:
            row = intersection_rows[pole]
            leader_group = (
                _BEST_GROUP if (frame + row) % EVIDENCE_WINDOW_FRAMES else _EVIDENCE_GROUP
            )
            if group == (leader_group if pole == leaders[row] else _LAST_GROUP):
                send_offsets_ns[pole] = sent_bytes * byte_ns
                sent_bytes += expected_bytes[pole]
