"""The stand-in for a learned feature encoder. The service must not import it."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import allocate_aligned, load_vector, store_vector
from polefuse.simd.blocks import allocate_rows
from polefuse.simd.vectors import IS_VECTOR_ONE_REGISTER, LANE_COUNT
from polefuse.simulation.world.objects import RecordArray
from polefuse.simulation.world.random_numbers import derive_key, fill_normal
from polefuse.simulation.world.sensors.candidates import SOUND_LOCATION_RANGE_M
from polefuse.simulation.world.sensors.token_indices import NO_CANDIDATE

TOKEN_WIDTH = 128
_TOKENS_PER_KEY = 640
# The sums of this many tokens and vectors fill eight registers.
_TILE_TOKEN_COUNT = 4
_TILE_VECTOR_COUNT = 2 if IS_VECTOR_ONE_REGISTER else 1
_TILE_SUM_COUNT = _TILE_TOKEN_COUNT * _TILE_VECTOR_COUNT

_X, _Y, _HEADING_SINE, _HEADING_COSINE, _RADIAL_SPEED, _BEARING_SINE, _BEARING_COSINE = range(7)
_OBJECTNESS, _HAS_CAMERA, _HAS_RADAR, _HAS_MICROPHONE, _FIRST_CLASS = range(7, 12)
FIRST_SIZE_FIELD = _FIRST_CLASS + CLASS_COUNT
FIELD_COUNT = FIRST_SIZE_FIELD + 3
_LOG_LENGTH, _LOG_WIDTH, _HAS_SIZE = range(FIRST_SIZE_FIELD, FIELD_COUNT)

# Measured on the default scenario with seed 1,000,000: the mean of each field where it is present,
# and the standard deviation over all used tokens after centring, with zeros where it is absent.
_FIELD_STATISTICS = (
    (21.44, 22.45),  # x
    (0.0, 23.47),  # y
    (0.0, 0.47),  # heading sine
    (0.0, 0.47),  # heading cosine
    (0.0, 2.46),  # radial speed
    (0.0, 0.37),  # bearing sine
    (0.17, 0.35),  # bearing cosine
    (0.7, 0.92),  # objectness
    (0.44, 0.5),  # camera flag
    (0.41, 0.49),  # radar flag
    (0.27, 0.44),  # microphone flag
    (0.62, 1.44),  # car
    (0.25, 1.17),  # truck
    (0.27, 1.15),  # bus
    (0.09, 1.08),  # cyclist
    (0.38, 1.31),  # pedestrian
    # The same with sensors.profile = "field". The flag is not centred, so that it is 0 if absent.
    (0.73, 0.75),  # logarithm of length
    (0.12, 0.43),  # logarithm of width
    (0.0, 0.5),  # size flag
)
_FIELD_MEANS, _FIELD_SIGMAS = np.array(_FIELD_STATISTICS, np.float32).T.copy()

# The weights belong to the encoder, so no scenario seed changes them.
_WEIGHT_KEY = 20_260_128


class _NoiseSigmas(NamedTuple):
    """The standard deviations of the encoder's random inputs."""

    appearance: np.float32
    unused: np.float32


@kernel
def _write_fields(candidates: RecordArray, fields: NDArray[np.float32]) -> None:
    for row in range(len(candidates)):
        candidate = candidates[row]
        if candidate.has_microphone:
            fields[row, _BEARING_SINE] = candidate.y_m / SOUND_LOCATION_RANGE_M
            fields[row, _BEARING_COSINE] = candidate.x_m / SOUND_LOCATION_RANGE_M
        else:
            fields[row, _X], fields[row, _Y] = candidate.x_m, candidate.y_m
            fields[row, _OBJECTNESS] = candidate.objectness_evidence
        if candidate.has_camera:
            fields[row, _HEADING_SINE] = math.sin(candidate.heading_rad)
            fields[row, _HEADING_COSINE] = math.cos(candidate.heading_rad)
        if candidate.has_size:
            fields[row, _LOG_LENGTH] = math.log(candidate.length_m)
            fields[row, _LOG_WIDTH] = math.log(candidate.width_m)
            fields[row, _HAS_SIZE] = 1
        if candidate.has_radar:
            fields[row, _RADIAL_SPEED] = candidate.radial_speed_m_s
        fields[row, _HAS_CAMERA] = candidate.has_camera
        fields[row, _HAS_RADAR] = candidate.has_radar
        fields[row, _HAS_MICROPHONE] = candidate.has_microphone
        for index in range(CLASS_COUNT):
            fields[row, _FIRST_CLASS + index] = candidate.class_evidence[index]


def standardize_fields(candidates: RecordArray) -> NDArray[np.float32]:
    """Return the [candidate, FIELD_COUNT] standardized measurements, with 0 for an absent one."""
    fields = np.tile(_FIELD_MEANS, (len(candidates), 1))
    _write_fields(candidates, fields)
    fields -= _FIELD_MEANS
    fields /= _FIELD_SIGMAS
    return fields


@internal_kernel
def _fill_input(
    values: NDArray[np.float32],
    fields: NDArray[np.float32],
    row: int,
    key: int,
    sigmas: _NoiseSigmas,
) -> None:
    fill_normal(key, values)
    sigma = sigmas.unused if row == NO_CANDIDATE else sigmas.appearance
    for start in range(0, TOKEN_WIDTH, LANE_COUNT):
        store_vector(values, start, load_vector(values, start) * sigma)
    if row != NO_CANDIDATE:
        for index in range(FIELD_COUNT):
            values[index] = fields[row, index]


@internal_kernel
def _multiply_tile(
    inputs: NDArray[np.float32], weights: NDArray[np.float32], outputs: NDArray[np.float32]
) -> None:
    """Write inputs @ weights to outputs, for _TILE_TOKEN_COUNT tokens. All three are flat."""
    for column in range(0, TOKEN_WIDTH, _TILE_VECTOR_COUNT * LANE_COUNT):
        sums = allocate_rows(_TILE_SUM_COUNT)
        for index in range(TOKEN_WIDTH):
            for vector in range(_TILE_VECTOR_COUNT):
                factors = load_vector(weights, index * TOKEN_WIDTH + column + vector * LANE_COUNT)
                for token in range(_TILE_TOKEN_COUNT):
                    value = inputs[token * TOKEN_WIDTH + index]
                    sums[token * _TILE_VECTOR_COUNT + vector] += factors * value
        for token in range(_TILE_TOKEN_COUNT):
            for vector in range(_TILE_VECTOR_COUNT):
                start = token * TOKEN_WIDTH + column + vector * LANE_COUNT
                store_vector(outputs, start, sums[token * _TILE_VECTOR_COUNT + vector])


@kernel
def round_to_float16(values: NDArray[np.float32], bits: NDArray[np.uint16]) -> None:
    """Write the float16 encodings of values, which must be below 65,520 in magnitude.

    This loop vectorizes. NumPy's own cast gives the same bits but takes 2 ms per sector-frame.
    """
    for index in range(len(values)):
        magnitude = np.float32(abs(values[index]))
        word = np.float32(values[index]).view(np.int32)
        # Subtract the difference of the exponent biases and round 13 bits away, ties to even.
        normal = ((word & 0x7FFFFFFF) - (112 << 23) + 0xFFF + ((word >> 13) & 1)) >> 13
        subnormal = np.int32(np.rint(magnitude * np.float32(2**24)))
        bits[index] = ((word >> 16) & 0x8000) | (subnormal if magnitude < 2.0**-14 else normal)


@kernel
def _encode_tokens(
    fields: NDArray[np.float32],
    candidate_indices: NDArray[np.int64],
    weights: NDArray[np.float32],
    sigmas: _NoiseSigmas,
    key: int,
    token_bits: NDArray[np.uint16],
) -> None:
    inputs = np.empty(_TILE_TOKEN_COUNT * TOKEN_WIDTH, np.float32)
    outputs = np.empty(_TILE_TOKEN_COUNT * TOKEN_WIDTH, np.float32)
    for start in range(0, len(candidate_indices), _TILE_TOKEN_COUNT):
        count = min(_TILE_TOKEN_COUNT, len(candidate_indices) - start)
        offset = start % _TOKENS_PER_KEY
        for token in range(count):
            token_key = derive_key(derive_key(key, start - offset), offset + token)
            values = inputs[token * TOKEN_WIDTH : (token + 1) * TOKEN_WIDTH]
            _fill_input(values, fields, candidate_indices[start + token], token_key, sigmas)
        _multiply_tile(inputs, weights, outputs)
        round_to_float16(outputs[: count * TOKEN_WIDTH], token_bits[start * TOKEN_WIDTH :])


class StandInEncoder:
    """Mixes measurement fields and random appearance values with an orthogonal matrix."""

    def __init__(self, measures_size: bool = False) -> None:
        # Each field that the sensors measure has variance 1, and appearance holds as much in total.
        # An unused token is isotropic noise with the total variance of a used one.
        field_variance = FIELD_COUNT if measures_size else FIRST_SIZE_FIELD
        self._sigmas = _NoiseSigmas(
            appearance=np.float32(math.sqrt(field_variance / (TOKEN_WIDTH - FIELD_COUNT))),
            unused=np.float32(math.sqrt(2 * field_variance / TOKEN_WIDTH)),
        )
        values = np.empty(TOKEN_WIDTH * TOKEN_WIDTH, np.float32)
        fill_normal(_WEIGHT_KEY, values)
        orthogonal, triangular = np.linalg.qr(values.astype(np.float64).reshape(TOKEN_WIDTH, -1))
        # The signs make the factorization unique, whichever LAPACK computes it.
        self._weights = allocate_aligned(orthogonal.size, np.float32)
        self._weights[:] = (orthogonal * np.sign(triangular.diagonal())).ravel()

    def __call__(
        self, fields: NDArray[np.float32], candidate_indices: NDArray[np.int64], key: int
    ) -> NDArray[np.float16]:
        """Return [token, TOKEN_WIDTH] tokens for the rows of fields in candidate_indices."""
        tokens = np.empty((len(candidate_indices), TOKEN_WIDTH), np.float16)
        _encode_tokens(
            fields,
            candidate_indices,
            self._weights,
            self._sigmas,
            key,
            tokens.ravel().view(np.uint16),
        )
        return tokens
