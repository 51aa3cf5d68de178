"""Poles that a restore has forgotten, and whose IDs are assigned again."""

import pytest

from polefuse.admin.administrator import Administrator
from polefuse.config.access import derive_valid_keys
from polefuse.config.pole_file import load_pole_file
from tests.support.process_cluster import Cluster
from tests.support.server.forgotten_poles import add_pole
from tests.support.server.histories import NAMES
from tests.support.server.lost_changes import create_copies, install_copies


@pytest.mark.processes
@pytest.mark.parametrize("name", ["added", "forgotten"])
def test_new_pole_inherits_no_revocation_of_a_forgotten_pole(tmp_path, name):
    with Cluster(tmp_path, 1, 1) as cluster:
        create_copies(cluster)
        pole_id = add_pole(cluster, "forgotten")
        revoked_key = load_pole_file(cluster.directory.get_pole_path(pole_id)).key
        cluster.run_command("keys", "revoke-pole", f"id:{pole_id}")
        assert ": revoked" in cluster.run_command("keys", "list").stdout
        install_copies(cluster, (*NAMES, "site"))
        cluster.run_command("site", "restore", "--yes")
        assert add_pole(cluster, name) == pole_id
        assert f"pole {pole_id}: revoked" not in cluster.run_command("keys", "list").stdout
        key = load_pole_file(cluster.directory.get_pole_path(pole_id)).key
        access = Administrator(cluster.directory, print).enforced_access
        root_keys, salts = cluster.directory.load_root_keys(), cluster.site.key_salts
        assert derive_valid_keys(root_keys, access, salts)[pole_id] == [key] != [revoked_key]
