"""Accidents with the data directories of real nodes never change a delivered result."""

import itertools
import json
import shutil

import pytest

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.histories import bootstrap_site
from polefuse.config.configuration import KEY_PROOF_HEADER
from tests.support.process_cluster import read_events, wait_until
from tests.support.server import histories
from tests.support.server.histories import NAMES, restart_nodes

cluster = histories.cluster

pytestmark = pytest.mark.processes


def reread_statuses(cluster, results, names=NAMES):
    """Return the HTTP statuses of rereading results, none of which may differ."""
    statuses = set()
    for name in names:
        for frame, expected in results.items():
            url = cluster.site.get_node(name).get_api_url()
            status, body = cluster.fetch(url, f"/v1/intersections/0/results/{frame}")
            assert status != 200 or body == expected
            statuses.add(status)
    return statuses


def wait_for_problem(cluster, text):
    wait_until(lambda: text in cluster.run_command("status", expected_status=1).stdout)


def test_unmounted_volumes_start_no_second_history(cluster):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    assert "already bootstrapped" in cluster.run_command("site", "bootstrap").stderr
    with restart_nodes(cluster):
        for name in NAMES:
            (cluster.path / name).rename(cluster.path / f"{name}-volume")
    refusal = cluster.run_command("site", "bootstrap", expected_status=1).stderr
    assert "mount the data volumes" in refusal
    refusal = cluster.run_command(
        "site", "restore", "--keep-credentials", "--yes", expected_status=1
    ).stderr
    assert "no node has a copy" in refusal
    wait_for_problem(cluster, "the data directory is empty")
    assert reread_statuses(cluster, results) == {503}
    for name in NAMES:
        with restart_nodes(cluster, [name]):
            shutil.rmtree(cluster.path / name)
            (cluster.path / f"{name}-volume").rename(cluster.path / name)
        cluster.wait_until_ready()
        results |= cluster.receive_results(cluster.get_urls()[0], 0, 25)
        assert reread_statuses(cluster, results) <= {200, 503}
    wait_until(lambda: reread_statuses(cluster, results) == {200})


def test_second_bootstrap_from_a_stale_site_directory_rewrites_no_result(cluster, monkeypatch):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 3)
    with restart_nodes(cluster):
        for name in NAMES:
            shutil.rmtree(cluster.path / name)
    cluster.directory.mark_new_sectors(range(2))
    with pytest.raises(ClusterError, match="this machine has served the sector"):
        bootstrap_site(cluster.directory, timeout_s=3)
    assert reread_statuses(cluster, results) == {503}
    with restart_nodes(cluster):  # New machines remember nothing.
        monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(cluster.path / "new-host"))
    cluster.directory.mark_new_sectors(range(2))
    cluster.run_command("site", "bootstrap")
    url, path = cluster.get_urls()[0], "/v1/intersections/0/results"
    last_frame = max(cluster.receive_results(url, 0, 40))
    assert reread_statuses(cluster, results) == {404}
    with cluster.open_request(url, f"{path}?until={last_frame}", {"Last-Event-ID": "0"}) as replay:
        frames = [int(event["id"]) for event in read_events(replay) if "id" in event]
    assert max(results) < frames[0] <= last_frame - 40
    assert frames == list(range(frames[0], last_frame + 1))


def test_site_whose_data_is_lost_starts_anew_with_lost_results(cluster):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 3)
    with restart_nodes(cluster):
        for name in NAMES:
            shutil.rmtree(cluster.path / name)
    cluster.run_command("site", "restore", "--keep-credentials", "--without-data", "--yes")
    wait_until(lambda: reread_statuses(cluster, results) == {410})
    assert cluster.receive_results(cluster.get_urls()[0], 0, 1)


@pytest.mark.parametrize("uses_backup_command", [True, False])
def test_restore_loses_later_results_and_keeps_revocations(cluster, uses_backup_command):
    early_results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    tokens = [
        cluster.run_command("keys", "add-token", *arguments).stdout.strip()
        for arguments in (["cabinet"], ["alice", "--admin"])
    ]
    installed_path = shutil.copytree(cluster.directory.path, cluster.path / "installed")
    last_backed_up_frame = max(early_results)
    for name in NAMES:
        data_path, backup_path = cluster.path / name, cluster.path / f"{name}-backup"
        if uses_backup_command:
            [last_backed_up_frame] = cluster.receive_results(cluster.get_urls()[0], 0, 1)
            cluster.run_command("backup", "--data", data_path, "--output", backup_path)
        else:
            shutil.copytree(data_path, backup_path)
    cluster.run_command("keys", "revoke-token", "cabinet")
    cluster.run_command("keys", "revoke-token", "alice")
    late_results = cluster.receive_results(cluster.get_urls()[0], 0, 10)

    def fetch_with_tokens(tokens):
        path = f"/v1/intersections/0/results/{min(early_results)}"
        paths = (path, "/v1/site", "/v1/status", "/metrics", "/v1/intersections/0")
        return {
            cluster.fetch(url, item, {"Authorization": f"Bearer {token}"})[0]
            for url in cluster.get_urls()
            for item in paths
            for token in tokens
        }

    with restart_nodes(cluster, site_path=installed_path):
        for name in NAMES:
            shutil.rmtree(cluster.path / name)
            shutil.copytree(cluster.path / f"{name}-backup", cluster.path / name)
    wait_for_problem(cluster, "the data directory is a copy")
    refusal = cluster.run_command("site", "restore", "--keep-credentials", expected_status=2)
    assert "--yes" in refusal.stderr
    assert reread_statuses(cluster, late_results) == {503}
    assert fetch_with_tokens([*tokens, cluster.token]) == {503}
    url, headers = cluster.get_urls()[0], {"Authorization": f"Bearer {tokens[1]}"}
    assert cluster.fetch(url, "/v1/admin/configuration", headers)[0] == 503
    for name in ("configuration", "proposal", "permits", "restore", "bundles"):
        for proof in ({}, {KEY_PROOF_HEADER: "0" * 64}):
            assert cluster.fetch(url, f"/v1/admin/{name}", headers | proof, "PUT", b"{}")[0] == 503

    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    assert fetch_with_tokens(tokens) == {401}
    assert reread_statuses(cluster, early_results) == {200}
    assert reread_statuses(cluster, late_results) == {410}
    url, path = cluster.get_urls()[0], "/v1/intersections/0/results"
    assert cluster.receive_results(url, 0, 1)
    next_frame = json.loads(cluster.fetch(url, f"{path}/{min(late_results)}")[1])["next_frame"]
    assert next_frame > max(late_results)
    assert cluster.fetch(url, f"{path}/{next_frame}")[0] == 200

    def export_frames(first_frame, last_frame):
        output_path = cluster.path / f"{first_frame}-{last_frame}.jsonl"
        arguments = (0, output_path, "--from", first_frame, "--to", last_frame)
        message = cluster.run_command("export", *arguments).stderr
        return [json.loads(line)["frame"] for line in output_path.read_text().splitlines()], message

    frames, message = export_frames(min(early_results), next_frame)
    # Busy nodes decide frames out of order, so frames after the last backup began can have gaps.
    expected_frames = range(min(early_results), last_backed_up_frame + 1)
    assert frames[: len(expected_frames)] == list(expected_frames)
    assert frames == sorted(set(frames))
    assert frames[-2] < min(late_results)
    assert frames[-1] == next_frame
    gaps = [(low + 1, high - 1) for low, high in itertools.pairwise(frames) if high > low + 1]
    assert message == "".join(f"frames {first} to {last} are lost\n" for first, last in gaps)
    assert {cluster.fetch(url, f"{path}/{frame}")[0] for gap in gaps for frame in gap} == {410}
    first_frame, last_frame = min(late_results), max(late_results)
    expected_message = f"frames {first_frame} to {last_frame} are lost\n"
    assert export_frames(first_frame, last_frame) == ([], expected_message)
    cluster.run_command("site", "set-budget", 0, 2)


def test_restore_declares_frames_lost_that_all_copies_list_but_lack(cluster):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    cluster.receive_results(cluster.get_urls()[0], 0, 110)  # A checkpoint drops the votes on them.
    with restart_nodes(cluster):
        for path in cluster.path.glob("n?/sector-0"):
            for history_path in path.glob("history*"):
                history_path.unlink()
            (path / "restored").touch()
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    wait_until(lambda: reread_statuses(cluster, results) == {410})


def test_originals_that_return_after_a_restore_rewrite_no_result(cluster):
    early_results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    with restart_nodes(cluster):
        for name in NAMES:
            original_path = (cluster.path / name).rename(cluster.path / f"{name}.old")
            shutil.copytree(original_path, cluster.path / name)
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    late_results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    with restart_nodes(cluster):
        for name in NAMES:
            shutil.rmtree(cluster.path / name)
            (cluster.path / f"{name}.old").rename(cluster.path / name)
    wait_for_problem(cluster, "polefuse site restore")
    assert reread_statuses(cluster, late_results) == {503}
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    wait_until(lambda: reread_statuses(cluster, early_results) == {200})
    wait_until(lambda: reread_statuses(cluster, late_results) == {410})


def test_volume_snapshots_are_recognized_without_the_marker(cluster):
    early_results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    with restart_nodes(cluster):
        # Like a block-level rollback, this keeps the change time of each identity file.
        snapshot = {path: path.read_bytes() for path in cluster.path.glob("n?/sector-*/*.*")}
    cluster.wait_until_ready()
    late_results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    with restart_nodes(cluster):
        for path in cluster.path.glob("n?/sector-*/*.*"):
            path.unlink()
        for path, content in snapshot.items():
            path.write_bytes(content)
    wait_for_problem(cluster, "the data directory is a copy")
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    wait_until(lambda: reread_statuses(cluster, early_results) == {200})
    wait_until(lambda: reread_statuses(cluster, late_results) == {410})


def test_swapped_sector_directories_are_refused_and_kept(cluster):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 10)
    first, second, spare = (cluster.path / "n0" / f"sector-{index}" for index in range(3))

    def read_files():
        return {path: path.read_bytes() for path in first.parent.glob("sector-*/*")}

    with restart_nodes(cluster, ["n0"]):
        for source, target in ((first, spare), (second, first), (spare, second)):
            source.rename(target)
        expected_files = read_files()
    wait_for_problem(cluster, "it belongs to sector 1 on node 0")
    assert reread_statuses(cluster, results, ["n0"]) == {503}
    assert reread_statuses(cluster, results, ["n1", "n2"]) == {200}
    assert read_files() == expected_files
