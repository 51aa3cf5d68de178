"""Shared helpers for the tests of clock steps."""

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import Permit
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_frame
from tests.support.replication.scripted_schedules import build_fault

ALL_NODES = (0, 1, 2)


def build_steps(at_s, duration_s, step_s, nodes=ALL_NODES):
    step_ns = round(step_s * SECOND_NS)
    return [build_fault(at_s, duration_s, FaultKind.SKEW_CLOCK, node, step_ns) for node in nodes]


def build_restart(at_s):
    return [build_fault(at_s, 1, FaultKind.CRASH, node) for node in ALL_NODES]


def take_backups(cluster, at_s):
    cluster.environment.run_until(round(at_s * SECOND_NS))
    return [cluster.disks[node].take_snapshot() for node in ALL_NODES]


def install_backup(cluster, at_s, node, backup):
    """Replace the files of a stopped node, whose machine keeps its host record."""
    cluster.environment.run_until(round(at_s * SECOND_NS))
    host_record = cluster.disks[node].read_host_record()
    cluster.disks[node].restore_snapshot(backup)
    cluster.disks[node].write_host_record(host_record)


def restore_site(cluster, at_s, step_s=0, **fields):
    cluster.environment.run_until(round(at_s * SECOND_NS))
    frame = get_frame(cluster.environment.now_ns + step_s * SECOND_NS)
    permit = Permit(accepts_loss=True, current_frame=frame, **fields)
    for process in cluster.processes.values():
        process.deliver_input(process.replica.apply_permit, permit)


def build_suspension(at_s, duration_s, node):
    kinds = FaultKind.PAUSE, FaultKind.ISOLATE
    return [build_fault(at_s, duration_s, kind, node) for kind in kinds]


def stop_monotonic_clocks(cluster):
    """Make each pause of the schedule of cluster stop the monotonic clock of its node."""

    def subtract_pause(fault):
        cluster.processes[fault.node]._monotonic_origin_ns -= fault.duration_ns

    for fault in cluster.environment.trace.schedule.faults:
        if fault.kind is FaultKind.PAUSE:
            cluster.environment.call_at(fault.at_ns + fault.duration_ns, subtract_pause, fault)
    return cluster
