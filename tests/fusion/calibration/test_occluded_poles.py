"""A wrong survey is found although every pole of the intersection is often occluded."""

import pytest

from tests.support.fusion.occluded_poles import build_visibility
from tests.support.fusion.proposals import (
    assert_no_faults,
    check_reconciliation,
)
from tests.support.fusion.shared_road_users import StreetSite, create_occluded_site, generate_street


@pytest.mark.parametrize(
    ("seed", "probability", "end_s"),
    [(0, 0.65, 45), (8, 0.5, 45), (12, 0.5, 45), (106, 0.5, 45), (111, 0.65, 45)],
)
def test_wrong_survey_of_one_of_four_occluded_poles_is_reconciled(seed, probability, end_s):
    users = generate_street(seed, 8, 1e-3)
    site = StreetSite(seed, users, build_visibility(seed, len(users), probability), (0,) * 4)
    site.move_pole(2, 4j, 0)
    assert check_reconciliation(site, 2, end_s).is_misaligned.tolist() == [
        False,
        False,
        True,
        False,
    ]


@pytest.mark.parametrize("seed", range(3))
def test_occluded_street_with_a_wrong_survey_is_reconciled(seed):
    site = create_occluded_site(seed, generate_street(seed, 8, 1e-3))
    site.move_pole(1, 3j, 0)
    check_reconciliation(site, 1, 90)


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

    assert_no_faults(StreetSite(seed, users, is_visible, (0,) * 4), 20)


def test_vehicle_and_its_follower_that_different_poles_see_exclude_no_correct_pole():
    users = generate_street(202, 8, 1e-3)
    site = StreetSite(202, users, build_visibility(202, len(users), 0.5), (0,) * 4)
    site.move_pole(2, 4j, 0)
    assert_no_faults(site, 25, [0, 1, 3])
