"""An archive from before shards and episodes is read as it is, and continued.

sector-paths.tar.xz has one that commit 01a55688 wrote of PERIOD, and that version's answers.
"""

import csv
import json
import shutil
from pathlib import Path

import duckdb
import pytest

from tests.support.archive.scenes import MIDNIGHT, Archive, build_busy_scene, read_files
from tests.support.archives import extract_archive

PERIOD = range(MIDNIGHT - 1200, MIDNIGHT + 600)


@pytest.fixture
def archive(tmp_path):
    extract_archive(Path(__file__).with_name("sector-paths.tar.xz"), tmp_path)
    return Archive(str(tmp_path / "archive"))


def test_queries_give_the_answers_of_the_old_version(archive, tmp_path):
    files = read_files(tmp_path)
    for command in ("counts", "conflicts"):
        expected = list(csv.DictReader(files[f"{command}.csv"].decode().splitlines()))
        assert archive.run_query(command) == expected != []
    for period in ([], ["--from=2024-10-03", "--to=2024-10-05"]):
        worst, _ = archive.run_query("conflicts", "--rank=rate", *period)
        assert (worst["conflicts"], worst["expected_conflicts"]) == ("2", "2.0")
    assert read_files(tmp_path) == files


def test_writer_continues_with_the_same_partitions(archive, tmp_path):
    files, scene = read_files(tmp_path), build_busy_scene(PERIOD.start, 5)
    archive.write_period(scene.list_outcomes, range(PERIOD.start, MIDNIGHT + 9000))
    fresh = Archive(str(tmp_path / "fresh"))
    fresh.write_period(scene.list_outcomes, range(PERIOD.start, MIDNIGHT + 9000))
    assert archive.run_query("counts") == fresh.run_query("counts")
    kept = {path: content for path, content in files.items() if "/minutes/" not in path}
    assert kept.items() <= read_files(tmp_path).items()
    tables = f"'{archive.location}/conflicts/*/*/*.parquet'"
    rows = duckdb.sql(f"SELECT date::VARCHAR, sector, count(*) FROM {tables} GROUP BY ALL")
    assert sorted(rows.fetchall()) == [("2024-10-03", 0, 1), ("2024-10-04", 0, 2)]


def test_periods_that_version_0_4_0_has_partly_repeated_count_once(archive, tmp_path):
    queries = [["counts"], ["conflicts"], ["conflicts", "--rank=rate", "--from=2024-10-03"]]
    expected = [archive.run_query(*query) for query in queries]
    repeated = Archive(str(tmp_path / "repeated"))
    repeated.write_period(build_busy_scene(PERIOD.start, 5).list_outcomes, PERIOD[600:1200])
    (tmp_path / "repeated/archive.json").unlink()
    shutil.copytree(repeated.location, archive.location, dirs_exist_ok=True)
    assert [archive.run_query(*query) for query in queries] == expected


def test_format_1_with_shard_paths_is_continued(tmp_path):
    scene, archive = build_busy_scene(PERIOD.start, 5), Archive(str(tmp_path / "a"))
    archive.write_period(scene.list_outcomes, PERIOD[:600])
    path = tmp_path / "a/archive.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": 1}))
    archive.write_period(scene.list_outcomes, PERIOD)
    assert len(archive.run_query("conflicts")) == 2
    assert not list(tmp_path.rglob("sector*"))
