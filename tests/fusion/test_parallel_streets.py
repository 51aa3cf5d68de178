"""The agreement of two poles proves nothing about a pole that sees other road users."""

import math

import numpy as np
import pytest

from polefuse.constants import CAR
from tests.support.fusion.parallel_streets import (
    LATE_STARTS_S,
    check_wrong_survey_beside_a_parallel_street,
    create_parallel_site,
    create_split_site,
)
from tests.support.fusion.shared_road_users import generate_lane


@pytest.mark.parametrize("starts_s", [(0, 0, 0, 0), (0, 0, math.inf, 0)])
@pytest.mark.parametrize("seed", range(1, 4))
def test_poles_that_watch_parallel_streets_keep_their_survey(seed, starts_s):
    assert not create_parallel_site(seed, starts_s=starts_s).count_errors(50)["faulty_pole"]


@pytest.mark.parametrize("seed", [11, 14, 15])
def test_brief_coincidence_that_four_pairs_of_poles_see_moves_no_pole(seed):
    assert not create_parallel_site(seed).count_errors(15)["faulty_pole"]


@pytest.mark.parametrize("seed", [1, 3])
def test_adjacent_lanes_with_two_poles_each_keep_their_survey(seed):
    random = np.random.default_rng(seed)
    lanes = [generate_lane(random, CAR, 1, y_m, 12) for y_m in (-2, -5.3)]
    assert not create_split_site(seed, *lanes).count_errors(70)["faulty_pole"]


@pytest.mark.parametrize("seed", range(3))
def test_late_pole_makes_no_pole_of_a_parallel_street_late(seed):
    site = create_parallel_site(seed, lag_s=0.3, starts_s=LATE_STARTS_S)
    assert not site.count_errors(32)["faulty_pole"]
    site.count_errors(45)
    health = site.get_fusion().pole_health
    assert health.is_stale.tolist() == [False, False, True, False]
    assert health.weights.all() and not health.is_misaligned.any()


def check_correction_beside_late_pole(seed):
    site = create_parallel_site(seed, lag_s=0.3, starts_s=LATE_STARTS_S)
    site.move_pole(0, 4j, 0)
    site.count_errors(31)
    for time_s in range(32, 50):
        site.count_errors(time_s)
        assert site.measure_disagreement(1) < 0.6, time_s
    assert site.get_fusion().pole_health.is_stale.tolist() == [False, False, True, False]


@pytest.mark.parametrize("seed", [3, 4, 7])
def test_late_pole_does_not_discard_the_correction_of_another_pole(seed):
    check_correction_beside_late_pole(seed)


@pytest.mark.parametrize("seed", [2, 5, 8, 12])
def test_wrong_survey_beside_a_parallel_street_changes_no_pole_of_that_street(seed):
    check_correction_beside_late_pole(seed)


def test_poles_keep_their_survey_beside_a_parallel_street_whose_pavement_touches_theirs():
    site = create_parallel_site(5, distance_m=18, lag_s=0.3, starts_s=LATE_STARTS_S)
    assert not site.count_errors(32)["faulty_pole"]


@pytest.mark.parametrize("seed", [201, 203, 206, 233, 282])
def test_wrong_survey_neither_turns_nor_excludes_a_pole_of_a_parallel_street(seed):
    check_wrong_survey_beside_a_parallel_street(seed)


def test_agreement_with_the_partner_does_not_allow_moving_a_pole_to_the_adjacent_lane():
    random = np.random.default_rng(203)
    lanes = [generate_lane(random, CAR, 1, y_m, 12) for y_m in (-2, -5.3)]
    assert not create_split_site(203, *lanes).count_errors(30)["faulty_pole"]
