"""Print the workers' memory, descriptors and threads each minute, under reconnecting readers.

    python -m benchmarks.soak MINUTES [--set KEY=VALUE]...

The API has TLS. Every 15 s, one or two nodes are paused for up to 2 s, which causes takeovers
and backlogs.
"""

import asyncio
import json
import os
import random
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp
import psutil

from benchmarks.loopback_tls import build_environment

STREAM_BYTES = 1 << 20
REREAD_INTERVAL_S = 0.02
PAUSE_INTERVAL_S, MAX_PAUSE_S = 15, 2


async def resubscribe_forever(session, url, intersection):
    while True:
        async with session.get(f"{url}/v1/intersections/{intersection}/results") as response:
            await response.content.readexactly(random.randrange(STREAM_BYTES))


async def reread_forever(session, targets, statuses):
    first_frame = int(time.time() * 10) - 10
    while True:
        url, intersection = random.choice(targets)
        frame = random.randrange(first_frame, int(time.time() * 10) - 5)
        async with session.get(
            f"{url}/v1/intersections/{intersection}/results/{frame}"
        ) as response:
            await response.read()
            statuses[response.status] += 1
        await asyncio.sleep(REREAD_INTERVAL_S)


async def pause_nodes_forever(nodes):
    while True:
        await asyncio.sleep(PAUSE_INTERVAL_S)
        paused = random.sample(nodes, random.choice((1, 2)))
        try:
            for node in paused:
                os.killpg(node["pid"], signal.SIGSTOP)
            await asyncio.sleep(random.uniform(0, MAX_PAUSE_S))
        finally:
            for node in paused:
                os.killpg(node["pid"], signal.SIGCONT)


async def watch_cluster(cluster, tls_context, minute_count):
    workers = [
        child for node in cluster["nodes"] for child in psutil.Process(node["pid"]).children()
    ]
    targets = [
        (replica["url"], intersection)
        for sector in cluster["sectors"]
        for intersection in sector["intersections"]
        for replica in sector["replicas"]
    ]
    statuses = Counter()
    session = aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, ssl=tls_context),
        headers={"Authorization": f"Bearer {cluster['api_token']}"},
        timeout=aiohttp.ClientTimeout(),
    )
    async with session, asyncio.TaskGroup() as group:
        tasks = [group.create_task(resubscribe_forever(session, *target)) for target in targets]
        tasks.append(group.create_task(reread_forever(session, targets, statuses)))
        tasks.append(group.create_task(pause_nodes_forever(cluster["nodes"])))
        for minute in range(1, minute_count + 1):
            await asyncio.sleep(60)
            memories = [worker.memory_info() for worker in workers]
            print(
                f"minute {minute}:",
                f"RSS MiB {[round(item.rss / 2**20, 1) for item in memories]},",
                f"anonymous {[round((item.rss - item.shared) / 2**20, 1) for item in memories]},",
                f"{sum(worker.num_fds() for worker in workers)} descriptors,",
                f"{sum(worker.num_threads() for worker in workers)} threads,",
                f"rereads by status {dict(statuses)}",
                flush=True,
            )
        for task in tasks:
            task.cancel()


def main():
    with tempfile.TemporaryDirectory() as directory:
        output_directory = Path(directory, "run")
        cluster_path = output_directory / "cluster.json"
        command = [sys.executable, "-m", "polefuse", "up", "--output", output_directory]
        environment = build_environment(Path(directory))
        with subprocess.Popen(
            [*command, *sys.argv[2:]], env=environment, stdout=subprocess.DEVNULL
        ) as launcher:
            try:
                while launcher.poll() is None and not cluster_path.exists():
                    time.sleep(0.5)
                cluster = json.loads(cluster_path.read_text())
                tls_context = ssl.create_default_context(cafile=output_directory / "site/ca.pem")
                asyncio.run(watch_cluster(cluster, tls_context, int(sys.argv[1])))
            finally:
                launcher.terminate()


if __name__ == "__main__":
    main()
