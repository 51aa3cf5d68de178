"""Coverage that was learned from traffic is lost, so observed ground is called unobserved."""

import pytest

from polefuse.results.coverage import VEHICLE_BIT
from tests.support.fusion.turned_sensors import restart_all_replicas
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.pole.detectors import Detector, DetectorCluster, build_cars, list_nothing


def restart_all_agents(cluster):
    for pole in list(cluster.agents):
        cluster.boot_pole(pole)
    cluster.run_frames(40)


def is_lane_observed(cluster):
    outcome = cluster.run_frames(60)[-1]
    area = outcome.unobserved
    rectangles_m = area.rectangles_m[area.user_masks & VEHICLE_BIT > 0].tolist()
    is_inside = any(w < 20 < e and s < -2 < n for w, s, e, n in rectangles_m)
    return not (is_inside or outcome.abstain_reasons[0])


@mark_known_issue("maps are not saved, and an agent does not say that its sensors are the same")
@pytest.mark.parametrize("restart", [restart_all_replicas, restart_all_agents])
def test_learned_coverage_outlasts_a_restart(restart):
    cluster = DetectorCluster(4 * [[Detector(build_cars())]])
    cluster.run_frames(60)
    cluster.detectors = 4 * [[Detector(list_nothing)]]
    check_precondition(is_lane_observed(cluster), "the lane is observed before the restart")
    restart(cluster)
    assert is_lane_observed(cluster)
