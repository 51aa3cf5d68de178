"""The objects of NTCIP 1202 and 1211 that the adapter uses. A column lacks its row's index."""

from enum import IntEnum
from typing import Final

from polefuse.adapters.snmp import ObjectId

_ASC: Final = (1, 3, 6, 1, 4, 1, 1206, 4, 2, 1)
_PRIORITY_MESSAGES: Final = (1, 3, 6, 1, 4, 1, 1206, 4, 2, 11, 2)

ACTUATION_COLUMNS: Final[dict[str, ObjectId]] = {
    "vehicle": (*_ASC, 2, 12, 1, 2),  # vehicleDetectorControlGroupActuation
    "pedestrian": (*_ASC, 2, 13, 1, 2),  # pedestrianDetectorControlGroupActuation
}
PHASE_RING_COLUMN: Final = (*_ASC, 1, 2, 1, 22)
RING_STATUS_COLUMN: Final = (*_ASC, 7, 6, 1, 1)
PHASES_PER_GROUP: Final = 8


class PhaseColumn(IntEnum):
    """The columns of phaseStatusGroupTable. Bit 0 of group g is phase 8g - 7."""

    REDS = 2
    YELLOWS = 3
    GREENS = 4
    PEDESTRIAN_CLEARS = 6
    WALKS = 7
    VEHICLE_CALLS = 8
    PEDESTRIAN_CALLS = 9
    PHASE_ONS = 10

    def get_object_id(self, group: int) -> ObjectId:
        """Return this column's object for group."""
        return (*_ASC, 1, 4, 1, self.value, group)


class Termination(IntEnum):
    """The bits of ringStatus that say why a green has ended."""

    GAP_OUT = 1 << 3
    MAX_OUT = 1 << 4
    FORCE_OFF = 1 << 5


# By version: prgPriorityRequest and prgPriorityUpdate, and the two with the suffix Absolute.
PRIORITY_REQUEST: Final = {1: (*_PRIORITY_MESSAGES, 1, 0), 2: (*_PRIORITY_MESSAGES, 8, 0)}
PRIORITY_UPDATE: Final = {1: (*_PRIORITY_MESSAGES, 2, 0), 2: (*_PRIORITY_MESSAGES, 9, 0)}
PRIORITY_STATUS_CONTROL: Final = (*_PRIORITY_MESSAGES, 3, 0)
PRIORITY_STATUS_BUFFER: Final = (*_PRIORITY_MESSAGES, 4, 0)
PRIORITY_CANCEL: Final = (*_PRIORITY_MESSAGES, 5, 0)
PRIORITY_CLEAR: Final = (*_PRIORITY_MESSAGES, 6, 0)
