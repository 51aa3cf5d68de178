"""Readers of GET /v1/map share one copy of a sector's map."""

import asyncio
import json
import tracemalloc
from types import SimpleNamespace
from unittest import mock

from aiohttp.test_utils import make_mocked_request

from polefuse.maps.documents import encode_sector_map
from polefuse.server.api.authorization import SCOPE_KEY
from polefuse.server.api.map_endpoints import MapEndpoints

FEATURES = [{"type": "Feature", "note": str(key) * 400_000} for key in range(10)]
CONTENT = encode_sector_map({key: json.dumps([item]).encode() for key, item in enumerate(FEATURES)})
READER_COUNT = 40


async def start_readers(write_data, reader_count):
    async def load_content(map_hash):
        return await asyncio.to_thread(bytearray, CONTENT)

    routes = dict.fromkeys(range(10), SimpleNamespace(shard_id=0, is_removed=False))
    configuration = SimpleNamespace(routes=routes, site=SimpleNamespace(map_hashes=[(0, "hash")]))
    synchronizer = SimpleNamespace(load_content=load_content)
    endpoints, tasks = MapEndpoints(synchronizer, lambda: configuration, mock.AsyncMock()), []
    for _ in range(reader_count):
        request = make_mocked_request("GET", "/v1/map")
        request[SCOPE_KEY], request.writer.write = (), write_data
        tasks.append(asyncio.create_task(endpoints.get_site_map(request)))
    return tasks


def test_map_that_is_sent_in_slices_has_all_features():
    async def read_map():
        write_data = mock.AsyncMock()
        await asyncio.gather(*await start_readers(write_data, 1))
        return b"".join(call.args[0] for call in write_data.call_args_list)

    assert json.loads(asyncio.run(read_map()))["features"] == FEATURES


def test_slow_readers_hold_no_copy_of_the_map():
    async def measure_peak_bytes():
        barrier = asyncio.Barrier(READER_COUNT + 1)

        async def write_data(data):
            await barrier.wait()
            await asyncio.Event().wait()

        tasks = await start_readers(write_data, READER_COUNT)
        tracemalloc.start()
        try:
            await barrier.wait()
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()
            for task in tasks:
                task.cancel()

    assert asyncio.run(measure_peak_bytes()) < 4 * len(CONTENT)
