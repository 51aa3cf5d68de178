"""The true state of a road user, and the geometry of its box."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel
from polefuse.simulation.world.random_numbers import draw_between

# One element of a structured array. Kernels access its fields as attributes.
Record: TypeAlias = Any
RecordArray: TypeAlias = NDArray[Any]
Parameters = TypeVar("Parameters", bound=NamedTuple)

OBJECT_DTYPE = np.dtype(
    [
        ("id", np.int64),
        ("object_class", np.int64),
        ("x_m", np.float64),
        ("y_m", np.float64),
        ("heading_rad", np.float64),
        ("velocity_x_m_s", np.float64),
        ("velocity_y_m_s", np.float64),
        ("length_m", np.float64),
        ("width_m", np.float64),
        ("height_m", np.float64),
    ],
    align=True,
)

# Indexed like CLASS_NAMES.
CLASS_SHARES = np.array([0.47, 0.05, 0.03, 0.08, 0.37])
CLASS_LENGTHS_M = np.array([4.5, 8.0, 12.0, 1.8, 0.6])
CLASS_WIDTHS_M = np.array([1.8, 2.5, 2.55, 0.6, 0.6])
CLASS_HEIGHTS_M = np.array([1.5, 3.4, 3.2, 1.7, 1.7])
SIZE_SCALE_RANGE = (0.9, 1.1)

RECORDED_RADIUS_M = 44.0


class TrafficSource(Protocol):
    """Generated or recorded traffic of one sector."""

    def advance_step(self) -> RecordArray:
        """Return the next frame's OBJECT_DTYPE rows in sector coordinates, sorted by id."""
        ...


def concatenate_records(arrays: Sequence[RecordArray]) -> RecordArray:
    """Concatenate arrays as raw bytes. NumPy would copy them field by field, which is slower."""
    dtype = arrays[0].dtype
    return np.concatenate([array.view(f"V{dtype.itemsize}") for array in arrays]).view(dtype)


def convert_field_types(parameters: Parameters) -> Parameters:
    """Give each field its default's type. An int in a float field would recompile the kernels."""
    types = map(type, parameters._field_defaults.values())
    return parameters._make(kind(value) for kind, value in zip(types, parameters, strict=True))


@internal_kernel
def draw_box_size(
    object_class: int, key: int, length_variation: float
) -> tuple[float, float, float]:
    """Return a length, width and height in metres, from indices 0 and 3 of key."""
    scale = draw_between(key, 0, SIZE_SCALE_RANGE)
    stretch = length_variation * draw_between(key, 3, (-1.0, 1.0))
    return (
        CLASS_LENGTHS_M[object_class] * scale * (1 + stretch),
        CLASS_WIDTHS_M[object_class] * scale * (1 + stretch / 2),
        CLASS_HEIGHTS_M[object_class] * scale,
    )


@internal_kernel
def rotate_vector(x: float, y: float, angle_rad: float) -> tuple[float, float]:
    """Rotate (x, y) anticlockwise."""
    cosine, sine = math.cos(angle_rad), math.sin(angle_rad)
    return cosine * x - sine * y, sine * x + cosine * y


@internal_kernel
def wrap_angle(angle_rad: float) -> float:
    """Return the equivalent angle in [-pi, pi)."""
    return angle_rad - 2 * math.pi * math.floor(angle_rad / (2 * math.pi) + 0.5)


@internal_kernel
def compute_norm(x: float, y: float) -> float:
    """Return the length of (x, y), without the cost of math.hypot's overflow handling."""
    return math.sqrt(x * x + y * y)
