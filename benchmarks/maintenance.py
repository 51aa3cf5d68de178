"""Runs the maintenance commands against `polefuse up`, while every intersection has a subscriber.

Prints the late results, abstains, missing frames and empty results during each command, and then
rereads a sample. With --kill-at, a node dies a second after that command has started.
"""

import argparse
import asyncio
import collections
import gc
import json
import os
import random
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from polefuse.client import Client, Gap, RequestError, Result
from polefuse.config.site_directory import SiteDirectory

COMMAND = [sys.executable, "-m", "polefuse"]
REMOVED_INTERSECTION = 0
COMMANDS = [
    "status",
    "site update-poles {survey}",
    "site move-pole id:9 --heading {heading}",
    "site adopt-corrections",
    "site remove-poles id:5",
    f"site remove-intersections {REMOVED_INTERSECTION}",
    "site set-bundle dense --sector 0",
    "site set-bundle dense",
    "site revert-bundle",
    "keys add-token cabinet --intersection 3",
    "keys rotate-poles id:8",
    "keys rotate-root",
    "keys renew-certificates",
    "keys rotate-authority",
    "keys retire-authority",
    "keys list",
    "status",
]


class Observer:
    def __init__(self):
        self.counts, self.samples = collections.Counter(), []

    async def follow_intersection(self, client, intersection):
        object_count = 0
        try:
            async for event in client.subscribe(intersection):
                if isinstance(event, Result) and random.random() < 0.02:
                    self.samples.append(event)
                if intersection == REMOVED_INTERSECTION:
                    continue
                if isinstance(event, Gap):
                    self.counts["missing"] += event.last_frame - event.first_frame + 1
                elif isinstance(event, Result):
                    latency_ms = round(1000 * time.time() - event.capture_time_ms)
                    self.counts["slowest_ms"] = max(self.counts["slowest_ms"], latency_ms)
                    self.counts["results"] += 1
                    self.counts["late"] += latency_ms > 250
                    self.counts["abstains"] += event.status != "result"
                    self.counts["emptied"] += object_count >= 5 and not event.objects
                    object_count = len(event.objects)
        except RequestError:
            assert intersection == REMOVED_INTERSECTION


async def run_commands(output, kill_at):
    directory = SiteDirectory(next(output.glob("**/site.toml")).parent)
    site, observer = directory.load_site(), Observer()
    pole = site.get_pole("id:4")
    (output / "survey.csv").write_text(
        "name,intersection,latitude,longitude,heading\n"
        f"{pole.name},1,{pole.latitude + 1e-7},{pole.longitude},{pole.heading_deg}\n"
    )
    values = {"survey": output / "survey.csv", "heading": site.get_pole("id:9").heading_deg + 0.01}
    urls = [node.get_api_url() for node in site.nodes]
    async with Client(urls, directory.load_token("subscriber")) as client:
        tasks = [
            asyncio.create_task(observer.follow_intersection(client, item.id))
            for item in site.iterate_intersections()
        ]
        await asyncio.sleep(12)
        for command in COMMANDS:
            observer.counts.clear()
            arguments = [*shlex.split(command.format(**values)), "--site", directory.path]
            start_s = time.monotonic()
            process = await asyncio.create_subprocess_exec(
                "nice", *COMMAND, *arguments, stdout=sys.stderr
            )
            if kill_at and kill_at in command:
                await asyncio.sleep(1)
                cluster, kill_at = json.loads((output / "cluster.json").read_text()), None
                os.killpg(cluster["nodes"][site.sectors[0].replicas[0].node]["pid"], signal.SIGKILL)
            status, duration_s = await process.wait(), time.monotonic() - start_s
            await asyncio.sleep(1)
            print(
                f"{command}: exit {status} in {duration_s:.1f} s, {dict(observer.counts)}",
                flush=True,
            )
        for task in tasks:
            task.cancel()
        rereads = [
            await client.get_result(item.intersection, item.frame) for item in observer.samples
        ]
        difference_count = sum(map(Result.__ne__, rereads, observer.samples))
        print(f"{difference_count} of {len(rereads)} rereads differ")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--intersections", type=int, default=50)
    parser.add_argument("--kill-at", metavar="COMMAND")
    arguments = parser.parse_args()
    gc.disable()  # A collection in this subscriber would count as latency.
    with tempfile.TemporaryDirectory() as name:
        output = Path(name) / "up"
        options = ["--output", output, "--set", f"site.intersections={arguments.intersections}"]
        with subprocess.Popen([*COMMAND, "up", *options], stdout=subprocess.DEVNULL) as process:
            try:
                while not (output / "cluster.json").exists():
                    assert process.poll() is None
                    time.sleep(0.5)
                asyncio.run(run_commands(output, arguments.kill_at))
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
