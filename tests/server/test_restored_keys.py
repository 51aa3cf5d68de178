"""Changes of keys that return after a restore has given them up."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from polefuse.config.pole_edits import record_removals, remove_poles
from polefuse.config.revisions import seal_revision
from tests.support.process_cluster import Cluster
from tests.support.server.histories import NAMES
from tests.support.server.lost_changes import create_copies, install_copies, replace_directory


@pytest.mark.processes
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
        restored_revision = cluster.directory.load_access().revision
        replace_directory(cluster, "site", "site-later")
        expected_key_ids = cluster.directory.load_access().root_key_ids
        with contextlib.suppress(AssertionError):
            cluster.run_command("site", "pull")
        assert cluster.fetch_status("n0")["access_revision"] == restored_revision
        refusal = cluster.run_command("keys", "revoke-pole", "id:1", expected_status=2).stderr
        assert "with changes of keys" in refusal
        cluster.run_command("site", "restore", "--yes")
        access = cluster.directory.load_access()
        assert cluster.fetch_status("n0")["access_revision"] == access.revision
        assert access.root_key_ids == expected_key_ids


@pytest.mark.processes
def test_revocation_writes_no_pole_file_from_a_given_up_site_file(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        cluster.run_command("keys", "add-token", "cabinet")
        expected = {path: path.read_bytes() for path in (tmp_path / "site/poles").iterdir()}
        given_up = record_removals(cluster.site, remove_poles(cluster.site, {0}))
        cluster.directory.save_site(seal_revision(given_up, cluster.site))
        cluster.run_command("keys", "revoke-token", "cabinet")
        assert {path: path.read_bytes() for path in (tmp_path / "site/poles").iterdir()} == expected
        assert cluster.directory.load_access().revision == 3


@pytest.mark.processes
def test_second_restore_adopts_the_keys_beside_a_given_up_site_file(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        create_copies(cluster)
        cluster.run_command("site", "set-budget", 0, 5)
        cluster.run_command("keys", "rotate-poles")
        expected = cluster.directory.load_access().key_generations
        shutil.copytree(cluster.directory.path, tmp_path / "site-later")
        install_copies(cluster, (*NAMES, "site"))
        cluster.run_command("site", "restore", "--yes")
        restored = cluster.site
        replace_directory(cluster, "site", "site-later")
        refusal = cluster.run_command("site", "restore", "--yes", expected_status=2).stderr
        assert f"set revision = {restored.revision}" in refusal
        given_up = cluster.directory.load_site()
        cluster.directory.save_site(replace(given_up, revision=restored.revision))
        refusal = cluster.run_command("site", "pull", expected_status=2).stderr
        assert "run `polefuse site restore`" in refusal
        cluster.run_command("site", "restore", "--yes")
        access = cluster.directory.load_access()
        assert cluster.fetch_status("n0")["access_revision"] == access.revision
        assert (access.key_generations, cluster.site.sectors) == (expected, restored.sectors)
