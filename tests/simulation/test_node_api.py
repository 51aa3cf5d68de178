import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer

import pytest

from polefuse.config.site_directory import write_site_directory
from polefuse.simulation.real.node_api import NodeApi
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.simulated_site import build_unaddressed_site

pytestmark = pytest.mark.wall_clock

OFFSET_S = -0.4


class SkewedHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(200)
        self.send_header("Date", self.date_time_string(time.time() + OFFSET_S))
        self.end_headers()


@pytest.fixture
def api(tmp_path):
    site = build_unaddressed_site(parse_scenario({"site": {"intersections": 1}})).complete
    return NodeApi(write_site_directory(tmp_path, site))


def test_connection_is_reused_until_the_node_closes_it(api):
    sockets = []

    class KeepAliveHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            sockets.append(self.connection)
            self.send_response_only(204)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), KeepAliveHandler) as server:
        url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        api.fetch_status(url)
        api.fetch_status(url)
        sockets[0].shutdown(socket.SHUT_RDWR)
        api.fetch_status(url)
        server.shutdown()
    assert [item is sockets[0] for item in sockets] == [True, True, False]


def test_clock_offset_is_resolved_below_one_second(api):
    with HTTPServer(("127.0.0.1", 0), SkewedHandler) as server:
        url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        offset_ns = api.measure_clock_offset_ns(url)
        server.shutdown()
        assert offset_ns / 1e9 == pytest.approx(OFFSET_S, abs=0.1)
        assert api.measure_clock_offset_ns(url) is None
