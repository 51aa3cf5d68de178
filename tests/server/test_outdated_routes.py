"""A sector's history and stream on a node whose site file is older than its replica's epoch."""

import asyncio
import json

import aiohttp
import pytest
from msgspec.structs import replace

from polefuse.config.site import merge_sectors
from polefuse.config.topology import SectorRoute
from polefuse.sector.settings import build_sector_settings
from polefuse.storage.values import Epoch
from tests.support.client.replay import ScriptedDriver
from tests.support.client.shared_streams import ReplicaServer, build_outcome
from tests.support.sites import build_intersection, build_test_site

SITE = build_test_site()
HEADERS = {"Authorization": "Bearer unlimited"}
CHANGE_FRAME = 102
# The IDs in sectors 0 and 1 before and after the change.
CHANGES = {
    "added_intersection": (([0], [1]), ([0, 2], [1])),
    "joined_sector": (([0],), ([0], [1])),
}


def build_epoch(first_frame, sector_ids):
    sectors = [
        replace(SITE.sectors[0], id=index, intersections=tuple(map(build_intersection, ids)))
        for index, ids in enumerate(sector_ids)
    ]
    [shard] = merge_sectors([sectors[0], *(replace(item, shard=0) for item in sectors[1:])])
    return Epoch(first_frame, build_sector_settings(SITE, shard).build_configuration("0" * 32))


class ChangedDriver(ScriptedDriver):
    def __init__(self, before, after):
        self._ids = [sorted(key for ids in item for key in ids) for item in (before, after)]
        self.intersection_ids = self._ids[0]
        super().__init__(CHANGE_FRAME - 2)
        self.epochs = [build_epoch(0, before), build_epoch(CHANGE_FRAME, after)]

    def build_outcome(self, frame):
        return build_outcome(self._ids[frame >= CHANGE_FRAME])


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_sector_has_the_intersections_of_each_frames_epoch(change, is_live):
    before, after = CHANGES[change]
    frames = CHANGE_FRAME - 1, CHANGE_FRAME
    expected = [(frames[0], key) for key in before[0]] + [(frames[1], key) for key in after[0]]

    async def read_rows():
        replica = ReplicaServer()
        driver = replica.drivers[0] = ChangedDriver(before, after)
        replica.results.routes = {
            key: SectorRoute(sector, 0, [], shard=0 if sector else None)
            for sector, ids in enumerate(before)
            for key in ids
        }

        def publish_frames():
            for frame in (*frames, CHANGE_FRAME + 1):
                driver.live_epoch = driver.get_epoch(frame)
                replica.results.update_streams()
                driver.publish_frame(frame)

        async with replica.server, aiohttp.ClientSession(headers=HEADERS) as session:
            url = f"{replica.url}/v1/sectors/0"
            if is_live:
                response = await session.get(f"{url}/results")
                while not driver.feed.subscriber_count:
                    await asyncio.sleep(0.005)
                publish_frames()
            else:
                publish_frames()
                query = f"first_frame={frames[0]}&last_frame={CHANGE_FRAME + 1}"
                response = await session.get(f"{url}/history?{query}")
            rows = []
            async for line in response.content:
                if b"{" in line:
                    result = json.loads(line.removeprefix(b"data: "))
                    if result["frame"] > CHANGE_FRAME:
                        return rows
                    rows.append((result["frame"], result["intersection"]))

    assert asyncio.run(read_rows()) == expected
