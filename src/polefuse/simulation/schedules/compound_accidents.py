"""Seeded accidents that coincide with another accident or a site change, or leave no trace."""

from dataclasses import replace
from random import Random
from typing import Final

from polefuse.constants import REPLICA_COUNT, SECOND_NS
from polefuse.simulation.schedules.accidents import Accident, AccidentKind, draw_accident
from polefuse.simulation.schedules.schedule import (
    INITIAL_MEMBERS,
    Change,
    Fault,
    FaultKind,
    Schedule,
    draw_distance,
    draw_duration_ns,
)

_LOSING_KINDS: Final = (AccidentKind.UNMOUNTED, AccidentKind.FILE_COPY, AccidentKind.SNAPSHOT)


def _draw_nodes(rng: Random) -> list[int]:
    return rng.sample(INITIAL_MEMBERS, rng.choice((2, 3)))


def draw_mixed_kinds(rng: Random, seed: int) -> Accident:
    """Two or three nodes have different accidents."""
    nodes = _draw_nodes(rng)
    kinds = rng.sample(list(AccidentKind), len(nodes))
    # Only the host record keeps another history from confirming an empty disk as its member.
    needs_host_records = AccidentKind.FOREIGN_HISTORY in kinds or len(nodes) == REPLICA_COUNT
    keeps_host_records = needs_host_records or rng.random() < 0.5
    return draw_accident(rng, seed, dict(zip(nodes, kinds, strict=True)), keeps_host_records)


def draw_destroyed_node(rng: Random, seed: int) -> Accident:
    """A node is destroyed during an accident on one or both others, and is then replaced."""
    destroyed_node, *nodes = _draw_nodes(rng)
    kinds = dict.fromkeys(nodes, rng.choice(_LOSING_KINDS))
    accident = draw_accident(rng, seed, kinds, keeps_host_records=True)
    at_ns = rng.randrange(accident.starts[0].at_ns, accident.schedule.end_ns)
    members = tuple(node for node in range(REPLICA_COUNT + 1) if node != destroyed_node)
    schedule = replace(
        accident.schedule,
        faults=(*accident.schedule.faults, Fault(at_ns, 0, FaultKind.DESTROY, destroyed_node)),
        changes=(Change(at_ns + draw_duration_ns(rng, 100, 10_000), members, SECOND_NS),),
    )
    return replace(accident, schedule=schedule)


def draw_site_change(rng: Random, seed: int) -> Accident:
    """Up to three members are replaced, at any time from before the copies until the restore."""
    kinds = dict.fromkeys(_draw_nodes(rng), rng.choice(_LOSING_KINDS))
    accident = draw_accident(rng, seed, kinds, keeps_host_records=True)
    members = tuple(rng.sample(range(2 * REPLICA_COUNT), REPLICA_COUNT))
    change = Change(rng.randrange(3 * SECOND_NS, accident.schedule.end_ns), members, SECOND_NS)
    return replace(accident, schedule=replace(accident.schedule, changes=(change,)))


def draw_traceless_rollback(rng: Random, seed: int) -> Accident:
    """Whole machines return from unmarked snapshots, or disks return without host records."""
    kinds = dict.fromkeys(_draw_nodes(rng), AccidentKind.SNAPSHOT)
    if rng.random() < 0.5:
        kinds = dict.fromkeys(INITIAL_MEMBERS, AccidentKind.UNMOUNTED)
    return replace(draw_accident(rng, seed, kinds, keeps_host_records=False), is_traceless=True)


def draw_slow_clocks(rng: Random, seed: int) -> Accident:
    """A lagging node and one with a lost disk restart with slow clocks, cut off from the third."""
    lagging_node, losing_node, third_node = rng.sample(INITIAL_MEMBERS, REPLICA_COUNT)
    lag_ns, duration_ns = draw_duration_ns(rng, 1000, 8000), draw_duration_ns(rng, 2000, 8000)
    isolation_ns, step_ns = 3 * SECOND_NS, -draw_duration_ns(rng, 1000, 10_000)
    at_ns = isolation_ns + lag_ns
    start = Fault(at_ns, draw_duration_ns(rng, 10, 500), FaultKind.CRASH, losing_node)
    faults = (
        start,
        Fault(isolation_ns, lag_ns, FaultKind.ISOLATE, lagging_node),
        Fault(at_ns, draw_duration_ns(rng, 10, 500), FaultKind.CRASH, lagging_node),
        Fault(at_ns, duration_ns, FaultKind.ISOLATE, third_node),
        Fault(at_ns, duration_ns, FaultKind.SKEW_CLOCK, lagging_node, step_ns),
        Fault(at_ns, duration_ns, FaultKind.SKEW_CLOCK, losing_node, step_ns),
    )
    schedule = Schedule(seed, faults, is_single_fault=False)
    kinds = {losing_node: rng.choice((AccidentKind.UNMOUNTED, AccidentKind.FILE_COPY))}
    return Accident(schedule, kinds, (start,), (), {losing_node: isolation_ns}, False)


def draw_brief_replacement(rng: Random, seed: int) -> Accident:
    """Two nodes decide alone, and then run on empty disks for less than the time of one round."""
    lagging_node, *nodes = rng.sample(INITIAL_MEMBERS, REPLICA_COUNT)
    isolation_ns, lag_ns = 3 * SECOND_NS, draw_duration_ns(rng, 300, 4000)
    at_ns = isolation_ns + lag_ns
    starts = [Fault(at_ns, draw_duration_ns(rng, 1, 50), FaultKind.CRASH, node) for node in nodes]
    ends = [replace(item, at_ns=at_ns + draw_duration_ns(rng, 150, 1500)) for item in starts]
    faults = (*starts, *ends, Fault(isolation_ns, lag_ns, FaultKind.ISOLATE, lagging_node))
    schedule = Schedule(seed, faults, is_single_fault=False, loss_probability=0.1)
    kinds, times_ns = dict.fromkeys(nodes, AccidentKind.UNMOUNTED), dict.fromkeys(nodes, at_ns)
    return Accident(schedule, kinds, tuple(starts), tuple(ends), times_ns, False)


PATTERNS: Final = (
    draw_mixed_kinds,
    draw_destroyed_node,
    draw_site_change,
    draw_traceless_rollback,
    draw_slow_clocks,
    draw_brief_replacement,
)


def generate_compound_accident(seed: int) -> Accident:
    """Return an accident of one of PATTERNS. In half of them, messages are also reordered."""
    rng = Random(f"compound accident {seed}")
    accident = PATTERNS[seed % len(PATTERNS)](rng, seed)
    schedule = replace(accident.schedule, delay_probability=rng.choice((0.0, 0.2)))
    return replace(accident, schedule=draw_distance(schedule))
