"""The knock of a pole without partners is tested against the paths of its road users."""

import pytest

from tests.support.fusion.proposals import assert_no_faults, watch_site
from tests.support.fusion.turned_sensors import (
    create_knocked_pole,
    measure_heading_error_deg,
    restart_all_replicas,
    turn_pole,
)


def turn_pole_slowly(site, turn_deg, is_off):
    site.is_stalled = is_off
    for _ in range(100):
        turn_pole(site, turn_deg / 100)
        site.run_frames(1)
    site.is_stalled = False


def assert_confirmed(site, start_s, end_s):
    assert_right_or_doubtful(site, start_s)
    for health in watch_site(site, end_s):
        assert health.is_knocked[0] and not health.is_doubtful[0]


def assert_right_or_doubtful(site, end_s):
    for health in watch_site(site, end_s):
        assert health.is_doubtful[0] or measure_heading_error_deg(site) < 2


@pytest.mark.parametrize("has_takeover", [False, True])
def test_knock_ends_when_the_pole_is_repaired_while_off(has_takeover):
    site = create_knocked_pole(1, 15)
    turn_pole_slowly(site, -15, is_off=True)
    if has_takeover:
        del site.replicas[site.owner_node]
    assert_right_or_doubtful(site, 110)
    assert_no_faults(site, 115)


def test_knock_ends_when_the_running_pole_is_turned_back_slowly():
    site = create_knocked_pole(3, -6)
    turn_pole_slowly(site, 6, is_off=False)
    site.run_until(site.convert_time(110))
    assert_no_faults(site, 115)


def test_knock_is_confirmed_after_an_outage_without_a_repair():
    site = create_knocked_pole(2, 15)
    turn_pole_slowly(site, 0, is_off=True)
    assert_confirmed(site, 105, 125)


def test_knock_is_confirmed_after_an_outage_that_follows_it_at_once():
    site = create_knocked_pole(2, 15, end_s=28)
    turn_pole_slowly(site, 0, is_off=True)
    assert_confirmed(site, 60, 70)


def test_knock_is_confirmed_if_all_replicas_restart_while_it_is_doubtful():
    site = create_knocked_pole(2, 15, end_s=45)
    site.is_stalled = True
    site.run_frames(80)
    assert site.get_fusion().pole_health.is_doubtful[0]
    restart_all_replicas(site)
    site.is_stalled = False
    assert_confirmed(site, 80, 90)


@pytest.mark.parametrize("restart_count", [1, 2])
def test_knock_ends_if_the_pole_is_repaired_while_all_replicas_restart(restart_count):
    site = create_knocked_pole(1, 15, end_s=45)
    site.is_stalled = True
    site.run_frames(10)
    for _ in range(restart_count):
        restart_all_replicas(site)
    turn_pole_slowly(site, -15, is_off=True)
    assert_right_or_doubtful(site, 90)
    assert_no_faults(site, 95)


def test_pole_that_returns_with_a_third_pose_stays_doubtful_also_after_a_restart():
    site = create_knocked_pole(2, 15)
    turn_pole_slowly(site, 15, is_off=True)
    assert_right_or_doubtful(site, 115)
    restart_all_replicas(site)
    assert_right_or_doubtful(site, 135)
