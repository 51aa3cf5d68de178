"""Pedestrians whom the agent takes for riders."""

from polefuse.pole.detection_lines import convert_boxes
from polefuse.pole.labels import get_label, select_road_users
from polefuse.pole.person_history import PersonHistory
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the agent does not follow the two-wheelers, so a row resembles one that moves")
def test_person_who_walks_behind_a_row_of_parked_motorcycles_is_kept():
    history, counts = PersonHistory(), []
    row = [{"class": "motorcycle", "x_m": 20, "y_m": y_m, "score": 0.9} for y_m in range(6)]
    for index in range(100):
        person = {"class": "person", "x_m": 21.3, "y_m": min(0.14 * index - 4, 4), "score": 0.9}
        boxes, names = convert_boxes([*row, person])
        users, _ = select_road_users(boxes, list(map(get_label, names)), index * 10**8, history)
        counts.append(len(users) - len(row))
    assert set(counts) == {1}
