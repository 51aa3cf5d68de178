"""Poles that stand too far from their intersection for the fitted code of the range."""

import numpy as np
import pytest

from polefuse.codec.decoding import decode_measurements
from polefuse.codec.encoding import encode_tokens
from polefuse.constants import CLASS_NAMES
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.planner.hints import CENTRE_STEP_M, get_hint_headers
from polefuse.planner.sector_planner import SectorPlanner, create_policies
from polefuse.pole import DetectionEncoder
from polefuse.wire.crypto import LEGACY_BOOT_FLAG, tag_boot_id
from polefuse.wire.grant import parse_grant
from polefuse.wire.long_range import derive_long_range_bundle
from tests.support.planner.centres import LEGACY_HEADER_BYTES
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser, list_nothing
from tests.support.pole.distant_poles import build_world
from tests.support.pole.omissions import list_missed_users, run_with_distant_pole
from tests.support.pole.sensors import WAITING_USERS
from tests.support.sector_cluster import get_bundle, list_overruns


@pytest.mark.parametrize("options", [{}, {"rate_hz": 2, "score": 0.55}])
@pytest.mark.parametrize(
    ("distance_m", "users"),
    [(190, WAITING_USERS), (130, [RoadUser("car", -30j)]), (200, [RoadUser("car", -39j)])],
)
def test_road_users_that_only_a_pole_beyond_150_m_sees_are_published(distance_m, users, options):
    for outcome in run_with_distant_pole(distance_m, users, **options):
        assert not list_missed_users(outcome, users)
        assert not outcome.is_incomplete[0]


@pytest.mark.parametrize("distance_m", [105, 120, 135])
def test_distant_pole_loses_no_road_user_at_a_small_budget(distance_m):
    detectors = [[Detector(lambda _: WAITING_USERS)], *[[Detector(list_nothing)]] * 3]
    cluster = DetectorCluster(detectors, world=build_world(distance_m), budget_mbit_s=0.02)
    counts = cluster.count_errors(lambda _: WAITING_USERS, 100)
    assert counts["missed"] == counts["false"] == counts["incomplete"] == 0, counts
    assert not list_overruns(cluster)


@pytest.mark.parametrize("rate", [3, 4, 5, 12])
def test_long_range_code_states_its_own_error(rate):
    bundle, ranges_m = get_bundle("detections"), np.linspace(3, 249, 60)
    detections = [
        {"x_m": 0.6 * range_m, "y_m": 0.8 * range_m, "score": 0.9, "class": CLASS_NAMES[index % 5]}
        for index, range_m in enumerate(ranges_m)
    ]
    encoder, codec = DetectionEncoder(bundle, 0), derive_long_range_bundle(bundle)
    encoder.submit_image(detections, 0)
    view = encoder.encode_frame(0)
    is_used, rates = view.salience > 0, np.full(len(ranges_m), rate)
    payload = encode_tokens(codec, view.tokens[is_used], rates)
    decoded = decode_measurements(codec, payload, rates.cumsum() - rate, rates)
    errors_m2 = ((decoded.position_xy_m - view.location_xy_m[is_used]) ** 2).mean(axis=1)
    assert (errors_m2 < 3.1 * decoded.quantization_variances[:, 0] + 1e-3).all()


def test_agent_of_protocol_3_keeps_the_fitted_code_and_its_results_are_flagged(monkeypatch):
    def parse_legacy_grant(body):
        grant = parse_grant(body)
        hint = np.insert(grant.hint, LEGACY_HEADER_BYTES, [0, 0])
        assert not grant.is_long_range and get_hint_headers(hint[None])["max_range_m"] <= 150
        return grant._replace(hint=hint)

    monkeypatch.setattr("polefuse.pole.agent.parse_grant", parse_legacy_grant)
    monkeypatch.setattr(
        "polefuse.pole.agent.tag_boot_id",
        lambda *arguments: tag_boot_id(*arguments) ^ LEGACY_BOOT_FLAG,
    )
    users = [RoadUser("car", 20j), RoadUser("car", -30j)]
    cluster = DetectorCluster([[Detector(lambda _: users)]], world=build_world(130, 4))
    for outcome in cluster.run_frames(30):
        assert outcome.is_incomplete[0] and list_missed_users(outcome, users) == users[1:]


@pytest.mark.parametrize("budget_bytes", [2_000, 200_000])
def test_pole_with_another_bundle_gets_its_centre_and_its_range(budget_bytes):
    layout, bundle = build_world(180).layout, get_bundle("compact")
    fusion, is_user = SectorFusion(layout, bundle), np.arange(layout.pole_count) == 0
    policies = create_policies("marginal", layout, bundle, fusion.slot_count)
    plan = SectorPlanner(layout, bundle, policies, fusion).plan_frame(
        10, [budget_bytes], np.ones_like(is_user), other_bundles={get_bundle("detections"): is_user}
    )
    header = get_hint_headers(plan.hints)[0]
    assert plan.byte_limits[0] and plan.is_long_range[0] and header["max_range_m"] >= 220
    assert abs(CENTRE_STEP_M * abs(complex(header["centre_x"], header["centre_y"])) - 180) < 2
