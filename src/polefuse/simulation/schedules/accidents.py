"""Seeded accidents that hit several disks at once, beyond the fault model of Cluster."""

import functools
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from enum import Enum
from random import Random
from typing import Final

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import Permit, ReadStatus
from polefuse.simulation.memory_disk import DiskSnapshot, MemoryDisk
from polefuse.simulation.schedules.checkers import (
    check_agreement,
    find_violations,
    index_served_outcomes,
    list_intact_voters,
)
from polefuse.simulation.schedules.cluster import HISTORY_ID, Cluster
from polefuse.simulation.schedules.environment import ObservedDisk
from polefuse.simulation.schedules.schedule import (
    INITIAL_MEMBERS,
    Fault,
    FaultKind,
    Schedule,
    draw_distance,
    draw_duration_ns,
)
from polefuse.simulation.schedules.trace import FIRST_FRAME, OUTAGE_OUTCOME, DataLoss, Reread
from polefuse.storage.copy_detection import RESTORED_MARKER_NAME
from polefuse.storage.executor import Storage
from polefuse.storage.replica_directory import ReplicaLocation
from polefuse.storage.requests import (
    EpochsRecord,
    LogRecord,
    ManifestRecord,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import Epoch, EpochSettings, HistoryEntry

_FOREIGN_FRAME_COUNT: Final = 300
_STORAGE_DELAY_NS: Final = 2 * SECOND_NS
_PERMIT_INTERVAL_NS: Final = SECOND_NS // 2
_BACKGROUND_KINDS: Final = (
    FaultKind.PAUSE,
    FaultKind.ISOLATE,
    FaultKind.DROP_SENT,
    FaultKind.DROP_RECEIVED,
)


class AccidentKind(Enum):
    """The disk with which a node restarts in an accident."""

    UNMOUNTED = "unmounted"  # empty, until the original returns
    FOREIGN_DIRECTORY = "foreign_directory"  # another sector's, until the original returns
    FOREIGN_FILES = "foreign_files"  # with another sector's history files, until they are removed
    FOREIGN_HISTORY = "foreign_history"  # of a second bootstrap, until the original returns
    FILE_COPY = "file_copy"  # an earlier copy, for good
    SNAPSHOT = "snapshot"  # of the volume or, with the marker, of the whole machine; for good

    @property
    def is_permanent(self) -> bool:
        return self in (AccidentKind.FILE_COPY, AccidentKind.SNAPSHOT)


@dataclass(frozen=True)
class Accident:
    """The crashes in starts end with the wrong disk, and those in ends with the original."""

    schedule: Schedule
    kinds: dict[int, AccidentKind]  # by node
    starts: tuple[Fault, ...]
    ends: tuple[Fault, ...]
    # By node. No result that was delivered before all of them may be lost.
    copy_times_ns: dict[int, int]
    keeps_host_records: bool  # otherwise, each replaced disk comes with a new machine
    # No marker or host record reveals it, so the results after the copies may read as lost.
    is_traceless: bool = False


def generate_accident(seed: int) -> Accident:
    """Return an accident on one to three nodes, amid partitions, pauses and clock steps."""
    rng = Random(f"accident {seed}")
    kind = list(AccidentKind)[seed % len(AccidentKind)]
    # Two members of another history would be a working sector of their own.
    count = 1 if kind is AccidentKind.FOREIGN_HISTORY else rng.choice((1, 2, 2, 3, 3))
    nodes = rng.sample(INITIAL_MEMBERS, count)
    # If service moves to three empty disks, only the host records can tell the originals.
    keeps_host_records = seed // len(AccidentKind) % 2 == 0 and kind is AccidentKind.SNAPSHOT
    keeps_host_records |= kind is AccidentKind.UNMOUNTED and count == len(INITIAL_MEMBERS)
    accident = draw_accident(rng, seed, dict.fromkeys(nodes, kind), keeps_host_records)
    return replace(accident, schedule=draw_distance(accident.schedule))


def draw_accident(
    rng: Random, seed: int, kinds: dict[int, AccidentKind], keeps_host_records: bool
) -> Accident:
    """Return an accident of kinds, which is by node, with random times and background faults."""
    nodes = list(kinds)
    start_ns = rng.randrange(6 * SECOND_NS, 9 * SECOND_NS)
    faults = _draw_restarts(rng, start_ns, nodes)
    starts, ends = faults[: len(nodes)], []
    if returning_nodes := [node for node in nodes if not kinds[node].is_permanent]:
        restarted_ns = max(fault.at_ns + fault.duration_ns for fault in faults)
        return_ns = restarted_ns + draw_duration_ns(rng, 100, 8000)
        restarts = _draw_restarts(rng, return_ns, returning_nodes)
        faults, ends = faults + restarts, restarts[: len(returning_nodes)]
    for _ in range(rng.randrange(4)):
        at_ns = rng.choice(faults).at_ns - rng.randrange(SECOND_NS)
        duration_ns, node = draw_duration_ns(rng, 200, 5000), rng.choice(INITIAL_MEMBERS)
        faults.append(Fault(at_ns, duration_ns, rng.choice(_BACKGROUND_KINDS), node))
    if rng.randrange(4) == 0:
        # The copies are taken while the clocks are wrong.
        step_ns = rng.choice((-1, 1)) * draw_duration_ns(rng, 100, 10**8)
        faults += [
            Fault(3 * SECOND_NS, start_ns - 3 * SECOND_NS, FaultKind.SKEW_CLOCK, node, step_ns)
            for node in rng.sample(INITIAL_MEMBERS, rng.choice((2, 3)))
        ]
    max_age_ns = 1 if returning_nodes == nodes else 3 * SECOND_NS
    copy_times_ns = {node: start_ns - rng.randrange(max_age_ns) for node in nodes}
    schedule = Schedule(
        seed, tuple(faults), is_single_fault=False, loss_probability=rng.choice((0, 0, 0.1))
    )
    return Accident(schedule, kinds, tuple(starts), tuple(ends), copy_times_ns, keeps_host_records)


def _draw_restarts(rng: Random, at_ns: int, nodes: list[int]) -> list[Fault]:
    """Return a crash for each of nodes, followed by one for some of the other members."""
    others = [node for node in INITIAL_MEMBERS if node not in nodes and rng.random() < 0.5]
    spread_ns = rng.choice((1, SECOND_NS // 10, 4 * SECOND_NS))
    return [
        Fault(
            at_ns + rng.randrange(spread_ns), draw_duration_ns(rng, 50, 5000), FaultKind.CRASH, node
        )
        for node in nodes + others
    ]


@functools.cache
def _build_foreign_disk(location: ReplicaLocation, history_id: int) -> DiskSnapshot:
    disk, frames = MemoryDisk(), range(FIRST_FRAME, FIRST_FRAME + _FOREIGN_FRAME_COUNT)
    configuration = EpochSettings(2, INITIAL_MEMBERS, 1, 10**9, b"foreign " + OUTAGE_OUTCOME)
    records: list[LogRecord] = [
        EpochsRecord([Epoch(FIRST_FRAME, configuration, history_id)]),
        ManifestRecord([frames.start, frames.stop] if frames else [], 0),
    ]
    entries = [HistoryEntry(frame, frame + 1, b"foreign result") for frame in frames]
    Storage(disk, location).execute_requests([WriteVotes(records, True), WriteHistory(entries)])
    return disk.take_snapshot()


def _list_losses(rereads: list[Reread], frames: set[int]) -> list[Reread]:
    return [
        item
        for item in rereads
        if item.answer.status is ReadStatus.LOST and item.answer.first_frame in frames
    ]


class AccidentCluster(Cluster):
    """Plays an accident. When it is over, the administrator runs `polefuse site restore`."""

    def __init__(self, accident: Accident, log: Callable[[str], None] | None = None) -> None:
        super().__init__(accident.schedule, log)
        self._accident = accident
        self._original_disks = list(self.disks)
        self._copies: dict[int, DiskSnapshot] = {}
        self._foreign_files: dict[int, DiskSnapshot] = {}  # by node
        self._changed_foreign_files: list[str] = []
        for node, time_ns in accident.copy_times_ns.items():
            self.environment.call_at(time_ns, self._take_copy, node)
        self.environment.call_at(accident.schedule.end_ns + 3 * SECOND_NS, self._accept_losses)

    def find_violations(self) -> dict[str, str]:
        """Play the accident, and return the first violation of each checker that fails."""
        violations = find_violations(self.run_schedule())
        for checker in (self.check_losses, self.check_unaccepted_losses, self.check_foreign_files):
            if (text := next(checker(), None)) is not None:
                violations[checker.__name__] = text
        return violations

    def check_losses(self) -> Iterator[str]:
        """In the end, a result from before the copies never reads as lost.

        Beside a destroyed node, it may if no other had stored it. check_lost_frames limits that.
        """
        trace, destroyed_node = self.environment.trace, self._destroyed_node
        copy_ns = min(self._accident.copy_times_ns.values())
        stop_ns = copy_ns if destroyed_node is None else copy_ns - _STORAGE_DELAY_NS
        frames = {
            item.decision.frame
            for item in trace.deliveries
            if item.time_ns < stop_ns and item.node != destroyed_node
        }
        frames.update(
            frame
            for time_ns, node, answer, _ in trace.rereads
            if time_ns < stop_ns and node != destroyed_node
            for frame, _ in enumerate(answer.outcomes, answer.first_frame)
        )
        rereads = _list_losses(trace.rereads, frames)
        if rereads and not all(kind.is_permanent for kind in self._accident.kinds.values()):
            # The last vote on a volume that was not mounted replaces the loss after its return.
            self.environment.run_until(self.environment.now_ns + 2 * _STORAGE_DELAY_NS)
            read_count = len(trace.rereads)
            self._reread_history(max(frames) + 1)
            yield from check_agreement(trace)
            rereads = _list_losses(trace.rereads[read_count:], frames)
        for reread in rereads:
            yield f"a saved result is lost in {reread}"

    def check_unaccepted_losses(self) -> Iterator[str]:
        """A result whose disks are both known to be lost waits for one of them, or a restore."""
        trace = self.environment.trace
        served_outcomes = index_served_outcomes(trace)
        for reread in () if self._accident.is_traceless else trace.rereads:
            served, time_ns = served_outcomes.get(reread.answer.first_frame), reread.time_ns
            is_result = served and served.outcome != OUTAGE_OUTCOME and served.time_ns < time_ns
            if reread.answer.status is ReadStatus.LOST and served and is_result:
                losses = [
                    item for item in trace.data_losses if item.time_ns <= time_ns < item.return_ns
                ]
                if not (trace.is_restored(time_ns) or list_intact_voters(trace, served, losses)):
                    yield f"no restore has accepted the loss in {reread}"

    def check_foreign_files(self) -> Iterator[str]:
        """A misplaced file is neither changed nor deleted."""
        for name in self._changed_foreign_files:
            yield f"the misplaced file {name} was changed or deleted"

    def _take_copy(self, node: int) -> None:
        self._copies[node] = self.disks[node].take_snapshot()

    def _accept_losses(self) -> None:
        trace = self.environment.trace
        trace.restored_ns = trace.restored_ns or self.environment.now_ns
        for process in self.processes.values():
            process.deliver_input(process.replica.apply_permit, Permit(accepts_loss=True))
        self.environment.call_at(self.environment.now_ns + _PERMIT_INTERVAL_NS, self._accept_losses)

    def _damage_disk(self, fault: Fault) -> None:
        super()._damage_disk(fault)
        host_record = self.disks[fault.node].read_host_record()
        if fault in self._accident.starts:
            self._replace_disk(fault.node)
        elif fault in self._accident.ends:
            disk, foreign_files = self.disks[fault.node], self._foreign_files.get(fault.node, {})
            self._changed_foreign_files += [
                name
                for name, content in foreign_files.items()
                if disk.read(name, 0, disk.get_size(name)) != content
            ]
            self.disks[fault.node] = self._original_disks[fault.node]
            if self._accident.kinds[fault.node] is AccidentKind.FOREIGN_FILES:
                own_files = {name: self._copies[fault.node][name] for name in foreign_files}
                disk.roll_back_volume(disk.take_snapshot() | own_files)
        self.disks[fault.node].write_host_record(
            host_record if self._accident.keeps_host_records else b""
        )

    def _list_data_losses(self, node: int) -> list[DataLoss]:
        """Return the loss of node that starts now, and that of a replacement disk at its end."""
        accident, now_ns = self._accident, self.environment.now_ns
        kept_ns = accident.copy_times_ns[node] if accident.kinds[node].is_permanent else 0
        loss = DataLoss(now_ns, node, kept_ns)
        if end := next((fault for fault in accident.ends if fault.node == node), None):
            end_ns = end.at_ns + end.duration_ns
            return [loss._replace(return_ns=end_ns), loss._replace(time_ns=end_ns, kept_ns=now_ns)]
        return [loss]

    def _replace_disk(self, node: int) -> None:
        disk, kind = self.disks[node], self._accident.kinds[node]
        self._log_event(f"the disk of node {node} becomes {kind.value}")
        foreign = _build_foreign_disk(ReplicaLocation(sector=1), HISTORY_ID)
        self.environment.trace.data_losses += self._list_data_losses(node)
        if kind is AccidentKind.FILE_COPY:
            disk.restore_snapshot(self._copies[node])
        elif kind is AccidentKind.SNAPSHOT:
            is_unmarked = self._accident.keeps_host_records or self._accident.is_traceless
            marker = {} if is_unmarked else {RESTORED_MARKER_NAME: b"\n"}
            disk.roll_back_volume(self._copies[node] | marker)
        elif kind is AccidentKind.FOREIGN_FILES:
            self._take_copy(node)
            self._foreign_files[node] = {key: foreign[key] for key in foreign if "history" in key}
            disk.roll_back_volume(self._copies[node] | self._foreign_files[node])
        else:
            disk = self.disks[node] = ObservedDisk(self.environment, node)
            disk.restore_snapshot({})  # Its fingerprint differs from the original's.
            if kind is AccidentKind.FOREIGN_DIRECTORY:
                self._foreign_files[node] = foreign
                disk.roll_back_volume(foreign)
            elif kind is AccidentKind.FOREIGN_HISTORY:
                disk.roll_back_volume(_build_foreign_disk(ReplicaLocation(), HISTORY_ID + 1))
