"""The interface between a pole's sensors and its agent."""

from collections.abc import Mapping
from enum import Enum, auto
from typing import Final, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from polefuse.wire.field_of_view import FieldOfView

DEFAULT_SENSOR: Final = "camera"
MAX_SENSORS_PER_POLE: Final = 8


class EncodedFrame(NamedTuple):
    """One view of one pole: a token per candidate, in any order."""

    tokens: NDArray[np.float16]  # [TOKENS_PER_POLE, token_width]
    salience: NDArray[np.float32]  # [TOKENS_PER_POLE] in [0, 1]; 0 marks an unused token
    location_xy_m: NDArray[np.float32]  # [TOKENS_PER_POLE, 2], coarse, pole-local
    # When the sensors took the view, as time.time_ns() on the pole. None: the frame's capture time.
    capture_ns: int | None = None
    is_truncated: bool = False  # likely objects were left out, because all tokens are in use
    is_clock_unknown: bool = False  # capture_ns may be from a correct clock instead of the pole's
    field_of_view_m: FieldOfView | None = None  # None: the service learns it from traffic


class NoView(Enum):
    """What an encoder returns instead of an EncodedFrame."""

    BLIND = auto()  # the sensors cannot see, which is different from seeing an empty road
    NO_NEW_IMAGE = auto()  # the previous view is still the newest
    UNUSED = auto()  # the sensor is out of service on purpose, so results are complete without it


SensorOutput = EncodedFrame | NoView
# A mapping is by sensor name, and a sensor that it omits has no new image. Outside a mapping, an
# EncodedFrame belongs to DEFAULT_SENSOR, and a NoView applies to every sensor.
EncoderOutput = SensorOutput | Mapping[str, SensorOutput]


def shift_capture_times(output: EncoderOutput, offset_ns: int) -> EncoderOutput:
    """Return output with offset_ns added to each capture_ns that it states."""

    def shift_view(view: SensorOutput) -> SensorOutput:
        if isinstance(view, NoView) or view.capture_ns is None:
            return view
        return view._replace(capture_ns=view.capture_ns + offset_ns)

    if isinstance(output, EncodedFrame | NoView):
        return shift_view(output)
    return {sensor: shift_view(view) for sensor, view in output.items()}


class ServiceState(NamedTuple):
    """What the agent has learned from the service."""

    wall_error_ns: int = 0  # the pole's wall time minus the service's
    pose: tuple[float, float, float] | None = None  # latitude, longitude and compass heading


class Encoder(Protocol):
    """Turns a pole's sensor data into feature tokens.

    If it also has a method set_bundle, that is called with each ModelBundle that the pole adopts.
    Likewise, set_service_state is called with a ServiceState before each encode_frame.
    """

    def encode_frame(self, frame: int) -> EncoderOutput:
        """Return the newest view at the capture time of frame."""
        ...
