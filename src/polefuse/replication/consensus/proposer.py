"""Runs Paxos rounds over one frame or a range of frames."""

from collections.abc import Callable, Collection

import msgspec
from msgspec.structs import replace

from polefuse.constants import REPLICA_COUNT
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.clock.timing import FrameTiming
from polefuse.replication.consensus.acceptor import Acceptor
from polefuse.replication.consensus.proofs import has_enough_proofs
from polefuse.replication.consensus.value_selection import select_values
from polefuse.replication.consensus.voters import UNFENCED_WEIGHT, Voters, compute_vote_weight
from polefuse.replication.interface import ProposalRequest
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.limits import (
    LATEST_PROPOSAL_NS,
    NEVER_NS,
    PEER_CHECK_INTERVAL_NS,
    PREEMPTION_GRACE_NS,
    RETRANSMIT_INTERVAL_NS,
    ROUND_TIMEOUT_NS,
)
from polefuse.replication.load.overloads import OverloadRecord
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import (
    Accept,
    Accepted,
    Decided,
    Prepare,
    Promise,
    Receipt,
    Reject,
)
from polefuse.replication.outbox import Outbox
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.fence import Fence
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.requests import LossRecord
from polefuse.storage.values import (
    LOST_OUTCOME,
    OWNER_BALLOT_NUMBER,
    Ballot,
    Epoch,
    Span,
    Value,
)


class _Round(msgspec.Struct, gc=False):
    """One phase of one ballot. request is None between the phases."""

    start: int
    stop: int
    ballot: Ballot
    epoch: Epoch
    voters: Voters
    expiry_ns: int
    request: Prepare | Accept | None = None
    retransmit_ns: int = NEVER_NS
    retransmit_count: int = 0
    weights: dict[int, int] = msgspec.field(default_factory=dict)
    proof_nodes: tuple[int, ...] = ()  # the voters of phase 2 whose vote is a proof
    promises: dict[int, Promise] = msgspec.field(default_factory=dict)
    # A voter's heartbeats may come from another disk than its vote.
    losses: dict[int, LossRecord] = msgspec.field(default_factory=dict)
    is_restoration: bool = False  # Phase 1 has treated the frames as uncertain.
    awaits_proposal: bool = False  # Phase 1 has ruled out an earlier value.
    is_vote_held: bool = False  # This replica has accepted request only in memory.
    only_voter: int | None = None  # the peer that an owner has asked, until it asks all


class Proposer:
    """proposals holds the application's values for undecided frames, for use in later rounds.

    The proposer writes its vote only after a peer has accepted the value, so that both votes prove
    it. If a quorum has fewer than two proofs, it repeats phase 2 with Accept.is_decided.
    """

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        fence: Fence,
        damaged: FrameSet,
        losses: DiskLosses,
        overloads: OverloadRecord,
        acceptor: Acceptor,
        timing: FrameTiming,
        learn_span: Callable[[Span], None],
        get_next_epoch: Callable[[int], Epoch | None],
    ) -> None:
        self.proposals: dict[int, Value] = {}
        self.rounds: dict[int, _Round] = {}  # by start
        self.losses = losses
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._fence = fence
        self._damaged = damaged
        self._overloads = overloads
        self._acceptor = acceptor
        self._timing = timing
        self._learn_span = learn_span
        self._get_next_epoch = get_next_epoch
        self._owner_ballot = Ballot(OWNER_BALLOT_NUMBER, *membership.identity)
        self._ballot_number = OWNER_BALLOT_NUMBER
        self._previous_round: _Round | None = None  # the latest that decided a value

    def has_round(self, start: int, stop: int) -> bool:
        """Return whether a round for any frame of [start, stop) is in progress."""
        return any(item.start < stop and start < item.stop for item in self.rounds.values())

    def has_quorum(self, frame: int, skipped_node: int | None = None) -> bool:
        """Return whether the reachable replicas other than skipped_node could decide frame."""
        epoch, fence_frames = self._membership.epochs.get_epoch(frame), self.collect_fence_frames()
        if epoch is None or not self.losses.may_decide(frame, frame + 1):
            return False
        weights = {
            node: compute_vote_weight(frame, item)
            for node, item in fence_frames.items()
            if node != skipped_node
        }
        return self._find_voters(epoch, frame).is_quorum(weights)

    def collect_fence_frames(self) -> dict[int, int]:
        """Return the fences of the reachable replicas that can vote before a round times out."""
        membership, is_synchronized = self._membership, self._timeline.clock.is_synchronized
        fence_frames = {membership.node: self._fence.frame} if is_synchronized else {}
        for node in membership.list_reachable_peers():
            peer, summary = membership.peers[node], membership.peers[node].summary
            is_responsive = 2 * (peer.round_trip_ns + peer.queue_ns) < ROUND_TIMEOUT_NS
            # A vote pins the first epoch, so the first round waits for agreement on it.
            has_epochs = summary.epoch_checksum == membership.epochs.checksum
            if is_responsive and summary.group_ns and (has_epochs or summary.known_bounds):
                fence_frames[node] = summary.fence_frame
        return fence_frames

    def submit_proposal(self, frame: int, value: Value, is_owner: bool, hedge_ns: int) -> None:
        """Propose value at the owner's ballot, or in the takeover round that waits for it.

        Until hedge_ns, an owner asks only the previous frame's quorum, which saves an fsync.
        """
        span = Span(
            frame, frame + 1, self._update_proposal(frame, self.proposals.setdefault(frame, value))
        )
        epoch, now_ns = self._membership.epochs.get_epoch(frame), self._timeline.now.monotonic_ns
        if (round_ := self.rounds.get(frame)) is not None:
            if round_.request is None and round_.awaits_proposal:
                self._continue_round(round_, span)
        elif is_owner and epoch is not None and self._is_writable(frame):
            previous, voters = self._previous_round, self._find_voters(epoch, frame)
            nodes, ballot = voters.nodes, self._owner_ballot
            if now_ns < hedge_ns and previous is not None and previous.epoch is epoch:
                peers = [node for node in previous.weights if node != self._membership.node]
                if self._timing.needs_fewest_voters:
                    # Two peers that have once voted before this replica would keep doing so.
                    weights = {self._membership.node: compute_vote_weight(frame, self._fence.frame)}
                    weights |= {node: previous.weights[node] for node in peers[:1]}
                    peers = peers[:1] if voters.is_quorum(weights) else peers
                nodes = tuple({self._membership.node, *peers})
                if any(map(self._timing.has_failed, nodes)):
                    nodes = voters.nodes
                elif (slow_node := self._membership.slow_node) not in (None, self._membership.node):
                    # If its vote was needed, the third member may have failed.
                    nodes = tuple(key for key in voters.nodes if key != slow_node or key in nodes)
            request = self._build_accept(ballot, span, voters, nodes, ())
            expiry_ns = now_ns + ROUND_TIMEOUT_NS
            round_ = _Round(frame, frame + 1, ballot, epoch, voters, expiry_ns, request)
            self._start_round(round_, nodes)
            if len(nodes) < len(voters.nodes):
                round_.retransmit_ns = hedge_ns
                round_.only_voter = max({*nodes} - {self._membership.node}, default=None)

    def discard_proposals(self, first_frame: int) -> None:
        """Drop the proposals of the frames before first_frame."""
        self.proposals = {key: item for key, item in self.proposals.items() if key >= first_frame}

    def start_prepare(
        self, start: int, stop: int, epoch: Epoch, skipped_nodes: Collection[int] = ()
    ) -> Prepare:
        """Start phase 1 for [start, stop). skipped_nodes get only the request's retransmissions."""
        self._ballot_number += 1
        ballot = Ballot(self._ballot_number, *self._membership.identity)
        expiry_ns = self._timeline.now.monotonic_ns + ROUND_TIMEOUT_NS
        revision = self._membership.epochs.get_plan_revision(stop - 1)
        voters = self._find_voters(epoch, start)
        request = Prepare(
            revision, ballot, start, stop, voters.sealed_groups, epoch.configuration.revision
        )
        round_ = _Round(start, stop, ballot, epoch, voters, expiry_ns, request)
        self._start_round(round_, [node for node in voters.nodes if node not in skipped_nodes])
        return request

    def observe_ballot(self, ballot_number: int) -> None:
        """Make later ballots higher than ballot_number."""
        self._ballot_number = max(self._ballot_number, ballot_number)

    def receive_promise(self, node: int, message: Promise) -> None:
        """Count a promise, and start phase 2 on a quorum."""
        round_ = self._find_round(message.ballot, message.start)
        if round_ and isinstance(round_.request, Prepare) and node not in round_.weights:
            round_.promises[node] = message
            if self._count_vote(round_, node, message):
                self._finish_prepare(round_)

    def receive_accepted(self, node: int, message: Accepted) -> None:
        """Count a vote, and announce the decision on a quorum."""
        round_ = self._find_round(message.ballot, message.start)
        request = round_ and round_.request
        if not (round_ and isinstance(request, Accept)):
            return
        if message.is_proven:
            round_.proof_nodes += (node,)
        elif request.is_decided:
            return
        if not self._count_vote(round_, node, message):
            self._release_vote(round_, request, round_.weights)
        elif has_enough_proofs(request.span, _list_proof_members(round_)):
            self._announce_decision(round_, request)
        elif not request.is_decided:
            self._request_proofs(round_, request)

    def receive_receipt(self, node: int, message: Receipt) -> None:
        """Write the held vote while node writes its own. Two witnesses have accepted the value."""
        round_ = self._find_round(message.ballot, message.start)
        if round_ and isinstance(round_.request, Accept):
            self._release_vote(round_, round_.request, {node: UNFENCED_WEIGHT})

    def receive_reject(self, _node: int, message: Reject) -> None:
        """End a preempted round shortly: the other two votes may still complete it."""
        self.observe_ballot(message.promised_number)
        if (round_ := self._find_round(message.ballot, message.start)) is not None:
            grace_end_ns = self._timeline.now.monotonic_ns + PREEMPTION_GRACE_NS
            round_.expiry_ns = min(round_.expiry_ns, grace_end_ns)

    def resend_requests(self, node: int, fence_frame: int) -> None:
        """Repeat the requests above fence_frame that node has missed while it had no fence."""
        for round_ in self.rounds.values():
            is_awaited = node in round_.voters.nodes and node not in round_.weights
            if round_.request and is_awaited and round_.start > fence_frame:
                self._outbox.send_message((node,), round_.request)

    def poll_rounds(self, known: FrameSet) -> int:
        """Drop finished rounds, retransmit, and return the time at which that is next due."""
        now_ns, deadline_ns = self._timeline.now.monotonic_ns, NEVER_NS
        for round_ in list(self.rounds.values()):
            if now_ns >= round_.expiry_ns or known.overlaps(round_.start, round_.stop):
                del self.rounds[round_.start]
                continue
            if now_ns >= round_.retransmit_ns:
                age_ns, voter = self._timeline.get_age_ns(round_.start), round_.only_voter
                if voter is not None and self._timing.should_postpone_hedge(voter, age_ns, now_ns):
                    round_.retransmit_ns = now_ns + PEER_CHECK_INTERVAL_NS
                else:
                    round_.only_voter = None
                    self._retransmit_request(round_)
            deadline_ns = min(deadline_ns, round_.expiry_ns, round_.retransmit_ns)
        return deadline_ns

    def _find_voters(self, epoch: Epoch, frame: int) -> Voters:
        """Return the voters of frame, which are joint if an earlier sealed frame has no quorum."""
        voters, members = self._acceptor.find_voters(epoch), epoch.configuration.members
        absent_nodes = self.losses.absent_nodes.intersection(members)
        if len(absent_nodes) == 1 and voters.members == members:
            # The other two imply the fenced vote that it would cast with an empty disk.
            voters = Voters(tuple(node for node in members if node not in absent_nodes), ())
        groups = {
            seal.members
            for seal in self._acceptor.list_seals()
            if seal.frame < frame
            and not self.has_quorum(seal.frame)
            # Two lost disks may have forgotten the successor of the sealed epoch.
            and self.losses.count_lost_disks({*members, *seal.members}, seal.frame) <= 1
        }
        return replace(voters, sealed_groups=tuple(sorted(groups))) if groups else voters

    def _count_vote(self, round_: _Round, node: int, vote: Promise | Accepted) -> bool:
        """Return whether vote completes a quorum that cannot have lost a delivered value."""
        round_.weights[node], round_.losses[node] = vote.weight, vote.losses
        self.losses.merge_confirmations(vote.losses)
        if not round_.voters.is_quorum(round_.weights):
            return False
        # Only its own vote makes the proposer's reports cover the frame after a restart.
        if round_.voters.sealed_groups and self._membership.node not in round_.weights:
            return False
        may_restore = round_.is_restoration or isinstance(vote, Promise)
        may_restore &= not round_.voters.sealed_groups
        return self.losses.may_decide(round_.start, round_.stop, round_.losses, may_restore)

    def _is_writable(self, frame: int) -> bool:
        """Return whether frame may get a new value: none can have been lost, nor is it paused."""
        is_paused = frame <= self._membership.epochs.paused_frame
        return not (is_paused or frame in self._damaged or self.losses.is_uncertain(frame))

    def _update_proposal(self, frame: int, value: Value) -> Value:
        """Return value, without its plan if this replica has since learned an epoch for that."""
        epochs = self._membership.epochs
        revision = epochs.get_plan_revision(frame)
        if (value.revision, value.plan_revision) == (epochs.get_revision(frame), revision):
            return value
        return replace(value, plan=b"", plan_revision=revision)

    def _find_round(self, ballot: Ballot, start: int) -> _Round | None:
        round_, now_ns = self.rounds.get(start), self._timeline.now.monotonic_ns
        # No quorum combines votes from across two disk losses.
        return round_ if round_ and round_.ballot == ballot and now_ns < round_.expiry_ns else None

    def _continue_round(self, prepared: _Round, span: Span) -> None:
        """Start phase 2 of a takeover.

        Peers may count its votes even after this replica has restarted. Its own promise must then
        be on disk, or its next report would let a peer that lost a promise vote without a fence.
        """
        if not prepared.voters.is_quorum(prepared.weights):
            fail_invariant(f"{prepared.ballot} proposes with only the promises {prepared.weights}")
        nodes = _list_acceptors(prepared, span)
        learners = nodes if self._membership.node in prepared.weights else ()
        incarnations = tuple(promise.incarnation for promise in prepared.promises.values())
        request = self._build_accept(prepared.ballot, span, prepared.voters, learners, incarnations)
        round_ = replace(prepared, start=span.start, stop=span.stop, request=request)
        round_.weights, round_.losses = {}, {}
        self._start_round(round_, nodes)

    def _build_accept(
        self,
        ballot: Ballot,
        span: Span,
        voters: Voters,
        learners: tuple[int, ...],
        incarnations: tuple[int, ...],
    ) -> Accept:
        epochs = self._membership.epochs
        revision = epochs.get_plan_revision(span.stop - 1)
        if groups := voters.sealed_groups:
            learners = ()  # They would count the quorum of one epoch only.
        return Accept(
            revision,
            ballot,
            span,
            learners,
            len(epochs.items),
            epochs.checksum,
            groups,
            epochs.get_revision(span.start),
            incarnations,
        )

    def _start_round(self, round_: _Round, nodes: Collection[int]) -> None:
        if self._membership.node in round_.epoch.configuration.members:
            # A fence covers every round that may count an old vote.
            self._fence.observe_frame(round_.stop - 1)
            self.rounds[round_.start] = round_
            if isinstance(round_.request, Accept):
                nodes = [node for node in nodes if node != self._membership.node]
                if self._accept_locally(round_, round_.request):
                    needs_receipt = round_.is_vote_held and self._timing.needs_parallel_writes
                    round_.request = replace(
                        round_.request, is_witnessed=True, needs_receipt=needs_receipt
                    )
            self._send_request(round_, nodes)

    def _accept_locally(self, round_: _Round, request: Accept) -> bool:
        """Accept request before any peer can, and return whether as a witness."""
        voters, node = round_.voters, self._membership.node
        may_hold = (
            round_.start > self._fence.frame
            and request.span.value.outcome != LOST_OUTCOME
            and len(voters.members) > 1
            and not voters.sealed_groups
        )
        if not may_hold:
            return self._acceptor.receive_accept(node, request)
        round_.is_vote_held = self._acceptor.hold_vote(request)
        return round_.is_vote_held

    def _release_vote(self, round_: _Round, request: Accept, weights: dict[int, int]) -> None:
        """Write the held vote if it is a quorum with weights, and if the disk accepts writes."""
        node = self._membership.node
        if round_.is_vote_held and round_.voters.is_quorum({**weights, node: UNFENCED_WEIGHT}):
            has_witness = UNFENCED_WEIGHT in map(weights.get, round_.voters.members)
            round_.is_vote_held = not self._acceptor.receive_accept(node, request, has_witness)

    def _request_proofs(self, round_: _Round, request: Accept) -> None:
        """Repeat phase 2 for the voters without a proof, since its quorum has decided the value."""
        round_.request = replace(request, is_decided=True, learners=(), needs_receipt=False)
        round_.weights = {node: round_.weights[node] for node in round_.proof_nodes}
        round_.losses = {node: round_.losses[node] for node in round_.proof_nodes}
        round_.retransmit_count, round_.only_voter, round_.is_vote_held = 0, None, False
        self._send_request(round_, sorted({*round_.voters.nodes} - round_.weights.keys()))

    def _retransmit_request(self, round_: _Round) -> None:
        nodes = {*round_.voters.nodes} - round_.weights.keys()
        if round_.is_vote_held and isinstance(round_.request, Accept):
            nodes.discard(self._membership.node)
            self._release_vote(round_, round_.request, round_.weights)
        if not round_.retransmit_count and isinstance(round_.request, Accept):
            nodes = nodes.difference(round_.request.learners) or nodes
            weight = round_.weights.get(self._membership.node)
            if weight and round_.request.learners:  # With this vote, they can learn the value.
                ballot, losses = round_.ballot, round_.losses[self._membership.node]
                is_proven = self._membership.node in round_.proof_nodes
                vote = Accepted(ballot, round_.start, weight, ballot.incarnation, losses, is_proven)
                self._outbox.send_message(nodes, vote)
        round_.retransmit_count += 1
        self._send_request(round_, sorted(nodes))

    def _send_request(self, round_: _Round, nodes: Collection[int]) -> None:
        assert round_.request is not None
        interval_ns = RETRANSMIT_INTERVAL_NS << round_.retransmit_count
        round_.retransmit_ns = self._timeline.now.monotonic_ns + interval_ns
        self._outbox.send_message(nodes, round_.request)

    def _finish_prepare(self, round_: _Round) -> None:
        round_.request, round_.retransmit_ns = None, NEVER_NS
        round_.is_restoration = self.losses.is_uncertain(round_.start, round_.losses)
        for start, stop, value in select_values(
            round_.start, round_.stop, round_.promises, round_.voters, round_.is_restoration
        ):
            if self._damaged.overlaps(start, stop) and not _may_replace_damage(round_, start, stop):
                continue
            if value is None and (value := self._build_value(round_, start, stop)) is None:
                self._outbox.effects.proposal_requests.append(ProposalRequest(start, True))
                round_.awaits_proposal = True
                return
            self._continue_round(round_, Span(start, stop, value))

    def _build_value(self, round_: _Round, start: int, stop: int) -> Value | None:
        """Return a value for the undecided [start, stop); None if the application has time to."""
        if round_.stop - round_.start > 1:
            abstain = Value(self._overloads.choose_abstain(start, stop, round_.epoch))
            if stop <= self._timeline.get_first_live_frame():
                return abstain
            # The end of a backlog names an owner, for a return to one-phase commits.
            revision = round_.epoch.configuration.revision
            abstain = replace(abstain, next_owner=self._membership.identity, revision=revision)
            return self._update_proposal(stop - 1, abstain)
        if (value := self.proposals.get(start)) is None:
            if self._timeline.get_age_ns(start) < LATEST_PROPOSAL_NS:
                return None
            value = Value(
                self._overloads.choose_abstain(start, stop, round_.epoch),
                next_owner=self._membership.identity,  # for a return to one-phase commits
                next_epoch=self._get_next_epoch(start),
                revision=round_.epoch.configuration.revision,
            )
        return self._update_proposal(start, value)

    def _announce_decision(self, round_: _Round, request: Accept) -> None:
        """Send the value to the replicas that cannot count the votes themselves."""
        membership, span = self._membership, request.span
        members = round_.epoch.configuration.members
        del self.rounds[round_.start]
        weights = [round_.weights[node] for node in members if node in round_.weights]
        if len(weights if len(round_.voters.members) > 1 else round_.weights) <= REPLICA_COUNT // 2:
            fail_invariant(f"frame {span.start} is decided by the votes {round_.weights}")
        self._learn_span(span)
        self._previous_round = round_
        nodes = {*members, *membership.list_reachable_peers()} - {membership.node}
        is_live = span.start >= self._timeline.get_first_live_frame()
        counted = [key for key in round_.proof_nodes if round_.weights[key] == UNFENCED_WEIGHT]
        if is_live and len({*counted}.intersection(members)) > REPLICA_COUNT // 2:
            nodes -= {*members}.intersection(request.learners)
        decided = Decided(len(membership.epochs.items), membership.epochs.checksum, [span])
        self._outbox.send_message(nodes, decided)


def _list_proof_members(round_: _Round) -> set[int]:
    """Return the members that have a proof. Beside a lone survivor, its successors count too."""
    nodes, members = {*round_.proof_nodes}, round_.voters.members
    return nodes.intersection(members) if len(members) > 1 else nodes


def _list_acceptors(prepared: _Round, span: Span) -> tuple[int, ...]:
    """Return the voters of phase 2. One that is no witness cannot help a quorum of witnesses.

    Its vote would prove nothing, so it gets the decision instead.
    """
    restarted = {key for key, item in prepared.promises.items() if span.start < item.witness_frame}
    weights = {node: item for node, item in prepared.weights.items() if node not in restarted}
    if not prepared.voters.is_quorum(weights):
        return prepared.voters.nodes
    return tuple(node for node in prepared.voters.nodes if node not in restarted)


def _may_replace_damage(round_: _Round, start: int, stop: int) -> bool:
    """Return whether a vote or a restore gives a value to the decided frames [start, stop)."""
    spans = (record.span for promise in round_.promises.values() for record in promise.accepted)
    return round_.is_restoration or any(item.start <= start and stop <= item.stop for item in spans)
