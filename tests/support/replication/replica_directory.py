"""Shared helpers for the tests of replica directory."""

from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.replica_directory import ReplicaLocation
from polefuse.storage.requests import EpochsRecord, LoadVotes, WriteHistory, WriteVotes
from polefuse.storage.values import Epoch, EpochSettings, HistoryEntry

LOCATION = ReplicaLocation(site=7, sector=1, node=2)
HISTORY_ID = 99
SEGMENT = "history-00000000000000"
OTHER_OWNERS = {
    "site": (LOCATION._replace(site=8), HISTORY_ID),
    "sector": (LOCATION._replace(sector=0), HISTORY_ID),
    "node": (LOCATION._replace(node=0), HISTORY_ID),
    "history": (LOCATION, HISTORY_ID + 1),
}


def execute_requests(path, *requests, location=LOCATION, **options):
    storage = Storage(LocalFileSystem(path), location, **options)
    return storage.execute_requests([LoadVotes(), *requests])


def build_checkpoint(history_id=HISTORY_ID):
    epoch = Epoch(0, EpochSettings(1, (0, 1, 2), 1, 1, b"outage"), history_id)
    return WriteVotes([EpochsRecord([epoch])], is_checkpoint=True)


def write_replica(path, location=LOCATION, history_id=HISTORY_ID):
    history = WriteHistory([HistoryEntry(5, 6, path.name.encode())])
    execute_requests(path, *[build_checkpoint(history_id)] * 2, history, location=location)
    return path
