"""What the results and the status say about each kind of encoder output."""

import numpy as np
import pytest

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.pole import EncodedFrame, NoView
from polefuse.pole.images import take_view
from polefuse.pole.views import ViewMonitor
from polefuse.wire.view_code import ViewState, decode_view_code
from tests.support.sector_cluster import (
    RADIO_DELAY_NS,
    Cluster,
    get_bundle,
    list_fused_poles,
    list_overruns,
    start_cluster,
)

FIRST_POLES = (0, 1, 2, 3)  # those of the first intersection


def replace_first_views(cluster, replace_view):
    cluster.filter_view = lambda pole, view: replace_view(view) if pole in FIRST_POLES else view


def set_frame_rate(cluster, rate_hz, repeat=lambda view: view):
    """Give the poles a new image at rate_hz, and repeat(that image) in between."""
    images = {}

    def filter_view(pole, view):
        key = pole, cluster.now_ns * rate_hz // SECOND_NS
        return repeat(images[key]) if key in images else images.setdefault(key, view)

    cluster.filter_view = filter_view
    return images


def shuffle_rows(view, generator=np.random.default_rng(0)):  # noqa: B008
    order = generator.permutation(64)
    return EncodedFrame(view.tokens[order], view.salience[order], view.location_xy_m[order])


def list_ages_ms(outcomes):
    return [int(outcome.evidence_age_ms[0]) for outcome in outcomes]


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.1])
def test_results_do_not_depend_on_the_order_of_tokens(budget_mbit_s):
    reference, cluster = Cluster(budget_mbit_s=budget_mbit_s), Cluster(budget_mbit_s=budget_mbit_s)
    cluster.filter_view = lambda pole, view: shuffle_rows(view)
    reference.run_frames(90)
    assert len(list_fused_poles(cluster.run_frames(90))) == 8
    assert cluster.outcomes == reference.outcomes


@pytest.mark.parametrize(
    ("replace_view", "cause"),
    [
        (lambda view: NoView.BLIND, "reports that it is blind"),
        (lambda view: view._replace(tokens=view.tokens * np.nan), "invalid values"),
        (lambda view: view._replace(tokens=view.tokens + np.inf), "invalid values"),
        (lambda view: view._replace(salience=view.salience * np.nan), "invalid values"),
        (lambda view: view._replace(location_xy_m=view.location_xy_m + np.inf), "invalid values"),
        (lambda view: EncodedFrame(view.tokens * np.nan, 0 * view[1], view[2]), "invalid values"),
        (lambda view: view._replace(tokens=np.roll(view.tokens, 1, axis=1)), "meaningless"),
        (lambda view: view._replace(capture_ns=2**62), "invalid values"),
    ],
)
def test_blind_poles_are_no_evidence_and_recover(replace_view, cause):
    cluster = start_cluster()
    replace_first_views(cluster, replace_view)
    outcomes = cluster.run_frames(10)[3:]
    assert all(item.abstain_reasons[0] and not item.abstain_reasons[1] for item in outcomes)
    status = cluster.get_status()
    assert status.blind_poles == FIRST_POLES
    assert cause in status.blindness_causes[0]
    assert not status.silent_poles

    replace_first_views(cluster, lambda view: view)
    assert not cluster.run_frames(3)[-1].abstain_reasons.any()
    assert cluster.get_status().blind_poles == ()
    assert not list_overruns(cluster)


def test_blind_poles_recover_under_a_tight_budget():
    cluster = start_cluster(budget_mbit_s=0.02)
    replace_first_views(cluster, lambda view: NoView.BLIND)
    assert cluster.run_frames(60)[-1].abstain_reasons[0]
    assert cluster.get_status().blind_poles == FIRST_POLES
    replace_first_views(cluster, lambda view: view)
    assert not cluster.run_frames(20)[-1].abstain_reasons.any()


def test_identical_views_of_an_empty_road_are_evidence():
    cluster = start_cluster()
    replace_first_views(cluster, lambda view: EncodedFrame(*(0 * array for array in view[:3])))
    assert set(list_ages_ms(cluster.run_frames(20))) == {0}
    assert cluster.get_status().frozen_poles == ()


def test_unused_rows_may_hold_nan():
    def pad_with_nan(view):
        view.tokens[view.salience == 0] = np.nan
        return view

    cluster = start_cluster()
    replace_first_views(cluster, pad_with_nan)
    assert set(list_ages_ms(cluster.run_frames(10))) == {0}


@pytest.mark.parametrize("repeat", [lambda view: view, shuffle_rows, lambda _: NoView.NO_NEW_IMAGE])
@pytest.mark.parametrize(("rate_hz", "expected_ages_ms"), [(4, {0, 100, 200}), (7, {0, 100})])
def test_each_image_of_a_slow_camera_is_fused_once(rate_hz, expected_ages_ms, repeat):
    cluster = start_cluster()
    set_frame_rate(cluster, rate_hz, repeat)
    outcomes = cluster.run_frames(40)[10:]
    assert not any(outcome.abstain_reasons.any() for outcome in outcomes)
    assert sum(0 in outcome.tokens.pole_ids for outcome in outcomes) == 3 * rate_hz
    assert set(list_ages_ms(outcomes)) == expected_ages_ms
    assert cluster.get_status().frozen_poles == ()


def test_lost_image_of_a_slow_camera_raises_the_evidence_age_without_an_abstain():
    cluster = start_cluster()
    set_frame_rate(cluster, 4)
    cluster.run_frames(10)
    cluster.filter_uplink = lambda item: None if cluster.frame % 7 == 0 else RADIO_DELAY_NS
    outcomes = cluster.run_frames(40)
    assert not any(outcome.abstain_reasons.any() for outcome in outcomes)
    assert max(list_ages_ms(outcomes)) == 400


def test_image_whose_first_frame_had_no_grant_is_sent_with_its_age():
    monitor = ViewMonitor(get_bundle("compact"))
    view = Cluster().world.advance_frame().list_views()[0]
    codes = []
    for frame_ms in (0, 100, 200):
        monitor.add_output(view, frame_ms * MILLISECOND_NS)
        if frame_ms:
            codes.append(int(take_view(monitor.newest, frame_ms * MILLISECOND_NS)[0]))
    assert decode_view_code(codes[0]) == (ViewState.NEW_IMAGE, 100 * MILLISECOND_NS, False)
    assert codes[1] == ViewState.NO_NEW_IMAGE


def test_view_that_repeats_for_long_is_frozen_and_no_evidence():
    cluster = start_cluster()
    set_frame_rate(cluster, 0)
    outcomes = cluster.run_frames(15)[2:]
    assert (np.diff(list_ages_ms(outcomes)) == 100).all()
    assert all(item.abstain_reasons.all() == (item.evidence_age_ms[0] > 600) for item in outcomes)
    assert cluster.get_status().frozen_poles == tuple(range(8))


@pytest.mark.parametrize(
    ("bundle", "budget_mbit_s", "frame_count"), [("compact", 1.6, 3), ("dense", 0.3, 4)]
)
def test_frozen_view_is_fused_once_and_is_reported(bundle, budget_mbit_s, frame_count):
    """The dense view needs two grants, which can take three frames."""
    cluster, images = start_cluster(bundle=bundle, budget_mbit_s=budget_mbit_s), {}
    cluster.filter_view = lambda pole, view: view if pole else images.setdefault(pole, view)
    outcomes = cluster.run_frames(10)  # The first was captured before the freeze.
    tables = [outcome.tokens for outcome in outcomes[1:]]
    indices = np.concatenate([table.indices[table.pole_ids == 0] for table in tables])
    assert 0 < len(indices) == len(set(indices))
    assert list_fused_poles(outcomes[3:]) - {0} == set(range(1, 8))
    assert 0 not in list_fused_poles(outcomes[frame_count:])
    assert cluster.get_status().frozen_poles == (0,)
    cluster.filter_view = lambda pole, view: view
    assert 0 in list_fused_poles(cluster.run_frames(20))
    assert cluster.get_status().frozen_poles == ()


def test_evidence_of_10_hz_sensors_without_latency_is_at_most_200_ms_old():
    cluster = start_cluster()
    cluster.filter_uplink = lambda item: None if cluster.frame % 10 < 4 else RADIO_DELAY_NS
    results = [item for item in cluster.run_frames(40) if not item.abstain_reasons[0]]
    assert set(list_ages_ms(results)) == {0, 100, 200}


@pytest.mark.parametrize(("delay_ms", "expected_age_ms"), [(40, 0), (115, 100), (380, 400)])
def test_view_of_a_slow_encoder_is_used_with_its_true_age(delay_ms, expected_age_ms):
    cluster = start_cluster()
    cluster.encoder_delay_ns = delay_ms * MILLISECOND_NS
    outcomes = cluster.run_frames(25)[10:]
    assert all(len(list_fused_poles([outcome])) == 8 for outcome in outcomes)
    assert set(list_ages_ms(outcomes)) == {expected_age_ms}
    assert not list_overruns(cluster)


def test_hanging_encoder_is_named():
    cluster = start_cluster()
    replace_first_views(cluster, lambda view: None)
    assert cluster.run_frames(12)[-1].abstain_reasons[0]
    assert "hangs" in cluster.get_status().blindness_causes[0]


def test_capture_time_on_a_wrong_system_clock_gives_the_true_age():
    cluster, skew_ns = start_cluster(), 3 * SECOND_NS
    cluster.pole_skews_ns = dict.fromkeys(FIRST_POLES, skew_ns)
    lag_ns = 45 * MILLISECOND_NS - skew_ns
    replace_first_views(cluster, lambda view: view._replace(capture_ns=cluster.now_ns - lag_ns))
    assert set(list_ages_ms(cluster.run_frames(8)[2:])) == {45}


def test_views_that_are_too_old_are_no_evidence():
    cluster = start_cluster()
    replace_first_views(cluster, lambda view: view._replace(capture_ns=cluster.now_ns - SECOND_NS))
    assert cluster.run_frames(5)[-1].abstain_reasons[0]
    assert "too old" in cluster.get_status().blindness_causes[0]


def fill_with_nearby_tokens(view):
    is_near = (view.salience > 0) & (np.hypot(*view.location_xy_m.T) < 40)
    rows = np.resize(np.flatnonzero(is_near)[view.salience[is_near].argsort()[-4:]], 64)
    return EncodedFrame(view.tokens[rows], view.salience[rows], view.location_xy_m[rows])


@pytest.mark.parametrize(
    "replace_view", [lambda view: view._replace(is_truncated=True), fill_with_nearby_tokens]
)
def test_result_is_incomplete_while_a_pole_has_more_objects_than_tokens(replace_view):
    cluster = start_cluster()
    replace_first_views(cluster, replace_view)
    assert {tuple(item.is_incomplete) for item in cluster.run_frames(10)[2:]} == {(True, False)}
    replace_first_views(cluster, lambda view: view)
    assert all(item.is_incomplete[0] for item in cluster.run_frames(10))  # objects are confirmed
    assert not cluster.run_frames(3)[-1].is_incomplete.any()


@pytest.mark.parametrize("readable_count", [0, 64])
def test_likely_object_with_an_unreadable_token_is_not_an_empty_road(readable_count):
    def damage_token(view):
        view.salience[readable_count:], view.salience[0] = 0, 0.95
        view.tokens[0] = random.normal(0, 30, view.tokens.shape[1])
        return view

    cluster, random = start_cluster(), np.random.default_rng(0)
    replace_first_views(cluster, damage_token)
    for outcome in cluster.run_frames(15)[4:]:
        assert (outcome.is_incomplete if readable_count else outcome.abstain_reasons)[0]
