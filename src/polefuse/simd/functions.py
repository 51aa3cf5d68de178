"""Elementary functions of float32 vectors, from truncated series. Errors are below 1e-6."""

import math
from typing import Final

from polefuse.jit import internal_kernel
from polefuse.simd.vectors import Vector, convert_to_int32, reinterpret_bits, select_lanes

_MANTISSA_BITS: Final = 23
_EXPONENT_BIAS: Final = 127
# Products of two results stay normal numbers. Arithmetic on subnormal numbers can be slow.
_MAX_EXPONENT: Final = 40.0


@internal_kernel
def compute_exp(value: Vector) -> Vector:
    """Return e ** value, with value saturated at +-40."""
    value = min(max(value, -_MAX_EXPONENT), _MAX_EXPONENT)
    power = math.floor(value * (1 / math.log(2)) + 0.5)
    x = value - power * math.log(2)
    series = 1 + x * (1 + x * (1 / 2 + x * (1 / 6 + x * (1 / 24 + x * (1 / 120 + x / 720)))))
    return series * reinterpret_bits(convert_to_int32(power) + _EXPONENT_BIAS << _MANTISSA_BITS)


@internal_kernel
def compute_log(value: Vector) -> Vector:
    """Return the natural logarithm of a positive value."""
    power = (reinterpret_bits(value * math.sqrt(2)) >> _MANTISSA_BITS) - _EXPONENT_BIAS
    mantissa = reinterpret_bits(reinterpret_bits(value) - (power << _MANTISSA_BITS))
    x = (mantissa - 1) / (mantissa + 1)
    square = x * x
    return power * math.log(2) + x * (2 + square * (2 / 3 + square * (2 / 5 + square * (2 / 7))))


@internal_kernel
def compute_direction(angle_rad: Vector) -> tuple[Vector, Vector]:
    """Return the cosine and the sine of angle_rad."""
    half_turns = math.floor(angle_rad * (1 / math.pi) + 0.5)
    x = angle_rad - half_turns * math.pi
    cosine: Vector = 1.0
    sine: Vector = 1.0
    for order in range(12, 0, -2):
        cosine = 1 - x * x * (1 / (order * (order - 1))) * cosine
        sine = 1 - x * x * (1 / (order * (order + 1))) * sine
    sign = 1 - 2 * half_turns + 4 * math.floor(half_turns / 2)
    return sign * cosine, sign * x * sine


@internal_kernel
def compute_angle(x: Vector, y: Vector) -> Vector:
    """Return atan2(y, x), which is 0 at the origin."""
    ratio = min(abs(x), abs(y)) / max(max(abs(x), abs(y)), 1e-30)
    half_tangent = ratio / (1 + math.sqrt(1 + ratio * ratio))
    series: Vector = 0.0
    for order in range(13, 0, -2):
        series = 2 / order - half_tangent * half_tangent * series
    angle_rad = half_tangent * series
    angle_rad = select_lanes(abs(y) > abs(x), math.pi / 2 - angle_rad, angle_rad)
    angle_rad = select_lanes(x < 0, math.pi - angle_rad, angle_rad)
    return select_lanes(y < 0, -angle_rad, angle_rad)
