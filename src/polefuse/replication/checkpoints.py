"""Converts a replica's durable state to and from the records of its vote log."""

from polefuse.replication.consensus.acceptor import Acceptor
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.membership.epochs import EpochList
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.requests import (
    EpochsRecord,
    FingerprintRecord,
    LogRecord,
    LossRecord,
    ManifestRecord,
    StorageCompletion,
)


def build_checkpoint(
    epochs: EpochList, acceptor: Acceptor, learner: Learner, losses: DiskLosses
) -> list[LogRecord]:
    """Return the records that replace the vote log. The last one is the manifest."""
    acceptor.prune_votes()
    manifest = learner.build_manifest()
    previous = FrameSet(learner.durable_manifest.stored_bounds)
    if omitted_bounds := previous.subtract(FrameSet(manifest.stored_bounds)).bounds:
        fail_invariant(f"a checkpoint omits the frames {omitted_bounds}, whose votes are pruned")
    epochs_record = epochs.build_record(learner.known)
    return [epochs_record, losses.record, *acceptor.list_records(), manifest]


def restore_records(
    completion: StorageCompletion,
    epochs: EpochList,
    acceptor: Acceptor,
    learner: Learner,
    losses: DiskLosses,
) -> None:
    """Adopt a checkpoint and the records that follow it."""
    for record in completion.records:
        if isinstance(record, EpochsRecord):
            learner.restore_epochs(record)
        elif isinstance(record, ManifestRecord):
            learner.restore_manifest(record)
        elif isinstance(record, LossRecord):
            losses.record = record
        elif not isinstance(record, FingerprintRecord):
            acceptor.restore_record(record)
    learner.restore_spans(acceptor.list_accepted_spans())
    learner.restore_expiry(completion.host_history_id, completion.host_expiry_frame)
    losses.add_confirmations(completion.host_confirmations)
    if completion.is_copy or not epochs.items:
        losses.declare_all_votes_lost()
