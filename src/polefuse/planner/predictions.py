"""The five bytes in which a hint describes one slot to a pole.

Every hint byte is replicated, fsynced and sent twice, so the fields are only as precise as the
pole's matching needs: see journal/planner-cpu.md.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Records

# Bit widths from the lowest bit: x, y, the exponent of their unit, radial speed, variance, the root
# of the camera priority's excess over the priority, and the camera priority, by which codes sort.
_WIDTHS: Final = (9, 9, 3, 7, 3, 3, 6)
_X, _Y, _EXPONENT, _SPEED, _VARIANCE, _EXCESS, _CAMERA = range(len(_WIDTHS))
_SHIFTS: Final = tuple(sum(_WIDTHS[:field]) for field in range(len(_WIDTHS)))
_MAX_CODES: Final = tuple(2**width - 1 for width in _WIDTHS)
PREDICTION_BYTES: Final = sum(_WIDTHS) // 8

_MIN_PRIORITY: Final = 40
_PRIORITY_STEP: Final = 3
_MIN_VARIANCE_M2: Final = 0.01
_VARIANCE_FACTOR: Final = 2.5
_SPEED_UNIT_M_S: Final = 0.5
_MIN_DISTANCE_UNIT_M: Final = 0.04


class Prediction(NamedTuple):
    """A slot at the capture time of the granted frame, in pole-local coordinates."""

    x_m: float
    y_m: float
    radial_speed_m_s: float  # positive away from the pole
    variance_m2: float  # per axis
    priority: int  # of this pole's token for the slot, given all other grants
    camera_priority: int  # the same if the token includes a camera view


PREDICTION: Final = np.dtype(list(Prediction.__annotations__.items()))


@internal_kernel
def _encode_field(field: int, value: float) -> int:
    return int(min(value + 0.5, _MAX_CODES[field]) if value > 0 else 0) << _SHIFTS[field]


@internal_kernel
def _encode_signed_field(field: int, value: float) -> int:
    return _encode_field(field, value + _MAX_CODES[field] // 2)


@internal_kernel
def _decode_field(field: int, bits: int) -> int:
    return int(bits >> _SHIFTS[field] & _MAX_CODES[field])


@internal_kernel
def _decode_signed_field(field: int, bits: int) -> int:
    return int(_decode_field(field, bits) - _MAX_CODES[field] // 2)


@kernel
def encode_prediction(prediction: Prediction) -> int:
    """Return the PREDICTION_BYTES of prediction as a little-endian number. Values saturate."""
    extent_m, exponent = max(abs(prediction.x_m), abs(prediction.y_m)), 0
    for code in range(_MAX_CODES[_EXPONENT]):
        exponent += extent_m > _MIN_DISTANCE_UNIT_M * (_MAX_CODES[_X] // 2 << code)
    variance_code, bound_m2 = 0, _MIN_VARIANCE_M2 * math.sqrt(_VARIANCE_FACTOR)
    for _ in range(_MAX_CODES[_VARIANCE]):
        variance_code += prediction.variance_m2 > bound_m2
        bound_m2 *= _VARIANCE_FACTOR
    unit_m = _MIN_DISTANCE_UNIT_M * (1 << exponent)
    return (
        _encode_field(_CAMERA, (prediction.camera_priority - _MIN_PRIORITY) / _PRIORITY_STEP)
        | _encode_field(_EXCESS, math.sqrt(prediction.camera_priority - prediction.priority))
        | _encode_field(_VARIANCE, float(variance_code))
        | _encode_signed_field(_SPEED, prediction.radial_speed_m_s / _SPEED_UNIT_M_S)
        | _encode_field(_EXPONENT, float(exponent))
        | _encode_signed_field(_X, prediction.x_m / unit_m)
        | _encode_signed_field(_Y, prediction.y_m / unit_m)
    )


@kernel
def decode_predictions(content: NDArray[np.uint8]) -> Records:
    """Return the PREDICTION of every PREDICTION_BYTES of content."""
    predictions = np.empty(len(content) // PREDICTION_BYTES, PREDICTION)
    for row, prediction in enumerate(predictions):
        bits = 0
        for byte in range(PREDICTION_BYTES):
            bits |= int(np.int64(content[row * PREDICTION_BYTES + byte])) << 8 * byte
        unit_m = _MIN_DISTANCE_UNIT_M * (1 << _decode_field(_EXPONENT, bits))
        prediction["x_m"] = unit_m * _decode_signed_field(_X, bits)
        prediction["y_m"] = unit_m * _decode_signed_field(_Y, bits)
        prediction["radial_speed_m_s"] = _SPEED_UNIT_M_S * _decode_signed_field(_SPEED, bits)
        prediction["variance_m2"] = _MIN_VARIANCE_M2 * _VARIANCE_FACTOR ** _decode_field(
            _VARIANCE, bits
        )
        prediction["camera_priority"] = _MIN_PRIORITY + _PRIORITY_STEP * _decode_field(
            _CAMERA, bits
        )
        prediction["priority"] = prediction["camera_priority"] - _decode_field(_EXCESS, bits) ** 2
    return predictions
