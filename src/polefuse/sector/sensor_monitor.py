"""Compares each pole's images with the requirements of docs/connect/detectors.md."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAME_PERIOD_S, FRAMES_PER_SECOND
from polefuse.jit import internal_kernel
from polefuse.planner.value import Record

MIN_RATE_HZ: Final = 5.0
MAX_LATENCY_S: Final = 0.25
MAX_SCATTER_M: Final = 0.3
MAX_JITTER_S: Final = 0.06
# A sensor that just meets a requirement is not reported for the error of its measurement.
_TOLERANCE: Final = 1.2
_RETENTION: Final = 0.995  # per sample
_MIN_SAMPLE_COUNT: Final = 50
# [pole]: its newest upload, and sums that decay by _RETENTION.
_SAMPLES: Final = np.dtype(
    [("frame", "i8"), ("upload_count", "f8"), ("image_count", "f8"), ("age_s", "f8")]
)


@internal_kernel
def add_sample(samples: Record, frame: int, has_new_image: bool, age_s: float) -> None:
    """Add the upload of a pole that can see to its row of SensorMonitor.samples."""
    if samples["frame"] == frame - 1:
        samples["upload_count"] = _RETENTION * samples["upload_count"] + 1
        samples["image_count"] = _RETENTION * samples["image_count"] + has_new_image
        samples["age_s"] = _RETENTION * samples["age_s"] + has_new_image * age_s
    samples["frame"] = frame


class SensorMonitor:
    """Measures the rate and the latency of each pole's images.

    An upload is a sample only if the previous frame had one too. Otherwise its image may have been
    waiting for a grant. A pole with several sensors has the figures of its fastest one, or better.
    """

    def __init__(self, pole_count: int) -> None:
        self.samples = np.zeros(pole_count, _SAMPLES)

    def describe_shortfalls(
        self, scatters_m: NDArray[np.float64], jitters_s: NDArray[np.float64]
    ) -> dict[int, str]:
        """Return, by pole row, the requirements that its sensors miss. Arguments are by pole."""
        upload_counts, image_counts, ages_s = (
            self.samples[name] for name in ("upload_count", "image_count", "age_s")
        )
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
