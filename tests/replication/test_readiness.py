"""A replica reports itself as ready only while it can vote."""

import pytest

from polefuse.constants import SECOND_NS
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import FaultKind, Schedule
from tests.support.replication.recovery import build_cluster, get_status_at
from tests.support.replication.scripted_schedules import build_change, build_fault


@pytest.mark.parametrize(
    ("kind", "amount"), [(FaultKind.FILL_DISK, 0), (FaultKind.STALL_DISK, 5 * SECOND_NS)]
)
def test_replica_whose_disk_takes_no_votes_is_not_ready(kind, amount):
    cluster = build_cluster(build_fault(2, 5, kind, 2, amount))
    status = get_status_at(cluster, 6, 2)
    assert not status.is_ready
    assert status.disk_error in status.unready_reason
    assert get_status_at(cluster, 20, 2).is_ready


def test_only_members_of_the_epoch_in_force_are_ready():
    faults = (build_fault(1.5, 6, FaultKind.CRASH, 1),)
    cluster = Cluster(Schedule(1, faults, (build_change(2, (0, 1, 3)),), is_single_fault=False))
    joining = get_status_at(cluster, 7, 3)
    assert (joining.members, joining.is_ready) == ((0, 1, 2), False)
    assert "no vote" in joining.unready_reason
    assert get_status_at(cluster, 7, 2).is_ready
    assert get_status_at(cluster, 20, 3).is_ready


def test_intact_directory_is_never_called_empty_during_a_restart():
    faults = [build_fault(3, 1, FaultKind.CRASH, node) for node in range(3)]
    cluster = build_cluster(*faults, is_single_fault=False)
    reasons = [get_status_at(cluster, 4 + index / 1000, 0).unready_reason for index in range(900)]
    assert reasons[0] == "it has not yet read its data directory" and reasons[-1] is None
    assert not any("empty" in reason for reason in reasons if reason)
