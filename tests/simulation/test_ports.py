import sys

import pytest

from polefuse.errors import InputError
from polefuse.simulation.real import ports
from tests.support import process_cluster as cluster


@pytest.mark.parametrize(
    ("ephemeral_range", "expected_limit"), [("10500\t32767\n", 10_500), ("1024\t65535\n", 32_768)]
)
def test_ports_lie_below_the_ephemeral_range_if_possible(
    tmp_path, monkeypatch, ephemeral_range, expected_limit
):
    path = tmp_path / "ip_local_port_range"
    path.write_text(ephemeral_range)
    monkeypatch.setattr(ports, "_EPHEMERAL_RANGE_PATH", path)
    for _ in range(20):
        with ports.reserve_ports(32) as first_port:
            assert 10_000 <= first_port <= expected_limit - 32


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux keeps the ports reserved")
def test_find_free_port_skips_reserved_ports(monkeypatch):
    with ports.reserve_ports(2 * cluster.PORTS_PER_NODE) as first_port:
        monkeypatch.setattr(ports, "_list_first_ports", lambda _: [first_port])
        with pytest.raises(InputError, match="found no"):
            cluster.find_free_port()


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux keeps the ports reserved")
def test_find_free_port_reserves_its_ports_before_a_node_listens(monkeypatch):
    port = cluster.find_free_port()
    monkeypatch.setattr(ports, "_list_first_ports", lambda _: [port])
    with pytest.raises(InputError, match="found no"), ports.reserve_ports(1):
        pass
