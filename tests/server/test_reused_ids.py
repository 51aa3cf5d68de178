"""IDs of which neither a backup nor the restored site directory has a record."""

import pytest
from msgspec.structs import replace

from polefuse.config.pole_edits import assign_key_salts, remove_poles, replace_poles
from polefuse.config.pole_file import load_pole_file
from polefuse.config.site_directory import write_site_directory
from polefuse.server.admin.directory_updates import save_configuration
from tests.config.sites import build_nodes, build_test_site
from tests.server.cluster import Cluster
from tests.server.test_given_up_epochs import write_intersection_table
from tests.server.test_histories import NAMES
from tests.server.test_lost_changes import create_copies, install_copies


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
        lost_replacement_key = replace_key()
        monkeypatch.setenv("CACHE_DIRECTORY", str(tmp_path / "new-cache"))
        install_copies(cluster, (*NAMES, "site"))
        cluster.run_command("site", "restore", "--yes")
        assert add_intersection("Oak", 0.02) != lost_keys
        assert replace_key() != lost_replacement_key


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
