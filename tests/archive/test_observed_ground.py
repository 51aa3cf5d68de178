"""Which unobserved ground and which faults make an intersection's studies unobserved."""

import pytest

from polefuse.results.coverage import WHOLE_AREA_M, ImpairmentReason
from tests.support.archive.scenes import LEFT, MIDNIGHT, THROUGH, Archive, Scene

PERIOD = range(MIDNIGHT, MIDNIGHT + 1200)
BUILDINGS = [(6, 6, 42, 42), (-42, 6, -6, 42), (6, -42, 42, -6), (-42, -42, -6, -6)]


@pytest.mark.parametrize(
    ("rectangles", "reasons", "is_observed"),
    [
        pytest.param(BUILDINGS, [], True, id="a narrow street"),
        pytest.param([(-42, -18, -30, 18)], [], True, id="the end of the sensors' range"),
        pytest.param([(-42, -18, -10, 18)], [], False, id="a leg that no sensor faces"),
        pytest.param([(-42, -18, -20, 18)], [ImpairmentReason.SILENT], False, id="a failed leg"),
        pytest.param([(10, 6, 42, 42)], [ImpairmentReason.SILENT], False, id="an outer lane"),
        pytest.param([(16, 16, 42, 42)], [ImpairmentReason.SILENT], True, id="a failed corner"),
    ],
)
def test_vehicles_are_observed_if_their_streets_are(tmp_path, rectangles, reasons, is_observed):
    scene, archive = Scene(), Archive(str(tmp_path))
    scene.add_user(MIDNIGHT + 100, THROUGH)
    for frame in PERIOD[600:]:
        scene.rectangles[frame, 0] = [(*item, 3) for item in rectangles]
        scene.impairments[frame, 0] = [(0, reason) for reason in reasons]
    archive.write_period(scene.list_outcomes, PERIOD)
    rows = archive.read_rows("minutes/coverage")
    assert all(row["observes_vehicles"] for row in rows) == is_observed
    assert not is_observed or all(row["observes_pedestrians"] for row in rows)


@pytest.mark.parametrize("reason", [ImpairmentReason.DOUBTFUL, ImpairmentReason.TRUNCATED])
def test_results_with_a_doubtful_pole_add_no_counts_or_conflicts(tmp_path, reason):
    scene, archive = Scene(), Archive(str(tmp_path))
    for intersection in range(2):
        scene.add_step_out(MIDNIGHT + 100, 6 + 4 * intersection, intersection)
        scene.add_user(MIDNIGHT + 300, LEFT, intersection=intersection)
    for frame in PERIOD:
        scene.rectangles[frame, 1], scene.impairments[frame, 1] = (
            [(*WHOLE_AREA_M, 3)],
            [(4, reason)],
        )
    archive.write_period(scene.list_outcomes, PERIOD)
    expected = {0} if reason == ImpairmentReason.DOUBTFUL else {0, 1}
    for table in ("passages", "conflicts", "episodes"):
        assert {row["intersection"] for row in archive.read_rows(f"minutes/{table}")} == expected
    first, _ = archive.run_query("conflicts", "--rank=severity")
    assert int(first["intersection"]) == max(expected)
