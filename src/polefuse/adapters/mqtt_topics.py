"""The messages by which an MQTT consumer follows one intersection. It performs no I/O."""

import math
from typing import Final, NamedTuple

import msgspec

from polefuse.adapters.ambiguity import select_objects
from polefuse.adapters.sdsm import MAX_OBJECT_COUNT, MessageFormat, SdsmEncoder
from polefuse.config.topology import Centre
from polefuse.results.coverage import WHOLE_AREA_M
from polefuse.results.schema import Result, UnobservedArea

_MAX_RESULT_AGE_S: Final = 1.0
UNAVAILABLE: Final = "unavailable"


class Message(NamedTuple):
    """A state is retained, and has QoS 1."""

    topic: str
    payload: bytes | str
    is_state: bool = True


class IntersectionTopics:
    """Returns messages in an order in which the topics never claim more than has been sent."""

    def __init__(self, prefix: str, min_score: float, message_format: MessageFormat) -> None:
        self._prefix, self._min_score = prefix, min_score
        self._encoder = SdsmEncoder(min_score, message_format)
        self._status, self._coverage = UNAVAILABLE, b""
        self._valid_until_s = math.inf

    def convert_result(
        self, result: Result, centre: Centre, age_s: float, monotonic_s: float
    ) -> list[Message]:
        """Return the messages for a result or an abstain that was captured age_s ago."""
        if age_s >= _MAX_RESULT_AGE_S:
            return self.mark_unavailable()
        self._valid_until_s = monotonic_s + _MAX_RESULT_AGE_S - age_s
        objects = []
        if message := self._encoder.build_message(result, centre):
            objects.append(Message(f"{self._prefix}/sdsm", msgspec.json.encode(message), False))
        if result.status != "result":
            return self._set_status(result.status)
        area, is_incomplete = result.get_unobserved_area(), result.is_incomplete
        if len(select_objects(result, self._min_score)) > MAX_OBJECT_COUNT:
            area, is_incomplete = UnobservedArea([WHOLE_AREA_M], [WHOLE_AREA_M]), True
        coverage = {"impaired_poles": result.impaired_poles or [], "unobserved_area_m": area}
        if is_incomplete:
            return self._set_coverage(coverage) + self._set_status("incomplete") + objects
        return objects + self._set_coverage(coverage) + self._set_status("result")

    def expire_status(self, monotonic_s: float) -> list[Message]:
        """Return the messages that withdraw the status, if the newest result is too old by now."""
        return self.mark_unavailable() if monotonic_s >= self._valid_until_s else []

    def mark_unavailable(self) -> list[Message]:
        """Return the messages that say that the bridge has no current outcome."""
        return self._set_status(UNAVAILABLE)

    def _set_status(self, status: str) -> list[Message]:
        previous, self._status = self._status, status
        return [Message(f"{self._prefix}/status", status)] if status != previous else []

    def _set_coverage(self, coverage: object) -> list[Message]:
        previous, self._coverage = self._coverage, msgspec.json.encode(coverage)
        message = Message(f"{self._prefix}/coverage", self._coverage)
        return [message] if self._coverage != previous else []
