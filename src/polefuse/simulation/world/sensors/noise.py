"""Time-correlated noise: one unit-variance AR(1) process per candidate and channel."""

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import Record, RecordArray
from polefuse.simulation.world.random_numbers import NORMALS_PER_KEY, derive_key, fill_normal

_SENSOR_NOISE_DTYPE = np.dtype(
    [
        ("detection", np.float32),
        ("range", np.float32),
        ("bearing", np.float32),
        ("objectness", np.float32),
        ("classes", np.float32, CLASS_COUNT),
    ]
)
# A microphone candidate uses the radar's channels.
NOISE_DTYPE = np.dtype(
    [
        ("camera", _SENSOR_NOISE_DTYPE),
        ("radar", _SENSOR_NOISE_DTYPE),
        ("heading", np.float32),
        ("radial_speed", np.float32),
        ("salience", np.float32),
        ("length", np.float32),
        ("centre_along", np.float32),
        ("centre_across", np.float32),
        ("width", np.float32),
        ("padding", np.float32, 3),
    ]
)
CHANNEL_COUNT = NOISE_DTYPE.itemsize // np.dtype(np.float32).itemsize
assert CHANNEL_COUNT % NORMALS_PER_KEY == 0

_CORRELATION_TIME_S = 0.5
_CENTRE_CORRELATION_TIME_S = 5.0
# The candidates of one source share this much of their variance, and all of the centre error.
_SHARED_VARIANCE = 0.75
# The index, within a frame key, of the first candidate's own noise. The shared noise lies below.
_FIRST_PART_INDEX = 24
assert CHANNEL_COUNT // NORMALS_PER_KEY <= _FIRST_PART_INDEX


def _tabulate_channels(value: float, centre_value: float) -> NDArray[np.float32]:
    channels = np.full(CHANNEL_COUNT, value, np.float32)
    named_channels: RecordArray = channels.view(NOISE_DTYPE)
    named_channels["centre_along"] = named_channels["centre_across"] = centre_value
    return channels


_RETENTIONS = np.exp(
    -FRAME_PERIOD_S / _tabulate_channels(_CORRELATION_TIME_S, _CENTRE_CORRELATION_TIME_S)
)
_INNOVATION_WEIGHTS = np.sqrt(1 - _RETENTIONS**2)
_SHARED_WEIGHTS = np.sqrt(_tabulate_channels(_SHARED_VARIANCE, 1.0))
_OWN_WEIGHTS = np.sqrt(1 - _SHARED_WEIGHTS**2)


@internal_kernel
def derive_frame_key(pole: Record, source: Record, step: int) -> int:
    """Return the key of the random numbers of one source in one frame."""
    return derive_key(derive_key(pole.key, source.key), step)


@kernel
def advance_noise(
    noise: NDArray[np.float32],
    sources: RecordArray,
    previous_noise: NDArray[np.float32],
    previous_sources: RecordArray,
    poles: RecordArray,
    step: int,
) -> None:
    """Fill noise [candidate, channel]. A new source starts from the stationary distribution."""
    shared, own = np.empty(CHANNEL_COUNT, np.float32), np.empty(CHANNEL_COUNT, np.float32)
    row, previous_index, previous_row = 0, 0, 0
    for source in sources:
        continued_count = 0
        while previous_index < len(previous_sources):
            previous = previous_sources[previous_index]
            order = previous.pole_row - source.pole_row or previous.key - source.key
            if order >= 0:
                continued_count = previous.candidate_count if order == 0 else 0
                break
            previous_index += 1
            previous_row += previous.candidate_count
        key = derive_frame_key(poles[source.pole_row], source, step)
        fill_normal(key, shared)
        for part in range(source.candidate_count):
            if source.candidate_count > 1:
                fill_normal(derive_key(key, _FIRST_PART_INDEX + part), own)
            for channel in range(CHANNEL_COUNT):
                value = shared[channel]
                if source.candidate_count > 1:
                    value = _SHARED_WEIGHTS[channel] * value + _OWN_WEIGHTS[channel] * own[channel]
                if part < continued_count:
                    value *= _INNOVATION_WEIGHTS[channel]
                    value += _RETENTIONS[channel] * previous_noise[previous_row + part, channel]
                noise[row, channel] = value
            row += 1
