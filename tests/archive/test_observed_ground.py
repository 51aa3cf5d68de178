"""Which unobserved ground and which faults make an intersection's studies unobserved."""

import pytest
from msgspec.structs import replace

from polefuse.results.coverage import PROVISIONAL_BIT, WHOLE_AREA_M, ImpairmentReason
from tests.support.archive.scenes import LEFT, MIDNIGHT, SECTOR, THROUGH, Archive, Scene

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


def write_stages(directory, stages, last_sector=SECTOR):
    """Return whether each stage is observed, which is a minute's rectangles and fault state.

    Each minute has a new archiver, and results only of its own frames.
    """
    archive, flags = Archive(str(directory)), []
    for index, (rectangles, has_fault) in enumerate(stages):
        scene, frames = Scene(), range(MIDNIGHT + 600 * index, MIDNIGHT + 600 * (index + 1))
        scene.add_user(frames[100], THROUGH)
        for frame in range(frames.start - 300, frames.stop + 100):
            scene.rectangles[frame, 0] = [(*item, 3)[:5] for item in rectangles]
            scene.impairments[frame, 0] = [(0, ImpairmentReason.SILENT)] * has_fault
        sector = last_sector if index == len(stages) - 1 else SECTOR
        archive.write_period(scene.list_outcomes, frames, sector=sector)
    for row in archive.read_rows("minutes/coverage"):
        if row["intersection"] == 0:
            flags.append(row["observes_vehicles"] and row["observes_pedestrians"])
    return flags


def test_fault_beside_buildings_that_hides_no_road_leaves_the_studies_observed(tmp_path):
    stages = [(BUILDINGS, False), *[(BUILDINGS, True)] * 3]
    assert write_stages(tmp_path, stages) == [True] * 4


OUTER_LANE, CORNER, WEST_LEG = (10, 6, 42, 42), (14, 14, 42, 42), (-42, -18, -10, 18)
PROVISIONAL_LANE = (*OUTER_LANE, 3 | PROVISIONAL_BIT)


@pytest.mark.parametrize(
    ("earlier_areas", "rectangles"),
    [
        pytest.param([[CORNER]], [OUTER_LANE], id="a lane beside a building"),
        pytest.param([[CORNER], [OUTER_LANE]], [OUTER_LANE], id="a lane that was once observed"),
        pytest.param([[], [OUTER_LANE]], [OUTER_LANE], id="everything was once observed"),
        pytest.param([[PROVISIONAL_LANE]], [OUTER_LANE], id="a lane without traffic so far"),
        pytest.param([[OUTER_LANE], [PROVISIONAL_LANE]], [OUTER_LANE], id="an undeclared sensor"),
        pytest.param([[(*OUTER_LANE, 2)]], [OUTER_LANE], id="only pedestrians were hidden"),
        pytest.param([[WEST_LEG]], [WEST_LEG], id="a leg that no sensor faces"),
    ],
)
def test_fault_that_may_hide_a_road_beside_hidden_ground_is_unobserved(
    tmp_path, earlier_areas, rectangles
):
    stages = [*((area, False) for area in earlier_areas), (rectangles, True)]
    assert not write_stages(tmp_path, stages)[-1]


def test_hidden_ground_is_forgotten_when_the_centre_moves(tmp_path):
    first, second = SECTOR.intersections
    moved = replace(SECTOR, intersections=(replace(first, latitude=first.latitude + 1e-4), second))
    assert write_stages(tmp_path, [(BUILDINGS, False), (BUILDINGS, True)], moved) == [True, False]


def test_damaged_file_of_hidden_ground_is_replaced(tmp_path):
    (tmp_path / "hidden_ground").mkdir()
    (tmp_path / "hidden_ground/shard-0.parquet").write_bytes(b"damaged")
    stages = [(BUILDINGS, True), (BUILDINGS, False), (BUILDINGS, True)]
    assert write_stages(tmp_path, stages) == [False, True, True]


@pytest.mark.parametrize(
    ("rectangles", "is_observed"),
    [
        pytest.param([(-42, -42, -18, 42)], False, id="a leg whose pole was removed"),
        pytest.param([(-42, -42, -6, -12), (-42, -6, -6, 42)], True, id="a lane beside a median"),
        pytest.param([(-42, -42, -24, 42)], True, id="the end of the sensors' range"),
        pytest.param([(-42, 6, 42, 42)], True, id="a leg without traffic so far"),
    ],
)
def test_provisional_area_counts_if_it_spans_a_leg_with_traffic(tmp_path, rectangles, is_observed):
    provisional = [(*item, 3 | PROVISIONAL_BIT) for item in rectangles]
    assert write_stages(tmp_path, [([], False), (provisional, False)]) == [True, is_observed]


@pytest.mark.parametrize("is_building", [False, True])
def test_fault_opposite_the_stem_of_a_t_may_hide_a_minor_leg(tmp_path, is_building):
    scene, archive = Scene(), Archive(str(tmp_path))
    scene.add_user(MIDNIGHT + 100, THROUGH)
    scene.add_user(MIDNIGHT + 200, LEFT)
    for frame in PERIOD[0 if is_building else 600 :]:
        scene.rectangles[frame, 0] = [(-42, -42, 42, -16, 3)]
        scene.impairments[frame, 0] = [(0, ImpairmentReason.SILENT)] * (frame >= PERIOD[600])
    archive.write_period(scene.list_outcomes, PERIOD)
    rows = archive.read_rows("minutes/coverage")
    assert all(row["observes_vehicles"] for row in rows) == is_building


@pytest.mark.parametrize(("first_east_m", "is_observed"), [(-18, True), (-30, False)])
def test_learned_coverage_loses_only_a_leg_that_it_has_had(tmp_path, first_east_m, is_observed):
    """Trips into a garage, or a sensor's short range, give a leg that ends before 18 m."""
    areas = ([(-42, -42, east_m, 42, 3 | PROVISIONAL_BIT)] for east_m in (first_east_m, -18))
    assert write_stages(tmp_path, [(area, False) for area in areas]) == [True, is_observed]
