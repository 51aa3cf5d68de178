"""Derives from a scenario what the checks must know about its faults."""

import math
from itertools import combinations

from audit.history import History, PoleFault
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import BaseEvent, DegradePoles, NodeEvent, Scenario, SkewClock

# Service must have resumed this long after the end of a multiple fault, process start included.
RECOVERY_S = 4


def get_period_s(event: BaseEvent) -> tuple[float, float]:
    return event.at_s, event.at_s + (math.inf if event.duration_s is None else event.duration_s)


def get_failure_domain(scenario: Scenario, node: int | str) -> int | str:
    """Return a value that is equal for nodes that never hold the same sector."""
    has_zone = scenario.cluster.zones > 1 and isinstance(node, int)
    return scenario.cluster.get_zone(node) if has_zone else node


def list_outages_s(scenario: Scenario) -> list[tuple[float, float]]:
    """Return the periods in which two replicas of a sector may be faulty or recovering.

    A degraded link is not a node fault, so it exempts no frame from the deadline.
    """
    faults = [
        (get_failure_domain(scenario, event.node), *get_period_s(event))
        for event in scenario.events
        if isinstance(event, NodeEvent | SkewClock) and event.node is not None
    ]
    overlaps = [
        (max(first[1], second[1]), min(first[2], second[2]))
        for first, second in combinations(faults, 2)
        if first[0] != second[0]
    ]
    return [(start_s, end_s + RECOVERY_S) for start_s, end_s in overlaps if start_s < end_s]


def add_schedule(history: History, scenario: Scenario, shift_s: float) -> None:
    """Copy the faults of scenario into history. shift_s converts at_s to history's elapsed time."""
    history.outages_s = [(a + shift_s, b + shift_s) for a, b in list_outages_s(scenario)]
    history.has_slow_sensors = (scenario.sensors.frame_rate_hz or 10) < 10
    for event in scenario.events:
        if isinstance(event, DegradePoles):
            start_s, end_s = get_period_s(event)
            fault = PoleFault(event.mode, start_s + shift_s, end_s + shift_s)
            for pole in select_poles(scenario, event).nonzero()[0].tolist():
                history.pole_faults[pole].append(fault)
