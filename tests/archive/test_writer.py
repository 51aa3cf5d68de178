"""Whatever interrupts or repeats the writer, the archive ends with the same files."""

import contextlib
import errno
import itertools
import shutil
from functools import partial
from pathlib import Path

import duckdb
import pytest
from msgspec.structs import replace

from polefuse.archive.layout import DAY_FRAMES, FORMAT_VERSION, QUARTER_FRAMES, Unit, create_archive
from polefuse.archive.retention import list_units_after
from polefuse.archive.store import Store, StoreError
from polefuse.client.connection import HistoryGap
from polefuse.errors import InputError
from polefuse.results.rows import decode_rows, encode_rows
from tests.support.archive.scenes import (
    MIDNIGHT,
    SECTOR,
    THROUGH,
    Archive,
    Scene,
    build_busy_scene,
    read_files,
)
from tests.support.sites import build_intersection

# It includes the end of a quarter hour and of a day.
PERIOD = range(MIDNIGHT - 1200, MIDNIGHT + 600)


class KilledError(BaseException):
    pass


class InterruptedStore(Store):
    def __init__(self, location, step_count, interrupt):
        super().__init__(location)
        self._steps, self._interrupt = itertools.count(-step_count), interrupt

    def create_file(self, path, content):
        if not next(self._steps):
            self._interrupt()
        return super().create_file(path, content)

    def delete_file(self, path):
        if not next(self._steps):
            self._interrupt()
        super().delete_file(path)


@pytest.fixture(scope="module")
def read_events():
    outcomes = dict(
        build_busy_scene(PERIOD.start, 3).list_outcomes(
            range(PERIOD.start - 300, PERIOD.stop + 100)
        )
    )
    return lambda frames: [(frame, outcomes[frame]) for frame in frames]


@pytest.fixture
def expected_files(tmp_path, read_events):
    Archive(str(tmp_path / "expected")).write_period(read_events, PERIOD)
    return read_files(tmp_path / "expected")


def test_kill_before_any_step_loses_and_duplicates_nothing(tmp_path, read_events, expected_files):
    def kill_process():
        raise KilledError

    for step_count in itertools.count():
        archive = Archive(str(tmp_path / str(step_count)))
        try:
            archive.write_period(
                read_events,
                PERIOD,
                store=InterruptedStore(archive.location, step_count, kill_process),
            )
            break
        except KilledError:
            archive.write_period(read_events, PERIOD)
        assert read_files(Path(archive.location)) == expected_files
    assert step_count > 25


def test_archiver_that_is_overtaken_at_any_step_changes_nothing(
    tmp_path, read_events, expected_files
):
    for step_count in range(28):
        archive = Archive(str(tmp_path / str(step_count)))
        store = InterruptedStore(
            archive.location, step_count, partial(archive.write_period, read_events, PERIOD)
        )
        archive.write_period(read_events, PERIOD, store=store)
        assert read_files(Path(archive.location)) == expected_files


def test_full_disk_is_named_and_the_same_writer_continues(
    tmp_path, read_events, expected_files, monkeypatch
):
    def write_half(path, content):
        with path.open("wb") as file:
            file.write(content[: len(content) // 2])
        raise OSError(errno.ENOSPC, "full")

    writer = Archive(str(tmp_path / "a")).open_writer(PERIOD.start)
    while writer.next_frame < PERIOD.stop:
        frames = writer.get_missing_frames()
        with monkeypatch.context() as patch:
            patch.setattr(Path, "write_bytes", write_half)
            with pytest.raises(
                StoreError, match=r"cannot write .*parquet: No space left on device"
            ):
                writer.write_minute(frames, read_events(frames))
        writer.write_minute(frames, read_events(frames))
    assert read_files(tmp_path / "a") == expected_files
    assert list((tmp_path / "a/.staging").iterdir()) == []


def test_duckdb_reads_each_table_as_it_is(tmp_path, expected_files):
    def query(text, table):
        return duckdb.sql(text.format(f"'{tmp_path}/expected/{table}/*/*/*.parquet'")).fetchall()

    scene = build_busy_scene(PERIOD.start, 3)
    count = sum(len(rows) for (frame, _), rows in scene.objects.items() if frame in PERIOD)
    assert query("SELECT count(*), count(DISTINCT (id, frame)) FROM {}", "tracks") == [
        (count, count)
    ]
    assert query(
        "SELECT date::VARCHAR, shard, sum(volume) FROM {} WHERE movement = 'left' GROUP BY ALL",
        "counts",
    ) == [("2024-10-03", 0, 7)]
    assert query("SELECT intersection, kind FROM {}", "conflicts") == [(1, "pedestrian")]
    assert query("SELECT sum(epoch(stop_time - start_time)) FROM {}", "coverage") == [(240,)]


def test_gaps_are_recorded_and_a_long_one_takes_few_files(tmp_path):
    scene, expired = Scene(), range(MIDNIGHT + 600, MIDNIGHT + 4 * QUARTER_FRAMES + 70)

    def read_events(frames):
        if frames and frames.start in expired:
            return [
                HistoryGap("expired", frames.start, expired.stop),
                *scene.list_outcomes(range(expired.stop, frames.stop)),
            ]
        return scene.list_outcomes(frames)

    archive = Archive(str(tmp_path))
    archive.write_period(scene.list_outcomes, range(MIDNIGHT, expired.start))
    expired = range(MIDNIGHT, expired.stop)  # The restart finds even its lookback expired.
    writer = archive.write_period(read_events, range(0, expired.stop))
    rows = [
        row
        for table in ("coverage", "minutes/coverage")
        for row in archive.read_rows(table)
        if row["intersection"] == 1
    ]
    periods = [
        (row["state"], (row["stop_time"] - row["start_time"]).total_seconds()) for row in rows
    ]
    assert periods == [
        ("result", 60),
        ("expired", 840),
        *[("expired", 900)] * 3,
        ("expired", 7),
        ("result", 53),
    ]
    assert writer.gap_frame_counts == {"expired": len(expired) - 600}


def test_only_tracks_are_deleted_after_their_retention(tmp_path):
    scene, archive = Scene(), Archive(str(tmp_path))
    scene.add_user(MIDNIGHT - 300, THROUGH)
    scene.add_user(MIDNIGHT + 300, THROUGH)
    archive.write_period(scene.list_outcomes, range(MIDNIGHT - 600, MIDNIGHT + 600))
    for days, expected in ((600 / DAY_FRAMES + 1e-5, 2), (600 / DAY_FRAMES, 1)):
        archive.open_writer(0, track_retention_days=days)
        assert len(list((tmp_path / "tracks").iterdir())) == expected
    assert sum(int(row["volume"] or 0) for row in archive.run_query("counts")) == 2


def test_damaged_minute_is_kept_and_does_not_stop_the_archiver(
    tmp_path, read_events, expected_files
):
    archive = Archive(str(tmp_path / "a"))
    archive.write_period(read_events, range(PERIOD.start, PERIOD.start + 600))
    (path,) = (tmp_path / "a/minutes/passages").rglob("*.parquet")
    content = path.read_bytes()
    path.write_bytes(content[:-9])
    assert archive.write_period(read_events, PERIOD).failed_compaction_count == 1
    assert f"{path} is damaged" in archive.get_error("counts")
    assert archive.run_query("counts", f"--from={MIDNIGHT}")
    path.write_bytes(content)
    archive.open_writer(0)
    assert read_files(tmp_path / "a") == expected_files


def test_archive_of_another_site_or_format_is_refused(tmp_path):
    create_archive(Store(str(tmp_path)), "Bolinas", 1)
    with pytest.raises(InputError, match="is the archive of another site, 'Bolinas'"):
        create_archive(Store(str(tmp_path)), "Bolinas", 2)
    (tmp_path / "archive.json").write_text(f'{{"format_version": {FORMAT_VERSION + 1}}}')
    assert f"format {FORMAT_VERSION + 1}," in Archive(str(tmp_path)).get_error("counts")


def test_writer_waits_while_its_volume_is_not_mounted(tmp_path):
    writer = Archive(str(tmp_path / "a")).open_writer(MIDNIGHT)
    shutil.rmtree(tmp_path / "a")
    with pytest.raises(StoreError, match="has disappeared"):
        writer.get_missing_frames()


def test_intersection_that_was_removed_before_the_archiver_saw_it_is_queried(tmp_path, read_events):
    archive = Archive(str(tmp_path))
    archive.write_period(
        read_events, PERIOD, sector=replace(SECTOR, intersections=SECTOR.intersections[:1])
    )
    assert {row["intersection_name"] for row in archive.run_query("conflicts")} == {
        "Intersection 1"
    }


def test_worst_conflicts_of_several_sectors_are_the_first_of_all(tmp_path):
    archive = Archive(str(tmp_path))
    for sector in range(6):
        scene = Scene()
        for index in range(3):
            scene.add_step_out(MIDNIGHT + 600 * index, 5 + (5 * sector + 7 * index) % 11 / 2)
        ids = [2 * sector, 2 * sector + 1]

        def read_events(frames, scene=scene, ids=ids):
            decoded = [
                (frame, decode_rows(packed)) for frame, packed in scene.list_outcomes(frames)
            ]
            for _, rows in decoded:
                rows.results["intersection"] = ids
            return [(frame, encode_rows(rows)) for frame, rows in decoded]

        items = tuple(map(build_intersection, ids))
        archive.write_period(
            read_events,
            range(MIDNIGHT, MIDNIGHT + 1800),
            sector=replace(SECTOR, id=sector, intersections=items),
        )
    rows = archive.run_query("conflicts")
    assert len(rows) == 18
    for limit in (1, 4, 30):
        assert archive.run_query("conflicts", f"--limit={limit}") == rows[:limit]


@pytest.mark.parametrize("table", ["passages", "counts", "conflicts", "coverage"])
def test_minutes_outlast_an_empty_file_of_their_quarter_hour(
    tmp_path, read_events, expected_files, table
):
    path = tmp_path / "a" / Unit(MIDNIGHT - QUARTER_FRAMES, QUARTER_FRAMES, 0).get_path(table)
    archive = Archive(str(tmp_path / "a"))
    writer = archive.write_period(read_events, PERIOD[:600])
    frames = writer.get_missing_frames()
    path.parent.mkdir(parents=True)
    path.touch()
    writer.write_minute(frames, read_events(frames))
    archive.write_period(read_events, PERIOD)
    assert read_files(tmp_path / "a") == expected_files


@pytest.mark.parametrize("is_lost_first", [True, False])
def test_minute_that_is_written_both_lost_and_served_has_the_served_rows(
    tmp_path, read_events, is_lost_first
):
    """The first writer is overtaken by the second, or killed, before each of its steps."""
    minute, expected = PERIOD[:600], Archive(str(tmp_path / "expected"))
    expected.write_period(read_events, minute)

    def read_gap(frames):
        return [HistoryGap("lost", frames.start, frames.stop)]

    def kill_process():
        raise KilledError

    first, second = (read_gap, read_events) if is_lost_first else (read_events, read_gap)
    for step_count, is_killed in itertools.product(range(2, 6), {False, is_lost_first}):
        archive = Archive(str(tmp_path / f"{step_count}-{is_killed}"))
        write_second = partial(archive.write_period, second, minute)
        store = InterruptedStore(
            archive.location, step_count, kill_process if is_killed else write_second
        )
        writer = archive.open_writer(minute.start, store=store)
        frames = writer.get_missing_frames()
        with contextlib.suppress(KilledError):
            writer.write_minute(frames, first(frames))
        write_second()
        assert read_files(Path(archive.location)) == read_files(tmp_path / "expected")


def test_fill_that_is_overtaken_by_a_larger_one_at_any_step_loses_no_row(tmp_path, read_events):
    """The first is then killed after two more steps. The day and its quarter hour are complete."""
    minutes, day = PERIOD[:1200], Unit(MIDNIGHT - DAY_FRAMES, DAY_FRAMES, 0)

    def write_minute(archive, first_frame, store=None):
        writer = archive.open_writer(first_frame, store=store)
        frames = writer.seek_minute(first_frame)
        writer.write_minute(frames, read_events(frames))
        writer.compact_units(MIDNIGHT)

    class OvertakenStore(Store):
        def _write_file(self, path, content, previous):
            if (step := next(steps)) == 0:
                write_minute(Archive(self.location), minutes[600])
            elif step == 2:
                raise KilledError
            return super()._write_file(path, content, previous)

    expected, lost = Archive(str(tmp_path / "expected")), Archive(str(tmp_path / "lost"))
    expected.write_period(read_events, minutes)
    lost.write_period(lambda frames: [HistoryGap("lost", frames.start, frames.stop)], minutes)
    for step_count in itertools.count():
        directory = shutil.copytree(lost.location, tmp_path / str(step_count))
        archive, steps = Archive(str(directory)), itertools.count(-step_count)
        with contextlib.suppress(KilledError):
            write_minute(archive, minutes[0], OvertakenStore(archive.location))
        if next(steps) <= 0:
            break
        for hole in archive.open_writer(0).list_holes(minutes):
            write_minute(archive, hole.start)
        assert (directory / day.get_path("coverage")).exists()
        assert read_files(directory) == read_files(tmp_path / "expected")
    assert step_count > 10


def test_quarter_hour_with_outcomes_after_the_site_s_time_is_in_its_future(tmp_path):
    period = range(MIDNIGHT, MIDNIGHT + QUARTER_FRAMES + 600)
    store = Archive(str(tmp_path)).write_period(Scene().list_outcomes, period).store
    quarter, minute = Unit(MIDNIGHT, QUARTER_FRAMES, 0), Unit(period.stop - 600, 600, 0)
    assert quarter in list_units_after(store, 0, MIDNIGHT + 3000)
    assert list_units_after(store, 0, quarter.stop_frame - 5) == [minute]
    assert list_units_after(store, 0, period.stop - 5) == []


def test_revision_with_fewer_frames_around_its_minute_keeps_the_rows(tmp_path):
    scene, archive = Scene(), Archive(str(tmp_path))
    scene.add_user(MIDNIGHT + 560, THROUGH)
    writer = archive.write_period(scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 1200))
    for minute, gap in itertools.product((0, 600), (range(-300, 599), range(600, 1300))):
        frames = writer.seek_minute(MIDNIGHT + minute)
        lost = HistoryGap("lost", MIDNIGHT + gap.start, MIDNIGHT + gap.stop)
        outcomes = [item for item in scene.list_outcomes(frames) if item[0] - MIDNIGHT not in gap]
        writer.write_minute(frames, [*outcomes, lost], is_revision=True)
        writer.seek_minute(0)
        assert len(archive.read_rows("minutes/passages")) == 1
