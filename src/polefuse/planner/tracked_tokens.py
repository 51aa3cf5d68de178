"""Which slot each token index of each pole feeds, and how precisely."""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import XX, XY, YY, Measurements
from polefuse.config.layout import SectorLayout
from polefuse.constants import CAMERA, RADAR, TOKENS_PER_POLE
from polefuse.fusion.interface import NO_SLOT, Coverage
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.targets import rotate_covariance
from polefuse.planner.value import Record, Records

# A pole ends a track that it has not seen for this long.
_TRACK_TIMEOUT_FRAMES: Final = 6

_TOKEN: Final = np.dtype(
    [
        ("slot", "i4"),
        ("object_id", "u4"),
        ("sent_frame", "i8"),  # the newest in which it was received or granted
        ("seen_frame", "i8"),  # the newest in which the pole is known to have had it
        ("report_frame", "i8"),  # the newest in which an upload or a summary covered it
        ("covariance", "f4", 3),  # of its position, in sector coordinates
        ("radar_direction", "c8"),  # unit vector of the line of sight; 0 without a radar view
        ("has_camera", "?"),
    ],
    align=True,
)


class TrackedTokens(NamedTuple):
    """The newest fused token of each index."""

    tokens: Records  # [pole, TOKENS_PER_POLE], valid where masks has a bit
    masks: NDArray[np.int64]  # [pole], a bit per index whose slot and track still exist
    headings_rad: NDArray[np.float64]  # [pole]


def create_tracked_tokens(layout: SectorLayout) -> TrackedTokens:
    """Return the table of poles that have sent nothing."""
    return TrackedTokens(
        np.zeros((layout.pole_count, TOKENS_PER_POLE), _TOKEN),
        np.zeros(layout.pole_count, np.int64),
        np.array(layout.pole_heading_rad, np.float64),
    )


def find_present_tokens(tracked: TrackedTokens) -> NDArray[np.bool_]:
    """Return [pole, index]: whether the token is tracked, and was not last reported as absent."""
    is_tracked = tracked.masks[:, None] >> np.arange(TOKENS_PER_POLE) & 1 == 1
    return np.asarray(is_tracked & (tracked.tokens["seen_frame"] == tracked.tokens["report_frame"]))


@internal_kernel
def _store_measurement(
    token: Record, measurements: Measurements, row: int, rotation: complex
) -> None:
    noise, stored = measurements.position_covariance_m2[row], token["covariance"]
    rotated = rotate_covariance(noise[XX], noise[XY], noise[YY], rotation)
    stored[XX], stored[XY], stored[YY] = rotated
    x_m, y_m = measurements.position_xy_m[row, 0], measurements.position_xy_m[row, 1]
    scale = measurements.modalities[row, RADAR] / math.sqrt(x_m**2 + y_m**2 + 1e-6)
    token["radar_direction"] = scale * complex(x_m, y_m) * rotation
    token["has_camera"] = measurements.modalities[row, CAMERA]


@kernel
def record_tokens(
    tracked: TrackedTokens,
    frame: int,
    batch: tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64]],
    measurements: Measurements,
    object_ids: NDArray[np.uint32],
) -> None:
    """Add the fused tokens of frame. batch holds their pole rows, token indices and slots."""
    pole_rows, token_indices, token_slots = batch
    rotations = np.exp(1j * tracked.headings_rad)
    for row, slot in enumerate(token_slots):
        pole, index = pole_rows[row], token_indices[row]
        if slot == NO_SLOT or not measurements.position_covariance_m2[row, XX] < np.inf:
            tracked.masks[pole] &= ~(1 << index)
            continue
        tracked.masks[pole] |= 1 << index
        token = tracked.tokens[pole, index]
        token["slot"], token["object_id"] = slot, object_ids[slot]
        token["sent_frame"] = max(token["sent_frame"], frame)
        token["seen_frame"] = token["report_frame"] = frame
        _store_measurement(token, measurements, row, rotations[pole])


@kernel
def count_seeing_poles(tracked: TrackedTokens, slot_count: int) -> NDArray[np.int8]:
    """Return [slot]: how many poles last reported that they see it, up to TOKENS_PER_POLE."""
    counts = np.zeros(slot_count, np.int8)
    for pole, mask in enumerate(tracked.masks):
        for index, token in enumerate(tracked.tokens[pole]):
            if mask >> index & 1 and token["seen_frame"] == token["report_frame"]:
                counts[token["slot"]] += counts[token["slot"]] < TOKENS_PER_POLE
    return counts


@kernel
def select_own_slots(
    tracked: TrackedTokens,
    pole_intersection_rows: NDArray[np.int64],
    first_row: int,
    is_active: NDArray[np.bool_],
    intersection_rows: NDArray[np.int64],
) -> tuple[NDArray[np.bool_], NDArray[np.int64]]:
    """Return is_active and intersection_rows for the radio sector that starts at first_row.

    A slot of another sector that one of its poles tracks counts for that pole's intersection,
    whose result must not depend on the other sector's radio.
    """
    rows, row_count = intersection_rows - first_row, pole_intersection_rows.max() + 1
    is_own = is_active & (rows >= 0) & (rows < row_count)
    for pole, mask in enumerate(tracked.masks):
        for index in range(TOKENS_PER_POLE):
            slot = tracked.tokens[pole, index]["slot"]
            if mask >> index & 1 and is_active[slot] and not is_own[slot]:
                is_own[slot], rows[slot] = True, pole_intersection_rows[pole]
    return is_own, rows


@kernel
def record_late_tokens(
    tracked: TrackedTokens, frame: int, pole_rows: NDArray[np.int64], indices: NDArray[np.int64]
) -> None:
    """Record that the poles had these tokens in frame, although they were not fused."""
    for row, pole in enumerate(pole_rows):
        token = tracked.tokens[pole, indices[row]]
        if frame > token["report_frame"]:
            token["seen_frame"] = token["report_frame"] = frame


@kernel
def remove_ended_tokens(
    tracked: TrackedTokens,
    frame: int,
    coverage: Coverage,
    is_slot_active: NDArray[np.bool_],
    object_ids: NDArray[np.uint32],
) -> None:
    """Apply the summaries of frame, and stop tracking the tokens whose track or slot has ended."""
    for pole, mask in enumerate(tracked.masks):
        for index in range(TOKENS_PER_POLE):
            if mask >> index & 1:
                token = tracked.tokens[pole, index]
                if coverage.is_token_alive[pole, index]:
                    token["seen_frame"] = token["report_frame"] = frame
                elif coverage.absent_tokens[pole, index]:
                    token["report_frame"] = frame
                slot = token["slot"]
                has_slot = is_slot_active[slot] and object_ids[slot] == token["object_id"]
                unseen_frames = token["report_frame"] - token["seen_frame"]
                if not has_slot or unseen_frames > _TRACK_TIMEOUT_FRAMES:
                    tracked.masks[pole] &= ~(1 << index)


@kernel
def compute_query_masks(
    tracked: TrackedTokens, existence: NDArray[np.float32], max_existence: float
) -> NDArray[np.int64]:
    """Return [pole]: one bit per token index that feeds a slot of at most max_existence."""
    masks = np.zeros(len(tracked.masks), np.int64)
    for pole, mask in enumerate(tracked.masks):
        for index, token in enumerate(tracked.tokens[pole]):
            if mask >> index & 1 and existence[token["slot"]] <= max_existence:
                masks[pole] |= 1 << index
    return masks
