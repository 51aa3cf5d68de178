"""One frame's objects, hazards and fused tokens for a whole sector, one array per field.

The rows of intersection row i are offsets[i]:offsets[i + 1] in every table.
"""

from enum import IntEnum
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

# Stored outcomes hold the numeric values of both enumerations: only append members.


class AbstainReason(IntEnum):
    """Why a frame has no result. The JSON form is the name in lower case."""

    NONE = 0
    NO_EVIDENCE = 1  # no upload of the intersection's own poles within the evidence window
    FAILOVER = 2  # a standby decided the frame without enough tokens
    OVERLOAD = 3  # the worker could not have fused the frame before its deadline
    OUTAGE = 4  # the replica group had no quorum during the frame


class HazardKind(IntEnum):
    """The geometry of a predicted collision. The JSON form is the name in lower case."""

    CROSSING = 0
    REAR_END = 1
    SIDESWIPE = 2
    HEAD_ON = 3
    PEDESTRIAN = 4
    CYCLIST = 5


UNKNOWN_EVIDENCE_AGE_MS: Final = -1
NO_DUPLICATE: Final = -1
NO_ALTERNATIVE_CLASS: Final = -1
# The stored resolution of a position's covariance.
SIGMA_STEP_CM: Final = 2
CORRELATION_STEP_COUNT: Final = 16
# The hazard score from which reports count an event as found.
DEFAULT_ALARM_THRESHOLD: Final = 0.5


class ObjectTable(NamedTuple):
    """Positions are metres east and north of the intersection's centre."""

    offsets: NDArray[np.int64]  # [intersection + 1]
    object_ids: NDArray[np.uint32]  # [object]
    class_indices: NDArray[np.uint8]  # [object], into CLASS_NAMES
    scores: NDArray[np.float32]  # [object] in [0, 1], stored in steps of 0.001
    position_xy_m: NDArray[np.float32]  # [object, 2]
    velocity_xy_m_s: NDArray[np.float32]  # [object, 2]
    heading_rad: NDArray[np.float32]  # [object], anticlockwise from east
    size_m: NDArray[np.float32]  # [object, 2]: length, width
    position_covariance_m2: NDArray[np.float32]  # [object, 3]: xx, xy, yy
    # [object], the ID of an object that may be the same road user, or NO_DUPLICATE. It is stored
    # only if the same result lists that object.
    duplicate_ids: NDArray[np.int64]
    # [object], a class that it may have instead or may hide, or NO_ALTERNATIVE_CLASS.
    alternative_class_indices: NDArray[np.int8]


class HazardTable(NamedTuple):
    """Both members of a hazard are objects of the same intersection's result."""

    offsets: NDArray[np.int64]  # [intersection + 1]
    object_ids: NDArray[np.uint32]  # [hazard, 2]
    kinds: NDArray[np.uint8]  # [hazard], HazardKind
    scores: NDArray[np.float32]  # [hazard] in [0, 1], stored in steps of 0.001
    time_to_collision_s: NDArray[np.float32]  # [hazard]
    is_alarm: NDArray[np.bool_]  # [hazard]


class TokenTable(NamedTuple):
    """The tokens that each result fused, sorted by pole ID and index within a result.

    A result lists every fused token of its own poles, and the tokens of other poles that were
    assigned to one of its objects.
    """

    offsets: NDArray[np.int64]  # [intersection + 1]
    pole_ids: NDArray[np.int64]  # [token]
    indices: NDArray[np.uint8]  # [token]
    rates: NDArray[np.uint16]  # [token], bytes


class ImpairmentTable(NamedTuple):
    """The own poles that each result lacks or doubts."""

    offsets: NDArray[np.int64]  # [intersection + 1]
    pole_ids: NDArray[np.int64]  # [impairment]
    reasons: NDArray[np.uint8]  # [impairment], ImpairmentReason


class AreaTable(NamedTuple):
    """The part of each intersection in which its result may lack objects."""

    offsets: NDArray[np.int64]  # [intersection + 1]
    rectangles_m: NDArray[np.int16]  # [rectangle, 4]: west, south, east, north, from the centre
    user_masks: NDArray[np.uint8]  # [rectangle], the users whom it may hide: see coverage.py


class SectorOutcome(NamedTuple):
    """Every intersection's result or abstain. It does not name its frame."""

    model_hash: str  # hexadecimal
    phase_ns: int
    intersection_ids: NDArray[np.int64]  # [intersection]
    abstain_reasons: NDArray[np.uint8]  # [intersection], AbstainReason
    evidence_age_ms: NDArray[np.int64]  # [intersection], or UNKNOWN_EVIDENCE_AGE_MS
    objects: ObjectTable
    hazards: HazardTable
    tokens: TokenTable
    # [intersection], a fault may hide objects: in its unobserved rectangles, or else anywhere.
    is_incomplete: NDArray[np.bool_]
    impairments: ImpairmentTable
    unobserved: AreaTable
    survey_statuses: NDArray[np.uint8]  # [intersection], SurveyStatus
