"""Changes of keys that return after a restore has given them up."""

import contextlib
import shutil

import pytest

from tests.known_issues.marks import mark_known_issue
from tests.server.cluster import Cluster
from tests.server.test_histories import NAMES
from tests.server.test_lost_changes import create_copies, install_copies, replace_directory


@pytest.mark.processes
@mark_known_issue("a later access list is adopted as a whole, to keep its revocations")
def test_pull_repeats_no_rotation_that_a_restore_gave_up(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        create_copies(cluster)
        cluster.run_command("keys", "rotate-root")
        cluster.run_command("keys", "retire-pole-keys", "--force")
        shutil.copytree(cluster.directory.path, tmp_path / "site-later")
        install_copies(cluster, (*NAMES, "site"))
        cluster.run_command("site", "restore", "--yes")
        replace_directory(cluster, "site", "site-later")
        with contextlib.suppress(AssertionError):
            cluster.run_command("site", "pull")
        assert cluster.fetch_status("n0")["access_revision"] == 1
