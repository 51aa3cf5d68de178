"""Intersections of two shards whose results overlap."""

from msgspec.structs import replace

from tests.support.archive.scenes import MIDNIGHT, SECTOR, Archive, Scene
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.sites import build_intersection


@mark_known_issue("each shard is archived by itself")
def test_close_intersections_of_two_shards_list_a_near_miss_once(tmp_path):
    first, second = Scene(), Scene(first_id=2)
    first.add_step_out(MIDNIGHT + 100)
    second.hazards = first.hazards
    for key, rows in first.objects.items():
        second.objects[key] = [(*row[:4], row[4] + 2000, *row[5:]) for row in rows]
    centre = SECTOR.intersections[0]
    latitude = centre.latitude - 20 / 111_000
    neighbour = replace(build_intersection(2), latitude=latitude, longitude=centre.longitude)
    shard = replace(SECTOR, id=1, intersections=(neighbour, build_intersection(3)))
    archive, frames = Archive(str(tmp_path)), range(MIDNIGHT, MIDNIGHT + 600)
    archive.write_period(first.list_outcomes, frames)
    archive.write_period(second.list_outcomes, frames, sector=shard)
    rows = archive.run_query("conflicts", "--from=2024-10-04T00:00", "--to=2024-10-04T00:01")
    check_precondition(rows, "the near miss is listed")
    assert len(rows) == 1
