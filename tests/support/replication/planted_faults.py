"""Bugs that the tests plant in the production code, by rewriting one function's source."""

import inspect
import textwrap
from dataclasses import replace
from typing import NamedTuple

from polefuse.replication.clock.group_clock import GroupClock
from polefuse.replication.clock.timing import FrameTiming
from polefuse.replication.consensus import value_selection
from polefuse.replication.consensus.acceptor import Acceptor
from polefuse.replication.consensus.decision_stream import DecisionStream
from polefuse.replication.consensus.ownership import Ownership
from polefuse.replication.consensus.proofs import has_enough_proofs
from polefuse.replication.consensus.proposer import Proposer
from polefuse.replication.consensus.voters import Voters
from polefuse.replication.history.reader import Reader
from polefuse.replication.history.repair import HistoryCopier
from polefuse.replication.history.retention import Retention
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.membership.epoch_log import EpochLog
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.membership.reconfiguration import Reconfigurer
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.fence import Fence
from polefuse.replication.recovery.foreign_service import ForeignService
from polefuse.simulation.schedules.node import NodeProcess
from polefuse.simulation.schedules.schedule import FaultKind, Schedule, generate_schedule
from polefuse.storage.history_files import HistoryFiles
from polefuse.storage.vote_log import VoteLog
from tests.support.replication.scripted_schedules import (
    FAST_CLOCK,
    FORGOTTEN_EPOCH,
    LOSSY_NETWORK,
    OUTAGE_OF_FORMER_MEMBERS,
    POWER_FAILURE_AFTER_CHECKPOINT,
    POWER_FAILURE_WITH_LOST_DISK,
    QUORUM_WITH_LOST_DISK,
    build_bulk_replacement,
    build_fault,
    build_return_of_retired_members,
    build_split_during_change,
)


def disable_witnesses(monkeypatch):
    """Make every process claim to have witnessed all frames."""
    monkeypatch.setattr(Fence, "update_witness_frame", Fence.witness_all_frames)


def allow_one_confirmer(monkeypatch):
    """Let an empty disk vote beside one peer, as one that was rolled back without a trace does."""
    monkeypatch.setattr(DiskLosses, "_has_vote", False)


def disregard_hellos(monkeypatch):
    """Admit a rolled-back peer at once, as a replica does that no pole reaches."""
    monkeypatch.setattr(ForeignService, "observe_hello", lambda *_: None)


class PlantedFault(NamedTuple):
    """checker must fail once old_text in function becomes new_text.

    A fault that takes hundreds of random schedules to show has a scripted one, to save time.
    The search for a failing schedule starts with the seed at first_index.
    """

    function: object
    old_text: str
    new_text: str
    checker: str
    schedule: Schedule | None = None
    detects_losses: bool = True  # False where that second safeguard would hide the fault
    has_witnesses: bool = True  # False where they would make the wrong outcomes lost frames
    first_index: int = 0

    def get_schedule(self, seed):
        if self.schedule is None:
            return generate_schedule(seed)
        return replace(self.schedule, seed=self.schedule.seed + seed)

    def apply(self, monkeypatch, keeps_assertions=False):
        if not keeps_assertions:  # They would stop the replica before a checker could fail.
            monkeypatch.setattr(fail_invariant, "__code__", (lambda _description: None).__code__)
        allow_one_confirmer(monkeypatch)
        if not self.detects_losses:
            monkeypatch.setattr(DiskLosses, "is_uncertain", lambda *_: False)
            monkeypatch.setattr(Fence, "cover_lost_frame", lambda *_: None)
        if not (self.detects_losses and self.has_witnesses):
            disable_witnesses(monkeypatch)
        source = textwrap.dedent(inspect.getsource(self.function))
        assert source.count(self.old_text) == 1
        namespace = {}
        exec(source.replace(self.old_text, self.new_text), self.function.__globals__, namespace)
        monkeypatch.setattr(self.function, "__code__", namespace[self.function.__name__].__code__)


PLANTED_FAULTS = {
    "no fence": PlantedFault(
        Fence.__init__,
        "MAX_FRAME",
        "NO_FRAME",
        "check_agreement",
        has_witnesses=False,
        first_index=22,
    ),
    "fence from one peer without the clock bound": PlantedFault(
        Fence.add_report,
        "self._compute_clock_bound(summary)",
        "0",
        "check_agreement",
        QUORUM_WITH_LOST_DISK,
        detects_losses=False,
    ),
    "two seals are enough": PlantedFault(
        Reconfigurer.request_seal,
        "set(members) - ",
        "set(filter(self._membership.is_reachable, members)) - ",
        "check_agreement",
        build_split_during_change(isolation_s=0.9),
    ),
    "promises are ignored": PlantedFault(
        Acceptor._admit_vote, "old_ballot > ballot", "False", "check_agreement", first_index=7
    ),
    "vote after decision": PlantedFault(
        Acceptor._admit_vote,
        "self._learner.known.overlaps(start, stop)",
        "False",
        "check_agreement",
        first_index=17,
    ),
    "votes pruned before the history is stored": PlantedFault(
        Acceptor.prune_votes,
        "self._learner.stored",
        "self._learner.known",
        "check_agreement",
        POWER_FAILURE_AFTER_CHECKPOINT,
        has_witnesses=False,
        first_index=48,
    ),
    "lowest ballot adopted": PlantedFault(
        value_selection.select_values,
        "yield Selection(frame, part_stop, value)",
        "yield Selection(frame, part_stop, values[0] if values else value)",
        "check_agreement",
        LOSSY_NETWORK,
        first_index=11,
    ),
    "no seal": PlantedFault(
        Acceptor.get_sealed_frame,
        "return self._sealed_frame",
        "return None",
        "check_agreement",
        build_split_during_change(isolation_s=2.8),
        detects_losses=False,
    ),
    "former members do not contact each other": PlantedFault(
        Membership.list_contacts,
        "self.node not in members",
        "False",
        "check_convergence",
        OUTAGE_OF_FORMER_MEMBERS,
    ),
    "bootstrap by later members": PlantedFault(
        Reconfigurer.bootstrap_sector,
        "self._permitted_history_id == NO_HISTORY",
        "False",
        "check_agreement",
        build_bulk_replacement((0, 3, 4)),
        detects_losses=False,
    ),
    "outage fill without the later epochs": PlantedFault(
        Membership.reaches_later_epochs,
        "epoch.first_frame > frame",
        "False",
        "check_agreement",
        build_return_of_retired_members(split_s=12.3),
        detects_losses=False,
    ),
    "a destroyed member votes without its successor": PlantedFault(
        Voters.is_quorum,
        " and weights.keys() >= set(self.successors)",
        "",
        "check_agreement",
        detects_losses=False,
        first_index=71,
    ),
    "history is not synced": PlantedFault(
        HistoryFiles._append_to_segment,
        "self._directory.sync(data_name)",
        "pass",
        "check_convergence",
        first_index=4,
    ),
    "votes are not synced": PlantedFault(
        VoteLog._write_batch, "overwrite(name, offset,", "append(name,", "check_durability"
    ),
    "proposal of another frame": PlantedFault(
        Proposer._build_value,
        "proposals.get(start)",
        "proposals.get(start - 1)",
        "check_validity",
    ),
    "plan with the budget of the wrong frame": PlantedFault(
        NodeProcess._propose_frame, "request.frame + item", "request.frame", "check_plans"
    ),
    "no pause after a late epoch": PlantedFault(
        EpochLog._pause_votes, "frame + EPOCH_HORIZON_FRAMES", "0", "check_plans", FORGOTTEN_EPOCH
    ),
    "plans keep the first budget": PlantedFault(
        NodeProcess._propose_frame,
        "self.replica.get_decided_revision(request.frame + item)",
        "1",
        "check_revisions",
    ),
    "stream repeats frames": PlantedFault(
        DecisionStream.take_decisions,
        "return decisions",
        "return decisions * 2",
        "check_stream_order",
    ),
    "stream skips a frame that is learned out of order": PlantedFault(
        DecisionStream.take_decisions,
        "self.is_left_to_transfer(frame)",
        "True",
        "check_stream_gaps",
    ),
    "unknown frames read as future": PlantedFault(
        Reader._continue_read,
        "ReadStatus.UNKNOWN",
        "ReadStatus.NOT_YET",
        "check_read_statuses",
        first_index=31,
    ),
    "expiry by the wall clock": PlantedFault(
        Retention.advance_expiry,
        "service.advance_expiry(expiry_frame, retention_frames, frame)",
        "self._timeline.get_frame_at(self._timeline.now.wall_ns) - retention_frames",
        "check_read_statuses",
        FAST_CLOCK,
    ),
    "a running process is no witness": PlantedFault(
        Fence.update_witness_frame,
        "self._start_ns +",
        "timeline.now.monotonic_ns +",
        "check_lost_frames",
        first_index=4,
    ),
    "votes prove nothing": PlantedFault(
        value_selection.select_values,
        "if _covers(item, frame))",
        "if _covers(item, frame) and all(frame >= key.witness_frame for key in members))",
        "check_lost_frames",
        POWER_FAILURE_WITH_LOST_DISK,
    ),
    "one proof is enough": PlantedFault(
        has_enough_proofs, "> REPLICA_COUNT // 2", "> 0", "check_durability"
    ),
    "no history copy": PlantedFault(
        HistoryCopier.request_entries, "if not offers or", "if True or", "check_convergence"
    ),
    "late takeover": PlantedFault(
        FrameTiming.compute_takeover_offset_ns,
        "min(close_offset_ns + timeout_ns, latest_ns)",
        "latest_ns + timeout_ns",
        "check_deadlines",
    ),
    "own clock instead of the median": PlantedFault(
        GroupClock.add_sample,
        "self._find_median([own_offset_ns, *peer_offsets_ns])",
        "now.wall_ns - now.monotonic_ns",
        "check_deadlines",
        FAST_CLOCK,
    ),
    "owner without uploads keeps the sector": PlantedFault(
        Ownership.report_starvation,
        ".add_failure(frame)",
        "",
        "check_deadlines",
        Schedule(0, (build_fault(2, 2, FaultKind.LOSE_POLES, 0),)),
    ),
}
