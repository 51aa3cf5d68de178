"""Derives a fault schedule from a seed."""

import itertools
from dataclasses import dataclass, replace
from enum import Enum
from random import Random
from typing import Final

from polefuse.constants import MILLISECOND_NS, REPLICA_COUNT, SECOND_NS

NODE_COUNT: Final = 5
INITIAL_MEMBERS: Final = (0, 1, 2)
# Single-fault schedules start their faults, and their deadline check, after this time.
WARM_UP_NS: Final = 3 * SECOND_NS // 2
DISTANT_LINK_DELAY_NS: Final = 15 * MILLISECOND_NS
_DISTANT_SHARE: Final = 0.25
# A failover would make such a worker busy, and its voters send receipts.
BUSY_UTILIZATION: Final = 0.6
_BUSY_SHARE: Final = 0.25
_SATURATED_SHARE: Final = 0.2
_UNLIMITED_RETENTION_FRAMES: Final = 10**9


class FaultKind(Enum):
    """What happens to Fault.node for Fault.duration_ns."""

    CRASH = "crash"  # restarts with Fault.disk
    PAUSE = "pause"
    ISOLATE = "isolate"
    DROP_SENT = "drop_sent"
    DROP_RECEIVED = "drop_received"
    DROP_TO_PEER = "drop_to_peer"  # Fault.amount is the peer
    STALL_DISK = "stall_disk"  # Fault.amount is the delay in nanoseconds
    FILL_DISK = "fill_disk"
    SKEW_CLOCK = "skew_clock"  # Fault.amount is the offset in nanoseconds
    LOSE_POLES = "lose_poles"
    DESTROY = "destroy"  # the node never returns
    DROP_HISTORY = "drop_history"  # the node receives no bulk message, so its history copy stalls


class DiskState(Enum):
    """The disk with which a crashed node restarts."""

    INTACT = "intact"
    POWER_LOSS = "power_loss"
    STALE = "stale"
    EMPTY = "empty"
    CORRUPT = "corrupt"


@dataclass(frozen=True)
class Fault:
    """One fault. Times count from the start of the schedule."""

    at_ns: int
    duration_ns: int
    kind: FaultKind
    node: int
    amount: int = 0
    disk: DiskState = DiskState.POWER_LOSS
    keeps_vote_bound: bool = False  # across a CRASH, as in a move between two workers of the node


@dataclass(frozen=True)
class Change:
    """A new revision of the site file. Each node receives it within spread_ns after at_ns."""

    at_ns: int
    members: tuple[int, ...]
    spread_ns: int


@dataclass(frozen=True)
class Schedule:
    """Everything that determines one simulation. Deadlines are checked if is_single_fault."""

    seed: int
    faults: tuple[Fault, ...] = ()
    changes: tuple[Change, ...] = ()
    is_single_fault: bool = True
    loss_probability: float = 0.0
    duplicate_probability: float = 0.0
    delay_probability: float = 0.0  # of an extra delay of up to 3 s, which reorders messages
    link_delay_ns: int = 0  # added to every message
    input_cost_ns: int = 0  # of each input to a replica, on one core that all nodes share
    utilization: float = 0.0  # of every worker, by which its replica judges its load
    is_saturated: bool = False  # Workers then shed frames early, and decide backlogs in ranges.
    outcome_bytes: int = 0  # the size to which outcomes are padded
    retention_frames: int = _UNLIMITED_RETENTION_FRAMES

    @property
    def node_count(self) -> int:
        return max([NODE_COUNT, *(max(change.members) + 1 for change in self.changes)])

    @property
    def end_ns(self) -> int:
        """The time from which there is no fault, other than a destroyed node."""
        fault_ends = (fault.at_ns + fault.duration_ns for fault in self.faults)
        change_ends = (change.at_ns + change.spread_ns for change in self.changes)
        return max([WARM_UP_NS, *fault_ends, *change_ends])


def draw_duration_ns(rng: Random, shortest_ms: float, longest_ms: float) -> int:
    """Return a log-uniform duration."""
    return int(MILLISECOND_NS * shortest_ms * (longest_ms / shortest_ms) ** rng.random())


def draw_distance(schedule: Schedule) -> Schedule:
    """Return schedule. Those with several faults may get distant, busy or saturated nodes."""
    if schedule.is_single_fault:
        return schedule
    if Random(f"load {schedule.seed}").random() < _BUSY_SHARE:
        schedule = replace(schedule, utilization=BUSY_UTILIZATION)
    if Random(f"saturation {schedule.seed}").random() < _SATURATED_SHARE:
        schedule = replace(schedule, is_saturated=True)
    is_distant = Random(f"distance {schedule.seed}").random() < _DISTANT_SHARE
    return replace(schedule, link_delay_ns=DISTANT_LINK_DELAY_NS) if is_distant else schedule


def generate_schedule(seed: int) -> Schedule:
    """Return a single-fault schedule for a third of the seeds, and overlapping faults otherwise."""
    return draw_distance(_generate_faults(seed))


def _generate_faults(seed: int) -> Schedule:
    rng = Random(f"schedule {seed}")
    if rng.randrange(3) == 0:
        return _generate_single_fault(rng, seed)
    if seed % 10 == 9:
        return _generate_bulk_replacement(rng, seed)
    if seed % 20 == 1:
        return _generate_clock_step(rng, seed)
    if seed % 20 == 11:
        return _generate_loss_after_replacement(rng, seed)
    if rng.randrange(6) == 0:
        return _generate_interrupted_change(rng, seed)
    return _generate_overlapping_faults(rng, seed)


def _generate_single_fault(rng: Random, seed: int) -> Schedule:
    fault = _draw_fault(rng, WARM_UP_NS + rng.randrange(SECOND_NS), rng.choice((0, 0, 1, 2)))
    if rng.random() < 0.7:
        return Schedule(seed, (fault,))
    change = _draw_change(rng, WARM_UP_NS + rng.randrange(SECOND_NS), INITIAL_MEMBERS, ())
    fault = replace(fault, at_ns=fault.at_ns + rng.randrange(3 * SECOND_NS))
    return Schedule(seed, (fault,), (change,))


def _generate_interrupted_change(rng: Random, seed: int) -> Schedule:
    """One member is cut off during a change, another loses its disk, and the group splits."""
    unaware_node, crashing_node, _ = rng.sample(INITIAL_MEMBERS, REPLICA_COUNT)
    changes = [_draw_change(rng, WARM_UP_NS, INITIAL_MEMBERS, ())]
    isolation_ns = WARM_UP_NS + rng.randrange(SECOND_NS)
    crash_ns = isolation_ns + draw_duration_ns(rng, 100, 3000)
    split_ns = crash_ns + rng.choice((0, draw_duration_ns(rng, 5, 500)))
    split_duration_ns = draw_duration_ns(rng, 2000, 5000)
    disk = rng.choice(list(DiskState))
    faults = [
        Fault(isolation_ns, split_ns - isolation_ns, FaultKind.ISOLATE, unaware_node),
        Fault(crash_ns, draw_duration_ns(rng, 1, 50), FaultKind.CRASH, crashing_node, disk=disk),
    ]
    faults += build_partition(split_ns, split_duration_ns, (unaware_node, crashing_node))
    if rng.random() < 0.3:
        changes.append(_draw_change(rng, crash_ns, changes[0].members, ()))
    return _draw_lossy_schedule(rng, seed, faults, changes)


def _generate_bulk_replacement(rng: Random, seed: int) -> Schedule:
    """Revisions replace two or three members, who are cut off from the former ones."""
    faults, changes = [], []
    members: tuple[int, ...] = INITIAL_MEMBERS
    at_ns = WARM_UP_NS + rng.randrange(SECOND_NS)
    for _ in range(rng.randint(1, 2)):
        kept_nodes = rng.sample(members, rng.randrange(2))
        spare_nodes = [node for node in range(2 * REPLICA_COUNT) if node not in members]
        members = (*kept_nodes, *rng.sample(spare_nodes, REPLICA_COUNT - len(kept_nodes)))
        changes.append(Change(at_ns, members, draw_duration_ns(rng, 1, 1000)))
        split_ns = at_ns + rng.choice((0, draw_duration_ns(rng, 50, 4000)))
        faults += build_partition(split_ns, draw_duration_ns(rng, 1000, 6000), members)
        crash_ns = split_ns + rng.randrange(-SECOND_NS // 2, SECOND_NS // 2)
        duration_ns, disk = draw_duration_ns(rng, 1, 300), rng.choice(list(DiskState))
        faults.append(Fault(crash_ns, duration_ns, FaultKind.CRASH, members[0], disk=disk))
        at_ns += rng.choice((draw_duration_ns(rng, 50, 6000), 14 * SECOND_NS))
    return _draw_lossy_schedule(rng, seed, faults, changes)


def _generate_clock_step(rng: Random, seed: int) -> Schedule:
    """The time source of a running group steps by up to 11 days, and a node has another fault."""
    at_ns = 2 * WARM_UP_NS + rng.randrange(3 * SECOND_NS)
    step_ns = rng.choice((-1, 1)) * draw_duration_ns(rng, 50, 10**9)
    faults = [
        Fault(
            at_ns + rng.randrange(SECOND_NS),
            draw_duration_ns(rng, 1000, 30_000),
            FaultKind.SKEW_CLOCK,
            node,
            step_ns,
        )
        for node in rng.sample(INITIAL_MEMBERS, rng.randint(2, REPLICA_COUNT))
    ]
    faults.append(_draw_fault(rng, at_ns + rng.randrange(2 * SECOND_NS), rng.randrange(3)))
    return Schedule(seed, tuple(faults), is_single_fault=False, retention_frames=80)


def _generate_loss_after_replacement(rng: Random, seed: int) -> Schedule:
    """A destroyed node is replaced; later a survivor loses its disk, and the other one lags."""
    lagging_node, destroyed_node, crashing_node = rng.sample(INITIAL_MEMBERS, REPLICA_COUNT)
    destruction_ns = WARM_UP_NS + draw_duration_ns(rng, 1000, 4000)
    loss_ns = destruction_ns + draw_duration_ns(rng, 7000, 14_000)
    change = _draw_change(rng, destruction_ns, INITIAL_MEMBERS, (destroyed_node,))
    disk = rng.choice((DiskState.STALE, DiskState.EMPTY))
    faults = [
        Fault(WARM_UP_NS, destruction_ns - WARM_UP_NS, FaultKind.CRASH, lagging_node),
        Fault(destruction_ns, 0, FaultKind.DESTROY, destroyed_node),
        Fault(destruction_ns, loss_ns - destruction_ns, FaultKind.DROP_HISTORY, lagging_node),
        Fault(loss_ns, draw_duration_ns(rng, 1, 300), FaultKind.CRASH, crashing_node, disk=disk),
        *build_partition(loss_ns, draw_duration_ns(rng, 2000, 6000), INITIAL_MEMBERS),
    ]
    return _draw_lossy_schedule(rng, seed, faults, [change])


def _draw_lossy_schedule(
    rng: Random, seed: int, faults: list[Fault], changes: list[Change]
) -> Schedule:
    """Return faults and changes with randomly drawn message loss and delay."""
    return Schedule(
        seed,
        tuple(faults),
        tuple(changes),
        is_single_fault=False,
        loss_probability=rng.choice((0.0, 0.2)),
        delay_probability=rng.choice((0.0, 0.3)),
    )


def build_partition(at_ns: int, duration_ns: int, side: tuple[int, ...]) -> list[Fault]:
    """Return the faults that cut every link between side and the other nodes."""
    return [
        Fault(at_ns, duration_ns, FaultKind.DROP_TO_PEER, source, destination)
        for source, destination in itertools.permutations(range(2 * REPLICA_COUNT), 2)
        if (source in side) != (destination in side)
    ]


def _generate_overlapping_faults(rng: Random, seed: int) -> Schedule:
    faults: list[Fault] = []
    changes: list[Change] = []
    members: tuple[int, ...] = INITIAL_MEMBERS
    destroyed_nodes: tuple[int, ...] = ()
    change_probability = rng.choice((0.0, 0.0, 0.3, 0.8))
    at_ns = rng.randrange(WARM_UP_NS)
    for _ in range(rng.randint(1, 5)):
        if at_ns > WARM_UP_NS and rng.random() < change_probability:
            if not destroyed_nodes and rng.random() < 0.15:
                destroyed_nodes = (rng.choice(members),)
                faults.append(Fault(at_ns, 0, FaultKind.DESTROY, destroyed_nodes[0]))
            changes.append(_draw_change(rng, at_ns, members, destroyed_nodes))
            at_ns += draw_duration_ns(rng, 50, 2500)
        faults += _draw_incident(rng, at_ns, members)
        members = changes[-1].members if changes else members
        at_ns += draw_duration_ns(rng, 200, 6000)
    if rng.random() < 0.03:
        outage_ns = draw_duration_ns(rng, 60_000, 400_000_000)
        at_ns = Schedule(seed, tuple(faults), tuple(changes)).end_ns + draw_duration_ns(
            rng, 1, 3000
        )
        faults += _draw_power_failure(rng, at_ns, outage_ns)
    return Schedule(
        seed,
        tuple(faults),
        tuple(changes),
        is_single_fault=False,
        loss_probability=rng.choice((0.0, 0.02, 0.1, 0.3)),
        duplicate_probability=rng.choice((0.0, 0.1)),
        delay_probability=rng.choice((0.0, 0.05, 0.3)),
        retention_frames=rng.choice((40, 80, *[_UNLIMITED_RETENTION_FRAMES] * 8)),
    )


def _draw_incident(rng: Random, at_ns: int, members: tuple[int, ...]) -> list[Fault]:
    """Return faults that overlap. Two patterns that uniform draws rarely produce are favored."""
    pattern = rng.random()
    if pattern < 0.15:
        return _draw_power_failure(rng, at_ns, draw_duration_ns(rng, 10, 3000))
    if pattern < 0.45:
        return _draw_quorum_with_lost_disk(rng, at_ns, members)
    nodes = (*members, *members, *range(NODE_COUNT))
    return [
        _draw_fault(rng, at_ns + draw_duration_ns(rng, 1, 1500), rng.choice(nodes))
        for _ in range(rng.randint(1, 4))
    ]


def _draw_power_failure(rng: Random, at_ns: int, duration_ns: int) -> list[Fault]:
    return [
        Fault(
            at_ns,
            duration_ns + draw_duration_ns(rng, 1, 3000),
            FaultKind.CRASH,
            node,
            disk=rng.choice(list(DiskState)),
        )
        for node in range(NODE_COUNT)
    ]


def _draw_quorum_with_lost_disk(rng: Random, at_ns: int, members: tuple[int, ...]) -> list[Fault]:
    """Two members decide without the third; then one loses its disk and the other is cut off."""
    unaware_node, crashing_node, witness_node = rng.sample(members, REPLICA_COUNT)
    isolation_ns = draw_duration_ns(rng, 100, 3000)
    crash_ns = at_ns + isolation_ns
    disk = rng.choice((DiskState.STALE, DiskState.EMPTY))
    witness_kind = rng.choice((FaultKind.ISOLATE, FaultKind.CRASH, FaultKind.PAUSE))
    witness_ns = crash_ns + rng.choice((0, draw_duration_ns(rng, 5, 500)))
    return [
        Fault(at_ns, witness_ns - at_ns, rng.choice(_PARTITION_KINDS), unaware_node),
        Fault(crash_ns, draw_duration_ns(rng, 1, 300), FaultKind.CRASH, crashing_node, disk=disk),
        Fault(witness_ns, draw_duration_ns(rng, 300, 6000), witness_kind, witness_node),
    ]


_PARTITION_KINDS: Final = (FaultKind.ISOLATE, FaultKind.DROP_RECEIVED)
_TRANSIENT_KINDS: Final = tuple(
    kind for kind in FaultKind if kind not in (FaultKind.DESTROY, FaultKind.DROP_HISTORY)
)


def _draw_fault(rng: Random, at_ns: int, node: int) -> Fault:
    kind = rng.choice((*_TRANSIENT_KINDS, FaultKind.CRASH, FaultKind.CRASH, FaultKind.PAUSE))
    amounts = {
        FaultKind.DROP_TO_PEER: (node + rng.choice((1, 2))) % REPLICA_COUNT,
        FaultKind.STALL_DISK: draw_duration_ns(rng, 20, 5000),
        FaultKind.SKEW_CLOCK: rng.choice((-1, 1)) * draw_duration_ns(rng, 50, 3000),
    }
    duration_ns = draw_duration_ns(rng, 10, 5000)
    return Fault(at_ns, duration_ns, kind, node, amounts.get(kind, 0), rng.choice(list(DiskState)))


def _draw_change(
    rng: Random, at_ns: int, members: tuple[int, ...], destroyed_nodes: tuple[int, ...]
) -> Change:
    """Reorder members and replace at most one: the destroyed one, if there is one."""
    kept_nodes = rng.sample([node for node in members if node not in destroyed_nodes], 2)
    spare_nodes = [
        node for node in range(NODE_COUNT) if node not in (*kept_nodes, *destroyed_nodes)
    ]
    new_members = rng.sample([*kept_nodes, rng.choice(spare_nodes)], REPLICA_COUNT)
    return Change(at_ns, tuple(new_members), draw_duration_ns(rng, 1, 1000))
