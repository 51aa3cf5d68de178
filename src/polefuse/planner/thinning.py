"""Lets the poles of an intersection take turns under standing grants."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAMES_PER_SECOND
from polefuse.jit import kernel
from polefuse.planner.hints import SKIP_PERIOD_FRAMES, skips_frame
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan

# With one upload per frame, ordinary loss or a failed receiver would often cause an abstain.
MIN_POLE_COUNT: Final = 2
# A burst of loss also makes a pole silent, but ends before a changed window grant takes effect.
_LASTING_SILENCE_FRAMES: Final = FRAMES_PER_SECOND // 2


@kernel
def compute_skip_masks(
    links: Records,
    is_reachable: NDArray[np.bool_],
    pole_weights: NDArray[np.float32],
    intersection_count: int,
    upload_fraction: float,
    frame: int,
) -> NDArray[np.uint16]:
    """Return each pole's skip_mask, with which upload_fraction of an intersection's poles upload.

    Only healthy poles take turns. The others skip no frame, so that their recovery shows.
    """
    pole_counts = np.zeros(intersection_count, np.int64)
    healthy_counts = np.zeros(intersection_count, np.int64)
    positions = np.full(len(links), -1)  # among the healthy poles of the intersection
    for pole, link in enumerate(links):
        row = link["intersection_row"]
        pole_counts[row] += 1
        is_lost = link["is_silent"] and frame - link["silent_since_frame"] > _LASTING_SILENCE_FRAMES
        if is_reachable[pole] and pole_weights[pole] > 0 and not is_lost:
            positions[pole] = healthy_counts[row]
            healthy_counts[row] += 1
    masks = np.zeros(len(links), np.uint16)
    for pole, position in enumerate(positions):
        row = links[pole]["intersection_row"]
        upload_count = max(int(upload_fraction * pole_counts[row] + 0.5), MIN_POLE_COUNT)
        if position >= 0 and upload_count < healthy_counts[row]:
            for phase in range(SKIP_PERIOD_FRAMES):
                turn = (position + phase * upload_count) % healthy_counts[row]
                masks[pole] |= (turn >= upload_count) << phase
    return masks


@kernel
def _mask_byte_limits(
    byte_limits: NDArray[np.int64], hints: NDArray[np.uint8], frame: int
) -> tuple[NDArray[np.int64], bool]:
    masked_limits, has_changed = byte_limits.copy(), False
    for pole in range(len(hints)):
        if skips_frame(hints[pole], frame):
            masked_limits[pole], has_changed = 0, True
    return masked_limits, has_changed


def exclude_skipping_poles(plan: Plan, frame: int) -> Plan:
    """Return plan without the grants of the poles that skip frame; plan itself if none does."""
    byte_limits, has_changed = _mask_byte_limits(plan.byte_limits, plan.hints, frame)
    return plan._replace(byte_limits=byte_limits) if has_changed else plan
