"""Estimates each pole's chance of answering a grant, and finds the silent poles.

A lost grant and a late upload both count as loss.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records

# A pole is silent once ordinary loss explains its unanswered grants with less than this chance.
SILENCE_PROBABILITY: Final = 0.004
MIN_UNANSWERED_COUNT: Final = 2
MAX_UNANSWERED_COUNT: Final = 5

INITIAL_LOSS: Final = 0.1
MIN_LOSS: Final = 0.001
MIN_ARRIVAL_PROBABILITY: Final = 0.1
POLE_SMOOTHING: Final = 0.02  # per grant
SECTOR_SMOOTHING: Final = 0.05  # per frame

# One per pole.
POLE_LINK: Final = np.dtype(
    [
        ("silent_since_frame", "i8"),
        ("granted_frame", "i8"),  # the newest; 0 before the first plan
        ("min_delay_ns", "i8"),  # of its recent uploads; 0 before the first
        ("excess_loss", "f4"),  # above the sector's loss
        ("intersection_row", "i2"),
        ("unanswered_count", "i1"),  # consecutive grants, up to MAX_UNANSWERED_COUNT
        ("is_silent", "?"),
    ],
    align=True,
)


@internal_kernel
def record_answer(link: Record) -> None:
    """Record that the pole of link answered a grant, on time or late."""
    link["unanswered_count"], link["is_silent"] = 0, False


@internal_kernel
def update_losses(links: Records, uploads: Records, sector_loss: float) -> float:
    """Learn from the uploads of a frame that has just closed; return the new sector_loss."""
    sample_count = loss_count = 0
    for pole, upload in enumerate(uploads):
        if upload["is_granted"] and not links[pole]["is_silent"]:
            sample_count, loss_count = sample_count + 1, loss_count + (not upload["has_arrived"])
    if not sample_count:
        return sector_loss
    frame_loss = loss_count / sample_count
    for pole, upload in enumerate(uploads):
        link = links[pole]
        if upload["is_granted"] and not link["is_silent"]:
            error = (not upload["has_arrived"]) - frame_loss - link["excess_loss"]
            link["excess_loss"] += POLE_SMOOTHING * error
    return sector_loss + SECTOR_SMOOTHING * (max(frame_loss, MIN_LOSS) - sector_loss)


@internal_kernel
def retract_loss(link: Record) -> None:
    """Undo one loss of the pole of link: a delay spike had held the upload back."""
    link["excess_loss"] -= POLE_SMOOTHING


@internal_kernel
def update_silence(links: Records, uploads: Records, sector_loss: float, frame: int) -> None:
    """Count the unanswered grants of frame, and mark the poles that have too many."""
    silence_count = MIN_UNANSWERED_COUNT
    while (
        silence_count < MAX_UNANSWERED_COUNT and sector_loss**silence_count >= SILENCE_PROBABILITY
    ):
        silence_count += 1
    for pole, link in enumerate(links):
        if uploads[pole]["has_arrived"]:
            record_answer(link)
        elif uploads[pole]["is_granted"]:
            link["unanswered_count"] = min(link["unanswered_count"] + 1, MAX_UNANSWERED_COUNT)
        if link["unanswered_count"] >= silence_count and not link["is_silent"]:
            link["is_silent"], link["silent_since_frame"] = True, frame


@kernel
def record_hellos(links: Records, poles: NDArray[np.int64]) -> None:
    """Give poles another grant. A hello does not show that grants reach them."""
    for pole in poles:
        link = links[pole]
        link["unanswered_count"], link["is_silent"] = min(link["unanswered_count"], 1), False


@kernel
def compute_arrival_probabilities(
    links: Records, sector_loss: float, is_reachable: NDArray[np.bool_]
) -> NDArray[np.float64]:
    """Return each pole's chance of delivering an upload on time; 0 if silent or unreachable."""
    probabilities = np.empty(len(links))
    for pole, link in enumerate(links):
        probability = min(1 - sector_loss - link["excess_loss"], 1 - MIN_LOSS)
        if link["unanswered_count"] >= MIN_UNANSWERED_COUNT:
            probability /= 2
        is_live = is_reachable[pole] and not link["is_silent"]
        probabilities[pole] = max(probability, MIN_ARRIVAL_PROBABILITY) if is_live else 0.0
    return probabilities
