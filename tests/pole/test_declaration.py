"""What results say while a changed field of view is on its way to the replicas."""

from tests.support.pole.coverage import (
    EAST_HALF_M,
    WEST_LANE,
    list_unobserved_zones,
    run_results,
)
from tests.support.pole.detectors import Detector, DetectorCluster, list_nothing

SQUARE_M = (-60 - 60j, 60 - 60j, 60 + 60j, -60 + 60j)


def change_field(previous_m, field_m):
    cluster = DetectorCluster(4 * [[Detector(list_nothing, field_of_view_m=previous_m)]])
    cluster.run_frames(100)
    cluster.detectors = 4 * [[Detector(list_nothing, field_of_view_m=field_m)]]
    return run_results(cluster, 150)[3:]


def test_ground_that_a_sensor_gives_up_is_unobserved_at_once():
    results = change_field(SQUARE_M, EAST_HALF_M)
    assert all(WEST_LANE in list_unobserved_zones(item) for item in results)
    assert not results[-1].is_incomplete and list_unobserved_zones(results[-1]) == [WEST_LANE]


def test_larger_field_leaves_results_complete():
    results = change_field(EAST_HALF_M, SQUARE_M)
    assert not any(item.is_incomplete for item in results)
    assert not list_unobserved_zones(results[-1])
