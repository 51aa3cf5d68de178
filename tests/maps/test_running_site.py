"""The map on real nodes: commands, the API, a node that was down, and a restore."""

import contextlib
import http.client
import json
import os
import shutil
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from polefuse.config.site_file import parse_site
from polefuse.maps.documents import get_map_path
from tests.support.maps import (
    build_feature,
    build_rectangle,
    build_south_approach,
    format_collection,
)
from tests.support.process_cluster import Cluster, wait_until
from tests.support.sites import build_intersection

pytestmark = pytest.mark.processes


def format_map(names):
    """Return a map with an approach for each of names, which is by intersection ID."""
    approaches = (build_south_approach(build_intersection(key), name=names[key]) for key in names)
    return format_collection([feature for features in approaches for feature in features])


def set_map(cluster, names, *options, expected_status=0):
    (path := cluster.path / "map.geojson").write_text(format_map(names), encoding="utf-8-sig")
    return cluster.run_command("map", "set", path, *options, expected_status=expected_status)


def parse_names(content):
    properties = [feature["properties"] for feature in json.loads(content)["features"]]
    return {item["intersection"]: item["name"] for item in properties if "name" in item}


def get_names(cluster, *arguments):
    return parse_names(cluster.run_command("map", "get", *arguments).stdout)


def put_map(cluster, key, text, role="admin", query="", **headers):
    headers["Authorization"] = f"Bearer {cluster.directory.load_token(role)}"
    url, path = cluster.site.nodes[0].get_api_url(), f"/v1/intersections/{key}/map{query}"
    status, body = cluster.fetch(url, path, headers, "PUT", text.encode())
    return status, json.loads(body)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("map"), 2, 1) as cluster:
        yield cluster


def test_commands_replace_only_the_intersections_of_the_file(cluster):
    set_map(cluster, {0: "a", 1: "b", 2: "=Straße"}, "--replace-all", "--yes")
    set_map(cluster, {1: "c"})
    revision = cluster.site.revision
    set_map(cluster, {1: "c"})
    assert "feature 1" in set_map(cluster, {0: "x" * 201, 1: "d"}, expected_status=2).stderr
    assert cluster.site.revision == revision
    assert get_names(cluster) == {0: "a", 1: "c", 2: "=Straße"}
    assert get_names(cluster, "Crossing 1") == {1: "c"}
    cluster.run_command("map", "clear", "Crossing 0", "--yes")
    assert get_names(cluster) == {1: "c", 2: "=Straße"}
    set_map(cluster, {}, "--replace-all", "--yes")
    assert get_names(cluster) == {} and not cluster.site.map_hashes


def test_saving_needs_an_admin_token_a_valid_map_and_the_current_tag(cluster):
    set_map(cluster, {0: "a", 1: "b"}, "--replace-all", "--yes")
    document = json.loads(cluster.fetch(cluster.get_urls()[1], "/v1/intersections/0/map")[1])
    assert document["polefuse"]["latitude"] == build_intersection(0).latitude
    condition, text = {"If-Match": f'"{document["polefuse"]["tag"]}"'}, format_map({0: "c"})
    assert put_map(cluster, 0, text, "subscriber")[0] == 403
    status, body = put_map(cluster, 1, text)
    assert status == 400 and "belongs to intersection 0" in body["error"]
    status, body = put_map(cluster, 0, text, **condition)
    assert (status, body["site_revision"]) == (200, cluster.site.revision + 1)
    assert put_map(cluster, 0, text, **condition) == (200, body)
    assert put_map(cluster, 0, format_map({0: "d"}), **condition)[0] == 412
    assert get_names(cluster) == {0: "c", 1: "b"}
    cluster.run_command("site", "pull")
    assert get_map_path(cluster.directory.path, cluster.site.map_hashes[0][1]).exists()


def test_exported_file_replaces_no_later_save(cluster, tmp_path):
    def save_edit(old_name, new_name, *options, expected_status=0):
        path.write_text(path.read_text().replace(f'"{old_name}"', f'"{new_name}"'))
        return cluster.run_command("map", "set", path, *options, expected_status=expected_status)

    set_map(cluster, {0: "a", 1: "b"}, "--replace-all", "--yes")
    cluster.run_command("map", "get", "--output", path := tmp_path / "export.geojson")
    assert put_map(cluster, 1, format_map({1: "later"}))[0] == 200
    assert "[1] keep their later maps" in save_edit("a", "c").stderr
    save_edit("c", "d")  # The file's own save is no conflict.
    assert "intersections [1] have changed" in save_edit("b", "e", expected_status=2).stderr
    assert get_names(cluster) == {0: "d", 1: "later"}
    save_edit("e", "f", "--force")
    assert get_names(cluster) == {0: "d", 1: "f"}
    assert b"polefuse_base" not in cluster.fetch_saved(cluster.get_urls()[0], "/v1/map")


@pytest.mark.parametrize("case", ["reverted", "empty at export"])
def test_exported_file_replaces_no_save_that_its_tags_do_not_show(cluster, tmp_path, case):
    set_map(cluster, {0: "a", 1: "b"} if case == "reverted" else {1: "b"}, "--replace-all", "--yes")
    cluster.run_command("map", "get", "--output", path := tmp_path / "export.geojson")
    if case == "reverted":
        path.write_text(path.read_text().replace('"a"', '"c"'))
        cluster.run_command("map", "set", path)
    else:
        features = [
            json.loads(text)["features"] for text in (path.read_text(), format_map({0: "c"}))
        ]
        path.write_text(format_collection([*features[0], *features[1]]))
    assert put_map(cluster, 0, format_map({0: "a"}))[0] == 200
    path.write_text(path.read_text().replace('"b"', '"d"'))
    cluster.run_command("map", "set", path, expected_status=0 if case == "reverted" else 2)
    assert get_names(cluster)[0] == "a"


def test_removals_are_named_and_need_a_confirmation(cluster, tmp_path):
    centre, path = build_intersection(0), tmp_path / "map.geojson"
    approach = build_south_approach(centre, phase=4, priority_strategy=2)
    zone = build_feature("detector", build_rectangle(1, -25, 4, -18), centre, detector=7)
    assert put_map(cluster, 0, full_text := format_collection([*approach, zone]))[0] == 200
    for text, options, expected in (
        (format_collection([]), ("--intersection", 0), "the files have no features"),
        (format_collection(approach), (), "loses: the last vehicle zone of phase 4, detector 7\n"),
        (format_map({0: "a"}), (), "priority_strategy 2 of approach"),
        (format_map({1: "a"}), ("--replace-all",), "Intersection 0 (Crossing 0) loses"),
    ):
        path.write_text(text)
        assert (
            expected in cluster.run_command("map", "set", path, *options, expected_status=2).stderr
        )
    assert put_map(cluster, 0, format_collection(approach), query="?keep_phases=true")[0] == 409
    assert len(json.loads(cluster.run_command("map", "get", 0).stdout)["features"]) == 3
    assert put_map(cluster, 0, full_text, query="?keep_phases=true")[0] == 200


def test_site_commands_name_the_map_and_the_edits_that_they_discard(cluster):
    set_map(cluster, {0: "a"}, "--replace-all", "--yes")
    assert put_map(cluster, 0, format_map({0: "later"}))[0] == 200
    message = cluster.run_command("site", "apply", "--force", expected_status=2).stderr
    assert "Intersections [0] get the maps of an earlier site file" in message
    assert "edits" not in cluster.run_command("site", "pull").stderr
    for index, command in enumerate([("site", "pull"), ("map", "clear", 1, "--yes")]):
        cluster.directory.save_site(edited := replace(cluster.site, retention_days=77.0 + index))
        assert put_map(cluster, 0, format_map({0: f"later {index}"}))[0] == 200
        assert f"retention_days = {77.0 + index}" in cluster.run_command(*command).stderr
        copies = cluster.directory.path.glob("site-edited-*.toml")
        assert edited in [parse_site(path.read_text()) for path in copies]
    assert get_names(cluster) == {0: "later 1"}


def list_save_inputs(worker_pid):
    """Return the pipe from which each of the worker's saving processes reads."""
    names = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_child = f"\nPPid:\t{worker_pid}\n" in (path / "status").read_text()
            if is_child and b"map_request" in (path / "cmdline").read_bytes():
                names.append((path / "fd/0").readlink())
    return names


def test_request_of_a_disconnected_client_is_not_saved(cluster):
    set_map(cluster, {0: "a", 1: "b"}, "--replace-all", "--yes")
    # While the other voters are paused, no request can reach its proposal.
    pids = [cluster.fetch_status(name)["workers"][0]["pid"] for name in ("n1", "n2")]
    node = cluster.site.nodes[0]
    worker_pid = cluster.fetch_status("n0")["workers"][0]["pid"]

    headers = {"Authorization": f"Bearer {cluster.directory.load_token('admin')}"}
    with contextlib.ExitStack() as stack:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        connection = http.client.HTTPConnection(node.host, node.port)
        connection.request("PUT", "/v1/intersections/0/map", format_map({0: "abandoned"}), headers)
        [input_name] = wait_until(lambda: list_save_inputs(worker_pid))
        connection.close()
        descriptors = Path(f"/proc/{worker_pid}/fd")
        wait_until(lambda: input_name not in map(Path.readlink, descriptors.iterdir()))
    cluster.wait_until_ready()
    assert put_map(cluster, 1, format_map({1: "c"}))[0] == 200
    assert not list_save_inputs(worker_pid)
    assert get_names(cluster) == {0: "a", 1: "c"}


def test_limited_token_reads_only_its_intersections(cluster):
    set_map(cluster, {0: "a", 1: "b", 2: "c"})
    token = cluster.run_command("keys", "add-token", "one", "--intersection", "1").stdout.strip()
    headers, url = {"Authorization": f"Bearer {token}"}, cluster.get_urls()[0]
    assert parse_names(cluster.fetch(url, "/v1/map", headers)[1]) == {1: "b"}
    assert cluster.fetch(url, "/v1/intersections/1/map", headers)[0] == 200
    assert cluster.fetch(url, "/v1/intersections/0/map", headers)[0] == 403
    assert cluster.fetch(url, f"/v1/admin/maps/{cluster.site.map_hashes[0][1]}", headers)[0] == 403


def test_node_fetches_a_missed_map_and_replaces_a_damaged_one(cluster):
    cluster.kill_node("n2")
    set_map(cluster, {3: "missed"}, "--replace-all", "--yes")
    cluster.start_node("n2")
    path = get_map_path(cluster.path / "n2", cluster.site.map_hashes[0][1])
    shutil.rmtree(cluster.directory.path / "maps")
    wait_until(path.exists)
    cluster.wait_until_ready()
    path.write_bytes(path.read_bytes().replace(b"missed", b"broken"))
    url = cluster.site.get_node("n2").get_api_url()
    assert parse_names(cluster.fetch_saved(url, "/v1/map")) == {3: "missed"}
    shard = json.loads(cluster.fetch(url, "/v1/intersections/3")[1])["sector"]
    assert parse_names(cluster.fetch_saved(url, f"/v1/map?shard={shard}")) == {3: "missed"}
    assert parse_names(cluster.fetch_saved(url, f"/v1/map?shard={1 - shard}")) == {}
    assert cluster.fetch(url, "/v1/map?shard=x")[0] == 400


@pytest.mark.parametrize("is_changed_later", [False, True])
def test_restore_has_the_map_of_the_backups_or_of_a_later_site_directory(
    tmp_path, monkeypatch, is_changed_later
):
    monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path / "hosts"))
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        assert put_map(cluster, 0, format_map({0: "saved"}))[0] == 200
        for name in (names := list(cluster.processes)):
            options = "--data", tmp_path / name, "--output", tmp_path / f"{name}.backup"
            cluster.run_command("backup", *options)
        if is_changed_later:
            set_map(cluster, {0: "later"})
        for name in names:
            cluster.kill_node(name)
            (tmp_path / name).rename(tmp_path / f"{name}.lost")
            (tmp_path / f"{name}.backup").rename(tmp_path / name)
        shutil.rmtree(tmp_path / "hosts")
        for name in names:
            cluster.start_node(name)
        cluster.wait_until_ready("/healthz")
        cluster.run_command("site", "restore", "--yes", "--keep-credentials")
        assert get_names(cluster) == {0: "later" if is_changed_later else "saved"}
