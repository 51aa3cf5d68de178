"""Everything that the adapter does for one controller, as a state machine without I/O."""

import functools
import math
from collections.abc import Callable
from typing import Final, NamedTuple

from polefuse.adapters.controller_file import ControllerSettings, Group
from polefuse.adapters.controller_lease import HEARTBEAT_INTERVAL_S, ControllerLease
from polefuse.adapters.detector_writer import DetectorWriter
from polefuse.adapters.detectors import DetectorBank
from polefuse.adapters.object_ids import PHASES_PER_GROUP
from polefuse.adapters.priority.buses import BusTracker
from polefuse.adapters.priority.requests import PriorityRequester
from polefuse.adapters.priority.schedule import ScheduleAdherence
from polefuse.adapters.signal_log.phases import POLL_INTERVAL_S, PhasePoller, RedIntervals
from polefuse.adapters.signal_log.queues import QueueMeter
from polefuse.adapters.signal_log.recorder import SignalRecorder
from polefuse.adapters.signal_log.records import Event, EventCode, QueueLength, Record
from polefuse.adapters.site_clock import compute_age_s
from polefuse.adapters.snmp_client import SnmpClient
from polefuse.config.geography import LocalProjection
from polefuse.maps.documents import MapContext
from polefuse.maps.geometry import Approach, DetectorZone, IntersectionMap
from polefuse.results.schema import DetectedObject, Result

_MAX_TIMER_S: Final = 0.1
# A process that has not run for longer may have been replaced meanwhile, and counts as new.
_MAX_STALL_S: Final = 0.5


class SessionOptions(NamedTuple):
    """Without adherence, every bus requests priority. Without report_record, nothing is logged.

    Of several sessions for one intersection, only one has records_signal, which also selects the
    phases, the red-light entries and the queues.
    """

    is_standby: bool = False
    adherence: ScheduleAdherence | None = None
    report_record: Callable[[Record], None] | None = None
    records_signal: bool = True


class ControllerSession:
    """now_s is a monotonic time, and unix_s the same instant by the site's clock.

    The caller sets client.addresses and passes datagrams to client. After each input, and at the
    time that it returns, it calls advance_time and sends client.datagrams.
    """

    def __init__(
        self,
        settings: ControllerSettings,
        options: SessionOptions,
        first_request_id: int,
        now_s: float,
    ) -> None:
        self.settings, self._options = settings, options
        self.client, self.lease = (
            SnmpClient(settings.community, first_request_id),
            ControllerLease(now_s),
        )
        self.bank = DetectorBank(settings)
        self.resume_s = -math.inf  # until which another process drives the controller
        self.release_s = -math.inf  # when a running primary last reported no lease
        self._writer = DetectorWriter(self.bank, self.client, self.lease)
        self._recorder: SignalRecorder | None = None
        if options.report_record:
            self._recorder = SignalRecorder(self.bank, options.report_record, now_s)
        self._pollers: dict[int, PhasePoller] = {}  # by group
        self.buses: BusTracker | None = None
        if settings.priority:
            self.buses = BusTracker(
                settings.priority, self._find_lateness_s if options.adherence else None, now_s
            )
        self._requesters: dict[int, PriorityRequester] = {}  # by strategy
        self._swept_lease_s: float | None = None  # the start of the lease that has had sweeps
        self._advanced_s = now_s
        self._projection, self._queues = LocalProjection(0, 0), QueueMeter(IntersectionMap(), 0)
        self._newest: tuple[Result, float, float] | None = None  # with unix_s and now_s
        self._unix_s, self._has_map = 0.0, False
        self._set_groups({1})

    @property
    def needs_map(self) -> bool:
        return bool(self.settings.zones is None or self.buses or self._recorder)

    @property
    def has_heartbeat(self) -> bool:
        """Without groups or a map, this process must leave the controller to the other one."""
        return self._writer.has_groups or self._has_map

    @property
    def has_stopped(self) -> bool:
        """Whether the controller has accepted everything that begin_stop requires."""
        return self._writer.has_stopped and all(item.is_idle for item in self._requesters.values())

    @property
    def refused_groups(self) -> set[Group]:
        """The detector groups whose calls the controller does not accept."""
        return self._writer.refused_groups

    @property
    def request_count(self) -> int:
        """How many priority requests this process has at the controller."""
        return sum(item.is_requesting for item in self._requesters.values())

    def list_refusals(self) -> list[str]:
        """Return the controller's current errors for polls and priority requests."""
        refusals = [item.refusal for item in self._pollers.values()]
        refusals += [item.refusal for item in self._requesters.values()]
        return list(dict.fromkeys(filter(None, refusals)))

    def get_remaining_lease_s(self, now_s: float) -> float:
        """Return for how long the controller counts as driven by this process."""
        return max(self.lease.end_s - now_s, 0) if now_s >= self.resume_s else 0

    def list_fail_safe_zones(self, now_s: float) -> list[DetectorZone]:
        """Return the zones that must call, because no recent result has observed them."""
        return [self.bank.zones[index] for index in self.bank.list_fail_safe_zones(now_s)]

    def measure_queues(self, unix_s: float) -> list[QueueLength]:
        """Return the present queues, or none without a recent result."""
        if self._newest and compute_age_s(self._newest[0], unix_s) < self.settings.fail_safe_s:
            return list(self._queues.measure_queues(self._newest[0]))
        return []

    def set_map(self, geometry: IntersectionMap, context: MapContext) -> None:
        """Use geometry from now on."""
        self._projection = LocalProjection(context.latitude, context.longitude)
        self._has_map = True
        self.bank.set_map(geometry, context.range_m)
        if self._newest:  # A new zone would otherwise place a fail-safe call.
            self.bank.add_result(*self._newest)
        if self._options.records_signal:
            self._queues = QueueMeter(geometry, context.range_m)
            self._set_groups({(phase - 1) // PHASES_PER_GROUP + 1 for phase in geometry.phases})
            if self._recorder:
                self._recorder.set_map(geometry, self._queues)
        if self.buses and (settings := self.settings.priority):
            self.buses.set_map(geometry)
            # The requester of a strategy that has left the map stays, to withdraw its request.
            for strategy in sorted(self.buses.strategies - self._requesters.keys()):
                report_change = functools.partial(self._record_priority, strategy)
                self._requesters[strategy] = PriorityRequester(
                    settings, strategy, self.client, self._options.is_standby, report_change
                )
                self._swept_lease_s = None

    def add_result(self, result: Result, unix_s: float, now_s: float) -> None:
        """Handle the next result or abstain of the intersection."""
        self._unix_s = unix_s
        self.bank.add_result(result, unix_s, now_s)
        if result.status == "result":
            self._newest = result, unix_s, now_s
            if self.buses and math.isfinite(age_s := compute_age_s(result, unix_s)):
                self.buses.add_result(result, now_s - age_s)
        if self._recorder:
            self._recorder.add_result(result)

    def begin_stop(self) -> None:
        """Call all detectors and withdraw all requests."""
        self._writer.is_stopping = True

    def advance_time(self, unix_s: float, now_s: float) -> float:
        """Queue the datagrams that are due, and return the monotonic time of the next call."""
        self._unix_s, due_s, is_suspended = unix_s, now_s + _MAX_TIMER_S, now_s < self.resume_s
        if now_s - self._advanced_s > _MAX_STALL_S:
            if self.buses:
                self.buses.begin_startup(now_s)
            if self._recorder:
                self._recorder.begin_startup(now_s)
            self._discard_requests()
        self._advanced_s = now_s
        if self._recorder:
            was_paused, self._recorder.is_paused = self._recorder.is_paused, is_suspended
            if was_paused and not is_suspended and now_s < self.release_s + _MAX_STALL_S:
                self._recorder.record_restoration(unix_s)
            self._recorder.record_faults(now_s, unix_s)
        if is_suspended:
            self.lease.restart_timeout(now_s)
            self._writer.skip_writes(now_s)
            self._discard_requests()
            return min(due_s, self.resume_s)
        if not self.client.addresses:
            return due_s
        if has_groups := self._writer.has_groups:
            due_s = min(due_s, self._writer.send_write(now_s))
        is_recording = self._recorder is not None and self._options.records_signal
        is_heartbeat = not has_groups and self._has_map
        for poller in self._pollers.values() if is_recording or is_heartbeat else ():
            interval_s = POLL_INTERVAL_S if is_recording else HEARTBEAT_INTERVAL_S
            due_s = min(due_s, poller.send_poll(interval_s, is_heartbeat, now_s, unix_s))
        if self.buses:
            self._request_priority(self.buses, unix_s, now_s)
        return due_s

    def _discard_requests(self) -> None:
        for requester in self._requesters.values():
            requester.discard_state()
        self._swept_lease_s = None

    def _request_priority(self, buses: BusTracker, unix_s: float, now_s: float) -> None:
        demands = {} if self._writer.is_stopping else buses.list_demands(now_s)
        if is_new_lease := self._swept_lease_s != self.lease.start_s:
            self._swept_lease_s = self.lease.start_s
        for strategy, requester in self._requesters.items():
            if is_new_lease:
                requester.schedule_sweeps(now_s)
            if not self._writer.is_stopping and buses.is_demand_unknown(strategy, now_s):
                requester.postpone_sweeps(now_s)
            requester.send_message(demands.get(strategy), self.lease.round_trip_s, now_s, unix_s)

    def _set_groups(self, groups: set[int]) -> None:
        reds = self._recorder.reds if self._recorder else RedIntervals()
        self._pollers = {
            group: self._pollers.get(group)
            or PhasePoller(group, self.client, self.lease, reds, self._record_event)
            for group in sorted({1, *groups})
        }

    def _record_event(self, event: Event) -> None:
        if self._recorder and self._options.records_signal:
            self._recorder.add_records([event])

    def _record_priority(self, strategy: int, is_requesting: bool) -> None:
        code = EventCode.PRIORITY_CHECK_IN if is_requesting else EventCode.PRIORITY_CHECK_OUT
        if self._recorder:
            self._recorder.add_records([Event(self._unix_s, code, strategy)])

    def _find_lateness_s(self, approach: Approach, item: DetectedObject) -> float | None:
        assert self._options.adherence is not None
        position = self._projection.unproject_position(item.x_m, item.y_m)
        return self._options.adherence.find_lateness_s(
            *position, approach.heading_rad, self._unix_s
        )
