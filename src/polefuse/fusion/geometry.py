"""Plane geometry on scalars or vectors."""

import math

from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.functions import compute_exp, compute_log
from polefuse.simd.vectors import Value, Vector


@internal_kernel
def wrap_angle(angle_rad: Value) -> Value:
    """Return the equivalent angle in [-pi, pi)."""
    return angle_rad - 2 * math.pi * math.floor(angle_rad / (2 * math.pi) + 0.5)


@internal_kernel
def wrap_axis_angle(angle_rad: Value) -> Value:
    """Return the angle between two undirected axes, in [-pi / 2, pi / 2)."""
    return wrap_angle(2 * angle_rad) / 2


@internal_kernel
def rotate_vector(x: Value, y: Value, cosine: Value, sine: Value) -> tuple[Value, Value]:
    """Rotate (x, y) anticlockwise. With -sine, the result is (along, across) that direction."""
    return cosine * x - sine * y, sine * x + cosine * y


@internal_kernel
def normalize_vector(x: Value, y: Value) -> tuple[Value, Value]:
    """Return (x, y) with unit length, or 0 at the origin."""
    scale = 1 / math.sqrt(x * x + y * y + 1e-6)
    return scale * x, scale * y


@internal_kernel
def measure_square(vector: complex) -> float:
    """Return the squared length of vector."""
    return vector.real * vector.real + vector.imag * vector.imag


@internal_kernel
def measure_length(vector: complex) -> float:
    """Return abs(vector), without the call of hypot, which takes ten times as long."""
    return math.sqrt(measure_square(vector))


@internal_kernel
def measure_surface_distance(box: Record | Block, unit_x: Value, unit_y: Value) -> Value:
    """Return the distance from the centre of box to its edge along a unit vector."""
    along, across = rotate_vector(unit_x, unit_y, box.cosine, -box.sine)
    length_m, width_m = box.length_m, box.width_m
    limit = max(max(abs(along) * width_m, abs(across) * length_m), width_m / 2 + 1e-6)
    return length_m * width_m / (2 * limit)


@internal_kernel
def project_covariance(xx: Value, xy: Value, yy: Value, x: Value, y: Value) -> Value:
    """Return the quadratic form of a symmetric 2 x 2 matrix at (x, y)."""
    return xx * x * x + 2 * xy * x * y + yy * y * y


@internal_kernel
def rotate_covariance(
    xx: Value, xy: Value, yy: Value, cosine: Value, sine: Value
) -> tuple[Value, Value, Value]:
    """Return the covariance of a vector after rotate_vector."""
    rotated_xx = project_covariance(xx, xy, yy, cosine, -sine)
    rotated_xy = (xx - yy) * cosine * sine + xy * (cosine * cosine - sine * sine)
    return rotated_xx, rotated_xy, xx + yy - rotated_xx


@internal_kernel
def invert_covariance(xx: Value, xy: Value, yy: Value) -> tuple[Value, Value, Value]:
    """Return xx, xy and yy of the inverse of a symmetric 2 x 2 matrix."""
    scale = 1 / (xx * yy - xy * xy)
    return yy * scale, -xy * scale, xx * scale


@internal_kernel
def clip_magnitude(value: Value, limit: Value) -> Value:
    """Saturate value to [-limit, limit]."""
    return min(max(value, -limit), limit)


@internal_kernel
def saturate_value(value: Vector, limit: float) -> Vector:
    """Return a smooth odd function that is linear near 0 and stays within (-limit, limit)."""
    return value / math.sqrt(1 + (value / limit) ** 2)


@internal_kernel
def compute_probability(log_odds: Vector) -> Vector:
    """Return the logistic function of log_odds."""
    return 1 / (1 + compute_exp(-log_odds))


@internal_kernel
def compute_log_odds(probability: Vector) -> Vector:
    """Invert compute_probability, saturating at about 7."""
    return compute_log((probability + 1e-3) / (1 + 1e-3 - probability))


@internal_kernel
def compress_value(value: Value) -> Value:
    """Return an odd function that is linear near 0 and grows like a square root."""
    return value / math.sqrt(1 + abs(value))
