"""No replica saves the declared fields of view."""

from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.pole.coverage import (
    CARS,
    EAST_HALF_M,
    WEST_LANE,
    list_unobserved_zones,
    run_results,
)
from tests.support.pole.detectors import Detector, DetectorCluster


@mark_known_issue("until its next fragment, a pole counts as undeclared")
def test_declared_fields_hold_after_a_restart_of_all_nodes():
    detectors = 4 * [[Detector(CARS, field_of_view_m=EAST_HALF_M)]]
    cluster = DetectorCluster(detectors, budget_mbit_s=0.1)
    zones = list_unobserved_zones(run_results(cluster, 400)[-1])
    check_precondition(zones == [WEST_LANE], "the declarations have arrived")
    cluster.replicas.clear()
    cluster.run_frames(30)
    for node, disk in list(cluster.disks.items()):
        cluster.start_replica(node, disk=disk)
    assert all(WEST_LANE in list_unobserved_zones(item) for item in run_results(cluster, 200))
