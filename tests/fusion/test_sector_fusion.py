"""Fusion of a simulated sector: accuracy, determinism, owner changes and degraded poles."""

import dataclasses

import numpy as np
import pytest

from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.results.packing import pack_abstain, pack_outcome, unpack_outcome
from polefuse.results.tables import AbstainReason
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion import sector_fusion
from tests.support.fusion.scenes import BUNDLE, score_frames, select_rows, simulate_sector
from tests.support.fusion.sector_fusion import (
    FRAME_COUNT,
    SETTINGS,
    fuse_batches,
)

sector = sector_fusion.sector


def create_empty_outcome(layout, reason=AbstainReason.NONE):
    return unpack_outcome(pack_abstain(BUNDLE.hash, 0, layout.intersection_ids, reason))


def test_all_tokens_give_accurate_and_small_results(sector):
    layout, batches, frames = sector
    fusion = SectorFusion(layout, BUNDLE)
    results = fuse_batches(fusion, batches)[30:]
    accuracy = score_frames(results, frames[30:])
    assert accuracy.mean_ap > 96
    assert accuracy.hazard_ap > 70
    assert np.mean([len(result.objects.scores) for result in results]) < 25 * 9
    assert (fusion.pole_health.weights == 1).all()


def test_arrival_order_and_duplicates_change_nothing(sector):
    layout, batches, _ = sector
    ordered, shuffled = SectorFusion(layout, BUNDLE), SectorFusion(layout, BUNDLE)
    generator = np.random.default_rng(0)
    for batch in batches[:25]:
        count = len(batch[1])
        rows = generator.permutation(
            np.append(np.arange(count), generator.integers(count, size=300))
        )
        expected, actual = (
            ordered.fuse_frame(*batch),
            shuffled.fuse_frame(*select_rows(batch, rows)),
        )
        np.testing.assert_equal(actual[:2], expected[:2])
        np.testing.assert_equal(actual.token_slots, expected.token_slots[rows])
        np.testing.assert_equal(rows[actual.result_token_rows], expected.result_token_rows)


@pytest.mark.parametrize("profile", ["standard", "field"])
def test_token_indices_change_nothing(profile):
    layout, batches, _ = simulate_sector(
        parse_scenario(SETTINGS | {"sensors": {"profile": profile}}), 60
    )
    original, permuted = SectorFusion(layout, BUNDLE), SectorFusion(layout, BUNDLE)
    generator = np.random.default_rng(0)
    for frame, pole_rows, indices, measurements in batches:
        permutations = generator.random((layout.pole_count, TOKENS_PER_POLE)).argsort()
        expected = original.fuse_frame(frame, pole_rows, indices, measurements)
        actual = permuted.fuse_frame(
            frame, pole_rows, permutations[pole_rows, indices], measurements
        )
        np.testing.assert_equal(actual[:3], expected[:3])


@pytest.mark.parametrize("sensors", [{"merge_modalities": False}, {"profile": "field"}])
def test_separate_sensor_tokens_and_single_vehicle_tokens_are_fused(sensors):
    layout, batches, frames = simulate_sector(
        parse_scenario(SETTINGS | {"sensors": sensors}), FRAME_COUNT
    )
    accuracy = score_frames(fuse_batches(SectorFusion(layout, BUNDLE), batches)[30:], frames[30:])
    assert accuracy.mean_ap > 96
    assert accuracy.hazard_ap > 70


def test_parameters_of_release_0_1_are_replaced_by_the_shipped_ones(sector):
    layout, batches, _ = sector
    parameters = {"networks": {"slot_input": "2SofLYss"}, "filter": {"same_index_odds": 19600.0}}
    expected, actual = (
        fuse_batches(SectorFusion(layout, bundle), batches[:20])[-1]
        for bundle in (BUNDLE, dataclasses.replace(BUNDLE, fusion_parameters=parameters))
    )
    np.testing.assert_equal(actual, expected)


def test_results_list_exactly_the_tokens_of_their_poles_and_objects(sector):
    layout, batches, _ = sector
    fusion = SectorFusion(layout, BUNDLE)
    for batch in batches[:25]:
        fused = fusion.fuse_frame(*batch)
        is_assigned = (fused.token_slots >= 0) & fusion.slots.is_active[fused.token_slots]
        for row in range(layout.intersection_count):
            ids = fused.objects.object_ids[slice(*fused.objects.offsets[row : row + 2])]
            is_listed = is_assigned & np.isin(fusion.slots.object_ids[fused.token_slots], ids)
            is_listed |= layout.pole_intersection_rows[batch[1]] == row
            listed = fused.result_token_rows[slice(*fused.result_token_offsets[row : row + 2])]
            assert listed.tolist() == np.flatnonzero(is_listed).tolist()


@pytest.mark.parametrize("own_frame_count", [0, 20, 58, 60])
def test_new_owner_keeps_ids_and_accuracy(sector, own_frame_count):
    layout, batches, frames = sector
    results = fuse_batches(SectorFusion(layout, BUNDLE), batches[:70])
    outcome = create_empty_outcome(layout)._replace(objects=results[59].objects)
    successor = SectorFusion(layout, BUNDLE)
    fuse_batches(successor, batches[:own_frame_count])
    successor.seed_slots(batches[59][0], unpack_outcome(pack_outcome(outcome)).objects)
    continued = fuse_batches(successor, batches[60:70])

    expected, actual = results[60].objects, continued[0].objects
    assert np.isin(expected.object_ids[expected.scores > 0.9], actual.object_ids).mean() > 0.95
    if own_frame_count <= 20:
        retired_ids = np.concatenate([result.objects.object_ids for result in results[:59]])
        new_ids = np.setdiff1d(continued[-1].objects.object_ids, outcome.objects.object_ids)
        assert not np.isin(new_ids, retired_ids).any()
    uninterrupted_ap = score_frames(results[60:], frames[60:70]).mean_ap
    assert score_frames(continued, frames[60:70]).mean_ap > uninterrupted_ap - 2


def test_seeding_from_an_abstain_keeps_the_slots(sector):
    layout, batches, _ = sector
    fusion = SectorFusion(layout, BUNDLE)
    before = fuse_batches(fusion, batches[:20])[-1].objects
    fusion.seed_slots(batches[20][0], create_empty_outcome(layout, AbstainReason.FAILOVER).objects)
    after = fusion.fuse_frame(*batches[21]).objects
    assert np.isin(before.object_ids[before.scores > 0.9], after.object_ids).mean() > 0.9


def test_misaligned_poles_are_reported_and_cost_no_more_than_cut_poles():
    event = {"kind": "degrade_poles", "mode": "misaligned", "at_s": 1, "duration_s": 8}
    scenario = parse_scenario(SETTINGS | {"events": [event]})
    is_degraded = select_poles(scenario, scenario.events[0])
    layout, batches, frames = simulate_sector(scenario, 190)
    fusion, cut_fusion = SectorFusion(layout, BUNDLE), SectorFusion(layout, BUNDLE)

    results = fuse_batches(fusion, batches[:120])[40:]
    np.testing.assert_equal(fusion.pole_health.is_misaligned, is_degraded)
    errors_deg = np.degrees(abs(fusion.pole_health.heading_error_rad[is_degraded]))
    np.testing.assert_allclose(errors_deg, 5, atol=1)
    cut_batches = [select_rows(batch, ~is_degraded[batch[1]]) for batch in batches[40:120]]
    cut_results = fuse_batches(cut_fusion, batches[:40] + cut_batches)[40:]
    cut_ap = score_frames(cut_results, frames[40:120]).mean_ap
    assert score_frames(results, frames[40:120]).mean_ap > cut_ap - 1

    fuse_batches(fusion, batches[120:])
    assert not (fusion.pole_health.is_frozen | fusion.pole_health.is_misaligned).any()


def test_frozen_view_with_fresh_noise_is_detected(sector):
    layout, batches, _ = sector
    fusion, generator = SectorFusion(layout, BUNDLE), np.random.default_rng(0)
    moving_counts = np.bincount(batches[0][1], abs(batches[0][3].radial_speed_m_s) > 2)
    pole_row = moving_counts.argmax()
    frame, pole_rows, indices, view = select_rows(batches[0], batches[0][1] == pole_row)
    for step in range(30):
        noise_m = generator.normal(0, 0.1, view.position_xy_m.shape).astype(np.float32)
        noisy_view = view._replace(position_xy_m=view.position_xy_m + noise_m)
        fusion.fuse_frame(frame + step, pole_rows, indices, noisy_view)
    assert np.flatnonzero(fusion.pole_health.weights == 0).tolist() == [pole_row]


def test_seeding_from_before_the_newest_frame_is_refused(sector):
    layout, batches, _ = sector
    fusion = SectorFusion(layout, BUNDLE)
    results = fuse_batches(fusion, batches[:10])
    with pytest.raises(ValueError, match="before newest_frame"):
        fusion.seed_slots(batches[8][0], results[8].objects)


def test_hazard_forecast_ranks_future_members_above_other_slots(sector):
    layout, batches, frames = sector
    fusion, member_forecasts, mean_forecasts = SectorFusion(layout, BUNDLE), [], []
    for batch, frame, later in zip(batches, frames, frames[5:], strict=False):
        fusion.fuse_frame(*batch)
        slots, truth = fusion.slots, frame.truth_objects
        is_confirmed = slots.is_active & (slots.existence > 0.5)
        positions = slots.states[is_confirmed, :2] @ [1, 1j]
        mean_forecasts.append(slots.hazard_forecast[is_confirmed].mean())
        for row in np.flatnonzero(np.isin(truth["id"], later.truth_hazards["a_id"])):
            centre = layout.intersection_xy_m[truth["intersection"][row]] @ [1, 1j]
            nearest = abs(
                positions - centre - complex(truth["x_m"][row], truth["y_m"][row])
            ).argmin()
            member_forecasts.append(slots.hazard_forecast[is_confirmed][nearest])
    assert np.mean(member_forecasts) > 0.4
    assert np.mean(mean_forecasts) < 0.05


@pytest.mark.parametrize("wrap_frame", [2**31, 2**32])
def test_results_do_not_change_when_the_stored_frame_wraps_around(sector, wrap_frame):
    layout, batches, frames = sector
    expected = fuse_batches(SectorFusion(layout, BUNDLE), batches[:60])
    shifted = [(wrap_frame - 40 + step, *batch[1:]) for step, batch in enumerate(batches[:60])]
    actual = fuse_batches(SectorFusion(layout, BUNDLE), shifted)
    before, after = actual[39].objects, actual[41].objects
    assert np.isin(before.object_ids[before.scores > 0.9], after.object_ids).mean() > 0.95
    actual_ap, expected_ap = (
        score_frames(results[38:], frames[38:60]).mean_ap for results in (actual, expected)
    )
    assert actual_ap == pytest.approx(expected_ap, abs=0.2)


def test_projected_coordinates_lose_no_precision(sector):
    layout, batches, _ = sector
    offset_m = np.array([500_000, 4_200_000])
    distant_layout = dataclasses.replace(
        layout,
        intersection_xy_m=layout.intersection_xy_m + offset_m,
        pole_xy_m=layout.pole_xy_m + offset_m,
    )
    expected, actual = (
        fuse_batches(SectorFusion(item, BUNDLE), batches[:20])[-1].objects
        for item in (layout, distant_layout)
    )
    np.testing.assert_allclose(actual.position_xy_m, expected.position_xy_m, atol=1e-3)
