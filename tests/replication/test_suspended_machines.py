"""Machines whose monotonic clocks stand still during a pause, while the wall clocks stay right."""

import pytest

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.schedule import FaultKind
from polefuse.simulation.schedules.trace import get_frame
from tests.support.replication.clock_steps import (
    build_steps,
    build_suspension,
    stop_monotonic_clocks,
)
from tests.support.replication.recovery import (
    assert_on_time,
    build_cluster,
    get_status_at,
    read_frame,
    run_cluster,
)
from tests.support.replication.scripted_schedules import build_fault
from tests.support.sector_cluster import start_cluster


@pytest.mark.parametrize("duration_s", [0.3, 0.7, 4])
def test_suspensions_of_two_nodes_in_turn_make_nothing_late(duration_s):
    faults = *build_suspension(3, duration_s, 2), *build_suspension(13, duration_s, 1)
    cluster = stop_monotonic_clocks(build_cluster(*faults))
    cluster.environment.run_until(25 * SECOND_NS)
    assert_on_time(run_cluster(cluster), 2, 24)


@pytest.mark.parametrize("duration_s", [2, 8])
@pytest.mark.parametrize("is_down", [False, True])
def test_suspended_nodes_adopt_the_time_of_the_one_that_kept_running(is_down, duration_s):
    other_faults = build_suspension(3, duration_s, 2)
    if is_down:
        other_faults = [build_fault(2, 20, FaultKind.CRASH, 2)]
    faults = *build_suspension(3, duration_s, 1), *other_faults
    cluster = stop_monotonic_clocks(build_cluster(*faults, is_single_fault=False))
    for index in range(160):
        assert abs(get_status_at(cluster, 3 + index / 10, 0).clock_offset_ns) < 10 * MILLISECOND_NS
    assert_on_time(cluster.environment.trace, 5 + duration_s, 18)


def test_resumed_node_does_not_deny_the_frames_of_its_suspension():
    faults = build_fault(3, 6, FaultKind.PAUSE, 2), build_fault(2.9, 8, FaultKind.ISOLATE, 2)
    cluster = stop_monotonic_clocks(build_cluster(*faults))
    cluster.environment.run_until(round(9.01 * SECOND_NS))
    assert read_frame(cluster, 2, get_frame(8 * SECOND_NS)).status is ReadStatus.UNKNOWN


def test_suspension_lets_no_later_step_of_all_clocks_move_the_group():
    faults = *build_suspension(3, 8, 1), *build_suspension(3, 8, 2), *build_steps(20, 6, 3)
    cluster = stop_monotonic_clocks(build_cluster(*faults, is_single_fault=False))
    for node in range(3):
        assert "most clocks are +3.0 s" in get_status_at(cluster, 25, node).unready_reason


def test_poles_get_no_time_from_a_node_that_may_have_been_suspended():
    cluster = start_cluster()
    pole = cluster.settings.pole_ids[0]
    cluster.pole_skews_ns[None] = 8 * SECOND_NS  # of the nodes' wall clocks
    cluster.boot_pole(pole)
    cluster.run_frames(10)
    assert not cluster.agents[pole].clock.is_verified
    cluster.run_frames(30)
    assert cluster.agents[pole].clock.is_verified
