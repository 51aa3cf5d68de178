"""Results that lack reported road users, but do not have is_incomplete."""

from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.pole.detectors import Detector, DetectorCluster, RoadUser, list_nothing
from tests.pole.test_sensors import WAITING_USERS, list_waiting_users


def list_missed_users(outcome, users):
    positions_m = outcome.objects.position_xy_m[outcome.objects.scores >= 0.5] @ [1, 1j]
    return [user for user in users if not any(abs(positions_m - user.position_m) < 2)]


@mark_known_issue("results are flagged only if all poles are distant")
def test_road_users_that_only_a_pole_beyond_150_m_sees_are_published_or_flagged():
    world = SectorWorld(parse_scenario({"site": {"intersections": 2}}), 0)
    world.layout.pole_xy_m[0] = world.layout.intersection_xy_m[0] + [0, 190]
    detectors = [[Detector(list_waiting_users)], *[[Detector(list_nothing)]] * 3]
    cluster = DetectorCluster(detectors, world=world)
    for outcome in cluster.run_frames(50):
        check_precondition(not outcome.abstain_reasons[0], "the intersection has a result")
        assert outcome.is_incomplete[0] or not list_missed_users(outcome, WAITING_USERS)


def replace_truncated_crowd(remaining_count):
    """Return the people who stay, and the outcomes after the rest of a crowd of 90 has gone.

    The people whom the truncated view omitted stay, and remaining_count of the others.
    """
    positions_m = [complex(index % 10, index // 10) * 4 - 18 - 16j for index in range(90)]
    crowd = [RoadUser("pedestrian", position_m) for position_m in positions_m]
    cluster = DetectorCluster([[Detector(lambda _: crowd)], *[[Detector(list_nothing)]] * 3])
    last = cluster.run_frames(20)[-1]
    check_precondition(last.is_incomplete[0], "the pole's view is truncated")
    users = list_missed_users(last, crowd)
    users += [user for user in crowd if user not in users][:remaining_count]
    cluster.detectors[0][0] = Detector(lambda _: users)
    return users, cluster.run_frames(50)


@mark_known_issue("the flag ends with the truncation, before the omitted objects are confirmed")
def test_results_are_incomplete_until_the_objects_that_truncation_omitted_are_found():
    users, outcomes = replace_truncated_crowd(remaining_count=34)
    check_precondition(not list_missed_users(outcomes[-1], users), "all are found in the end")
    for outcome in outcomes:
        assert outcome.is_incomplete[0] or not list_missed_users(outcome, users)


@mark_known_issue("the new people match the landmarks of the old ones under a shift of the pole")
def test_pole_whose_standing_objects_all_change_at_once_misplaces_none():
    users, outcomes = replace_truncated_crowd(remaining_count=0)
    assert outcomes[-1].is_incomplete[0] or not list_missed_users(outcomes[-1], users)
