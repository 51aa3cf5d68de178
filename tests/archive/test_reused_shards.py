"""After a restore, a shard's ID can be given to other intersections."""

from collections import Counter

from msgspec.structs import replace

from polefuse.client.connection import HistoryGap
from tests.support.archive.scenes import LEFT, MIDNIGHT, SECTOR, Archive, Scene
from tests.support.known_issues import mark_known_issue
from tests.support.sites import build_intersection


def write_minute(archive, shard, first_id, first_frame=MIDNIGHT, lost_count=0):
    """Archive a minute with one left turn, whose last lost_count frames are lost."""
    scene, stop_frame = Scene(first_id), first_frame + 600 - lost_count
    scene.add_user(first_frame + 100, LEFT)

    def read_events(frames):
        gaps = [HistoryGap("lost", stop_frame, frames.stop)] * bool(lost_count)
        return scene.list_outcomes(range(frames.start, stop_frame) if gaps else frames) + gaps

    intersections = tuple(map(build_intersection, (first_id, first_id + 1)))
    writer = archive.open_writer(
        first_frame, replace(SECTOR, id=shard, intersections=intersections)
    )
    writer.write_minute(frames := writer.seek_minute(first_frame), read_events(frames))


def count_rows(archive, table):
    return Counter(row["intersection"] for row in archive.read_rows(table))


def test_refill_keeps_the_rows_of_other_intersections(tmp_path):
    archive = Archive(str(tmp_path))
    write_minute(archive, 0, 0, lost_count=200)
    tables = "tracks", "minutes/passages", "minutes/coverage"
    expected = [count_rows(archive, table) for table in tables]
    write_minute(archive, 0, 10)
    for table, counts in zip(tables, expected, strict=True):
        assert counts[0] and count_rows(archive, table) > counts


@mark_known_issue("a query reads only the shard of an intersection's newest description")
def test_intersection_keeps_its_counts_in_another_shard(tmp_path):
    archive = Archive(str(tmp_path))
    write_minute(archive, 0, 0)
    write_minute(archive, 1, 0, MIDNIGHT + 600)
    rows = archive.run_query("counts", "--bin=total", "--from=2024-10-04", "--to=2024-10-05")
    assert sum(int(row["volume"] or 0) for row in rows) == 2
