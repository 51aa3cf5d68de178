"""Seeded scenarios for whole sector replicas with their poles, checked like any other run."""

from enum import Enum
from random import Random
from typing import Any, Final

from polefuse.constants import REPLICA_COUNT
from polefuse.evaluation.delivery_checks import NOT_REREAD_DESCRIPTION
from polefuse.evaluation.report import build_report
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import summarize_scenario

Table = dict[str, Any]

_DURATION_S: Final = 12
_LAST_EVENT_S: Final = 5
# The lower budgets bind for eight poles.
_BUDGETS_MBIT_S: Final = (0.03, 0.06, 0.12, 0.5, 20)
_DURATIONS_S: Final = (0.03, 0.12, 0.3, 0.7, 2)
_LOST_DISK_STATES: Final = ("stale", "empty", "corrupted")


class Severity(Enum):
    """Which nodes a scenario's faults hit."""

    ONE_NODE = "one_node"  # all promises hold
    ANY_NODES = "any_nodes"  # at most one disk loses data; results are late only while two fail
    ACCIDENT = "accident"  # several disks or clocks at once; lost disks may stop the sector


def draw_node_fault(random: Random) -> Table:
    """Return an event without its node and times."""
    partition: Table = {
        "kind": "partition_node",
        "from": random.choice(["peers", "poles", "all"]),
        "one_way": random.random() < 0.5,
    }
    disk = random.choice(["intact", "power_loss", "stale", "empty", "corrupted"])
    offset_ms = random.choice([-1, 1]) * random.choice([50, 120, 400, 3000])
    return random.choice(
        [
            partition,
            partition,
            {"kind": "pause_node"},
            {"kind": "pause_node"},
            {"kind": "fill_disk"},
            {"kind": "kill_node", "disk": disk},
            {"kind": "skew_clock", "offset_ms": offset_ms},
            {"kind": "stall_disk", "delay_ms": random.choice([20, 60, 120, 500])},
        ]
    )


def generate_scenario(seed: int) -> tuple[Table, Severity]:
    """Return the document of a scenario with node faults, pole faults and site changes."""
    random = Random(f"sector schedule {seed}")
    severity = list(Severity)[seed % len(Severity)]
    budget_mbit_s, events = _draw_site_changes(random)
    events += _draw_pole_faults(random) + _draw_node_faults(random, severity)
    for event in events:
        event.setdefault("at_s", round(random.uniform(0, _LAST_EVENT_S), 3))
    if any(event["kind"] == "add_intersections" for event in events) and random.random() < 0.5:
        change = random.choice(_list_other_changes(random, (budget_mbit_s, _BUDGETS_MBIT_S[-1])))
        events.append(change | {"at_s": round(random.uniform(0, _LAST_EVENT_S), 3)})
    has_spare = any(event["kind"] == "replace_node" for event in events)
    document = {
        "seed": seed,
        "duration_s": _DURATION_S,
        "site": {"intersections": 2, "budget_mbit_s": budget_mbit_s},
        "cluster": {"nodes": REPLICA_COUNT + has_spare, "workers_per_node": 1},
        "traffic": {"mean_objects": 10},
        "radio": {"loss": random.choice((0.05, 0.15, 0.3))},
        "events": events,
    }
    return document, severity


def generate_shard_scenario(seed: int) -> tuple[Table, Severity]:
    """Return generate_scenario(seed) for a shard. Changes and radio faults may hit one sector."""
    document, severity = generate_scenario(seed)
    random = Random(f"shard schedule {seed}")
    sector_count = random.choice((2, 3))
    # With an odd count, add_intersections adds a whole sector to the running shard.
    count = 2 * sector_count - random.randrange(2)
    document["site"] |= {"intersections": count, "intersections_per_sector": 2}
    document["cluster"]["sectors_per_shard"] = sector_count
    for event in document["events"]:
        if event["kind"] in ("set_budget", "set_radio") and random.random() < 0.75:
            event["sector"] = random.randrange(sector_count)
    return document, severity


def find_violations(document: Table, severity: Severity) -> dict[str, str]:
    """Play document, and return each promise's first violation that severity does not excuse."""
    report = build_report(summarize_scenario(parse_scenario(document), process_count=1))
    loss_count = sum(event.get("disk") in _LOST_DISK_STATES for event in document["events"])
    may_stop = severity is Severity.ACCIDENT and loss_count > 1
    violations: dict[str, str] = {}
    for item in report.violations:
        needs_restore = item.promise == "P1" or item.description == NOT_REREAD_DESCRIPTION
        if not (needs_restore and may_stop):
            violations.setdefault(item.promise, f"{item.description}: {item.first_occurrence}")
    return violations


def _draw_site_changes(random: Random) -> tuple[float, list[Table]]:
    """Return the initial budget, and the site events in any order."""
    lower, higher = sorted(random.sample(_BUDGETS_MBIT_S, 2))
    if random.randrange(5) == 0:
        return lower, [{"kind": "add_intersections", "count": 1}]
    changes = _list_other_changes(random, (lower, higher))
    return random.choice((lower, higher, higher)), random.sample(changes, random.randrange(4))


def _list_other_changes(random: Random, budgets_mbit_s: tuple[float, float]) -> list[Table]:
    return [
        *({"kind": "set_budget", "budget_mbit_s": budget} for budget in budgets_mbit_s),
        {"kind": "replace_node", "node": random.randrange(REPLICA_COUNT), "by": REPLICA_COUNT},
    ]


def _draw_pole_faults(random: Random) -> list[Table]:
    faults: list[Table] = [
        {"kind": "reboot_poles", "fraction": random.choice((0.25, 1))},
        {"kind": "cut_poles", "fraction": random.choice((0.25, 1))},
        {"kind": "set_radio", "loss": 0.6},
        {"kind": "skew_clock", "pole_fraction": 0.5, "offset_ms": random.choice((-300, 40, 5000))},
    ]
    chosen = random.sample(faults, random.randrange(3))
    return [fault | {"duration_s": random.choice(_DURATIONS_S)} for fault in chosen]


def _draw_node_faults(random: Random, severity: Severity) -> list[Table]:
    faults, may_lose_disk = [], severity is not Severity.ACCIDENT
    for _ in range(1 if severity is Severity.ONE_NODE else random.randint(1, 6)):
        fault = draw_node_fault(random)
        if fault.get("disk") in _LOST_DISK_STATES:
            fault["disk"], may_lose_disk = fault["disk"] if may_lose_disk else "power_loss", False
        node = random.choice(("primary:0", "primary:0", "standby:0"))
        faults.append(fault | {"node": node, "duration_s": random.choice(_DURATIONS_S)})
    if severity is Severity.ACCIDENT:
        accidents: list[Table] = [
            {"kind": "kill_node", "disk": "stale"},
            {"kind": "kill_node", "disk": "empty"},
            {"kind": "skew_clock", "offset_ms": random.choice((-3.6e6, -400, 400, 3.6e6, 2.6e8))},
        ]
        times = {"at_s": random.uniform(2, _LAST_EVENT_S), "duration_s": random.choice((0.3, 2))}
        accident = random.choice(accidents) | times
        nodes = random.sample(range(REPLICA_COUNT), random.choice((2, 3)))
        faults += [accident | {"node": node} for node in nodes]
    return faults
