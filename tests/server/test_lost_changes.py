"""Commands on real nodes whose data directories lack decided changes."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient
from polefuse.admin.histories import HistoryOperator
from polefuse.config.pole_edits import record_removals, remove_poles
from polefuse.config.revisions import seal_revision
from polefuse.config.site import Site
from polefuse.config.site_edits import add_node
from polefuse.config.site_file import parse_site
from tests.support.process_cluster import find_free_port, wait_until
from tests.support.server import lost_changes
from tests.support.server.histories import NAMES
from tests.support.server.key_accidents import add_token, fetch_token_statuses
from tests.support.server.lost_changes import (
    create_copies,
    install_copies,
    replace_directory,
    replace_machines,
    restore_site,
    unmount_volumes,
)

cluster = lost_changes.cluster


def omit_revision(document):
    fields = {"generation": ""} if isinstance(document, Site) else {}
    return replace(document, revision=1, lineage=(), **fields)


@pytest.mark.processes
@pytest.mark.parametrize("change", [("keys", "rotate-root"), ("site", "set-bundle", "dense")])
def test_restore_on_new_machines_abandons_a_later_change(cluster, monkeypatch, change):
    token, initial_site = add_token(cluster, "cabinet"), cluster.site
    create_copies(cluster)
    cluster.run_command(*change)
    replace_machines(cluster, monkeypatch)
    cluster.run_command("site", "pull")
    if revokes_first := change[0] == "keys":
        cluster.run_command("keys", "revoke-token", "cabinet")
    restore_site(cluster)
    assert fetch_token_statuses(cluster, "n0", token) == {401 if revokes_first else 200}
    cluster.kill_node("n2")
    cluster.run_command("keys", "add-pole", "id:0")
    cluster.run_command("site", "pull")
    assert omit_revision(cluster.site) == initial_site
    assert cluster.directory.load_access().root_key_ids == ()


@pytest.mark.processes
def test_restore_keeps_the_later_changes_that_the_hosts_know(cluster):
    create_copies(cluster)
    for change in (("site", "set-bundle", "dense"), ("keys", "rotate-root")):
        cluster.run_command(*change)
    expected = cluster.site
    install_copies(cluster, (*NAMES, "site"))
    restore_site(cluster, "--new-credentials")
    assert omit_revision(cluster.site) == omit_revision(expected)
    assert len(cluster.receive_results(cluster.get_urls()[0], 0, 10)) == 10


@pytest.mark.processes
def test_restore_keeps_and_saves_a_lost_revocation(cluster):
    token = add_token(cluster, "cabinet")
    create_copies(cluster)
    cluster.run_command("keys", "revoke-token", "cabinet")
    expected = cluster.directory.load_access()
    install_copies(cluster, (*NAMES, "site"))
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    assert fetch_token_statuses(cluster, "n0", token) == {401}
    assert omit_revision(cluster.directory.load_access()) == omit_revision(expected)


@pytest.mark.processes
@pytest.mark.parametrize("change_count", [0, 2])
def test_no_revocation_is_saved_only_below_the_mount_points(cluster, change_count):
    for index in range(change_count):
        cluster.run_command("site", "set-budget", 0, 5 + index)
    with unmount_volumes(cluster):
        for arguments in (("keys", "revoke-pole", "id:1"), ("site", "remove-poles", "id:1")):
            refusal = cluster.run_command(*arguments, expected_status=1).stderr
            assert "nothing was changed; mount the data volumes" in refusal
        cluster.run_command("site", "pull")
        assert cluster.site.revision == 1 + change_count
    cluster.run_command("keys", "revoke-pole", "id:1")


@pytest.mark.processes
def test_pull_tells_an_early_directory_that_the_site_is_bootstrapped(cluster):
    replace_directory(cluster, "site", "installed")
    assert cluster.directory.get_bootstrap_path(0).exists()
    cluster.run_command("site", "pull")
    with unmount_volumes(cluster):
        cluster.run_command("keys", "revoke-pole", "id:1", expected_status=1)


@pytest.mark.processes
def test_node_added_below_the_mount_points_blocks_no_other_directory(cluster):
    shutil.copytree(cluster.directory.path, cluster.path / "site-copy")
    with unmount_volumes(cluster):
        cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}")
    replace_directory(cluster, "site", "site-copy")
    cluster.run_command("site", "pull")
    cluster.run_command("keys", "revoke-pole", "id:1")


@pytest.mark.processes
def test_no_command_sends_the_revisions_that_a_restore_abandoned(cluster, monkeypatch):
    create_copies(cluster)
    for arguments in (("site", "remove-poles", "id:0"), ("keys", "rotate-root")):
        cluster.run_command(*arguments)
    abandoned = cluster.site
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    expected, status = cluster.site, cluster.fetch_status("n0")
    expected_files = {path: path.read_bytes() for path in cluster.path.glob("site/poles/*")}
    replace_directory(cluster, "site", "site-volume")
    for arguments in (("keys", "list"), ("keys", "revoke-pole", "id:1"), ("site", "apply")):
        refusal = cluster.run_command(*arguments, expected_status=2).stderr
        assert "access.json has revision 2, which a restore has abandoned" in refusal
    access_path = cluster.directory.access_path.rename(cluster.path / "access.json")
    for arguments in (("site", "apply", "--force"), ("keys", "rotate-poles")):
        refusal = cluster.run_command(*arguments, expected_status=2).stderr
        assert "site.toml has revision 2, which a restore has abandoned" in refusal
    access_path.rename(cluster.directory.access_path)
    assert "access-abandoned-2.json" in cluster.run_command("site", "pull").stderr
    assert parse_site((cluster.path / "site/site-abandoned-2.toml").read_text()) == abandoned
    assert cluster.site == expected
    assert {path: path.read_bytes() for path in cluster.path.glob("site/poles/*")} == expected_files
    checksums = {cluster.fetch_status(name)["configuration_checksum"] for name in NAMES}
    assert checksums == {status["configuration_checksum"]}


@pytest.mark.processes
def test_revocation_writes_no_pole_file_from_a_later_site_file(cluster):
    cluster.run_command("keys", "add-token", "cabinet")
    expected = {path: path.read_bytes() for path in cluster.path.glob("site/poles/*")}
    later = record_removals(cluster.site, remove_poles(cluster.site, {0}))
    cluster.directory.save_site(seal_revision(later, cluster.site))
    cluster.run_command("keys", "revoke-token", "cabinet")
    assert {path: path.read_bytes() for path in cluster.path.glob("site/poles/*")} == expected
    assert cluster.directory.load_access().revision == 3


@pytest.mark.processes
@pytest.mark.parametrize("command", [("pull",), ("set-budget", 0, 5)], ids=lambda item: item[0])
def test_pulled_directory_restores_a_later_bundle(cluster, monkeypatch, command):
    create_copies(cluster)
    cluster.run_command("site", "set-bundle", "dense")
    replace_directory(cluster, "site", "site-copy")
    cluster.run_command("site", *command)
    replace_machines(cluster, monkeypatch, NAMES)
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    assert len(cluster.receive_results(cluster.get_urls()[0], 0, 10)) == 10


@pytest.mark.processes
def test_pull_keeps_the_revisions_that_only_the_site_file_has(cluster, monkeypatch):
    create_copies(cluster)
    cluster.run_command("site", "remove-poles", "id:0")
    cluster.run_command("site", "set-budget", 0, 5)
    expected = cluster.site
    replace_machines(cluster, monkeypatch, NAMES)
    cluster.directory.save_site(edited := replace(expected, name="Edited"))
    assert "has revision 3" in cluster.run_command("site", "pull", expected_status=2).stderr
    assert cluster.site == edited
    cluster.directory.save_site(expected)
    for arguments in (("pull",), ("set-budget", 0, 6)):
        assert "has revision 3" in cluster.run_command("site", *arguments, expected_status=2).stderr
        assert cluster.site == expected
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    revision = cluster.fetch_status("n0")["sectors"][0]["state"]["replica"]["revision"]
    assert (omit_revision(cluster.site), cluster.site.revision) == (
        omit_revision(expected),
        revision,
    )
    assert not cluster.directory.get_pole_path(0).exists()


@pytest.mark.processes
def test_later_site_file_allows_only_revocations_before_the_restore(cluster, monkeypatch):
    token = add_token(cluster, "cabinet")
    create_copies(cluster)
    cluster.run_command("site", "remove-poles", "id:0")
    cluster.run_command("keys", "add-pole", "id:1")
    replace_machines(cluster, monkeypatch, NAMES)
    for arguments in (
        ("site", "pull"),
        ("site", "apply", "--yes"),
        ("keys", "rotate-poles"),
        ("keys", "rotate-root"),
        ("keys", "renew-certificates"),
        ("keys", "add-pole", "id:0"),
    ):
        assert "has revision 2" in cluster.run_command(*arguments, expected_status=2).stderr
        statuses = ClusterClient(cluster.directory, "admin").fetch_statuses(cluster.site.nodes)
        assert {(item.site_revision, item.access_revision) for item in statuses.values()} == {
            (1, 2)
        }
    cluster.run_command("keys", "revoke-token", "cabinet")
    cluster.run_command("keys", "revoke-pole", "id:1")
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    assert fetch_token_statuses(cluster, "n0", token) == {401}
    cluster.run_command("keys", "rotate-root")


@pytest.mark.processes
def test_added_node_carries_no_other_change_below_the_mount_points(cluster):
    with unmount_volumes(cluster):
        target = add_node(cluster.site, "n3", "127.0.0.1", find_free_port(), 1, "")
        cluster.directory.save_site(replace(target, retention_days=target.retention_days + 1))
        refusal = cluster.run_command("site", "apply", expected_status=1).stderr
        assert "nothing was changed; mount the data volumes" in refusal


@pytest.mark.processes
def test_pull_below_the_mount_points_blocks_no_later_revocation(cluster):
    with unmount_volumes(cluster):
        cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}")
        cluster.run_command("site", "pull")
    cluster.run_command("site", "pull")
    cluster.run_command("keys", "revoke-pole", "id:1")


@pytest.mark.processes
def test_restore_awaits_no_history_that_was_deleted(cluster):
    cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1)
    cluster.start_node("n3", cluster.directory.path)
    cluster.wait_until_ready()
    cluster.receive_results(cluster.get_urls()[0], 0, 30)
    cluster.run_command("site", "drain-node", "n2")
    wait_until(lambda: not cluster.fetch_status("n2")["sectors"])
    cluster.receive_results(cluster.get_urls()[0], 0, 20)
    assert cluster.fetch_status("n2")["stored_histories"]
    shutil.rmtree(cluster.path / "n2/sector-0")
    wait_until(lambda: not cluster.fetch_status("n2")["stored_histories"], 10)
    # A command that has read the earlier status does not keep waiting for that node.
    operator = HistoryOperator(cluster.directory, cluster.site, cluster.site.sectors)
    fetch_holders = operator._fetch_holders
    operator._fetch_holders = lambda statuses: {0: fetch_holders(statuses)[0] | {2}}
    assert 2 not in operator.fetch_members()[0]


@pytest.mark.processes
def test_name_with_another_id_in_a_later_site_file_is_ambiguous(cluster, monkeypatch):
    create_copies(cluster)
    names = {"P0-0": "P0-1", "Crossing 0": "Crossing 1"}
    names |= {new: old for old, new in names.items()}
    path = cluster.directory.site_path
    path.write_text('"'.join(names.get(part, part) for part in path.read_text().split('"')))
    cluster.run_command("site", "apply")
    cluster.run_command("site", "set-budget", 0, 5)
    replace_machines(cluster, monkeypatch, NAMES)
    for arguments in (("revoke-pole", "P0-0"), ("add-token", "a", "--intersection", "Crossing 0")):
        assert "is id:1 in" in cluster.run_command("keys", *arguments, expected_status=2).stderr
    for name in ("id:1", "P0-2"):
        cluster.run_command("keys", "revoke-pole", name)
    assert cluster.directory.load_access().revoked_poles == {1, 2}


@pytest.mark.processes
def test_diverged_site_file_with_the_running_revision_needs_force(cluster):
    diverged = cluster.site  # The restores of versions up to 0.2.0 skipped no revisions.
    for budget in (5, 6):
        sectors = (replace(diverged.sectors[0], budget_mbit_s=budget),)
        diverged = seal_revision(replace(diverged, sectors=sectors), diverged)
    for budget in (7, 8):
        cluster.run_command("site", "set-budget", 0, budget)
    assert cluster.site.revision == diverged.revision
    cluster.directory.save_site(diverged)
    for arguments in (("apply",), ("set-budget", 0, 9)):
        assert "another branch" in cluster.run_command("site", *arguments, expected_status=2).stderr
    cluster.run_command("site", "apply", "--force")
    assert (cluster.site.revision, cluster.site.sectors[0].budget_mbit_s) == (4, 6)


@pytest.mark.processes
@pytest.mark.parametrize("change_count", [1, 3])
def test_restore_adopts_an_epoch_that_is_later_than_the_site(cluster, monkeypatch, change_count):
    early_path = shutil.copytree(cluster.directory.path, cluster.path / "site-early")
    contents = {name: (cluster.path / name / "configuration.json").read_bytes() for name in NAMES}
    cluster.run_command("site", "remove-intersections", "id:1")
    for index in range(1, change_count):
        cluster.run_command("site", "set-budget", 0, 5 + index)
    expected_sectors = cluster.site.sectors
    create_copies(cluster)
    # A backup copies the configuration before the sectors.
    for name, content in contents.items():
        (cluster.path / f"{name}-copy/configuration.json").write_bytes(content)
    replace_directory(cluster, "site", early_path.name)
    replace_machines(cluster, monkeypatch, NAMES)
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    replica = cluster.fetch_status("n0")["sectors"][0]["state"]["replica"]
    assert replica["revision"] == cluster.site.revision
    assert cluster.site.sectors == expected_sectors
    assert len(cluster.receive_results(cluster.get_urls()[0], 0, 10)) == 10
