"""Shared helpers for the tests of backup."""

from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.requests import (
    AcceptRecord,
    DeleteHistory,
    ManifestRecord,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import Ballot, HistoryEntry, Span, Value
from tests.support.replication.replica_directory import build_checkpoint, execute_requests

OUTAGE = HistoryEntry(100, SEGMENT_FRAMES - 50, b"outage")


def build_entries(start, stop):
    return [HistoryEntry(frame, frame + 1, b"%1000d" % frame) for frame in range(start, stop)]


FIRST_ENTRIES = [*build_entries(0, 100), OUTAGE]
LATER_ENTRIES = build_entries(OUTAGE.stop, SEGMENT_FRAMES + 50)
ALL_ENTRIES = FIRST_ENTRIES + LATER_ENTRIES


def save_entries(data, entries, stored_bounds=None, expiry_frame=0, logged=(), lost_bounds=()):
    """Write entries to the history files, and those of logged as decided votes."""
    votes = [AcceptRecord(Ballot(0, 0, 0), Span(e.start, e.stop, Value(e.outcome))) for e in logged]
    logged_bounds = [logged[0].start, logged[-1].stop] if logged else []
    manifest = ManifestRecord(
        stored_bounds or [0, entries[-1].stop], expiry_frame, [], logged_bounds, [*lost_bounds]
    )
    checkpoint = WriteVotes([*build_checkpoint().records, *votes, manifest], is_checkpoint=True)
    execute_requests(
        data / "sector-1", checkpoint, WriteHistory(entries), DeleteHistory(expiry_frame)
    )
    record_stop(data)


def record_stop(data):
    """Write a final run record that requires no frames beyond those that the node has saved."""
    (data / "lock").write_bytes(b"%20d." % 0)


def read_files(path):
    return {item: item.read_bytes() for item in path.rglob("*") if item.is_file()}
