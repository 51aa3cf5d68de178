"""Plays a fault schedule against a simulated replica group."""

import functools
from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.replication.interface import Permit, ReadAnswer, ReplicaStatus, VoteBound
from polefuse.replication.limits import LIVE_FRAMES
from polefuse.replication.messages import Accept, decode_messages
from polefuse.simulation.memory_disk import DiskSnapshot
from polefuse.simulation.schedules.environment import Environment, ObservedDisk
from polefuse.simulation.schedules.node import NodeProcess
from polefuse.simulation.schedules.schedule import (
    INITIAL_MEMBERS,
    Change,
    DiskState,
    Fault,
    FaultKind,
    Schedule,
    draw_duration_ns,
)
from polefuse.simulation.schedules.trace import (
    FIRST_FRAME,
    OUTAGE_OUTCOME,
    DataLoss,
    Restart,
    Trace,
    get_frame,
)
from polefuse.storage.limits import MAX_READ_ENTRIES
from polefuse.storage.values import EpochSettings

CONVERGENCE_TIMEOUT_NS: Final = 30 * SECOND_NS
HISTORY_ID: Final = 1
_POLL_INTERVAL_NS: Final = SECOND_NS // 2
# A disk counts as lost until its node has been caught up for this many consecutive polls.
_RECOVERY_POLL_COUNT: Final = 6


class Cluster:
    """Applies faults within the fault model: at most one disk has lost data at a time."""

    def __init__(self, schedule: Schedule, log: Callable[[str], None] | None = None) -> None:
        self.environment = environment = Environment(schedule, log)
        self.disks = [ObservedDisk(environment, node) for node in range(schedule.node_count)]
        self.processes: dict[int, NodeProcess] = {}
        self._site = EpochSettings(1, INITIAL_MEMBERS, 1, schedule.retention_frames, OUTAGE_OUTCOME)
        self._initial_member_sets = [set(INITIAL_MEMBERS)]
        self._targets = dict.fromkeys(INITIAL_MEMBERS, self._site)  # of the nodes that should run
        self._installed_sites = dict(self._targets)
        self._snapshots: dict[Fault, tuple[int, DiskSnapshot]] = {}  # with the time of each
        self._vote_bounds: dict[int, VoteBound] = {}  # by stopped node
        self._started_nodes: set[int] = set()
        self._lost_disk_node: int | None = None
        self._destroyed_nodes: tuple[int, ...] = ()
        for node in INITIAL_MEMBERS:
            environment.call_at(draw_duration_ns(environment.rng, 1, 300), self._start_node, node)
        for change in schedule.changes:
            environment.call_at(change.at_ns + 1, self._publish_change, change)
        for fault in schedule.faults:
            if fault.kind is FaultKind.CRASH and fault.disk is DiskState.STALE:
                snapshot_ns = fault.at_ns - draw_duration_ns(environment.rng, 20, 5000)
                environment.call_at(snapshot_ns, self._take_snapshot, fault)
            environment.call_at(fault.at_ns, self._start_fault, fault)
            environment.call_at(fault.at_ns + fault.duration_ns, self._end_fault, fault)

    @property
    def _destroyed_node(self) -> int | None:
        return self._destroyed_nodes[-1] if self._destroyed_nodes else None

    def run_schedule(self) -> Trace:
        """Play the faults, wait for convergence, and reread the history from every member."""
        environment, trace = self.environment, self.environment.trace
        end_ns = max(trace.schedule.end_ns, environment.now_ns)
        if not self._wait_for_convergence(end_ns + SECOND_NS, end_ns + CONVERGENCE_TIMEOUT_NS):
            return trace
        converged_ns, stop = environment.now_ns, get_frame(environment.now_ns)
        environment.run_until(converged_ns + _POLL_INTERVAL_NS)
        # The status omits live frames, so an undelivered one may still await its outage outcome.
        delivered_frames = {item.decision.frame for item in trace.deliveries}
        is_decided = delivered_frames.issuperset(range(stop - LIVE_FRAMES, stop))
        live_ns = LIVE_FRAMES * FRAME_PERIOD_NS
        if is_decided or self._wait_for_convergence(
            converged_ns + live_ns, end_ns + CONVERGENCE_TIMEOUT_NS + live_ns
        ):
            trace.converged_ns = converged_ns
            self._reread_history(stop)
        return trace

    def _wait_for_convergence(self, start_ns: int, stop_ns: int) -> bool:
        """Return whether a poll in [start_ns, stop_ns) finds only members, all caught up."""
        trace = self.environment.trace
        for time_ns in range(start_ns, stop_ns, _POLL_INTERVAL_NS):
            self.environment.run_until(time_ns)
            trace.final_statuses = {
                node: item.get_status() for node, item in self.processes.items()
            }
            # A delayed message of a replaced disk can still make a member await a confirmation.
            if time_ns < self.environment.delayed_arrival_ns + SECOND_NS:
                continue
            if set(self.processes) <= set(self._site.members) and all(
                _is_caught_up(status) and status.revision == self._site.revision
                for status in trace.final_statuses.values()
            ):
                return True
        return False

    def _reread_history(self, stop: int) -> None:
        """Read every delivered frame before stop, and those around each, such as an outage's."""
        environment = self.environment
        frames = {FIRST_FRAME, *(item.decision.frame for item in environment.trace.deliveries)}

        def read_next(process: NodeProcess, answer: ReadAnswer) -> None:
            frame = answer.first_frame + max(1, len(answer.outcomes))
            if len(answer.outcomes) in (0, MAX_READ_ENTRIES):
                frame = min((item for item in frames if item >= frame), default=stop)
            if frame < stop:
                process.read_frames(frame, stop - frame, functools.partial(read_next, process))

        for process in self.processes.values():
            process.read_frames(FIRST_FRAME, 1, functools.partial(read_next, process))
        while any(process.has_pending_final_read for process in self.processes.values()):
            environment.run_until(environment.now_ns + _POLL_INTERVAL_NS // 10)

    def _send_message(self, source: int, destination: int, payload: bytes) -> None:
        for message in decode_messages(payload):
            if isinstance(message, Accept):
                self.environment.trace.proposers[message.span.value.outcome].add(source)
        for arrival_ns in self.environment.draw_arrivals_ns(source, destination):
            self.environment.call_at(
                arrival_ns, self._deliver_message, source, destination, payload
            )

    def _deliver_message(self, source: int, destination: int, payload: bytes) -> None:
        if process := self.processes.get(destination):
            if self.environment.log:
                for message in decode_messages(payload):
                    self._log_event(f"{source} -> {destination} {message}")
            process.deliver_input(process.replica.receive_message, source, payload)

    def _log_event(self, text: str) -> None:
        if self.environment.log:
            self.environment.log(f"{self.environment.now_ns / SECOND_NS:9.4f} {text}")

    def _start_node(self, node: int) -> None:
        is_down = node in self._destroyed_nodes or self.environment.find_fault(
            node, FaultKind.CRASH
        )
        if node in self._targets and node not in self.processes and not is_down:
            self._log_event(f"node {node} starts")
            if node in self._started_nodes:
                self.environment.trace.restarts.append(Restart(self.environment.now_ns, node))
            self._started_nodes.add(node)
            self.processes[node] = NodeProcess(
                self.environment, node, self.disks[node], self._targets[node], self._send_message
            )
            bound = self._vote_bounds.pop(node, VoteBound())
            self.processes[node].replica.inherit_vote_bound(bound)
            if not self.environment.trace.deliveries:  # As `polefuse site bootstrap` does.
                process = self.processes[node]
                process.deliver_input(process.replica.apply_permit, Permit(HISTORY_ID))

    def _stop_node(self, node: int) -> None:
        if process := self.processes.pop(node, None):
            self._log_event(f"node {node} stops")
            process.kill_process()

    def _take_snapshot(self, fault: Fault) -> None:
        self._snapshots[fault] = self.environment.now_ns, self.disks[fault.node].take_snapshot()

    def _start_fault(self, fault: Fault) -> None:
        self._log_event(f"start {fault}")
        self.environment.active_faults.append(fault)
        if fault.kind is FaultKind.CRASH:
            if fault.keeps_vote_bound and (process := self.processes.get(fault.node)):
                self._vote_bounds[fault.node] = process.replica.vote_bound
            self._stop_node(fault.node)
        elif fault.kind is FaultKind.DESTROY and self._may_destroy_node():
            self._destroyed_nodes += (fault.node,)
            self._lost_disk_node = fault.node
            self._stop_node(fault.node)
            trace, now_ns = self.environment.trace, self.environment.now_ns
            trace.restarts.append(Restart(now_ns, fault.node, is_final=True))
            trace.data_losses.append(DataLoss(now_ns, fault.node))
            self._poll_replacement(self._site.members, 0)

    def _may_destroy_node(self) -> bool:
        """A node is destroyed only in a sector that has run, and whose other disks are intact."""
        is_intact = self._lost_disk_node in (None, self._destroyed_node)
        return bool(self.environment.trace.deliveries) and is_intact

    def _end_fault(self, fault: Fault) -> None:
        self._log_event(f"end {fault}")
        self.environment.active_faults.remove(fault)
        if fault.kind is FaultKind.CRASH:
            self._damage_disk(fault)
            self._start_node(fault.node)

    def _damage_disk(self, fault: Fault) -> None:
        disk, rng = self.disks[fault.node], self.environment.rng
        if fault.disk is DiskState.INTACT or fault.node not in self._targets:
            return
        disk.lose_power(rng)
        if fault.disk is DiskState.POWER_LOSS or self._lost_disk_node is not None:
            return
        self._log_event(f"the disk of node {fault.node} becomes {fault.disk.value}")
        self._lost_disk_node = fault.node
        kept_ns, snapshot = self._snapshots.get(fault, (0, {}))
        loss = DataLoss(self.environment.now_ns, fault.node, kept_ns)
        self.environment.trace.data_losses.append(loss)
        if fault.disk is DiskState.CORRUPT:
            # Corruption may stay undetected, so this disk counts as lost until the end.
            for _ in range(rng.randint(1, 5)):
                disk.corrupt_byte(rng)
        else:
            # Only the fence protects against a rollback that leaves no trace.
            roll_back = disk.roll_back_machine if fault.at_ns % 2 else disk.restore_snapshot
            roll_back(snapshot)
            self._roll_back_site(fault.node)
            self._poll_recovery(fault.node, None, 0)

    def _roll_back_site(self, node: int) -> None:
        """Revisions after a node's installation are on its disk. It fetches them again later."""
        environment = self.environment
        self._targets[node] = self._installed_sites[node]
        arrival_ns = environment.now_ns + draw_duration_ns(environment.rng, 100, 5000)
        environment.call_at(arrival_ns, self._install_site, node, self._site)

    def _poll_recovery(self, node: int, previous: NodeProcess | None, poll_count: int) -> None:
        environment, process = self.environment, self.processes.get(node)
        is_healthy = (
            process is not None
            and process is previous
            and not any(fault.node == node for fault in environment.active_faults)
            and _is_caught_up(process.get_status())
        )
        poll_count = poll_count + 1 if is_healthy else 0
        if poll_count == _RECOVERY_POLL_COUNT:
            self._lost_disk_node = None
        else:
            environment.call_at(self._get_poll_ns(), self._poll_recovery, node, process, poll_count)

    def _poll_replacement(self, old_members: tuple[int, ...], poll_count: int) -> None:
        """Another disk may be lost once a new member has stored the destroyed node's frames."""
        statuses = {node: item.get_status() for node, item in self.processes.items()}
        is_replaced = any(
            node in status.members and node not in old_members and _is_caught_up(status)
            for node, status in statuses.items()
            if not any(fault.node == node for fault in self.environment.active_faults)
            and set(status.members).isdisjoint(self._site.destroyed_nodes)
        )
        poll_count = poll_count + 1 if is_replaced else 0
        if poll_count == _RECOVERY_POLL_COUNT:
            self._lost_disk_node = None
        else:
            poll_ns = self._get_poll_ns()
            self.environment.call_at(poll_ns, self._poll_replacement, old_members, poll_count)

    def _get_poll_ns(self) -> int:
        """Return the time of the next poll, skipping an outage of all nodes."""
        environment = self.environment
        ends_ns = (fault.at_ns + fault.duration_ns for fault in environment.active_faults)
        start_ns = (
            environment.now_ns if self.processes else min(ends_ns, default=environment.now_ns)
        )
        return start_ns + _POLL_INTERVAL_NS

    def _publish_change(self, change: Change) -> None:
        environment, members = self.environment, set(change.members)
        if not environment.trace.deliveries:
            # Before the sector has run, the operator may name other initial members, one at most.
            if any(len(members - nodes) > 1 for nodes in self._initial_member_sets):
                return
            self._initial_member_sets.append(members)
        self._site = replace(
            self._site,
            revision=self._site.revision + 1,
            members=change.members,
            destroyed_nodes=self._destroyed_nodes,
        )
        self._log_event(f"revision {self._site.revision}: {change}")
        for node in range(len(self.disks)):
            arrival_ns = environment.now_ns + environment.rng.randrange(change.spread_ns)
            environment.call_at(arrival_ns, self._install_site, node, self._site)

    def _install_site(self, node: int, site: EpochSettings) -> None:
        if site is not self._site or (node not in self._targets and node not in site.members):
            return
        self._targets[node] = site
        self._installed_sites.setdefault(node, site)
        if process := self.processes.get(node):
            process.replica.set_target(site)
        self._start_node(node)
        if node not in site.members:
            self._poll_retirement(node, site)

    def _poll_retirement(self, node: int, site: EpochSettings) -> None:
        if self._targets.get(node) is not site:
            return
        if node in self.processes and self.processes[node].get_status().is_retired:
            del self._targets[node]
            self._stop_node(node)
            self.disks[node].restore_snapshot({})
            self.environment.trace.data_losses.append(DataLoss(self.environment.now_ns, node))
        else:
            self.environment.call_at(self._get_poll_ns(), self._poll_retirement, node, site)


def _is_caught_up(status: ReplicaStatus) -> bool:
    return status.is_ready and status.missing_frame_count == 0 and status.disk_error is None
