"""Times commands, HTTP requests and client calls: python benchmarks/user_interfaces.py SITE

SITE is the site directory of a running test cluster, such as that of `polefuse up`. The benchmark
adds and revokes API tokens there, and leaves the budget of sector 0 at 20 Mbit/s.
"""

import asyncio
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import aclosing
from functools import partial
from pathlib import Path

import typer

from polefuse.client import Client, Result
from polefuse.client.connection import Connection
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import FRAME_PERIOD_NS, FRAME_PERIOD_S

HISTORY_FRAME_COUNT = 300
COMMAND_REPEAT_COUNT = 3
CALL_REPEAT_COUNT = 21
COMMANDS = (
    "status",
    "keys list",
    "keys add-token benchmark-{index}",
    "keys revoke-token benchmark-{index}",
    "site pull",
    "site set-budget 0 {budget}",
    "get 0 {first}",
    "subscribe 0 --count 1",
    "export 0 {index}.parquet --from {first} --to {last}",
)
PATHS = (
    "/v1/intersections/0/results/{first}",
    "/v1/intersections/0/history?first_frame={first}&last_frame={last}",
    "/v1/sectors/0/history?first_frame={first}&last_frame={last}",
    "/v1/site",
    "/v1/status",
    "/metrics",
)


def measure_commands(site_directory, first_frame, last_frame):
    environment = os.environ | {"POLEFUSE_SITE": str(site_directory.resolve())}
    for template in COMMANDS:
        durations_s = []
        for index in reversed(range(COMMAND_REPEAT_COUNT)):
            arguments = template.format(
                index=index, budget=20 - index, first=first_frame, last=last_frame
            )
            command = [sys.executable, "-m", "polefuse", *arguments.split()]
            with tempfile.TemporaryDirectory() as working_directory:
                start_s = time.perf_counter()
                subprocess.run(
                    command,
                    cwd=working_directory,
                    env=environment,
                    stdout=subprocess.DEVNULL,
                    check=template != "status",  # Its exit status is 1 if it lists any problem.
                )
                durations_s.append(time.perf_counter() - start_s)
        print(f"{statistics.median(durations_s):7.2f} s   polefuse {template}")


async def measure_call(name, call):
    durations_s = []
    for _ in range(CALL_REPEAT_COUNT):
        start_s = time.perf_counter()
        await call()
        durations_s.append(time.perf_counter() - start_s)
    print(f"{1000 * statistics.median(durations_s):7.1f} ms  {name}")


async def receive_first_result(client):
    async with aclosing(client.subscribe(0)) as events:
        while not isinstance(await anext(events), Result):
            pass


async def replay_history(client, first_frame, last_frame):
    results = [result async for result in client.replay_results(0, first_frame, last_frame)]
    assert len(results) == HISTORY_FRAME_COUNT


async def measure_requests(directory, first_frame, last_frame):
    urls = [node.get_api_url() for node in directory.load_header().nodes]
    token = directory.load_token("subscriber")
    connection = Connection(urls, token, directory.ca_path)
    replica_url, *_ = await connection.find_replicas(0)
    for template in PATHS:
        path = template.format(first=first_frame, last=last_frame)
        await measure_call(f"GET {template}", partial(connection.fetch_hedged, [replica_url], path))
    await connection.close()

    async with Client(urls, token, directory.ca_path) as client:
        await measure_call("get_result", partial(client.get_result, 0, first_frame))
        await measure_call("get_topology", client.get_topology)
        await measure_call("subscribe", partial(receive_first_result, client))
        await measure_call(
            "replay_results", partial(replay_history, client, first_frame, last_frame)
        )


def print_timings(site_directory: Path) -> None:
    """Wait for HISTORY_FRAME_COUNT new frames, then print the median time of each operation."""
    first_frame = time.time_ns() // FRAME_PERIOD_NS
    last_frame = first_frame + HISTORY_FRAME_COUNT - 1
    time.sleep(HISTORY_FRAME_COUNT * FRAME_PERIOD_S + 1)
    measure_commands(site_directory, first_frame, last_frame)
    asyncio.run(measure_requests(SiteDirectory(site_directory), first_frame, last_frame))


if __name__ == "__main__":
    typer.run(print_timings)
