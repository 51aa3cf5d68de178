"""Closes the frames that replication asks for, and proposes their outcomes and plans."""

from collections.abc import Callable, Generator
from functools import partial
from typing import Final

from msgspec.structs import replace

from polefuse.config.site import Sector
from polefuse.constants import (
    DEADLINE_NS,
    EVIDENCE_WINDOW_FRAMES,
    FRAME_PERIOD_NS,
    LATEST_CLOSE_NS,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
)
from polefuse.planner.hints import SKIP_PERIOD_FRAMES
from polefuse.planner.modes import PlanMode
from polefuse.replication.interface import Decision, Instant, ProposalRequest
from polefuse.replication.limits import NEVER_NS
from polefuse.replication.load.fair_share import FrameCredit
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.replication.replica import Replica
from polefuse.results.packing import pack_outcome, unpack_outcome
from polefuse.results.tables import AbstainReason
from polefuse.sector.bundles import SectorBundles
from polefuse.sector.closing import CloseTimer
from polefuse.sector.collection import FrameCollection
from polefuse.sector.frame_plan import FramePlan, encode_frame_plan
from polefuse.sector.ingest import Ingest
from polefuse.sector.layout_changes import (
    adopt_fusion_inputs,
    find_departed_poles,
    find_obsolete_poles,
    transfer_outcome,
)
from polefuse.sector.outcomes import DecidedOutcomes
from polefuse.sector.pipeline_builds import PipelineBuild, PipelineBuilds
from polefuse.sector.plan_builder import PlanBuilder
from polefuse.sector.relay import RelayMessage
from polefuse.sector.sessions import SessionTable
from polefuse.sector.settings import SectorSettings, decode_settings
from polefuse.sector.shedding import (
    EARLIEST_PROPOSAL_OFFSET_NS,
    SHED_CLOSE_OFFSET_NS,
    choose_plan_mode,
)
from polefuse.sector.status import SectorCounters
from polefuse.storage.values import Epoch, EpochSettings, Owner
from polefuse.wire.plan import Plan

_CACHED_SETTINGS_COUNT: Final = 4
# What each pole of a further radio sector adds to a takeover on a slow machine.
_MAX_TAKEOVER_NS_PER_POLE: Final = 320_000
# A deferred fusion checks at this interval whether it may start.
_DEFERRAL_NS: Final = 5 * MILLISECOND_NS


class FrameProposer:
    """Answers ProposalRequests in frame order. Times are on the group clock."""

    def __init__(
        self,
        replica: Replica,
        settings: SectorSettings,
        bundles: SectorBundles,
        plans: PlanBuilder,
        ingest: Ingest,
        sessions: SessionTable,
        counters: SectorCounters,
        load: WorkerLoad,
    ) -> None:
        self.deadline_ns = NEVER_NS
        self.proposed_collection: FrameCollection | None = None
        self.calibration_snapshot = b""  # to be restored before the next frame is fused
        self.pole_faults: bytes | None = None  # likewise, from another replica's decided plan
        self.outcomes = DecidedOutcomes(self.get_settings)
        self._replica, self._bundles, self._load = replica, bundles, load
        self._plans, self._ingest, self._counters = plans, ingest, counters
        self._sessions = sessions
        self._is_takeover: dict[int, bool] = {}  # by requested frame
        self._credit = FrameCredit(load.credit)
        self._deferral_end_ns = 0
        self._claimed_frame = 0  # the newest for which _credit has decided
        self._proposals: dict[int, tuple[bytes, bytes, Owner]] = {}  # by undecided frame
        self._close_times_ns: dict[int, int] = {}  # of _proposals; monotonic
        self._close_timer: CloseTimer | None = None  # of the oldest requested frame
        model_hash = bundles.list_hashes(settings)[0]
        self._settings = {settings.build_configuration(model_hash).payload: settings}
        self._pipeline_settings = self._target = self._early_target = settings
        self._restored_target: EpochSettings | None = None
        self._restored_settings: SectorSettings | None = None  # decoded from _restored_target
        self._builds = PipelineBuilds(bundles, self.outcomes, counters)
        self._pipeline_key = self._builds.get_key(settings)
        self.pipeline = self._builds.take_pipeline(settings)
        self.discard_pipeline: Callable[[object], None] = lambda _: None  # may free it later
        self._earlier_refused_birth_count = 0

    @property
    def fused_sector(self) -> Sector:
        """The sector whose poses pipeline uses."""
        return self._pipeline_settings.sector

    @property
    def refused_birth_count(self) -> int:
        """The total of all pipelines so far."""
        return self._earlier_refused_birth_count + int(self.pipeline.fusion.refused_birth_count)

    def set_target(self, settings: SectorSettings) -> None:
        """Adopt the settings of the site file, whose budget limits that of earlier epochs."""
        previous = self._target
        if (
            settings.sector.budget_bytes != previous.sector.budget_bytes
            or settings.sector.joined_sectors != previous.sector.joined_sectors
            or settings.pole_ids != previous.pole_ids
        ):
            self._settings.clear()
        self._target = settings

    def start_pipeline_build(self, target: SectorSettings) -> PipelineBuild | None:
        """Return the build of the pipeline of target, if it needs one. The caller must run it."""
        return self._builds.start_build(target, self._pipeline_key)

    def follow_settings(self, frame: int) -> None:
        """Keep a standby's pipeline ready for frame, the one after the newest decided frame."""
        if self.outcomes.is_result_foreign and not self._is_takeover:
            settings = self.get_settings(frame)
            if settings is not self._pipeline_settings and not self._builds.is_running:
                self._switch_pipeline(settings)
                self._close_timer = self.pipeline.predecessor = None

    def adopt_blocked_target(self, frame: int) -> None:
        """Use the target's bundles and geometry without an epoch if a member of frame is down."""
        is_pending = self._early_target is not self._target
        if is_pending and self._replica.is_member_down(frame) and not self._builds.is_running:
            self._early_target = self._target
            if self.get_settings(frame).revision < self._target.revision:
                self._settings.clear()

    def get_settings(self, frame: int) -> SectorSettings:
        """Return the settings of the epoch of frame, or the newest used if it is unknown."""
        return self._get_epoch_settings(self._replica.get_epoch(frame))

    def get_planned_settings(self, decision: Decision, frame: int) -> SectorSettings:
        """Return the settings that the plan of decision uses for frame."""
        return self._get_epoch_settings(self._replica.get_planned_epoch(decision, frame))

    def _get_epoch_settings(self, epoch: Epoch | None) -> SectorSettings:
        if (target := self._replica.restored_target) and target is not self._restored_target:
            self._restored_target, self._restored_settings = target, decode_settings(target)
            self._settings.clear()
        if epoch is None or not (payload := epoch.configuration.payload):
            return self._pipeline_settings
        if payload not in self._settings:
            if len(self._settings) >= _CACHED_SETTINGS_COUNT:
                del self._settings[next(iter(self._settings))]
            settings = decode_settings(epoch.configuration).limit_budget(self._target)
            targets = self._restored_settings or settings, self._early_target
            for later in sorted(targets, key=lambda item: item.revision):
                settings = adopt_fusion_inputs(settings, later)
            self._settings[payload] = settings
        return self._settings[payload]

    def update_requests(self, time_ns: int, requests: list[ProposalRequest]) -> None:
        """Add requests, and remove those whose frames have been decided."""
        decided_frame = self.outcomes.newest_frame
        pending = self._is_takeover | dict(requests)
        self._is_takeover = {key: value for key, value in pending.items() if key > decided_frame}
        self._proposals = {
            key: value for key, value in self._proposals.items() if key > decided_frame
        }
        self._close_times_ns = {key: self._close_times_ns[key] for key in self._proposals}
        self.update_deadline(time_ns)

    def anticipate_request(self, time_ns: int, provisional: FrameCollection) -> None:
        """Close provisional on time if an own, undecided proposal names this replica for it."""
        proposal = self._proposals.get(provisional.frame - PLAN_LEAD_FRAMES)
        is_named = proposal is not None and proposal[2] == self._replica.identity
        if is_named and provisional.is_owned and provisional.frame not in self._is_takeover:
            self.update_requests(time_ns, [ProposalRequest(provisional.frame, is_takeover=False)])

    def record_decision(self, time_ns: int, decision: Decision) -> None:
        """Tell the load controller how long the frame of decision has taken."""
        age_ns = time_ns - self.pipeline.layout.get_capture_ns(decision.frame)
        is_own = decision.author == self._replica.identity
        close_ns = self._close_times_ns.get(decision.frame) if is_own else None
        self._load.record_decision(time_ns - self._replica.clock_offset_ns, age_ns, close_ns)

    def update_deadline(self, time_ns: int) -> None:
        """Set deadline_ns after a request, a decision or a relay."""
        if not self._is_takeover:
            self.deadline_ns = NEVER_NS
            return
        collection = self._ingest.collections.get(min(self._is_takeover))
        if collection and collection.is_shed:
            deadline_ns = min(collection.batch_ns, collection.capture_ns + SHED_CLOSE_OFFSET_NS)
        else:
            previous_frame = max([self.outcomes.newest_frame, *self._proposals])
            deadline_ns = self._get_close_timer().get_deadline_ns(previous_frame)
            deadline_ns = max(deadline_ns, self._deferral_end_ns)
        # Lag is measured from deadline_ns, so it is never earlier than the frame became due.
        self.deadline_ns = max(deadline_ns, min(time_ns, self.deadline_ns))

    def handle_deadline(
        self, now: Instant, time_ns: int
    ) -> Generator[None, None, dict[int, RelayMessage]]:
        """Propose the oldest requested frame, or return requests for another batch, by node.

        A long fusion yields between its steps. This replica must get no input before its end.
        """
        self._ingest.process_datagrams(time_ns, time_ns - now.monotonic_ns)
        for earlier in self._ingest.open_collections:
            if earlier.frame >= min(self._is_takeover):
                break
            # Fusion cannot go back, so a takeover of this frame would otherwise have to abstain.
            if earlier.direct_logs and earlier.frame not in self._proposals:
                self._is_takeover[earlier.frame] = True
        request_count = len(self._is_takeover)
        self._propose_shed_frames(now, time_ns)
        self.update_deadline(time_ns)
        # Their messages must not wait for a fusion.
        if time_ns < self.deadline_ns or len(self._is_takeover) < request_count:
            return {}
        closing, requests = self._get_close_timer(), {}
        if self._load.has_competing_frames and self._should_defer_fusion(
            time_ns, closing.collection
        ):
            self.deadline_ns = self._deferral_end_ns = time_ns + _DEFERRAL_NS
            return {}
        collection, node = closing.collection, self._replica.identity.node
        is_abstaining = self.outcomes.result_frame < self.outcomes.newest_frame
        if collection.is_closed or closing.check_close(time_ns, self.pipeline, is_abstaining):
            grants = closing.plan if self._take_turn(time_ns, collection) else None
            yield from self._propose_frame(now, time_ns, collection, grants)
            self._propose_shed_frames(now, time_ns)
        else:
            self.announce_close(collection)
            if closing.is_request_due:
                message = RelayMessage(requested_batches_ns={collection.frame: collection.batch_ns})
                members = self.get_settings(collection.frame).members
                requests = {peer: message for peer in members if peer != node}
        self.update_deadline(time_ns)
        return requests

    def find_fusion_rank(self, time_ns: int) -> int:
        """Return 0 unless handle_deadline may fuse a frame at time_ns; older frames rank lower."""
        if time_ns < self.deadline_ns:
            return 0
        frame = min(self._is_takeover)
        capture_ns = self.pipeline.layout.get_capture_ns(frame)
        collection = self._ingest.collections.get(frame)
        is_late = time_ns - capture_ns > self._load.latest_fusion_offset_ns
        is_shed = collection is not None and self._is_shed(time_ns, collection)
        if is_late or is_shed or frame in self._proposals:
            return 0
        return capture_ns - self._credit.priority_ns * self._load.is_shedding

    def announce_close(self, collection: FrameCollection) -> None:
        """Tell the register of the batch of collection, from which it times a takeover."""
        if not collection.is_provisional:
            offset_ns = collection.batch_ns - collection.capture_ns
            plan = collection.plan
            is_overloaded = plan.served_count < SKIP_PERIOD_FRAMES
            self._replica.expect_close(collection.frame, offset_ns, plan.receivers, is_overloaded)

    def _should_defer_fusion(self, time_ns: int, collection: FrameCollection) -> bool:
        """Return whether fusing collection now could make the round of an older frame late."""
        load, frame = self._load, collection.frame
        age_ns = time_ns - collection.capture_ns
        if frame in self._proposals or age_ns > load.latest_fusion_offset_ns:
            return False
        if load.is_shedding and load.has_silent_peer(time_ns - self._replica.clock_offset_ns):
            return True  # Its frames need takeovers.
        slack_ns = DEADLINE_NS - FRAME_PERIOD_NS - age_ns
        return frame - 1 in self._proposals and 0 < slack_ns < load.meter.fusion_ns + load.commit_ns

    def _take_turn(self, time_ns: int, collection: FrameCollection) -> bool:
        """Return whether to fuse collection now. Otherwise shed it in favour of another sector."""
        load, frame = self._load, collection.frame
        if not load.has_competing_frames or frame != self._claimed_frame or collection.is_closed:
            return True
        if self._credit.start_fusion(time_ns, load.meter.fusion_ns, load.latest_fusion_offset_ns):
            return True
        collection.is_shed = True
        self._credit.refund_frame()
        return False

    def _get_close_timer(self) -> CloseTimer:
        frame = min(self._is_takeover)
        # The epoch of frame may have been learned since its timer was created.
        if self.get_settings(frame).revision != self._pipeline_settings.revision:
            self._close_timer = None
        # A decided plan replaces a provisional collection.
        timer, current = self._close_timer, self._ingest.collections.get(frame)
        if timer and timer.collection.is_provisional and timer.collection is not current:
            self._close_timer = None
        if self._close_timer is None or self._close_timer.collection.frame != frame:
            collection = self._prepare_frame(frame)
            plan = self._plans.restore_plan(collection, self.pipeline.layout.pole_count)
            node = self._replica.identity.node
            delays_ns = {
                peer: self._replica.get_round_trip_ns(peer) // 2
                for peer in collection.plan.receivers
                if peer not in (node, collection.owner_node)
            }
            self._close_timer = CloseTimer(
                node,
                collection,
                plan,
                delays_ns,
                self._ingest.relayed_batches_ns,
                min(self._replica.latest_proposal_offset_ns, self._load.latest_close_offset_ns),
            )
        return self._close_timer

    def _propose_shed_frames(self, now: Instant, time_ns: int) -> None:
        """Propose the next frames while they are shed, so that they share a message and a write."""
        while self._is_takeover:
            collection = self._ingest.collections.get(frame := min(self._is_takeover))
            if collection is None or not self._is_shed(time_ns, collection):
                return
            if time_ns < collection.capture_ns + EARLIEST_PROPOSAL_OFFSET_NS:
                return
            [*self._propose_frame(now, time_ns, self._prepare_frame(frame), None)]  # has no steps

    def _is_shed(self, time_ns: int, collection: FrameCollection) -> bool:
        """An overloaded worker does not wait for its plans to take effect."""
        load, plan = self._load, collection.plan
        if collection.is_shed or not load.is_busy or self._replica.is_passed_over:
            return collection.is_shed
        frame, age_ns = collection.frame, time_ns - collection.capture_ns
        if load.has_competing_frames and frame > self._claimed_frame:
            self._claimed_frame = frame
            share = load.frame_share * SKIP_PERIOD_FRAMES / max(plan.served_count, 1)
            collection.is_shed = not self._credit.claim_frame(collection.capture_ns, share)
        is_late = load.has_competing_frames and age_ns > load.latest_fusion_offset_ns
        if self._close_times_ns.get(frame - 1) == time_ns - self._replica.clock_offset_ns:
            # Unless it is shed now, it needs another timer.
            is_late = load.is_next_timer_late(age_ns, plan.first_batch_offset_ns)
        if is_late and not collection.is_shed:
            collection.is_shed = True
            if frame == self._claimed_frame:
                self._credit.refund_frame()
        return collection.is_shed

    def _propose_frame(
        self, now: Instant, time_ns: int, collection: FrameCollection, grants: Plan | None
    ) -> Generator[None, None, None]:
        """Propose the frame of collection. grants is None if the frame is shed."""
        frame = collection.frame
        is_takeover = self._is_takeover.pop(frame)
        is_late = time_ns - collection.capture_ns > self._load.latest_fusion_offset_ns
        if is_late and not is_takeover and self._replica.is_passed_over:
            return  # An abstain could precede the standby's result.
        # A takeover of a frame that this replica has already proposed reuses that proposal.
        if frame not in self._proposals:
            collection.close_ns = time_ns
            steps = self._build_proposal(now, time_ns, collection, grants, is_takeover)
            self._proposals[frame] = yield from self._load.meter.run_proposal(
                now.monotonic_ns, steps
            )
            self._close_times_ns[frame] = now.monotonic_ns
            self._counters.proposed_frame_count += 1
            if grants is not None:
                self.proposed_collection = collection
                is_cut_off = self._lacks_decisions(collection) and not (
                    is_takeover or self._replica.has_heard_peer_since(frame - 1)
                )
                if is_cut_off and unpack_outcome(self._proposals[frame][0]).abstain_reasons.any():
                    return  # The standby knows the evidence in those decisions, and takes over.
        self._replica.propose_outcome(now, frame, *self._proposals[frame])

    def _lacks_decisions(self, collection: FrameCollection) -> bool:
        """Return whether the previous frame is undecided here, and overdue or another owner's."""
        frame = collection.frame - 1
        is_overdue = collection.close_ns >= collection.capture_ns + LATEST_CLOSE_NS
        return (
            self.outcomes.newest_frame < frame
            and (is_overdue or frame not in self._proposals)
            and len(collection.plan.receivers) > 1
        )

    def _build_proposal(
        self,
        now: Instant,
        time_ns: int,
        collection: FrameCollection,
        grants: Plan | None,
        is_takeover: bool,
    ) -> Generator[None, None, tuple[bytes, bytes, Owner]]:
        plans, pipeline = self._plans, self.pipeline
        collection.is_closed = True
        is_skipping = self._load.is_shedding
        # In an overload, uploads are missing because their grants were late.
        lacks_grants = is_skipping or self._load.is_backlogged
        if grants is not None and not (lacks_grants or collection.is_provisional):
            plans.receivers.decided_frame = self.outcomes.newest_frame
            plans.receivers.observe_frame(collection, grants, self._pipeline_settings)
        frame = collection.frame + PLAN_LEAD_FRAMES
        plans.receivers.observe_members(
            self._replica.is_member_down(frame), self._replica.avoided_nodes
        )
        plans.receivers.has_slow_member = self._replica.has_slow_member
        load = self._load
        if is_takeover:
            load.record_takeover(now.monotonic_ns)
        # An owner that is starved of uploads or of CPU time lets a peer try.
        next_owner = self._replica.choose_next_owner(
            now,
            collection.frame,
            plans.receivers.is_starved and not (is_takeover or is_skipping),
            load.lacks_cpu and not is_takeover,
        )
        age_ns = time_ns - collection.capture_ns
        is_on_time = age_ns <= load.latest_fusion_offset_ns
        if self.outcomes.result_frame > pipeline.fusion.newest_frame:
            is_on_time = age_ns <= load.latest_seeding_offset_ns
        has_busy_peer = self._replica.has_busy_peer(collection.frame, collection.plan.receivers)
        mode = choose_plan_mode(load.level, has_busy_peer)
        is_overload = is_skipping or collection.is_shed
        self._counters.overload_frame_count += is_overload
        self._counters.economy_frame_count += mode != PlanMode.NORMAL
        is_failover = is_takeover and not collection.has_arrivals
        is_receiver = self._replica.identity.node in collection.plan.receivers
        # Seeding the slots costs several fusions, and would yield only an older frame's evidence.
        may_fuse = is_on_time and not (is_failover and not is_receiver and load.is_short_of_time)
        may_fuse &= bool(collection.log) or not is_skipping
        lag_ns = 0 if is_takeover else time_ns - self.deadline_ns
        load.record_proposal(grants is not None and may_fuse, age_ns, lag_ns)
        if grants is not None and may_fuse and collection.frame > pipeline.fusion.newest_frame:
            is_failover |= self._lacks_decisions(collection)
            reason = AbstainReason.FAILOVER if is_failover else AbstainReason.NO_EVIDENCE
            if is_skipping:
                # With skipped frames in the evidence window, one missing upload is an abstain.
                reason = AbstainReason.OVERLOAD
            self._record_foreign_repeats(collection)
            pipeline.views.set_duplicate_poles(
                self._sessions.list_duplicate_poles(collection.frame)
            )
            sensor_sets = self._ingest.declarations.get_sensor_sets(
                self._sessions, collection.frame
            )
            pipeline.coverage_maps.fields.set_sensors(sensor_sets)
            pipeline.fusion.declared_fields.set_sensors(sensor_sets)
            outcome = yield from pipeline.fuse_frame(collection, grants, reason)
            self.outcomes.record_proposal(collection.frame, self._pipeline_settings)
            yield
        else:
            is_overload |= not (is_on_time or is_failover) and load.is_busy
            if age_ns > DEADLINE_NS:  # The votes of a busy peer may have delayed its plan.
                members = self._pipeline_settings.members
                is_overload |= self._replica.has_busy_peer(collection.frame, members)
            reason = AbstainReason.OVERLOAD if is_overload else AbstainReason.FAILOVER
            # A frame that is shed on time has lost nothing through a pause.
            is_foreseen = load.planned_share < 1 and age_ns < DEADLINE_NS
            is_missed = (is_overload and not is_foreseen) or age_ns > DEADLINE_NS
            if is_missed and self._replica.was_paused(collection.frame):
                reason = AbstainReason.OUTAGE
            outcome = pipeline.build_abstain(reason)
        if self._pipeline_settings.is_empty:
            # Without a model hash it differs from the outage outcome, and so counts as served.
            outcome = self._pipeline_settings.build_abstain("", AbstainReason.NO_EVIDENCE)
        if restored := self._find_later_restore():
            unpacked = unpack_outcome(outcome)
            outcome = pack_outcome(transfer_outcome(unpacked, self._pipeline_settings, restored))
        joined_count = pipeline.layout.pole_count - pipeline.layout.radio_layouts[0].pole_count
        excess_ns = joined_count * _MAX_TAKEOVER_NS_PER_POLE
        plan = plans.build_plan(
            frame,
            self.get_settings,
            pipeline,
            next_owner.node,
            mode,
            partial(self._replica.compute_latest_close_offset_ns, next_owner.node, excess_ns),
        )
        pole_faults = pipeline.fusion.calibration.pack_faults()
        declared_poles = self._ingest.declarations.declared_poles
        if pole_faults or declared_poles:
            plan = replace(plan, pole_faults=pole_faults, declared_poles=declared_poles)
        return outcome, encode_frame_plan(plan), next_owner

    def _find_later_restore(self) -> SectorSettings | None:
        """Return the settings of a restore that has revived the pipeline's earlier epoch."""
        restored, revision = self._restored_settings, self._pipeline_settings.revision
        return restored if restored and restored.revision > revision else None

    def _record_foreign_repeats(self, collection: FrameCollection) -> None:
        """Count the token-less uploads that this replica received for another owner's frames."""
        if not self.outcomes.is_result_foreign:
            return
        first_frame = collection.frame - EVIDENCE_WINDOW_FRAMES + 1
        for frame in range(first_frame, min(collection.frame, self.outcomes.newest_frame + 1)):
            earlier = self._ingest.collections.get(frame)
            if earlier and earlier.pole_ids == collection.pole_ids:
                self.pipeline.views.record_repeats(frame, earlier.log)

    def _switch_pipeline(self, settings: SectorSettings) -> None:
        self._pipeline_settings = settings
        if (key := self._builds.get_key(settings)) != self._pipeline_key:
            if not self.calibration_snapshot:
                self.calibration_snapshot = self.pipeline.fusion.pack_snapshot()
            self._earlier_refused_birth_count = self.refused_birth_count
            replaced, self._pipeline_key = self.pipeline, key
            self.pipeline = self._builds.take_pipeline(settings)
            self.pipeline.predecessor = replaced.layout, replaced.fusion
            self.pipeline.coverage_maps.adopt_maps(replaced.coverage_maps)
            self.discard_pipeline(replaced)
        self.pipeline.is_departed = find_departed_poles(settings, self._early_target)
        if restored := self._find_later_restore():
            self.pipeline.is_departed |= find_obsolete_poles(settings, restored)

    def _prepare_frame(self, frame: int) -> FrameCollection:
        """Switch the pipeline to the layout of frame, and return the frame's uploads."""
        if (settings := self.get_settings(frame)) is not self._pipeline_settings:
            self._switch_pipeline(settings)
        node = self._replica.identity.node
        self.pipeline.fusion.object_ids.replica_index = sum(key < node for key in settings.members)
        if self.calibration_snapshot:
            self.pipeline.fusion.restore_snapshot(self.calibration_snapshot)
            self.calibration_snapshot = b""
        if self.pole_faults is not None:
            self.pipeline.fusion.calibration.restore_faults(self.pole_faults)
            self.pole_faults = None
        # The plan has other rows if it was applied before this replica learned the frame's epoch.
        collection = self._ingest.collections.get(frame)
        if collection and collection.pole_ids == settings.pole_ids:
            return collection
        empty_plan = FramePlan((node,), first_batch_offset_ns=0)
        return FrameCollection(frame, settings.layout.get_capture_ns(frame), empty_plan, node)
