"""Compares each pole's images with the requirements of docs/connect/detectors.md."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAME_PERIOD_S, FRAMES_PER_SECOND
from polefuse.jit import kernel

MIN_RATE_HZ: Final = 5.0
MAX_LATENCY_S: Final = 0.25
MAX_SCATTER_M: Final = 0.3
MAX_JITTER_S: Final = 0.06
# A sensor that just meets a requirement is not reported for the error of its measurement.
_TOLERANCE: Final = 1.2
_RETENTION: Final = 0.995  # per sample
_MIN_SAMPLE_COUNT: Final = 50


@kernel
def _add_samples(
    sums: NDArray[np.float64],
    upload_frames: NDArray[np.int64],
    frame: int,
    has_upload: NDArray[np.bool_],
    has_new_image: NDArray[np.bool_],
    ages_s: NDArray[np.float32],
) -> None:
    for pole in range(len(has_upload)):
        if has_upload[pole]:
            if upload_frames[pole] == frame - 1:
                sums[0, pole] = _RETENTION * sums[0, pole] + 1
                sums[1, pole] = _RETENTION * sums[1, pole] + has_new_image[pole]
                sums[2, pole] = _RETENTION * sums[2, pole] + has_new_image[pole] * ages_s[pole]
            upload_frames[pole] = frame


class SensorMonitor:
    """Measures the rate and the latency of each pole's images.

    An upload is a sample only if the previous frame had one too. Otherwise its image may have been
    waiting for a grant. A pole with several sensors has the figures of its fastest one, or better.
    """

    def __init__(self, pole_count: int) -> None:
        self._upload_frames = np.zeros(pole_count, np.int64)
        self._sums = np.zeros((3, pole_count))  # of uploads, new images and their ages in seconds

    def record_frame(
        self,
        frame: int,
        has_upload: NDArray[np.bool_],
        has_new_image: NDArray[np.bool_],
        ages_s: NDArray[np.float32],
    ) -> None:
        """Add one frame. All arrays are by pole, and has_upload excludes poles that cannot see."""
        _add_samples(self._sums, self._upload_frames, frame, has_upload, has_new_image, ages_s)

    def describe_shortfalls(
        self, scatters_m: NDArray[np.float64], jitters_s: NDArray[np.float64]
    ) -> dict[int, str]:
        """Return, by pole row, the requirements that its sensors miss. Arguments are by pole."""
        upload_counts, image_counts, ages_s = self._sums
        is_measured = upload_counts >= _MIN_SAMPLE_COUNT
        rates_hz = FRAMES_PER_SECOND * image_counts / np.maximum(upload_counts, 1)
        # An image waits for the next frame for up to one period, which is no latency of its own.
        latencies_s = ages_s / np.maximum(image_counts, 1) - FRAME_PERIOD_S / 2
        is_late = is_measured & (latencies_s > MAX_LATENCY_S * _TOLERANCE)
        checks = (
            (is_measured & (rates_hz < MIN_RATE_HZ / _TOLERANCE), "{:.0f} images/s", rates_hz),
            (is_late, "{:.2f} s latency", latencies_s),
            (scatters_m > MAX_SCATTER_M * _TOLERANCE, "{:.1f} m scatter", scatters_m),
            (jitters_s > MAX_JITTER_S * _TOLERANCE, "image times that vary by {:.2f} s", jitters_s),
        )
        texts: dict[int, list[str]] = {}
        for is_short, template, values in checks:
            for row in np.flatnonzero(is_short).tolist():
                texts.setdefault(row, []).append(template.format(values[row]))
        return {row: ", ".join(parts) for row, parts in sorted(texts.items())}
