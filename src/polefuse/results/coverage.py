"""The vocabulary in which a result states what it does not know."""

from enum import IntEnum
from typing import Final

# West, south, east and north, in metres from the intersection's centre.
Rectangle = tuple[int, int, int, int]
# The unobserved area of a result that may lack objects anywhere. No result reaches beyond it.
WHOLE_AREA_M: Final[Rectangle] = (-250, -250, 250, 250)
# The bits of a rectangle's user mask. Cyclists count as vehicles.
VEHICLE_BIT, PEDESTRIAN_BIT = 1, 2
ALL_USERS_MASK: Final = VEHICLE_BIT | PEDESTRIAN_BIT
# Also in a user mask: the rectangle is unobserved only in that no traffic has been seen there yet.
PROVISIONAL_BIT: Final = 4


class SurveyStatus(IntEnum):
    """How far traffic has verified the poses and latencies of an intersection's poles.

    The JSON form is the name in lower case. Stored outcomes hold the values: only append members.
    """

    UNVERIFIED = 0  # some pole has not agreed with another, so its objects may be misplaced
    RELATIVE = 1  # each pole agrees with another; an error that they share is unobservable


class ImpairmentReason(IntEnum):
    """Why a result lacks or doubts a pole. The JSON form is the name in lower case.

    Stored outcomes hold the numeric values: only append members.
    """

    SILENT = 0  # it does not answer its grants, or is not connected
    BLIND = 1  # it reports that it cannot see
    PARTLY_BLIND = 2  # one of its sensors has failed
    EXCLUDED = 3  # its tokens are not fused
    DOUBTFUL = 4  # its tokens are fused, but its pose or latency may be wrong
    TRUNCATED = 5  # its tokens or its grants do not hold all of its objects
    RECOVERING = 6  # its objects are still being confirmed after a gap or an impairment
    OUT_OF_RANGE = 7  # its tokens cannot encode the far side of the intersection
