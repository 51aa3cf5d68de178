"""Lost uploads of a 2 Hz camera that alone sees a waiting pedestrian."""

from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.pole.detectors import Detector, DetectorCluster, RoadUser
from tests.sector.cluster import RADIO_DELAY_NS

POSITIONS_M = (8 + 6j, -8 - 6j, -8 + 6j, 8 - 6j)


def has_all_pedestrians(outcome):
    return (outcome.objects.scores >= 0.5).sum() >= len(POSITIONS_M)


@mark_known_issue("is_incomplete ends before a recently created object is confirmed again")
def test_lost_images_of_a_slow_camera_keep_a_waiting_pedestrian_in_complete_results():
    users = []
    detectors = [
        [Detector(lambda _, pole=pole: users[pole : pole + 1], rate_hz=2, score=0.6)]
        for pole in range(len(POSITIONS_M))
    ]
    cluster = DetectorCluster(detectors, budget_mbit_s=0.04)
    users += [RoadUser("pedestrian", position_m) for position_m in POSITIONS_M]
    check_precondition(has_all_pedestrians(cluster.run_frames(30)[-1]), "all scores reach 0.5")
    outcomes = []
    for lost_frame_count in (15, 10, 20):
        # Pole 0 keeps uploading, so that the intersection does not abstain.
        cluster.filter_uplink = lambda item: None if item.pole else RADIO_DELAY_NS
        outcomes += cluster.run_frames(lost_frame_count)
        cluster.filter_uplink = lambda _: RADIO_DELAY_NS
        outcomes += cluster.run_frames(11)
    outcomes += cluster.run_frames(40)
    results = [item for item in outcomes if not (item.abstain_reasons[0] or item.is_incomplete[0])]
    check_precondition(results and has_all_pedestrians(results[-1]), "all scores recover")
    wrong_count = sum(not has_all_pedestrians(result) for result in results)
    assert wrong_count == 0
