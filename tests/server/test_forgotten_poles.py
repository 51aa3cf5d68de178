"""Poles that a restore has forgotten, and whose IDs are assigned again."""

import shutil

import pytest

from polefuse.admin.connection import SiteConnection
from polefuse.config.access import derive_valid_keys, select_root_keys
from polefuse.config.pole_file import load_pole_file
from tests.support.process_cluster import Cluster
from tests.support.server.forgotten_poles import add_pole
from tests.support.server.histories import NAMES
from tests.support.server.lost_changes import (
    create_copies,
    replace_directory,
    replace_machines,
    restore_site,
)


@pytest.mark.processes
@pytest.mark.parametrize(
    ("name", "has_later_access"), [("added", True), ("forgotten", True), ("forgotten", False)]
)
def test_new_pole_inherits_no_revocation_of_a_forgotten_pole(
    tmp_path, monkeypatch, name, has_later_access
):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        create_copies(cluster)
        pole_id = add_pole(cluster, "forgotten")
        revoked_key = load_pole_file(cluster.directory.get_pole_path(pole_id)).key
        cluster.run_command("keys", "revoke-pole", f"id:{pole_id}")
        assert ": revoked" in cluster.run_command("keys", "list").stdout
        replace_machines(cluster, monkeypatch, NAMES)
        if has_later_access:
            shutil.copy(tmp_path / "site-copy/site.toml", cluster.directory.site_path)
            restore_site(cluster)
        else:
            replace_directory(cluster, "site", "site-copy")
            restore_site(cluster, "--new-credentials")
        assert add_pole(cluster, name) == pole_id
        assert f"pole {pole_id}: revoked" not in cluster.run_command("keys", "list").stdout
        key = load_pole_file(cluster.directory.get_pole_path(pole_id)).key
        access = SiteConnection(cluster.directory, print).enforced_access
        root_keys = select_root_keys(cluster.directory.load_root_keys(), access)
        salts = cluster.site.key_salts
        assert derive_valid_keys(root_keys, access, salts)[pole_id] == [key] != [revoked_key]
