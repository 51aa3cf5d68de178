"""IDs of which neither a backup nor the restored site directory has a record."""

import pytest

from tests.known_issues.marks import mark_known_issue
from tests.server.cluster import Cluster
from tests.server.test_given_up_epochs import write_intersection_table
from tests.server.test_histories import NAMES
from tests.server.test_lost_changes import create_copies, install_copies


@pytest.mark.processes
@mark_known_issue("a new pole's key depends only on the root key and on the next free ID")
def test_pole_added_after_a_restore_gets_no_lost_pole_s_key(tmp_path, monkeypatch):
    def add_intersection(name, offset_deg):
        table = write_intersection_table(cluster, name, offset_deg)
        cluster.run_command("site", "add-intersections", table)
        return cluster.directory.load_pole_keys([cluster.site.get_intersection(name).poles[0].id])

    with Cluster(tmp_path, 1, 1) as cluster:
        create_copies(cluster)
        lost_keys = add_intersection("Elm", 0.01)
        monkeypatch.setenv("CACHE_DIRECTORY", str(tmp_path / "new-cache"))
        install_copies(cluster, (*NAMES, "site"))
        cluster.run_command("site", "restore", "--yes")
        assert add_intersection("Oak", 0.02) != lost_keys
