"""Chooses the poles that upload while a busy server sheds load."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import GRANT_WINDOW_FRAMES
from polefuse.jit import kernel
from polefuse.planner.value import Records

# Each turn replaces one pole, so that the other leaves no gap while the windows of grants change.
MIN_POLE_COUNT: Final = 2
TURN_FRAMES: Final = 2 * GRANT_WINDOW_FRAMES


@kernel
def select_uploading_poles(
    links: Records,
    is_reachable: NDArray[np.bool_],
    pole_weights: NDArray[np.float32],
    intersection_count: int,
    fraction: float,
    frame: int,
) -> NDArray[np.bool_]:
    """Return is_reachable without the healthy poles that skip frame.

    Each intersection rotates through its healthy poles, and keeps fraction of all its poles. Silent
    and distrusted poles stay selected, so that their recovery shows.
    """
    pole_counts = np.zeros(intersection_count, np.int64)
    healthy_counts = np.zeros(intersection_count, np.int64)
    positions = np.zeros(len(links), np.int64)  # among the healthy poles, from 1
    for pole, link in enumerate(links):
        row = link["intersection_row"]
        pole_counts[row] += 1
        if is_reachable[pole] and pole_weights[pole] > 0 and not link["is_silent"]:
            healthy_counts[row] += 1
            positions[pole] = healthy_counts[row]
    is_selected = is_reachable.copy()
    for pole, position in enumerate(positions):
        if position:
            row = links[pole]["intersection_row"]
            kept_count = max(int(fraction * pole_counts[row] + 0.5), MIN_POLE_COUNT)
            is_selected[pole] = (position + frame // TURN_FRAMES) % healthy_counts[row] < kept_count
    return is_selected
