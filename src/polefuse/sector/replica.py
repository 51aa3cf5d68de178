"""The state machine of one sector on one node, which both runtimes drive."""

from collections.abc import Callable, Generator, Mapping, Sequence
from functools import partial
from typing import Final

import msgspec

from polefuse.codec.bundle import ModelBundle
from polefuse.constants import (
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
)
from polefuse.planner.hints import SKIP_PERIOD_FRAMES
from polefuse.replication.checkpoints import find_newest_plan
from polefuse.replication.interface import (
    Decision,
    Effects,
    Instant,
    PeerMessage,
    Permit,
    VoteBound,
)
from polefuse.replication.limits import NEVER_NS
from polefuse.replication.load.worker_load import LoadLevel, WorkerLoad
from polefuse.sector.batching import find_next_batch_ns
from polefuse.sector.coverage.handover import MAP_PREFIX, receive_maps
from polefuse.sector.frame_plan import decode_saved_plan
from polefuse.sector.pipeline_builds import PipelineBuild
from polefuse.sector.queries import SectorQueries
from polefuse.sector.relay import Relay, RelayMessage, decode_relay, encode_relay
from polefuse.sector.settings import SectorSettings
from polefuse.sector.shedding import RELEASE_SLACK_NS, EarlyAbstains
from polefuse.sector.snapshots import SNAPSHOT_PREFIX
from polefuse.storage.requests import LoadVotes, StorageCompletion
from polefuse.storage.values import Owner
from polefuse.wire.drops import DropReason

# Replication's messages are MessagePack, in which this byte is never used.
_RELAY_PREFIX: Final = b"\xc1"
# The planned frames, and the decided ones whose late uploads still inform the planner.
_RELAYED_FRAME_COUNT: Final = 2 * PLAN_LEAD_FRAMES
# Calibration searches in short steps, after a frame's outcome has been committed and delivered.
_FIRST_MONITOR_STEP_NS: Final = 20 * MILLISECOND_NS
_MONITOR_STEP_PERIOD_NS: Final = 3 * MILLISECOND_NS
STARTED_FUSION_RANK: Final = 1  # of get_timer_rank


class SectorReplica(SectorQueries):
    """Composes ingest, the frame pipeline and the downlink with a replication Replica.

    After each input, the caller executes take_effects(), sends take_datagrams(), and calls
    handle_timer when the monotonic clock reaches get_deadline_ns(). identity.incarnation must be
    a new random 63-bit number on every start. bundles holds, by hash, those that settings name.
    """

    def __init__(
        self,
        identity: Owner,
        settings: SectorSettings,
        bundle: ModelBundle,
        pole_keys: Mapping[int, bytes],
        now: Instant,
        worker_load: WorkerLoad | None = None,
        bundles: Mapping[str, ModelBundle] = {},
    ) -> None:
        super().__init__(identity, settings, bundle, now, worker_load or WorkerLoad(), bundles)
        self._relay = Relay(identity.node)
        self._early_abstains = EarlyAbstains(settings.layout.phase_ns)
        self._effects: Effects | None = self._replica.take_effects()
        self._batch_ns = 0  # the newest, on the group clock
        self._batch_deadline_ns = now.monotonic_ns
        self._monitor_deadline_ns = NEVER_NS
        self._close_steps: Generator[None, None, dict[int, RelayMessage]] | None = None
        self._held_inputs: list[Callable[[Instant], None]] = []  # until _close_steps has ended
        self.set_pole_keys(pole_keys)

    def receive_datagrams(self, datagrams: bytes) -> None:
        """Queue datagrams, which datagram_batch.py describes. It has no effects or deadline."""
        # Before the first decision, the group clock may be this node's wrong one.
        if datagrams and self._ingest.collections:
            self._ingest.queue_datagrams(datagrams)
        elif datagrams:
            for hello, monotonic_ns in self._ingest.list_verified_hellos(datagrams):
                pole_count = len(self._sessions.by_pole)
                self._replica.observe_pole_clock(hello.pole, hello.frame, monotonic_ns, pole_count)
                self._replica.observe_hello(hello.pole, hello.frame, hello.is_uploading, pole_count)

    def receive_message(self, now: Instant, node: int, payload: bytes) -> None:
        """Handle a PeerMessage from node. A malformed payload is dropped."""
        if self._close_steps:
            self._held_inputs.append(partial(self.receive_message, node=node, payload=payload))
        elif payload.startswith(SNAPSHOT_PREFIX):
            exchange, proposer = self._decisions.snapshots, self._proposer
            snapshot, answers = exchange.receive_message(node, payload, node == self.owner_node)
            proposer.calibration_snapshot = snapshot or proposer.calibration_snapshot
            self._effects = self._effects or Effects()
            self._effects.messages += answers
        elif payload.startswith(MAP_PREFIX):
            maps = self._proposer.pipeline.coverage_maps
            poles = self._ingest.declarations, self._sessions, self.outcomes.newest_frame
            inner, answers = receive_maps(maps, *poles, node, payload, node == self.owner_node)
            self._effects = self._effects or Effects()
            self._effects.messages += answers
            if inner.startswith(SNAPSHOT_PREFIX):
                self.receive_message(now, node, inner)
        elif payload.startswith(_RELAY_PREFIX):
            self._receive_relay(now.monotonic_ns + self.clock_offset_ns, node, payload)
        else:
            self._replica.receive_message(now, node, payload)
            self._collect_effects(now)

    def complete_storage(self, now: Instant, completion: StorageCompletion) -> None:
        """Handle the completion of a storage request."""
        if self._close_steps:
            self._held_inputs.append(partial(self.complete_storage, completion=completion))
            return
        if isinstance(completion.request, LoadVotes):
            plan = decode_saved_plan(find_newest_plan(completion.records).plan)
            self._proposer.pole_faults = plan.pole_faults if plan else None
            self._ingest.declarations.expect_declarations(plan.declared_poles if plan else b"")
        self._replica.complete_storage(now, completion)
        self._collect_effects(now)

    def handle_timer(self, now: Instant) -> None:
        """Do the work that is due. Pass in the datagrams that have arrived first.

        Frames are fused only here, one per call, so that no commit or result waits for fusion. A
        long fusion takes several calls.
        """
        if self._close_steps:
            self._continue_close(now, self._close_steps)
            return
        time_ns = now.monotonic_ns + self.clock_offset_ns
        self._downlink.may_clock_be_behind = self._replica.may_clock_be_behind(now)
        close_ns = self._proposer.deadline_ns - self.clock_offset_ns
        batch_ns = min(self._batch_deadline_ns, close_ns)
        self._load.record_timer(batch_ns, now.monotonic_ns)
        if (early := self._early_abstains).deadline_ns != NEVER_NS:
            early.advance_deadline(time_ns, now.monotonic_ns - self.get_deadline_ns())
        if now.monotonic_ns >= batch_ns:
            self._process_batch(time_ns)
        if now.monotonic_ns >= self._replica.get_deadline_ns():
            self._replica.handle_timer(now)
            self._collect_effects(now)
        elif time_ns >= self._proposer.deadline_ns:
            self._continue_close(now, self._proposer.handle_deadline(now, time_ns))
        elif time_ns >= self._early_abstains.deadline_ns:
            self._collect_effects(now)
        elif now.monotonic_ns >= self._monitor_deadline_ns:
            self._run_monitor_step(now)

    def read_outcomes(
        self, now: Instant, request_id: int, first_frame: int, frame_count: int = 1
    ) -> None:
        """Request one ReadAnswer with up to frame_count outcomes from first_frame."""
        if self._close_steps:
            self._held_inputs.append(
                lambda later: self.read_outcomes(later, request_id, first_frame, frame_count)
            )
            return
        self._replica.read_outcomes(now, request_id, first_frame, frame_count)
        self._collect_effects(now)

    def set_target(self, settings: SectorSettings) -> None:
        """Request settings, which take effect from a future frame that the members agree on."""
        if self._close_steps:
            self._held_inputs.append(lambda _: self.set_target(settings))
            return
        self._proposer.set_target(settings)
        self._replica.set_target(
            settings.build_configuration(self._bundles.list_hashes(settings)[0])
        )

    def start_pipeline_build(self, target: SectorSettings) -> PipelineBuild | None:
        """Return work that would delay the first frame of target. The caller must run it."""
        return self._proposer.start_pipeline_build(target)

    def inherit_vote_bound(self, bound: VoteBound) -> None:
        """Pass in the final vote_bound of the directly preceding run, before any input."""
        self._replica.inherit_vote_bound(bound)

    def set_discard_handler(self, discard: Callable[[object], None]) -> None:
        """Pass each replaced pipeline to discard, which can free it outside of a frame."""
        self._proposer.discard_pipeline = discard

    def apply_permit(self, now: Instant, permit: Permit) -> None:
        """Allow this run what permit states. Repeat it until get_status shows its effect."""
        if self._close_steps:
            self._held_inputs.append(partial(self.apply_permit, permit=permit))
            return
        self._replica.apply_permit(now, permit)
        self._collect_effects(now)

    def set_pole_keys(
        self, pole_keys: Mapping[int, bytes], previous_keys: Mapping[int, Sequence[bytes]] = {}
    ) -> None:
        """Replace the current keys and those that stay valid, by pole ID, with immediate effect."""
        self._sessions.set_keys(pole_keys, previous_keys)
        for newest in self._ingest.open_collections[-1:]:
            for window in self._ledger.list_unexpired_windows(newest.frame + 1):
                self._sessions.merge_boots(newest.pole_ids, window.grants.boots)

    def set_can_own(self, can_own: bool) -> None:
        """Without can_own, this replica owns frames only if no other one can."""
        self._replica.set_can_own(can_own)

    def set_priorities(self, nodes: tuple[int, ...]) -> None:
        """Prefer the members as owner and standby in this order; if empty, in the epoch's."""
        self._replica.set_priorities(nodes)

    def list_role_orders(self, now: Instant) -> list[tuple[int, ...]]:
        """Return the members' roles, and then the other orders that would take effect."""
        return self._replica.list_role_orders(now)

    def take_effects(self) -> Effects:
        """Return the effects since the previous call. Their decisions are those to publish."""
        effects, self._effects = self._effects, None
        return effects or Effects()

    def take_datagrams(self) -> bytes:
        """Return the datagrams to send from the sector's UDP socket, each with its address."""
        return self._downlink.take_datagrams()

    def get_deadline_ns(self) -> int:
        """Return the monotonic time at which handle_timer is due, which may have passed."""
        if self._close_steps:
            return self._proposer.deadline_ns - self.clock_offset_ns
        return min(
            self._replica.get_deadline_ns(),
            self._batch_deadline_ns,
            self._monitor_deadline_ns,
            min(self._proposer.deadline_ns, self._early_abstains.deadline_ns)
            - self.clock_offset_ns,
        )

    def get_timer_rank(self, now_ns: int) -> int:
        """Return the order of a due timer: 0 if it is short, and else that of a fusion.

        A fusion that has started comes first, and then that of the oldest frame.
        """
        if self._close_steps:
            return STARTED_FUSION_RANK
        if now_ns >= self._replica.get_deadline_ns():
            return 0
        return self._proposer.find_fusion_rank(now_ns + self.clock_offset_ns)

    @property
    def _is_owner_shedding(self) -> bool:
        """Whether all open plans shed frames. The owner is then their only receiver."""
        collections = self._ingest.open_collections
        return bool(collections) and all(
            item.plan.served_count < SKIP_PERIOD_FRAMES for item in collections
        )

    def _continue_close(
        self, now: Instant, steps: Generator[None, None, dict[int, RelayMessage]]
    ) -> None:
        self._close_steps = None
        try:
            next(steps)
        except StopIteration as end:
            self._send_relays(end.value)
        else:
            self._close_steps = steps
            return
        self._schedule_monitor_step(now.monotonic_ns + _FIRST_MONITOR_STEP_NS)
        self._schedule_batch(now.monotonic_ns + self.clock_offset_ns)
        self._collect_effects(now)
        while self._held_inputs:
            self._held_inputs.pop(0)(now)

    def _receive_relay(self, time_ns: int, node: int, payload: bytes) -> None:
        try:
            message = decode_relay(memoryview(payload)[len(_RELAY_PREFIX) :])
        except msgspec.DecodeError:
            self._counters.drop_counts[DropReason.MALFORMED] += 1
            return
        self._ingest.receive_relay(time_ns, node, message)
        if any(message.logs.values()):
            self._plans.receivers.observe_uploads(node)
        if message.hellos:
            self._plans.receivers.observe_hellos(node, message.hellos[-1].frame, message.hellos)
        for frame, batch_ns in message.requested_batches_ns.items():
            collection = self._ingest.collections.get(frame)
            if collection and not (collection.is_owned or collection.is_closed):
                collection.batch_ns = max(batch_ns, collection.batch_ns, self._batch_ns + 1)
                self._relay.redirect_frame(frame, node)
                self._proposer.announce_close(collection)
                self._schedule_batch(time_ns)
        self._proposer.update_deadline(time_ns)

    def _collect_effects(self, now: Instant) -> None:
        """Act on the Replica's decisions and proposal requests, and pass on its other effects."""
        new, effects = self._replica.take_effects(), self._effects
        decisions, new.decisions = new.decisions, []
        if effects is None:
            self._effects = effects = new
        else:
            effects.messages += new.messages
            effects.storage_requests += new.storage_requests
            effects.read_answers += new.read_answers
        if decisions or new.publications or new.proposal_requests:
            time_ns = now.monotonic_ns + self.clock_offset_ns
            for decision in decisions:
                self._decisions.apply_decision(time_ns, decision, effects)
            for decision in new.publications:
                self._queue_decision(time_ns, decision, effects)
            self._proposer.update_requests(time_ns, new.proposal_requests)
            self._schedule_batch(time_ns)
        if (early := self._early_abstains).deadline_ns != NEVER_NS:
            time_ns = now.monotonic_ns + self.clock_offset_ns
            is_due = time_ns >= early.deadline_ns - RELEASE_SLACK_NS
            if is_due or effects.decisions or effects.read_answers:
                effects.decisions += early.release_decisions(time_ns)
            if early.deadline_ns != NEVER_NS:
                early.advance_deadline(time_ns, self._load.meter.timer_lag_ns)
        if answers := effects.read_answers:
            time_ns = now.monotonic_ns + self.clock_offset_ns
            is_synchronized = self._replica.is_clock_synchronized
            effects.read_answers = [
                early.hide_outcomes(item, time_ns, is_synchronized) for item in answers
            ]

    def _queue_decision(self, time_ns: int, decision: Decision, effects: Effects) -> None:
        """Add decision to effects, or hold it if it is an early abstain."""
        offset_ns = time_ns - self._decisions.settings.layout.get_capture_ns(decision.frame)
        if offset_ns < 0 and self.outcomes.result_frame != decision.frame:
            self._early_abstains.hold_decision(decision)
            return
        if self._early_abstains.deadline_ns != NEVER_NS:
            effects.decisions += self._early_abstains.release_decisions()
        effects.decisions.append(decision)

    def _schedule_monitor_step(self, deadline_ns: int) -> None:
        has_step = self._proposer.pipeline.fusion.calibration.monitor.has_step
        has_step &= not self._load.is_shedding
        self._monitor_deadline_ns = deadline_ns if has_step else NEVER_NS

    def _run_monitor_step(self, now: Instant) -> None:
        """Advance calibration's proposals. A worker that is short of time runs one step a frame."""
        self._proposer.pipeline.fusion.calibration.monitor.run_step()
        has_time = self._load.level is LoadLevel.NORMAL
        next_ns = now.monotonic_ns + _MONITOR_STEP_PERIOD_NS
        self._schedule_monitor_step(next_ns if has_time else NEVER_NS)

    def _schedule_batch(self, time_ns: int) -> None:
        """Lag is measured from the deadline, so it is never backdated, and stays once it is due."""
        if self._batch_deadline_ns > time_ns - self.clock_offset_ns:
            previous_ns = min(self._batch_ns, time_ns)  # the group clock can step backwards
            # The lag of its timers tells a relieved worker whether it still loses CPU time.
            gets_uploads = self._ingest.gets_uploads and not self._is_owner_shedding
            needs_timer = gets_uploads or self._load.needs_relief
            collections = self._ingest.open_collections
            batch_ns = find_next_batch_ns(time_ns, previous_ns, collections, needs_timer)
            self._batch_deadline_ns = max(batch_ns, time_ns) - self.clock_offset_ns

    def _process_batch(self, time_ns: int) -> None:
        layout, ingest = self._decisions.settings.layout, self._ingest
        self._batch_ns, self._batch_deadline_ns = time_ns, NEVER_NS
        if ingest.open_collections and ingest.open_collections[-1].capture_ns <= time_ns:
            self._decisions.add_provisional_collections(time_ns)
        self._schedule_batch(time_ns)
        self._downlink.repeat_replies()
        ingest.process_datagrams(time_ns, self.clock_offset_ns)
        if hellos := ingest.take_direct_hellos():
            pole_count = len(self._sessions.by_pole)
            for hello in hellos:
                self._replica.observe_hello(hello.pole, hello.frame, hello.is_uploading, pole_count)
            self._plans.receivers.observe_hellos(
                self.identity.node, layout.get_frame(time_ns), hellos
            )
        collections = [*ingest.collections.values()][-_RELAYED_FRAME_COUNT:]
        members = self._decisions.settings.members
        is_shedding = self._is_owner_shedding or self._load.is_shedding
        self._send_relays(
            self._relay.build_batch(
                time_ns, collections, self.owner_node, members, hellos, is_shedding
            )
        )

    def _send_relays(self, messages: Mapping[int, RelayMessage]) -> None:
        for node, message in messages.items():
            payload = _RELAY_PREFIX + encode_relay(message)
            self._counters.relayed_bytes += len(payload)
            self._effects = self._effects or Effects()
            self._effects.messages.append(PeerMessage(node, payload, is_bulk=False))
