"""Shared helpers for the tests of final expiry."""

from msgspec.structs import replace

from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_frame
from tests.support.known_issues import check_precondition
from tests.support.replication.recovery import build_cluster, read_frame
from tests.support.replication.retention import report_pole_clock
from tests.support.replication.scripted_schedules import build_fault

RETENTION_FRAMES = 50


def list_revived_reads(cluster, source_node, start_s, stop_s, interval_ns=FRAME_PERIOD_NS // 20):
    """Reread on the other nodes each frame as soon as source_node answers that it has expired."""
    environment, expired_frame, revived_reads = cluster.environment, 0, []
    environment.run_until(start_s * SECOND_NS)
    while environment.now_ns < stop_s * SECOND_NS:
        read_count = len(environment.trace.rereads)
        source = cluster.processes[source_node]
        source.read_frames(source.get_status().first_retained_frame, 1)
        source.read_frames(source.get_status().first_retained_frame - 1, 1)
        for node in set(cluster.processes) - {source_node}:
            cluster.processes[node].read_frames(expired_frame, 1)
        environment.run_until(environment.now_ns + interval_ns)
        reads = [(item.node, item.answer) for item in environment.trace.rereads[read_count:]]
        revived_reads += [
            (node, answer)
            for node, answer in reads
            if node != source_node
            and (answer.first_frame, answer.status) == (expired_frame, ReadStatus.FOUND)
        ]
        for node, answer in reads:
            if node == source_node and answer.status is ReadStatus.EXPIRED:
                expired_frame = max(expired_frame, answer.first_frame)
    has_advanced = expired_frame > get_frame(start_s * SECOND_NS) - RETENTION_FRAMES
    check_precondition(has_advanced, "source_node has expired frames")
    return revived_reads


def list_statuses_after_restart(isolation_s, has_poles=False, is_raised_again=False):
    """Return the answers of node 2, which was down while a lower retention period expired a frame.

    Its first isolation_s without peers represent the TLS handshakes, or a partition.
    """
    faults = (
        build_fault(12, 10, FaultKind.CRASH, 2),
        build_fault(21, 1 + isolation_s, FaultKind.ISOLATE, 2),
    )
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=1000)
    environment, frame = cluster.environment, get_frame(5 * SECOND_NS)
    changes = [(2, 13, RETENTION_FRAMES), (3, 17, 1000)]
    for revision, time_s, frame_count in changes[: 1 + is_raised_again]:
        environment.run_until(time_s * SECOND_NS)
        for node in (0, 1):
            replica = cluster.processes[node].replica
            applied = replica.get_epoch(frame).configuration
            replica.set_target(replace(applied, revision=revision, retention_frames=frame_count))
    environment.run_until(21 * SECOND_NS)
    is_expired = read_frame(cluster, 0, frame).status is ReadStatus.EXPIRED
    check_precondition(is_expired, "node 0 has expired the frame")
    read_count = len(environment.trace.rereads)
    for index in range(1, 300):
        environment.run_until(22 * SECOND_NS + index * SECOND_NS // 100)
        if has_poles:
            report_pole_clock(cluster, 2)
        cluster.processes[2].read_frames(frame, 1)
    reads = environment.trace.rereads[read_count:]
    return {item.answer.status for item in reads if item.answer.first_frame == frame}
