"""The NTCIP objects of a simulated controller. Priority strategy N serves phase N."""

import math
from collections.abc import Iterable
from typing import Final

from polefuse.adapters import object_ids, snmp
from polefuse.adapters.controller_file import Group, locate_detector
from polefuse.adapters.object_ids import PHASES_PER_GROUP, PhaseColumn
from polefuse.adapters.snmp import NO_SUCH_NAME, ObjectId, Value
from polefuse.maps.geometry import DetectorZone
from polefuse.simulation.signals.priority_server import MESSAGE_LENGTHS, PriorityServer
from polefuse.simulation.signals.timing import ActuatedSignal, TimingPlan

_DETECTOR_GROUP_COUNT: Final = 8
_PHASE_GROUPS: Final = (1, 2)
_BACKUP_TIME_S: Final = 3.0
_ACTUATION_GROUPS: Final[dict[ObjectId, Group]] = {
    (*object_ids.ACTUATION_COLUMNS[kind], group): (kind, group)
    for kind in ("vehicle", "pedestrian")
    for group in range(1, _DETECTOR_GROUP_COUNT + 1)
}
_STATUS_OBJECTS: Final = {
    column.get_object_id(group): (column, group)
    for column in PhaseColumn
    for group in _PHASE_GROUPS
}


class SimulatedController:
    """The detector of each of zones calls that zone's phase. Times are Unix times."""

    def __init__(
        self, plan: TimingPlan, zones: Iterable[DetectorZone], community: str, unix_s: float
    ) -> None:
        self.signal, self.priority = ActuatedSignal(plan, unix_s), PriorityServer()
        self.bits: dict[Group, int] = {}
        self._community, self._written_s = community.encode(), -math.inf
        self._pulses: dict[Group, int] = {}  # the bits that were set since the last advance_time
        self._detectors = [
            (*locate_detector(zone.kind, zone.properties.detector), zone.phase)
            for zone in zones
            if zone.phase
        ]

    def advance_time(self, unix_s: float) -> None:
        """Call this every 0.1 s."""
        if unix_s - self._written_s > _BACKUP_TIME_S:
            self.bits = {}
        self.priority.expire_rows(unix_s)
        phases: dict[str, list[int]] = {"vehicle": [], "pedestrian": []}
        for group, mask, phase in self._detectors:
            if mask & (self.bits.get(group, 0) | self._pulses.get(group, 0)):
                phases[group[0]].append(phase)
        self._pulses = {}
        requests = {row.strategy: row.arrival_s for row in self.priority.rows if row.is_open}
        self.signal.advance_time(phases["vehicle"], phases["pedestrian"], requests, unix_s)

    def answer_datagram(self, data: bytes, unix_s: float) -> bytes | None:
        """Return the response to a valid SNMPv1 GetRequest or SetRequest with the community."""
        try:
            request = snmp.parse_message(data)
            values = request.decode_bindings()
        except ValueError:
            return None
        is_set = request.pdu_type == snmp.SET_REQUEST
        if request.community != self._community or not (
            is_set or request.pdu_type == snmp.GET_REQUEST
        ):
            return None
        response = request._replace(pdu_type=snmp.GET_RESPONSE, error="", error_index=0)
        present = {key: self.get_value(key) for key in values}
        for index, key in enumerate(values, 1):
            if present[key] is None and not (is_set and key in MESSAGE_LENGTHS):
                return snmp.encode_message(response._replace(error=NO_SUCH_NAME, error_index=index))
        if not is_set:
            response = response._replace(encoded_bindings=snmp.encode_bindings(present))
        for index, (key, value) in enumerate(values.items() if is_set else (), 1):
            if error := self.set_value(key, value, unix_s):
                return snmp.encode_message(response._replace(error=error, error_index=index))
        return snmp.encode_message(response)

    def get_value(self, object_id: ObjectId) -> Value:
        """Return the value of a readable object."""
        plan = self.signal.plan
        if object_id == object_ids.PRIORITY_STATUS_BUFFER:
            return self.priority.status_buffer
        if object_id in _STATUS_OBJECTS:
            column, group = _STATUS_OBJECTS[object_id]
            mask = sum(1 << phase - 1 for phase in self.signal.list_phases()[column])
            return mask >> PHASES_PER_GROUP * (group - 1) & 0xFF
        if object_id in _ACTUATION_GROUPS:
            return self.bits.get(_ACTUATION_GROUPS[object_id], 0)
        if object_id[:-1] == object_ids.PHASE_RING_COLUMN:
            return plan.find_ring(object_id[-1])
        return self.signal.ring_status if object_id[:-1] == object_ids.RING_STATUS_COLUMN else None

    def set_value(self, object_id: ObjectId, value: Value, unix_s: float) -> str:
        """Return the SNMP error of setting an object, or an empty string."""
        if object_id in MESSAGE_LENGTHS and isinstance(value, bytes):
            return self.priority.apply_message(object_id, value, unix_s)
        if (group := _ACTUATION_GROUPS.get(object_id)) is None and object_id not in MESSAGE_LENGTHS:
            return NO_SUCH_NAME
        if group is None or not isinstance(value, int) or not 0 <= value <= 0xFF:
            return "badValue"
        self.bits[group], self._written_s = value, unix_s
        self._pulses[group] = self._pulses.get(group, 0) | value
        return ""
