"""Intersections of two shards whose results overlap."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from polefuse.archive.layout import SCHEMAS
from tests.support.archive.scenes import MIDNIGHT, SECTOR, Archive, Scene
from tests.support.sites import build_intersection

MINUTE = range(MIDNIGHT, MIDNIGHT + 600)
FIRST_DAY, BOTH_DAYS = (
    ("--from=2024-10-03", "--to=2024-10-04"),
    ("--from=2024-10-03", "--to=2024-10-05"),
)


def write_shards(directory, offsets, other_offsets, frames=MINUTE, error_m=0):
    """Archive near misses of intersections 0 and 2, which start at these offsets into frames.

    The centre of 2 is 20 m south of 0. Its near misses are error_m further north.
    """
    first, second = Scene(), Scene(first_id=2)
    for scene, items in ((first, offsets), (second, other_offsets)):
        for offset in items:
            scene.add_step_out(frames.start + offset)
    for key, rows in second.objects.items():
        second.objects[key] = [(*row[:4], row[4] + 100 * (20 + error_m), *row[5:]) for row in rows]
    centre = SECTOR.intersections[0]
    latitude, longitude = centre.latitude - 20 / 111_000, centre.longitude
    neighbour = replace(build_intersection(2), latitude=latitude, longitude=longitude)
    shard = replace(SECTOR, id=1, intersections=(neighbour, build_intersection(3)))
    archive = Archive(str(directory))
    archive.write_period(first.list_outcomes, frames)
    archive.write_period(second.list_outcomes, frames, sector=shard)
    return archive


def list_intersections(archive, *options):
    rows = archive.run_query("conflicts", *(options or BOTH_DAYS))
    return sorted(int(row["intersection"]) for row in rows)


def read_expected_counts(archive, period=BOTH_DAYS):
    rows = archive.run_query("conflicts", "--rank=rate", *period)
    counts = {int(row["intersection"]): float(row["expected_conflicts"]) for row in rows}
    return [counts[0], counts[2]]


def test_close_intersections_of_two_shards_list_a_near_miss_once(tmp_path):
    archive = write_shards(tmp_path, [100], [100])
    assert len(archive.read_rows("minutes/conflicts")) == 2
    assert list_intersections(archive) == list_intersections(archive, "--limit=5") == [0]
    assert list_intersections(archive, "--intersection=2") == []
    assert read_expected_counts(archive) == pytest.approx([1, 0], abs=0.05)


def test_near_miss_of_only_the_farther_intersection_stays(tmp_path):
    archive = write_shards(tmp_path, [100], [103, 300], error_m=1)
    assert list_intersections(archive) == [0, 2]
    assert read_expected_counts(archive) == pytest.approx([1, 1], abs=0.05)


def test_simultaneous_near_misses_on_different_ground_both_stay(tmp_path):
    assert list_intersections(write_shards(tmp_path, [100], [100], error_m=-8)) == [0, 2]


@pytest.mark.parametrize("error_frames", [0, 8])
def test_merged_day_ranks_a_near_miss_once_also_at_its_end(tmp_path, error_frames):
    frames = range(MIDNIGHT - 600, MIDNIGHT + 600)
    archive = write_shards(tmp_path, [575 + error_frames], [575], frames)
    assert len(archive.read_rows("days/conflicts")) == (1 if error_frames else 2)
    assert list_intersections(archive) == [0]
    assert read_expected_counts(archive) == pytest.approx([1, 0], abs=0.05)
    assert read_expected_counts(archive, FIRST_DAY)[1] == 0


@pytest.mark.parametrize(("shards", "expected_counts"), [([0], [0, 1]), ([0, 1], [0.4, 0])])
def test_unlisted_episode_adds_to_the_rate_once(tmp_path, shards, expected_counts):
    archive = write_shards(tmp_path, [100], [100])
    for shard in shards:
        (path,) = tmp_path.glob(f"minutes/conflicts/shard={shard}/*")
        pq.write_table(SCHEMAS["conflicts"].empty_table(), path)
        (path,) = tmp_path.glob(f"minutes/episodes/shard={shard}/*")
        (row,) = pq.ParquetFile(path).read().to_pylist()
        row |= {"probability": 0.4, "is_conflict": False}
        pq.write_table(pa.Table.from_pylist([row], SCHEMAS["episodes"]), path)
    assert read_expected_counts(archive) == pytest.approx(expected_counts, abs=0.05)
