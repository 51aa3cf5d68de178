"""A command waits only once for the status of a hung node."""

from types import SimpleNamespace

from polefuse.admin import cluster_client
from polefuse.admin.cluster_client import ClusterClient, Failure
from polefuse.config.site_directory import write_site_directory
from tests.support.sites import build_nodes, build_test_site


def test_hung_node_gets_the_full_timeout_once_in_a_period(tmp_path, monkeypatch):
    def send_request(node, path, body_type, timeout_s):
        clock.now_s += timeout_s
        timeouts_s.append(timeout_s)
        return Failure("timed out")

    site, clock, timeouts_s = build_test_site(1, 1, build_nodes(3)), SimpleNamespace(now_s=0), []
    client = ClusterClient(write_site_directory(tmp_path, site), "admin")
    monkeypatch.setattr(client, "_send_request", send_request)
    monkeypatch.setattr(cluster_client, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    for delay_s in (0, 0, 0, 10):
        clock.now_s += delay_s
        client.fetch_statuses(site.nodes[:1])
    assert timeouts_s == [2, 0.3, 0.3, 2]
