"""A wrong survey is corrected although every pole of the intersection is often occluded."""

import pytest

from tests.support.fusion.occluded_poles import build_visibility
from tests.support.fusion.shared_road_users import StreetSite, generate_street


def check_occluded_correction(seed, probability):
    users = generate_street(seed, 8, 1e-3)
    site = StreetSite(seed, users, build_visibility(seed, len(users), probability), (0,) * 4)
    site.move_pole(2, 4j, 0)
    site.run_until(site.convert_time(45))
    assert site.measure_disagreement(2) < 0.6
    assert site.get_fusion().pole_health.is_misaligned.tolist() == [False, False, True, False]


@pytest.mark.parametrize(
    ("seed", "probability"), [(0, 0.65), (8, 0.5), (12, 0.5), (106, 0.5), (111, 0.65)]
)
def test_wrong_survey_of_one_of_four_occluded_poles_is_corrected(seed, probability):
    check_occluded_correction(seed, probability)


@pytest.mark.parametrize("seed", [200, 202])
def test_occluded_pole_that_looks_past_the_street_of_the_others_is_not_excluded(seed):
    northern_users = [
        user._replace(positions_m=[item + 22j for item in user.positions_m])
        for user in generate_street(seed, 8, 6)
    ]
    users = northern_users + generate_street(seed + 100, 8, 6)
    is_detected = build_visibility(seed, len(users), 0.65)

    def is_visible(pole, index, time_s):
        return (pole == 2) == (index < len(northern_users)) and is_detected(pole, index, time_s)

    assert not StreetSite(seed, users, is_visible, (0,) * 4).count_errors(20)["faulty_pole"]


def test_vehicle_and_its_follower_that_different_poles_see_exclude_no_pole():
    users = generate_street(202, 8, 1e-3)
    site = StreetSite(202, users, build_visibility(202, len(users), 0.5), (0,) * 4)
    site.move_pole(2, 4j, 0)
    for time_s in range(1, 25):
        site.run_until(site.convert_time(time_s))
        assert site.get_fusion().pole_health.weights.all(), time_s
