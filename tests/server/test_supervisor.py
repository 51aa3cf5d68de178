"""The supervisor under bursts of requests, with a worker that hangs and with a failed disk."""

import concurrent.futures
import os
import shutil
import signal
import subprocess
import sys
from http import HTTPStatus

import msgspec
import pytest
from msgspec.structs import replace

from polefuse.config.site_directory import SiteDirectory
from polefuse.config.votes import Proposal
from polefuse.server.runtime.control import ChangeReply, WorkerChannel
from tests.support.process_cluster import Cluster, wait_until
from tests.support.server.histories import is_listening

# Runs `polefuse`. While a file with one of two names is in the data directory, writes of the
# configuration fail or stall.
FAULTY_MAIN = """
import errno, time
from polefuse.cli.main import main
from polefuse.server.configuration import files
replace_file = files.replace_file
def replace_faulty_file(path, content):
    while path.with_name("stalled").exists():
        time.sleep(0.1)
    if path.with_name("read-only").exists():
        raise OSError(errno.EROFS, "Read-only file system")
    replace_file(path, content)
files.replace_file = replace_faulty_file
main()
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("supervisor"), 1, 2)
    cluster.node_command = (sys.executable, "-c", FAULTY_MAIN, "serve")
    cluster.installed_path = shutil.copytree(cluster.directory.path, cluster.path / "installed")
    with cluster:
        yield cluster


def fetch_token_status(cluster, name, token, worker=0):
    url = cluster.site.get_node(name).get_api_url(worker)
    return cluster.fetch(url, "/v1/site", {"Authorization": f"Bearer {token}"})[0]


def test_worker_that_reads_nothing_does_not_block_the_supervisor():
    channel = WorkerChannel()
    with channel.socket, channel.worker_socket:
        for _ in range(400):
            channel.send_message(ChangeReply(HTTPStatus.OK, body=bytes(10_000)))


def test_node_without_a_home_directory_is_refused_at_its_start(tmp_path):
    code = "import pwd, polefuse.cli.main as cli; pwd.getpwuid = {}.__getitem__; cli.main()"
    options = ("serve", "--node", "n0", "--data", tmp_path)
    completed = subprocess.run(
        [sys.executable, "-c", code, *options],
        env={"NUMBA_CACHE_DIR": str(tmp_path)},
        capture_output=True,
        text=True,
    )
    assert completed.returncode == 2
    assert "set HOME, or set POLEFUSE_HOST_DIRECTORY" in completed.stderr


@pytest.mark.processes
def test_burst_of_requests_restarts_no_worker(cluster):
    url, body = cluster.site.nodes[0].get_api_url(), msgspec.json.encode(Proposal("old", (1, 1)))
    headers = {"Authorization": f"Bearer {cluster.directory.load_token('admin')}"}
    for _ in range(200):
        assert cluster.fetch(url, "/v1/admin/proposal", headers, "PUT", body)[0] == 200
    assert cluster.fetch_status("n0")["worker_restart_count"] == 0


@pytest.mark.processes
def test_paused_worker_gets_the_changes_when_it_resumes(cluster):
    # The first command starts the fork server, which can outlast the 15 s of a paused worker.
    cluster.run_command("keys", "list")
    pid = cluster.fetch_status("n0")["workers"][1]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        token = cluster.run_command("keys", "add-token", "paused").stdout.strip()
        assert fetch_token_status(cluster, "n0", token) != 401
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: fetch_token_status(cluster, "n0", token, worker=1) == 200)


@pytest.mark.processes
def test_node_with_a_read_only_disk_enforces_a_revocation_and_saves_it_later(cluster):
    token = cluster.run_command("keys", "add-token", "cabinet").stdout.strip()
    (marker_path := cluster.path / "n1/read-only").touch()
    cluster.run_command("keys", "revoke-token", "cabinet")
    assert fetch_token_status(cluster, "n1", token) == 401
    path = cluster.path / "n1/configuration.json"
    assert "cabinet" in path.read_text()
    marker_path.unlink()
    wait_until(lambda: "cabinet" not in path.read_text())


@pytest.mark.processes
def test_node_with_a_stalled_disk_serves_no_revoked_token(cluster):
    token = cluster.run_command("keys", "add-token", "contractor").stdout.strip()
    (marker_path := cluster.path / "n1/stalled").touch()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        try:
            command = executor.submit(cluster.run_command, "keys", "revoke-token", "contractor")
            wait_until(lambda: fetch_token_status(cluster, "n1", token, worker=1) == 401, 120)
            assert fetch_token_status(cluster, "n1", cluster.token) == 200
            assert fetch_token_status(cluster, "n0", token) == 401
        finally:
            marker_path.unlink()
        command.result()
    wait_until(lambda: fetch_token_status(cluster, "n1", token) == 401)
    cluster.wait_until_ready()


@pytest.mark.processes
def test_node_with_a_flipped_bit_fetches_the_configuration(cluster):
    cluster.run_command("site", "set-budget", 0, 12)
    cluster.kill_node("n2")
    path = cluster.path / "n2/configuration.json"
    path.write_text(path.read_text().replace('"heading_deg":90.0', '"heading_deg":80.0', 1))
    cluster.start_node("n2")
    cluster.wait_until_ready()
    statuses = map(cluster.fetch_status, cluster.processes)
    assert len({status["configuration_checksum"] for status in statuses}) == 1


@pytest.mark.processes
def test_edited_worker_count_has_no_effect(cluster, tmp_path, monkeypatch):
    cluster.run_command("site", "set-budget", 0, 13)
    edited = SiteDirectory(shutil.copytree(cluster.directory.path, tmp_path / "site"))
    nodes = tuple(replace(node, workers=3) for node in cluster.site.nodes)
    edited.save_site(replace(cluster.site, nodes=nodes, bundle="dense"))
    for is_disk_empty in (False, True):
        cluster.kill_node("n2")
        wait_until(lambda: not is_listening(cluster, "n2"))  # Its workers exit a moment later.
        if is_disk_empty:
            (cluster.path / "n2/configuration.json").unlink()
            monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path / "new-host"))
            cluster.start_node("n2", edited.path)
            assert cluster.processes["n2"].wait(120) == 1
        cluster.start_node("n2", edited.path)
        wait_until(lambda: "workers" in cluster.fetch_status("n2"))
        assert cluster.fetch_status("n2")["model_hash"] == cluster.fetch_status("n0")["model_hash"]
        cluster.wait_until_ready()
        assert len(cluster.fetch_status("n2")["workers"]) == 2
