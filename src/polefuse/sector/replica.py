"""The state machine of one sector on one node, which both runtimes drive."""

from collections.abc import Mapping, Sequence
from functools import partial
from typing import Final

import msgspec
from msgspec.structs import replace

from polefuse.codec.bundle import ModelBundle
from polefuse.constants import (
    FRAMES_PER_SECOND,
    MILLISECOND_NS,
    PLAN_HORIZON_FRAMES,
    PLAN_LEAD_FRAMES,
)
from polefuse.replication.checkpoints import find_newest_plan
from polefuse.replication.interface import (
    Decision,
    Effects,
    Instant,
    PeerMessage,
    Permit,
    ReplicaStatus,
)
from polefuse.replication.limits import NEVER_NS
from polefuse.replication.load.worker_load import LoadLevel, WorkerLoad
from polefuse.replication.replica import Replica
from polefuse.sector.batching import find_next_batch_ns
from polefuse.sector.bundles import SectorBundles
from polefuse.sector.collection import FrameCollection
from polefuse.sector.coverage.handover import MAP_PREFIX, attach_maps, receive_maps
from polefuse.sector.downlink import Downlink
from polefuse.sector.frame_plan import FramePlan, decode_frame_plan, decode_pole_faults
from polefuse.sector.grant_ledger import GrantLedger
from polefuse.sector.ingest import Ingest
from polefuse.sector.outcomes import DecidedOutcomes
from polefuse.sector.plan_builder import PlanBuilder
from polefuse.sector.pole_calibration import (
    SNAPSHOT_PREFIX,
    add_calibration_faults,
    build_snapshot_messages,
)
from polefuse.sector.proposer import FrameProposer
from polefuse.sector.relay import Relay, RelayMessage, decode_relay, encode_relay
from polefuse.sector.sessions import SessionTable
from polefuse.sector.settings import SectorSettings, build_outage
from polefuse.sector.shedding import RELEASE_SLACK_NS, EarlyAbstains, convert_outage
from polefuse.sector.status import SectorCounters, SectorStatus
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.requests import LoadVotes, StorageCompletion
from polefuse.storage.values import Epoch, Owner
from polefuse.wire.drops import DropReason
from polefuse.wire.hello import compute_bundle_tag

# Replication's messages are MessagePack, in which this byte is never used.
_RELAY_PREFIX: Final = b"\xc1"
# The planned frames, and the decided ones whose late uploads still inform the planner.
_RELAYED_FRAME_COUNT: Final = 2 * PLAN_LEAD_FRAMES
# A pole is reported as silent after this time, or three hello periods if that is longer.
_SILENCE_FRAMES: Final = 3 * FRAMES_PER_SECOND
# Calibration searches in short steps, after a frame's outcome has been committed and delivered.
_FIRST_MONITOR_STEP_NS: Final = 20 * MILLISECOND_NS
_MONITOR_STEP_PERIOD_NS: Final = 3 * MILLISECOND_NS


class SectorReplica:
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
        self.identity = identity
        self._bundles, self._settings = SectorBundles(bundle, bundles), settings
        target = settings.build_configuration(self._bundles.list_hashes(settings)[0])
        layout = settings.layout
        self._load = load = worker_load or WorkerLoad()
        self._replica = Replica(
            identity,
            layout.phase_ns,
            settings.site_first_frame,
            target,
            now,
            load,
            convert_outage,
            build_outage,
        )
        self._counters = counters = SectorCounters()
        self._sessions = sessions = SessionTable()
        sessions.set_bundle_hashes(self._bundles.list_hashes(settings))
        self._ledger = ledger = GrantLedger()
        self._downlink = Downlink(identity, sessions, settings, self._bundles)
        self._ingest = ingest = Ingest(identity.node, layout, sessions, self._downlink, counters)
        self._relay = Relay(identity.node)
        self._plans = plans = PlanBuilder(identity.node, sessions, ledger, load)
        self._proposer = FrameProposer(
            self._replica, settings, self._bundles, plans, ingest, sessions, counters, load
        )
        self._early_abstains = EarlyAbstains(layout.phase_ns)
        self._effects: Effects | None = self._replica.take_effects()
        self._foreign_frame = 0  # the newest decided one that another replica proposed
        self._batch_ns = 0  # the newest, on the group clock
        self._batch_deadline_ns = now.monotonic_ns
        self._monitor_deadline_ns = NEVER_NS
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

    def receive_message(self, now: Instant, node: int, payload: bytes) -> None:
        """Handle a PeerMessage from node. A malformed payload is dropped."""
        if payload.startswith(SNAPSHOT_PREFIX):
            if node == self.owner_node:
                self._proposer.calibration_snapshot = payload.removeprefix(SNAPSHOT_PREFIX)
        elif payload.startswith(MAP_PREFIX):
            maps = self._proposer.pipeline.coverage_maps
            inner, answers = receive_maps(maps, node, payload, is_owner=node == self.owner_node)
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
        if isinstance(completion.request, LoadVotes):
            plan = find_newest_plan(completion.records).plan
            self._proposer.pole_faults = decode_pole_faults(plan)
        self._replica.complete_storage(now, completion)
        self._collect_effects(now)

    def handle_timer(self, now: Instant) -> None:
        """Do the work that is due. Pass in the datagrams that have arrived first.

        Frames are fused only here, one per call, so that no commit or result waits for fusion.
        """
        time_ns = now.monotonic_ns + self.clock_offset_ns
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
            self._send_relays(self._proposer.handle_deadline(now, time_ns))
            self._schedule_monitor_step(now.monotonic_ns + _FIRST_MONITOR_STEP_NS)
            self._schedule_batch(time_ns)
            self._collect_effects(now)
        elif time_ns >= self._early_abstains.deadline_ns:
            self._collect_effects(now)
        elif now.monotonic_ns >= self._monitor_deadline_ns:
            self._run_monitor_step(now)

    def read_outcomes(
        self, now: Instant, request_id: int, first_frame: int, frame_count: int = 1
    ) -> None:
        """Request one ReadAnswer with up to frame_count outcomes from first_frame."""
        self._replica.read_outcomes(now, request_id, first_frame, frame_count)
        self._collect_effects(now)

    def set_target(self, settings: SectorSettings) -> None:
        """Request settings, which take effect from a future frame that the members agree on."""
        self._proposer.set_target(settings)
        self._replica.set_target(
            settings.build_configuration(self._bundles.list_hashes(settings)[0])
        )

    def apply_permit(self, now: Instant, permit: Permit) -> None:
        """Allow this run what permit states. Repeat it until get_status shows its effect."""
        self._replica.apply_permit(now, permit)
        self._collect_effects(now)

    def set_pole_keys(
        self, pole_keys: Mapping[int, bytes], previous_keys: Mapping[int, Sequence[bytes]] = {}
    ) -> None:
        """Replace the current keys and those that stay valid, by pole ID, with immediate effect."""
        self._sessions.set_keys(pole_keys, previous_keys)
        for newest in self._ingest.open_collections[-1:]:
            for window in self._ledger.list_windows(newest.frame + 1):
                self._sessions.merge_boots(newest.pole_ids, window.grants.boots)

    def set_can_own(self, can_own: bool) -> None:
        """Without can_own, this replica owns frames only if no other one can."""
        self._replica.set_can_own(can_own)

    def take_effects(self) -> Effects:
        """Return the effects since the previous call, whose proposal_requests are handled."""
        effects, self._effects = self._effects, None
        return effects or Effects()

    def take_datagrams(self) -> bytes:
        """Return the datagrams to send from the sector's UDP socket, each with its address."""
        return self._downlink.take_datagrams()

    def get_deadline_ns(self) -> int:
        """Return the monotonic time at which handle_timer is due, which may have passed."""
        return min(
            self._replica.get_deadline_ns(),
            self._batch_deadline_ns,
            self._monitor_deadline_ns,
            min(self._proposer.deadline_ns, self._early_abstains.deadline_ns)
            - self.clock_offset_ns,
        )

    @property
    def clock_offset_ns(self) -> int:
        """The group's Unix time minus the local monotonic clock."""
        return self._replica.clock_offset_ns

    @property
    def owner_node(self) -> int | None:
        """The owner that the newest decision names."""
        return self._replica.owner_node

    @property
    def is_ready(self) -> bool:
        """Whether the replica votes on current frames and has learned a recent decision."""
        return self._replica.is_ready

    @property
    def fused_frame_count(self) -> int:
        """The number of frames that this replica has closed, planned and proposed."""
        return self._counters.proposed_frame_count

    @property
    def proposed_collection(self) -> FrameCollection | None:
        """The frame that this replica closed last."""
        return self._proposer.proposed_collection

    @property
    def outcomes(self) -> DecidedOutcomes:
        return self._proposer.outcomes

    def get_replication_status(self, now: Instant) -> ReplicaStatus:
        """Return get_status(now).replica."""
        return self._replica.get_status(now)

    def get_epoch(self, frame: int) -> Epoch | None:
        """Return the part of the epoch of frame whose results are known to use its settings."""
        return self._replica.get_verified_epoch(frame)

    def knows_stale_frames(self, now: Instant, last_frame: int) -> bool:
        """Return whether is_frame_stale is reliable up to last_frame or the live frames."""
        return self._replica.knows_stale_frames(now, last_frame)

    def is_frame_stale(self, frame: int) -> bool:
        """Return whether frame may have been decided with the settings of an earlier epoch."""
        return self._replica.is_frame_stale(frame)

    def get_collection(self, frame: int) -> FrameCollection | None:
        """Return the plan and the uploads of a recent frame, if it has a plan."""
        return self._ingest.collections.get(frame)

    def get_status(self, now: Instant) -> SectorStatus:
        """Return a snapshot for health checks, metrics and the dashboard."""
        is_owner = self.owner_node == self.identity.node
        pipeline, outcomes = self._proposer.pipeline, self._proposer.outcomes
        newest = next(reversed(self._ingest.collections.values()), None)
        sessions = self._sessions.by_pole
        blindness_causes = pipeline.views.describe_blind_poles() if is_owner else {}
        silent_poles = self._list_silent_poles(now) if is_owner else ()
        status = SectorStatus(
            replica=self._replica.get_status(now),
            is_owner=is_owner,
            budget_bytes=self._settings.sector.budget_bytes,
            granted_bytes=self._plans.sum_granted_bytes(newest) if newest else 0,
            receivers=newest.plan.receivers if newest else (),
            decided_frame_count=outcomes.frame_count,
            counters=replace(self._counters, drop_counts=dict(self._counters.drop_counts)),
            refused_birth_count=self._proposer.refused_birth_count,
            intersections=outcomes.list_intersections(),
            result_count=outcomes.result_count,
            abstain_count=outcomes.abstain_count,
            silent_poles=silent_poles,
            keyless_poles=tuple(pole for pole in silent_poles if pole not in sessions),
            blind_poles=tuple(blindness_causes),
            blindness_causes=tuple(blindness_causes.values()),
            incompatible_poles=dict(self._sessions.foreign_versions),
            previous_key_poles=self._sessions.list_previous_key_poles() if is_owner else (),
            unheard_poles=tuple(
                key for key, item in sessions.items() if is_owner and not item.upload_ciphers
            ),
            lagging_bundle_poles=self._list_lagging_poles() if is_owner else (),
            wrong_bundle_poles=tuple(
                key for key, item in sessions.items() if item.has_wrong_bundle
            ),
        )
        return add_calibration_faults(status, pipeline, self._proposer.fused_sector)

    def _list_lagging_poles(self) -> tuple[int, ...]:
        tags = set(map(compute_bundle_tag, self._bundles.list_hashes(self._settings)[1:]))
        sessions = self._sessions.by_pole.items()
        return tuple(pole for pole, session in sessions if session.bundle_tag in tags)

    def _list_silent_poles(self, now: Instant) -> tuple[int, ...]:
        settings, sessions = self._settings, self._sessions.by_pole
        frame = settings.layout.get_frame(now.monotonic_ns + self.clock_offset_ns)
        oldest_frame = frame - max(_SILENCE_FRAMES, 3 * settings.sector.hello_period)
        # A pole that uploads skips hellos, and only the previous owner has recorded its uploads.
        is_new_owner = frame - self._foreign_frame < _SILENCE_FRAMES
        pipeline = self._proposer.pipeline
        return tuple(
            pole
            for pole in pipeline.layout.pole_ids[pipeline.upload_frames < oldest_frame].tolist()
            if pole not in sessions or sessions[pole].heard_frame < oldest_frame
            if not (is_new_owner and pole in sessions and sessions[pole].upload_ciphers)
        )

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
            self._plans.receivers.observe_hello(node, message.hellos[-1].frame)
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
        if decisions or new.proposal_requests:
            time_ns = now.monotonic_ns + self.clock_offset_ns
            for decision in decisions:
                self._apply_decision(time_ns, decision)
                self._queue_decision(time_ns, decision, effects)
            self._proposer.update_requests(time_ns, new.proposal_requests)
            self._schedule_batch(time_ns)
        if (early := self._early_abstains).deadline_ns != NEVER_NS:
            time_ns = now.monotonic_ns + self.clock_offset_ns
            is_due = time_ns >= early.deadline_ns - RELEASE_SLACK_NS
            if is_due or effects.decisions or effects.read_answers:
                effects.decisions += early.release_decisions(time_ns)
                effects.read_answers = [*map(early.hide_outcomes, effects.read_answers)]

    def _queue_decision(self, time_ns: int, decision: Decision, effects: Effects) -> None:
        """Add decision to effects, or hold it if it is an early abstain."""
        offset_ns = time_ns - self._settings.layout.get_capture_ns(decision.frame)
        if offset_ns < 0 and self.outcomes.result_frame != decision.frame:
            self._early_abstains.hold_decision(decision)
            return
        if self._early_abstains.deadline_ns != NEVER_NS:
            effects.decisions += self._early_abstains.release_decisions()
        effects.decisions.append(decision)

    def _apply_decision(self, time_ns: int, decision: Decision) -> None:
        is_own = decision.author == self.identity
        self._proposer.outcomes.add_outcome(decision.frame, decision.outcome, is_own)
        self._ingest.close_frames(decision.frame)
        self._proposer.record_decision(time_ns, decision)
        if decision.author and not is_own:
            self._foreign_frame = decision.frame
        if is_own and self._effects:
            pipeline = self._proposer.pipeline
            standbys = {*self._settings.members} - {self.identity.node}
            messages = build_snapshot_messages(pipeline, decision.frame, standbys)
            if self._load.level < LoadLevel.SATURATED:
                messages = attach_maps(pipeline.coverage_maps, messages)
            self._effects.messages += messages
        frame = decision.frame + PLAN_LEAD_FRAMES
        self._proposer.adopt_blocked_target(frame)
        newest = self._proposer.get_settings(MAX_FRAME)
        if newest is not self._settings or not self._ingest.collections:
            self._settings = self._proposer.get_settings(frame)
            # Poles need a new member's address before it receives their uploads.
            self._downlink.announce_addresses(time_ns, newest)
            list_hashes = self._bundles.list_hashes
            self._sessions.set_bundle_hashes(list_hashes(self._settings) + list_hashes(newest))
        if self._sessions.get_roster(self._proposer.pipeline.pole_ids).is_bundle_unused:
            self._replica.report_starvation(decision.frame)
        get_settings = partial(self._proposer.get_planned_settings, decision)
        revision = get_settings(decision.frame + PLAN_HORIZON_FRAMES).revision
        plan = decode_frame_plan(decision.plan, revision)
        if plan and decision.next_owner:
            self._proposer.pole_faults = None if is_own else plan.pole_faults
            self._apply_plan(
                time_ns, frame, plan, decision.next_owner, get_settings(frame).pole_ids
            )
            if not is_own:
                self._plans.adopt_plan(frame, plan)
        elif decision.author is None:  # an outage; other plans may be valid at other replicas
            self._ledger.add_window(frame, b"")

    def _apply_plan(
        self, time_ns: int, frame: int, plan: FramePlan, owner: Owner, pole_ids: list[int]
    ) -> None:
        windows = self._ledger.list_windows(frame)
        collection = FrameCollection(
            frame,
            self._settings.layout.get_capture_ns(frame),
            plan,
            owner.node,
            is_owned=owner == self.identity,
            pole_ids=pole_ids,
            grant_sets=[plan.frame_grants, *[window.grants for window in windows]],
        )
        self._ingest.add_collection(collection)
        self._proposer.announce_close(collection)
        self._sessions.merge_boots(collection.pole_ids, plan.frame_grants.boots)
        windows.append(self._ledger.add_window(frame, plan.window_content))
        if windows[-1].is_changed:
            self._sessions.merge_boots(collection.pole_ids, windows[-1].grants.boots)
        self._downlink.queue_grants(time_ns, collection, windows)

    def _schedule_monitor_step(self, deadline_ns: int) -> None:
        has_step = self._proposer.pipeline.fusion.calibration.monitor.has_step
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
            collections, gets_uploads = self._ingest.open_collections, self._ingest.gets_uploads
            batch_ns = find_next_batch_ns(time_ns, previous_ns, collections, gets_uploads)
            self._batch_deadline_ns = max(batch_ns, time_ns) - self.clock_offset_ns

    def _process_batch(self, time_ns: int) -> None:
        layout, ingest = self._settings.layout, self._ingest
        self._batch_ns, self._batch_deadline_ns = time_ns, NEVER_NS
        self._schedule_batch(time_ns)
        self._downlink.repeat_replies()
        ingest.process_datagrams(time_ns, self.clock_offset_ns)
        if hellos := ingest.take_direct_hellos():
            self._plans.receivers.observe_hello(self.identity.node, layout.get_frame(time_ns))
        collections = [*ingest.collections.values()][-_RELAYED_FRAME_COUNT:]
        members = self._settings.members
        self._send_relays(
            self._relay.build_batch(time_ns, collections, self.owner_node, members, hellos)
        )

    def _send_relays(self, messages: Mapping[int, RelayMessage]) -> None:
        for node, message in messages.items():
            payload = _RELAY_PREFIX + encode_relay(message)
            self._counters.relayed_bytes += len(payload)
            self._effects = self._effects or Effects()
            self._effects.messages.append(PeerMessage(node, payload, is_bulk=False))
