import socket
import ssl

import pytest
from msgspec.structs import replace

from polefuse.config.site import Node
from polefuse.errors import InputError
from polefuse.server.network.sockets import get_listen_host
from tests.support.process_cluster import START_TIMEOUT_S, Cluster, wait_until

HEALTH_REQUEST = b"GET /healthz HTTP/1.0\r\n\r\n"


def test_plain_http_is_never_exposed_beyond_loopback():
    assert get_listen_host(Node(0, "a", "127.0.0.1"), None) == "127.0.0.1"
    assert get_listen_host(Node(0, "a", "192.0.2.1"), None) == "0.0.0.0"
    expected = "::" if socket.has_dualstack_ipv6() else "0.0.0.0"
    assert get_listen_host(Node(0, "a", "server.test"), None) == expected
    with pytest.raises(InputError, match="without TLS"):
        get_listen_host(Node(0, "a", "localhost"), "0.0.0.0")


@pytest.mark.processes
def test_node_with_a_host_name_serves_only_tls_and_stops_on_sigterm(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    node = replace(cluster.site.nodes[2], host="server.test")
    cluster.directory.save_site(replace(cluster.site, nodes=(*cluster.site.nodes[:2], node)))
    cluster.directory.create_node_secrets(node)
    tls = ssl.create_default_context(cafile=cluster.directory.ca_path)
    tls.verify_flags |= ssl.VERIFY_X509_STRICT
    cluster.start_node("n2", extra_options=["--listen", "127.0.0.1"])

    def connect():
        return socket.create_connection(("127.0.0.1", node.port), timeout=30)

    try:
        with wait_until(connect, START_TIMEOUT_S) as plain:
            plain.sendall(HEALTH_REQUEST)
            assert not plain.recv(100).startswith(b"HTTP")
        with tls.wrap_socket(connect(), server_hostname=node.host) as encrypted:
            encrypted.sendall(HEALTH_REQUEST)
            assert encrypted.recv(100).startswith(b"HTTP/1.0 200")
        cluster.processes["n2"].terminate()
        assert cluster.processes["n2"].wait(30) == 0
    finally:
        cluster.kill_node("n2")
