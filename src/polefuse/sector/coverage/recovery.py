"""Keeps a pole impaired while its objects are found again, after a gap or another impairment."""

from collections.abc import Callable
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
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


class PoleRecovery:
    """Awaits a pole's first images after a gap in the results, or an impairment as long.

    All uploads of a partly blind pole are truncated, but few report that cause, and those may be
    lost or go to another replica. Adjacent truncated views therefore count as part of a fault.
    """

    def __init__(self, layout: SectorLayout, reads_detections: bool) -> None:
        self._reads_detections = reads_detections
        self._rows = layout.pole_intersection_rows
        self._result_frames = np.full(layout.intersection_count, _NEVER)
        # [pole]: when it or its intersection resumed, and its first image since then.
        self._resume_frames = np.full(layout.pole_count, _NEVER)
        self._image_frames = np.full(layout.pole_count, _NEVER)
        self._had_gap = np.zeros(layout.pole_count, np.bool_)  # its intersection resumed then
        self._impaired_frames = np.full(layout.pole_count, _NOT_IMPAIRED_FRAME)  # a run's first
        self._had_fault = np.zeros(layout.pole_count, np.bool_)  # that run was not only truncated

    def record_results(self, frame: int, has_result: NDArray[np.bool_]) -> None:
        """Record the intersections whose objects of frame the fusion has."""
        self._result_frames[has_result] = frame

    def inherit_reasons(self, reasons: Reasons) -> None:
        """Await each pole that was impaired in another replica's result."""
        self._had_fault = reasons != NOT_IMPAIRED
        self._impaired_frames = np.where(self._had_fault, _NEVER, _NOT_IMPAIRED_FRAME)

    def _find_recovered_poles(
        self, frame: int, reasons: Reasons, find_unconfirmed: Callable[[], NDArray[np.bool_]]
    ) -> NDArray[np.bool_]:
        """Record reasons, and return by pole whether a long impairment ends in frame."""
        is_impaired = reasons != NOT_IMPAIRED
        is_recovered = ~is_impaired & (self._impaired_frames <= frame - _MIN_GAP_FRAMES)
        # After an overflow, a pole itself flags its views until their objects are confirmed.
        # Unconfirmed detections thus reveal an unreported fault. Other tokens always have clutter.
        is_recovered &= self._had_fault | self._reads_detections
        if (is_recovered & ~self._had_fault).any():
            is_recovered &= self._had_fault | find_unconfirmed()[self._rows]
        has_fault = reasons != int(ImpairmentReason.TRUNCATED)
        self._had_fault = is_impaired & (self._had_fault | has_fault)
        first_frames = np.minimum(self._impaired_frames, frame)
        first_frames[reasons == int(ImpairmentReason.SILENT)] = _NEVER  # It began long before.
        self._impaired_frames = np.where(is_impaired, first_frames, _NOT_IMPAIRED_FRAME)
        return np.asarray(is_recovered)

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
        had_gap = (has_result & (self._result_frames < frame - _MIN_GAP_FRAMES))[self._rows]
        is_resumed = had_gap | self._find_recovered_poles(frame, reasons, find_unconfirmed)
        self.record_results(frame, has_result)
        if is_resumed.any():
            self._resume_frames[is_resumed] = frame
            self._had_gap[is_resumed] = had_gap[is_resumed]
        is_awaited, is_working = self._image_frames < self._resume_frames, reasons == NOT_IMPAIRED
        if (is_working & (is_awaited | (frame < self._image_frames + _CONFIRMATION_FRAMES))).any():
            self._image_frames[is_awaited & find_new_images(frame)] = frame
            periods = np.where(find_unconfirmed(), _CONFIRMATION_FRAMES, _GRANT_RAMP_FRAMES)
            is_awaited |= frame < self._image_frames + periods[self._rows]
            reasons[is_awaited & is_working] = ImpairmentReason.RECOVERING
            # With continuous results, an object that is unconfirmed from now on is new traffic.
            is_done = ~(is_awaited | self._had_gap)
            self._resume_frames[is_done] = self._image_frames[is_done] = _NEVER
