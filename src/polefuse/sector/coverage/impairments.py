"""Decides which poles a result lacks or doubts, and why."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records
from polefuse.results.coverage import ImpairmentReason
from polefuse.results.tables import SectorOutcome

Reasons = NDArray[np.uint8]  # [pole]: an ImpairmentReason, or NOT_IMPAIRED
NOT_IMPAIRED: Final = 255
_SILENT, _BLIND, _PARTLY_BLIND, _EXCLUDED, _DOUBTFUL, _TRUNCATED, _RECOVERING, _OUT_OF_RANGE = map(
    int, ImpairmentReason
)

# A pole is silent once it has missed this many grants in a row, the first this long ago.
_SILENT_GRANT_COUNT: Final = 5
_SILENT_FRAMES: Final = 15
# Fusion drops a pole's objects 60 frames after its last upload, however few grants it has had.
_MAX_UNHEARD_FRAMES: Final = 55
# After a longer pause, this replica's counts say nothing about a pole.
_MAX_PAUSE_FRAMES: Final = 3 * FRAMES_PER_SECOND

_POLE: Final = np.dtype(
    [
        # Since its last fused upload, in the frames that this replica has fused.
        ("unheard_frames", "i8"),
        ("unanswered_frames", "i8"),  # from the first grant
        ("unanswered_count", "i8"),  # of grants
        ("inherited_reason", "u1"),  # from another replica's result, until the pole's next upload
    ],
    align=True,
)


class PoleConditions(NamedTuple):
    """What the parts of the pipeline know about each pole in one frame."""

    byte_limits: NDArray[np.int64]  # of its grant
    has_upload: NDArray[np.bool_]
    is_reachable: NDArray[np.bool_]  # it has a session, and so can get grants
    is_duplicate: NDArray[np.bool_]  # its uploads are ignored
    reported_reasons: Reasons  # from its own reports on its view
    weights: NDArray[np.float32]
    is_doubtful: NDArray[np.bool_]
    is_out_of_range: NDArray[np.bool_]


@internal_kernel
def _count_unanswered(state: Record, has_upload: bool, is_expected: bool) -> None:
    if has_upload:
        state["unheard_frames"] = state["unanswered_frames"] = state["unanswered_count"] = 0
        state["inherited_reason"] = NOT_IMPAIRED
    else:
        state["unheard_frames"] += 1
        state["unanswered_count"] += is_expected
        state["unanswered_frames"] += state["unanswered_count"] > 0


@internal_kernel
def _select_reason(state: Record, poles: PoleConditions, pole: int) -> int:
    if poles.is_duplicate[pole]:
        return _EXCLUDED
    has_missed_grants = state["unanswered_count"] >= _SILENT_GRANT_COUNT
    if has_missed_grants and state["unanswered_frames"] >= _SILENT_FRAMES:
        return _SILENT
    if state["inherited_reason"] != NOT_IMPAIRED:
        return int(np.int64(state["inherited_reason"]))
    if state["unheard_frames"] >= _MAX_UNHEARD_FRAMES:
        return _SILENT if state["unanswered_count"] else _TRUNCATED
    reported = int(np.int64(poles.reported_reasons[pole]))
    if reported in (_BLIND, _PARTLY_BLIND):
        return reported
    if poles.weights[pole] == 0:
        return _EXCLUDED
    if poles.is_doubtful[pole]:
        return _DOUBTFUL
    return _OUT_OF_RANGE if poles.is_out_of_range[pole] else reported


@kernel
def _assess_poles(states: Records, poles: PoleConditions) -> Reasons:
    reasons = np.empty(len(states), np.uint8)
    for pole, state in enumerate(states):
        is_expected = poles.byte_limits[pole] > 0 or not poles.is_reachable[pole]
        _count_unanswered(state, poles.has_upload[pole], is_expected)
        reasons[pole] = _select_reason(state, poles, pole)
    return reasons


def extract_reasons(outcome: SectorOutcome, layout: SectorLayout) -> Reasons:
    """Return the reasons that outcome gives for the poles of layout.

    Where it has no result, or an incomplete one that names no pole, all poles count as recovering.
    """
    impairments = outcome.impairments
    is_explained = (outcome.abstain_reasons == 0) & (
        ~outcome.is_incomplete | (np.diff(impairments.offsets) > 0)
    )
    is_known = np.isin(layout.intersection_ids, outcome.intersection_ids[is_explained])
    reasons = np.where(is_known[layout.pole_intersection_rows], NOT_IMPAIRED, _RECOVERING)
    _, rows, indices = np.intersect1d(layout.pole_ids, impairments.pole_ids, return_indices=True)
    reasons[rows] = impairments.reasons[indices]
    return reasons.astype(np.uint8)


class ImpairmentMonitor:
    """Follows each pole's answers. A late upload is no answer, because no result has it."""

    def __init__(self, pole_count: int) -> None:
        self._states = np.zeros(pole_count, _POLE)
        self._states["inherited_reason"] = NOT_IMPAIRED
        self._frame = 0

    def inherit_reasons(self, frame: int, reasons: Reasons, has_tokens: NDArray[np.bool_]) -> None:
        """Continue from another replica's result of frame, which fused the poles of has_tokens.

        Counts survive a short pause, so owners that alternate still find a silent pole.
        """
        self._states[has_tokens | (frame - self._frame > _MAX_PAUSE_FRAMES)] = 0
        self._states["inherited_reason"] = reasons

    def assess_poles(self, frame: int, conditions: PoleConditions) -> Reasons:
        """Record frame, and return each pole's reason."""
        self._frame = frame
        return _assess_poles(self._states, conditions)
