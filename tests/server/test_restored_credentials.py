"""A restore cannot know of later revocations, so the operator chooses its credentials."""

import contextlib
import http.client
import shutil
import time

import pytest
from msgspec.structs import replace

from polefuse.admin import restore
from polefuse.admin.cluster_client import ClusterClient
from polefuse.admin.connection import SiteConnection
from polefuse.admin.restore_credentials import describe_credentials
from polefuse.admin.site_status import fetch_site_summary
from polefuse.config.access import (
    AccessList,
    derive_valid_keys,
    format_time,
    list_removed_key_holders,
)
from polefuse.config.certificates import is_issued_by, load_certificate
from polefuse.config.pole_file import load_pole_file
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from polefuse.server.network.credentials import InstalledCredentials
from tests.support.https_cluster import HttpsCluster
from tests.support.process_cluster import find_free_port, wait_until
from tests.support.server import lost_changes
from tests.support.server.configuration_rounds import SITE
from tests.support.server.histories import NAMES
from tests.support.server.interrupted_commands import Interruption
from tests.support.server.key_accidents import add_token, fetch_token_statuses
from tests.support.server.lost_changes import (
    create_copies,
    install_copies,
    replace_machines,
    restore_site,
)

cluster = lost_changes.cluster


def load_pole_keys(directory):
    return {load_pole_file(path).key for path in (directory.path / "poles").iterdir()}


def fetch_node_credentials(cluster, name):
    """Return what the node derives from its installed files and the access list in use."""
    node = cluster.site.get_node(name)
    access = SiteConnection(cluster.directory, print).enforced_access
    installed = InstalledCredentials(SiteDirectory(cluster.installed_path), node)
    credentials = installed.select_credentials(access)
    keys = derive_valid_keys(credentials.secrets.root_keys, access, cluster.site.key_salts)
    return credentials, {key for items in keys.values() for key in items}


def list_token_statuses(cluster, token):
    return set().union(*(fetch_token_statuses(cluster, name, token) for name in NAMES))


@pytest.mark.processes
def test_restore_needs_a_choice_and_new_credentials_end_every_earlier_one(cluster, monkeypatch):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    tokens = [cluster.directory.load_token("admin"), cluster.token, add_token(cluster, "cabinet")]
    cluster.run_command("site", "add-node", "stolen", f"127.0.0.1:{find_free_port()}")
    changed_at = cluster.directory.load_access().changed_at
    create_copies(cluster)
    retired_keys = load_pole_keys(cluster.directory)
    for arguments in ("revoke-token cabinet", "rotate-poles", "retire-pole-keys --force"):
        cluster.run_command("keys", *arguments.split())
    retired_keys |= load_pole_keys(cluster.directory)
    replace_machines(cluster, monkeypatch)

    for options in ((), ("--yes",)):
        message = cluster.run_command("site", "restore", *options, expected_status=2).stderr
        assert f"last changed at {format_time(changed_at)}" in message
        assert "token 'cabinet': subscriber" in message and "n0, n1, n2, stolen" in message
        assert "--keep-credentials" in message and "--new-credentials" in message
        assert list_token_statuses(cluster, tokens[2]) == {503}
    assert not cluster.site.generation

    assert "These nodes took no part: stolen" in restore_site(cluster, "--new-credentials")
    for token in tokens:
        assert list_token_statuses(cluster, token) == {401}
    for frame, expected in results.items():
        path = f"/v1/intersections/0/results/{frame}"
        assert cluster.fetch(cluster.get_urls()[0], path) == (200, expected)
    old_certificate = load_certificate((cluster.installed_path / "nodes/n0/node.pem").read_text())
    for name in NAMES:
        credentials, valid_keys = fetch_node_credentials(cluster, name)
        assert valid_keys == load_pole_keys(cluster.directory)
        assert valid_keys.isdisjoint(retired_keys)
        assert credentials.authorities_pem == cluster.directory.ca_path.read_text()
        assert is_issued_by(load_certificate(credentials.secrets.pem), credentials.authorities_pem)
        assert not is_issued_by(old_certificate, credentials.authorities_pem)
    assert cluster.directory.load_access().node_secrets.keys() == {0, 1, 2}
    assert not cluster.directory.pending_restore_path.exists()
    assert cluster.directory.get_token_path("admin").stat().st_mode & 0o777 == 0o600
    cluster.run_command("keys", "revoke-pole", "id:0")


@pytest.mark.processes
def test_kept_credentials_are_the_newest_that_any_machine_knows(cluster):
    kept_token, revoked_token = add_token(cluster, "kept"), add_token(cluster, "revoked")
    create_copies(cluster)
    retired_keys = load_pole_keys(cluster.directory)
    for arguments in ("revoke-token revoked", "rotate-poles", "retire-pole-keys --force"):
        cluster.run_command("keys", *arguments.split())
    installed_keys = load_pole_keys(cluster.directory)
    install_copies(cluster, (*NAMES, "site"))
    message = restore_site(cluster)
    assert "token 'kept'" in message and "token 'revoked'" not in message
    assert list_token_statuses(cluster, kept_token) == {200}
    assert list_token_statuses(cluster, revoked_token) == {401}
    assert fetch_node_credentials(cluster, "n0")[1] == installed_keys != retired_keys


@pytest.mark.processes
def test_revoked_admin_token_restores_nothing_where_the_hosts_know_of_its_revocation(cluster):
    create_copies(cluster)
    token = cluster.run_command("keys", "add-token", "alice", "--admin").stdout
    cluster.directory.get_token_path("admin").write_text(token)
    cluster.run_command("keys", "revoke-token", "admin")
    install_copies(cluster, (*NAMES, "site"))
    assert "HTTP 401" in restore_site(cluster, "--new-credentials", expected_status=1)
    cluster.directory.get_token_path("admin").write_text(token)
    restore_site(cluster)


@pytest.mark.processes
def test_repeated_rotation_readmits_the_installed_keys(cluster, monkeypatch):
    create_copies(cluster)
    cluster.run_command("keys", "rotate-poles")
    installed_keys = load_pole_keys(cluster.directory)
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    cluster.run_command("keys", "rotate-poles")
    assert installed_keys < fetch_node_credentials(cluster, "n0")[1]


@pytest.mark.processes
@pytest.mark.parametrize("step", ["first node", "directory", "sectors"])
def test_interrupted_restore_with_new_credentials_can_be_repeated(cluster, monkeypatch, step):
    def interrupt(*_):
        raise Interruption

    def send_to_first_node(client, node, request, send=ClusterClient.send_restore):
        return send(client, node, request) if node.id == 0 else interrupt()

    results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    old_token = cluster.token
    create_copies(cluster)
    replace_machines(cluster, monkeypatch)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(Interruption):
        if step == "first node":
            patch.setattr(ClusterClient, "send_restore", send_to_first_node)
        elif step == "directory":
            patch.setattr(restore, "save_directory", interrupt)
        else:
            patch.setattr(restore.SiteRestore, "_resume_sectors", interrupt)
        restore.SiteRestore(cluster.directory, print).restore_site(replaces_credentials=True)
    restore_site(cluster, "--new-credentials" if step == "first node" else "--keep-credentials")
    assert list_token_statuses(cluster, old_token) == {401}
    assert fetch_node_credentials(cluster, "n2")[1] == load_pole_keys(cluster.directory)
    for frame, expected in results.items():
        path = f"/v1/intersections/0/results/{frame}"
        assert {cluster.fetch(url, path) for url in cluster.get_urls()} == {(200, expected)}


@pytest.mark.processes
def test_read_only_directory_stops_only_a_restore_with_new_credentials(cluster, monkeypatch):
    def refuse_write(*_):
        raise PermissionError(13, "Permission denied")

    create_copies(cluster)
    install_copies(cluster, NAMES)
    monkeypatch.setattr("polefuse.config.files.tempfile.mkstemp", lambda **_: refuse_write())
    with pytest.raises(InputError, match="nothing was changed"):
        restore.SiteRestore(cluster.directory, print).restore_site(replaces_credentials=True)
    restore.SiteRestore(cluster.directory, print).restore_site(replaces_credentials=False)
    cluster.wait_until_ready()


def test_list_of_an_earlier_release_has_no_invented_time():
    def describe_time(access):
        return next(describe_credentials(SITE, access))

    assert format_time(SITE.created_at) in describe_time(AccessList())
    assert "an unknown time" in describe_time(AccessList(revision=2))


@pytest.mark.processes
def test_token_expires_and_its_stream_ends(cluster):
    valid_s = 6
    arguments = ("keys", "add-token", "guest", "--valid-days")
    assert "above 0" in cluster.run_command(*arguments, "nan", expected_status=2).stderr
    token = cluster.run_command(*arguments, valid_s / 86400).stdout.strip()
    expiry_s = cluster.directory.load_access().tokens[-1].expires_at.timestamp()
    url, headers = cluster.get_urls()[0], {"Authorization": f"Bearer {token}"}
    assert b"polefuse_token_expiry_timestamp_seconds 1" in cluster.fetch(url, "/metrics")[1]
    with cluster.open_request(url, "/v1/intersections/0/results", headers) as response:
        assert response.status == 200
        with contextlib.suppress(ConnectionError, http.client.IncompleteRead):
            response.read()
    assert time.time() > expiry_s - 0.1
    wait_until(lambda: list_token_statuses(cluster, token) == {401}, 5)
    assert list_token_statuses(cluster, cluster.token) == {200}
    assert "valid until" in cluster.run_command("keys", "list").stdout
    token = cluster.run_command("keys", "add-token", "alice", "--admin", "--valid-days", 1).stdout
    cluster.directory.get_token_path("admin").write_text(token)
    refusal = cluster.run_command("keys", "revoke-token", "admin", expected_status=2).stderr
    assert "the last admin token that never expires" in refusal
    assert any("1 token(s) expire" in note for note in fetch_site_summary(cluster.directory).notes)


@pytest.mark.processes
def test_status_reports_the_root_key_of_a_removed_node_until_it_is_retired(cluster):
    def is_reported():
        summary = fetch_site_summary(cluster.directory)
        return any("IDs [3] may hold a valid root key" in note for note in summary.notes)

    cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}")
    assert not is_reported()
    assert "keys rotate-root" in cluster.run_command("site", "remove-node", "n3").stderr
    for arguments in (
        "renew-certificates",
        "rotate-poles",
        "retire-pole-keys --force",
        "rotate-root",
    ):
        cluster.run_command("keys", *arguments.split())
        assert is_reported()
    cluster.run_command("keys", "retire-pole-keys", "--force")
    assert not is_reported()


def test_node_that_is_removed_after_a_rotation_holds_the_new_root_key():
    site = replace(SITE, removed_node_ids=(7, 8), destroyed_node_ids=(4,))
    access = AccessList(root_key_ids=("new",), excluded_node_ids={"new": (7,), "retired": ()})
    assert list_removed_key_holders(site, access) == [4, 8]


def test_node_that_missed_new_credentials_serves_no_old_token_once_it_reaches_a_peer(tmp_path):
    with HttpsCluster(tmp_path) as cluster:
        old_path, url = (
            shutil.copytree(cluster.directory.path, tmp_path / "old"),
            cluster.get_urls()[2],
        )
        frame = min(cluster.receive_results(url, 0, 35))
        path, headers = (
            f"/v1/intersections/0/results/{frame}",
            {"Authorization": f"Bearer {cluster.token}"},
        )

        def fetch_old_status():
            with cluster.open_request(url, path, headers, site_path=old_path) as response:
                return response.status

        cluster.kill_node("n2")
        restore_site(cluster, "--new-credentials", "--without", "n2")
        cluster.start_node("n2", old_path)
        # A peer that takes over a second to connect counts as unreachable until the next poll.
        wait_until(lambda: "peer_authority_unknown" in (tmp_path / "n2.log").read_text())
        wait_until(lambda: fetch_old_status() == 503)
        cluster.receive_results(cluster.get_urls()[0], 0, 40)  # Another poll has ended by now.
        assert fetch_old_status() == 503
