"""Times `init`, a site change and `status` for 13,500 intersections on 18 nodes of 8 workers.

One real node runs its 90 replicas without peers or poles. The other 17 are stand-ins that return a
copy of its status. The stall of a worker is the longest response time of its /healthz.
"""

import contextlib
import http.client
import http.server
import multiprocessing
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient, Failure
from polefuse.config import site_edits
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.votes import Proposal, Vote

INTERSECTION_COUNT, NODE_COUNT, PORT = 13_500, 18, 15_200
COMMAND = [sys.executable, "-m", "polefuse"]


def write_poles(path, intersection_count):
    lines = ["name,intersection,sector,latitude,longitude,heading"]
    for index in range(intersection_count):
        latitude, longitude = 40.5 + index // 125 * 1e-3, -74.1 + index % 125 * 1e-3
        for corner, (north, east) in enumerate([(1, 1), (1, -1), (-1, -1), (-1, 1)]):
            position = f"{latitude + north * 1e-4:.7f},{longitude + east * 1e-4:.7f}"
            lines.append(f"P{corner},{index},S{index // 25},{position},{90 * corner}")
    path.write_text("\n".join(lines))


@contextlib.contextmanager
def print_duration(name):
    start_s = time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - start_s:.2f} s", flush=True)


def probe_worker(port, stop, longest_s):
    connection = http.client.HTTPConnection("127.0.1.1", port)
    while not stop.wait(0.002):
        start_s = time.monotonic()
        connection.request("GET", "/healthz")
        connection.getresponse().read()
        longest_s.value = max(longest_s.value, time.monotonic() - start_s)


@contextlib.contextmanager
def print_stalls(name):
    stop, values = multiprocessing.Event(), [multiprocessing.Value("d") for _ in range(2)]
    probes = [
        multiprocessing.Process(target=probe_worker, args=(PORT + worker, stop, value))
        for worker, value in enumerate(values)
    ]
    for probe in probes:
        probe.start()
    try:
        with print_duration(name):
            yield
        time.sleep(1)
    finally:
        stop.set()
    for probe in probes:
        probe.join()
    print("  longest stall of workers 0 and 1, ms:", [round(1000 * item.value) for item in values])


def serve_status(node, status):
    body = msgspec.json.encode(replace(status, node=node.id, name=node.name))

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + body)

    server = http.server.HTTPServer((node.host, node.port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def measure_node(directory):
    client, base = (
        ClusterClient(directory, "admin"),
        Configuration(directory.load_site(), directory.load_access()),
    )
    node, *others = base.site.nodes
    while isinstance(client.fetch_statuses([node])[node], Failure):
        time.sleep(1)
    time.sleep(10)
    with print_stalls("no change"):
        time.sleep(2)
    for budget_mbit_s in (10, 11, 12):
        site = seal_revision(site_edits.set_budget(base.site, "0", budget_mbit_s), base.site)
        successor, checksum = replace(base, site=site), base.compute_checksum()
        with print_stalls("site change on one node"):
            for value in (None, successor):
                assert isinstance(
                    client.request_votes([node], Proposal(checksum, (1, 1), value))[node], Vote
                )
            assert not client.push_configuration([node], successor)
        base = successor
    for other in others:
        serve_status(other, client.fetch_statuses([node])[node])
    for _ in range(3):
        with print_stalls("status"):
            completed = subprocess.run(
                [*COMMAND, "status", "--site", directory.path], capture_output=True
            )
        assert b"zone c" in completed.stdout, completed.stderr


def main():
    with tempfile.TemporaryDirectory() as name:
        path = Path(name)
        write_poles(path / "poles.csv", INTERSECTION_COUNT)
        servers = ",".join(f"127.0.1.{index + 1}:{PORT}" for index in range(NODE_COUNT))
        options = ["--servers", servers, "--zones", ",".join("abc" * 6), "--workers", "8"]
        options += ["--retention-days", "30", "--site", path / "site"]
        with print_duration("init"):
            subprocess.run(
                [*COMMAND, "init", path / "poles.csv", *options],
                check=True,
                stdout=subprocess.DEVNULL,
            )
        options = ["--node", "0", "--site", path / "site", "--data", path / "data"]
        with subprocess.Popen([*COMMAND, "serve", *options], stderr=subprocess.DEVNULL) as process:
            try:
                measure_node(SiteDirectory(path / "site"))
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
