"""Online calibration: wrong poses and latencies, biases, fields of view, and excluded poles."""

import dataclasses
import functools

import numpy as np
import pytest

from benchmarks.pole_calibration import record_health
from polefuse.errors import InputError
from polefuse.evaluation.report import build_report
from polefuse.fusion.calibration.priors import PolePrior, read_pole_priors
from polefuse.fusion.interface import Coverage
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import summarize_scenario
from tests.support.fusion.calibration import (
    SETTINGS,
    accept_health,
    estimate_visibilities,
    export_priors,
    fuse_batches,
    list_estimates,
    measure_surface_share_errors,
    replace_fields,
    simulate_world,
    survey_wrongly,
)
from tests.support.fusion.proposals import (
    find_faulty_poles,
    measure_displacements,
)
from tests.support.fusion.scenes import BUNDLE, score_frames, select_rows

FAULTY_ROWS = [0, 5, 10, 15]  # one pole of each intersection
IS_FAULTY = np.isin(np.arange(16), FAULTY_ROWS)


@functools.cache
def fuse_healthy_world():
    return fuse_batches(*simulate_world()[:2])[1]


def count_objects(results):
    return sum((result.objects.scores > 0.5).sum() for result in results)


def count_alarms(results):
    return sum(result.hazards.is_alarm.sum() for result in results)


def assert_matches_healthy_results(results, first_frame):
    frames = simulate_world()[2][first_frame:]
    actual, expected = results[first_frame:], fuse_healthy_world()[first_frame:]
    assert score_frames(actual, frames).mean_ap > score_frames(expected, frames).mean_ap - 1
    assert count_objects(actual) < 1.02 * count_objects(expected)
    assert count_alarms(actual) <= 1.2 * count_alarms(expected) + 3


def move_faulty_tokens(batch, move_positions):
    positions = batch[3].position_xy_m
    moved = np.where(IS_FAULTY[batch[1], None], move_positions(positions), positions)
    return replace_fields(batch, position_xy_m=moved)


def delay_faulty_poles(batches, frame_count):
    delayed = []
    for step, batch in enumerate(batches):
        older = batches[max(step - frame_count, 0)]
        parts = select_rows(batch, ~IS_FAULTY[batch[1]]), select_rows(older, IS_FAULTY[older[1]])
        _, pole_rows, indices, measurements = zip(*parts, strict=True)
        joined = batch[3]._make(map(np.concatenate, zip(*measurements, strict=True)))
        delayed.append((batch[0], np.concatenate(pole_rows), np.concatenate(indices), joined))
    return delayed


@pytest.mark.parametrize(
    ("angle_deg", "offset_xy_m"),
    [
        (8, (0, 0)),
        (-15, (0, 0)),
        (90, (0, 0)),
        (175, (0, 0)),
        (0, (3, 0)),
        (-40, (-4, 4)),
        (5, (24, -18)),
    ],
)
def test_wrong_survey_of_one_pole_in_four_is_excluded_and_proposed(angle_deg, offset_xy_m):
    layout, batches, _ = simulate_world()
    layout = survey_wrongly(layout, IS_FAULTY, angle_deg, offset_xy_m)
    fusion, results, exclusions = fuse_batches(layout, batches)
    health = fusion.pole_health
    np.testing.assert_equal(health.is_misaligned, IS_FAULTY)
    errors_deg = np.degrees(health.heading_error_rad)
    np.testing.assert_allclose(errors_deg, angle_deg * IS_FAULTY, atol=1)
    np.testing.assert_allclose(health.offset_xy_m, np.outer(IS_FAULTY, offset_xy_m), atol=0.5)
    assert not exclusions[:, ~IS_FAULTY].any()
    np.testing.assert_equal(exclusions[-1], IS_FAULTY)
    assert not health.is_doubtful.any() and health.road_user_counts[IS_FAULTY].all()
    assert_matches_healthy_results(results, 50 if np.hypot(*offset_xy_m) < 10 else 70)
    assert_matches_healthy_results(fuse_batches(accept_health(layout, health), batches)[1], 30)


def test_large_survey_error_spoils_no_result_after_3_s():
    layout, batches, _ = simulate_world()
    for error in ((5, (24, -18)), (-40, (-4, 4)), (90, (0, 0))):
        results = fuse_batches(survey_wrongly(layout, IS_FAULTY, *error), batches)[1]
        assert_matches_healthy_results(results, 30)


def test_wrong_survey_is_proposed_without_heading_or_speed_measurements():
    layout, batches, _ = simulate_world()
    unmeasured = [
        replace_fields(
            batch,
            heading_variance_rad2=np.full(len(batch[1]), np.inf),
            radial_speed_variance_m2_s2=np.full(len(batch[1]), np.inf),
        )
        for batch in batches[:100]
    ]
    health = fuse_batches(survey_wrongly(layout, IS_FAULTY, 15), unmeasured)[0].pole_health
    np.testing.assert_allclose(np.degrees(health.heading_error_rad), 15 * IS_FAULTY, atol=1)


def test_headings_from_magnetic_north_are_proposed():
    (layout, batches, _), angle_deg = simulate_world(), -14  # 5 is a known issue
    layout = survey_wrongly(layout, np.ones(16), angle_deg)
    health = fuse_batches(layout, batches)[0].pole_health
    assert health.is_misaligned.all() and health.is_doubtful.all()
    assert not health.is_ambiguous.any()
    np.testing.assert_allclose(np.degrees(health.heading_error_rad), angle_deg, atol=1)
    assert_matches_healthy_results(fuse_batches(accept_health(layout, health), batches)[1], 30)


def test_three_different_wrong_surveys_make_all_four_poles_doubtful():
    layout, batches, _ = simulate_world()
    offsets_m = np.zeros((16, 2))
    offsets_m[[0, 1, 3]] = (3, 0), (0, -3), (-2.5, 2)
    layout = dataclasses.replace(layout, pole_xy_m=layout.pole_xy_m - offsets_m)
    health = fuse_batches(layout, batches)[0].pole_health
    np.testing.assert_equal(health.is_doubtful, np.arange(16) < 4)
    errors_m = (health.offset_xy_m - offsets_m)[:4]
    np.testing.assert_allclose(errors_m - errors_m.mean(axis=0), 0, atol=0.6)


@pytest.mark.parametrize("wrong_rows", [[0], [0, 1], [2, 3]])
def test_two_wrong_surveys_do_not_move_the_correct_poles(wrong_rows):
    layout, batches, _ = simulate_world(100, site={"intersections": 1})
    layout = survey_wrongly(layout, np.isin(np.arange(4), wrong_rows), 0, (3, 0))
    fusion = fuse_batches(layout, batches)[0]
    health, is_tied = fusion.pole_health, len(wrong_rows) == 2
    assert health.is_misaligned.sum() == len(wrong_rows)
    assert health.is_ambiguous.tolist() == health.is_doubtful.tolist() == [is_tied] * 4
    assert health.weights.all() == is_tied
    assert measure_displacements(fusion, layout).max() < 1


@pytest.mark.parametrize(
    "offsets_m", np.array([[3, 0, 2.8 + 1j, -3j], [3, 3j, 2.8 + 1j, 3], [3] * 4])
)
def test_three_or_four_poles_that_move_do_not_shift_the_intersection(offsets_m):
    layout, batches, _ = simulate_world(site={"intersections": 1})
    local_offsets_m = (offsets_m * np.exp(-1j * layout.pole_heading_rad))[:, None].view(float)
    moved = [
        replace_fields(batch, position_xy_m=batch[3].position_xy_m - local_offsets_m[batch[1]])
        for batch in batches[50:]
    ]
    fusion = fuse_batches(layout, batches[:50] + moved)[0]
    np.testing.assert_allclose(fusion.pole_health.offset_xy_m @ [1, 1j], offsets_m, atol=0.6)


def test_views_that_are_300_ms_old_are_excluded_until_their_latency_is_accepted():
    layout, batches, _ = simulate_world()
    delayed = delay_faulty_poles(batches, 3)
    fusion, _, exclusions = fuse_batches(layout, delayed)
    np.testing.assert_equal(fusion.pole_health.is_stale, IS_FAULTY)
    np.testing.assert_allclose(fusion.pole_health.latency_s, 0.3 * IS_FAULTY, atol=0.06)
    np.testing.assert_equal(exclusions.any(axis=0), IS_FAULTY)
    layout = accept_health(layout, fusion.pole_health)
    fusion, results, exclusions = fuse_batches(layout, delayed)
    assert not exclusions.any() and not fusion.pole_health.is_stale.any()
    assert_matches_healthy_results(results, 100)

    # After a repair, the accepted latency is the fault.
    health = fuse_batches(layout, batches)[0].pole_health
    np.testing.assert_equal(health.is_stale, IS_FAULTY)
    np.testing.assert_allclose(health.latency_s, -layout.pole_latency_s, atol=0.06)


def test_views_that_are_a_second_old_are_excluded_and_reported():
    layout, batches, _ = simulate_world()
    fusion, results, exclusions = fuse_batches(layout, delay_faulty_poles(batches, 10))
    np.testing.assert_equal(fusion.pole_health.is_stale, IS_FAULTY)
    np.testing.assert_equal(exclusions.any(axis=0), IS_FAULTY)
    assert_matches_healthy_results(results, 100)


@pytest.mark.parametrize("fault", ["random", "halved", "empty"])
def test_irreconcilable_poles_are_excluded_and_come_back(fault):
    layout, batches, _ = simulate_world()
    generator = np.random.default_rng(0)
    degrade_batch = {
        "random": lambda batch: move_faulty_tokens(
            batch, lambda positions: generator.normal(0, 25, positions.shape)
        ),
        "halved": lambda batch: move_faulty_tokens(batch, lambda positions: positions / 2),
        "empty": lambda batch: select_rows(batch, ~IS_FAULTY[batch[1]]),
    }[fault]
    shape = 16, 64
    coverage = Coverage(np.ones(16, "f"), np.ones(shape, "f"), np.zeros(shape, bool))
    degraded = [(*degrade_batch(batch), coverage) for batch in batches[30:120]]
    fusion, _, exclusions = fuse_batches(layout, batches[:30] + degraded)
    np.testing.assert_equal(fusion.pole_health.is_inconsistent, IS_FAULTY)
    np.testing.assert_equal(exclusions.any(axis=0), IS_FAULTY)
    assert np.median(exclusions[30:, IS_FAULTY].argmax(axis=0)) <= 15
    for batch in batches[120:]:
        fusion.fuse_frame(*batch)
        fusion.calibration.monitor.run_steps()
    assert fusion.pole_weights.all()
    assert not (fusion.pole_health.is_misaligned | fusion.pole_health.is_stale).any()


@pytest.mark.parametrize("divisor", [1.7, 1.9, 2.1, 2.4])
@pytest.mark.parametrize("start_frame", [26, 28, 30, 32])
def test_pole_with_scaled_positions_makes_no_healthy_pole_late(divisor, start_frame):
    layout, batches, _ = simulate_world()
    coverage = Coverage(np.ones(16, "f"), np.ones((16, 64), "f"), np.zeros((16, 64), bool))
    degraded = [
        (*move_faulty_tokens(batch, lambda positions: positions / divisor), coverage)
        for batch in batches[start_frame:120]
    ]
    _, _, exclusions = fuse_batches(layout, batches[:start_frame] + degraded)
    assert not exclusions[:, ~IS_FAULTY].any()


def replay_scenario(**settings):
    """Return the scenario, the final health, and the poles that were ever excluded or reported."""
    scenario = parse_scenario(SETTINGS | {"duration_s": 20} | settings)
    healths = record_health(scenario)
    faults = list(map(find_faulty_poles, healths))
    return scenario, healths[-1], np.any(faults, axis=0)


@pytest.mark.parametrize(
    ("budget_mbit_s", "sensors", "traffic"),
    [
        (0.04, {}, {}),
        (0.04, {"profile": "field"}, {"behaviour": "rough", "condition": "night"}),
        (3.2, {"profile": "field"}, {"behaviour": "rough", "mean_objects": 50}),
        (3.2, {"profile": "field"}, {"mean_objects": 1}),
        (3.2, {"frame_rate_hz": 4, "camera_field_deg": 90}, {}),
    ],
)
def test_healthy_poles_are_never_excluded_or_reported(budget_mbit_s, sensors, traffic):
    site = SETTINGS["site"] | {"budget_mbit_s": budget_mbit_s}
    assert not replay_scenario(site=site, sensors=sensors, traffic=traffic)[2].any()


@pytest.mark.parametrize(("budget_mbit_s", "profile"), [(0.04, "standard"), (0.16, "field")])
def test_turned_poles_are_corrected_at_a_small_budget(budget_mbit_s, profile):
    scenario, health, _ = replay_scenario(
        site=SETTINGS["site"] | {"budget_mbit_s": budget_mbit_s},
        sensors={"profile": profile},
        events=[{"kind": "degrade_poles", "mode": "misaligned", "angle_deg": 8, "at_s": 2}],
    )
    is_turned = select_poles(scenario, scenario.events[0])
    np.testing.assert_allclose(np.degrees(health.heading_error_rad), 8 * is_turned, atol=2)


@pytest.mark.parametrize(
    ("angle_deg", "offset_m", "seed_count"), [(0, 3, 1), (5, 3, 1), (15, 0, 4)]
)
def test_moved_poles_are_reported_at_a_small_budget(angle_deg, offset_m, seed_count):
    event = {"kind": "degrade_poles", "mode": "misaligned", "at_s": 2}
    settings = {
        "duration_s": 10,
        "site": {"intersections": 9, "budget_mbit_s": 0.09},
        "sensors": {"profile": "field"},
        "events": [event | {"angle_deg": angle_deg, "offset_m": offset_m}],
    }
    shares = []  # each of nine moved poles
    for seed in range(SETTINGS["seed"], SETTINGS["seed"] + seed_count):
        scenario = parse_scenario(SETTINGS | settings | {"seed": seed})
        is_moved = select_poles(scenario, scenario.events[0])
        is_reported = np.array([health.is_misaligned for health in record_health(scenario)])
        shares.append(is_reported[WARM_UP_FRAMES + 30, is_moved].mean())
        if seed == SETTINGS["seed"]:
            np.testing.assert_equal(is_reported.any(axis=0), is_moved)
            np.testing.assert_equal(is_reported[-1], is_moved)
    assert np.mean(shares) > 0.75


def test_heading_error_of_all_poles_is_found_within_5_s_at_a_small_budget():
    settings = {
        "duration_s": 5,
        "site": {"intersections": 16, "budget_mbit_s": 0.16},
        "sensors": {"profile": "field"},
        "events": [{"kind": "degrade_poles", "mode": "misaligned", "fraction": 1, "at_s": 0}],
    }
    healths = [replay_scenario(seed=seed, **settings)[1] for seed in range(21, 25)]
    assert np.mean([find_faulty_poles(health) for health in healths]) > 0.9


@pytest.mark.parametrize("rate_hz", [4, 7])
def test_repeated_views_of_a_slow_camera_are_not_frozen(rate_hz):
    layout, batches, _ = simulate_world(100, sensors={"frame_rate_hz": rate_hz})
    assert not fuse_batches(layout, batches)[2].any()


@pytest.mark.parametrize("mode", ["frozen", "noise"])
@pytest.mark.parametrize("bundle", ["compact", "dense"])
def test_frozen_and_meaningless_poles_cost_no_more_than_cut_poles(bundle, mode):
    mean_aps, selections = [], []
    for event in ({"kind": "degrade_poles", "mode": mode}, {"kind": "cut_poles"}):
        settings = {"duration_s": 8, "model": {"bundle": bundle}, "events": [event | {"at_s": 0}]}
        scenario = parse_scenario(SETTINGS | settings)
        selections.append(select_poles(scenario, scenario.events[0]))
        mean_aps.append(build_report(summarize_scenario(scenario, process_count=1)).mean_ap)
    np.testing.assert_equal(*selections)
    assert mean_aps[0] > mean_aps[1] - 1


def test_range_scale_of_a_pole_is_estimated():
    layout, batches, _ = simulate_world()
    scaled = [move_faulty_tokens(batch, lambda positions: positions / 1.04) for batch in batches]
    errors = list_estimates(fuse_batches(layout, scaled)[0], "range_scale_error")
    np.testing.assert_allclose(errors, 0.04 * IS_FAULTY, atol=0.015)


def test_noisy_pole_gets_a_larger_variance():
    layout, batches, _ = simulate_world()
    generator = np.random.default_rng(0)
    noisy = [move_faulty_tokens(batch, lambda xy: generator.normal(xy, 0.8)) for batch in batches]
    fusion, _, exclusions = fuse_batches(layout, noisy)
    scales = list_estimates(fusion, "variance_scale")
    assert scales[IS_FAULTY].min() > 1.5 * np.median(scales)
    assert not exclusions.any()


def test_surface_bias_is_estimated():
    for errors in measure_surface_share_errors():
        assert abs(errors).max() <= 0.1


def test_field_of_view_is_estimated():
    visibilities, angles_deg = estimate_visibilities()
    assert visibilities[angles_deg < 40].min() > 0.7
    # A bearing in which no object has appeared stays unknown.
    assert visibilities[angles_deg > 70].max() <= 0.5
    assert np.mean(visibilities[angles_deg > 70] < 0.3) > 0.3


def test_declared_priors_apply_from_the_first_frame_and_are_not_reported():
    layout, batches, _ = simulate_world()
    layout = survey_wrongly(layout, IS_FAULTY, 90, (2, 2))
    section = export_priors(fuse_batches(layout, batches)[0])
    parameters = {**BUNDLE.fusion_parameters, "calibration": section}
    bundle = dataclasses.replace(BUNDLE, fusion_parameters=parameters)
    fusion, results, _ = fuse_batches(layout, batches, bundle)
    assert not fusion.pole_health.is_misaligned.any()
    assert count_objects(results[:4]) < 1.05 * count_objects(fuse_healthy_world()[:4])


def test_prior_of_a_pole_overrides_the_default():
    section = {"default": {"latency_s": 0.04, "x_m": 1}, "poles": {"7": {"x_m": 2}}}
    expected = [PolePrior(x_m=1, latency_s=0.04), PolePrior(x_m=2, latency_s=0.04)]
    assert read_pole_priors(section, [3, 7]) == expected


@pytest.mark.parametrize(
    "section",
    [
        {"default": {"latency_ms": 40}},
        {"default": {"variance_scale": 0}},
        {"poles": {"north": {}}},
        {"poles": {"1": {"x_m": float("nan")}}},
    ],
)
def test_invalid_priors_are_refused(section):
    with pytest.raises(InputError, match="'calibration' is invalid"):
        read_pole_priors(section, [0])


def test_snapshot_skips_a_pole_that_was_surveyed_again():
    layout, batches, _ = simulate_world()
    fusion = fuse_batches(survey_wrongly(layout, IS_FAULTY, 90), batches[:100])[0]
    is_still_faulty = IS_FAULTY & (np.arange(16) > 0)
    successor = SectorFusion(survey_wrongly(layout, is_still_faulty, 90), BUNDLE)
    successor.calibration.restore_snapshot(fusion.calibration.pack_snapshot())
    errors_deg = np.degrees(successor.pole_health.heading_error_rad)
    np.testing.assert_allclose(errors_deg, 90 * is_still_faulty, atol=1)


def test_malformed_snapshots_change_nothing():
    calibration = SectorFusion(simulate_world()[0], BUNDLE).calibration
    expected, generator = calibration.pack_snapshot(), np.random.default_rng(0)
    record_size = len(expected) // 16
    not_a_number = expected[:8] + b"\xff" * (record_size - 8)
    sizes = [0, record_size, len(expected), *generator.integers(len(expected), size=20)]
    for snapshot in (not_a_number, *map(generator.bytes, sizes)):
        calibration.restore_snapshot(snapshot)
        calibration.restore_faults(snapshot)
        assert calibration.pack_snapshot() == expected


def test_common_heading_error_of_5_degrees_is_proposed_to_within_a_degree():
    layout, batches, _ = simulate_world()
    health = fuse_batches(survey_wrongly(layout, np.ones(16), 5), batches)[0].pole_health
    np.testing.assert_allclose(np.degrees(health.heading_error_rad), 5, atol=1)
