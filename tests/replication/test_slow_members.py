"""A member that answers late does not block a change of the configuration."""

import pytest

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.simulation.schedules.checkers import find_violations
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import FaultKind, Schedule
from tests.support.replication.scripted_schedules import build_change, build_fault


@pytest.mark.parametrize("write_delay_ms", [350, 600, 1500])
@pytest.mark.parametrize("slow_node", range(3))
def test_member_with_a_slow_disk_can_be_replaced(slow_node, write_delay_ms):
    fault = build_fault(1, 40, FaultKind.STALL_DISK, slow_node, write_delay_ms * MILLISECOND_NS)
    members = tuple(node for node in range(4) if node != slow_node)
    changes = (build_change(5, members),)
    cluster = Cluster(Schedule(1, (fault,), changes=changes, is_single_fault=False))
    cluster.environment.run_until(30 * SECOND_NS)
    assert [cluster.processes[node].get_status().members for node in members] == [members] * 3
    assert find_violations(cluster.run_schedule()) == {}
