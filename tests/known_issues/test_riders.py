"""People whom the agent cannot tell from riders."""

from tests.support.known_issues import mark_known_issue
from tests.support.pole.labels import build_box, count_pedestrians


@mark_known_issue("their box is where that of a waiting rider projects to")
def test_dismounted_rider_behind_their_own_bicycle_is_a_pedestrian():
    def list_boxes(time_s):
        ridden_m, step_m = -1j * max(4 - time_s, 0) ** 2, 0.4 * (time_s > 10)
        return [build_box("bicycle", ridden_m), build_box("person", 1.2 + step_m + 1.06 * ridden_m)]

    times_s, counts = count_pedestrians(list_boxes, 10, 30)
    assert counts[times_s > 20].mean() > 0.9
