"""A late volume adds the results of lost frames, and nothing else."""

import functools
import json
import os
import re
import shutil
import time

import pytest
from msgspec.structs import replace

from polefuse.results.packing import pack_outcome
from polefuse.results.rendering import render_results
from polefuse.results.selection import select_intersections
from polefuse.server.configuration.store import ConfigurationStore
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.requests import ManifestRecord, SealRecord, WriteHistory, WriteVotes
from polefuse.storage.saved_replica import SavedReplica
from polefuse.storage.values import LOST_OUTCOME, HistoryEntry
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.outcomes import build_outcome
from tests.support.process_cluster import wait_until
from tests.support.replication.replica_directory import build_checkpoint, execute_requests
from tests.support.server import lost_changes
from tests.support.server.backup import build_entries, read_files
from tests.support.server.configuration_rounds import INITIAL
from tests.support.server.histories import NAMES, restart_nodes
from tests.support.server.intersection_tables import add_intersection
from tests.support.server.lost_changes import create_copies, replace_machines, restore_site

cluster = lost_changes.cluster


def test_selected_intersections_render_as_before():
    packed = pack_outcome(build_outcome(intersection_count=5))
    expected = render_results(packed, 7)
    assert any(json.loads(result)["objects"] for result in expected.values())
    for kept_ids in ([*expected][::2], [*expected][1:], [*expected][3:4]):
        selected = render_results(select_intersections(packed, kept_ids), 7)
        assert selected == {key: expected[key] for key in kept_ids}


@pytest.mark.parametrize(("seal_frame", "expected_stop"), [(None, 30), (5, 30), (24, 25)])
def test_import_source_has_the_results_that_no_manifest_lists(tmp_path, seal_frame, expected_stop):
    entries, seals = build_entries(0, 30), [SealRecord(seal_frame)] * (seal_frame is not None)
    loss = HistoryEntry(20, 21, LOST_OUTCOME)
    checkpoint = [*build_checkpoint().records, *seals, ManifestRecord([0, 20], 0)]
    written = WriteHistory([*entries[:20], loss, *entries[21:]])
    execute_requests(tmp_path, WriteVotes(checkpoint, is_checkpoint=True), written)
    replica = SavedReplica(tmp_path)
    replica.add_unlisted_results()
    assert [*replica.iterate_entries(replica.known)] == entries[:20] + entries[21:expected_stop]


def run_import(cluster, volume_name, *options, expected_status=0):
    paths = ("--volume", cluster.path / volume_name, "--data", cluster.path / "n0")
    return cluster.run_command("import-volume", *paths, *options, expected_status=expected_status)


def fetch_answers(cluster, name, intersection, frames):
    """Return the body of each result, or else the HTTP status."""
    url = cluster.site.get_node(name).get_api_url()
    paths = {frame: f"/v1/intersections/{intersection}/results/{frame}" for frame in frames}
    answers = {frame: cluster.fetch(url, path) for frame, path in paths.items()}
    return {frame: body if status == 200 else status for frame, (status, body) in answers.items()}


def receive_saved_results(cluster, intersection):
    """Return results that every node has written to its history files."""
    results = cluster.receive_results(cluster.get_urls()[0], intersection, 10)
    cluster.receive_results(cluster.get_urls()[0], intersection, 35)
    return results


@pytest.mark.processes
@pytest.mark.parametrize("has_backups", [True, False])
def test_import_adds_only_lost_frames_and_reaches_every_replica(cluster, monkeypatch, has_backups):
    results = cluster.receive_results(cluster.get_urls()[0], 0, 5)
    create_copies(cluster)
    lost_results = receive_saved_results(cluster, 0)
    if not has_backups:
        for name in NAMES:
            shutil.rmtree(cluster.path / f"{name}-copy")
            (cluster.path / f"{name}-copy").mkdir()
    replace_machines(cluster, monkeypatch)
    restore_site(cluster, *["--without-data"] * (not has_backups))
    assert set(fetch_answers(cluster, "n1", 0, lost_results).values()) == {410}
    results |= lost_results | receive_saved_results(cluster, 0)
    expected_files = read_files(cluster.path / "n2-volume")
    assert "in use by another" in run_import(cluster, "n2-volume", expected_status=2).stderr
    with restart_nodes(cluster, ["n0"]):
        assert "imported 0 " not in run_import(cluster, "n2-volume").stdout
        assert "imported 0 frames" in run_import(cluster, "n2-volume").stdout
    assert read_files(cluster.path / "n2-volume") == expected_files
    cluster.wait_until_ready()

    def is_copied(name):
        saved = SavedReplica(cluster.path / name / "sector-0")
        entries = saved.iterate_entries(FrameSet((min(lost_results), max(lost_results) + 1)))
        return sum(bool(entry.outcome) for entry in entries) == len(lost_results)

    wait_until(lambda: all(map(is_copied, NAMES)))
    cluster.kill_node("n0")
    for name in NAMES[1:]:
        wait_until(lambda name=name: fetch_answers(cluster, name, 0, results) == results)


@pytest.mark.processes
@pytest.mark.parametrize("name", ["Elm", "Oak"])
def test_import_gives_no_intersection_the_results_of_another(cluster, monkeypatch, name):
    create_copies(cluster)
    reused_id = add_intersection(cluster, "Elm", 0.01)
    elm_results = receive_saved_results(cluster, reused_id)
    results = fetch_answers(cluster, "n0", 0, elm_results)
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    with restart_nodes(cluster, ["n0"]):
        assert "id:2 ('Elm')" in run_import(cluster, "n0-volume", expected_status=2).stderr
    cluster.wait_until_ready()
    assert add_intersection(cluster, name, 0.01 if name == "Elm" else 0.02, reused_id) == reused_id
    with restart_nodes(cluster, ["n0"]):
        run_import(cluster, "n0-volume", expected_status=0 if name == "Elm" else 2)
        status = 0 if name == "Elm" else 1
        output = run_import(cluster, "n0-volume", "--omit-unknown", expected_status=status).stderr
        assert ("without intersections [2]" in output) == (name == "Oak")
    expected = elm_results if name == "Elm" else dict.fromkeys(elm_results, 404)
    for node in NAMES:
        wait_until(lambda node=node: fetch_answers(cluster, node, 0, results) == results)
        assert fetch_answers(cluster, node, reused_id, elm_results) == expected


@pytest.mark.processes
def test_forgotten_sector_is_reported_and_imported_once_it_is_added_again(cluster, monkeypatch):
    create_copies(cluster)
    former_id = add_intersection(cluster, "Elm", 0.01, sector_name="North")
    results = cluster.receive_results(cluster.get_urls(1)[0], former_id, 10)
    cluster.receive_results(cluster.get_urls(1)[0], former_id, 35)
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    with restart_nodes(cluster, ["n0"]):
        assert "id:2 ('Elm')" in run_import(cluster, "n0-volume", expected_status=1).stderr
    cluster.wait_until_ready()
    other_id = add_intersection(cluster, "Oak", 0.02, sector_name="South")  # It is now sector 1.
    add_intersection(cluster, "Elm", 0.01, former_id, "North")
    lost = dict.fromkeys(results, 410)
    wait_until(lambda: fetch_answers(cluster, "n0", former_id, results) == lost)
    cluster.receive_results(cluster.get_urls(2)[0], former_id, 35)
    with restart_nodes(cluster, ["n0"]):
        run_import(cluster, "n0-volume")
    for name in NAMES:
        wait_until(lambda name=name: fetch_answers(cluster, name, former_id, results) == results)
        assert set(fetch_answers(cluster, name, other_id, results).values()) == {404}


@pytest.mark.processes
def test_import_reports_damaged_records_unless_another_volume_has_them(cluster, monkeypatch):
    create_copies(cluster)
    receive_saved_results(cluster, 0)
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    for path in cluster.path.glob("n1-volume/sector-0/history-*.data"):
        os.truncate(path, 100)
    for path in cluster.path.glob("n2-volume/sector-0/votes*"):
        path.unlink()
    with restart_nodes(cluster, ["n0"]):
        assert "records are damaged" in run_import(cluster, "n1-volume", expected_status=1).stderr
        assert "no intact vote file" in run_import(cluster, "n2-volume", expected_status=1).stderr
        run_import(cluster, "n1-volume", "--volume", cluster.path / "n0-volume")


@pytest.mark.processes
def test_import_has_an_intersection_whose_removal_the_restore_has_forgotten(cluster, monkeypatch):
    create_copies(cluster)
    results = receive_saved_results(cluster, 1)
    cluster.run_command("site", "remove-intersections", "id:1")
    for budget_mbit_s in (10, 11, 12):  # Only the last three epochs record their centres.
        cluster.run_command("site", "set-budget", cluster.site.sectors[0].name, str(budget_mbit_s))
    receive_saved_results(cluster, 0)
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    assert set(fetch_answers(cluster, "n0", 1, results).values()) == {410}
    with restart_nodes(cluster, ["n0"]):
        run_import(cluster, "n0-volume")
    wait_until(lambda: fetch_answers(cluster, "n0", 1, results) == results)


@mark_known_issue("nothing records the centres between those two changes")
@pytest.mark.processes
def test_import_has_the_frames_between_forgotten_changes(cluster, monkeypatch):
    create_copies(cluster)
    set_budget = functools.partial(
        cluster.run_command, "site", "set-budget", cluster.site.sectors[0].name
    )
    set_budget("9")
    receive_saved_results(cluster, 1)  # until that change has taken effect
    results = receive_saved_results(cluster, 1)
    cluster.run_command("site", "remove-intersections", "id:1")
    for budget_mbit_s in ("10", "11", "12"):
        set_budget(budget_mbit_s)
    receive_saved_results(cluster, 0)
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    statuses = set(fetch_answers(cluster, "n0", 1, results).values())
    check_precondition(statuses == {410}, "the restore has lost the frames")
    with restart_nodes(cluster, ["n0"]):
        run_import(cluster, "n0-volume")
    wait_until(lambda: fetch_answers(cluster, "n0", 1, results) == results)


@pytest.mark.processes
def test_import_refuses_what_it_cannot_identify(cluster, tmp_path):
    create_copies(cluster)
    cluster.kill_node("n0")
    (tmp_path / "other").mkdir()
    other = replace(INITIAL, site=replace(INITIAL.site, id="other"))
    ConfigurationStore(tmp_path / "other", 0, other, tmp_path / "other-host")
    (tmp_path / "n1-copy/configuration.json").write_text("{")
    shutil.rmtree(tmp_path / "n2-copy/sector-0")
    for name, expected in (
        ("absent", "No such file"),
        ("n0", "the data directory itself"),
        ("n1", "a process is using"),
        ("other", "belongs to another site"),
        ("n1-copy", "unreadable or damaged"),
        ("n2-copy", "holds none of the sectors"),
    ):
        assert expected in run_import(cluster, name, expected_status=2).stderr


@pytest.mark.processes
def test_node_exports_the_time_of_its_last_complete_backup(cluster):
    def fetch_backup_time():
        metrics = cluster.fetch(cluster.site.get_node("n0").get_api_url(), "/metrics")[1].decode()
        return float(re.search(r"^polefuse_last_backup_timestamp_seconds (.*)", metrics, re.M)[1])

    cluster.receive_results(cluster.get_urls()[0], 0, 30)
    data_options = ("backup", "--data", cluster.path / "n0", "--output")
    cluster.run_command(*data_options, cluster.directory.path, expected_status=2)
    assert fetch_backup_time() == 0
    start_s = int(time.time())
    cluster.run_command(*data_options, cluster.path / "backup")
    assert start_s <= wait_until(fetch_backup_time) <= time.time()
    restore_site(cluster)
    refusal = cluster.run_command(*data_options, cluster.path / "backup", expected_status=2)
    assert "choose a new --output" in refusal.stderr


@pytest.mark.processes
def test_import_stops_at_a_centre_that_the_restore_has_forgotten(cluster, monkeypatch):
    def move_centre():
        (sector,), (first, *others) = cluster.site.sectors, cluster.site.sectors[0].intersections
        items = (replace(first, latitude=first.latitude + 0.0002), *others)
        sectors = (replace(sector, intersections=items),)
        cluster.directory.save_site(replace(cluster.site, sectors=sectors))
        cluster.run_command("site", "apply")

    create_copies(cluster)
    move_centre()
    cluster.receive_results(cluster.get_urls()[0], 0, 15)
    results = receive_saved_results(cluster, 0)
    replace_machines(cluster, monkeypatch)
    restore_site(cluster)
    for is_repeated in (False, True):
        if is_repeated:
            move_centre()
        with restart_nodes(cluster, ["n0"]):
            completed = run_import(cluster, "n1-volume", expected_status=0 if is_repeated else 2)
            assert is_repeated or "id:0 ('Crossing 0')" in completed.stderr
            if not is_repeated:  # Without intersection 0, its frames would not read as lost.
                completed = run_import(cluster, "n1-volume", "--omit-unknown", expected_status=1)
                assert "would then not read as lost" in completed.stderr
        cluster.wait_until_ready()
        expected = results if is_repeated else dict.fromkeys(results, 410)
        wait_until(lambda expected=expected: fetch_answers(cluster, "n0", 0, results) == expected)
