"""No node, map, clock or minute stops an archiver, and it fills what the nodes still have."""

import asyncio
import contextlib
import itertools
import shutil
import time
from types import SimpleNamespace

import msgspec
import pytest

from polefuse.archive import shard_follower, writer
from polefuse.archive.follower import SiteFollower
from polefuse.archive.layout import DAY_FRAMES, create_archive
from polefuse.archive.store import Store, StoreError
from polefuse.client import Client
from polefuse.client.connection import HistoryGap
from polefuse.client.history import HistoryReader
from polefuse.config.topology import Centre
from tests.support.archive.scenes import (
    MIDNIGHT,
    SECTOR,
    THROUGH,
    Archive,
    Scene,
    build_busy_scene,
    read_files,
)
from tests.support.archive.site import TOKEN, ScriptedSite
from tests.support.maps import build_feature, build_rectangle

# It includes the end of a quarter hour and of a day.
PERIOD = range(MIDNIGHT - 1800, MIDNIGHT + 1200)
SITE_FRAME = PERIOD.stop + 200
TIMEOUT_S = 240


@pytest.fixture(scope="module")
def outcomes():
    return build_busy_scene(PERIOD.start, 5).list_outcomes(range(PERIOD.start, SITE_FRAME))


@pytest.fixture
def site(outcomes):
    with ScriptedSite(outcomes) as site:
        site.get_site_frame = lambda: SITE_FRAME
        yield site


@pytest.fixture
def expected_files(site, tmp_path):
    follow_site(site, tmp_path / "expected")
    return read_files(tmp_path / "expected")


def read_metrics(follower):
    samples = (sample for metric in follower.collect() for sample in metric.samples)
    return {
        "_".join([item.name.removeprefix("polefuse_archive_"), *item.labels.values()]): item.value
        for item in samples
    }


def follow_site(site, directory, is_done=lambda: False, store=None, period=PERIOD, **options):
    """Return the metrics at the end of period, or once is_done holds."""

    async def run_follower():
        async with Client(site.urls, TOKEN) as client, asyncio.timeout(TIMEOUT_S):
            follower = SiteFollower(
                client, store or Store(str(directory)), period=period, **options
            )
            task = asyncio.create_task(follower.follow_site())
            while not task.done() and not is_done():
                await asyncio.wait([task], timeout=0.01)
            metrics = read_metrics(follower)
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
            return metrics

    return asyncio.run(run_follower())


def count_frames(directory, state):
    """Return the frames of intersection 0 that have state, in a finished archive."""
    rows = Archive(str(directory)).read_rows("coverage")
    return sum(
        round(10 * (row["stop_time"] - row["start_time"]).total_seconds())
        for row in rows
        if (row["intersection"], row["state"]) == (0, state)
    )


def build_crosswalk(intersection, name):
    item = SECTOR.intersections[intersection]
    corners = [(-1, 1), (1, 1), (1, 1.2), (-1, 1.2), (-1, 1)]
    ring = [[item.longitude + 1e-4 * x, item.latitude + 1e-4 * y] for x, y in corners]
    properties = {"kind": "crosswalk", "intersection": intersection, "name": name}
    geometry = {"type": "Polygon", "coordinates": [ring]}
    return {"type": "Feature", "geometry": geometry, "properties": properties}


def expire_with_each_request(site, stop_frame):
    """Expire one more frame with each request for history, as if each took 100 ms."""
    stop_frames = itertools.count(stop_frame)

    def expire_frame(request):
        if request.path.endswith("/history"):
            site.gaps = [[("expired", range(next(stop_frames)))]] * 3

    site.observe_request = expire_frame


def test_replica_that_has_failed_is_not_asked_for_each_expired_frame(site):
    async def read_events():
        async with Client(site.urls, TOKEN) as client:
            reader = HistoryReader(client.connection, 0, site.urls)
            return [item async for item in reader.iterate_events(PERIOD.start, PERIOD.start + 50)]

    site.down_replicas = {2}
    expire_with_each_request(site, PERIOD.start + 5)
    assert sum(isinstance(item, HistoryGap) for item in asyncio.run(read_events())) > 5
    assert site.request_counts[2] == 1


@pytest.mark.parametrize("archived_count", [0, 600])
def test_expiry_that_outruns_each_request_takes_only_its_own_frames(site, tmp_path, archived_count):
    if archived_count:
        follow_site(site, tmp_path, period=PERIOD[:archived_count])
    expire_with_each_request(site, PERIOD.start + 700)
    follow_site(site, tmp_path)
    ((_, expired),) = site.gaps[0]
    expired_count = count_frames(tmp_path, "expired")
    assert 100 <= expired_count <= min(expired.stop - PERIOD.start - 600, 300)
    assert count_frames(tmp_path, "result") == len(PERIOD) - 600 + archived_count - expired_count


def test_invalid_map_stops_nothing_and_is_reported(site, tmp_path):
    site.map_features = [build_crosswalk(0, "south")] * 2 + [build_crosswalk(1, "north")]
    assert follow_site(site, tmp_path)["unusable_maps"] == 1
    assert count_frames(tmp_path, "result") == len(PERIOD)


def test_map_that_is_not_served_is_taken_from_the_archive(site, tmp_path):
    follow_site(site, tmp_path, period=PERIOD[:600])
    site.map_features = None
    assert follow_site(site, tmp_path)["unusable_maps"] == 0
    assert count_frames(tmp_path, "result") == len(PERIOD)


def test_map_that_was_never_served_stops_nothing_and_is_reported(site, tmp_path, monkeypatch):
    monkeypatch.setattr("polefuse.archive.shard_follower._MAP_TIMEOUT_S", 0)
    site.map_features = None
    assert follow_site(site, tmp_path)["unusable_maps"] == len(SECTOR.intersections)
    assert count_frames(tmp_path, "result") == len(PERIOD)


def test_nodes_that_the_topology_names_are_asked_once_the_given_one_is_gone(site):
    async def read_topologies():
        async with Client(site.urls[0], TOKEN) as client:
            first = await client.get_topology()
            site.down_replicas = {0}
            return first, await client.get_topology()

    first, second = asyncio.run(read_topologies())
    assert first == second


@pytest.mark.parametrize("error_days", [-40, 40])
def test_clock_of_the_archiver_changes_neither_files_nor_lag(
    site, tmp_path, expected_files, monkeypatch, error_days
):
    monkeypatch.setattr(time, "time", lambda: (SITE_FRAME + error_days * DAY_FRAMES) / 10)
    start_s = time.monotonic()
    lag_s = follow_site(site, tmp_path / "a")["lag_seconds"]
    assert read_files(tmp_path / "a") == expected_files
    assert 20 <= lag_s <= 20 + time.monotonic() - start_s


def test_minute_that_fails_is_skipped_and_later_filled(site, tmp_path, expected_files, monkeypatch):
    build_tables = writer.build_conflict_tables

    def fail_second_minute(batch, trajectories, maps, frames):
        if PERIOD[600] in frames:
            raise ZeroDivisionError
        return build_tables(batch, trajectories, maps, frames)

    with monkeypatch.context() as patch:
        patch.setattr(writer, "build_conflict_tables", fail_second_minute)
        metrics = follow_site(site, tmp_path / "a")
    assert metrics["lag_seconds"] >= (SITE_FRAME - PERIOD[600]) / 10
    assert count_frames(tmp_path / "a", "result") == len(PERIOD) - 600
    follow_site(site, tmp_path / "a")
    assert list_answers(tmp_path / "a") == list_answers(tmp_path / "expected")


def list_answers(directory):
    archive = Archive(str(directory))
    tables = ("counts", "conflicts", "coverage", "days/totals", "days/coverage", "tracks")
    return [sorted(map(str, archive.read_rows(name))) for name in tables]


def test_lost_frames_are_filled_once_the_nodes_have_them_again(site, tmp_path, expected_files):
    site.gaps = [[("lost", range(MIDNIGHT - 1000, MIDNIGHT + 250))]] * 3
    follow_site(site, tmp_path / "a")
    assert count_frames(tmp_path / "a", "lost") == 1250
    site.gaps = [[]] * 3
    follow_site(site, tmp_path / "a")
    assert list_answers(tmp_path / "a") == list_answers(tmp_path / "expected")


def test_hole_that_cannot_be_written_does_not_stop_the_newer_minutes(site, tmp_path):
    class LockedStore(Store):
        def update_file(self, path, *arguments):
            if "2358" in path:
                raise StoreError(f"{path} is locked")
            return super().update_file(path, *arguments)

    site.gaps = [[("lost", range(MIDNIGHT - 1100, MIDNIGHT - 1000))]] * 3
    follow_site(site, tmp_path, period=range(PERIOD.start, MIDNIGHT))
    site.gaps = [[]] * 3
    metrics = follow_site(site, tmp_path, store=LockedStore(str(tmp_path)))
    assert count_frames(tmp_path, "result") == len(PERIOD) - 100
    assert metrics["lag_seconds"] >= (SITE_FRAME - MIDNIGHT + 1100) / 10


def test_filling_keeps_the_frames_that_the_nodes_have_lost_since(site, tmp_path):
    for offset in (100, 400):
        site.gaps = [[("lost", range(MIDNIGHT + offset, MIDNIGHT + offset + 100))]] * 3
        follow_site(site, tmp_path)
    assert count_frames(tmp_path, "result") == len(PERIOD)
    objects = build_busy_scene(PERIOD.start, 5).objects
    assert len(Archive(str(tmp_path)).read_rows("tracks")) == sum(
        len(rows) for (frame, _), rows in objects.items() if frame in PERIOD
    )


def test_volume_that_is_mounted_late_gets_the_minutes_in_between(site, tmp_path, expected_files):
    directory, volume = tmp_path / "a", tmp_path / "volume"
    create_archive(Store(str(volume)), "Test", site.first_frame)

    def mount_volume(request):
        if int(request.query.get("first_frame", 0)) > MIDNIGHT + 100 and volume.exists():
            shutil.rmtree(directory)
            volume.rename(directory)

    site.observe_request = mount_volume
    follow_site(site, directory)
    assert list_answers(directory) == list_answers(tmp_path / "expected")
    assert len(Archive(str(directory)).run_query("conflicts")) == 3


def test_site_whose_clocks_were_ahead_deletes_nothing_and_is_archived_after_a_restore(
    site, tmp_path, outcomes, expected_files, monkeypatch
):
    clock = SimpleNamespace(time=lambda: SITE_FRAME / 10, monotonic=time.monotonic)
    monkeypatch.setattr(shard_follower, "time", clock)
    directory, future = tmp_path / "a", range(MIDNIGHT + 27_000, MIDNIGHT + 27_600)
    options = {"track_retention_days": 3000 / DAY_FRAMES}
    site.outcomes |= dict(zip(future, (packed for _, packed in outcomes), strict=False))
    site.gaps, site.get_site_frame = (
        [[("lost", range(MIDNIGHT + 50, future.start))]] * 3,
        lambda: 2**35,
    )
    follow_site(site, directory, period=range(PERIOD.start, future.stop), **options)
    assert len(list(directory.glob("tracks/*"))) == 2
    site.outcomes, site.gaps, site.get_site_frame = dict(outcomes), [[]] * 3, lambda: SITE_FRAME
    follow_site(site, directory, **options)
    assert count_frames(directory, "result") == len(PERIOD)
    assert list_answers(directory)[:2] == list_answers(tmp_path / "expected")[:2]
    assert [path.name for path in directory.glob("superseded/*/tracks/*/*/*")] == ["0045.parquet"]


def test_site_with_clocks_behind_takes_no_counts_out_of_the_archive(site, tmp_path, expected_files):
    site.get_site_frame = lambda: MIDNIGHT - 1
    follow_site(site, tmp_path / "expected", period=range(PERIOD.start, MIDNIGHT))
    assert read_files(tmp_path / "expected") == expected_files


@pytest.mark.parametrize("gap_start", [MIDNIGHT - 1210, MIDNIGHT - 1190, MIDNIGHT - 1170])
def test_road_users_at_the_edges_of_a_filled_gap_are_counted_once(site, tmp_path, gap_start):
    site.first_frame += 300  # The site starts within the minute before the gap.
    scene, gap = Scene(), range(gap_start, gap_start + 560)
    for frame in (*range(gap.start - 110, gap.start, 15), *range(gap.stop - 70, gap.stop, 15)):
        scene.add_user(frame, THROUGH)
        scene.add_user(frame, [(0, 2, -40), (3, 2, -2), (8, 2, 0), (12, 2, 40)])
        scene.add_user(frame, [(0, 40, 2), (2, 5, 2), (12, -40, 2)])
    site.outcomes = dict(scene.list_outcomes(range(PERIOD.start, SITE_FRAME)))
    follow_site(site, tmp_path / "expected")
    for gaps in ([("lost", gap)], []):
        site.gaps = [gaps] * 3
        follow_site(site, tmp_path / "filled")
    filled, expected = (Archive(str(tmp_path / name)) for name in ("filled", "expected"))
    assert filled.read_rows("passages") == expected.read_rows("passages")


def test_full_store_frees_old_tracks_before_it_writes(site, tmp_path):
    class FullStore(Store):
        def create_file(self, path, content):
            if not self.has_file(path) and old_tracks.exists():
                raise StoreError("No space left on device")
            return super().create_file(path, content)

    follow_site(site, tmp_path, period=range(PERIOD.start, MIDNIGHT + 600))
    old_tracks = min(tmp_path.glob("tracks/*"))
    shutil.rmtree(tmp_path / "intersections")  # A new revision needs a new file too.
    store = FullStore(str(tmp_path))
    follow_site(site, tmp_path, store=store, track_retention_days=300 / DAY_FRAMES)
    assert not old_tracks.exists()


def test_intersection_without_its_file_fails_queries_until_a_restart(site, tmp_path):
    follow_site(site, tmp_path)
    archive, (path,) = Archive(str(tmp_path)), tmp_path.glob("intersections/*")
    path.unlink()
    shard = msgspec.structs.replace(SECTOR, intersections=SECTOR.intersections[:1])
    shard_writer = writer.ShardWriter(Store(str(tmp_path)), shard)
    shard_writer.update_shard(shard, 2, b"")
    for command in ("counts", "conflicts"):
        assert "describes intersection 1 is missing" in archive.get_error(command)
    shard_writer.describe_archived_intersections()
    assert {row["intersection_name"] for row in archive.run_query("conflicts")} == {
        "Intersection 1"
    }


def test_map_is_projected_around_the_centre_that_the_results_had(site, tmp_path):
    """The centre has since moved 100 m north, into an ignored area that the cars did not cross."""
    item = SECTOR.intersections[0]
    site.centres = {0: Centre(item.latitude - 9e-4, item.longitude)}
    site.map_features = [build_feature("ignore", build_rectangle(-20, -20, 20, 20), item)]
    follow_site(site, tmp_path)
    rows = Archive(str(tmp_path)).read_rows("passages")
    assert sum(row["intersection"] == 0 for row in rows) > 15
