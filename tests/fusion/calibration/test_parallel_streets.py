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
from tests.support.fusion.proposals import (
    accept_proposals,
    assert_no_faults,
    measure_applied_disagreement,
    measure_displacements,
    watch_site,
)
from tests.support.fusion.shared_road_users import generate_lane


@pytest.mark.parametrize("starts_s", [(0, 0, 0, 0), (0, 0, math.inf, 0)])
@pytest.mark.parametrize("seed", range(1, 4))
def test_poles_that_watch_parallel_streets_keep_their_survey(seed, starts_s):
    assert_no_faults(create_parallel_site(seed, starts_s=starts_s), 50)


@pytest.mark.parametrize("seed", [11, 14, 15])
def test_brief_coincidence_that_four_pairs_of_poles_see_moves_no_pole(seed):
    assert_no_faults(create_parallel_site(seed), 15)


@pytest.mark.parametrize("seed", [1, 3])
def test_adjacent_lanes_with_two_poles_each_keep_their_survey(seed):
    random = np.random.default_rng(seed)
    lanes = [generate_lane(random, CAR, 1, y_m, 12) for y_m in (-2, -5.3)]
    assert_no_faults(create_split_site(seed, *lanes), 70)


@pytest.mark.parametrize("seed", range(3))
def test_late_pole_makes_no_pole_of_a_parallel_street_late(seed):
    site = create_parallel_site(seed, lag_s=0.3, starts_s=LATE_STARTS_S)
    assert_no_faults(site, 32)
    assert_no_faults(site, 45, [0, 1, 3])
    assert site.get_fusion().pole_health.is_stale[2]
    assert_no_faults(site, 49, [0, 1, 3])
    health = site.get_fusion().pole_health
    assert health.is_stale[2] and not health.is_misaligned.any()
    accept_proposals(site)


@pytest.mark.parametrize("seed", [2, 3, 4, 5, 7, 8, 12])
def test_late_pole_does_not_discard_the_proposal_for_another_pole(seed):
    site = create_parallel_site(seed, lag_s=0.3, starts_s=LATE_STARTS_S)
    site.move_pole(0, 4j, 0)
    assert_no_faults(site, 31, [2, 3])
    for health in watch_site(site, 49):
        assert site.measure_disagreement(1) < 0.6
        assert not health.is_misaligned[2:].any()
    assert health.is_stale.tolist() == [False, False, True, False]
    accept_proposals(site)
    assert measure_applied_disagreement(site, 1) < 0.6


def test_poles_keep_their_survey_beside_a_parallel_street_whose_pavement_touches_theirs():
    site = create_parallel_site(5, distance_m=18, lag_s=0.3, starts_s=LATE_STARTS_S)
    assert_no_faults(site, 32)


@pytest.mark.parametrize("seed", [194, 198, 201, 203, 206, 208, 215, 233, 282])
def test_wrong_survey_neither_turns_nor_excludes_a_pole_of_a_parallel_street(seed):
    check_wrong_survey_beside_a_parallel_street(seed)


def test_agreement_with_the_partner_does_not_allow_moving_a_pole_to_the_adjacent_lane():
    random = np.random.default_rng(203)
    lanes = [generate_lane(random, CAR, 1, y_m, 12) for y_m in (-2, -5.3)]
    assert_no_faults(create_split_site(203, *lanes), 30)


@pytest.mark.parametrize(("wrong_pole", "shift_m"), [(1, -4j), (0, 4j)])
@pytest.mark.parametrize("seed", range(3))
def test_wrong_survey_is_not_attributed_to_the_correct_pole_of_a_pair(seed, wrong_pole, shift_m):
    """Both cases have the same relative error. Only a pole's own view can tell them apart."""
    site = create_parallel_site(seed, starts_s=(0.5,) * 4)
    site.move_pole(wrong_pole, shift_m, 0)
    for health in watch_site(site, 20):
        assert health.weights.all()
        assert measure_displacements(site.get_fusion(), site.layout).max() < 1.5
    assert measure_displacements(site.get_fusion(), site.layout)[1 - wrong_pole] < 1
    assert health.is_doubtful.tolist() == [True, True, False, False]
    assert health.is_ambiguous[:2].all()
