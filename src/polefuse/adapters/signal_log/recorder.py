"""Everything that the adapter records for one controller. It performs no I/O."""

import math
from collections.abc import Callable, Iterable
from typing import Final

from polefuse.adapters.detectors import DetectorBank, GroupBits
from polefuse.adapters.signal_log.detector_events import ACTUATION_CODES, FAULT_CODES, EdgeDetector
from polefuse.adapters.signal_log.phases import RedIntervals
from polefuse.adapters.signal_log.queues import QueueMeter
from polefuse.adapters.signal_log.records import Record
from polefuse.adapters.signal_log.red_light import RedLightMonitor
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.maps.geometry import IntersectionMap
from polefuse.results.schema import Result

_QUEUE_INTERVAL_FRAMES: Final = 5 * FRAMES_PER_SECOND
# The fail-safe calls before the first result are no fault, unless they last longer.
_MAX_STARTUP_S: Final = 2.0


class SignalRecorder:
    """Passes records to report_record, unless is_paused. It follows the results in either case."""

    def __init__(
        self, bank: DetectorBank, report_record: Callable[[Record], None], now_s: float
    ) -> None:
        self.is_paused, self.reds = False, RedIntervals()
        self._bank, self._report_record, self._start_s = bank, report_record, now_s
        self._actuations, self._faults = EdgeDetector(ACTUATION_CODES), EdgeDetector(FAULT_CODES)
        self._fault_bits: GroupBits = {}
        self._stale_bits: GroupBits = {}  # occupied ever since their fail-safe call began
        self.set_map(IntersectionMap(), QueueMeter(IntersectionMap(), 0))

    def set_map(self, geometry: IntersectionMap, queues: QueueMeter) -> None:
        """Measure the approaches of geometry."""
        self._red_lights, self._queues = RedLightMonitor(geometry, self.reds), queues

    def add_result(self, result: Result) -> None:
        """Record what follows from result, which the bank has already received."""
        self._record_actuations(result.capture_time_ms / 1000)
        if not self.is_paused:
            self.add_records(self._red_lights.add_result(result))
            # The offset spreads the work of many controllers over the frames.
            if (result.frame + result.intersection) % _QUEUE_INTERVAL_FRAMES == 0:
                self.add_records(self._queues.measure_queues(result))

    def begin_startup(self, now_s: float) -> None:
        """Count the present fail-safe calls as those before a first result."""
        self._start_s = now_s

    def record_restoration(self, unix_s: float) -> None:
        """End the faults that a process without results has logged, and resume the actuations."""
        self._actuations.set_bits({})
        self._record_actuations(unix_s)
        self._faults.set_bits(self._bank.get_fail_safe_bits(math.inf))
        self.add_records(self._faults.list_events(self._fault_bits, unix_s))

    def record_faults(self, now_s: float, unix_s: float) -> None:
        """Record the detectors that have begun or ceased to call for lack of results."""
        if now_s - self._start_s <= _MAX_STARTUP_S:
            return
        previous, self._fault_bits = self._fault_bits, self._bank.get_fail_safe_bits(now_s)
        if self._fault_bits != previous:
            self._stale_bits = {
                key: bits & (self._stale_bits.get(key, 0) | ~previous.get(key, 0))
                for key, bits in self._fault_bits.items()
            }
            self._record_actuations(unix_s)
            self.add_records(self._faults.list_events(self._fault_bits, unix_s))

    def _record_actuations(self, time_s: float) -> None:
        """A fault ends an actuation, because the atspm package ignores faults."""
        occupied = self._bank.get_occupied_bits()
        stale = {key: bits & self._stale_bits.get(key, 0) for key, bits in occupied.items()}
        self._stale_bits, actuated = stale, {key: occupied[key] & ~stale[key] for key in stale}
        self.add_records(self._actuations.list_events(actuated, time_s))

    def add_records(self, records: Iterable[Record]) -> None:
        """Report records, unless is_paused."""
        for record in records:
            if not self.is_paused:
                self._report_record(record)
