"""Unreported latencies: delayed copies, scenes without vehicles, and the published covariance."""

import numpy as np
import pytest

from polefuse.constants import FRAME_PERIOD_S
from polefuse.evaluation.report import build_report
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import summarize_scenario
from tests.fusion.scenes import FIRST_FRAME, Actor, Scene


def fuse_views(scene, actors_by_pole):
    """Advance scene by one frame, in which each pole sees its own list of actors."""
    scene.step += 1
    parts = []
    for pole, scene.actors in enumerate(actors_by_pole):
        parts.append(scene.measure_actors([pole]))
    pole_rows, indices, measurements = zip(*parts, strict=True)
    joined = measurements[0]._make(map(np.concatenate, zip(*measurements, strict=True)))
    batch = np.concatenate(pole_rows), np.concatenate(indices), joined
    return scene.fusion.fuse_frame(FIRST_FRAME + scene.step, *batch)


def create_actor(step, position_m, velocity_m_s, *class_index):
    return Actor(position_m - velocity_m_s * step * FRAME_PERIOD_S, velocity_m_s, *class_index)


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


@pytest.mark.parametrize(("leader_m_s", "shared_pole_count"), [(4, 1), (0, 1), (0, 0)])
def test_real_rear_end_conflict_raises_an_alarm(leader_m_s, shared_pole_count):
    scene = Scene([])
    follower, leader = Actor(-30 - 2j, leader_m_s + 10 + 0j), Actor(-2j, leader_m_s + 0j)
    views = [[follower], [follower], [leader], [leader] + [follower] * shared_pole_count]
    results = [fuse_views(scene, views) for _ in range(15)]
    assert results[-1].hazards.is_alarm.tolist() == [True]
    assert results[-1].hazards.time_to_collision_s[0] > 1


@pytest.mark.parametrize("latency_ms", [[0, 0], [100, 150]])
@pytest.mark.parametrize("profile", ["standard", "field"])
def test_ellipse_allows_for_a_latency_that_all_poles_share(profile, latency_ms):
    sensors = {"profile": profile, "latency_ms": latency_ms}
    settings = {"seed": 21, "duration_s": 10, "site": {"intersections": 9}, "sensors": sensors}
    report = build_report(summarize_scenario(parse_scenario(settings), process_count=1))
    assert 0.9 <= report.tracks.ellipse_coverage <= 0.99
