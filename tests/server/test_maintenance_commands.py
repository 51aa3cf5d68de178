"""Rotations, surveys, limited tokens and bundle distribution on real nodes."""

import json
import socket

import pytest

from polefuse.admin.connection import SiteConnection
from polefuse.admin.rollout import roll_out_bundle
from polefuse.codec.bundle import load_bundle
from polefuse.codec.bundle_archive import pack_bundle
from polefuse.config.certificates import format_peer_name
from polefuse.config.configuration import derive_node_token
from polefuse.config.pole_file import load_pole_file
from polefuse.config.site_directory import SiteDirectory
from tests.support.process_cluster import Cluster, find_free_port, load_tls_contexts
from tests.support.server import maintenance_commands
from tests.support.server.maintenance_commands import restart_node

cluster = maintenance_commands.cluster

pytestmark = pytest.mark.processes


def test_limited_token_reads_only_its_intersections(cluster):
    options = ("--intersection", "Crossing 1")
    token = cluster.run_command("keys", "add-token", "cabinet", *options).stdout.strip()
    url, headers = cluster.get_urls()[0], {"Authorization": f"Bearer {token}"}
    (frame,) = cluster.receive_results(url, 0, 1)
    query = f"history?first_frame={frame}&last_frame={frame}"
    expected = {
        "/v1/intersections/1": 200,
        f"/v1/intersections/1/results/{frame}": 200,
        f"/v1/intersections/1/{query}": 200,
        f"/v1/intersections/0/results/{frame}": 403,
        "/v1/intersections/0/results": 403,
        f"/v1/sectors/0/{query}": 403,
        "/v1/site": 403,
        "/v1/status": 403,
    }
    assert {path: cluster.fetch(url, path, headers)[0] for path in expected} == expected
    refusal = json.loads(cluster.fetch(url, "/v1/site", headers)[1])
    assert refusal["intersection_names"] == {"1": "Crossing 1"}


def test_result_commands_accept_intersection_names(cluster, tmp_path):
    line = cluster.run_command("subscribe", "Crossing 2", "--count", 1).stdout
    frame, path = json.loads(line)["frame"], tmp_path / "results.jsonl"
    cluster.run_command("export", "Crossing 2", path, "--from", frame, "--to", frame)
    assert cluster.run_command("get", "Crossing 2", frame).stdout == path.read_text()
    assert json.loads(path.read_text())["intersection"] == json.loads(line)["intersection"] == 2
    assert (
        "unknown intersection" in cluster.run_command("get", "X", frame, expected_status=2).stderr
    )


def test_survey_moves_and_adds_poles_and_a_removed_intersection_stays_readable(cluster, tmp_path):
    url = cluster.get_urls(1)[0]
    results = cluster.receive_results(url, 3, 3)
    cluster.run_command("site", "remove-intersections", "Crossing 3")
    assert not cluster.directory.get_pole_path(15).exists()
    for frame, expected in results.items():
        assert cluster.fetch(url, f"/v1/intersections/3/results/{frame}") == (200, expected)
    assert cluster.fetch(url, "/v1/intersections/3/results")[0] == 410
    path = tmp_path / "survey.csv"
    path.write_text(
        "Name;Intersection;Lat;Lon;Heading\np0-1;crossing 0;37.9001;-122.7002;95\n"
        "New;0;37.9;-122.7;5\n"
    )
    cluster.run_command("site", "update-poles", path)
    cluster.run_command("site", "move-pole", "P0-2", "--intersection", "1", "--heading", "10")
    first, second = cluster.site.sectors[0].intersections
    assert {pole.id: pole.heading_deg for pole in first.poles} == {0: 0, 1: 95, 3: 270, 16: 5}
    assert (second.poles[-1].id, second.poles[-1].heading_deg) == (2, 10)
    assert load_pole_file(cluster.directory.get_pole_path(16)).name == "New"
    refusal = cluster.run_command("site", "move-pole", "New", "--latitude", "38", expected_status=2)
    assert "above the limit of 200 m" in refusal.stderr


def test_sector_without_intersections_keeps_its_history_and_takes_new_ones(tmp_path):
    with Cluster(tmp_path, 2, 1) as cluster:
        results = cluster.receive_results(cluster.get_urls()[0], 1, 3)
        cluster.run_command("site", "remove-intersections", "id:0", "id:1")
        restart_node(cluster, "n0")
        cluster.run_command("site", "rebalance", "--measure-s", 2)
        for url in cluster.get_urls():
            assert cluster.fetch(url, "/v1/intersections/1/results")[0] == 410
            for frame, expected in results.items():
                assert cluster.fetch_saved(url, f"/v1/intersections/1/results/{frame}") == expected
        summary = json.loads(cluster.run_command("status", "--json", expected_status=1).stdout)
        assert [item["abstaining_count"] for item in summary["sectors"]] == [0, 2]
        path, name = tmp_path / "poles.csv", cluster.site.sectors[0].name
        path.write_text(f"name,intersection,sector,lat,lon,heading\nA,B,{name},37,-122,0\n")
        cluster.run_command("site", "add-intersections", path)
        assert len(cluster.receive_results(cluster.get_urls()[0], 4, 3)) == 3


def test_rollout_completes_although_a_node_dies_during_the_command(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:

        def kill_node_after_decision(message):
            if message.startswith("Revision"):
                cluster.kill_node("n2")

        connection = SiteConnection(cluster.directory, kill_node_after_decision)
        roll_out_bundle(connection, pack_bundle("dense"), cluster.site.sectors, force=False)
        expected_hash, url = load_bundle("dense").hash, cluster.site.get_node("n0").get_api_url()
        assert cluster.directory.load_site().sectors[0].bundle_hashes[0] == expected_hash
        [result] = cluster.receive_results(url, 0, 1).values()
        assert json.loads(result)["model_hash"] == expected_hash


def test_node_that_was_down_fetches_the_bundle(cluster):
    compact, dense = (load_bundle(name).hash for name in ("compact", "dense"))
    cluster.kill_node("n2")
    cluster.run_command("site", "set-bundle", "dense", "--sector", "Zone 1")
    assert [sector.bundle_hashes for sector in cluster.site.sectors] == [(), (dense, compact)]
    restart_node(cluster, "n2")
    assert (cluster.path / f"n2/bundles/{dense}.zip").exists()
    cluster.run_command("site", "revert-bundle")
    assert [sector.bundle_hashes for sector in cluster.site.sectors] == [(), (compact, dense)]
    admin = {"Authorization": f"Bearer {cluster.directory.load_token('admin')}"}
    assert cluster.fetch(cluster.get_urls()[0], "/v1/admin/bundles", admin, "PUT", b"PK")[0] == 400


def is_peer_accepted(context, node):
    address = (node.host, node.get_peer_port(0))
    with context.wrap_socket(
        socket.create_connection(address, 10), server_hostname=format_peer_name(node.id)
    ) as connection:
        # A server refuses a client's certificate only after the client has finished its handshake.
        connection.settimeout(1)
        try:
            return bool(connection.recv(1))
        except OSError as error:
            return isinstance(error, TimeoutError)


def test_all_secrets_rotate_while_a_node_is_down_and_the_old_ones_stop_working(cluster):
    old, node = SiteDirectory(cluster.installed_path), cluster.site.nodes[1]
    old_peer = load_tls_contexts(old, cluster.site.nodes[0]).peer_client
    old_token = {"Authorization": f"Bearer {derive_node_token(old.load_root_keys()[0])}"}
    old_expiry = cluster.fetch_status("n2")["credentials"]["expires_at"]
    cluster.kill_node("n2")
    cluster.run_command("keys", "rotate-root")
    cluster.run_command("keys", "rotate-authority")
    old_peer.load_verify_locations(cluster.directory.ca_path)
    assert is_peer_accepted(old_peer, node)
    assert "n2 is down" in cluster.run_command("keys", "retire-authority", expected_status=1).stderr
    restart_node(cluster, "n2")
    assert "are silent" in cluster.run_command("keys", "retire-pole-keys", expected_status=1).stderr
    assert cluster.fetch(node.get_api_url(), "/v1/admin/configuration", old_token)[0] == 200
    cluster.run_command("keys", "retire-pole-keys", "--force")
    cluster.run_command("keys", "retire-authority")
    assert not is_peer_accepted(old_peer, node)
    assert cluster.fetch(node.get_api_url(), "/v1/admin/configuration", old_token)[0] == 401
    assert (
        load_pole_file(old.get_pole_path(0)).key
        != load_pole_file(cluster.directory.get_pole_path(0)).key
    )
    assert (
        cluster.directory.load_root_keys()[-1].hex()
        not in cluster.directory.access_path.read_text()
    )
    assert cluster.fetch_status("n2")["credentials"]["expires_at"] > old_expiry
    restart_node(cluster, "n1")
    cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1)
    cluster.start_node("n3", cluster.directory.path)
    cluster.wait_until_ready()
    cluster.run_command("site", "replace-node", "n0", "n3")
