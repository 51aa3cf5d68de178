"""Real nodes on loopback, without poles, and a minimal HTTP client for them."""

import contextlib
import http.client
import json
import os
import signal
import time

from polefuse.admin.histories import bootstrap_site
from polefuse.config.site import Node
from polefuse.config.site_directory import SiteDirectory, write_site_directory
from polefuse.server.network.credentials import InstalledCredentials
from polefuse.server.network.tls import TlsContexts
from polefuse.simulation.real.ports import reserve_ports
from tests.support.fork_server import COMMAND, run_process, start_process
from tests.support.sites import build_test_site

PORTS_PER_NODE = 8
# Each reservation holds 2 * PORTS_PER_NODE descriptors, so only the newest ones are kept.
MAX_RESERVATION_COUNT = 16
RESERVATIONS = []
START_TIMEOUT_S = 600


def wait_until(get_value, timeout_s=60, interval_s=0.1):
    """Return the first true result of get_value; a connection error counts as false."""
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if value := get_value():
                return value
        time.sleep(interval_s)
    raise AssertionError(f"condition is still false after {timeout_s} s")


def find_free_port():
    """Return a port with PORTS_PER_NODE free ports on each side, which other test workers avoid."""
    if len(RESERVATIONS) == MAX_RESERVATION_COUNT:
        RESERVATIONS.pop(0).close()
    RESERVATIONS.append(contextlib.ExitStack())
    return RESERVATIONS[-1].enter_context(reserve_ports(2 * PORTS_PER_NODE)) + PORTS_PER_NODE


def load_tls_contexts(directory, node):
    installed = InstalledCredentials(directory, node)
    return TlsContexts(node, installed.select_credentials(directory.load_access()))


def read_events(response):
    """Yield the fields of each Server-Sent Event of response."""
    event = {}
    for line in response:
        if line == b"\n":
            yield event
            event = {}
        else:
            name, _, value = line.rstrip(b"\n").partition(b": ")
            event[name.decode()] = value


class Cluster:
    """A site in path/site, whose nodes run as `polefuse serve`."""

    node_command = (*COMMAND, "serve")

    def __init__(self, path, sector_count, workers, **settings):
        nodes = [
            Node(index, f"n{index}", "127.0.0.1", find_free_port(), workers) for index in range(3)
        ]
        write_site_directory(path / "site", build_test_site(sector_count, 2, nodes, **settings))
        self.open_site(path)

    def open_site(self, path):
        self.path = path
        self.directory = SiteDirectory(path / "site")
        self.site = self.directory.load_site()
        self.installed_path = self.directory.path
        self.token = self.directory.load_token("subscriber")
        self.processes = {}

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            stack.push(self)
            for node in self.site.nodes:
                self.start_node(node.name)
            if self.directory.get_bootstrap_path(0).exists():
                self.wait_until_ready("/healthz")
                bootstrap_site(self.directory)
            self.wait_until_ready()
            stack.pop_all()
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill_node(name)

    def start_node(self, name, site_path=None, extra_options=()):
        options = ["--site", site_path or self.installed_path, "--data", self.path / name]
        options += extra_options
        with (self.path / f"{name}.log").open("ab") as log:
            self.processes[name] = start_process(
                [*self.node_command, "--node", name, *options], stderr=log
            )

    def kill_node(self, name):
        """Kill the supervisor only; its workers must exit by themselves."""
        process = self.processes.pop(name)
        process.send_signal(signal.SIGKILL)
        process.wait()

    def wait_until_ready(self, path="/readyz"):
        def is_ready(name):
            assert self.processes[name].poll() is None, (self.path / f"{name}.log").read_text()
            return self.fetch(self.site.get_node(name).get_api_url(), path)[0] == 200

        wait_until(lambda: all(map(is_ready, self.processes)), START_TIMEOUT_S)

    def read_log(self, name):
        return list(map(json.loads, (self.path / f"{name}.log").read_text().splitlines()))

    def run_command(self, *arguments, expected_status=0):
        """Run a polefuse command on this site, and reload the site file."""
        environment = os.environ | {"POLEFUSE_SITE": str(self.directory.path)}
        completed = run_process([*COMMAND, *arguments], environment)
        assert completed.returncode == expected_status, completed.stderr
        self.site = self.directory.load_site()
        return completed

    def get_urls(self, sector=0):
        return self.site.get_replica_urls(self.site.get_sector(sector))

    def open_request(self, url, path, headers=None, method="GET", body=None):
        connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=30)
        defaults = {"Authorization": f"Bearer {self.token}", "Connection": "close"}
        connection.request(method, path, body, defaults | (headers or {}))
        return connection.getresponse()

    def fetch(self, url, path, headers=None, method="GET", body=None):
        """Return the status and the body of a response."""
        with self.open_request(url, path, headers, method, body) as response:
            return response.status, response.read()

    def fetch_saved(self, url, path):
        """Return the body of a 200 response, retrying while the replica cannot tell yet."""

        def fetch_body():
            status, body = self.fetch(url, path)
            assert status in (200, 503), body
            return status == 200 and body

        return wait_until(fetch_body)

    def fetch_status(self, name):
        return json.loads(self.fetch(self.site.get_node(name).get_api_url(), "/v1/status")[1])

    def receive_results(self, url, intersection, count):
        """Return the JSON bytes of the next count live results, by frame."""
        results = {}
        with self.open_request(url, f"/v1/intersections/{intersection}/results") as response:
            for event in read_events(response):
                if "id" in event:
                    results[int(event["id"])] = event["data"]
                if len(results) == count:
                    return results
        raise AssertionError(f"the stream ended after {len(results)} of {count} results")
