"""Corrections of poles whose survey is right, and wrong surveys that stay uncorrected."""

from tests.fusion.signal_traffic import STEP_S
from tests.fusion.test_invented_corrections import TwoLaneSite
from tests.fusion.test_parallel_streets import (
    LATE_STARTS_S,
    check_correction_beside_late_pole,
    create_parallel_site,
)
from tests.fusion.test_shared_road_users import DURATION_S, create_occluded_site, generate_street
from tests.fusion.test_surveyed_street import create_site
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("a correction that the first traffic supports is not tested on later traffic")
def test_adjacent_lanes_whose_first_vehicles_drive_side_by_side_end_with_their_survey():
    site, switch_step = TwoLaneSite(0), 30 / STEP_S
    users = [user for user in site.users[0] if user.first_step >= switch_step]
    for user in site.users[0]:
        if user.first_step < switch_step and user.positions_m[0].imag > -3.4:
            users += [user, user._replace(positions_m=[item - 3.3j for item in user.positions_m])]
    site.users[0] = users
    site.count_errors(85)
    assert not site.count_errors(90)["faulty_pole"]


@mark_known_issue("a shift across the lanes needs 24 shared vehicles within a minute")
def test_occluded_street_with_a_survey_error_across_the_lanes_is_reconciled():
    site = create_occluded_site(0, generate_street(0, 8, 1e-3))
    site.move_pole(1, 3j, 0)
    site.count_errors(DURATION_S)
    assert site.measure_disagreement(1) < 0.6


@mark_known_issue("noisy velocities can make a shift match one-way traffic better than a latency")
def test_late_pole_before_oncoming_traffic_is_not_reported_as_misaligned():
    site = create_site(6, generate_street(6, 7.5, 6), lag_s=0.3)
    site.count_errors(20)
    assert not site.get_fusion().pole_health.is_misaligned.any()


@mark_known_issue("each direction's vehicles are explained by a latency of one of the poles")
def test_survey_error_along_the_street_is_reconciled():
    site = create_site(4, generate_street(4, 7.5, 6))
    site.move_pole(2, 3.9, 0)
    site.count_errors(60)
    assert site.measure_disagreement(2) < 0.6


@mark_known_issue("a common heading error and an anchor also move poles that share no road users")
def test_wrong_survey_beside_a_parallel_street_changes_no_pole_of_that_street():
    check_correction_beside_late_pole(5)


@mark_known_issue("pavements that touch lie in both poles' views, and their pedestrians match")
def test_poles_keep_their_survey_beside_a_parallel_street_whose_pavement_touches_theirs():
    site = create_parallel_site(5, distance_m=18, lag_s=0.3, starts_s=LATE_STARTS_S)
    assert not site.count_errors(32)["faulty_pole"]
