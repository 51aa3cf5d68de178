"""Shared helpers for the tests of site changes."""

from polefuse.replication.interface import Permit


def accept_losses(cluster):
    cluster.environment.trace.restored_ns = cluster.environment.now_ns
    for process in cluster.processes.values():
        process.deliver_input(process.replica.apply_permit, Permit(accepts_loss=True))
