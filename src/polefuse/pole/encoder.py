"""The interface between a pole's sensors and its agent."""

from enum import Enum, auto
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray


class EncodedFrame(NamedTuple):
    """One view of one pole: a token per candidate, in any order."""

    tokens: NDArray[np.float16]  # [TOKENS_PER_POLE, token_width]
    salience: NDArray[np.float32]  # [TOKENS_PER_POLE] in [0, 1]; 0 marks an unused token
    location_xy_m: NDArray[np.float32]  # [TOKENS_PER_POLE, 2], coarse, pole-local
    # When the sensors took the view, as time.time_ns() on the pole. None: the frame's capture time.
    capture_ns: int | None = None
    is_truncated: bool = False  # likely objects were left out, because all tokens are in use


class NoView(Enum):
    """What an encoder returns instead of an EncodedFrame."""

    BLIND = auto()  # the sensors cannot see, which is different from seeing an empty road
    NO_NEW_IMAGE = auto()  # the previous view is still the newest


EncoderOutput = EncodedFrame | NoView


class Encoder(Protocol):
    """Turns a pole's sensor data into feature tokens.

    If it also has a method set_bundle, that is called with each ModelBundle that the pole adopts.
    """

    def encode_frame(self, frame: int) -> EncoderOutput:
        """Return the newest view at the capture time of frame."""
        ...
