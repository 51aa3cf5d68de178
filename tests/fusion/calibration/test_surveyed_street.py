"""Cyclists and latencies do not change the pose of a correctly surveyed pole."""

import numpy as np
import pytest

from polefuse.constants import CYCLIST, PEDESTRIAN
from tests.support.fusion.proposals import (
    assert_no_faults,
    check_reconciliation,
)
from tests.support.fusion.shared_road_users import (
    DURATION_S,
    PEDESTRIAN_RANGE_M,
    StreetSite,
    generate_street,
)
from tests.support.fusion.signal_traffic import STEP_S, RoadUser
from tests.support.fusion.surveyed_street import LateSite


def create_site(seed, users, lag_s=0.0):
    """Poles 0 and 2 are on opposite corners. Both see all users except distant pedestrians."""

    def is_visible(pole, index, time_s):
        position_m = users[index].get_position(time_s) or 0j
        is_near = abs(position_m - (1 - pole) * (11 + 11j)) < PEDESTRIAN_RANGE_M
        return is_near or users[index].class_index != PEDESTRIAN

    return LateSite(seed, users, is_visible, lag_s)


def create_cyclist_site(seed):
    users = generate_street(seed, 1, 6)
    for direction, start_s in ((1, -5), (-1, 15)):
        positions_m = direction * (np.arange(-60, 60, 5 * STEP_S) - 4.8j)
        users.append(RoadUser(CYCLIST, direction, round(start_s / STEP_S), list(positions_m)))
    return create_site(seed, users)


@pytest.mark.parametrize("seed", range(3))
def test_poles_that_share_cyclists_but_not_pedestrians_keep_their_survey(seed):
    assert_no_faults(create_cyclist_site(seed), DURATION_S)


@pytest.mark.parametrize(("seed", "lag_s"), [(0, 0.3), (6, 0.3), (0, 0.45)])
def test_late_pole_on_a_two_way_street_ends_with_its_latency_and_its_survey(seed, lag_s):
    site = create_site(seed, generate_street(seed, 7.5, 6), lag_s)
    health = check_reconciliation(site, 2, 60)
    assert not health.is_misaligned.any()
    assert health.is_stale.tolist() == [False, False, True]
    assert site.settings.sector.poles[2].latency_ms == pytest.approx(1000 * lag_s, abs=60)


def test_late_pole_before_oncoming_traffic_is_not_reported_as_misaligned():
    site = create_site(6, generate_street(6, 7.5, 6), lag_s=0.3)
    site.count_errors(20)
    assert not site.get_fusion().pole_health.is_misaligned.any()


def test_survey_error_along_the_street_is_reconciled():
    site = create_site(4, generate_street(4, 7.5, 6))
    site.move_pole(2, 3.9, 0)
    check_reconciliation(site, 2, 60)


@pytest.mark.parametrize("seed", range(3))
def test_reversed_heading_of_one_of_four_poles_is_reconciled(seed):
    site = StreetSite(seed, generate_street(seed, 8, 1e-3), lambda *_: True, (2,) * 4)
    site.move_pole(2, 0, 180)
    check_reconciliation(site, 2, 40)
