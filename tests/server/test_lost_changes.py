"""Commands on real nodes whose data directories lack decided changes."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient
from polefuse.admin.histories import HistoryOperator
from polefuse.admin.lost_changes import describe_missing_input
from polefuse.config.access import compute_key_id
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_restored_revision, seal_revision
from polefuse.config.site_directory import write_site_directory
from polefuse.config.site_edits import add_node
from tests.support.process_cluster import find_free_port, wait_until
from tests.support.server import lost_changes
from tests.support.server.histories import NAMES
from tests.support.server.key_accidents import add_token, fetch_token_statuses
from tests.support.server.lost_changes import (
    create_copies,
    install_copies,
    replace_directory,
    unmount_volumes,
)
from tests.support.sites import build_nodes, build_test_site

cluster = lost_changes.cluster


@pytest.mark.processes
@pytest.mark.parametrize(
    ("change", "revokes_first"),
    [
        (("keys", "rotate-root"), False),
        (("site", "set-bundle", "dense"), False),
        (("keys", "rotate-root"), True),
    ],
)
def test_restore_gives_up_a_lost_change_whose_files_are_lost(cluster, change, revokes_first):
    token, initial_site = add_token(cluster, "cabinet"), cluster.site
    create_copies(cluster)
    cluster.run_command(*change)
    install_copies(cluster, (*NAMES, "site"))
    cluster.run_command("site", "pull")
    if revokes_first:
        assert "is given up" in cluster.run_command("keys", "revoke-token", "cabinet").stderr
    message = cluster.run_command("site", "restore", "--yes").stderr
    assert revokes_first or "is given up" in message
    assert fetch_token_statuses(cluster, "n0", token) == {401 if revokes_first else 200}
    cluster.kill_node("n2")
    cluster.run_command("keys", "add-pole", "id:0")
    cluster.run_command("site", "pull")
    assert cluster.site == seal_restored_revision(initial_site, cluster.site.revision)
    assert cluster.directory.load_access().root_key_ids == ()


@pytest.mark.processes
def test_restore_keeps_and_saves_a_lost_revocation(cluster):
    token = add_token(cluster, "cabinet")
    create_copies(cluster)
    cluster.run_command("keys", "revoke-token", "cabinet")
    expected = cluster.directory.load_access()
    install_copies(cluster, (*NAMES, "site"))
    cluster.run_command("site", "restore", "--yes")
    assert fetch_token_statuses(cluster, "n0", token) == {401}
    assert cluster.directory.load_access() == seal_restored_revision(
        expected, cluster.site.revision
    )


@pytest.mark.processes
@pytest.mark.parametrize("change_count", [0, 2])
def test_no_revocation_is_saved_only_below_the_mount_points(cluster, change_count):
    for index in range(change_count):
        cluster.run_command("site", "set-budget", 0, 5 + index)
    with unmount_volumes(cluster):
        for arguments in (("keys", "revoke-pole", "id:1"), ("site", "remove-poles", "id:1")):
            refusal = cluster.run_command(*arguments, expected_status=1).stderr
            assert "nothing was changed; mount the data volumes" in refusal
        cluster.run_command("site", "pull", expected_status=1 if change_count else 0)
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
def test_no_command_sends_the_revisions_that_a_restore_gave_up(cluster):
    create_copies(cluster)
    for budget in (5, 6):
        cluster.run_command("site", "set-budget", 0, budget)
    shutil.copytree(cluster.directory.path, cluster.path / "site-later")
    install_copies(cluster, (*NAMES, "site"))
    cluster.run_command("site", "restore", "--yes")
    expected = cluster.site
    replace_directory(cluster, "site", "site-later")
    cluster.run_command("keys", "list")
    assert cluster.fetch_status("n0")["site_revision"] == expected.revision
    refusal = cluster.run_command("site", "pull", expected_status=2).stderr
    assert f"set revision = {expected.revision}" in refusal
    cluster.directory.save_site(replace(cluster.site, revision=expected.revision))
    cluster.run_command("site", "pull")
    assert {cluster.fetch_status(name)["site_revision"] for name in NAMES} == {expected.revision}
    assert cluster.site == expected


@pytest.mark.processes
@pytest.mark.parametrize("command", [("pull",), ("set-budget", 0, 5)], ids=lambda item: item[0])
def test_pulled_directory_restores_a_later_bundle(cluster, command):
    create_copies(cluster)
    cluster.run_command("site", "set-bundle", "dense")
    replace_directory(cluster, "site", "site-copy")
    cluster.run_command("site", *command)
    install_copies(cluster, NAMES)
    cluster.run_command("site", "restore", "--yes")
    assert len(cluster.receive_results(cluster.get_urls()[0], 0, 10)) == 10


@pytest.mark.processes
def test_pull_keeps_the_revisions_that_only_the_site_file_has(cluster):
    create_copies(cluster)
    cluster.run_command("site", "remove-poles", "id:0")
    cluster.run_command("site", "set-budget", 0, 5)
    expected = cluster.site
    install_copies(cluster, NAMES)
    cluster.directory.save_site(edited := replace(expected, name="Edited"))
    assert "has revision 3" in cluster.run_command("site", "pull", expected_status=2).stderr
    assert cluster.site == edited
    cluster.directory.save_site(expected)
    for arguments in (("pull",), ("set-budget", 0, 6)):
        assert "has revision 3" in cluster.run_command("site", *arguments, expected_status=2).stderr
        assert cluster.site == expected
    cluster.run_command("site", "restore", "--yes")
    revision = cluster.fetch_status("n0")["sectors"][0]["state"]["replica"]["revision"]
    assert cluster.site == seal_restored_revision(expected, revision)
    assert not cluster.directory.get_pole_path(0).exists()


@pytest.mark.processes
def test_later_site_file_allows_only_revocations_before_the_restore(cluster):
    token = add_token(cluster, "cabinet")
    create_copies(cluster)
    cluster.run_command("site", "remove-poles", "id:0")
    cluster.run_command("keys", "add-pole", "id:1")
    install_copies(cluster, NAMES)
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
    cluster.run_command("site", "restore", "--yes")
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


def test_each_file_that_the_site_needs_after_a_change_is_an_input_of_it(tmp_path):
    directory = write_site_directory(tmp_path / "site", build_test_site(1, 1, build_nodes(3, 1)))
    directory.get_bootstrap_path(0).unlink()
    old_directory = type(directory)(shutil.copytree(directory.path, tmp_path / "copy"))
    base = Configuration(directory.load_site(), directory.load_access())
    site, access = base.site, base.access
    directory.mark_new_sectors([1], "checksum")
    sectors = (*site.sectors, replace(site.sectors[0], id=1))
    successors = {
        "root key": replace(access, root_key_ids=(compute_key_id(directory.add_root_key()),)),
        "authority": replace(access, authorities=(directory.add_authority(),)),
        "sector 1": replace(site, sectors=sectors, lineage=("checksum",)),
        "bundle": replace(site, sectors=(replace(site.sectors[0], bundle_hashes=("a",)),)),
    }
    for expected, document in successors.items():
        successor = replace(
            base, **{"site" if type(document) is type(site) else "access": document}
        )
        assert describe_missing_input(directory, base, lambda _: True, successor) is None
        assert expected in describe_missing_input(old_directory, base, lambda _: False, successor)


@pytest.mark.processes
def test_name_with_another_id_in_a_later_site_file_is_ambiguous(cluster):
    create_copies(cluster)
    names = {"P0-0": "P0-1", "Crossing 0": "Crossing 1"}
    names |= {new: old for old, new in names.items()}
    path = cluster.directory.site_path
    path.write_text('"'.join(names.get(part, part) for part in path.read_text().split('"')))
    cluster.run_command("site", "apply")
    cluster.run_command("site", "set-budget", 0, 5)
    install_copies(cluster, NAMES)
    for arguments in (("revoke-pole", "P0-0"), ("add-token", "a", "--intersection", "Crossing 0")):
        assert "is id:1 in" in cluster.run_command("keys", *arguments, expected_status=2).stderr
    for name in ("id:1", "P0-2"):
        cluster.run_command("keys", "revoke-pole", name)
    assert cluster.directory.load_access().revoked_poles == {1, 2}


@pytest.mark.processes
def test_given_up_site_file_with_the_running_revision_needs_force(cluster):
    given_up = cluster.site  # The restores of versions up to 0.2.0 skipped no revisions.
    for budget in (5, 6):
        sectors = (replace(given_up.sectors[0], budget_mbit_s=budget),)
        given_up = seal_revision(replace(given_up, sectors=sectors), given_up)
    for budget in (7, 8):
        cluster.run_command("site", "set-budget", 0, budget)
    assert cluster.site.revision == given_up.revision
    cluster.directory.save_site(given_up)
    for arguments in (("apply",), ("set-budget", 0, 9)):
        assert "another line" in cluster.run_command("site", *arguments, expected_status=2).stderr
    cluster.run_command("site", "apply", "--force")
    assert (cluster.site.revision, cluster.site.sectors[0].budget_mbit_s) == (4, 6)


@pytest.mark.processes
@pytest.mark.parametrize("change_count", [1, 3])
def test_restore_replaces_an_epoch_that_is_later_than_the_site(cluster, monkeypatch, change_count):
    early_path = shutil.copytree(cluster.directory.path, cluster.path / "site-early")
    contents = {name: (cluster.path / name / "configuration.json").read_bytes() for name in NAMES}
    cluster.run_command("site", "remove-intersections", "id:1")
    for index in range(1, change_count):
        cluster.run_command("site", "set-budget", 0, 5 + index)
    create_copies(cluster)
    # A backup copies the configuration before the sectors.
    for name, content in contents.items():
        (cluster.path / f"{name}-copy/configuration.json").write_bytes(content)
    replace_directory(cluster, "site", early_path.name)
    monkeypatch.setenv("CACHE_DIRECTORY", str(cluster.path / "new-cache"))
    install_copies(cluster, NAMES)
    cluster.run_command("site", "restore", "--yes")
    replica = cluster.fetch_status("n0")["sectors"][0]["state"]["replica"]
    assert replica["revision"] == cluster.site.revision
    assert len(cluster.receive_results(cluster.get_urls()[0], 1, 10)) == 10
