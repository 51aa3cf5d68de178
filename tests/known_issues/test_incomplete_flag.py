"""Results whose is_incomplete is wrong."""

from tests.support.fusion.detection_site import DetectionSite, draw_case
from tests.support.fusion.detection_sweep import CAMERA_AND_RADAR, ERROR_LIMITS, check_site
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.pole.detectors import Detector, DetectorCluster
from tests.support.pole.small_grants import list_cars, list_flags_and_misses, list_queues


@mark_known_issue("a pole stays starved for 5 s after several of its objects were uncertain")
def test_complete_results_have_no_flag_with_a_dozen_tokens_for_four_poles():
    detector = Detector(list_cars, rate_hz=4, noise_m=0.2)
    cluster = DetectorCluster(4 * [[detector]], budget_mbit_s=0.011)
    assert (True, False) not in list_flags_and_misses(cluster, list_cars)


@mark_known_issue("one result in 30 s is flagged; the cause is not known")
def test_noisy_camera_and_radar_cause_no_flag():
    case = draw_case(204, noise_m=0.5, sensor_names=CAMERA_AND_RADAR)
    try:
        check_site(DetectionSite(case), limits=ERROR_LIMITS | {"flagged": 0.001})
    except AssertionError as error:
        check_precondition(False, f"the other error limits hold: {error}")
    check_site(DetectionSite(case))


@mark_known_issue("the flag ends one result before a starved car is published again")
def test_moving_cars_of_a_2_hz_detector_are_published_or_flagged_with_8_tokens_for_30_objects():
    detector = Detector(list_queues, rate_hz=2, noise_m=0.2)
    cluster = DetectorCluster([[detector]], budget_mbit_s=0.008)
    assert (False, True) not in list_flags_and_misses(cluster, list_queues)
