"""Unreported latencies: delayed copies, scenes without vehicles, and the published covariance."""

import numpy as np
import pytest

from benchmarks.pole_calibration import record_health
from polefuse.constants import FRAME_PERIOD_S
from polefuse.evaluation.report import build_report
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import summarize_scenario
from tests.support.fusion.delayed_views import create_actor, create_pedestrians, fuse_views
from tests.support.fusion.proposals import find_faulty_poles
from tests.support.fusion.scenes import Actor, Scene


def create_braking_car(step, delay_s):
    """Return a car that brakes from 12 m/s at 4 m/s² after 2 s, as it was delay_s before step."""
    time_s = step * FRAME_PERIOD_S - delay_s
    braking_s = np.clip(time_s - 2, 0, 3)
    x_m = -40 + 12 * (min(time_s, 2) + braking_s) - 2 * braking_s**2
    return create_actor(step, x_m - 2j, complex(12 - 4 * braking_s))


@pytest.mark.parametrize("delay_s", [0.3, 0.6, 1.5])
def test_braking_car_raises_no_alarm_with_its_delayed_copy(delay_s):
    scene = Scene([])
    for step in range(60):
        delays_s = np.array([0, 1, 0, 1]) * delay_s * (step >= 27)
        fused = fuse_views(scene, [[create_braking_car(step, delay)] for delay in delays_s])
        assert not fused.hazards.is_alarm.any()


@pytest.mark.parametrize(
    ("leader_m_s", "shared_pole_count"), [(4, 1), (0, 1), (0, 0), (4, 0), (9, 0)]
)
def test_real_rear_end_conflict_raises_an_alarm(leader_m_s, shared_pole_count):
    scene = Scene([])
    follower, leader = Actor(-30 - 2j, leader_m_s + 10 + 0j), Actor(-2j, leader_m_s + 0j)
    views = [[follower], [follower], [leader], [leader] + [follower] * shared_pole_count]
    results = [fuse_views(scene, views) for _ in range(15)]
    assert results[-1].hazards.is_alarm.tolist() == [True]
    assert results[-1].hazards.time_to_collision_s[0] > 1


def test_car_that_brakes_beyond_the_view_of_its_followers_poles_raises_an_alarm():
    scene, follower = Scene([]), Actor(-60 - 2j, 12 + 0j)
    for step in range(1, 39):
        leader = create_braking_car(step, 0)
        upstream = [follower] + [leader] * (step < 22)  # their views end at x = -14 m
        downstream = [leader] * (step >= 19)
        fused = fuse_views(scene, [upstream, upstream, downstream, downstream])
    assert fused.hazards.is_alarm.tolist() == [True]
    assert not scene.fusion.pole_health.is_stale.any()


@pytest.mark.parametrize(("delay_s", "speed_m_s"), [(0, 1.2), (0.3, 1.2), (0.6, 1.2), (1.5, 1.2)])
def test_latency_is_found_from_pedestrians_alone_and_so_is_its_end(delay_s, speed_m_s):
    scene = Scene([])
    for expected_s in (np.array([0, delay_s, 0, 0]), np.zeros(4)):
        for step in range(scene.step + 1, scene.step + 1201):
            fuse_views(scene, [create_pedestrians(step, delay, speed_m_s) for delay in expected_s])
        health = scene.fusion.pole_health
        np.testing.assert_allclose(health.latency_s, expected_s, rtol=0.05, atol=0.08)
        np.testing.assert_allclose(health.latency_s, expected_s, atol=0.1)
        np.testing.assert_equal(health.is_stale, expected_s > 0)
        assert not health.is_misaligned.any()


def test_latency_is_found_from_pedestrians_alone_within_30_s():
    scene = Scene([])
    for step in range(1, 301):
        fuse_views(scene, [create_pedestrians(step, item, 0.7) for item in (0, 0.3, 0, 0)])
    assert find_faulty_poles(scene.fusion.pole_health).tolist() == [False, True, False, False]


@pytest.mark.parametrize("delay_ms", [300, 600, 1500])
def test_poles_that_are_late_together_are_reported_and_recover(delay_ms):
    event = {"kind": "degrade_poles", "mode": "stale", "delay_ms": delay_ms, "fraction": 0.5}
    events = [event | {"at_s": 0, "duration_s": 8}]
    scenario = parse_scenario(
        {"seed": 21, "duration_s": 18, "site": {"intersections": 4}, "events": events}
    )
    expected = select_poles(scenario, scenario.events[0])
    assert 2 in expected.reshape(4, 4).sum(axis=1)
    is_stale = np.array([health.is_stale for health in record_health(scenario)])
    np.testing.assert_equal(is_stale[WARM_UP_FRAMES + 50], expected)
    np.testing.assert_equal(is_stale.any(axis=0), expected)
    assert not is_stale[-1].any()


def test_repaired_poles_of_busy_intersections_return_at_a_small_budget():
    event = {"kind": "degrade_poles", "mode": "stale", "delay_ms": 600, "duration_s": 10}
    site = {"intersections": 4, "budget_mbit_s": 0.25}
    settings = {"site": site, "traffic": {"mean_objects": 70}, "events": [event | {"at_s": 0}]}
    healths = record_health(parse_scenario({"seed": 21, "duration_s": 18} | settings))
    assert (healths[WARM_UP_FRAMES + 90].weights == 0).sum() >= 3
    assert healths[-1].weights.all()


@pytest.mark.parametrize("latency_ms", [[0, 0], [100, 150]])
@pytest.mark.parametrize("profile", ["standard", "field"])
def test_ellipse_allows_for_a_latency_that_all_poles_share(profile, latency_ms):
    sensors = {"profile": profile, "latency_ms": latency_ms}
    settings = {"seed": 21, "duration_s": 10, "site": {"intersections": 9}, "sensors": sensors}
    report = build_report(summarize_scenario(parse_scenario(settings), process_count=1))
    assert 0.9 <= report.tracks.ellipse_coverage <= 0.99
