"""The value of a token: the accuracy that it is expected to add to its slot.

The unit is the accuracy that one correctly published car adds in one frame. A slot has a loss L
and a scale s for each of four aspects. Tokens that bring information J about an aspect leave
L / (1 + s J) of its loss, like the variance of a Kalman filter, so each further token gains less.
"""

from typing import Any, Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel

Record: TypeAlias = Any
Records: TypeAlias = NDArray[Any]

# The aspects: position along and across the motion, speed, and class, size and heading.
ASPECT_COUNT: Final = 4
ALONG, ACROSS, SPEED, APPEARANCE = range(ASPECT_COUNT)

# One per planned slot.
TARGET: Final = np.dtype(
    [
        ("losses", "f4", ASPECT_COUNT),
        ("scales", "f4", ASPECT_COUNT),
        ("information", "f4", ASPECT_COUNT),  # expected from the tokens granted so far
        ("direction", "c8"),  # unit vector of the motion
        ("variances_m2", "f4", 2),  # of the predicted position, ALONG and ACROSS
        ("slot", "i8"),
    ],
    align=True,
)

# One per tracked token whose slot is a target.
CANDIDATE: Final = np.dtype(
    [
        ("information", "f4", ASPECT_COUNT),
        ("target", "i4"),
        ("detection_probability", "f4"),
        # Given detection. It is an upper bound before the grant, since gains only fall.
        ("gain", "f4"),
        ("token_index", "i2"),
        ("rate_index", "i2"),  # or NOT_GRANTED
    ],
    align=True,
)
NOT_GRANTED: Final = -1


@internal_kernel
def compute_gain(target: Record, candidate: Record) -> float:
    """Return the loss that the candidate's token removes from target if it arrives."""
    gain, one = np.float32(0), np.float32(1)
    for aspect in range(ASPECT_COUNT):
        present = one + target["scales"][aspect] * target["information"][aspect]
        added = target["scales"][aspect] * candidate["information"][aspect]
        gain += target["losses"][aspect] * added / (present * (present + added))
    return float(gain)


@internal_kernel
def add_information(target: Record, candidate: Record, weight: float) -> None:
    """Count the candidate's token, which is sent and arrives with probability weight."""
    factor = np.float32(weight * candidate["detection_probability"])
    for aspect in range(ASPECT_COUNT):
        target["information"][aspect] += factor * candidate["information"][aspect]
