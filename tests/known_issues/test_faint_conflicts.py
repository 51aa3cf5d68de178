"""Conflicts of a road user whom the poles see poorly."""

from polefuse.constants import PEDESTRIAN
from tests.support.archive.scenes import MIDNIGHT, Archive, Scene
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a track that never scores 0.5 is dropped, and no ranking allows for that")
def test_intersection_with_a_faint_jaywalker_ranks_by_all_its_conflicts(tmp_path):
    scene, archive = Scene(), Archive(str(tmp_path))
    for offset, intersection in ((100, 0), (100, 1), (300, 1)):
        scene.add_step_out(MIDNIGHT + offset, intersection=intersection)
    for (_, intersection), rows in scene.objects.items():
        if intersection == 1:
            rows[:] = [(*row[:2], 450, *row[3:]) if row[1] == PEDESTRIAN else row for row in rows]
    archive.write_period(scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600))
    rows = archive.run_query("conflicts", "--kind=pedestrian", "--rank=rate")
    assert [row["intersection"] for row in rows] == ["1", "0"]
