"""IDs of which neither a backup nor the restored site directory has a record."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse.admin.directory_updates import save_configuration
from polefuse.config.access import AccessList, ApiToken, exclude_intersections
from polefuse.config.pole_edits import assign_key_salts, remove_poles, replace_poles
from polefuse.config.pole_file import load_pole_file
from polefuse.config.site_directory import write_site_directory
from tests.support.process_cluster import Cluster, wait_until
from tests.support.server.histories import NAMES
from tests.support.server.intersection_tables import write_intersection_table
from tests.support.server.lost_changes import create_copies, install_copies, replace_machines
from tests.support.sites import build_nodes, build_test_site


@pytest.mark.processes
def test_pole_added_after_a_restore_gets_no_lost_pole_s_key(tmp_path, monkeypatch):
    def add_intersection(name, offset_deg):
        table = write_intersection_table(cluster, name, offset_deg)
        cluster.run_command("site", "add-intersections", table)
        return cluster.directory.load_pole_keys([cluster.site.get_intersection(name).poles[0].id])

    def replace_key():
        cluster.run_command("keys", "add-pole", "id:0")
        return load_pole_file(cluster.directory.get_pole_path(0)).key

    with Cluster(tmp_path, 1, 1) as cluster:
        create_copies(cluster)
        lost_keys = add_intersection("Elm", 0.01)
        lost_id = cluster.site.get_intersection("Elm").id
        lost_replacement_key = replace_key()
        monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path / "new-host"))
        install_copies(cluster, (*NAMES, "site"))
        cluster.run_command("site", "restore", "--keep-credentials", "--yes")
        assert add_intersection("Oak", 0.02) != lost_keys
        assert cluster.site.get_intersection("Oak").id != lost_id
        assert replace_key() != lost_replacement_key


def test_token_that_loses_its_last_intersection_is_removed():
    scopes = [(), (1,), (1, 2), (2,)]
    tokens = tuple(ApiToken(str(scope), "subscriber", str(scope), scope) for scope in scopes)
    remaining = exclude_intersections(AccessList(tokens), {2}).tokens
    assert remaining == (*tokens[:2], replace(tokens[2], intersections=(1,)))


@pytest.mark.processes
@pytest.mark.parametrize("is_second_restore", [False, True])
def test_limited_token_reads_no_intersection_that_reuses_its_id(
    tmp_path, monkeypatch, is_second_restore
):
    def add_intersection(name, offset_deg, former_id=""):
        table = write_intersection_table(cluster, name, offset_deg, former_id)
        message = cluster.run_command("site", "add-intersections", table).stderr
        return cluster.site.get_intersection(name).id, message

    def add_token(name, intersection_id):
        arguments = ("keys", "add-token", name, "--intersection", f"id:{intersection_id}")
        return cluster.run_command(*arguments).stdout.strip()

    def fetch_status(token, intersection_id):
        path = f"/v1/intersections/{intersection_id}/results"
        headers = {"Authorization": f"Bearer {token}"}
        with cluster.open_request(cluster.get_urls()[0], path, headers) as response:
            return response.status

    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        create_copies(cluster)
        reused_id, _ = add_intersection("Elm", 0.01)
        lost_token, kept_token = add_token("elm", reused_id), add_token("first", 0)
        later_access = cluster.directory.load_access()
        replace_machines(cluster, monkeypatch)
        if not is_second_restore:
            cluster.directory.save_access(later_access)
        cluster.run_command("site", "restore", "--keep-credentials", "--yes")
        added_id, message = add_intersection("Oak", 0.02, reused_id)
        assert added_id == reused_id
        if is_second_restore:  # It takes nothing from an access list of the abandoned branch.
            position = ("--latitude", (oak := cluster.site.get_intersection("Oak")).latitude)
            position += ("--longitude", oak.longitude)
            cluster.run_command("site", "move-pole", "id:0", "--intersection", "Oak", *position)
            cluster.run_command("site", "remove-poles", *(pole.name for pole in oak.poles))
            cluster.directory.save_access(later_access)
            message = cluster.run_command("site", "restore", "--keep-credentials", "--yes").stderr
            assert "access-abandoned-3.json" in message and "token 'first'" not in message
        else:
            assert "Token 'elm'" in message and "Token 'first'" not in message
        wait_until(lambda: fetch_status(kept_token, 0) == (401 if is_second_restore else 200))
        wait_until(lambda: fetch_status(lost_token, reused_id) == 401)


def test_key_file_follows_the_added_pole_and_not_its_id_or_later_surveys(tmp_path):
    site = build_test_site(1, 1, build_nodes(3))
    restored, pole = remove_poles(site, {1}), site.get_pole("id:1")
    directory = write_site_directory(tmp_path, restored)

    def write_key(current, target):
        save_configuration(directory, assign_key_salts(current, target), directory.load_access())
        return load_pole_file(directory.get_pole_path(pole.id)).key

    moved = replace_poles(site, [replace(pole, latitude=pole.latitude + 1e-5)])
    key = write_key(restored, site)
    assert write_key(directory.load_site(), moved) == key
    assert write_key(restored, moved) != key
    assert write_key(restored, site) == key
