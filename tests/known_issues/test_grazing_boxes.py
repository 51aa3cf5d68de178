"""A near miss whose published boxes graze."""

from tests.support.archive.scenes import MIDNIGHT, Archive, Scene
from tests.support.known_issues import check_precondition, mark_known_issue

START = MIDNIGHT + 100


@mark_known_issue("an overlap within the position error is taken for a contact")
def test_boxes_that_graze_within_their_error_give_no_time_to_collision_near_0(tmp_path):
    # The first car's rear truly clears the second by 0.1 m, and is published 0.25 m too far back.
    scene, archive = Scene(), Archive(str(tmp_path))
    first = scene.add_user(START, [(0, -37.5, -2), (8, 42.5, -2)])
    second = scene.add_user(START, [(0, 0, -45.65), (8, 0, 34.35)])
    scene.add_hazard(range(START + 25, START + 42), first, second)
    archive.write_period(scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600))
    rows = archive.read_rows("minutes/conflicts")
    check_precondition(len(rows) == 1, "the near miss is listed")
    assert rows[0]["min_time_to_collision_s"] >= 0.1
