"""Finds the images that do not show the calibrated view: dark, frozen or moved ones."""

import math
import zlib
from typing import Any, Final

import cv2
import numpy as np
from numpy.typing import NDArray

from polefuse.camera.detector import Image
from polefuse.camera.geometry import CameraModel

DARK_FAULT: Final = "its image is dark or covered"
FROZEN_FAULT: Final = "its image is frozen"
_SAMPLE_STRIDE: Final = 3
_MIN_CONTRAST: Final = 4.0  # the standard deviation of the grey levels
# A frozen picture that is encoded again repeats with the period of the key frames.
_REMEMBERED_IMAGE_COUNT: Final = 1000
# A camera that captures at a lower rate than it encodes sends each image for up to this long.
_MAX_DUPLICATE_AGE_S: Final = 0.5

# The background is compared in tiles, of which traffic hides only some. The margins at the top and
# the bottom are left out, since text that the camera draws there does not move with the scene.
_TILE_SIZE_PX, _TILE_ROW_COUNT, _TILE_COLUMN_COUNT, _MARGIN_PX = 96, 3, 5, 32
_COMPARISON_SIZE_PX: Final = (
    _TILE_COLUMN_COUNT * _TILE_SIZE_PX,
    _TILE_ROW_COUNT * _TILE_SIZE_PX + 2 * _MARGIN_PX,
)
_WINDOW: Final = cv2.createHanningWindow((_TILE_SIZE_PX, _TILE_SIZE_PX), cv2.CV_32F)
_MIN_PEAK: Final = 0.2  # of a tile's phase correlation; unrelated tiles have 0.05 to 0.17
_MIN_MATCH_COUNT: Final = 3
# A privacy mask is a black area of at least this size. The camera draws it, so it matches always.
_MAX_MASK_LEVEL, _MASK_KERNEL = 4, np.ones((9, 9), np.uint8)
# At 30 m from a camera 7 m high, this angle is 1 m on the ground.
_MAX_TURN_DEG: Final = 0.4
_MAX_PIXEL_DEG: Final = 0.25  # so that rounding is no knock with a wide-angle lens
_COMPARISON_INTERVAL_S: Final = 0.5
_CONFIRMATION_COUNT: Final = 3  # of comparisons in a row, which a swaying pole does not reach
_REFERENCE_INTERVAL_S: Final = 30.0

Spectra = list[NDArray[Any]]  # by tile, in OpenCV's packed form


def _find_masks(image: Image) -> NDArray[np.bool_]:
    """Return the pixels in and beside the privacy masks of image, which has _COMPARISON_SIZE_PX."""
    is_black = (image.max(axis=2) <= _MAX_MASK_LEVEL).astype(np.uint8)
    masks = cv2.dilate(cv2.erode(is_black, _MASK_KERNEL), _MASK_KERNEL, iterations=2)
    return np.asarray(masks[_MARGIN_PX:-_MARGIN_PX], np.bool_)


def _compute_spectra(image: Image, is_masked: NDArray[np.bool_]) -> Spectra:
    """Return the phases of each tile's edges, which outlast a change of the lighting."""
    grey = cv2.resize(cv2.cvtColor(image, cv2.COLOR_RGB2GRAY), _COMPARISON_SIZE_PX)
    smooth = cv2.GaussianBlur(grey[_MARGIN_PX:-_MARGIN_PX].astype(np.float32), (3, 3), 0)
    edges = cv2.magnitude(cv2.Sobel(smooth, -1, 1, 0), cv2.Sobel(smooth, -1, 0, 1))
    spectra = []
    for row in np.split(np.stack([edges, ~is_masked]), _TILE_ROW_COUNT, axis=1):
        for tile, weights in np.split(row, _TILE_COLUMN_COUNT, axis=2):
            mean = cv2.mean(tile, weights.astype(np.uint8))[0]
            spectrum = cv2.dft((tile - mean) * weights * _WINDOW)
            power = cv2.mulSpectrums(spectrum, spectrum, 0, conjB=True)
            spectra.append(cv2.divSpectrums(spectrum, np.sqrt(np.abs(power)), 0))
    return spectra


class ImageMonitor:
    """Judges the images of one camera against the snapshot that it was calibrated in."""

    def __init__(self, snapshot: Image, model: CameraModel, freeze_timeout_s: float) -> None:
        resized = cv2.resize(snapshot, _COMPARISON_SIZE_PX, interpolation=cv2.INTER_AREA)
        self._is_masked = _find_masks(np.asarray(resized, np.uint8))
        # The snapshot, and then a recent image that matched one of them, for gradual changes.
        self._references = [_compute_spectra(np.asarray(resized, np.uint8), self._is_masked)]
        scales = np.divide(model.size_px, _COMPARISON_SIZE_PX)[::-1]
        self._degrees_per_px = np.degrees(scales / model.focal_length_px).clip(max=_MAX_PIXEL_DEG)
        self._freeze_timeout_s = freeze_timeout_s
        self._checksums: dict[int, None] = {}
        self._is_frozen = self._was_new = False
        self._changed_s = self._compared_s = self._referenced_s = -math.inf
        self._mismatch, self._mismatch_count = "", _CONFIRMATION_COUNT

    def forget_images(self) -> None:
        """Treat every image as new again, for a video file that restarts."""
        self._checksums.clear()

    def find_fault(self, image: Image, time_s: float) -> str | None:
        """Return why image, which is processed at the monotonic time_s, cannot be used."""
        samples = np.ascontiguousarray(image[::_SAMPLE_STRIDE, ::_SAMPLE_STRIDE, 1])
        if cv2.meanStdDev(samples)[1].item() < _MIN_CONTRAST:
            return DARK_FAULT
        self._update_frozen_state(zlib.crc32(samples.data), time_s)
        if self._is_frozen:
            return FROZEN_FAULT
        if time_s - self._compared_s >= _COMPARISON_INTERVAL_S:
            self._compare_background(_compute_spectra(image, self._is_masked), time_s)
        return self._mismatch if self._mismatch_count >= _CONFIRMATION_COUNT else None

    def _update_frozen_state(self, checksum: int, time_s: float) -> None:
        if is_new := checksum not in self._checksums:
            self._checksums[checksum], self._changed_s = None, time_s
            if len(self._checksums) > _REMEMBERED_IMAGE_COUNT:
                del self._checksums[next(iter(self._checksums))]
        # The detector skips images, so one new checksum may belong to a frozen picture's cycle.
        if is_new and self._was_new:
            self._is_frozen = False
        elif time_s - self._changed_s > self._freeze_timeout_s:
            self._is_frozen = True
        is_duplicate = (
            checksum == next(reversed(self._checksums))
            and time_s - self._changed_s < _MAX_DUPLICATE_AGE_S
        )
        self._was_new = is_new or (self._was_new and is_duplicate)

    def _compare_background(self, spectra: Spectra, time_s: float) -> None:
        turns_deg = (self._measure_turn_deg(spectra, item) for item in self._references)
        turn_deg = next((item for item in turns_deg if item is not None), None)
        self._compared_s, self._mismatch_count = time_s, self._mismatch_count + 1
        if turn_deg is None:
            self._mismatch = "its image does not match the snapshot: it has moved or is obscured"
        elif turn_deg > _MAX_TURN_DEG:
            self._mismatch = f"it has moved by more than {_MAX_TURN_DEG} degrees since the snapshot"
        else:
            self._mismatch_count = 0
            if time_s - self._referenced_s >= _REFERENCE_INTERVAL_S:
                self._references[1:], self._referenced_s = [spectra], time_s

    def _measure_turn_deg(self, spectra: Spectra, reference: Spectra) -> float | None:
        """Return the median shift of the tiles that match, or None if too few do."""
        pairs = zip(spectra, reference, strict=True)
        products = (cv2.mulSpectrums(first, second, 0, conjB=True) for first, second in pairs)
        surfaces = np.array([cv2.idft(item, flags=cv2.DFT_SCALE).ravel() for item in products])
        peaks = surfaces.argmax(axis=1)[surfaces.max(axis=1) >= _MIN_PEAK]
        if len(peaks) < _MIN_MATCH_COUNT:
            return None
        half_px = _TILE_SIZE_PX // 2
        shifts_px = (np.column_stack(np.divmod(peaks, _TILE_SIZE_PX)) + half_px) % _TILE_SIZE_PX
        turns_deg = np.linalg.norm((shifts_px - half_px) * self._degrees_per_px, axis=1)
        return float(np.median(turns_deg))
