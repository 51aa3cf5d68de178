"""Three scripted replicas that serve a scene's history, and a real S3 server."""

import asyncio
import contextlib
import json
import re
import subprocess
import threading
import time
import urllib.request
from collections import Counter

import msgspec
from aiohttp import test_utils, web
from pyarrow import fs

from polefuse.config.topology import CentrePeriod, NodeTopology, ReplicaUrl, SectorRoute, Topology
from polefuse.results.rendering import render_result
from polefuse.results.row_stream import format_outcome_record
from polefuse.simulation.real.ports import reserve_ports
from tests.support.archive.scenes import SECTOR
from tests.support.process_cluster import wait_until

TOKEN = "secret"
S3_ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "archiver",
    "AWS_SECRET_ACCESS_KEY": "archiver-secret",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}


class ScriptedSite:
    """Each sector has outcomes, a list of frames and bytes. Later frames are in the future."""

    def __init__(self, outcomes, sector_count=1):
        self.outcomes, self.first_frame = dict(outcomes), outcomes[0][0]
        self.sector_count, self.urls = sector_count, []
        self.gaps = [[] for _ in range(3)]  # by replica: pairs of a reason and a range
        self.down_replicas, self.max_response_frames = set(), 10**9
        self.request_counts = Counter()  # by replica
        self.get_site_frame = lambda: 10 * time.time()
        self.map_features = []  # None makes each request for the map fail
        self.centres = {}  # of the outcomes, where they differ from those of the topology
        self.observe_request = lambda request: None
        self.scopes = {TOKEN: None}  # by token, the intersections of a limited one

    def __enter__(self):
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()
        self._servers = [self._call(self._start_replica(index)) for index in range(3)]
        return self

    def __exit__(self, *_):
        for server in self._servers:
            self._call(server.close())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _call(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _start_replica(self, index):
        async def handle_request(request):
            token = request.headers.get("Authorization", "").removeprefix("Bearer ")
            self.request_counts[index] += 1
            self.observe_request(request)
            if index in self.down_replicas:
                return web.json_response({"error": "starting"}, status=503)
            if token not in self.scopes:
                return web.json_response({"error": "invalid token"}, status=401)
            if (scope := self.scopes[token]) is not None:
                names = {key: SECTOR.intersections[key].name for key in scope}
                return web.json_response(
                    {"error": "limited", "intersection_names": names, "site_revision": 1},
                    status=403,
                )
            if request.path == "/v1/site":
                return web.Response(body=msgspec.json.encode(self._build_topology()))
            if request.path == "/v1/map":
                if self.map_features is None:
                    return web.json_response({"error": "the map is missing"}, status=503)
                collection = {"type": "FeatureCollection", "polefuse_map_version": 1}
                return web.json_response(collection | {"features": self.map_features})
            if request.path.endswith("/centres"):
                return web.Response(body=msgspec.json.encode(CentrePeriod(0, 2**40, self.centres)))
            if request.path.endswith("/time"):
                return web.json_response({"time_ms": 100 * self.get_site_frame()})
            if match := re.fullmatch(r"/v1/intersections/(\d+)(?:/results/(\d+))?", request.path):
                if match[2]:
                    return web.Response(
                        body=render_result(
                            self.outcomes[int(match[2])], int(match[2]), int(match[1])
                        )
                    )
                route = SectorRoute(0, 0, self._build_topology().sectors[0].replicas)
                return web.Response(body=msgspec.json.encode(route))
            return await self._send_history(request, index)

        application = web.Application()
        application.router.add_get("/{path:.*}", handle_request)
        server = test_utils.TestServer(application)
        await server.start_server()
        self.urls.append(f"http://127.0.0.1:{server.port}")
        return server

    def _build_topology(self):
        nodes = [
            NodeTopology(index, f"n{index}", False, [url]) for index, url in enumerate(self.urls)
        ]
        replicas = [ReplicaUrl(index, url) for index, url in enumerate(self.urls)]
        sectors = [
            msgspec.structs.replace(SECTOR, id=key, replicas=replicas)
            for key in range(self.sector_count)
        ]
        return Topology("Test", 1, self.first_frame, 2, nodes, sectors)

    def _find_gap(self, index, frame):
        gaps = [("before_start", range(self.first_frame)), *self.gaps[index]]
        return next(((reason, frames.stop) for reason, frames in gaps if frame in frames), None)

    async def _send_history(self, request, index):
        first, last = (int(request.query[name]) for name in ("first_frame", "last_frame"))
        if last > max(self.outcomes):
            return web.json_response({"error": f"frame {last} is in the future"}, status=404)
        if gap := self._find_gap(index, first):
            body = {"reason": gap[0], "first_frame": first, "stop_frame": gap[1]}
            return web.json_response({"error": gap[0], "gap": body}, status=410)
        response, records = web.StreamResponse(), []
        for frame in range(first, last + 1)[: self.max_response_frames]:
            if self._find_gap(index, frame):
                break
            records.append(format_outcome_record(frame, self.outcomes[frame]))
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            await response.write(b"".join(records))
            if len(records) <= last - first:
                request.protocol.force_close()
        return response


class SeaweedServer:
    """A SeaweedFS on loopback with the bucket "traffic". It can be stopped and started again."""

    def __init__(self, directory):
        self._directory, self._stack = directory, contextlib.ExitStack()
        self._port = self._stack.enter_context(reserve_ports(8))
        self.endpoint = f"http://127.0.0.1:{self._port + 6}"
        credentials = {
            "accessKey": S3_ENVIRONMENT["AWS_ACCESS_KEY_ID"],
            "secretKey": S3_ENVIRONMENT["AWS_SECRET_ACCESS_KEY"],
        }
        identity = {
            "name": "archiver",
            "credentials": [credentials],
            "actions": ["Admin", "Read", "Write", "List"],
        }
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.file_system = fs.S3FileSystem(
            access_key=credentials["accessKey"],
            secret_key=credentials["secretKey"],
            region=S3_ENVIRONMENT["AWS_REGION"],
            endpoint_override=self.endpoint,
            allow_bucket_creation=True,
        )

    def start_server(self):
        options = [
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-s3.ip.bind=127.0.0.1",
            "-dir=.",
            "-s3",
            "-s3.config=s3.json",
        ]
        options += [
            "-master.telemetry=false",
            "-s3.port.iceberg=0",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=20",
        ]
        options += [
            "-volume.minFreeSpace=0",
            "-filer.localSocket=filer.sock",
            "-s3.localSocket=s3.sock",
            "-master.raftHashicorp",
        ]
        for index, name in enumerate(("master", "volume", "filer", "s3")):
            options += [
                f"-{name}.port={self._port + 2 * index}",
                f"-{name}.port.grpc={self._port + 2 * index + 1}",
            ]
        with (self._directory / "log").open("ab") as log:
            self.process = subprocess.Popen(
                ["weed", "server", *options], cwd=self._directory, stdout=log, stderr=log
            )

        def is_writable():
            assert self.process.poll() is None, (self._directory / "log").read_text()
            urllib.request.urlopen(f"{self.endpoint}/healthz", timeout=5).close()
            self.file_system.create_dir("traffic")
            with self.file_system.open_output_stream("traffic/probe") as file:
                file.write(b"probe")
            return True

        wait_until(is_writable, 120)

    def close(self):
        self.process.kill()
        self.process.wait()
        self._stack.close()
