"""One run of a simulated node: the production Replica and Storage under a minimal application."""

from collections.abc import Callable
from random import Random
from typing import Any, Final

from polefuse.constants import (
    FRAME_PERIOD_NS,
    LATEST_CLOSE_NS,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
)
from polefuse.replication.interface import (
    Decision,
    Instant,
    ProposalRequest,
    ReadAnswer,
    ReplicaStatus,
)
from polefuse.replication.limits import EARLIEST_VOTE_NS, GRANT_HORIZON_FRAMES
from polefuse.replication.load.worker_load import LoadLevel, WorkerLoad
from polefuse.replication.replica import Replica
from polefuse.simulation.schedules.environment import Environment, ObservedDisk, ProcessKilledError
from polefuse.simulation.schedules.schedule import FaultKind, draw_duration_ns
from polefuse.simulation.schedules.trace import (
    FIRST_FRAME,
    Delivery,
    Reread,
    SavedProof,
    ServedOutcome,
)
from polefuse.storage.executor import Storage
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.requests import (
    AcceptRecord,
    Lane,
    ManifestRecord,
    StorageCompletion,
    StorageRequest,
    WriteVotes,
)
from polefuse.storage.values import EpochSettings, Owner

_EARLIEST_CLOSE_NS: Final = 40 * MILLISECOND_NS
_FUSION_RANGE_MS: Final = (2, 20)
_FSYNC_RANGE_MS: Final = (0.3, 5)
_SHED_SHARE: Final = 0.8  # of the frames of a saturated worker
_REREAD_PROBABILITY: Final = 0.1
_MAX_REREAD_AGE_FRAMES: Final = 100

SendFunction = Callable[[int, int, bytes], None]


class NodeProcess:
    """Proposes "<result N>" as the owner, and "<blank N>" at a takeover or without poles.

    Its plan lists, for each planned frame, the revision whose budget it would have used.
    """

    def __init__(
        self,
        environment: Environment,
        node: int,
        disk: ObservedDisk,
        target: EpochSettings,
        send: SendFunction,
    ) -> None:
        self.node = node
        self._environment = environment
        self._disk = disk
        self._send = send
        self._monotonic_origin_ns = environment.rng.getrandbits(50)
        self._storage = Storage(disk)
        self._queues: dict[Lane, list[StorageRequest]] = {lane: [] for lane in Lane}
        self._is_running = True
        self._deferrable_ids: set[int] = set()  # of such requests since the latest input
        self._held_completions: list[StorageCompletion] = []
        self._timer_ns: int | None = None
        self._read_callbacks: dict[int, Callable[[ReadAnswer], None] | None] = {}
        identity = Owner(node, environment.rng.getrandbits(63))
        self.worker_load = WorkerLoad()
        self.worker_load.utilization = environment.trace.schedule.utilization
        if environment.trace.schedule.is_saturated:
            self.worker_load.level = LoadLevel.SATURATED
        self.replica = Replica(
            identity, 0, FIRST_FRAME, target, self._read_clocks(), self.worker_load
        )
        self._apply_effects()

    @property
    def has_pending_final_read(self) -> bool:
        return any(self._read_callbacks.values())

    def deliver_input(self, method: Callable[..., None], *arguments: Any) -> None:
        """Call method(now, *arguments) and apply the effects, as soon as the process runs."""
        environment = self._environment
        if cost_ns := environment.trace.schedule.input_cost_ns:
            cost_ns = round(cost_ns * environment.rng.expovariate(1))
            environment.core_idle_ns = max(environment.core_idle_ns, environment.now_ns) + cost_ns
            environment.call_at(environment.core_idle_ns, self._run_input, method, *arguments)
        else:
            self._run_input(method, *arguments)

    def _run_input(self, method: Callable[..., None], *arguments: Any) -> None:
        environment = self._environment
        if not self._is_running:
            return
        if pause := environment.find_fault(self.node, FaultKind.PAUSE):
            # After a pause, the messages are handled either before or after all other inputs.
            is_second = (method == self.replica.receive_message) == (pause.at_ns % 2 == 0)
            resume_ns = pause.at_ns + pause.duration_ns + 1 + is_second
            environment.call_at(resume_ns, self._run_input, method, *arguments)
            return
        is_completion = method == self.replica.complete_storage
        if is_completion and id(arguments[0].request) in self._deferrable_ids:
            self._held_completions.append(*arguments)
            return
        self._deferrable_ids.clear()
        while self._held_completions:
            self.replica.complete_storage(self._read_clocks(), self._held_completions.pop(0))
        method(self._read_clocks(), *arguments)
        self._apply_effects()

    def read_frames(
        self, frame: int, frame_count: int, callback: Callable[[ReadAnswer], None] | None = None
    ) -> None:
        """Read from frame and record the answer. A read with a callback counts as final."""
        request_id = self._environment.rng.getrandbits(63)
        self._read_callbacks[request_id] = callback
        arguments = (self.replica.read_outcomes, request_id, frame, frame_count)
        self._environment.call_at(self._environment.now_ns, self.deliver_input, *arguments)

    def get_status(self) -> ReplicaStatus:
        """Return the replica's status."""
        return self.replica.get_status(self._read_clocks())

    def kill_process(self) -> None:
        """Stop at a random point of the storage requests in progress."""
        self._is_running = False
        self._disk.is_process_killed = True
        for queue in self._queues.values():
            try:
                self._storage.execute_requests(
                    queue[: self._environment.rng.randint(0, len(queue))]
                )
            except ProcessKilledError:
                continue
        self._disk.is_process_killed = False

    def _read_clocks(self) -> Instant:
        now_ns = self._environment.now_ns
        skew = self._environment.find_fault(self.node, FaultKind.SKEW_CLOCK)
        wall_ns = FIRST_FRAME * FRAME_PERIOD_NS + now_ns + (skew.amount if skew else 0)
        return Instant(self._monotonic_origin_ns + now_ns, wall_ns)

    def _apply_effects(self) -> None:
        environment = self._environment
        effects = self.replica.take_effects()
        for message in effects.messages:
            if not (
                message.is_bulk and environment.find_fault(message.node, FaultKind.DROP_HISTORY)
            ):
                self._send(self.node, message.node, message.payload)
        for request in effects.storage_requests:
            queue = self._queues[request.lane]
            queue.append(request)
            if request.is_deferrable:
                self._deferrable_ids.add(id(request))
            if len(queue) == 1:
                self._schedule_batch(queue)
        for decision in effects.decisions:
            self._record_decision(decision)
        environment.trace.publications[self.replica.identity.incarnation] += [
            ServedOutcome(environment.now_ns, self.node, item.frame, item.outcome)
            for item in effects.publications
        ]
        for proposal_request in effects.proposal_requests:
            self._schedule_proposal(proposal_request)
        for answer in effects.read_answers:
            callback = self._read_callbacks.pop(answer.request_id)
            reread = Reread(environment.now_ns, self.node, answer, is_final=callback is not None)
            environment.trace.rereads.append(reread)
            if callback is not None:
                callback(answer)
        deadline_ns = self.replica.get_deadline_ns() - self._monotonic_origin_ns
        if self._timer_ns is None or deadline_ns < self._timer_ns:
            self._timer_ns = deadline_ns
            environment.call_at(deadline_ns, self.deliver_input, self._fire_timer, deadline_ns)

    def _fire_timer(self, now: Instant, timer_ns: int) -> None:
        if timer_ns == self._timer_ns:
            self._timer_ns = None
            self.replica.handle_timer(now)
            assert self.replica.get_deadline_ns() > now.monotonic_ns, "the timer would spin"

    def _schedule_batch(self, queue: list[StorageRequest]) -> None:
        environment = self._environment
        delay_ns = draw_duration_ns(environment.rng, *_FSYNC_RANGE_MS)
        if stall := environment.find_fault(self.node, FaultKind.STALL_DISK):
            delay_ns += min(stall.amount, stall.at_ns + stall.duration_ns - environment.now_ns)
        environment.call_at(environment.now_ns + delay_ns, self._execute_batch, queue, len(queue))

    def _execute_batch(self, queue: list[StorageRequest], request_count: int) -> None:
        if self._is_running:
            for completion in self._storage.execute_requests(queue[:request_count]):
                if isinstance(completion.request, WriteVotes) and completion.error is None:
                    self._record_proofs(completion.request)
                self.deliver_input(self.replica.complete_storage, completion)
            del queue[:request_count]
            if queue:
                self._schedule_batch(queue)

    def _record_proofs(self, request: WriteVotes) -> None:
        frames = FrameSet()
        for record in request.records:
            if isinstance(record, AcceptRecord) and record.has_proven_result:
                frames.add_range(record.span.start, record.span.stop)
            elif isinstance(record, ManifestRecord):
                stored = FrameSet(record.stored_bounds).subtract(FrameSet(record.lost_bounds))
                for start, stop in stored.list_ranges():
                    frames.add_range(max(start, record.expiry_frame), stop)
        self._environment.trace.proofs += [
            SavedProof(self._environment.now_ns, self.node, *item) for item in frames.list_ranges()
        ]

    def _record_decision(self, decision: Decision) -> None:
        environment, rng = self._environment, self._environment.rng
        used_epoch = self.replica.get_epoch(decision.frame)
        assert used_epoch is not None
        revisions = (
            used_epoch.configuration.revision,
            self.replica.get_decided_revision(decision.frame),
        )
        delivery = Delivery(environment.now_ns, *self.replica.identity, decision, *revisions)
        environment.trace.deliveries.append(delivery)
        frame = decision.frame + PLAN_LEAD_FRAMES
        if (epoch := self.replica.get_epoch(frame)) and decision.next_owner is not None:
            members = epoch.configuration.members
            self.replica.expect_close(frame, self._draw_close_offset_ns(frame), members)
        if rng.random() < _REREAD_PROBABILITY:
            oldest_age = min(environment.trace.schedule.retention_frames, _MAX_REREAD_AGE_FRAMES)
            age = rng.choice((oldest_age, int(_MAX_REREAD_AGE_FRAMES ** rng.random())))
            self.read_frames(decision.frame - age + rng.randint(-3, 3), rng.choice((1, 5)))

    def _draw_close_offset_ns(self, frame: int) -> int:
        """Return the same offset on every node, as if the plan of frame held it."""
        rng = Random(self._environment.trace.schedule.seed * FIRST_FRAME + frame)
        return rng.randint(_EARLIEST_CLOSE_NS, LATEST_CLOSE_NS)

    def _schedule_proposal(self, request: ProposalRequest) -> None:
        environment = self._environment
        origin_ns = self._monotonic_origin_ns + self.replica.clock_offset_ns
        close_ns = request.frame * FRAME_PERIOD_NS + self._draw_close_offset_ns(request.frame)
        if environment.trace.schedule.is_saturated and environment.rng.random() < _SHED_SHARE:
            close_ns = request.frame * FRAME_PERIOD_NS + EARLIEST_VOTE_NS
        close_ns = max(close_ns - origin_ns, environment.now_ns)
        proposal_ns = close_ns + draw_duration_ns(environment.rng, *_FUSION_RANGE_MS)
        environment.call_at(proposal_ns, self.deliver_input, self._propose_frame, request)

    def _propose_frame(self, now: Instant, request: ProposalRequest) -> None:
        proposed_frames = self._environment.trace.proposed_frames
        has_poles = self._environment.find_fault(self.node, FaultKind.LOSE_POLES) is None
        is_starved = not has_poles and not request.is_takeover
        label = b"result" if has_poles and not request.is_takeover else b"blank"
        label = label.ljust(self._environment.trace.schedule.outcome_bytes, b"_")
        outcome = b"<%b %d>" % (label, len(proposed_frames))
        proposed_frames[outcome] = request.frame
        next_owner = self.replica.choose_next_owner(now, request.frame, is_starved)
        offsets = range(PLAN_LEAD_FRAMES, GRANT_HORIZON_FRAMES + 1)
        revisions = [self.replica.get_decided_revision(request.frame + item) for item in offsets]
        plan = b" ".join(b"%d" % revision for revision in revisions)
        self.replica.propose_outcome(now, request.frame, outcome, plan, next_owner)
