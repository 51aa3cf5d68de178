"""Road users that plain detection lists report must be published as they are, and no others."""

import json
import shutil

import pytest

from polefuse.codec.bundle import SHIPPED_DIRECTORY
from polefuse.codec.sensor_calibration import QUALITY_FEATURE_COUNT
from polefuse.constants import CLASS_COUNT
from tests.fusion.detection_site import OPTIONAL_FIELDS, Case, DetectionSite, draw_case
from tests.fusion.signal_traffic import STEP_S, RoadUser

# The greatest share of the road users in view. Any other kind of error must not occur at all.
ERROR_LIMITS = {"missed": 0.005, "false": 0.005, "misplaced": 0.01, "turned": 0.005}


def check_site(site, min_count=300):
    counts = site.count_errors(site.case.duration_s)
    user_count = counts.pop("road_user")
    assert user_count >= min_count
    excesses = {
        kind: count
        for kind, count in counts.items()
        if count > ERROR_LIMITS.get(kind, 0) * user_count
    }
    assert not excesses, f"of {user_count} road users in {site.case}"


@pytest.mark.parametrize("seed", range(24))
def test_random_site_publishes_its_traffic(seed):
    check_site(DetectionSite(draw_case(seed)))


@pytest.mark.parametrize(
    "case",
    [
        Case(1, pole_count=4, scores=(0.65, 0.85), noise_m=0.3),
        Case(2, pole_count=1, scores=(0.5, 0.5), rates_hz=(2,), fields=OPTIONAL_FIELDS),
        Case(3, pole_count=2, scores=(0.95, 0.95), noise_m=0.05, fields=("size",)),
    ],
)
def test_road_users_wait_for_two_minutes(case):
    check_site(DetectionSite(case._replace(duration_s=140, green_s=125)))


def create_standing_users():
    """Return one road user of each class, which has never moved."""
    return [
        RoadUser(index, 1, 0, [complex(-6, 5 * index - 10)] * round(20 / STEP_S))
        for index in range(CLASS_COUNT)
    ]


@pytest.mark.parametrize("fields", [(), ("speed",), OPTIONAL_FIELDS])
@pytest.mark.parametrize("pole_count", [1, 4])
def test_road_users_that_never_moved_are_published(pole_count, fields):
    case = Case(duration_s=10, pole_count=pole_count, scores=(0.5, 0.6), fields=fields)
    check_site(DetectionSite(case, [create_standing_users()]))


@pytest.mark.parametrize("pole_count", [1, 4])
def test_standing_candidates_with_low_scores_are_not_confirmed(pole_count):
    case = Case(duration_s=10, pole_count=pole_count, scores=(0.2, 0.3))
    counts = DetectionSite(case, [create_standing_users()]).count_errors(case.duration_s)
    assert counts["missed"] == counts["road_user"] > 0


@pytest.mark.parametrize("has_networks", [False, True])
def test_fitted_bundle_cannot_overrule_scores_and_classes(tmp_path, has_networks):
    directory = shutil.copytree(SHIPPED_DIRECTORY / "detections", tmp_path / "bundle")
    calibration = {
        "sensor": "camera",
        "log_odds_weights": [-4, 4] + [0] * (QUALITY_FEATURE_COUNT - 2),
        "class_log_likelihoods": [[0, -1, -1, -1, -1]] * CLASS_COUNT,
    }
    calibrations = [calibration | {"pole": pole} for pole in range(2)]
    settings = {"min_probability": 0.9, "log_odds_scale": 0.3, "calibrations": calibrations}
    (directory / "sensors.json").write_text(json.dumps(settings))
    if not has_networks:
        (directory / "fusion.json").write_text('{"format_version": 2, "networks": null}')
    check_site(DetectionSite(Case(pole_count=2, scores=(0.55, 0.8), bundle=str(directory))))
