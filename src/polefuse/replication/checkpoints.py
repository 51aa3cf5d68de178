"""Converts a replica's durable state to and from the records of its vote log."""

from polefuse.replication.acceptor import Acceptor
from polefuse.replication.epochs import EpochList
from polefuse.replication.learner import Learner
from polefuse.replication.storage_requests import EpochsRecord, LogRecord, ManifestRecord


def build_checkpoint(epochs: EpochList, acceptor: Acceptor, learner: Learner) -> list[LogRecord]:
    """Return the records that replace the vote log. The last one is the manifest."""
    acceptor.prune_votes()
    return [EpochsRecord(epochs.items), *acceptor.list_records(), learner.build_manifest()]


def restore_records(
    records: list[LogRecord], epochs: EpochList, acceptor: Acceptor, learner: Learner
) -> None:
    """Adopt a checkpoint and the records that follow it."""
    for record in records:
        if isinstance(record, EpochsRecord):
            # Each record lists all epochs. A merge would restore a dropped founding epoch.
            epochs.clear_epochs()
            epochs.merge_epochs(record.epochs)
        elif isinstance(record, ManifestRecord):
            learner.restore_manifest(record)
        else:
            acceptor.restore_record(record)
