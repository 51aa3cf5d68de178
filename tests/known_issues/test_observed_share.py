"""Studies that are unobserved although a fault has hidden nobody."""

from polefuse.results.coverage import PROVISIONAL_BIT, ImpairmentReason
from tests.support.archive.scenes import MIDNIGHT, THROUGH, Archive, Scene
from tests.support.known_issues import mark_known_issue


@mark_known_issue("learned coverage cannot tell a building from a lane without traffic so far")
def test_fault_beside_buildings_leaves_the_studies_observed_with_learned_coverage(tmp_path):
    scene, archive, period = Scene(), Archive(str(tmp_path)), range(MIDNIGHT, MIDNIGHT + 1200)
    scene.add_user(MIDNIGHT + 100, THROUGH)
    for frame in period:
        has_fault = frame >= period[600]
        scene.rectangles[frame, 0] = [(12, 12, 42, 42, 3 | PROVISIONAL_BIT * (not has_fault))]
        scene.impairments[frame, 0] = [(0, ImpairmentReason.SILENT)] * has_fault
    archive.write_period(scene.list_outcomes, period)
    assert all(row["observes_vehicles"] for row in archive.read_rows("minutes/coverage"))
