"""Schedules that several tests use. Times are in seconds."""

from polefuse.constants import SECOND_NS
from polefuse.simulation.schedules import schedule
from polefuse.simulation.schedules.schedule import (
    Change,
    DiskState,
    Fault,
    FaultKind,
    Schedule,
    build_partition,
)


def disable_load(monkeypatch):
    """Draw no busy or saturated workers, as before the schedules had them."""
    monkeypatch.setattr(schedule, "_BUSY_SHARE", 0)
    monkeypatch.setattr(schedule, "_SATURATED_SHARE", 0)


def build_fault(at_s, duration_s, kind, node, amount=0, disk=DiskState.POWER_LOSS):
    return Fault(round(at_s * SECOND_NS), round(duration_s * SECOND_NS), kind, node, amount, disk)


def build_change(at_s, members):
    return Change(at_s * SECOND_NS, members, SECOND_NS // 10)


def build_split_during_change(isolation_s):
    """Nodes 0 and 1 replace node 2 with node 3; node 1 loses its disk, and reaches only node 2."""
    links = [(0, 1), (0, 2), (3, 1), (3, 2)]
    faults = (
        build_fault(isolation_s, 4 - isolation_s, FaultKind.ISOLATE, 2),
        build_fault(4, 0.1, FaultKind.CRASH, 1, disk=DiskState.EMPTY),
        *(
            build_fault(4, 4, FaultKind.DROP_TO_PEER, *link[::step])
            for link in links
            for step in (1, -1)
        ),
    )
    return Schedule(0, faults, (build_change(2, (0, 1, 3)),), is_single_fault=False)


def build_bulk_replacement(members):
    """A revision names members, who are cut off from the others while node 0 loses its disk."""
    faults = (
        build_fault(3, 0.1, FaultKind.CRASH, 0, disk=DiskState.EMPTY),
        *build_partition(3 * SECOND_NS, 6 * SECOND_NS, members),
    )
    return Schedule(0, faults, (build_change(3, members),), is_single_fault=False)


def build_return_of_retired_members(split_s):
    """The first members rejoin with empty disks, and are cut off before they have the history."""
    faults = build_partition(round(split_s * SECOND_NS), 8 * SECOND_NS, (0, 1, 2))
    changes = (build_change(3, (3, 4, 5)), build_change(12, (0, 1, 2)))
    return Schedule(0, tuple(faults), changes, is_single_fault=False, outcome_bytes=8000)


QUORUM_WITH_LOST_DISK = Schedule(
    1,
    (
        build_fault(2, 2, FaultKind.ISOLATE, 2),
        build_fault(4, 0.1, FaultKind.CRASH, 1, disk=DiskState.EMPTY),
        build_fault(4, 8, FaultKind.CRASH, 0),
    ),
    is_single_fault=False,
)
# The slow disks let frames be decided between a history flush and the checkpoint that follows it.
POWER_FAILURE_AFTER_CHECKPOINT = Schedule(
    0,
    (
        *(build_fault(5, 6, FaultKind.STALL_DISK, node, SECOND_NS // 8) for node in range(3)),
        *(build_fault(10.6, 1, FaultKind.CRASH, node) for node in range(3)),
    ),
    is_single_fault=False,
)
# The former members stop between the decision and the start of the epoch that replaces them all.
OUTAGE_OF_FORMER_MEMBERS = Schedule(
    0,
    tuple(build_fault(4, 3, FaultKind.CRASH, node) for node in range(3)),
    (build_change(2, (3, 4, 5)),),
    is_single_fault=False,
)
FAST_CLOCK = Schedule(
    0, (build_fault(5, 5, FaultKind.SKEW_CLOCK, 0, 3 * SECOND_NS),), retention_frames=40
)
LOSSY_NETWORK = Schedule(
    0,
    (build_fault(20, 0.1, FaultKind.PAUSE, 0),),
    is_single_fault=False,
    loss_probability=0.35,
)


# Node 2 misses an epoch, node 1 forgets it, and both serve without node 0.
FORGOTTEN_EPOCH = Schedule(
    1,
    (
        build_fault(2, 7, FaultKind.ISOLATE, 2),
        build_fault(9, 0.1, FaultKind.CRASH, 1, disk=DiskState.EMPTY),
        build_fault(9, 3, FaultKind.ISOLATE, 0),
    ),
    (build_change(4, (0, 1, 2)),),
    is_single_fault=False,
)


POWER_FAILURE_WITH_LOST_DISK = Schedule(
    0,
    (
        *(build_fault(4, 1, FaultKind.CRASH, node) for node in (0, 1)),
        build_fault(4, 1, FaultKind.CRASH, 2, disk=DiskState.EMPTY),
    ),
    is_single_fault=False,
)
