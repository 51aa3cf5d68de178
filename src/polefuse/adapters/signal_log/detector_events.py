"""The events of the adapter's detectors. A fail-safe call is a fault, and no actuation."""

from collections.abc import Iterator
from typing import Final

from polefuse.adapters.detectors import GroupBits
from polefuse.adapters.signal_log.records import Event, EventCode

# By kind, the codes of a bit that falls and of one that rises.
ACTUATION_CODES: Final = {
    "vehicle": (EventCode.DETECTOR_OFF, EventCode.DETECTOR_ON),
    "pedestrian": (EventCode.PEDESTRIAN_DETECTOR_OFF, EventCode.PEDESTRIAN_DETECTOR_ON),
}
FAULT_CODES: Final = {
    "vehicle": (EventCode.DETECTOR_RESTORED, EventCode.DETECTOR_FAULT),
    "pedestrian": (EventCode.PEDESTRIAN_DETECTOR_RESTORED, EventCode.PEDESTRIAN_DETECTOR_FAULT),
}


class EdgeDetector:
    """Turns the changes of group bits into events with codes."""

    def __init__(self, codes: dict[str, tuple[EventCode, EventCode]]) -> None:
        self._codes = codes
        self._bits: GroupBits = {}

    def set_bits(self, bits: GroupBits) -> None:
        """Take bits as the state that has been logged."""
        self._bits = bits

    def list_events(self, bits: GroupBits, time_s: float) -> Iterator[Event]:
        """Yield the changes since the previous call."""
        previous, self._bits = self._bits, bits
        for key in sorted(previous.keys() | bits.keys()) if bits != previous else ():
            (kind, group), value = key, bits.get(key, 0)
            for bit in range(8):
                if (value ^ previous.get(key, 0)) >> bit & 1:
                    yield Event(time_s, self._codes[kind][value >> bit & 1], 8 * group - 7 + bit)
