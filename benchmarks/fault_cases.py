"""The cases of the fault matrix. Each is a list of scenario events and what must hold for it.

By default a case has 200 intersections and runs in virtual time. Each single fault hits a primary
at 20 instants of the frame, once after a minute without faults. `--clock real` uses real processes,
and needs idle cores for both the nodes and the load generator.

Group:
- `single`. Cases: A kill; a restart after 50 ms, 300 ms and 2 s with each of five disk states;
  pauses of 30 ms to 5 s; nine partitions; disk stalls of 50 ms to 5 s; a full disk; clock offsets
  of ±50 ms to ±3 s; links that add 45 or 110 ms, or lose 30 or 60% of the packets. No result is
  late. A sector has at most 4 blank frames per fault, or 6 if the node loses only its poles.
- `rebuild`. Cases: A node restarts empty, and later the other two are killed in turn. That node
  alone rereads all earlier results.
- `multiple`. Cases: 13 combinations of two or three nodes that fail for 2 s. Results resume within
  3 s. They may be late meanwhile.
- `client`. Cases: Poles reboot, are cut off or have wrong clocks. Subscribers stall. No result is
  late, and no frame is blank.
- `site`. Cases: Nodes are added, drained and replaced, intersections are added, and the budget is
  lowered. No result is late, and no frame is blank, or at most 4 with a killed node.

A frame is blank if more than half of a sector's intersections have no usable result. The count
includes frames that the radio alone blanks before the next fault.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

Event = dict[str, Any]

FIRST_FAULT_S = 2
FAULT_DURATION_S = 2
RECOVERY_S = 5
MAX_BLANK_FRAMES = 4
MAX_BLANK_FRAMES_WITHOUT_POLES = 6
# After several nodes have failed for FAULT_DURATION_S, results must resume within 3 s.
MAX_OUTAGE_FRAMES = 50


class Schedule(NamedTuple):
    """How often a single fault repeats, and the fault-free time before the middle repetition."""

    instant_count: int
    steady_s: int


class FaultCase(NamedTuple):
    name: str
    events: list[Event]
    duration_s: float
    # Per fault and sector. None: several nodes fail at once, so deadlines may be missed too.
    max_blank_frames: int | None = MAX_BLANK_FRAMES
    node_count: int = 3
    # This node alone must reread everything that was delivered before the last event.
    rebuilt_node: int | None = None


def list_single_faults() -> dict[str, Event]:
    faults = {"kill": {"kind": "kill_node", "duration_s": 5}, "full-disk": {"kind": "fill_disk"}}
    for disk in ("intact", "power_loss", "stale", "empty", "corrupted"):
        for duration_ms in (50, 300, 2000):
            event = {"kind": "kill_node", "disk": disk, "duration_s": duration_ms / 1000}
            faults[f"restart-{disk}-{duration_ms}ms"] = event
    for duration_ms in (30, 100, 300, 1000, 5000):
        faults[f"pause-{duration_ms}ms"] = {"kind": "pause_node", "duration_s": duration_ms / 1000}
    for side in ("peers", "poles", "all"):
        faults[f"partition-{side}"] = {"kind": "partition_node", "from": side}
        faults[f"partition-{side}-one-way"] = faults[f"partition-{side}"] | {"one_way": True}
    for delay_ms in (50, 500, 5000):
        faults[f"stall-{delay_ms}ms"] = {"kind": "stall_disk", "delay_ms": delay_ms}
    for offset_ms in (50, -50, 300, -300, 3000, -3000):
        faults[f"clock{offset_ms:+}ms"] = {"kind": "skew_clock", "offset_ms": offset_ms}
    return {name: {"duration_s": FAULT_DURATION_S} | event for name, event in faults.items()}


def repeat_single_fault(name: str, fault: Event, schedule: Schedule) -> FaultCase:
    """Return fault at evenly spaced instants of the frame, each time on a current primary."""
    events, start_s = [], FIRST_FAULT_S
    for index in range(schedule.instant_count):
        if index == schedule.instant_count // 2:
            start_s += schedule.steady_s
        at_s = start_s + 0.1 * index / schedule.instant_count
        events.append(fault | {"at_s": at_s, "node": "primary:0"})
        start_s += round(fault["duration_s"]) + RECOVERY_S
    if name == "kill":
        del events[-1]["duration_s"]
    loses_poles = fault.get("from") == "poles"
    limit = MAX_BLANK_FRAMES_WITHOUT_POLES if loses_poles else MAX_BLANK_FRAMES
    return FaultCase(f"single-{name}", events, start_s, limit)


def build_rebuild_case() -> FaultCase:
    events = [
        {"kind": "kill_node", "node": 0, "at_s": 30.03, "duration_s": 2, "disk": "empty"},
        {"kind": "kill_node", "node": 1, "at_s": 45.06},
        {"kind": "kill_node", "node": 2, "at_s": 52},
    ]
    return FaultCase("rebuild", events, 53, None, rebuilt_node=0)


def generate_multiple_fault_cases() -> Iterator[FaultCase]:
    def kill_node(disk: str) -> Event:
        return {"kind": "kill_node", "disk": disk}

    power_loss, pause = kill_node("power_loss"), {"kind": "pause_node"}
    partition = {"kind": "partition_node", "from": "peers"}
    stall = {"kind": "stall_disk", "delay_ms": 5000}
    combinations = {
        "two-power-losses": [power_loss] * 2,
        "three-power-losses": [power_loss] * 3,
        "three-power-losses-one-stale": [kill_node("stale"), power_loss, power_loss],
        "three-power-losses-one-empty": [kill_node("empty"), power_loss, power_loss],
        "two-pauses": [pause] * 2,
        "three-pauses": [pause] * 3,
        "two-partitions": [partition] * 2,
        "two-stalls": [stall] * 2,
        "three-full-disks": [{"kind": "fill_disk"}] * 3,
        "empty-and-partition": [kill_node("empty"), partition],
        "kill-and-fast-clock": [power_loss, {"kind": "skew_clock", "offset_ms": 3000}],
        "two-fast-clocks": [{"kind": "skew_clock", "offset_ms": 1000}] * 2,
        "two-slow-clocks": [{"kind": "skew_clock", "offset_ms": -1000}] * 2,
    }
    round_s = FAULT_DURATION_S + 2 * RECOVERY_S
    for name, faults in combinations.items():
        events = [
            fault
            | {
                "node": (first_node + index) % 3,
                "at_s": FIRST_FAULT_S + first_node * (round_s + 0.033),
                "duration_s": FAULT_DURATION_S,
            }
            for first_node in range(3)
            for index, fault in enumerate(faults)
        ]
        yield FaultCase(f"multiple-{name}", events, FIRST_FAULT_S + 3 * round_s, None)


def generate_pole_and_subscriber_cases() -> Iterator[FaultCase]:
    faults = {
        "reboot-poles": {"kind": "reboot_poles"},
        "cut-poles": {"kind": "cut_poles", "duration_s": 5},
        "fast-pole-clocks": {"kind": "skew_clock", "pole_fraction": 0.25, "offset_ms": 300},
        "slow-pole-clocks": {"kind": "skew_clock", "pole_fraction": 0.25, "offset_ms": -3000},
        "stall-subscribers": {"kind": "stall_subscribers", "duration_s": 10},
    }
    for name, fault in faults.items():
        yield FaultCase(f"client-{name}", [fault | {"at_s": 2.03}], 15, 0)


def generate_site_change_cases(intersection_count: int) -> Iterator[FaultCase]:
    replace_node = {"kind": "replace_node", "node": 0, "by": 3}
    changes = {
        "add-node": {"kind": "add_node", "node": 3},
        "drain-node": {"kind": "drain_node", "node": 0},
        "replace-node": replace_node,
        "lower-budget": {"kind": "set_budget", "budget_mbit_s": 2},
        "add-intersections": {"kind": "add_intersections", "count": intersection_count // 2 - 1},
    }
    for name, change in changes.items():
        yield FaultCase(f"site-{name}", [change | {"at_s": 5.03}], 20, 0, node_count=4)
    events = [
        {"kind": "kill_node", "node": 0, "at_s": 2.03},
        replace_node | {"at_s": 5.03, "destroyed": True},
    ]
    yield FaultCase("site-replace-dead-node", events, 20, node_count=4)


def generate_inbound_partition_cases(schedule: Schedule) -> Iterator[FaultCase]:
    fault = {"kind": "partition_node", "one_way": "inbound", "duration_s": FAULT_DURATION_S}
    for side in ("peers", "poles", "all"):
        yield repeat_single_fault(f"partition-{side}-inbound", fault | {"from": side}, schedule)


def generate_degraded_link_cases(schedule: Schedule) -> Iterator[FaultCase]:
    fault = {"kind": "degrade_links", "duration_s": 2 * FAULT_DURATION_S}
    for delay_ms in (45, 110):
        event = fault | {"delay_ms": delay_ms}
        yield repeat_single_fault(f"link-delay-{delay_ms}ms", event, schedule)
    for percentage in (30, 60):
        event = fault | {"loss": percentage / 100}
        yield repeat_single_fault(f"link-loss-{percentage}", event, schedule)


def list_cases(schedule: Schedule, intersection_count: int) -> list[FaultCase]:
    """Return all cases. A case's index determines its seed, so new ones belong at the end."""
    return [
        *(repeat_single_fault(*item, schedule) for item in list_single_faults().items()),
        build_rebuild_case(),
        *generate_multiple_fault_cases(),
        *generate_pole_and_subscriber_cases(),
        *generate_site_change_cases(intersection_count),
        *generate_inbound_partition_cases(schedule),
        *generate_degraded_link_cases(schedule),
    ]
