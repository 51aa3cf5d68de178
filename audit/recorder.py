"""Records what real clients receive, as one JSON array per line: [kind, time_ns, *fields]."""

import asyncio
import contextlib
import hashlib
import math
import random
import ssl
import statistics
import time
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import BinaryIO

import aiohttp
import msgspec

from audit.adapters import record_adapters
from audit.clock import measure_sector_offsets_ns
from audit.site_changes import run_commands
from polefuse.client import Client, Gap, RequestError, Result, ServiceUnavailableError
from polefuse.config.site_directory import SiteDirectory

NETWORK_ERRORS = (aiohttp.ClientError, OSError)
CLIENT_NODE = -1  # the node ID recorded for reads through polefuse.client
NO_RESPONSE = 0
CONNECT_TIMEOUT_S = 60
RECONNECT_INTERVAL_S = 0.2
DEFAULT_REREAD_INTERVAL_S = 0.05
LAG_INTERVAL_S = 0.005
MIN_RECORDED_LAG_S = 0.01
START_DELAY_S = 2
DRAIN_S = 1.0
FINAL_REREAD_CONCURRENCY = 4
FINAL_REREAD_ATTEMPT_COUNT = 2
# An added intersection must be served this long after the recorder first sees it.
ADDED_INTERSECTION_DELAY_S = 5
# A new retention period is in effect this long after the recorder first sees it.
RETENTION_CHANGE_S = 5


@dataclass(frozen=True)
class RecorderOptions:
    site_directory: Path
    log_path: Path
    duration_s: float
    start_s: float | None = None  # Unix time on the nodes' clocks; None: after START_DELAY_S
    intersections_per_sector: int | None = None
    shard: tuple[int, int] = (0, 1)
    clock_offset_ms: float | None = 0.0  # nodes minus this machine; None: measure it
    with_adapters: bool = False  # needs the program mosquitto
    commands: list[tuple[float, str]] = field(default_factory=list)  # see load_commands
    reread_interval_s: float = DEFAULT_REREAD_INTERVAL_S


def compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


def sample_intersections(intersections: list[int], count: int | None) -> list[int]:
    if count is None or count >= len(intersections):
        return intersections
    return random.Random(intersections[0]).sample(intersections, count)


class Recorder:
    """The sectors take turns among clients for their live subscriptions."""

    def __init__(
        self, session: aiohttp.ClientSession, clients: list[Client], log: BinaryIO
    ) -> None:
        self.session, self.clients, self.client, self.log = session, clients, clients[0], log
        self.topology: dict = {"revision": -1}
        self.sector_of: dict[int, int] = {}
        self.digests: set[str] = set()
        self.delivered: list[tuple[int, int]] = []
        self.streams: set[tuple[int, str]] = set()
        self.random = random.Random(0)
        self.known_intersections: set[int] = set()
        self.offsets_ns: dict[int, int] = {}  # by sector
        self.expired_before_s = 0.0  # under earlier retention periods

    def write_event(self, kind: str, *fields: object) -> None:
        self.log.write(msgspec.json.encode([kind, time.time_ns(), *fields]) + b"\n")

    def store_body(self, data: bytes) -> str:
        """Log data unless it has been logged before, and return its digest."""
        digest = compute_digest(data)
        if digest not in self.digests:
            self.digests.add(digest)
            self.write_event("body", digest, msgspec.Raw(data))
        return digest

    def get_replicas(self, intersection: int) -> list[dict]:
        sectors = {sector["id"]: sector for sector in self.topology["sectors"]}
        return sectors[self.sector_of[intersection]]["replicas"]

    async def fetch_topology(self, url: str) -> None:
        with contextlib.suppress(*NETWORK_ERRORS):
            async with self.session.get(f"{url}/v1/site", raise_for_status=True) as response:
                topology = msgspec.json.decode(await response.read())
            budgets = [[item["id"], item["budget_mbit_s"]] for item in topology["sectors"]]
            self.write_event("settings", url, topology["retention_days"], budgets)
            if topology["revision"] > self.topology["revision"]:
                if self.topology.get("retention_days", math.inf) < topology["retention_days"]:
                    self.expired_before_s = self.compute_oldest_retained_s() + RETENTION_CHANGE_S
                self.topology = topology

    def compute_oldest_retained_s(self) -> float:
        return max(self.expired_before_s, time.time() - self.topology["retention_days"] * 86400)

    def list_shard_sectors(self, options: RecorderOptions) -> list[dict]:
        shard_index, shard_count = options.shard
        return self.topology["sectors"][shard_index::shard_count]

    def watch_new_intersections(self, options: RecorderOptions) -> None:
        """Watch a sample of each sector's intersections that were not in an earlier topology."""
        is_initial = not self.known_intersections
        first_frame = round((time.time() + ADDED_INTERSECTION_DELAY_S) * 10)
        for sector in self.list_shard_sectors(options):
            added = {item["id"] for item in sector["intersections"]} - self.known_intersections
            self.known_intersections |= added
            median_offset_ns = statistics.median_low(self.offsets_ns.values())
            offset_ns = self.offsets_ns.get(sector["id"], median_offset_ns)
            for intersection in () if is_initial else added:
                self.write_event("added", intersection, first_frame)
            for intersection in sample_intersections(
                sorted(added), options.intersections_per_sector
            ):
                self.sector_of[intersection] = sector["id"]
                self.write_event(
                    "watched", intersection, sector["id"], sector["phase_ms"], offset_ns
                )

    async def record_commands(self, commands: list[tuple[float, str]], start_s: float) -> None:
        self.write_event("scheduled", [text for _, text in commands])
        async for fields in run_commands(commands, start_s):
            await asyncio.gather(*map(self.fetch_topology, self.list_node_urls()))
            sectors = [
                [
                    item["id"],
                    item["budget_mbit_s"],
                    [replica["node"] for replica in item["replicas"]],
                ]
                for item in self.topology["sectors"]
            ]
            self.write_event("command", *fields, sectors)

    def list_node_urls(self) -> list[str]:
        """Return one URL of each node that holds a watched intersection."""
        replicas = [item for key in self.sector_of for item in self.get_replicas(key)]
        return list({item["node"]: item["url"] for item in replicas}.values())

    async def follow_stream(self, intersection: int, replica: dict) -> None:
        url = f"{replica['url']}/v1/intersections/{intersection}/results"
        while replica in self.get_replicas(intersection):
            with contextlib.suppress(*NETWORK_ERRORS):
                async with self.session.get(url, raise_for_status=True) as response:
                    self.write_event("connected", intersection, replica["node"])
                    pending = b""
                    async for chunk in response.content.iter_any():
                        *events, pending = (pending + chunk).split(b"\n\n")
                        for event in events:
                            self.record_stream_event(intersection, replica["node"], event)
            await asyncio.sleep(RECONNECT_INTERVAL_S)
        self.streams.remove((intersection, replica["url"]))

    def record_stream_event(self, intersection: int, node: int, event: bytes) -> None:
        fields = dict(line.partition(b": ")[::2] for line in event.split(b"\n"))
        if b"data" in fields and b"event" not in fields:
            frame, digest_count = int(fields[b"id"]), len(self.digests)
            self.write_event("copy", intersection, frame, node, self.store_body(fields[b"data"]))
            if len(self.digests) > digest_count:
                self.delivered.append((intersection, frame))

    async def follow_client(self, intersection: int) -> None:
        client = self.clients[self.sector_of[intersection] % len(self.clients)]
        try:
            async for event in client.subscribe(intersection):
                if isinstance(event, Result):
                    self.write_event("yielded", intersection, event.frame, event)
                elif isinstance(event, Gap):
                    self.write_event("gap", intersection, event.first_frame, event.last_frame)
                else:
                    self.write_event("unavailable", intersection)
        except Exception as error:  # Any exception ends a subscription, which is a violation.
            self.write_event("client_error", intersection, repr(error))

    async def follow_replay(self, intersection: int, next_frame: int) -> None:
        """Replay from next_frame once it is due, and resume after each timeout of the client."""
        await asyncio.sleep(next_frame / 10 + DRAIN_S - time.time())
        while True:
            try:
                async for data in self.client.replay_json(intersection, next_frame):
                    if isinstance(data, Gap):  # check_replays judges the skipped frames.
                        next_frame = data.last_frame + 1
                        continue
                    self.write_event("replayed", intersection, self.store_body(data))
                    next_frame = msgspec.json.decode(data)["frame"] + 1
            except ServiceUnavailableError:
                continue
            except RequestError as error:
                return self.write_event("client_error", intersection, repr(error))

    async def reread_frame(self, intersection: int, frame: int, replica: dict) -> None:
        url = f"{replica['url']}/v1/intersections/{intersection}/results/{frame}"
        status, digest = NO_RESPONSE, None
        with contextlib.suppress(*NETWORK_ERRORS):
            async with self.session.get(url) as response:
                data = await response.read()
            status = response.status
            digest = self.store_body(data) if status == 200 else None
        self.write_event("reread", intersection, frame, replica["node"], status, digest)

    async def reread_with_client(self, intersection: int, frame: int) -> None:
        status, digest = 200, None
        try:
            digest = self.store_body(await self.client.get_result_json(intersection, frame))
        except RequestError as error:
            status = error.http_status
        except ServiceUnavailableError:
            status = NO_RESPONSE
        self.write_event("reread", intersection, frame, CLIENT_NODE, status, digest)

    async def reread_history(self, intersection: int, frames: range, replica: dict) -> None:
        """Read the unexpired part of frames from replica, and continue after lost frames."""
        url = f"{replica['url']}/v1/intersections/{intersection}/history"
        self.write_event("history_requested", intersection, replica["node"])
        next_frame, failure_count = frames.start, 0
        while next_frame < frames.stop and failure_count < FINAL_REREAD_ATTEMPT_COUNT:
            first_frame = max(next_frame, int((self.compute_oldest_retained_s() + 1) * 10))
            query = {"first_frame": first_frame, "last_frame": frames[-1]}
            with contextlib.suppress(*NETWORK_ERRORS):
                async with self.session.get(url, params=query) as response:
                    if response.status == HTTPStatus.GONE:
                        next_frame = first_frame + 1
                    response.raise_for_status()
                    async for line in response.content:
                        if line.endswith(b"\n"):
                            digest = self.store_body(line[:-1])
                            self.write_event("history", intersection, replica["node"], digest)
                            next_frame = msgspec.json.decode(line)["frame"] + 1
                return
            failure_count += next_frame <= first_frame

    async def reread_all_history(self, frames: range) -> None:
        semaphore = asyncio.Semaphore(FINAL_REREAD_CONCURRENCY)

        async def reread_intersection(intersection: int) -> None:
            async with semaphore, asyncio.TaskGroup() as group:
                for replica in self.get_replicas(intersection):
                    group.create_task(self.reread_history(intersection, frames, replica))

        await asyncio.gather(*map(reread_intersection, self.sector_of))

    async def measure_lag(self) -> None:
        while True:
            before_s = time.monotonic()
            await asyncio.sleep(LAG_INTERVAL_S)
            if (lag_s := time.monotonic() - before_s - LAG_INTERVAL_S) > MIN_RECORDED_LAG_S:
                self.write_event("lag", round(lag_s * 1e9))

    async def start_rereads(self, group: asyncio.TaskGroup, interval_s: float) -> None:
        """Alternate between the newest delivery, which some replicas lack, and a random one."""
        while True:
            for select in (lambda keys: keys[-1], self.random.choice):
                await asyncio.sleep(interval_s * self.random.uniform(0.5, 1.5))
                if self.delivered:
                    intersection, frame = select(self.delivered)
                    group.create_task(self.reread_with_client(intersection, frame))
                    for replica in self.get_replicas(intersection):
                        group.create_task(self.reread_frame(intersection, frame, replica))

    async def record_live(self, options: RecorderOptions, start_s: float) -> None:
        """Run all clients until cancelled, and follow added intersections and moved replicas."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self.measure_lag())
            if options.with_adapters:
                directories = (options.site_directory, options.log_path.parent)
                group.create_task(
                    record_adapters(*directories, min(self.sector_of), self.write_event)
                )
            group.create_task(self.start_rereads(group, options.reread_interval_s))
            group.create_task(self.record_commands(options.commands, start_s))
            group.create_task(self.follow_replay(min(self.sector_of), round(start_s * 10)))
            subscribed = set()
            while True:
                self.watch_new_intersections(options)
                for intersection in self.sector_of:
                    if intersection not in subscribed:
                        subscribed.add(intersection)
                        group.create_task(self.follow_client(intersection))
                    for replica in self.get_replicas(intersection):
                        if (intersection, replica["url"]) not in self.streams:
                            self.streams.add((intersection, replica["url"]))
                            group.create_task(self.follow_stream(intersection, replica))
                for url in self.list_node_urls():
                    group.create_task(self.fetch_topology(url))
                await asyncio.sleep(1)


async def record_site(options: RecorderOptions) -> None:
    """Record the site for options.duration_s, then reread that period from every replica."""
    directory = SiteDirectory(options.site_directory)
    urls = [node.get_api_url() for node in directory.load_site().nodes]
    token = directory.load_token("subscriber")
    session = aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            limit=0, ssl=ssl.create_default_context(cafile=directory.ca_path)
        ),
        headers={"Authorization": f"Bearer {token}"},
        timeout=aiohttp.ClientTimeout(connect=2, sock_read=3),
        read_bufsize=1 << 18,
    )
    with options.log_path.open("wb") as log:
        async with (
            session,
            Client(urls, token, directory.ca_path) as client,
            Client(urls, token, directory.ca_path, packed=True) as packed_client,
        ):
            recorder = Recorder(session, [client, packed_client], log)
            deadline_s = time.monotonic() + CONNECT_TIMEOUT_S
            while time.monotonic() < deadline_s:
                await recorder.fetch_topology(random.choice(urls))
                if "sectors" in recorder.topology:
                    return await run_recorder(recorder, options)
                await asyncio.sleep(RECONNECT_INTERVAL_S)
            raise SystemExit(f"none of {urls} answered within {CONNECT_TIMEOUT_S} s")


async def run_recorder(recorder: Recorder, options: RecorderOptions) -> None:
    sectors = recorder.list_shard_sectors(options)
    if options.clock_offset_ms is None:
        recorder.offsets_ns = await measure_sector_offsets_ns(recorder.session, sectors)
    else:
        recorder.offsets_ns = {item["id"]: round(options.clock_offset_ms * 1e6) for item in sectors}
    offset_s = min(recorder.offsets_ns.values()) / 1e9
    start_s = max(options.start_s or 0, time.time() + offset_s + START_DELAY_S)
    frames = range(round(start_s * 10), round((start_s + options.duration_s) * 10))
    recorder.watch_new_intersections(options)
    recorder.write_event("frames", frames.start, frames.stop)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(frames.stop / 10 + DRAIN_S - offset_s - time.time()):
            await recorder.record_live(options, start_s - offset_s)
    await recorder.reread_all_history(frames)
    recorder.write_event("finished")
