"""Studies that are unobserved although a fault has hidden nobody."""

from polefuse.results.coverage import ImpairmentReason
from tests.support.archive.scenes import MIDNIGHT, THROUGH, Archive, Scene
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a result does not say which part of its unobserved area a fault has added")
def test_fault_beside_buildings_that_hides_no_road_leaves_the_studies_observed(tmp_path):
    scene, archive, period = Scene(), Archive(str(tmp_path)), range(MIDNIGHT, MIDNIGHT + 1200)
    scene.add_user(MIDNIGHT + 100, THROUGH)
    for frame in period:
        scene.rectangles[frame, 0] = [(12, 12, 42, 42, 3)]
        scene.impairments[frame, 0] = [(0, ImpairmentReason.SILENT)] * (frame >= period[600])
    archive.write_period(scene.list_outcomes, period)
    assert all(row["observes_vehicles"] for row in archive.read_rows("minutes/coverage"))
