"""Converts a replica's durable state to and from the records of its vote log."""

from polefuse.replication.consensus.acceptor import Acceptor
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.membership.epoch_log import EpochLog
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.requests import (
    NO_PLAN,
    AcceptRecord,
    EpochsRecord,
    FingerprintRecord,
    LogRecord,
    LossRecord,
    ManifestRecord,
    PlanRecord,
    StorageCompletion,
)


def build_checkpoint(
    epoch_log: EpochLog, acceptor: Acceptor, learner: Learner, losses: DiskLosses
) -> list[LogRecord]:
    """Return the records that replace the vote log. The last one is the manifest."""
    acceptor.prune_votes()
    manifest = learner.build_manifest()
    previous = FrameSet(learner.durable_manifest.stored_bounds)
    if omitted_bounds := previous.subtract(FrameSet(manifest.stored_bounds)).bounds:
        fail_invariant(f"a checkpoint omits the frames {omitted_bounds}, whose votes are pruned")
    votes = acceptor.list_records()
    return [epoch_log.build_record(), losses.record, learner.newest_plan, *votes, manifest]


def find_newest_plan(records: list[LogRecord]) -> PlanRecord:
    """Return the plan of the highest frame in a vote log. It may not have been decided."""
    plans = [record for record in records if isinstance(record, PlanRecord)]
    spans = [record.span for record in records if isinstance(record, AcceptRecord)]
    plans += [PlanRecord(span.start, span.value.plan) for span in spans if span.value.plan]
    return max(plans, key=lambda record: record.frame, default=NO_PLAN)


def load_records(
    completion: StorageCompletion,
    epoch_log: EpochLog,
    acceptor: Acceptor,
    learner: Learner,
    losses: DiskLosses,
) -> None:
    """Adopt a checkpoint and the records that follow it."""
    has_epochs = False
    for record in completion.records:
        if isinstance(record, EpochsRecord):
            epoch_log.load_record(record)
            has_epochs = bool(record.epochs)
        elif isinstance(record, ManifestRecord):
            learner.load_manifest(record)
        elif isinstance(record, LossRecord):
            losses.record = record
        elif not isinstance(record, FingerprintRecord | PlanRecord):
            acceptor.load_record(record)
    learner.unlisted = FrameSet(completion.unlisted_bounds)
    learner.newest_plan = find_newest_plan(completion.records)
    learner.load_spans(acceptor.list_accepted_spans())
    losses.add_confirmations(completion.host_confirmations)
    if completion.is_copy or not has_epochs:
        losses.declare_all_votes_lost()
