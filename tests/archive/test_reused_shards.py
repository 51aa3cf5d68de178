"""After a restore, a shard's ID can be given to other intersections."""

from collections import Counter

import pytest
from msgspec.structs import replace

from polefuse.archive.catalog import Catalog
from polefuse.archive.store import Store
from polefuse.archive.track_query import read_clip
from polefuse.client.connection import HistoryGap
from tests.support.archive.scenes import LEFT, MIDNIGHT, SECTOR, Archive, Scene, build_busy_scene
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


def test_intersection_keeps_its_counts_in_another_shard(tmp_path):
    archive = Archive(str(tmp_path))
    write_minute(archive, 0, 0)
    write_minute(archive, 1, 0, MIDNIGHT + 600)
    rows = archive.run_query("counts", "--bin=total", "--from=2024-10-04", "--to=2024-10-05")
    assert sum(int(row["volume"] or 0) for row in rows) == 2


@pytest.mark.parametrize("first_frame", [MIDNIGHT + 600, MIDNIGHT - 3000])
@pytest.mark.parametrize("imported_frame", [450, 1800])
def test_frames_in_two_shards_count_once(tmp_path, first_frame, imported_frame):
    """The units are minutes or, before midnight, days."""
    period = range(first_frame, first_frame + 3000)
    scene, gap = build_busy_scene(first_frame, 5), HistoryGap("lost", 0, period[imported_frame])

    def read_imported_events(frames):
        served = range(max(frames.start, gap.stop_frame), frames.stop)
        return [
            replace(gap, first_frame=frames.start, stop_frame=min(gap.stop_frame, frames.stop))
        ] * (frames.start < gap.stop_frame) + scene.list_outcomes(served)

    def list_answers(archive):
        catalog = Catalog(Store(archive.location))
        return [
            *(archive.run_query("counts", f"--bin={size}") for size in ("15min", "total")),
            archive.run_query("counts", "--bin=total", "--from=2024-10-01", "--to=2024-10-08"),
            archive.run_query("conflicts"),
            archive.run_query("conflicts", "--rank=rate", "--from=2024-10-01", "--to=2024-10-08"),
            *(read_clip(catalog, 0, period[index]) for index in (100, 1900, 2600)),
        ]

    expected, archive = (Archive(str(tmp_path / name)) for name in ("expected", "moved"))
    expected.write_period(scene.list_outcomes, period)
    archive.write_period(scene.list_outcomes, period[:2400])
    archive.write_period(read_imported_events, period, sector=replace(SECTOR, id=1))
    assert list_answers(archive) == list_answers(expected)
