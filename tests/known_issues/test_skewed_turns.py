"""Movements at a junction whose legs are not at right angles."""

from tests.support.archive.scenes import MIDNIGHT, THROUGH, Archive, Scene
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a movement is named by its own angle, whatever the other exits are")
def test_shallow_branch_beside_a_straight_exit_is_a_turn(tmp_path):
    scene, archive = Scene(), Archive(str(tmp_path))
    scene.add_user(MIDNIGHT + 100, THROUGH)
    scene.add_user(MIDNIGHT + 200, [(0, -40, -2), (4, 0, -2), (8, 31, 24)])
    archive.write_period(scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600))
    assert [row["movement"] for row in archive.read_rows("minutes/passages")] == ["through", "left"]
