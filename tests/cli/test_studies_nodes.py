"""`polefuse studies` verifies tokens with the nodes that its site file lists now."""

import socket
import urllib.error
import urllib.request
from urllib.parse import urlsplit

from polefuse.config.site import Node
from polefuse.config.site_directory import write_site_directory
from polefuse.config.site_file import format_site
from polefuse.simulation.real.ports import reserve_ports
from tests.support.archive.scenes import MIDNIGHT, Archive, Scene
from tests.support.archive.site import TOKEN, ScriptedSite
from tests.support.fork_server import COMMAND, start_process
from tests.support.process_cluster import wait_until
from tests.support.sites import build_test_site


def fetch_status(port):
    headers = {"Authorization": f"Bearer {TOKEN}"}
    request = urllib.request.Request(f"http://127.0.0.1:{port}/v1/site", headers=headers)
    try:
        with urllib.request.urlopen(request) as response:
            return response.status
    except urllib.error.HTTPError as error:
        with error:
            return error.code


def build_site(scripted):
    ports = (urlsplit(url).port for url in scripted.urls)
    nodes = [Node(index, f"n{index}", "127.0.0.1", port) for index, port in enumerate(ports)]
    return build_test_site(1, 1, nodes)


def test_replaced_nodes_need_no_restart(tmp_path):
    archive = Archive(str(tmp_path / "archive"))
    archive.write_period(Scene().list_outcomes, range(MIDNIGHT, MIDNIGHT + 600))
    with ScriptedSite([(0, b"")]) as old, ScriptedSite([(0, b"")]) as new, reserve_ports(1) as port:
        old.down_replicas = {0, 1, 2}
        old_site, new_site = (build_site(item) for item in (old, new))
        directory = write_site_directory(tmp_path / "site", old_site)
        options = f"--site={directory.path}", f"--listen=127.0.0.1:{port}"
        process = start_process([*COMMAND, "studies", archive.location, *options])
        try:
            wait_until(lambda: socket.create_connection(("127.0.0.1", port)).close() or True)
            assert fetch_status(port) == 503
            (directory.path / "site.toml").write_text(format_site(new_site))
            assert fetch_status(port) == 200
        finally:
            process.kill()
            process.wait()
