"""One client can stop `polefuse studies`."""

import os
import resource
import socket
import urllib.request
from contextlib import ExitStack, suppress
from datetime import UTC
from pathlib import Path

import pytest

from polefuse.archive.catalog import Catalog
from polefuse.archive.count_query import CountQuery, iterate_count_csv
from polefuse.archive.layout import DAY_FRAMES
from polefuse.archive.store import Store
from polefuse.simulation.real.ports import reserve_ports
from tests.support.archive.scenes import LEFT, MIDNIGHT, THROUGH, Archive, Scene
from tests.support.fork_server import COMMAND, start_process
from tests.support.known_issues import mark_known_issue
from tests.support.process_cluster import wait_until

DESCRIPTOR_LIMIT = 128


@pytest.fixture
def location(tmp_path):
    scene = Scene()
    for index in range(8):
        scene.add_user(MIDNIGHT + 60 * index, (LEFT, THROUGH)[index // 4], turn_deg=90 * index)
    Archive(str(tmp_path)).write_period(scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600))
    return str(tmp_path)


@mark_known_issue("an intersection's whole period is one buffer, which its reader holds")
def test_counts_of_a_long_period_are_formatted_in_bounded_parts(location):
    query = CountQuery([0], range(MIDNIGHT, MIDNIGHT + 730 * DAY_FRAMES), UTC)
    assert max(map(len, iterate_count_csv(Catalog(Store(location)), query))) < 16 << 20


def is_page_served(port):
    with suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/", None, 3):
        return True
    return False


@pytest.mark.wall_clock
@mark_known_issue("nothing limits the connections without a request")
def test_idle_connections_do_not_stop_the_studies_page(location):
    with reserve_ports(1) as port, Path(os.devnull).open("wb") as log, ExitStack() as stack:
        options = f"--listen=127.0.0.1:{port}", f"--url=http://127.0.0.1:{port}"
        process = start_process([*COMMAND, "studies", location, *options], stdout=log, stderr=log)
        stack.callback(process.wait)
        stack.callback(process.kill)
        wait_until(lambda: is_page_served(port))
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
        for _ in range(DESCRIPTOR_LIMIT):
            stack.enter_context(socket.create_connection(("127.0.0.1", port)))
        assert is_page_served(port)
