"""Rotations and revocations on real nodes, with a node, a command or a directory out of step."""

import json
import shutil

import pytest
from msgspec.structs import replace

from polefuse.admin.access_changes import change_access
from polefuse.admin.cluster_client import build_proof_header
from polefuse.admin.connection import SiteConnection
from polefuse.admin.rotation import retire_authority, rotate_authority
from polefuse.admin.site_changes import change_site
from polefuse.config import site_edits
from polefuse.config.access import create_token
from polefuse.config.site_directory import SiteDirectory
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server import key_accidents
from tests.support.server.histories import restart_nodes
from tests.support.server.key_accidents import add_token, fetch_token_statuses

cluster = key_accidents.cluster

pytestmark = pytest.mark.processes


def test_node_that_missed_a_whole_root_rotation_fetches_a_revocation(cluster):
    token = add_token(cluster, "contractor")
    cluster.kill_node("n0")
    cluster.run_command("keys", "revoke-token", "contractor")
    cluster.run_command("keys", "rotate-root")
    cluster.run_command("keys", "retire-pole-keys", "--force")
    cluster.start_node("n0")
    cluster.wait_until_ready()
    wait_until(lambda: fetch_token_statuses(cluster, "n0", token) == {401})
    assert cluster.fetch_status("n0")["credentials"]["error"] is None


def test_node_that_missed_the_retirement_of_the_authority_fetches_its_certificate(cluster):
    cluster.run_command("keys", "rotate-authority")
    refusal = cluster.run_command("keys", "rotate-authority", expected_status=2)
    assert "retire-authority" in refusal.stderr
    content = (path := cluster.path / "n0/configuration.json").read_bytes()
    cluster.run_command("keys", "retire-authority")
    cluster.run_command("keys", "rotate-root")
    cluster.run_command("keys", "retire-pole-keys", "--force")
    cluster.kill_node("n0")
    path.write_bytes(content)
    cluster.start_node("n0")
    expected = cluster.directory.load_access().revision
    wait_until(lambda: cluster.fetch_status("n0").get("access_revision") == expected)
    cluster.wait_until_ready()


def test_rotation_that_can_issue_no_key_is_refused(cluster):
    cluster.run_command("keys", "rotate-poles", "id:0")
    cluster.run_command("keys", "revoke-pole", "id:1")
    expected = cluster.directory.load_access()
    refusal = cluster.run_command("keys", "rotate-poles", "id:0", "id:2", expected_status=1)
    assert "such as [0]" in refusal.stderr
    refusal = cluster.run_command("keys", "rotate-poles", "id:1", expected_status=2)
    assert "are revoked" in refusal.stderr
    assert cluster.directory.load_access() == expected
    cluster.run_command("keys", "retire-pole-keys", "--force")
    cluster.run_command("keys", "rotate-poles")
    assert cluster.directory.load_access().key_generations[0] == 2


def test_no_command_overwrites_an_access_list_with_a_lower_revision(cluster, tmp_path):
    copy = SiteDirectory(shutil.copytree(cluster.directory.path, tmp_path / "site"))
    copy.save_access(expected := replace(copy.load_access(), revision=99))
    for arguments in (("site", "apply"), ("site", "pull"), ("keys", "add-token", "other")):
        refusal = cluster.run_command(*arguments, "--site", copy.path, expected_status=2)
        assert "has revision 99" in refusal.stderr
        assert copy.load_access() == expected
    copy.access_path.unlink()
    cluster.run_command("site", "pull", "--site", copy.path)
    assert copy.load_access() == cluster.directory.load_access()


def test_second_copy_of_the_directory_rotates_for_an_added_node_that_is_down(cluster, tmp_path):
    copy = SiteDirectory(shutil.copytree(cluster.directory.path, tmp_path / "site"))
    cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1)
    cluster.run_command("site", "pull", "--site", copy.path)
    assert not copy.get_certificate_path(cluster.site.get_node("n3")).exists()
    options = ("keys", "renew-certificates", "--site", copy.path)
    assert "n3 gets no new secrets" in cluster.run_command(*options, expected_status=1).stderr
    cluster.start_node("n3", cluster.directory.path)
    wait_until(lambda: "3" in cluster.fetch_status("n1")["workers"][0]["peer_public_keys"])
    cluster.kill_node("n3")
    cluster.run_command("keys", "rotate-root", "--site", copy.path)
    cluster.run_command("keys", "retire-pole-keys", "--force", "--site", copy.path)
    cluster.start_node("n3", cluster.directory.path)
    expected = copy.load_access().revision
    wait_until(lambda: cluster.fetch_status("n3").get("access_revision") == expected)
    assert cluster.fetch_status("n3")["credentials"]["error"] is None
    shutil.copytree(copy.path / "admin", cluster.directory.path / "admin", dirs_exist_ok=True)
    cluster.run_command("site", "pull")


def test_destroyed_node_gets_no_secret_while_it_is_being_replaced(cluster):
    def interrupt_command(message):
        if message.startswith("Revision"):
            raise InterruptedError

    cluster.wait_until_ready()
    cluster.kill_node("n2")
    connection = SiteConnection(cluster.directory, interrupt_command)
    with pytest.raises(InterruptedError):
        change_site(
            connection, site_edits.replace_node(connection.site, "n2", "n3", destroyed=True)
        )
    cluster.run_command("site", "pull")
    assert cluster.site.get_node("n2").id in cluster.site.destroyed_node_ids
    token = add_token(cluster, "later")
    cluster.run_command("keys", "rotate-root")
    assert cluster.directory.load_access().node_secrets.keys() == {0, 1, 3}
    cluster.run_command("keys", "retire-pole-keys", "--force")
    cluster.run_command("keys", "rotate-authority")
    cluster.run_command("keys", "retire-authority")
    assert cluster.directory.load_access().node_secrets.keys() == {0, 1, 3}
    # It cannot fetch the access list any more, but learns that its own is outdated.
    cluster.start_node("n2")
    wait_until(lambda: fetch_token_statuses(cluster, "n2", cluster.token) == {503})
    assert fetch_token_statuses(cluster, "n2", token) == {503}
    # With a root key, the answer shows whether the node's own list has the token.
    headers = {"Authorization": f"Bearer {token}", **build_proof_header(cluster.directory)}
    assert cluster.fetch(cluster.site.get_node("n2").get_api_url(), "/v1/site", headers)[0] == 401


def test_node_without_replicas_serves_no_token_before_a_restore(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        cluster.run_command(
            "site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1
        )
        cluster.start_node("n3")
        wait_until(lambda: fetch_token_statuses(cluster, "n3", cluster.token) == {200})
        with restart_nodes(cluster, names := list(cluster.processes)):
            for name in names:
                (tmp_path / name / "restored").touch()
        assert fetch_token_statuses(cluster, "n3", cluster.token) == {503}
        cluster.run_command("site", "restore", "--keep-credentials", "--yes")
        wait_until(lambda: fetch_token_statuses(cluster, "n3", cluster.token) == {200})


def test_restore_accepts_files_of_release_0_1_0_and_keeps_their_revocations(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    directory, (token, entry) = cluster.directory, create_token("cabinet", "subscriber")
    site, access = replace(cluster.site, id=""), directory.load_access()
    directory.save_site(site)
    directory.save_access(replace(access, tokens=(*access.tokens, entry)))
    cluster.installed_path = shutil.copytree(directory.path, tmp_path / "installed")
    with cluster:
        # That release wrote no lineage.
        directory.save_site(replace(site, revision=2, name="Renamed"))
        directory.save_access(replace(access, revision=3))
        cluster.run_command("site", "restore", "--keep-credentials", "--yes")
        for name in cluster.processes:
            assert fetch_token_statuses(cluster, name, token) == {401}
        url = cluster.site.nodes[0].get_api_url()
        assert json.loads(cluster.fetch(url, "/v1/site")[1])["name"] == "Renamed"


def test_authority_is_retired_directly_after_its_rotation(tmp_path):
    with Cluster(tmp_path, 1, 2) as cluster:
        for _ in range(3):
            rotate_authority(SiteConnection(cluster.directory, print))
            retire_authority(SiteConnection(cluster.directory, print))
            assert len(cluster.directory.load_access().authorities) == 1


def test_status_has_the_revision_that_its_node_has_confirmed(tmp_path):
    with Cluster(tmp_path, 1, 2) as cluster:
        connection = SiteConnection(cluster.directory, print)
        for index in range(5):
            tokens = (*connection.access.tokens, create_token(f"t{index}", "subscriber")[1])
            change_access(connection, replace(connection.access, tokens=tokens))
            revisions = [item.access_revision for item in connection.fetch_statuses().values()]
            assert revisions.count(connection.access.revision) >= 2
