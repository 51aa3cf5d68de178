"""Measured statistics of rough traffic against the documented ones, from the objects alone."""

import itertools

import numba
import numpy as np
import pytest

from benchmarks.world_statistics import (
    count_collisions,
    measure_continuity,
    measure_hazards,
    measure_population,
    record_traffic,
)
from polefuse.constants import BUS, CAR, PEDESTRIAN
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.world.grid import build_sector_layout
from polefuse.simulation.world.objects import concatenate_records
from polefuse.simulation.world.traffic.generated_traffic import GeneratedTraffic
from polefuse.simulation.world.traffic.jaywalking import steer_jaywalker
from polefuse.simulation.world.traffic.model import TRAFFIC_BEHAVIOURS
from polefuse.simulation.world.traffic.state import AGENT_DTYPE

ROUGH = TRAFFIC_BEHAVIOURS["rough"]


def record_unscripted(model, *overrides):
    scenario = load_scenario("field", ["traffic.hazards_per_minute=0", *overrides])
    layout = build_sector_layout(scenario, 0)
    traffic = GeneratedTraffic(scenario, layout, np.random.default_rng(5), model)
    return layout, [traffic.advance_step() for _ in range(scenario.recorded_frame_count)]


def split_tracks(frames, object_class):
    objects = concatenate_records(frames)
    objects = objects.compress(objects["object_class"] == object_class)
    objects = objects.take(np.argsort(objects["id"], kind="stable"))
    return np.split(objects, np.flatnonzero(np.diff(objects["id"])) + 1)


def get_local_points(track, block_length_m=100):
    """Return complex positions relative to the nearest intersection."""
    points_m = track["x_m"] + 1j * track["y_m"]
    return points_m - block_length_m * np.round(points_m / block_length_m)


def get_velocities(track):
    return track["velocity_x_m_s"] + 1j * track["velocity_y_m_s"]


@pytest.fixture(scope="module")
def recording():
    return record_traffic(load_scenario("field", ["seed=11", "duration_s=120"]))


def test_population_and_continuity_match_calm_traffic(recording):
    layout, frames, near_misses_per_minute = recording
    population = measure_population(layout, frames[::5])
    assert population["mean_count"] == pytest.approx(20, abs=0.4)
    assert population["class_shares"] == pytest.approx([0.47, 0.05, 0.03, 0.08, 0.37], abs=0.01)
    assert population["stationary_share"] == pytest.approx(0.4, abs=0.03)
    assert near_misses_per_minute.sum() == pytest.approx(2, rel=0.25)
    continuity = measure_continuity(layout, frames)
    assert continuity["max_jump_m"] < 0.02
    assert continuity["max_acceleration_m_s2"] < 10.5
    assert count_collisions(layout, frames) == 0


def test_length_varies_by_a_fifth_and_width_by_a_tenth(recording):
    cars = np.array([track[0] for track in split_tracks(recording.frames[::50], CAR)])
    scales = cars["height_m"] / 1.5
    stretches = cars["length_m"] / 4.5 / scales - 1
    assert np.percentile(stretches, (0, 25, 100)) == pytest.approx((-0.2, -0.1, 0.2), abs=0.015)
    assert cars["width_m"] / 1.8 / scales - 1 == pytest.approx(stretches / 2)


def test_vehicles_wander_and_three_in_ten_change_lane_over_25_m():
    # Unlinked and nearly empty streets: a track has one approach, and an attempt finds a gap.
    site = ("site.block_length_m=500", "traffic.mean_objects=3", "traffic.zipf_exponent=0")
    model = ROUGH._replace(jaywalkers_per_intersection=0)
    _, frames = record_unscripted(model, *site, "duration_s=600")
    amplitudes_m, change_lengths_m = [], []
    for track in split_tracks(frames, CAR):
        points_m = get_local_points(track, 500) / 1j ** round(track["heading_rad"][0] * 2 / np.pi)
        if points_m[0].real > -54 or points_m[-1].real < -15:
            continue
        points_m = points_m[points_m.real < -15]
        lateral_m = points_m.imag + 3.2  # from the line between the two lanes
        if lateral_m[0] * lateral_m[-1] > 0:
            amplitudes_m.append(abs(abs(lateral_m) - 1.6).max())
        else:
            # A half cosine covers the middle half of its width in a third of its length.
            is_middle = abs(lateral_m[1:] + lateral_m[:-1]) < 1.6
            change_lengths_m.append(3 * np.diff(points_m.real)[is_middle].sum())
    assert amplitudes_m == pytest.approx([0.25] * len(amplitudes_m), abs=0.005)
    assert len(change_lengths_m) / len(change_lengths_m + amplitudes_m) == pytest.approx(
        0.3, abs=0.05
    )
    assert np.mean(change_lengths_m) == pytest.approx(25, abs=1)


def test_drivers_brake_at_up_to_4_5_m_s2():
    _, frames = record_unscripted(ROUGH._replace(jaywalkers_per_intersection=0))
    tracks = list(itertools.chain(*(split_tracks(frames, index) for index in range(BUS + 1))))
    # The last step of a stop drops up to 0.1 m/s more, so steps that end at rest are left out.
    speeds = [abs(get_velocities(track)) for track in tracks]
    decelerations = np.concatenate([-10 * np.diff(values)[values[1:] > 0] for values in speeds])
    # A box's centre also slows down as it enters a curve, by up to 0.7 m/s2.
    assert np.percentile(decelerations[decelerations > 1], 99.5) == pytest.approx(4.5, abs=0.15)
    assert decelerations.max() < 5.2
    is_moving = np.concatenate([values[1:] > 0 for values in speeds])
    turns_rad = np.concatenate([np.diff(track["heading_rad"]) for track in tracks])[is_moving]
    straight = decelerations[(decelerations > 1) & (abs(turns_rad) < 0.01)]
    assert np.percentile(straight, 99.8) == pytest.approx(4.5, abs=0.15)


def test_drivers_do_not_avoid_hazards_in_turns():
    model = ROUGH._replace(jaywalkers_per_intersection=0, lane_change_share=0)
    actual, defensive = (
        measure_hazards(*record_unscripted(variant))["hazard_pair_frames"]
        for variant in (model, model._replace(has_defensive_turns=True))
    )
    assert actual > 2 * defensive


def test_jaywalkers_stop_walk_run_and_turn_back(recording):
    centres, speeds, turn_counts, crossing_counts = [], [], [], []
    for track in split_tracks(recording.frames, PEDESTRIAN):
        points_m = get_local_points(track)
        leg = 1j ** round(np.angle(points_m[0]) * 2 / np.pi)
        stations_m, offsets_m = (points_m / leg).real, (points_m / leg).imag
        if np.ptp(stations_m) > 1e-6 or abs(offsets_m).min() > 4:
            continue
        assert 18 <= stations_m[0] <= 36
        centres.append(np.round(track["x_m"][0] + 1j * track["y_m"][0] - points_m[0]))
        velocities = (get_velocities(track) / leg).imag
        speeds.append(abs(velocities).max())
        is_in_road = abs(offsets_m[1:]) < 7
        turn_counts.append(np.sum(is_in_road & (velocities[1:] * velocities[:-1] < 0)))
        crossing_counts.append(np.sum(offsets_m[1:] * offsets_m[:-1] < 0))
    assert np.unique(centres, return_counts=True)[1].max() == 2
    assert len(centres) > 45
    assert max(speeds) == pytest.approx(2.8, abs=0.01)
    assert 0 < sum(turn_counts) < 2 * sum(crossing_counts)


def test_jaywalkers_choose_a_gait_every_1_to_4_s():
    @numba.njit
    def record_states(states):
        for step in range(1, len(states)):
            states[step] = states[step - 1]
            steer_jaywalker(states[step], states[:0], step)

    states = np.zeros(100_000, AGENT_DTYPE)
    states["desired_speed_m_s"], states["running_speed_m_s"] = 1.35, 2.8
    record_states(states)
    end_steps, indices = np.unique(states["activity_end_step"][1:], return_index=True)
    counts = np.unique(states["gait_speed_m_s"][1:][indices], return_counts=True)[1]
    assert np.percentile(np.diff(end_steps), (0, 50, 100)).tolist() == [10, 25, 40]
    assert counts / len(indices) == pytest.approx([0.35, 0.5, 0.15], abs=0.02)
