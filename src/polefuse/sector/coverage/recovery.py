"""Keeps a pole impaired while its objects are found again, after a gap or another impairment."""

from collections.abc import Callable
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.jit import kernel
from polefuse.planner.value import Records
from polefuse.results.coverage import ImpairmentReason
from polefuse.sector.coverage.impairments import NOT_IMPAIRED, Reasons

# After a shorter gap, the tracked objects are still valid and no new one has come far.
_MIN_GAP_FRAMES: Final = 10
# A pole's first uploads have small grants, which may not hold all of its objects.
_GRANT_RAMP_FRAMES: Final = 4
# Within this many frames of its first image, a pole at 2 Hz has sent two more.
_CONFIRMATION_FRAMES: Final = 12
_NEVER: Final = -(2**40)
_NOT_IMPAIRED_FRAME: Final = 2**60
_SILENT, _TRUNCATED = int(ImpairmentReason.SILENT), int(ImpairmentReason.TRUNCATED)
_RECOVERING: Final = int(ImpairmentReason.RECOVERING)

_POLE: Final = np.dtype(
    [
        ("intersection_row", "i8"),
        ("result_frame", "i8"),  # the newest in which its intersection had a result
        ("resume_frame", "i8"),  # in which it or its intersection resumed
        ("image_frame", "i8"),  # of its first image since then
        ("had_gap", "?"),  # its intersection resumed then
        ("impaired_frame", "i8"),  # the first of a run of impaired frames
        ("had_fault", "?"),  # that run was not only truncated
        # It resumes in the current frame if its intersection has an unconfirmed object.
        ("may_resume", "?"),
    ],
    align=True,
)


@kernel
def _record_frame(
    poles: Records,
    frame: int,
    has_result: NDArray[np.bool_],
    reasons: Reasons,
    reads_detections: bool,
) -> bool:
    """Record has_result and reasons. Return whether _mark_poles may have a pole to mark."""
    is_any_pending = False
    for pole, state in enumerate(poles):
        is_impaired, had_gap = reasons[pole] != NOT_IMPAIRED, False
        if has_result[state["intersection_row"]]:
            had_gap, state["result_frame"] = state["result_frame"] < frame - _MIN_GAP_FRAMES, frame
        is_recovered = not is_impaired and state["impaired_frame"] <= frame - _MIN_GAP_FRAMES
        is_resumed = had_gap or (is_recovered and state["had_fault"])
        if is_resumed:
            state["resume_frame"], state["had_gap"] = frame, had_gap
        # After an overflow, a pole itself flags its views until their objects are confirmed.
        # Unconfirmed detections thus reveal an unreported fault. Other tokens always have clutter.
        state["may_resume"] = is_recovered and reads_detections and not is_resumed
        state["had_fault"] = is_impaired and (state["had_fault"] or reasons[pole] != _TRUNCATED)
        # A silence began long before it was reported.
        first_frame = _NEVER if reasons[pole] == _SILENT else min(state["impaired_frame"], frame)
        state["impaired_frame"] = first_frame if is_impaired else _NOT_IMPAIRED_FRAME
        is_pending = state["may_resume"] or state["image_frame"] < state["resume_frame"]
        is_pending |= frame < state["image_frame"] + _CONFIRMATION_FRAMES
        is_any_pending |= is_pending and not is_impaired
    return is_any_pending


@kernel
def _mark_poles(
    poles: Records,
    frame: int,
    reasons: Reasons,
    has_new_image: NDArray[np.bool_],
    is_unconfirmed: NDArray[np.bool_],
) -> None:
    """has_new_image is by pole, and is_unconfirmed by intersection."""
    for pole, state in enumerate(poles):
        has_unconfirmed = is_unconfirmed[state["intersection_row"]]
        if state["may_resume"] and has_unconfirmed:
            state["resume_frame"], state["had_gap"] = frame, False
        is_awaited = state["image_frame"] < state["resume_frame"]
        if is_awaited and has_new_image[pole]:
            state["image_frame"] = frame
        period = _CONFIRMATION_FRAMES if has_unconfirmed else _GRANT_RAMP_FRAMES
        if is_awaited or frame < state["image_frame"] + period:
            if reasons[pole] == NOT_IMPAIRED:
                reasons[pole] = _RECOVERING
        elif not state["had_gap"]:
            # With continuous results, an object that is unconfirmed from now on is new traffic.
            state["resume_frame"] = state["image_frame"] = _NEVER


class PoleRecovery:
    """Awaits a pole's first images after a gap in the results, or an impairment as long.

    All uploads of a partly blind pole are truncated, but few report that cause, and those may be
    lost or go to another replica. Adjacent truncated views therefore count as part of a fault.
    """

    def __init__(self, layout: SectorLayout, reads_detections: bool) -> None:
        self._reads_detections = reads_detections
        self._poles = poles = np.zeros(layout.pole_count, _POLE)
        poles["intersection_row"] = layout.pole_intersection_rows
        poles["result_frame"] = poles["resume_frame"] = poles["image_frame"] = _NEVER
        poles["impaired_frame"] = _NOT_IMPAIRED_FRAME

    def record_results(self, frame: int, has_result: NDArray[np.bool_]) -> None:
        """Record the intersections whose objects of frame the fusion has."""
        self._poles["result_frame"][has_result[self._poles["intersection_row"]]] = frame

    def inherit_reasons(self, reasons: Reasons) -> None:
        """Await each pole that was impaired in another replica's result."""
        self._poles["had_fault"] = had_fault = reasons != NOT_IMPAIRED
        self._poles["impaired_frame"] = np.where(had_fault, _NEVER, _NOT_IMPAIRED_FRAME)

    def mark_recovering_poles(
        self,
        frame: int,
        has_result: NDArray[np.bool_],
        reasons: Reasons,
        find_new_images: Callable[[int], NDArray[np.bool_]],
        find_unconfirmed: Callable[[], NDArray[np.bool_]],
    ) -> None:
        """Record frame, and add to reasons the poles whose objects may still be missing.

        find_new_images is by pole, and find_unconfirmed by intersection.
        """
        if _record_frame(self._poles, frame, has_result, reasons, self._reads_detections):
            _mark_poles(self._poles, frame, reasons, find_new_images(frame), find_unconfirmed())
