"""Shared helpers for the tests of retention."""

from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.replication.clock.host_clock import HostClock
from polefuse.replication.interface import ReadStatus
from polefuse.replication.replica import Replica
from polefuse.simulation.schedules.node import NodeProcess
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_frame
from tests.support.replication.recovery import build_cluster, read_frame, run_cluster
from tests.support.replication.scripted_schedules import build_fault


def report_pole_clock(cluster, node):
    """Act as the only pole of the sector, which has kept the time of the group."""
    process, frame = cluster.processes[node], get_frame(cluster.environment.now_ns)
    process.deliver_input(
        lambda now: process.replica.observe_pole_clock(0, frame, now.monotonic_ns, pole_count=1)
    )


def install_host_clocks(monkeypatch, evidence):
    """Give the machines NTP, one boot for all runs, or a boot ID without its monotonic clock."""
    start_process = NodeProcess.__init__

    def start_on_machine(process, environment, *arguments):
        def build_replica(identity, phase_ns, first_frame, target, _now, worker_load):
            clock = HostClock()
            clock.boot_id = str(identity.incarnation)
            if evidence == "ntp":
                origin_ns = get_frame(0) * FRAME_PERIOD_NS
                clock.read_latest_unix_ns = lambda: origin_ns + environment.now_ns
            elif evidence in ("same boot", "time namespace"):
                clock.boot_id = str(identity.node)
                process._monotonic_origin_ns = 0 if evidence == "same boot" else -environment.now_ns
            now = process._read_clocks()
            return Replica(
                identity, phase_ns, first_frame, target, now, worker_load, host_clock=clock
            )

        monkeypatch.setattr("polefuse.simulation.schedules.node.Replica", build_replica)
        start_process(process, environment, *arguments)

    monkeypatch.setattr(NodeProcess, "__init__", start_on_machine)


def check_lone_replica_reads(has_poles):
    faults = [build_fault(12, 6, FaultKind.CRASH, 2)]
    faults += [build_fault(17.9, 5, FaultKind.CRASH, node) for node in (0, 1)]
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=100)
    expired_frame, retained_frame = get_frame(5 * SECOND_NS), get_frame(10 * SECOND_NS)
    cluster.environment.run_until(17 * SECOND_NS)
    assert read_frame(cluster, 0, expired_frame).status is ReadStatus.EXPIRED
    cluster.environment.run_until(18 * SECOND_NS + SECOND_NS // 2)
    if has_poles:
        report_pole_clock(cluster, 2)
    assert read_frame(cluster, 2, expired_frame).status is ReadStatus.UNKNOWN
    assert read_frame(cluster, 2, retained_frame).status is ReadStatus.FOUND
    run_cluster(cluster)
