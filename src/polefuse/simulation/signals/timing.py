"""An actuated signal with two rings, whose stages each run one phase of either ring."""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from enum import Enum

from polefuse.adapters.object_ids import PhaseColumn, Termination
from polefuse.simulation.signals.coordinator import Coordination, Coordinator, PriorityLimits


@dataclass(frozen=True)
class TimingPlan:
    """stages lists the phases of each stage, by ring. The signal rests in green without calls."""

    stages: tuple[tuple[int, ...], ...] = ((2, 6), (4, 8))
    min_green_s: float = 8.0
    max_green_s: float = 25.0
    passage_s: float = 2.0
    yellow_s: float = 3.5
    red_clearance_s: float = 1.5
    walk_s: float = 4.0
    pedestrian_clearance_s: float = 7.0
    max_priority_extension_s: float = 15.0
    coordination: Coordination | None = None  # for two stages; it replaces max_green_s
    priority_limits: PriorityLimits = field(default_factory=PriorityLimits)  # with coordination

    @property
    def clearance_s(self) -> float:
        return self.yellow_s + self.red_clearance_s

    def find_ring(self, phase: int) -> int:
        """Return the ring of phase, or 0 if the plan lacks it."""
        return next((stage.index(phase) + 1 for stage in self.stages if phase in stage), 0)


class Interval(Enum):
    """The values are the coded statuses of NTCIP 1202's ringStatus."""

    GREEN = 1
    YELLOW = 4
    RED_CLEARANCE = 5


class ActuatedSignal:
    """A priority request extends its phase's green, or ends another one after its minimum.

    With coordination, a Coordinator limits both.
    """

    def __init__(self, plan: TimingPlan, now_s: float) -> None:
        self.plan, self.stage_index, self.interval = plan, 0, Interval.GREEN
        self.termination: Termination | None = None
        self._start_s = self._now_s = self._actuation_s = now_s  # _start_s is that of interval
        self._conflict_s = math.inf  # when another stage was first called during this green
        self._vehicle_calls, self._pedestrian_calls = set[int](), set[int]()
        self._walking_phases: set[int] = set()
        self._coordinator = plan.coordination and Coordinator(
            plan.coordination, plan.priority_limits, plan.min_green_s, plan.clearance_s, now_s
        )

    @property
    def phases(self) -> tuple[int, ...]:
        """Those of the present stage."""
        return self.plan.stages[self.stage_index]

    @property
    def ring_status(self) -> int:
        return self.interval.value | (self.termination or 0)

    def advance_time(
        self,
        vehicle_phases: Collection[int],
        pedestrian_phases: Collection[int],
        arrivals_s: Mapping[int, float],
        now_s: float,
    ) -> None:
        """Move to now_s, with the phases whose detectors call, and the requests by phase."""
        self._now_s, plan, elapsed_s = now_s, self.plan, now_s - self._start_s
        self._vehicle_calls.update(filter(plan.find_ring, [*vehicle_phases, *arrivals_s]))
        self._vehicle_calls.update(plan.stages[0] if plan.coordination else ())
        self._pedestrian_calls.update(filter(plan.find_ring, pedestrian_phases))
        if self.interval is Interval.GREEN:
            if self._vehicle_calls.intersection(self.phases):
                self._actuation_s = now_s
            self._vehicle_calls.difference_update(self.phases)
            if termination := self._find_termination(arrivals_s):
                self.interval, self.termination, self._start_s = Interval.YELLOW, termination, now_s
        elif self.interval is Interval.YELLOW:
            if elapsed_s >= plan.yellow_s:
                self.interval, self._start_s = Interval.RED_CLEARANCE, now_s
        elif elapsed_s >= plan.red_clearance_s:
            self._start_next_stage(arrivals_s)

    def list_phases(self) -> Mapping[PhaseColumn, Collection[int]]:
        """Return the phases whose bit is set in each column."""
        plan, elapsed_s = self.plan, self._now_s - self._start_s
        greens = self.phases if self.interval is Interval.GREEN else ()
        yellows = self.phases if self.interval is Interval.YELLOW else ()
        is_crossing = bool(greens) and elapsed_s < plan.walk_s + plan.pedestrian_clearance_s
        crossing = self._walking_phases if is_crossing else set()
        return {
            PhaseColumn.REDS: {item for stage in plan.stages for item in stage}
            - {*greens, *yellows},
            PhaseColumn.YELLOWS: yellows,
            PhaseColumn.GREENS: greens,
            PhaseColumn.WALKS: crossing if elapsed_s < plan.walk_s else (),
            PhaseColumn.PEDESTRIAN_CLEARS: () if elapsed_s < plan.walk_s else crossing,
            PhaseColumn.VEHICLE_CALLS: self._vehicle_calls,
            PhaseColumn.PEDESTRIAN_CALLS: self._pedestrian_calls,
            PhaseColumn.PHASE_ONS: self.phases,
        }

    def _find_termination(self, arrivals_s: Mapping[int, float]) -> Termination | None:
        plan, now_s = self.plan, self._now_s
        if has_call := bool(self._vehicle_calls or self._pedestrian_calls):
            self._conflict_s = min(self._conflict_s, now_s)
        crossing_s = plan.walk_s + plan.pedestrian_clearance_s if self._walking_phases else 0
        if now_s - self._start_s < max(plan.min_green_s, crossing_s):
            return None
        if self._coordinator:
            return self._find_coordinated_termination(self._coordinator, arrivals_s, has_call)
        if not has_call:
            return None
        priority_phases = set(filter(plan.find_ring, arrivals_s))
        if priority_phases.intersection(self.phases):
            is_over = now_s - self._conflict_s >= plan.max_green_s + plan.max_priority_extension_s
            return Termination.MAX_OUT if is_over else None
        if priority_phases:
            return Termination.FORCE_OFF
        if now_s - self._actuation_s >= plan.passage_s:
            return Termination.GAP_OUT
        return Termination.MAX_OUT if now_s - self._conflict_s >= plan.max_green_s else None

    def _find_coordinated_termination(
        self, coordinator: Coordinator, arrivals_s: Mapping[int, float], has_call: bool
    ) -> Termination | None:
        """Only the first stage has priority."""
        times_s = [arrivals_s[phase] for phase in self.plan.stages[0] if phase in arrivals_s]
        if self.stage_index == 0:
            must_yield = coordinator.must_yield(times_s, has_call, self._now_s)
            return Termination.FORCE_OFF if must_yield else None
        if coordinator.must_force_off(times_s, self._start_s, self._now_s):
            termination = Termination.FORCE_OFF
        elif self._now_s - self._actuation_s >= self.plan.passage_s:
            termination = Termination.GAP_OUT
        else:
            return None
        coordinator.end_cycle()
        return termination

    def _start_next_stage(self, priority_phases: Collection[int]) -> None:
        stages, calls = self.plan.stages, self._vehicle_calls | self._pedestrian_calls
        indices = [(self.stage_index + step + 1) % len(stages) for step in range(len(stages))]
        # The present stage comes last, so that repeated requests cannot starve the others.
        self.stage_index = min(
            indices,
            key=lambda index: (
                calls.isdisjoint(stages[index]),
                index == self.stage_index,
                set(priority_phases).isdisjoint(stages[index]),
            ),
        )
        self._walking_phases = self._pedestrian_calls.intersection(self.phases)
        self._pedestrian_calls -= self._walking_phases
        self.interval, self.termination, self._conflict_s = Interval.GREEN, None, math.inf
        self._start_s = self._actuation_s = self._now_s
