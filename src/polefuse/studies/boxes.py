"""A road user's smoothed box, and what SSAM measures between two of them."""

import math
from typing import Any, Final

import numpy as np

from polefuse.constants import CYCLIST, FRAME_PERIOD_S, PEDESTRIAN
from polefuse.fusion.collision import Box, compute_gap
from polefuse.jit import internal_kernel, kernel
from polefuse.results.row_types import Rows
from polefuse.results.tables import HazardKind

_SMOOTHING_SIGMA_FRAMES: Final = 2.5
_SMOOTHING_FRAMES: Final = 6
_LAGS: Final = np.arange(-_SMOOTHING_FRAMES, _SMOOTHING_FRAMES + 1)
_WEIGHTS: Final = np.exp(-((_LAGS / _SMOOTHING_SIGMA_FRAMES) ** 2) / 2)
_ENCROACHMENT_FRAMES: Final = 50  # SSAM's default limit of 5 s
# A well seen pedestrian's sigma_m is below the first value. The excess counts with the factor.
_USUAL_SIGMA_M, _MARGIN_FACTOR, _MAX_MARGIN_M = 0.5, 4.0, 3.5
# A manoeuvre is measured over this many frames, which start this near to the conflict's frame.
_MANOEUVRE_FRAMES, _MANOEUVRE_LEAD_FRAMES, _MANOEUVRE_LAG_FRAMES = 5, 8, 10
_PARALLEL_COSINE: Final = math.cos(math.radians(30))


@internal_kernel
def get_index(user: Any, frame: int) -> int:
    """Return the index of the sample of user at frame."""
    return int(user["start"] + frame - user["first_frame"])


@internal_kernel
def get_stop_frame(user: Any) -> int:
    return int(user["first_frame"] + user["frame_count"])


@internal_kernel
def get_speed(box: Box) -> float:
    return math.sqrt(box.vx_m_s**2 + box.vy_m_s**2)


@internal_kernel
def _build_box(sample: Any, user: Any, x_m: float, y_m: float, vx: float, vy: float) -> Box:
    cosine, sine = np.float64(sample["cosine"]), np.float64(sample["sine"])
    return Box(x_m, y_m, vx, vy, cosine, sine, user["length_m"] / 2, user["width_m"] / 2)


@internal_kernel
def get_box(samples: Rows, user: Any, frame: int) -> Box:
    """Return the box of user as it was published."""
    item = samples[get_index(user, frame)]
    x_m, y_m = np.float64(item["x_m"]), np.float64(item["y_m"])
    return _build_box(item, user, x_m, y_m, np.float64(item["vx_m_s"]), np.float64(item["vy_m_s"]))


@internal_kernel
def smooth_box(samples: Rows, user: Any, frame: int) -> Box:
    """Return the box of user, from a Gaussian window around frame."""
    radius = min(_SMOOTHING_FRAMES, frame - user["first_frame"], get_stop_frame(user) - 1 - frame)
    total = moment = x_m = y_m = vx = vy = slope_x = slope_y = 0.0
    for lag in range(-radius, radius + 1):
        sample, weight = samples[get_index(user, frame + lag)], _WEIGHTS[lag + _SMOOTHING_FRAMES]
        total, moment = total + weight, moment + weight * lag * lag * FRAME_PERIOD_S
        x_m, y_m = x_m + weight * sample["x_m"], y_m + weight * sample["y_m"]
        vx, vy = vx + weight * sample["vx_m_s"], vy + weight * sample["vy_m_s"]
        slope_x += weight * lag * sample["x_m"]
        slope_y += weight * lag * sample["y_m"]
    vx, vy = vx / total, vy / total
    if radius == _SMOOTHING_FRAMES:
        # Filtered velocities lag behind a manoeuvre, and the slope of the positions is noisy.
        vx, vy = (vx + slope_x / moment) / 2, (vy + slope_y / moment) / 2
    return _build_box(samples[get_index(user, frame)], user, x_m / total, y_m / total, vx, vy)


@internal_kernel
def get_margin(samples: Rows, user: Any, frame: int) -> float:
    """Return how far, in metres, a poorly seen pedestrian may stray from their predicted box."""
    excess_m = max(samples[get_index(user, frame)]["sigma_m"] - _USUAL_SIGMA_M, 0.0)
    is_pedestrian = user["class_index"] == PEDESTRIAN
    return float(min(_MARGIN_FACTOR * excess_m, _MAX_MARGIN_M) * is_pedestrian)


@internal_kernel
def measure_manoeuvre(samples: Rows, user: Any, frame: int) -> tuple[float, float]:
    """Return the highest deceleration and lateral acceleration of user around frame, in m/s²."""
    braking_m_s = swerve_m_s = 0.0
    stop = min(frame + _MANOEUVRE_LAG_FRAMES, get_stop_frame(user) - _MANOEUVRE_FRAMES)
    for start in range(max(frame - _MANOEUVRE_LEAD_FRAMES, user["first_frame"]), stop, 2):
        a, b = (
            smooth_box(samples, user, start),
            smooth_box(samples, user, start + _MANOEUVRE_FRAMES),
        )
        braking_m_s = max(braking_m_s, get_speed(a) - get_speed(b))
        cross_product = abs(a.vx_m_s * b.vy_m_s - a.vy_m_s * b.vx_m_s)
        swerve_m_s = max(swerve_m_s, cross_product / (get_speed(a) + 0.5))
    duration_s = _MANOEUVRE_FRAMES * FRAME_PERIOD_S
    return braking_m_s / duration_s, swerve_m_s / duration_s


@internal_kernel
def measure_relative_velocity(samples: Rows, first: Any, second: Any, frame: int) -> complex:
    """Return it in m/s, at the frame nearest to frame in which both exist."""
    frame = min(frame, get_stop_frame(first) - 1, get_stop_frame(second) - 1)
    frame = max(frame, first["first_frame"], second["first_frame"])
    a, b = smooth_box(samples, first, frame), smooth_box(samples, second, frame)
    return complex(a.vx_m_s - b.vx_m_s, a.vy_m_s - b.vy_m_s)


@internal_kernel
def measure_separation(a: Box, b: Box) -> float:
    """Return the gap between a and b where they are now. It is negative if they overlap."""
    a = Box(a.x_m, a.y_m, 0.0, 0.0, a.cosine, a.sine, a.half_length_m, a.half_width_m)
    b = Box(b.x_m, b.y_m, 0.0, 0.0, b.cosine, b.sine, b.half_length_m, b.half_width_m)
    return float(compute_gap(a, b))


@kernel
def measure_encroachment(samples: Rows, first: Any, second: Any, frame: int) -> float:
    """Return the least time between one road user leaving a point and the other reaching it.

    It is NaN if their paths do not overlap within _ENCROACHMENT_FRAMES of frame.
    """
    boxes = []
    for user in (first, second):
        start = max(user["first_frame"], frame - _ENCROACHMENT_FRAMES)
        stop = min(get_stop_frame(user), frame + _ENCROACHMENT_FRAMES + 1)
        boxes.append([(item, smooth_box(samples, user, item)) for item in range(start, stop)])
    extent_m = (first["length_m"] + first["width_m"] + second["length_m"] + second["width_m"]) / 2
    lag = _ENCROACHMENT_FRAMES + 1
    for first_frame, a in boxes[0]:
        for second_frame, b in boxes[1]:
            if (
                abs(first_frame - second_frame) < lag
                and max(abs(a.x_m - b.x_m), abs(a.y_m - b.y_m)) < extent_m
                and measure_separation(a, b) <= 0
            ):
                lag = abs(first_frame - second_frame)
    return lag * FRAME_PERIOD_S if lag <= _ENCROACHMENT_FRAMES else math.nan


@internal_kernel
def classify_conflict(vehicle: Box, other: Box, other_class: int) -> int:
    """Return the value of the HazardKind."""
    if other_class >= CYCLIST:
        return (HazardKind.PEDESTRIAN if other_class == PEDESTRIAN else HazardKind.CYCLIST).value
    cosine = vehicle.cosine * other.cosine + vehicle.sine * other.sine
    if cosine < _PARALLEL_COSINE:
        return (HazardKind.HEAD_ON if cosine < -_PARALLEL_COSINE else HazardKind.CROSSING).value
    across_m = (other.y_m - vehicle.y_m) * vehicle.cosine - (other.x_m - vehicle.x_m) * vehicle.sine
    is_in_line = abs(across_m) < vehicle.half_width_m + other.half_width_m
    return (HazardKind.REAR_END if is_in_line else HazardKind.SIDESWIPE).value
