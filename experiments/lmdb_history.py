"""LMDB as the history store and as the vote log; see journal/storage.md.

Run from the repository root, after `pip install lmdb`: python -m experiments.lmdb_history
"""

import tempfile
import time
from pathlib import Path

import lmdb
import typer

from benchmarks.replication import (
    PLAN_BYTES,
    RESULT_BYTES,
    RESULTS_PER_FRAME,
    drop_page_cache,
    format_percentiles,
    measure_reads,
    measure_writes,
)
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.replica_directory import ReplicaDirectory
from polefuse.storage.requests import AcceptRecord
from polefuse.storage.values import Ballot, Span, Value
from polefuse.storage.vote_log import VoteLog

VOTE = bytes(RESULTS_PER_FRAME * RESULT_BYTES + PLAN_BYTES)
VOTE_COUNT = 2000
RETAINED_VOTE_COUNT = 100


def open_database(directory):
    return lmdb.open(str(directory), map_size=2**40, readahead=False)


def compare_history(directory, frame_count):
    def write_batch(entries):
        with database.begin(write=True) as transaction:
            for entry in entries:
                transaction.put(entry.start.to_bytes(8), entry.outcome, append=True)

    def read_outcome(frame):
        with database.begin() as transaction:
            return transaction.get(frame.to_bytes(8))

    with open_database(directory) as database:
        measure_writes(directory, frame_count, write_batch)
    drop_page_cache(directory)
    with open_database(directory) as database:
        measure_reads(frame_count, read_outcome)


def compare_votes(directory):
    database, log = (
        open_database(directory / "lmdb"),
        VoteLog(ReplicaDirectory(LocalFileSystem(directory / "log"))),
    )

    def write_to_lmdb(frame):
        with database.begin(write=True) as transaction:
            transaction.put((frame % RETAINED_VOTE_COUNT).to_bytes(8), VOTE)

    def write_to_log(frame):
        write_records = log.append_records if frame % RETAINED_VOTE_COUNT else log.write_checkpoint
        write_records([AcceptRecord(Ballot(0, 0, 0), Span(frame, frame + 1, Value(VOTE)))])

    for write_vote in (write_to_lmdb, write_to_log) * 2:
        durations_ms, start_cpu_s = [], time.process_time()
        for frame in range(VOTE_COUNT):
            start_s = time.perf_counter()
            write_vote(frame)
            durations_ms.append((time.perf_counter() - start_s) * 1000)
        cpu_us = (time.process_time() - start_cpu_s) / VOTE_COUNT * 1e6
        print(f"{write_vote.__name__}: {format_percentiles(durations_ms)}, CPU {cpu_us:.0f} us")


def compare_stores(result_count: int = 10_000_000):
    with tempfile.TemporaryDirectory() as name:
        compare_votes(Path(name))
        compare_history(Path(name) / "history", result_count // RESULTS_PER_FRAME)


if __name__ == "__main__":
    typer.run(compare_stores)
