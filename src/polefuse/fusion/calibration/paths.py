"""Points on the paths of a pole's road users, which stay where they are when its sensors turn.

Positions are relative to the centre of the intersection. A provisional point was recorded while
the pole's pose was in question, so it is no reference for the test of a turned sensor.
"""

import math
from typing import Final

from polefuse.fusion.calibration.matching import measure_square
from polefuse.fusion.calibration.state import MAX_PATH_POINTS
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel

# The results of find_path. The last two need a point that is not provisional.
NO_PATH, PROVISIONAL_PATH, SIMILAR_PATH, SAME_PATH = range(4)
# A point stands for a piece of a path with these half sizes.
_PATH_LENGTH_M: Final = 5.0
_PATH_WIDTH_M: Final = 1.0
_SIMILAR_COSINE: Final = 0.95
_TOLERANCE_RAD: Final = math.radians(4.0)  # of the direction of a road user on the same path
_TOLERANCE_SHARE: Final = 0.5  # of a turn, so that a parallel lane does not fit it
_POINT_FRAME_MODULUS: Final = 2**16


@internal_kernel
def compute_min_cosine(turn_rad: float) -> float:
    """Return the cosine between two directions from which they support turn_rad."""
    return math.cos(min(_TOLERANCE_RAD, _TOLERANCE_SHARE * abs(turn_rad)))


@internal_kernel
def get_point(review: Record, index: int) -> tuple[complex, complex]:
    """Return the position and the direction of a point. That of a removed point is 0."""
    direction = complex(review.cosine_percent[index], review.sine_percent[index])
    position_m = 0.1 * complex(review.x_dm[index], review.y_dm[index])
    return position_m, direction * (1 / math.sqrt(measure_square(direction) + 1e-6))


@internal_kernel
def _measure_cosine(review: Record, index: int, position_m: complex, direction: complex) -> float:
    """Return the cosine between direction and the point's, or 0 if position_m is off its path."""
    offset_m = position_m - 0.1 * complex(review.x_dm[index], review.y_dm[index])
    if measure_square(offset_m) > _PATH_LENGTH_M**2 + _PATH_WIDTH_M**2:
        return 0.0
    rotation = get_point(review, index)[1].conjugate()
    offset_m *= rotation
    is_near = abs(offset_m.real) < _PATH_LENGTH_M and abs(offset_m.imag) < _PATH_WIDTH_M
    return float((direction * rotation).real * is_near)


@kernel
def find_path(review: Record, position_m: complex, direction: complex, min_cosine: float) -> int:
    """Return the best match of a sighting. SAME_PATH needs min_cosine between the directions."""
    match = NO_PATH
    for index in range(min(review.point_count, MAX_PATH_POINTS)):
        cosine = _measure_cosine(review, index, position_m, direction)
        if cosine > _SIMILAR_COSINE:
            if not review.is_provisional[index] and cosine > min_cosine:
                return SAME_PATH
            match = max(match, PROVISIONAL_PATH if review.is_provisional[index] else SIMILAR_PATH)
    return match


@internal_kernel
def add_point(
    review: Record, position_m: complex, direction: complex, frame: int, is_provisional: bool
) -> None:
    """Add a point, in place of the oldest one if there are MAX_PATH_POINTS."""
    index = review.point_count % MAX_PATH_POINTS
    review.x_dm[index] = round(10 * position_m.real)
    review.y_dm[index] = round(10 * position_m.imag)
    review.cosine_percent[index] = round(100 * direction.real)
    review.sine_percent[index] = round(100 * direction.imag)
    review.point_frames[index] = frame % _POINT_FRAME_MODULUS
    review.is_provisional[index] = is_provisional
    review.point_count += 1


@internal_kernel
def remove_points(review: Record, first_frame: int, last_frame: int) -> None:
    """Remove the points from first_frame to last_frame, in which the pole had a wrong pose."""
    for index in range(MAX_PATH_POINTS):
        offset = (review.point_frames[index] - first_frame) % _POINT_FRAME_MODULUS
        if offset <= last_frame - first_frame:
            review.cosine_percent[index] = review.sine_percent[index] = 0


@internal_kernel
def resolve_provisional_points(review: Record, are_kept: bool) -> None:
    """Remove the provisional points, or make them references if are_kept."""
    for index in range(MAX_PATH_POINTS):
        if review.is_provisional[index] and not are_kept:
            review.cosine_percent[index] = review.sine_percent[index] = 0
        review.is_provisional[index] = False
