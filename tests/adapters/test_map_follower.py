"""The adapter uses the newest map of any replica, around the centre of the results."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from polefuse.adapters import map_follower
from polefuse.adapters.controller_file import ControllerSettings
from polefuse.config.geography import LocalProjection
from polefuse.config.topology import LayoutPeriod
from polefuse.maps.documents import IntersectionDocument, MapContext
from tests.support.maps import CENTRE, build_feature, build_rectangle, build_south_approach
from tests.support.server.peer_links import wait_until

ZONE = build_feature("detector", build_rectangle(0, -30, 7, -10), detector=1)
MOVE_FRAME = 100


def move_centre(x_m, y_m):
    position = LocalProjection(CENTRE.latitude, CENTRE.longitude).unproject_position(x_m, y_m)
    return replace(CENTRE, latitude=position[0], longitude=position[1])


class Site:
    """Three replicas. Results have result_centres[1], if there is one, from MOVE_FRAME."""

    def __init__(self):
        self.documents, self.result_centres, self.maps = {}, [CENTRE], []

    def save_map(self, revision, features, centre=CENTRE, urls="abc"):
        context = MapContext(0, "", centre.latitude, centre.longitude, 40, revision, str(features))
        document = IntersectionDocument(version=1, polefuse=context, features=features)
        self.documents |= dict.fromkeys(urls, msgspec.json.encode(document))

    async def find_replicas(self, intersection):
        return list("abc")

    async def fetch_hedged(self, urls, path):
        if path.endswith("/map"):
            return self.documents[urls[0]]
        frame = int(path.rpartition("/")[2])
        index = min(frame // MOVE_FRAME, len(self.result_centres) - 1)
        period = LayoutPeriod(index * MOVE_FRAME, frame + 1, self.result_centres[index])
        return msgspec.json.encode(period)

    def get_zone_corner_m(self):
        return pytest.approx(self.maps[-1].zones[0].polygon.bounds[:2], abs=0.05)


@contextlib.asynccontextmanager
async def follow_site(site):
    follower = map_follower.MapFollower(
        ControllerSettings(0, "cabinet", "private"), lambda item, _: site.maps.append(item), print
    )
    follower.set_result_frame(0)
    client = SimpleNamespace(connection=site)
    tasks = [
        asyncio.create_task(item(client, 0))
        for item in (follower.follow_map, follower.follow_centre)
    ]
    await wait_until(lambda: site.maps and follower._result_centre)
    yield follower
    assert not any(task.done() for task in tasks)


@pytest.fixture(autouse=True)
def poll_quickly(monkeypatch):
    monkeypatch.setattr(map_follower, "_POLL_INTERVAL_S", 0.01)
    monkeypatch.setattr(map_follower, "_CENTRE_INTERVAL_S", 0.01)


def test_map_arrives_while_the_first_replica_is_behind():
    async def add_zone():
        (site := Site()).save_map(1, [])
        async with follow_site(site):
            site.save_map(2, [ZONE], urls="bc")
            await wait_until(lambda: site.maps[-1].zones)

    asyncio.run(add_zone())


def test_maps_arrive_and_are_later_saved_in_order_while_the_disk_stalls(monkeypatch):
    async def save_maps():
        (site := Site()).save_map(1, [])
        try:
            async with follow_site(site):
                for revision, features in ((2, [ZONE]), (3, [])):
                    site.save_map(revision, features)
                    await wait_until(lambda count=revision: len(site.maps) == count)
        finally:
            has_recovered.set()
        await wait_until(lambda: len(contents) == 3)
        assert contents[-1] == site.documents["a"]

    def replace_file(path, content):
        has_recovered.wait()
        contents.append(content)

    has_recovered, contents = threading.Event(), []
    map_follower._copy_writer.submit(int).result()  # Earlier tests may still be saving.
    monkeypatch.setattr(map_follower, "replace_file", replace_file)
    asyncio.run(save_maps())


def test_zones_get_a_moved_centre_together_with_the_results():
    async def move_intersection():
        (site := Site()).save_map(1, [ZONE])
        async with follow_site(site) as follower:
            site.save_map(2, [ZONE], move_centre(5, 5))
            await wait_until(lambda: len(site.maps) > 1)
            assert site.get_zone_corner_m() == (0, -30)
            site.result_centres.append(move_centre(5, 5))
            follower.set_result_frame(MOVE_FRAME)
            await wait_until(lambda: site.get_zone_corner_m() == (-5, -35))

    asyncio.run(move_intersection())


@pytest.mark.parametrize(("y_m", "is_valid"), [(5, True), (-150, False)])
def test_survey_keeps_unnamed_crosswalks_valid_and_an_invalid_map_fails_safe(y_m, is_valid):
    features = [
        ZONE,
        *build_south_approach(),
        build_feature("crosswalk", build_rectangle(-7, -9, 7, -6)),
        build_feature("crosswalk", build_rectangle(6, -7, 9, 7)),
    ]

    async def move_intersection():
        (site := Site()).save_map(1, features)
        async with follow_site(site) as follower:
            site.result_centres.append(centre := move_centre(5, y_m))
            site.save_map(2, features, centre)
            follower.set_result_frame(MOVE_FRAME)
            await wait_until(lambda: follower._result_centre.latitude == centre.latitude)
            assert follower.is_valid == is_valid
            assert not is_valid or site.get_zone_corner_m() == (-5, -35)

    asyncio.run(move_intersection())


def test_first_result_with_a_moved_centre_already_has_its_zones():
    async def move_intersection():
        (site := Site()).save_map(1, [ZONE])
        async with follow_site(site) as follower:
            site.result_centres.append(centre := move_centre(5, 5))
            site.save_map(2, [ZONE], centre)
            follower.set_result_frame(MOVE_FRAME - 5)
            await wait_until(lambda: follower._next_centre)
            follower.set_result_frame(MOVE_FRAME - 1)
            assert site.get_zone_corner_m() == (0, -30)
            follower.set_result_frame(MOVE_FRAME)
            assert site.get_zone_corner_m() == (-5, -35)

    asyncio.run(move_intersection())
