"""The rows of the log. Times are Unix times by the site's clock."""

from enum import IntEnum
from typing import NamedTuple


class EventCode(IntEnum):
    """The codes of the Indiana enumeration of high-resolution controller events."""

    PHASE_ON = 0
    BEGIN_GREEN = 1
    GAP_OUT = 4
    MAX_OUT = 5
    FORCE_OFF = 6
    END_GREEN = 7
    BEGIN_YELLOW = 8
    END_YELLOW = 9
    BEGIN_RED_CLEARANCE = 10
    END_RED_CLEARANCE = 11
    PHASE_INACTIVE = 12
    BEGIN_WALK = 21
    BEGIN_PEDESTRIAN_CLEARANCE = 22
    BEGIN_DONT_WALK = 23
    PHASE_CALL_REGISTERED = 43
    PHASE_CALL_DROPPED = 44
    PEDESTRIAN_CALL_REGISTERED = 45
    DETECTOR_OFF = 81
    DETECTOR_ON = 82
    DETECTOR_RESTORED = 83
    DETECTOR_FAULT = 84
    PEDESTRIAN_DETECTOR_OFF = 89
    PEDESTRIAN_DETECTOR_ON = 90
    PEDESTRIAN_DETECTOR_FAULT = 91
    PEDESTRIAN_DETECTOR_RESTORED = 92
    PRIORITY_CHECK_IN = 112
    PRIORITY_CHECK_OUT = 115


class Event(NamedTuple):
    """parameter is a phase, a detector or a strategy."""

    time_s: float
    code: EventCode
    parameter: int


class RedLightEntry(NamedTuple):
    """The front of a vehicle has crossed the stop line red_s after the start of red."""

    time_s: float
    frame: int
    object_id: int
    class_name: str
    leg: str
    lane: str
    movement: str  # empty if the vehicle was lost before that was clear
    phase: int
    red_s: float
    speed_m_s: float


class QueueLength(NamedTuple):
    """length_m is None if it is unknown, and a lower bound with is_truncated."""

    time_s: float
    leg: str
    lane: str
    length_m: float | None
    vehicle_count: int | None
    is_truncated: bool


Record = Event | RedLightEntry | QueueLength
