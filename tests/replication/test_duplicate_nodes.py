"""A second process of node 0 runs beside node 2, and a partition separates both from the others."""

from unittest.mock import Mock

import pytest

from polefuse.constants import SECOND_NS
from polefuse.replication.consensus.voters import FENCED_WEIGHT, UNFENCED_WEIGHT
from polefuse.replication.recovery.foreign_service import ForeignService
from polefuse.simulation.schedules.checkers import check_agreement
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.node import NodeProcess, ObservedDisk
from polefuse.simulation.schedules.schedule import DiskState, FaultKind, Schedule
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.requests import LossRecord
from tests.support.known_issues import mark_known_issue
from tests.support.replication.acceptor import FRAME, ScriptedGroup
from tests.support.replication.recovery import (
    assert_on_time,
    build_cluster,
    get_status_at,
    run_cluster,
)
from tests.support.replication.scripted_schedules import build_fault


class SplitCluster(Cluster):
    duplicate = None

    def start_duplicate(self, prepare_disk):
        disk = ObservedDisk(self.environment, 0)
        prepare_disk(disk, self.disks[0].take_snapshot())
        self.duplicate = NodeProcess(
            self.environment, 0, disk, self._targets[0], self._send_from_duplicate
        )

    def _send_from_duplicate(self, source, destination, payload):
        if destination == 2:
            self._send_to_process(self.processes[2], source, payload)

    def _send_message(self, source, destination, payload):
        if self.duplicate is None or 2 not in (source, destination):
            super()._send_message(source, destination, payload)
        elif destination == 0:
            self._send_to_process(self.duplicate, source, payload)

    def _send_to_process(self, process, source, payload):
        arguments = process.deliver_input, process.replica.receive_message, source, payload
        self.environment.call_at(self.environment.now_ns + 500_000, *arguments)


@pytest.mark.parametrize(
    "prepare_disk",
    [
        pytest.param(lambda *_: None, id="empty"),
        pytest.param(ObservedDisk.restore_snapshot, id="file_copy"),
        pytest.param(
            ObservedDisk.roll_back_machine,
            id="machine_image",
            marks=mark_known_issue("node 2 cannot tell this from a restart while node 1 is down"),
        ),
    ],
)
def test_second_process_across_a_partition_forks_nothing(prepare_disk):
    cluster = SplitCluster(Schedule(1, ()))
    cluster.environment.run_until(4 * SECOND_NS)
    cluster.start_duplicate(prepare_disk)
    cluster.environment.run_until(12 * SECOND_NS)
    assert list(check_agreement(cluster.environment.trace)) == []
    assert_on_time(cluster.environment.trace, 2, 11)


def test_empty_disk_names_the_absent_member_and_serves_once_that_returns():
    faults = (
        build_fault(3, 9, FaultKind.ISOLATE, 1),
        build_fault(5, 1, FaultKind.CRASH, 0, disk=DiskState.EMPTY),
    )
    cluster = build_cluster(*faults, is_single_fault=False)
    assert "start nodes [1]" in get_status_at(cluster, 11, 0).unready_reason
    cluster.environment.run_until(17 * SECOND_NS)
    assert_on_time(run_cluster(cluster), 14, 16)


def test_running_replica_is_fenced_once_another_disk_is_confirmed_in_its_place():
    group = ScriptedGroup()
    for node in (1, 2):
        group.send_heartbeat(node)
    assert group.request_vote(FRAME + 20) == UNFENCED_WEIGHT
    group.send_heartbeat(1, losses=LossRecord([], [(FRAME + 21, 0)]))
    assert group.request_vote(FRAME + 40) == FENCED_WEIGHT


@pytest.mark.parametrize(
    ("poles", "pole_count", "age_frames", "is_admitted"),
    [((4, 5), 8, 0, False), ((4,), 1, 0, False), ((4,), 8, 0, True), ((4, 5), 8, 201, True)],
)
def test_two_poles_with_recent_grants_contradict_a_new_process(
    poles, pole_count, age_frames, is_admitted
):
    service, summary = ForeignService(), Mock(known_bounds=[0, FRAME], fence_frame=MAX_FRAME)
    for pole in poles:
        service.observe_hello(pole, FRAME + 50, True, pole_count)
    frame = FRAME + 50 + age_frames
    assert service.admit_heartbeat(0, summary, [0, FRAME], frame) == is_admitted
    assert service.admit_heartbeat(0, summary, [0, FRAME + 40], frame)
    assert not service.ignored_nodes
