"""SUMO, the simulated controllers and their adapters, with results from a cluster or the truth."""

import contextlib
import math
from collections import Counter
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from polefuse.adapters.controller_file import ControllerSettings, PrioritySettings
from polefuse.adapters.controller_session import ControllerSession, SessionOptions
from polefuse.adapters.object_ids import PhaseColumn
from polefuse.constants import (
    CLASS_NAMES,
    FRAME_PERIOD_NS,
    FRAME_PERIOD_S,
    MILLISECOND_NS,
    SECOND_NS,
)
from polefuse.maps.documents import MapContext
from polefuse.maps.published_area import outline_approaches
from polefuse.replication.interface import Decision
from polefuse.results.rendering import render_results
from polefuse.results.schema import DetectedObject, Result, parse_result
from polefuse.simulation.corridor.cluster import CorridorCluster
from polefuse.simulation.corridor.fixed_plan import FixedPlan
from polefuse.simulation.corridor.network import Corridor, build_signal_map
from polefuse.simulation.corridor.traffic import Delays, SignalState, SumoTraffic
from polefuse.simulation.faults import FaultSchedule
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.scheduler import Scheduler
from polefuse.simulation.signals.controller import SimulatedController
from polefuse.simulation.signals.timing import TimingPlan
from polefuse.simulation.world.objects import RecordArray

# A zone of 18 m already holds the call between vehicles, so the passage time is short.
_PASSAGE_S: Final = 0.5
_COMMUNITY: Final = "private"
_ADDRESS: Final = "cabinet"
_ONE_WAY_NS: Final = 5 * MILLISECOND_NS


class LoopOutcome(NamedTuple):
    """counts has the results and abstains that the adapters got, and their priority requests."""

    delays: Delays
    counts: dict[str, int]


class Control(NamedTuple):
    """The controllers keep the cycle of plan. The adapters see the vehicles within range_m."""

    plan: FixedPlan
    has_priority: bool
    range_m: float


class _Cabinet:
    """One controller and its adapter, which exchange SNMP datagrams on scheduler."""

    def __init__(
        self, session: ControllerSession, timing: TimingPlan, scheduler: Scheduler
    ) -> None:
        self._session, self._scheduler, self._timer_ns = session, scheduler, 0
        self.controller = SimulatedController(timing, session.bank.zones, _COMMUNITY, self._now_s)
        session.client.addresses = [_ADDRESS]
        self._advance_session()

    @property
    def _now_s(self) -> float:
        return self._scheduler.now_ns / SECOND_NS

    def advance_controller(self) -> SignalState:
        self.controller.advance_time(self._now_s)
        phases = self.controller.signal.list_phases()
        return SignalState(phases[PhaseColumn.GREENS], phases[PhaseColumn.YELLOWS])

    def add_result(self, result: Result) -> None:
        self._session.add_result(result, self._now_s, self._now_s)
        self._advance_session()

    def _advance_session(self) -> None:
        scheduler, datagrams = self._scheduler, self._session.client.datagrams
        due_s = self._session.advance_time(self._now_s, self._now_s)
        self._timer_ns = max(math.ceil(due_s * SECOND_NS), scheduler.now_ns + MILLISECOND_NS)
        scheduler.call_at(self._timer_ns, self._handle_timer, self._timer_ns)
        for data, _ in datagrams:
            scheduler.call_at(scheduler.now_ns + _ONE_WAY_NS, self._answer_request, data)
        datagrams.clear()

    def _handle_timer(self, timer_ns: int) -> None:
        if timer_ns == self._timer_ns:
            self._advance_session()

    def _answer_request(self, data: bytes) -> None:
        if response := self.controller.answer_datagram(data, self._now_s):
            self._scheduler.call_at(
                self._scheduler.now_ns + _ONE_WAY_NS, self._receive_response, response
            )

    def _receive_response(self, data: bytes) -> None:
        self._session.client.receive_datagram(data, _ADDRESS, self._now_s)
        self._advance_session()


class _SignalLoop:
    """Each step shows the controllers' states in SUMO, and moves its vehicles."""

    def __init__(self, corridor: Corridor, traffic: SumoTraffic) -> None:
        self.counts, self._corridor, self._traffic = Counter[str](), corridor, traffic
        self._cabinets: list[_Cabinet] = []
        self._step = 0

    def start_cabinets(self, scheduler: Scheduler, control: Control, start_s: float) -> None:
        """start_s is the time of the first step."""
        plan, has_priority, range_m = control
        geometry = build_signal_map(self._corridor, range_m)
        priority = PrioritySettings() if has_priority else None
        for key in range(self._corridor.signal_count):
            # The sensors face every zone but declare no fields, and a run starts without coverage.
            settings = ControllerSettings(
                key, _ADDRESS, _COMMUNITY, no_activity_s=300, priority=priority
            )
            session = ControllerSession(settings, SessionOptions(), 0, scheduler.now_ns / SECOND_NS)
            session.set_map(geometry, MapContext(key, "", 0, 0, range_m, 1, ""))
            timing = TimingPlan(
                passage_s=_PASSAGE_S, coordination=plan.get_coordination(key, start_s)
            )
            self._cabinets.append(_Cabinet(session, timing, scheduler))

    def advance_traffic(self) -> list[RecordArray]:
        self._step += 1
        self._traffic.set_signals([cabinet.advance_controller() for cabinet in self._cabinets])
        self._traffic.advance_to(self._step * FRAME_PERIOD_S)
        return self._traffic.list_objects()

    def add_result(self, result: Result) -> None:
        self.counts[result.status] += 1
        self._cabinets[result.intersection].add_result(result)

    def finish_run(self) -> LoopOutcome:
        count = sum(cabinet.controller.priority.request_count for cabinet in self._cabinets)
        return LoopOutcome(self._traffic.finish_run(), {**self.counts, "priority_request": count})


def _list_true_objects(objects: RecordArray, range_m: float) -> Iterator[DetectedObject]:
    for row in objects[np.hypot(objects["x_m"], objects["y_m"]) <= range_m].tolist():
        key, kind, x_m, y_m, heading_rad, *velocity_m_s, length_m, width_m, _ = row
        vx_m_s, vy_m_s = velocity_m_s
        shape = heading_rad, length_m, width_m, (0.0, 0.0, 0.0)
        yield DetectedObject(key, CLASS_NAMES[kind], 1.0, x_m, y_m, vx_m_s, vy_m_s, *shape)


def run_ideal_detectors(corridor: Corridor, seed: int, control: Control) -> LoopOutcome:
    """Give the adapters the true vehicles within range_m, without error or latency."""
    with contextlib.closing(SumoTraffic(corridor, seed)) as traffic:
        scheduler, loop = Scheduler(0), _SignalLoop(corridor, traffic)
        loop.start_cabinets(scheduler, control, 0)
        for frame in range(round(corridor.duration_s / FRAME_PERIOD_S)):
            scheduler.run_until(frame * FRAME_PERIOD_NS)
            capture_ms = scheduler.now_ns // MILLISECOND_NS
            for key, rows in enumerate(loop.advance_traffic()):
                objects = list(_list_true_objects(rows, control.range_m))
                loop.add_result(
                    Result(key, frame, capture_ms, "result", None, 0, objects, [], [], "")
                )
        return loop.finish_run()


def run_cluster(corridor: Corridor, scenario: Scenario, control: Control) -> LoopOutcome:
    """Give the adapters the results of three nodes, which get the poles' uploads by radio."""
    polygons = [item.polygon for item in build_signal_map(corridor).approaches]
    with contextlib.closing(SumoTraffic(corridor, scenario.seed)) as traffic:
        loop = _SignalLoop(corridor, traffic)

        def receive_decision(decision: Decision) -> None:
            for text in render_results(decision.outcome, decision.frame).values():
                loop.add_result(parse_result(text))

        rings = outline_approaches(polygons)
        cluster = CorridorCluster(scenario, rings, loop.advance_traffic, receive_decision)
        start_ns, faults = cluster.context.start_ns, FaultSchedule(scenario, cluster.shard)
        loop.start_cabinets(cluster.scheduler, control, start_ns / SECOND_NS)
        for offset_ns in faults.list_offsets_ns():
            cluster.run_until(start_ns + offset_ns)
            faults.apply_next_step()
        cluster.run_until(start_ns + corridor.duration_s * SECOND_NS)
        return loop.finish_run()
