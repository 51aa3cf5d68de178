"""Adds streams and history readers to one worker of a running cluster, and prints what they got.

python benchmarks/extra_clients.py OUTPUT_DIRECTORY DURATION_S STREAM_COUNT READER_COUNT
"""

import asyncio
import contextlib
import itertools
import json
import sys
import time
from collections import Counter
from pathlib import Path

import uvloop

from polefuse.client.connection import TRANSIENT_ERRORS, Connection
from polefuse.constants import FRAME_PERIOD_NS

RECONNECT_INTERVAL_S = 0.5


async def run_clients(directory, duration_s, stream_count, reader_count):
    cluster = json.loads((directory / "cluster.json").read_text())
    sector, start_s = cluster["sectors"][0], time.monotonic()
    url = next(replica["url"] for replica in sector["replicas"] if replica["node"] == 1)
    connection = Connection([url], cluster["api_token"], directory / "site" / "ca.pem")
    byte_counts, open_counts = Counter(), Counter()

    async def repeat_request(kind, path):
        while True:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                async with connection.open_stream(url + path) as content:
                    open_counts[int(time.monotonic() - start_s)] += kind == "streams"
                    async for chunk in content.iter_any():
                        byte_counts[kind] += len(chunk)
                continue
            await asyncio.sleep(RECONNECT_INTERVAL_S)

    frame = time.time_ns() // FRAME_PERIOD_NS
    history = f"/v1/sectors/0/history?first_frame={frame - 40}&last_frame={frame - 10}"
    ids = itertools.islice(itertools.cycle(sector["intersections"]), stream_count)
    requests = [("streams", f"/v1/intersections/{key}/results") for key in ids]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(duration_s), asyncio.TaskGroup() as group:
            for request in requests + [("readers", history)] * reader_count:
                group.create_task(repeat_request(*request))
    await connection.close()
    print("streams opened, by second:", dict(+open_counts))
    for kind, byte_count in byte_counts.items():
        print(f"{kind} received {byte_count / duration_s / 1e6:.1f} MB/s")


if __name__ == "__main__":
    uvloop.run(run_clients(Path(sys.argv[1]), *map(int, sys.argv[2:])))
