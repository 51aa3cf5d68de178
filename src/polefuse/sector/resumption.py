"""Marks results as incomplete while an intersection's objects are found again after a gap."""

from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import REPLICA_COUNT

# After a shorter gap, the tracked objects are still valid and no new one has come far.
MIN_GAP_FRAMES: Final = 10
# A pole that has sent no image this long after it resumed counts as cut off.
_POLE_TIMEOUT_FRAMES: Final = 25
# After a gap, it gets grants only by a hello. It has a slot for each replica, and this much more.
_FIRST_IMAGE_FRAMES: Final = 10
# A pole's first uploads have small grants, which may not hold all of its objects.
_GRANT_RAMP_FRAMES: Final = 4
# Within this many frames of its first image, a pole at 2 Hz has sent two more.
_CONFIRMATION_FRAMES: Final = 12
_NEVER: Final = -(2**40)
_NOT_LACKING: Final = 2**60


class PoleFaults(NamedTuple):
    """One row per pole."""

    is_lacking: NDArray[np.bool_]  # it is excluded, or a sensor of it may be blind
    is_truncated: NDArray[np.bool_]


class Resumptions:
    """Follows each intersection from its first result after a gap until its poles are heard.

    It also awaits a pole that has been blind, partly blind or excluded for as long as such a gap.
    All uploads of a partly blind pole are truncated, but few report that cause, and those may be
    lost or go to another replica. Adjacent truncated views therefore count as part of a fault.
    """

    def __init__(self, layout: SectorLayout, hello_period: int, reads_detections: bool) -> None:
        self._reads_detections = reads_detections
        self._gap_timeout_frames = REPLICA_COUNT * hello_period + _FIRST_IMAGE_FRAMES
        self._rows = layout.pole_intersection_rows
        self._result_frames = np.full(layout.intersection_count, _NEVER)
        # [pole]: when it or its intersection resumed, and its first image since then.
        self._resume_frames = np.full(layout.pole_count, _NEVER)
        self._image_frames = np.full(layout.pole_count, _NEVER)
        self._had_gap = np.zeros(layout.pole_count, np.bool_)  # its intersection resumed then
        self._end_frame = _NEVER
        self._timeout_frames = np.full(layout.pole_count, _NEVER)  # [pole]: awaited until then
        self._lacking_frames = np.full(layout.pole_count, _NOT_LACKING)  # the first of a run
        self._had_fault = np.zeros(layout.pole_count, np.bool_)  # that run was not only truncated
        # [pole]: the results of its intersection that this replica has fused since its last image.
        self._silent_counts = np.zeros(layout.pole_count, np.int64)

    def record_results(self, frame: int, has_result: NDArray[np.bool_]) -> None:
        """Record the intersections whose objects of frame the fusion has."""
        self._result_frames[has_result] = frame

    def inherit_flags(self, was_incomplete: NDArray[np.bool_], resumed_frame: int) -> None:
        """Await the poles of each intersection whose result from another replica was_incomplete.

        resumed_frame is the first one after the sector's latest gap.
        """
        timeout_frame = resumed_frame + self._gap_timeout_frames
        self._timeout_frames = np.maximum(self._timeout_frames, timeout_frame)
        self._silent_counts[:] = 0
        self._had_fault = was_incomplete[self._rows]
        self._lacking_frames = np.where(self._had_fault, _NEVER, _NOT_LACKING)

    def _find_recovered_poles(
        self, frame: int, faults: PoleFaults, find_unconfirmed: Callable[[], NDArray[np.bool_]]
    ) -> NDArray[np.bool_]:
        """Record faults, and return by pole whether a fault of MIN_GAP_FRAMES ends in frame."""
        is_lacking = faults.is_lacking | faults.is_truncated
        is_recovered = ~is_lacking & (self._lacking_frames <= frame - MIN_GAP_FRAMES)
        # After an overflow, a pole itself flags its views until their objects are confirmed.
        # Unconfirmed detections thus reveal an unreported fault. Other tokens always have clutter.
        is_recovered &= self._had_fault | self._reads_detections
        if (is_recovered & ~self._had_fault).any():
            is_recovered &= self._had_fault | find_unconfirmed()[self._rows]
        self._had_fault = is_lacking & (self._had_fault | faults.is_lacking)
        first_frames = np.minimum(self._lacking_frames, frame)
        self._lacking_frames = np.where(is_lacking, first_frames, _NOT_LACKING)
        return is_recovered

    def find_incomplete_results(
        self,
        frame: int,
        has_result: NDArray[np.bool_],
        faults: PoleFaults,
        find_new_images: Callable[[int], NDArray[np.bool_]],
        find_unconfirmed: Callable[[], NDArray[np.bool_]],
    ) -> NDArray[np.bool_]:
        """Record frame, and return by intersection whether objects may still be missing.

        find_new_images is by pole, and find_unconfirmed by intersection.
        """
        had_gap = (has_result & (self._result_frames < frame - MIN_GAP_FRAMES))[self._rows]
        is_resumed = had_gap | self._find_recovered_poles(frame, faults, find_unconfirmed)
        self.record_results(frame, has_result)
        has_image = find_new_images(frame)
        self._silent_counts = np.where(has_image, 0, self._silent_counts + has_result[self._rows])
        if is_resumed.any():
            self._resume_frames[is_resumed] = frame
            self._had_gap[is_resumed] = had_gap[is_resumed]
            was_cut_off = self._silent_counts > self._gap_timeout_frames
            counts = _POLE_TIMEOUT_FRAMES * is_resumed
            counts[had_gap & ~was_cut_off] = self._gap_timeout_frames
            self._timeout_frames = np.maximum(self._timeout_frames, frame + counts)
            self._end_frame = int(self._timeout_frames.max()) + _CONFIRMATION_FRAMES
        is_incomplete = np.zeros(len(has_result), np.bool_)
        if frame < self._end_frame:
            is_awaited = self._image_frames < self._resume_frames
            is_awaited &= frame < self._timeout_frames
            self._image_frames[is_awaited & has_image] = frame
            periods = np.where(find_unconfirmed(), _CONFIRMATION_FRAMES, _GRANT_RAMP_FRAMES)
            is_awaited |= frame < self._image_frames + periods[self._rows]
            is_incomplete[self._rows[is_awaited]] = True
            # With continuous results, an object that is unconfirmed from now on is new traffic.
            is_done = ~(is_awaited | self._had_gap)
            self._resume_frames[is_done] = self._image_frames[is_done] = _NEVER
        return is_incomplete
