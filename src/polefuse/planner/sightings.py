"""Remembers which pole detected which slot, and under which token index."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.interface import NO_SLOT
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.candidates import NO_COLUMN
from polefuse.planner.hints import decode_priority
from polefuse.planner.value import Record, Records

NO_TOKEN: Final = -1
NEVER: Final = -(2**40)  # a frame number
# The pole rescales priorities, so a candidate just above the cutoff may have been left out.
_CUTOFF_MARGIN: Final = 1.5

# [slot, column]. An entry whose object_id or pole differs is left over from an earlier object.
SIGHTING: Final = np.dtype(
    [
        ("observed_frame", "i8"),
        ("granted_frame", "i8"),
        ("object_id", "u4"),
        ("pole", "i2"),
        ("token_index", "i1"),
        ("was_detected", "i1"),  # in observed_frame
    ]
)


def create_sightings(slot_count: int, columns: NDArray[np.int64]) -> Records:
    """Return an empty SIGHTING table for Geometry.columns."""
    sightings = np.zeros((slot_count, columns.max() + 1), SIGHTING)
    sightings["pole"] = -1
    return sightings


@internal_kernel
def claim_sighting(sighting: Record, object_id: int, pole: int) -> None:
    """Reset sighting unless it already describes object_id and pole."""
    if sighting["object_id"] != object_id or sighting["pole"] != pole:
        sighting["object_id"], sighting["pole"] = object_id, pole
        sighting["observed_frame"], sighting["granted_frame"] = NEVER, NEVER
        sighting["token_index"] = NO_TOKEN


@internal_kernel
def _record_observation(sighting: Record, frame: int, token_index: int) -> None:
    if frame >= sighting["observed_frame"]:
        sighting["observed_frame"], sighting["token_index"] = frame, token_index
        sighting["was_detected"] = token_index != NO_TOKEN


@kernel
def record_requests(
    sightings: Records,
    targets: Records,
    candidates: Records,
    candidate_offsets: NDArray[np.int64],
    has_summary: NDArray[np.bool_],
    summary_content: NDArray[np.uint8],
    frame: int,
) -> None:
    """Record a miss for each candidate above its pole's cutoff; record_tokens then adds hits."""
    for pole in range(len(has_summary)):
        if not has_summary[pole]:
            continue
        cutoff_value = _CUTOFF_MARGIN * decode_priority(summary_content[pole, 0])
        for candidate in candidates[candidate_offsets[pole] : candidate_offsets[pole + 1]]:
            if candidate["gain"] > cutoff_value:
                target = targets[candidate["target"]]
                sighting = sightings[target["slot"], candidate["column"]]
                claim_sighting(sighting, target["object_id"], pole)
                _record_observation(sighting, frame, NO_TOKEN)


@kernel
def record_tokens(
    sightings: Records,
    tracked: Records,
    is_selected: NDArray[np.bool_],
    is_detected: bool,
    columns: NDArray[np.int64],
    slot_intersection_rows: NDArray[np.int64],
    frame: int,
) -> None:
    """Record a hit or a miss for the slot of each tracked token in is_selected[pole, index]."""
    for pole in range(len(tracked)):
        for index, token in enumerate(tracked[pole]):
            if not is_selected[pole, index] or token["slot"] == NO_SLOT:
                continue
            column = columns[pole, slot_intersection_rows[token["slot"]]]
            if column != NO_COLUMN:
                sighting = sightings[token["slot"], column]
                claim_sighting(sighting, token["object_id"], pole)
                _record_observation(sighting, frame, index if is_detected else NO_TOKEN)
