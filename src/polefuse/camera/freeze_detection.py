"""Finds a frozen picture behind a running encoder, whose output need not repeat.

A lossy encoder can hide the sensor's noise, and a still street then looks like a frozen picture.
A picture therefore counts as frozen unless motion or noise has recently shown that it is live.
journal/frozen-pictures.md has the measurements behind the thresholds.
"""

import itertools
from collections import deque
from typing import Any, Final

import av
import cv2
import numpy as np
from av.video.frame import PictureType
from av.video.reformatter import VideoReformatter
from numpy.typing import NDArray

_Levels = NDArray[np.float32]  # grey levels

# On-screen text mostly lies within this share of the height at the top and the bottom.
_TEXT_MARGIN: Final = 0.125
# Their first plane has the grey levels, so they need no conversion.
_PLANAR_FORMATS: Final = ("yuv420p", "yuvj420p", "yuv422p", "yuvj422p")
_SAMPLE_INTERVAL_S: Final = 0.08
_GRID_SIZE: Final = (96, 40)  # the columns and the rows of cells
# A coarser quantization changes all cells. A real change of a cell's mean exceeds this multiple of
# their 90th percentile, which is kept within these grey levels.
_QUANTIZATION_FACTOR, _CELL_THRESHOLD_RANGE = 6.0, (14.0, 40.0)
_MIN_CHANGED_CELL_COUNT: Final = 3

# A halt follows this much steady motion, and is judged after this much stillness.
_MOTION_DURATION_S, _MIN_MOTION_SAMPLE_COUNT = 1.05, 4
_HALT_DURATION_S: Final = 1.5
# Within two samples, the change per sample falls from above the first share of its median to below
# the second. A road user needs longer to stop.
_FULL_MOTION_SHARE, _RESIDUAL_MOTION_SHARE = 0.6, 0.12
# Of the cells that changed last, this share shows no background, unlike after a road user has left.
_MIN_FOREGROUND_SHARE: Final = 0.2
_BACKGROUND_RATE: Final = 10.0  # grey levels per second, by which a running median follows

# A cell shows a clock if it has changed this often in a row, each time after whole seconds.
_MIN_TICK_COUNT, _MAX_TICK_INTERVAL_S, _TICK_TOLERANCE_S = 5, 3, 0.25
_CLOCK_EXTENT: Final = np.ones((5, 49), np.uint8)  # in cells, around its seconds
_CLOCK_TIMEOUT_S: Final = 30.0

_NOISE_WINDOW_S: Final = 2.0
# The energy of a window's steps over that of their sum is near 1 while an encoder refines an image.
_MIN_NOISE_RATIO: Final = 2.0
_MIN_NOISE_ENERGY: Final = 0.05  # of the steps, in squared grey levels per pixel


def _find_changed_cells(first: _Levels, second: _Levels) -> NDArray[np.bool_]:
    changes = np.abs(first - second)
    index = changes.size * 9 // 10
    threshold = _QUANTIZATION_FACTOR * np.partition(changes, index, axis=None)[index]
    return np.asarray(changes > np.clip(threshold, *_CELL_THRESHOLD_RANGE))


def _has_changed(first: _Levels, second: _Levels) -> bool:
    return bool(np.count_nonzero(_find_changed_cells(first, second)) >= _MIN_CHANGED_CELL_COUNT)


class _HaltDetector:
    """Finds road users that stop from full speed within one image, and stay in view."""

    def __init__(self, cells: _Levels, time_s: float) -> None:
        self._samples = deque([(time_s, cells)])
        self._background = cells.copy()
        self._motion_s: float | None = None  # of the latest motion, until its end is judged

    def add_sample(self, cells: _Levels, time_s: float) -> bool:
        """Return whether the motion has halted _HALT_DURATION_S ago."""
        previous_s, previous = self._samples[-1]
        self._samples.append((time_s, cells))
        while time_s - self._samples[0][0] > 2 * (_MOTION_DURATION_S + _HALT_DURATION_S):
            self._samples.popleft()
        if has_motion := _has_changed(cells, previous):
            self._motion_s = time_s
        if has_motion or self._motion_s is None:
            step = _BACKGROUND_RATE * (time_s - previous_s)
            self._background += (cells - self._background).clip(-step, step)
        elif time_s - self._motion_s >= _HALT_DURATION_S:
            motion_s, self._motion_s = self._motion_s, None
            return self._is_halt(motion_s)
        return False

    def _is_halt(self, motion_s: float) -> bool:
        samples = [item for item in self._samples if item[0] >= motion_s - _MOTION_DURATION_S]
        cells = np.array([item for _, item in samples])
        steps = np.abs(np.diff(cells, axis=0))
        is_changed = np.array([_find_changed_cells(*pair) for pair in itertools.pairwise(cells)])
        moving = np.flatnonzero(is_changed.sum(axis=(1, 2)) >= _MIN_CHANGED_CELL_COUNT)
        if len(moving) < _MIN_MOTION_SAMPLE_COUNT:
            return False
        quantization_changes = np.median(steps, axis=(1, 2))
        motions = steps[:, is_changed[moving].any(axis=0)].mean(axis=1) - quantization_changes
        if (usual_motion := np.median(motions[moving])) <= 0:  # Only the lighting has changed.
            return False
        shares = motions / usual_motion
        last_index = np.flatnonzero(shares >= _FULL_MOTION_SHARE)[-1]
        contrasts = np.abs(cells[-1] - self._background)[is_changed[moving[-1]]]
        return bool(
            last_index + 2 < len(shares)
            and shares[last_index + 2] < _RESIDUAL_MOTION_SHARE
            and np.mean(contrasts > _CELL_THRESHOLD_RANGE[0]) >= _MIN_FOREGROUND_SHARE
        )


class _NoiseDetector:
    """Finds sensor noise between key frames: unlike a refinement, it comes and goes."""

    def __init__(self, pixels: _Levels, time_s: float) -> None:
        self._first = self._previous = pixels
        self.start_s, self._step_energy = time_s, 0.0

    def add_sample(self, pixels: _Levels, follows_key_frame: bool, time_s: float) -> bool:
        """Return whether a window has just ended that had noise."""
        has_noise = False
        if follows_key_frame or time_s - self.start_s > _NOISE_WINDOW_S:
            energy = cv2.norm(self._previous, self._first, cv2.NORM_L2SQR)
            threshold = max(_MIN_NOISE_RATIO * energy, _MIN_NOISE_ENERGY * pixels.size)
            has_noise = self._step_energy > threshold
            self._first, self.start_s, self._step_energy = pixels, time_s, 0.0
        else:
            self._step_energy += cv2.norm(pixels, self._previous, cv2.NORM_L2SQR)
        self._previous = pixels
        return has_noise


class _ClockFilter:
    """Holds the part of a picture still that shows a clock, which runs on during a freeze."""

    def __init__(self, pixels: _Levels, cells: _Levels) -> None:
        self._previous_cells, self._output = cells, (pixels, cells)
        self._changed_s, self._ticked_s = np.full((2, *cells.shape), -np.inf)
        self._tick_counts = np.zeros(cells.shape, np.int64)

    def filter_sample(
        self, pixels: _Levels, cells: _Levels, time_s: float
    ) -> tuple[_Levels, _Levels]:
        """Return pixels and cells, with their previous values around a clock."""
        is_changed, self._previous_cells = _find_changed_cells(cells, self._previous_cells), cells
        intervals_s = time_s - self._changed_s[is_changed]
        errors_s = np.abs(intervals_s - intervals_s.round().clip(1, _MAX_TICK_INTERVAL_S))
        counts = (self._tick_counts[is_changed] + 1) * (errors_s < _TICK_TOLERANCE_S)
        self._tick_counts[is_changed], self._changed_s[is_changed] = counts, time_s
        self._ticked_s[is_changed & (self._tick_counts >= _MIN_TICK_COUNT)] = time_s
        if (is_ticking := time_s - self._ticked_s < _CLOCK_TIMEOUT_S).any():
            mask = cv2.dilate(is_ticking.astype(np.uint8), _CLOCK_EXTENT)
            pixel_mask = cv2.resize(mask, pixels.shape[::-1], interpolation=cv2.INTER_NEAREST)
            pixels = np.where(pixel_mask, self._output[0], pixels)
            cells = np.where(mask, self._output[1], cells)
        self._output = pixels, cells
        return self._output


class _Picture:
    """The evidence on the images of one size."""

    def __init__(self, rows: NDArray[np.uint8], time_s: float) -> None:
        self.shape, self.sample_s, self.has_halted = rows.shape, time_s, False
        self.life_s = time_s  # when the picture was last known to be live
        pixels, self._reference = _sample_levels(rows)
        self._halts = _HaltDetector(self._reference, time_s)
        self._noise = _NoiseDetector(pixels, time_s)
        self._clock = _ClockFilter(pixels, self._reference)
        self._changed_s, self._follows_key_frame, self._is_intra_only = time_s, False, True

    def add_image(self, rows: NDArray[np.uint8], is_key_frame: bool, time_s: float) -> None:
        """Update the attributes with an image that is a key frame, or due as a sample."""
        self._follows_key_frame |= is_key_frame
        self._is_intra_only &= is_key_frame
        if time_s - self.sample_s >= _SAMPLE_INTERVAL_S:
            self._add_sample(*self._clock.filter_sample(*_sample_levels(rows), time_s), time_s)

    def _add_sample(self, pixels: _Levels, cells: _Levels, time_s: float) -> None:
        noise_start_s = self._noise.start_s
        has_noise = self._noise.add_sample(
            pixels, self._follows_key_frame and not self._is_intra_only, time_s
        )
        self.sample_s, self._follows_key_frame = time_s, False
        if self._halts.add_sample(cells, time_s):
            self.has_halted, self._reference = True, cells
        elif _has_changed(cells, self._reference):
            self._reference, self._changed_s = cells, time_s
            self.has_halted, self.life_s = False, time_s
        # In an earlier window, motion looks like noise.
        elif has_noise and time_s - self._changed_s > _NOISE_WINDOW_S + _HALT_DURATION_S:
            self.has_halted, self.life_s = False, max(noise_start_s, self.life_s)


def _sample_levels(rows: NDArray[np.uint8]) -> tuple[_Levels, _Levels]:
    """Return some pixels of rows, and the means of its cells."""
    stride = max(rows.shape[1] // (4 * _GRID_SIZE[0]), 1)
    pixels = rows[::stride, ::stride].astype(np.float32)
    cells = cv2.resize(pixels, _GRID_SIZE, interpolation=cv2.INTER_AREA)
    return pixels, np.asarray(cells, np.float32)


class FreezeDetector:
    """Needs every decoded image of one camera. A freeze lasts until the next sign of life."""

    def __init__(self, still_timeout_s: float) -> None:
        self._still_timeout_s = still_timeout_s
        self._converter = VideoReformatter()
        self._picture: _Picture | None = None

    def detect_freeze(self, frame: av.VideoFrame, time_s: float) -> bool:
        """Return whether frame, whose time_s is monotonic, may show a frozen picture."""
        picture, is_key_frame = self._picture, frame.pict_type == PictureType.I
        if picture is None or is_key_frame or time_s - picture.sample_s >= _SAMPLE_INTERVAL_S:
            picture = self._add_image(frame, is_key_frame, time_s)
        return picture.has_halted or time_s - picture.life_s > self._still_timeout_s

    def _add_image(self, frame: av.VideoFrame, is_key_frame: bool, time_s: float) -> _Picture:
        if frame.format.name not in _PLANAR_FORMATS:
            frame = self._converter.reformat(frame, format="gray", threads=1)
        plane: Any = frame.planes[0]
        grey = np.frombuffer(plane, np.uint8).reshape(-1, plane.line_size)[:, : frame.width]
        margin_px = round(frame.height * _TEXT_MARGIN)
        rows = grey[margin_px : frame.height - margin_px]
        if self._picture is None or self._picture.shape != rows.shape:
            self._picture = _Picture(rows, time_s)
        self._picture.add_image(rows, is_key_frame, time_s)
        return self._picture
