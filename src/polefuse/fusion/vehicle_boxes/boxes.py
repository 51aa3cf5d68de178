"""A batch's tokens of vehicles and cyclists. Vectors are complex, in fusion's coordinates."""

import cmath
import math
from typing import Final

import numpy as np
from numba import literal_unroll
from numpy.typing import NDArray

from polefuse.codec.detection_tokens import CLASS_SIZES_M
from polefuse.codec.measurements import XX, XY, YY, Measurements
from polefuse.constants import CAMERA, CLASS_COUNT, CYCLIST
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import VX, VY, Record, RecordArray, X, Y
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import load_vector
from polefuse.simd.vectors import (
    LANE_COUNT,
    find_lowest_bit,
    get_lane_indices,
    pack_mask,
    select_lanes,
)

_MIN_EXISTENCE: Final = 0.2
_ROUNDING_MARGIN_M: Final = 0.05  # of float32 positions

# A covariance is mean_m2 * I + [[re, im], [im, -re]] of anisotropy_m2. Rotating it by the unit
# vector r multiplies anisotropy_m2 by r * r.
BOX_DTYPE: Final = np.dtype(
    [
        *((name, np.int64) for name in ("batch_row", "pole_row", "slot_index")),
        ("is_flat", np.bool_),  # from a camera and without a size, so probably a 2-D box
        ("class_index", np.int8),
        ("age_s", np.float64),  # as reported, without the pole's estimated latency
        ("position_m", np.complex128),
        ("pole_m", np.complex128),
        ("rotation", np.complex128),  # from the pole's axes
        ("axis", np.complex128),  # of the measured heading, or 0
        ("mean_m2", np.float64),
        ("anisotropy_m2", np.complex128),
        ("length_m", np.float64),  # measured, or 0
        ("typical_size_m", np.complex128),  # length + i width, of its class
        ("slot_distance_m", np.float64),
    ],
    align=True,
)


@internal_kernel
def _find_class(measurements: Measurements, row: int) -> int:
    values, best = measurements.class_log_likelihood[row], 0
    largest = values[0]
    for index in range(1, CLASS_COUNT):
        best = select_lanes(values[index] > largest, index, best)
        largest = max(largest, values[index])
    return best


@internal_kernel
def _read_box(box: Record, measurements: Measurements, row: int, pole: Record) -> None:
    xy_m, covariance = measurements.position_xy_m[row], measurements.position_covariance_m2[row]
    box.batch_row, box.slot_index, box.slot_distance_m = row, NO_SLOT, math.inf
    box.pole_m, box.rotation = complex(pole.x_m, pole.y_m), complex(pole.cosine, pole.sine)
    box.position_m = box.pole_m + box.rotation * complex(xy_m[0], xy_m[1])
    box.mean_m2 = (covariance[XX] + covariance[YY]) / 2
    box.anisotropy_m2 = complex(covariance[XX] - box.mean_m2, covariance[XY]) * box.rotation**2
    has_heading = measurements.heading_variance_rad2[row] < 1
    box.axis = box.rotation * cmath.rect(1.0, measurements.heading_rad[row]) if has_heading else 0j
    has_size = measurements.size_variance_m2[row, 0] < math.inf
    box.length_m = measurements.size_m[row, 0] if has_size else 0.0
    box.is_flat = measurements.modalities[row, CAMERA] and not has_size
    class_index = box.class_index = _find_class(measurements, row)
    box.typical_size_m = complex(CLASS_SIZES_M[0, class_index], CLASS_SIZES_M[1, class_index])


@kernel
def list_boxes(
    poles: RecordArray,
    intersection_count: int,
    pole_rows: NDArray[np.int64],
    measurements: Measurements,
    ages_s: NDArray[np.float32],
) -> tuple[RecordArray, NDArray[np.int64]]:
    """Return the boxes, and offsets: intersection i has boxes[offsets[i] : offsets[i + 1]]."""
    for column in literal_unroll(measurements):
        if len(column) != len(pole_rows):
            raise ValueError("pole_rows and measurements have different lengths")
    offsets = np.zeros(intersection_count + 2, np.int64)
    is_vehicle = np.empty(len(ages_s), np.bool_)
    for row, pole_row in enumerate(pole_rows):
        has_position = measurements.position_covariance_m2[row, XX] < math.inf
        is_vehicle[row] = has_position and _find_class(measurements, row) <= CYCLIST
        offsets[poles[pole_row].intersection_row + 2] += is_vehicle[row]
    offsets = offsets.cumsum()
    boxes = np.empty(offsets[-1], BOX_DTYPE)
    for row, pole_row in enumerate(pole_rows):
        if is_vehicle[row]:
            entry = poles[pole_row].intersection_row + 1
            box = boxes[offsets[entry]]
            _read_box(box, measurements, row, poles[pole_row])
            box.pole_row, box.age_s = pole_row, ages_s[row]
            offsets[entry] += 1
    return boxes, offsets[:-1]


@internal_kernel
def tabulate_boxes(boxes: RecordArray, poles: RecordArray, columns: NDArray[np.float32]) -> None:
    """Fill columns [x_m, y_m or age_s, box], which have LANE_COUNT spare elements."""
    for index, box in enumerate(boxes):
        columns[0, index], columns[1, index] = box.position_m.real, box.position_m.imag
        columns[2, index] = box.age_s + poles[box.pole_row].latency_s


@internal_kernel
def find_near_boxes(
    columns: NDArray[np.float32],
    limits: tuple[int, int],
    slot: Record,
    elapsed_s: float,
    radius_m: float,
    out: NDArray[np.int64],
) -> int:
    """Write the indices within limits whose boxes may be within radius_m of slot; count them."""
    count, size = 0, columns.shape[1]
    for start in range(limits[0], limits[1], LANE_COUNT):
        interval_s = elapsed_s - load_vector(columns, 2 * size + start)
        x_m = slot.state[X] - load_vector(columns, start) + interval_s * slot.state[VX]
        y_m = slot.state[Y] - load_vector(columns, size + start) + interval_s * slot.state[VY]
        is_near = x_m**2 + y_m**2 < (radius_m + _ROUNDING_MARGIN_M) ** 2
        lanes = pack_mask(is_near & (start + get_lane_indices() < limits[1]))
        while lanes:
            out[count], count, lanes = start + find_lowest_bit(lanes), count + 1, lanes & lanes - 1
    return count


@internal_kernel
def add_variance(box: Record, direction: complex, variance_m2: float) -> None:
    """Widen the box's covariance along a unit vector."""
    box.mean_m2 += variance_m2 / 2
    box.anisotropy_m2 += variance_m2 / 2 * direction * direction


@internal_kernel
def write_box(box: Record, xy_m: NDArray[np.float32], covariances: NDArray[np.float32]) -> None:
    """Store the box's position and covariance in its batch row, in the pole's axes."""
    row, inverse = box.batch_row, box.rotation.conjugate()
    position_m, anisotropy_m2 = (box.position_m - box.pole_m) * inverse, box.anisotropy_m2
    anisotropy_m2 *= inverse * inverse
    xy_m[row, 0], xy_m[row, 1] = position_m.real, position_m.imag
    covariances[row, XX] = box.mean_m2 + anisotropy_m2.real
    covariances[row, YY] = box.mean_m2 - anisotropy_m2.real
    covariances[row, XY] = anisotropy_m2.imag


@internal_kernel
def is_vehicle_slot(slot: Record) -> bool:
    """Return whether the slot may be a real motor vehicle or cyclist."""
    estimate = slot.estimate
    return bool(
        slot.is_active and estimate.class_index <= CYCLIST and estimate.existence > _MIN_EXISTENCE
    )


@internal_kernel
def get_velocity(slot: Record) -> complex:
    """Return the slot's velocity in m/s."""
    return complex(slot.state[VX], slot.state[VY])


@internal_kernel
def predict_centre(slot: Record, elapsed_s: float) -> complex:
    """Return the slot's position in metres, elapsed_s after its state."""
    return complex(slot.state[X], slot.state[Y]) + elapsed_s * get_velocity(slot)


@internal_kernel
def get_size(slot: Record) -> complex:
    """Return the slot's length + i width in metres."""
    return complex(slot.estimate.length_m, slot.estimate.width_m)
