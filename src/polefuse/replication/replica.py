"""One replica of a sector's per-frame registers, as a state machine without I/O."""

from collections.abc import Callable
from typing import Any

import msgspec

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.replication import messages
from polefuse.replication.checkpoints import build_checkpoint, load_records
from polefuse.replication.interface import Effects, Instant, Permit, ReplicaStatus, VoteBound
from polefuse.replication.limits import (
    CHECKPOINT_SLACK_NS,
    DISK_RETRY_INTERVAL_NS,
    HEARTBEAT_INTERVAL_NS,
    HEARTBEAT_SLACK_NS,
    NEVER_NS,
    STARTUP_HEARTBEAT_INTERVAL_NS,
)
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.replication.membership.epochs import get_stored_outage
from polefuse.replication.queries import ReplicaQueries
from polefuse.replication.recovery.foreign_service import ForeignService
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.requests import (
    DeleteHistory,
    FetchSegment,
    InstallSegment,
    LoadVotes,
    ReadHistory,
    ScrubHistory,
    StorageCompletion,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import (
    NO_HISTORY,
    Ballot,
    EpochSettings,
    Owner,
    Value,
)


class Replica(ReplicaQueries):
    """After each input, the caller executes take_effects() and waits until get_deadline_ns().

    identity.incarnation must be a new random 63-bit number on every start. A new sector begins at
    site_first_frame, once all members run with the same target, the same Permit and empty disks.
    The replicas of one worker share worker_load. OverloadRecord describes convert_outage, and
    EpochList build_outage.
    """

    def __init__(
        self,
        identity: Owner,
        phase_ns: int,
        site_first_frame: int,
        target: EpochSettings,
        now: Instant,
        worker_load: WorkerLoad | None = None,
        convert_outage: Callable[[bytes], bytes] = bytes,
        build_outage: Callable[[EpochSettings], bytes] = get_stored_outage,
    ) -> None:
        super().__init__(
            identity,
            phase_ns,
            site_first_frame,
            target,
            now,
            worker_load or WorkerLoad(),
            convert_outage,
            build_outage,
        )
        self._foreign_nodes: set[int] = set()  # whose latest message was of another history
        self._foreign_service = ForeignService()
        self._is_loaded = False
        self._early_permit = Permit()
        # Periodic work runs with a vote or a decision from _early_tick_ns, or else at _tick_ns.
        self._early_tick_ns = self._tick_ns = self._deadline_ns = NEVER_NS
        self._handlers: dict[type, Callable[[int, Any], None]] = {
            messages.Prepare: self._receive_prepare,
            messages.Promise: self._receive_promise,
            messages.Accept: self._receive_accept,
            messages.Accepted: self._receive_accepted,
            messages.Receipt: self._proposer.receive_receipt,
            messages.Proof: self._proofs.receive_proof,
            messages.ProofSaved: self._proofs.receive_saved,
            messages.Reject: self._receive_reject,
            messages.Decided: self._commits.receive_decided,
            messages.DecisionRequest: self._learner.receive_decision_request,
            messages.Seal: self._acceptor.receive_seal,
            messages.Sealed: self._reconfigurer.receive_sealed,
            messages.Epochs: self._reconfigurer.receive_epochs,
            messages.HistoryRequest: self._sources.receive_request,
            messages.HistoryReply: self._sources.receive_reply,
            messages.Heartbeat: self._receive_heartbeat,
        }
        self._load_votes()

    def receive_message(self, now: Instant, node: int, payload: bytes) -> None:
        """Handle a PeerMessage from node. A malformed payload is dropped."""
        self._timeline.now = now
        try:
            received = messages.decode_messages(payload)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return
        history_ids = messages.decode_history_id(payload), self._membership.epochs.history_id
        if history_ids[0] != history_ids[1] and NO_HISTORY not in history_ids:
            self._foreign_nodes.add(node)
        elif node in self._foreign_service.ignored_nodes:
            for message in received:
                if isinstance(message, messages.Heartbeat):
                    self._receive_heartbeat(node, message)
            self._finish_input()
        elif self._is_loaded:
            self._foreign_nodes.discard(node)
            self._membership.record_message(node)
            self._load.record_message(node, now.monotonic_ns)
            for message in received:
                if handler := self._handlers.get(type(message)):
                    handler(node, message)
            self._finish_input()

    def complete_storage(self, now: Instant, completion: StorageCompletion) -> None:
        """Handle the completion of a storage request."""
        self._timeline.now = now
        request = completion.request
        if isinstance(request, WriteVotes):
            self._writer.complete_write(request, completion.error)
            if now.monotonic_ns >= self._early_tick_ns and not request.is_deferrable:
                self._run_periodic_work()
        elif isinstance(request, WriteHistory):
            self._history.complete_write(request, completion.error)
            if completion.error is not None:
                self._sources.verify_segments(request.entries)
            self._acceptor.prune_votes()
            if request.is_copy:
                self._copier.schedule_request()
            elif now.monotonic_ns >= self._writer.checkpoint_ns - CHECKPOINT_SLACK_NS:
                self._write_checkpoint()
        elif isinstance(request, ReadHistory):
            self._sources.complete_read(request, completion)
        elif isinstance(request, ScrubHistory):
            self._scrubber.complete_batch(request, completion)
        elif isinstance(request, FetchSegment | InstallSegment):
            self._segments.complete_request(request, completion)
        elif isinstance(request, DeleteHistory):
            self._retention.complete_deletion(request, completion.is_partial)
        elif isinstance(request, LoadVotes):
            self._load_state(completion)
        self._finish_input()

    def handle_timer(self, now: Instant) -> None:
        """Do the work that is due. Calling it early is harmless."""
        self._timeline.now = now
        if now.monotonic_ns >= self._reader.deadline_ns:
            self._reader.poll_reads()
        if now.monotonic_ns >= self._copier.deadline_ns:
            self._copier.request_entries()
        if now.monotonic_ns >= self._publications.deadline_ns:
            self._stream_decisions()
        if now.monotonic_ns >= self._tick_ns:
            self._run_periodic_work()
        self._finish_input()

    def choose_next_owner(
        self, now: Instant, frame: int, is_starved: bool, is_overloaded: bool = False
    ) -> Owner:
        """Return the owner that the proposal for frame should name.

        is_starved means that frame had grants and this replica received no granted upload.
        is_overloaded means that this worker must shed load unless a peer has spare time.
        """
        self._timeline.now = now
        if is_starved:
            self._ownership.report_starvation(frame)
        if (is_overloaded and self._ownership.report_overload(frame)) or is_starved:
            self._heartbeats.send_heartbeats()
        return self._ownership.choose_next_owner(frame, self._heartbeats.is_ready)

    def report_starvation(self, frame: int) -> None:
        """Let peers own the frames from frame on, since this replica cannot use the uploads."""
        self._ownership.report_starvation(frame)

    def set_can_own(self, can_own: bool) -> None:
        """Without can_own, this replica owns frames only if no other one can."""
        self._ownership.can_own = can_own

    def set_priorities(self, nodes: tuple[int, ...]) -> None:
        """Prefer the members as owner and standby in this order; if empty, in the epoch's."""
        self._ownership.priorities = nodes

    def list_role_orders(self, now: Instant) -> list[tuple[int, ...]]:
        """Return the members' roles, and then the other orders that would take effect."""
        self._timeline.now = now
        return self._ownership.list_role_orders()

    def observe_pole_clock(self, pole: int, frame: int, monotonic_ns: int, pole_count: int) -> None:
        """State that pole, one of pole_count, was in frame by the time it took from the group."""
        offset_ns = frame * FRAME_PERIOD_NS + self._timeline.phase_ns - monotonic_ns
        self._timeline.clock.add_pole_sample(pole, offset_ns, pole_count)

    @property
    def is_clock_synchronized(self) -> bool:
        """Whether clock_offset_ns is the group's, and no longer this machine's alone."""
        return self._timeline.clock.is_synchronized

    def may_clock_be_behind(self, now: Instant) -> bool:
        """Return whether clock_offset_ns may lack a suspension of this machine."""
        return self._timeline.clock.may_be_behind(now)

    def observe_hello(self, pole: int, frame: int, is_uploading: bool, pole_count: int) -> None:
        """State whether pole, one of pole_count, was spending grants in frame."""
        self._foreign_service.observe_hello(pole, frame, is_uploading, pole_count)

    def expect_close(
        self,
        frame: int,
        close_offset_ns: int,
        receivers: tuple[int, ...],
        is_overloaded: bool = False,
    ) -> None:
        """State when frame closes, from its capture, and which nodes receive its uploads.

        Call it for each decided plan, and again when a close is postponed. Only a standby among
        receivers takes the frame over as soon as its decision is overdue. is_overloaded states that
        the plan sheds frames.
        """
        if frame not in self._learner.known:
            self._takeovers.expect_close(frame, close_offset_ns, receivers, is_overloaded)

    def propose_outcome(
        self, now: Instant, frame: int, outcome: bytes, plan: bytes, next_owner: Owner
    ) -> None:
        """Answer a ProposalRequest. The frame may still be decided with another value."""
        self._timeline.now = now
        is_owner = self._ownership.claim_owner_ballot(frame)
        if frame not in self._learner.known:
            next_epoch = self._reconfigurer.get_next_epoch(frame)
            epochs = self._membership.epochs
            revision, plan_revision = epochs.get_revision(frame), epochs.get_plan_revision(frame)
            value = Value(
                outcome, plan, next_owner, self.identity, plan_revision, next_epoch, revision
            )
            offset_ns = self._timeline.get_age_ns(frame)
            if is_owner:
                self._commit_meter.record_close(frame, now.monotonic_ns)
            hedge_ns = now.monotonic_ns + self._timing.compute_hedge_delay_ns(offset_ns)
            self._proposer.submit_proposal(frame, value, is_owner, hedge_ns)
            self._finish_input()

    def read_outcomes(
        self, now: Instant, request_id: int, first_frame: int, frame_count: int = 1
    ) -> None:
        """Request one ReadAnswer with up to frame_count outcomes from first_frame."""
        if frame_count < 1:
            raise ValueError(f"frame_count must be positive, got {frame_count}")
        self._timeline.now = now
        self._reader.start_read(request_id, first_frame, frame_count)
        self._deadline_ns = min(self._deadline_ns, self._reader.deadline_ns)

    def inherit_vote_bound(self, bound: VoteBound) -> None:
        """Pass in the final vote_bound of the directly preceding run, before any input."""
        self._fence.inherit_vote_bound(bound)

    def set_target(self, configuration: EpochSettings) -> None:
        """Request an epoch with configuration. Two members must make the same request."""
        self._membership.set_target(configuration, self._site_first_frame)
        self._reconfigurer.observe_target()

    def apply_permit(self, now: Instant, permit: Permit) -> None:
        """Allow this run what permit states. Repeat it until get_status shows its effect."""
        self._timeline.now = now
        if self._is_loaded:
            self._reconfigurer.apply_permit(permit)
        else:
            self._early_permit = permit

    def take_effects(self) -> Effects:
        """Return the effects since the previous call."""
        return self._outbox.take_effects()

    def get_deadline_ns(self) -> int:
        """Return the monotonic time at which handle_timer is due."""
        return self._deadline_ns

    def get_status(self, now: Instant) -> ReplicaStatus:
        """Return a snapshot for health checks and metrics."""
        self._timeline.now = now
        return self._status.build_status(self._is_loaded, self.is_ready, self._foreign_nodes)

    def _finish_input(self) -> None:
        """Deliver this replica's messages to itself, start or end rounds, and set the deadline."""
        proposer, takeovers = self._proposer, self._takeovers
        now_ns, local_messages = self._timeline.now.monotonic_ns, self._outbox.local_messages
        while True:
            while local_messages:
                message = local_messages.popleft()
                self._handlers[type(message)](self._membership.node, message)
            if now_ns >= self._early_tick_ns and self._outbox.effects.decisions:
                self._run_periodic_work()
            round_ns = NEVER_NS
            if round_count := len(proposer.rounds):
                round_ns = proposer.poll_rounds(self._learner.known)
                if len(proposer.rounds) < round_count:
                    takeovers.reset_deadline()
            if takeovers.deadline_ns <= now_ns:
                takeovers.take_over_frames()
            if not local_messages:
                break
        history_ns = min(
            self._reader.deadline_ns, self._copier.deadline_ns, self._publications.deadline_ns
        )
        self._deadline_ns = min(takeovers.deadline_ns, round_ns, self._tick_ns, history_ns)

    def _load_votes(self) -> None:
        self._outbox.effects.storage_requests.append(LoadVotes())

    def _load_state(self, completion: StorageCompletion) -> None:
        self._writer.error = completion.error
        if completion.error is not None:
            self._tick_ns = self._timeline.now.monotonic_ns + DISK_RETRY_INTERVAL_NS
            return
        load_records(completion, self._epoch_log, self._acceptor, self._learner, self._losses)
        self._sources.corrupt_record_count += completion.corrupt_record_count
        self._membership.had_history = completion.host_history_id != NO_HISTORY
        self._is_loaded = True
        self._write_checkpoint()
        self._reconfigurer.apply_permit(self._early_permit)
        self._run_periodic_work()

    def _run_periodic_work(self) -> None:
        learner = self._learner
        if not self._is_loaded:
            self._tick_ns = NEVER_NS
            self._load_votes()
            return
        has_fence = self._fence.frame < MAX_FRAME
        interval_ns = HEARTBEAT_INTERVAL_NS if has_fence else STARTUP_HEARTBEAT_INTERVAL_NS
        self._early_tick_ns = self._timeline.now.monotonic_ns + interval_ns
        self._tick_ns = self._early_tick_ns + self.is_ready * HEARTBEAT_SLACK_NS
        if self.is_ready:
            self._timeline.clock.anchor_clock(self._timeline.now)
        self._retention.advance_expiry()
        self._retention.delete_expired_history()
        self._proofs.send_proofs()
        self._history.flush_history()
        self._writer.flush_manifest()
        if self._timeline.now.monotonic_ns >= self._writer.checkpoint_ns:
            self._write_checkpoint()
        self._stream_decisions()
        self._sources.expire_fetches()
        self._timing.update_round_trips()
        self._ownership.can_write = learner.write_error is None
        self._ownership.assess_members()
        self._overloads.update_state()
        self._breaker.check_load()
        self._takeovers.discard_past_frames()
        self._takeovers.reset_deadline()
        if self._breaker.is_suspended:
            self._seal_without_owner()
        if self._may_repair:
            self._fill_outages()
            self._segments.request_segment()
            self._copier.resume_copy()
            self._scrubber.scrub_batch()
        self._heartbeats.send_heartbeats()

    def _seal_without_owner(self) -> None:
        """No frame has an owner, so the member that fills the missed ones must make a change."""
        frame = self._timeline.get_current_frame()
        is_idle = not (self._proposer.rounds or self._acceptor.list_seals())
        if is_idle and self._membership.has_top_priority(frame):
            self._reconfigurer.request_seal(frame)

    def _write_checkpoint(self) -> None:
        records = build_checkpoint(self._epoch_log, self._acceptor, self._learner, self._losses)
        self._writer.write_checkpoint(records)

    def _receive_heartbeat(self, node: int, message: messages.Heartbeat) -> None:
        if self._membership.is_heartbeat_obsolete(node, message):
            return
        known_bounds, frame = self._learner.known.bounds, self._timeline.get_current_frame()
        if not self._foreign_service.admit_heartbeat(node, message.summary, known_bounds, frame):
            return
        previous = self._membership.peers.get(node)
        is_new = previous is None or previous.summary.incarnation != message.summary.incarnation
        if is_new:
            self._tick_ns = self._timeline.now.monotonic_ns  # A restarted peer waits for its fence.
        self._membership.record_heartbeat(node, message)
        self._heartbeats.receive_heartbeat(node, message)
        self._timing.observe_heartbeat(node)
        if previous and is_new:
            self._takeovers.observe_restart(node)
        if previous and (is_new or previous.summary.fence_frame == MAX_FRAME):
            self._proposer.resend_requests(node, message.summary.fence_frame)
        self._ownership.update_slow_node()
        self.clock_offset_ns = self._timeline.clock.offset_ns
        self._takeovers.reset_deadline()

    def _receive_prepare(self, node: int, message: messages.Prepare) -> None:
        self._acceptor.receive_prepare(node, message)
        if node != self.identity.node:
            self._observe_request(message.start, message.stop, message.ballot, phase=1)

    def _receive_promise(self, node: int, message: messages.Promise) -> None:
        self._overloads.promises[node] = message
        self._proposer.receive_promise(node, message)
        self._takeovers.observe_promise(message)

    def _receive_reject(self, node: int, message: messages.Reject) -> None:
        self._proposer.receive_reject(node, message)
        self._takeovers.observe_reject(message.start)

    def _receive_accept(self, node: int, message: messages.Accept) -> None:
        self._acceptor.receive_accept(node, message)
        if node == self.identity.node:
            return
        self._observe_request(message.span.start, message.span.stop, message.ballot, phase=2)
        # Among queues, a peer's votes are only late, and forwarding would add to the load.
        if not (self._timing.are_members_near or self._timing.queue_ns or self._load.is_busy):
            self._takeovers.cut_links.observe_accept(message)
        self._commits.observe_accept(message)
        if self._proposer.rounds:
            self._takeovers.adopt_proposal(message)

    def _receive_accepted(self, node: int, message: messages.Accepted) -> None:
        self._takeovers.observe_vote(node, message)
        if message.ballot.node == self.identity.node:
            self._proposer.receive_accepted(node, message)
        else:
            self._commits.receive_accepted(node, message)

    def _observe_request(self, start: int, stop: int, ballot: Ballot, phase: int) -> None:
        self._proposer.observe_ballot(ballot.number)
        if stop <= self._timeline.get_first_live_frame():
            self._outages.observe_request()
        elif self._learner.known.overlaps(start, stop):
            return  # The acceptor answers with the decisions.
        elif stop == start + 1:
            self._takeovers.observe_request(start, ballot, phase)
        elif self._acceptor.has_voted(start, ballot):  # A refused round must stop no takeover.
            self._takeovers.backlog.observe_request(ballot.node, start, stop)
