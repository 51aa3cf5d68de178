"""Shared helpers for the tests of site changes."""

from polefuse.replication.interface import Permit
from polefuse.simulation.schedules.schedule import DiskState, FaultKind
from tests.support.replication.recovery import build_cluster
from tests.support.replication.scripted_schedules import build_change, build_fault


def accept_losses(cluster):
    cluster.environment.trace.restored_ns = cluster.environment.now_ns
    for process in cluster.processes.values():
        process.deliver_input(process.replica.apply_permit, Permit(accepts_loss=True))


def build_cluster_that_forgets_an_epoch():
    return build_cluster(
        build_fault(2, 7, FaultKind.ISOLATE, 2),
        build_fault(9, 0.1, FaultKind.CRASH, 1, disk=DiskState.EMPTY),
        build_fault(9, 3, FaultKind.ISOLATE, 0),
        changes=(build_change(4, (0, 1, 2)),),
        is_single_fault=False,
    )
