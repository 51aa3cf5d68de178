"""Road users that appear or disappear, with and without a failover."""

import pytest

from polefuse.constants import CAR, PEDESTRIAN
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite, draw_case
from tests.support.fusion.detection_sweep import DisagreeingSite, check_site
from tests.support.fusion.signal_traffic import STEP_S, RoadUser


def list_likely_ids(outcomes):
    return [item.objects.object_ids[item.objects.scores >= 0.5].tolist() for item in outcomes]


@pytest.mark.parametrize("class_index", [CAR, PEDESTRIAN])
@pytest.mark.parametrize(("pole_count", "rate_hz"), [(1, 10), (4, 2)])
def test_departed_road_user_is_withdrawn_within_2_s(class_index, pole_count, rate_hz):
    user = RoadUser(class_index, 1, 0, [-9 - 9j] * round(8 / STEP_S))
    site = DetectionSite(Case(pole_count=pole_count, rates_hz=(rate_hz,)), [[user]])
    ids = list_likely_ids(site.run_frames(140))
    assert all(ids[20:80])
    assert not any(ids[100:])


@pytest.mark.parametrize(("frame_count", "is_continuous"), [(8, True), (20, False)])
def test_occluded_pedestrian_keeps_its_id(frame_count, is_continuous):
    is_hidden, users = False, [RoadUser(PEDESTRIAN, 1, 0, create_path(-9 - 9j, 0))]
    site = DisagreeingSite(Case(pole_count=1), users, lambda _, items: [] if is_hidden else items)
    expected_ids = list_likely_ids(site.run_frames(50))[-1]
    is_hidden = True
    assert all(list_likely_ids(site.run_frames(frame_count))) == is_continuous
    is_hidden = False
    assert list_likely_ids(site.run_frames(4))[-1] == expected_ids


@pytest.mark.parametrize(
    "case", [draw_case(1028), draw_case(71094, pole_count=4, outward_count=4, field_deg=90)]
)
def test_vehicle_that_starts_as_it_leaves_the_last_view_does_not_stay_published(case):
    check_site(DetectionSite(case))


@pytest.mark.parametrize("class_index", [CAR, PEDESTRIAN])
@pytest.mark.parametrize("pole_count", [1, 4])
def test_returning_primary_publishes_no_road_user_that_left_meanwhile(pole_count, class_index):
    user = RoadUser(class_index, 1, 0, [-9 - 9j] * round(5 / STEP_S))
    site = DetectionSite(Case(pole_count=pole_count), [[user]])
    assert list_likely_ids(site.run_frames(45))[-1]
    primary = site.owner_node
    site.cut_links = {(primary, node) for node in site.replicas}
    site.cut_links |= {link[::-1] for link in site.cut_links}
    site.run_frames(3)
    site.cut_links = set()
    site.run_frames(35)
    assert site.owner_node != primary
    assert not any(list_likely_ids(site.run_frames(50)))
    assert site.owner_node == primary


def test_failover_does_not_prolong_a_brief_false_object():
    users = [RoadUser(PEDESTRIAN, 1, round(5 / STEP_S), [8 - 2j] * round(0.6 / STEP_S))]
    site = DisagreeingSite(Case(), users, lambda is_first, items: items if is_first else [])
    assert list_likely_ids(site.run_frames(56))[-1]
    del site.replicas[site.owner_node]
    assert not any(list_likely_ids(site.run_frames(40))[10:])


@pytest.mark.parametrize("frame_count", [1, 2, 3, 8])
@pytest.mark.parametrize(("class_index", "speed_m_s"), [(CAR, 12), (CAR, 0), (PEDESTRIAN, 0)])
def test_failover_continues_a_road_user_that_has_just_appeared(class_index, speed_m_s, frame_count):
    user = RoadUser(class_index, 1, round(2 / STEP_S), create_path(-20 - 2j, speed_m_s))
    site = DetectionSite(Case(pole_count=2, noise_m=0.05), [[user]])
    while not any(len(item.objects.scores) for item in site.run_frames(1)):
        pass
    site.run_frames(frame_count - 1)
    del site.replicas[site.owner_node]
    ids = list_likely_ids(site.run_frames(30))
    assert all(ids[5:])
    assert len(set().union(*ids)) == 1
