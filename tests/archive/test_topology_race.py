"""The site's topology changes while an archiver refreshes one of its shards."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from polefuse.archive.shard_follower import ShardFollower
from polefuse.archive.shard_reader import SiteView
from tests.support.archive.scenes import MIDNIGHT, SECTOR, Archive
from tests.support.sites import build_intersection


def test_intersection_that_is_added_during_a_refresh_is_described(tmp_path, monkeypatch):
    def set_intersections(revision, count):
        shard = replace(SECTOR, intersections=tuple(map(build_intersection, range(count))))
        site.topology, site.shards = SimpleNamespace(revision=revision, sectors=[shard]), {0: shard}

    async def fetch_map(*_):
        set_intersections(3, 4)
        return b""

    monkeypatch.setattr("polefuse.archive.shard_follower.fetch_site_map", fetch_map)
    monkeypatch.setattr(
        "polefuse.archive.shard_reader.fetch_site_time_s", mock.AsyncMock(return_value=0.0)
    )
    archive, site = Archive(str(tmp_path)), SiteView(None, {})
    set_intersections(2, 3)
    follower = ShardFollower(None, site, archive.open_writer(MIDNIGHT), None, asyncio.to_thread)
    for _ in range(2):
        asyncio.run(follower._refresh_shard())
    assert {row["intersection"] for row in archive.read_rows("intersections")} == {0, 1, 2, 3}
