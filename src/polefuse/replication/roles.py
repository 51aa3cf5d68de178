"""Creates the roles of one replica, and connects them."""

from collections.abc import Callable

from polefuse.constants import PLAN_LEAD_FRAMES
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.clock.timing import FrameTiming
from polefuse.replication.commit_meter import CommitMeter
from polefuse.replication.consensus.acceptor import Acceptor
from polefuse.replication.consensus.commits import CommitReceiver
from polefuse.replication.consensus.decision_stream import DecisionStream
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.outages import OutageFiller
from polefuse.replication.consensus.ownership import Ownership
from polefuse.replication.consensus.proofs import ProofExchange
from polefuse.replication.consensus.proposer import Proposer
from polefuse.replication.consensus.takeover import TakeoverScheduler
from polefuse.replication.consensus.vote_writer import VoteWriter
from polefuse.replication.heartbeats import Heartbeats
from polefuse.replication.history.reader import Reader
from polefuse.replication.history.repair import HistoryCopier, Scrubber
from polefuse.replication.history.retention import Retention
from polefuse.replication.history.segment_copier import SegmentCopier
from polefuse.replication.history.sources import HistorySources
from polefuse.replication.history.writer import HistoryWriter
from polefuse.replication.interface import Instant
from polefuse.replication.load.circuit_breaker import CircuitBreaker
from polefuse.replication.load.overloads import OverloadRecord
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.replication.membership.epoch_log import EpochLog
from polefuse.replication.membership.epochs import EpochList
from polefuse.replication.membership.group_view import MutableMembership
from polefuse.replication.membership.reconfiguration import Reconfigurer
from polefuse.replication.outbox import Outbox
from polefuse.replication.publication import PublicationQueue
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.fence import Fence
from polefuse.replication.status import StatusBuilder
from polefuse.storage.values import (
    LOST_OUTCOME,
    NO_FRAME,
    EpochSettings,
    Owner,
    Span,
)


class ReplicaRoles:
    """The base of Replica, which describes the arguments. It passes each decision to the roles."""

    def __init__(
        self,
        identity: Owner,
        phase_ns: int,
        site_first_frame: int,
        target: EpochSettings,
        now: Instant,
        worker_load: WorkerLoad,
        convert_outage: Callable[[bytes], bytes],
        build_outage: Callable[[EpochSettings], bytes],
    ) -> None:
        self.identity = identity
        self._timeline = timeline = Timeline(phase_ns, now)
        self.clock_offset_ns = timeline.clock.offset_ns  # the group's Unix time minus monotonic
        epochs = EpochList(build_outage)
        self._membership = membership = MutableMembership(identity, target, timeline, epochs)
        self._site_first_frame = site_first_frame
        membership.set_target(target, site_first_frame)
        self._outbox = outbox = Outbox(identity.node, membership.epochs)
        self._load = worker_load
        self._fence = fence = Fence(timeline, membership)
        self._writer = writer = VoteWriter(timeline, outbox)
        self._learner = learner = Learner(timeline, membership, outbox, fence, writer)
        self._stream = stream = DecisionStream(timeline, membership, outbox, learner)
        self._epoch_log = epoch_log = EpochLog(timeline, membership, fence, writer, learner)
        self._retention = retention = Retention(timeline, membership, outbox, learner)
        self._losses = losses = DiskLosses(timeline, membership, writer, learner.damaged)
        self._overloads = OverloadRecord(timeline, membership, worker_load, convert_outage)
        self._acceptor = acceptor = Acceptor(
            timeline, membership, outbox, fence, learner, writer, losses, self._overloads
        )
        self._proofs = proofs = ProofExchange(
            timeline, membership, fence, writer, learner, acceptor
        )
        self._history = HistoryWriter(timeline, membership, outbox, fence, writer, learner, proofs)
        self._reconfigurer = reconfigurer = Reconfigurer(
            timeline,
            membership,
            outbox,
            fence,
            learner,
            stream,
            epoch_log,
            losses,
            site_first_frame,
        )
        self._timing = timing = FrameTiming(timeline, membership, worker_load)
        self._commit_meter = CommitMeter()
        self._proposer = proposer = Proposer(
            timeline,
            membership,
            outbox,
            fence,
            learner.damaged,
            losses,
            self._overloads,
            acceptor,
            timing,
            self._learn_span,
            reconfigurer.get_next_epoch,
        )
        self._outages = OutageFiller(timeline, membership, learner, proposer)
        self._ownership = ownership = Ownership(timeline, membership, outbox, timing, worker_load)
        self._breaker = breaker = CircuitBreaker(timeline, membership, timing, worker_load)
        self._takeovers = TakeoverScheduler(
            timeline,
            membership,
            outbox,
            learner,
            stream,
            epoch_log,
            proposer,
            writer,
            timing,
            breaker,
            worker_load,
        )
        self._heartbeats = Heartbeats(
            timeline,
            membership,
            outbox,
            worker_load,
            fence,
            learner,
            acceptor,
            ownership,
            reconfigurer,
            losses,
            epoch_log,
            retention,
        )
        self._sources = sources = HistorySources(
            timeline, membership, outbox, fence, learner, proofs, convert_outage
        )
        self._publications = PublicationQueue(
            timeline, membership, outbox, learner, proposer, sources
        )
        self._reader = Reader(
            timeline, membership, outbox, fence, learner, sources, losses, retention
        )
        self._segments = segments = SegmentCopier(timeline, membership, outbox, learner)
        self._copier = HistoryCopier(
            timeline, membership, outbox, worker_load, learner, sources, segments
        )
        self._scrubber = Scrubber(timeline, membership, outbox, learner, sources)
        self._commits = CommitReceiver(membership, learner, losses, self._learn_span)
        self._status = StatusBuilder(
            timeline, membership, fence, learner, ownership, sources, losses
        )

    def _learn_span(self, span: Span) -> None:
        is_newest = span.start > self._learner.newest_frame
        if not self._learner.known.covers(span.start, span.stop):
            self._epoch_log.observe_decision(span)
        self._learner.learn_span(span, is_logged=self._acceptor.has_accepted(span))
        self._takeovers.observe_decision(span)
        if is_newest and (nodes := self._takeovers.cut_links.list_cut_nodes(span.start)):
            self._learner.send_spans(nodes, [span])
        self._stream_decisions()
        # In a backlog, the missed decisions are only waiting in queues.
        if is_newest and self._stream.next_frame < span.start and not self._load.is_backlogged:
            self._stream.request_missed_decisions()

    def _stream_decisions(self) -> None:
        for decision in (decisions := self._stream.take_decisions()):
            if decision.outcome == LOST_OUTCOME:
                continue
            self._outbox.effects.decisions.append(decision)
            self._ownership.observe_decision(decision)
            self._commit_meter.record_decision(
                decision.frame, self._timeline.now.monotonic_ns, decision.author == self.identity
            )
            self._heartbeats.announce_load()
            if decision.next_owner == self.identity:
                self._reconfigurer.request_seal(frame := decision.frame + PLAN_LEAD_FRAMES)
                value = self._proposer.proposals.get(frame)  # made while this commit was stalled
                if value and self._ownership.claim_owner_ballot(frame):
                    hedge_ns = self._timeline.now.monotonic_ns
                    if self._timing.needs_fewest_voters:
                        hedge_ns += self._timing.compute_hedge_delay_ns(0)
                    self._proposer.submit_proposal(frame, value, is_owner=True, hedge_ns=hedge_ns)
        self._publications.publish_decisions(decisions)
        if self._publications.find_held_frame() != NO_FRAME and self._may_repair:
            self._fill_outages()

    @property
    def _may_repair(self) -> bool:
        return self._timeline.clock.is_synchronized and not self._learner.is_backlogged

    def _fill_outages(self) -> None:
        self._outages.fill_outages(
            self._acceptor.get_sealed_frame(),
            self._breaker.is_recovering,
            self._publications.find_held_frame(),
            self._timing.round_timeout_ns,
        )
