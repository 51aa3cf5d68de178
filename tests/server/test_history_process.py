"""Segment copies over real sockets, files and processes."""

import contextlib
import socket
import ssl
import struct
import threading
import time
from datetime import timedelta

import psutil
import pytest
from msgspec.structs import replace

from polefuse.codec.bundle import load_bundle
from polefuse.config.site_directory import write_site_directory
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.sector.settings import build_sector_settings
from polefuse.server.history.connection import HistoryConnection
from polefuse.server.history.jobs import JobExecutor, ReplicaFiles, RequestJob, ServeJob
from polefuse.server.history.pacer import Pacer
from polefuse.server.network.credentials import InstalledCredentials
from polefuse.server.network.peer_listener import HISTORY_PREAMBLE
from polefuse.server.runtime.environment import NodeEnvironment
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.framing import HEADERLESS_FORMAT
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.replica_directory import ReplicaLocation
from polefuse.storage.requests import (
    EpochsRecord,
    FetchSegment,
    InstallSegment,
    LoadVotes,
    ManifestRecord,
    ReadHistory,
    ScrubHistory,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import Epoch, EpochSettings, HistoryEntry
from tests.support.process_cluster import Cluster, wait_until
from tests.support.replication.segment_copy import START, build_entries, corrupt_frame
from tests.support.sites import build_nodes, build_test_site

SITE = build_test_site(1, 1, build_nodes(3, workers=1))
STOP = START + SEGMENT_FRAMES
ENTRIES = build_entries(START, STOP)


def open_storage(replica, *requests):
    storage = Storage(LocalFileSystem(replica.path), replica.location, lambda _: True)
    assert not any(item.error for item in storage.execute_requests(requests))
    return storage


def read_history(replica, start, stop):
    storage, entries = open_storage(replica), []
    while start < stop and (
        batch := storage.execute_requests([ReadHistory(0, start, stop)])[0].entries
    ):
        entries += batch
        start = batch[-1].stop
    return entries


def load_credentials(directory, node):
    installed = InstalledCredentials(directory, SITE.nodes[node])
    return installed.select_credentials(directory.load_access())


class Transfer:
    """Node 1 fetches one segment from node 0."""

    def __init__(self, path, history_id=7):
        self.source, self.target = (
            ReplicaFiles(path / f"n{node}", ReplicaLocation(1, 0, node), history_id)
            for node in (0, 1)
        )
        self.source.path.mkdir()
        self.target.path.mkdir()
        directory = write_site_directory(path / "site", SITE)
        self.credentials = [load_credentials(directory, node) for node in range(3)]
        self.serve_job = ServeJob({0: self.source}, {0, 1, 2}, self.credentials[0])
        (pacer := Pacer()).set_copy_share(1.0)
        self.executor = JobExecutor(SITE.nodes[0], NodeEnvironment(), pacer)
        self.source_error = ""

    def fetch_segment(self):
        def serve_segment():
            with listener.accept()[0] as stream:
                assert stream.recv(1) == HISTORY_PREAMBLE
                try:
                    self.executor.serve_segment(self.serve_job, stream)
                except OSError as error:
                    self.source_error = str(error)

        with socket.create_server(("127.0.0.1", 0)) as listener:
            (thread := threading.Thread(target=serve_segment)).start()
            request, addresses = FetchSegment("a", START, STOP, (0,)), {0: listener.getsockname()}
            job = RequestJob(request, self.target, addresses, self.credentials[1])
            completion = self.executor.execute_request(job, lambda: False)
            thread.join()
        return completion


def test_batch_may_take_longer_than_the_timeout_on_a_slow_link(tmp_path, monkeypatch):
    def receive_slowly(stream, buffer):
        time.sleep(0.1)
        return receive_into(stream, buffer)

    def serve_with_small_buffer(job, stream):
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16 << 10)
        serve_segment(job, stream)

    transfer, receive_into = Transfer(tmp_path), ssl.SSLSocket.recv_into
    entries = [HistoryEntry(frame, frame + 1, bytes(8192)) for frame in range(START, START + 120)]
    monkeypatch.setattr(
        "polefuse.server.history.jobs.read_batch", lambda _, start, stop: entries[start - START :]
    )
    monkeypatch.setattr("polefuse.server.history.connection._TIMEOUT_S", 2.0)
    monkeypatch.setattr(ssl.SSLSocket, "recv_into", receive_slowly)
    serve_segment = transfer.executor.serve_segment
    transfer.executor.serve_segment = serve_with_small_buffer
    assert transfer.fetch_segment().intact_stop == START + len(entries)
    assert transfer.executor._pacer.get_fetched_bytes() > 8192 * len(entries)


def test_repeated_fetch_of_a_segment_is_no_progress(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError("the disk has failed")

    transfer, byte_counts = Transfer(tmp_path), []
    monkeypatch.setattr("polefuse.server.history.jobs.read_batch", lambda *_: ENTRIES)
    monkeypatch.setattr("polefuse.server.history.jobs.HistoryFiles.stage_entries", fail_write)
    for _ in range(3):
        with pytest.raises(OSError, match="the disk has failed"):
            transfer.fetch_segment()
        byte_counts.append(transfer.executor._pacer.get_fetched_bytes())
    assert byte_counts[-1] == byte_counts[0] > 0


def test_segment_of_storage_format_1_is_scrubbed_and_copied_unchanged(tmp_path):
    transfer, data, index = Transfer(tmp_path, history_id=0), bytearray(), bytearray()
    for entry in ENTRIES:
        bounds = struct.pack("<qq", entry.start, entry.stop)
        record = HEADERLESS_FORMAT.encode_record(bounds + entry.outcome)
        index += bounds + struct.pack("<QI", len(data), len(record))
        data += record
    data_path = transfer.source.path / f"history-{START:014d}.data"
    data_path.write_bytes(data)
    data_path.with_suffix(".index").write_bytes(index)
    records = [EpochsRecord([Epoch(START, EpochSettings(1, (0, 1, 2), 1, 1, b""))])]
    open_storage(transfer.source, WriteVotes(records, True))
    (transfer.source.path / "identity").unlink()  # as before the first start of this release
    open_storage(transfer.source, LoadVotes(), WriteVotes(records, True))

    job = RequestJob(ScrubHistory(START, STOP), transfer.source, {}, transfer.credentials[0])
    assert transfer.executor.execute_request(job, lambda: False).intact_stop == STOP
    assert transfer.fetch_segment().intact_stop == STOP
    assert read_history(transfer.target, START, STOP) == []
    open_storage(transfer.target, InstallSegment("a", START, STOP, []))
    assert read_history(transfer.target, START, STOP) == ENTRIES
    assert data_path.read_bytes() == data


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("other history", "no replica of sector 0 has history 7"),
        ("other sector", "no replica of sector 0"),
        ("misplaced files", "is misplaced"),
        ("removed node", "belongs to no node"),
        ("other site", "certificate verify failed"),
        ("other source", "Hostname mismatch"),
    ],
)
def test_nothing_is_copied_between_the_wrong_replicas(tmp_path, fault, message):
    transfer = Transfer(tmp_path)
    source, other_site = transfer.source, write_site_directory(tmp_path / "other", SITE)
    open_storage(source, WriteHistory(ENTRIES))
    changes = {
        "other history": {"replicas": {0: source._replace(history_id=8)}},
        "other sector": {"replicas": {1: source}},
        "misplaced files": {"replicas": {0: source._replace(location=ReplicaLocation(2))}},
        "removed node": {"node_ids": {0, 2}},
        "other source": {"credentials": transfer.credentials[2]},
    }
    transfer.serve_job = transfer.serve_job._replace(**changes.get(fault, {}))
    if fault == "other site":
        secrets = load_credentials(other_site, 1).secrets
        transfer.credentials[1] = transfer.credentials[1]._replace(secrets=secrets)
    assert message in transfer.fetch_segment().error + transfer.source_error
    assert list(transfer.target.path.iterdir()) == []


@pytest.mark.parametrize(("copy_share", "expected_rate"), [(0.7, 420e6), (0.05, 30e6), (0, 2e6)])
def test_rate_follows_the_share_of_the_worker(copy_share, expected_rate):
    (pacer := Pacer()).set_copy_share(copy_share)
    times_s = [pacer.charge_bytes(50.0, 1e6) for _ in range(100)]
    assert 100e6 / (times_s[-1] - 50) == pytest.approx(expected_rate)


@pytest.mark.parametrize(("queueing_s", "expected_pause_s"), [(0.005, 0), (0.06, 0.8), (5, 2)])
def test_source_pauses_while_the_link_has_a_queue(
    tmp_path, monkeypatch, queueing_s, expected_pause_s
):
    transfer, pauses_s = Transfer(tmp_path), []
    receiver = threading.current_thread()

    def record_pause(duration_s):
        if threading.current_thread() is not receiver:
            pauses_s.append(duration_s)

    epochs = EpochsRecord([Epoch(START, EpochSettings(1, (0, 1, 2), 1, 1, b""), 7)])
    open_storage(transfer.source, WriteVotes([epochs], True), WriteHistory(ENTRIES))
    monkeypatch.setattr(HistoryConnection, "measure_queueing_delay_s", lambda _: queueing_s)
    monkeypatch.setattr(Pacer, "charge_bytes", lambda *_: 0)
    monkeypatch.setattr(time, "sleep", record_pause)
    assert transfer.fetch_segment().intact_stop == STOP
    assert max(pauses_s) == pytest.approx(expected_pause_s)


@pytest.mark.processes
def test_empty_node_copies_segments_despite_corruption_and_killed_processes(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    age = timedelta(seconds=5 * SEGMENT_FRAMES // FRAMES_PER_SECOND)
    site = cluster.site = replace(cluster.site, created_at=cluster.site.created_at - age)
    cluster.directory.save_site(site)
    start, stop = site.first_frame, site.first_frame + 4 * SEGMENT_FRAMES
    entries = [
        replace(entry, outcome=entry.outcome.ljust(4000)) for entry in build_entries(start, stop)
    ]
    settings = build_sector_settings(site, site.sectors[0])
    epoch = Epoch(start, settings.build_configuration(load_bundle(site.bundle).hash), 7)
    votes = WriteVotes([EpochsRecord([epoch]), ManifestRecord([start, stop], 0)], True)
    replicas = [
        ReplicaFiles(
            tmp_path / f"n{node}/sector-0", ReplicaLocation(site.compute_identity(), 0, node), 7
        )
        for node in range(3)
    ]
    for node, replica in enumerate(replicas[:2]):
        open_storage(replica, votes, WriteHistory(entries))
        corrupt_frame(LocalFileSystem(replica.path), start + -start % SEGMENT_FRAMES + node)

    def is_caught_up():
        (sector,) = cluster.fetch_status("n2").get("sectors") or [None]
        status = sector and sector["state"]["replica"]
        return status and status["is_ready"] and not status["missing_frame_count"]

    with contextlib.ExitStack() as stack:
        stack.push(cluster)
        cluster.start_node("n2")
        cluster.wait_until_ready("/healthz")
        for name in ("n0", "n1"):
            cluster.start_node(name)
        (worker,) = psutil.Process(cluster.processes["n2"].pid).children()
        (history_process,) = worker.children()
        wait_until(lambda: list(replicas[2].path.glob("copy-*")))
        assert history_process.nice() >= 19
        history_process.kill()
        wait_until(lambda: not worker.is_running())
        wait_until(is_caught_up, 120)
        descendants = psutil.Process(cluster.processes["n2"].pid).children(recursive=True)

    def has_exited(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            return process.status() == psutil.STATUS_ZOMBIE
        return True

    wait_until(lambda: all(map(has_exited, descendants)))
    assert read_history(replicas[2], start, stop) == entries
    assert list(replicas[2].path.glob("copy-*")) == []
