"""Each result states how far its poles' surveys are verified, and what an exclusion loses."""

import numpy as np
import pytest

from polefuse.constants import CAR
from polefuse.results.coverage import VEHICLE_BIT, ImpairmentReason, SurveyStatus
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.invented_corrections import TwoLaneSite
from tests.support.fusion.shared_road_users import StreetSite, generate_street


def list_statuses(site, frame_count):
    outcomes = [item for item in site.run_frames(frame_count) if not item.abstain_reasons[0]]
    return [SurveyStatus(item.survey_statuses[0]) for item in outcomes]


def create_street_site(seed, is_visible=lambda *_: True):
    return StreetSite(seed, generate_street(seed, 15, 3), is_visible, (1, 1))


@pytest.mark.parametrize("common_shift_m", [0, 3])
def test_poles_that_agree_are_verified_only_relative_to_each_other(common_shift_m):
    site = create_street_site(0)
    for pole in range(2):
        site.move_pole(pole, common_shift_m, 0)
    statuses = list_statuses(site, 300)
    assert statuses[0] is SurveyStatus.UNVERIFIED
    assert set(statuses[-100:]) == {SurveyStatus.RELATIVE}


def test_poles_that_share_no_road_users_stay_unverified():
    for site in (DetectionSite(Case(pole_count=1)), TwoLaneSite(0)):
        assert set(list_statuses(site, 300)) == {SurveyStatus.UNVERIFIED}


@pytest.mark.parametrize("shift_m", [1.9, -1.9, 1.9j])
def test_error_that_two_bounded_corrections_absorb_is_reported(shift_m):
    site = create_street_site(1)
    site.move_pole(1, shift_m, 0)
    site.run_until(site.convert_time(50))
    assert set(list_statuses(site, 50)) == {SurveyStatus.UNVERIFIED}
    health = site.get_fusion().pole_health
    assert health.is_misaligned.any() and health.is_ambiguous[health.is_misaligned].all()
    assert health.weights.all()


@pytest.mark.parametrize("seed", range(2))
def test_cars_that_only_an_excluded_pole_sees_lie_in_the_unobserved_area(seed):
    users = generate_street(seed, 15, 3)

    def is_visible(pole, index, time_s):
        return pole == 1 or (users[index].get_position(time_s) or 0j).real < 5

    site = create_street_site(seed, is_visible)
    site.move_pole(1, 0, 10)
    site.run_until(site.convert_time(40))
    hidden_count = 0
    for _ in range(40):
        outcome = site.run_frames(5)[-1]
        assert outcome.impairments.reasons.tolist() == [ImpairmentReason.EXCLUDED]
        assert outcome.survey_statuses[0] == SurveyStatus.UNVERIFIED
        rectangles_m = outcome.unobserved.rectangles_m[
            outcome.unobserved.user_masks & VEHICLE_BIT > 0
        ]
        for user in users:
            position_m = user.get_position(site.get_time_s(site.frame))
            if user.class_index == CAR and position_m and 12 < position_m.real < 35:
                point_m = np.array([position_m.real, position_m.imag])
                is_inside = (rectangles_m[:, :2] <= point_m) & (point_m <= rectangles_m[:, 2:])
                assert is_inside.all(axis=1).any()
                hidden_count += 1
    assert hidden_count > 5
