"""The hosts that the browser lets the dashboard connect to."""

import asyncio
import socket

import pytest

pytest.importorskip("playwright")

from aiohttp import web

from polefuse.config.site import Node
from polefuse.server.dashboard.endpoints import DashboardEndpoints
from tests.support.dashboard.browser import CHROMIUM_PATH, launch_browser
from tests.support.process_cluster import find_free_port

pytestmark = [
    pytest.mark.processes,
    pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH"),
]


def list_reachable_hosts(port, hosts):
    script = "url => fetch(url, {mode: 'no-cors'}).then(() => true, () => false)"
    with launch_browser() as browser:
        page = browser.new_page()
        page.goto(f"http://127.0.0.1:{port}/")
        return [host for host in hosts if page.evaluate(script, f"http://{host}:{port}/")]


def test_dashboard_of_an_ipv6_site_connects_only_to_its_nodes():
    nodes = [Node(0, "a", "0:0::1")]
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("the machine has no IPv6 loopback address")

    async def run_browser():
        application = web.Application()
        DashboardEndpoints(lambda: nodes).add_routes(application.router)
        runner = web.AppRunner(application)
        await runner.setup()
        try:
            await web.TCPSite(runner, "127.0.0.1", port := find_free_port()).start()
            await web.TCPSite(runner, "::1", port).start()
            return await asyncio.to_thread(list_reachable_hosts, port, ["[::1]", "localhost"])
        finally:
            await runner.cleanup()

    assert asyncio.run(run_browser()) == ["[::1]"]
