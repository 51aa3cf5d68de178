"""Applies decided outcomes and plans to the parts of a sector replica."""

from functools import partial

from polefuse.constants import (
    PLAN_LEAD_FRAMES,
)
from polefuse.replication.interface import (
    Decision,
    Effects,
)
from polefuse.replication.limits import GRANT_HORIZON_FRAMES
from polefuse.replication.load.worker_load import LoadLevel, WorkerLoad
from polefuse.replication.replica import Replica
from polefuse.sector.bundles import SectorBundles
from polefuse.sector.collection import FrameCollection
from polefuse.sector.coverage.handover import attach_maps
from polefuse.sector.downlink import Downlink
from polefuse.sector.frame_plan import FramePlan, decode_frame_plan
from polefuse.sector.grant_ledger import GrantLedger
from polefuse.sector.ingest import Ingest
from polefuse.sector.plan_builder import PlanBuilder
from polefuse.sector.proposer import FrameProposer
from polefuse.sector.sessions import SessionTable
from polefuse.sector.settings import SectorSettings
from polefuse.sector.snapshots import SnapshotExchange
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import Owner


class DecisionFollower:
    """Times are on the group clock.

    Attributes:
        settings: Those of the newest planned frame.
        foreign_frame: The newest decided frame that another replica proposed.
    """

    def __init__(
        self,
        replica: Replica,
        settings: SectorSettings,
        bundles: SectorBundles,
        proposer: FrameProposer,
        plans: PlanBuilder,
        ledger: GrantLedger,
        ingest: Ingest,
        sessions: SessionTable,
        downlink: Downlink,
        load: WorkerLoad,
    ) -> None:
        self.settings, self.foreign_frame = settings, 0
        self.snapshots = SnapshotExchange()
        self._replica, self._bundles, self._load = replica, bundles, load
        self._proposer, self._plans, self._ledger = proposer, plans, ledger
        self._ingest, self._sessions, self._downlink = ingest, sessions, downlink

    def apply_decision(self, time_ns: int, decision: Decision, effects: Effects) -> None:
        """Follow decision, and add the messages that it causes to effects."""
        is_own = decision.author == self._replica.identity
        self._proposer.outcomes.add_outcome(decision.frame, decision.outcome, is_own)
        self._ingest.close_frames(decision.frame)
        self._proposer.record_decision(time_ns, decision)
        if decision.author and not is_own:
            self.foreign_frame = decision.frame
            self._proposer.follow_settings(decision.frame + 1)
        if is_own:
            pipeline = self._proposer.pipeline
            standbys = {*self.settings.members} - {self._replica.identity.node}
            messages = self.snapshots.build_messages(pipeline, decision.frame, standbys)
            if self._load.level < LoadLevel.SATURATED:
                messages = attach_maps(pipeline.coverage_maps, self._ingest.declarations, messages)
            effects.messages += messages
        frame = decision.frame + PLAN_LEAD_FRAMES
        self._proposer.adopt_blocked_target(frame)
        newest = self._proposer.get_settings(MAX_FRAME)
        if newest is not self.settings or not self._ingest.collections:
            self.settings = self._proposer.get_settings(frame)
            # Poles need a new member's address before it receives their uploads.
            self._downlink.announce_addresses(time_ns, newest)
            list_hashes = self._bundles.list_hashes
            self._sessions.set_bundle_hashes(list_hashes(self.settings) + list_hashes(newest))
        if self._sessions.get_roster(self._proposer.pipeline.pole_ids).is_bundle_unused:
            self._replica.report_starvation(decision.frame)
        get_settings = partial(self._proposer.get_planned_settings, decision)
        revision = get_settings(decision.frame + GRANT_HORIZON_FRAMES).revision
        plan = decode_frame_plan(decision.plan, revision)
        if plan and decision.next_owner:
            self._proposer.pole_faults = None if is_own else plan.pole_faults
            self._apply_plan(
                time_ns, frame, plan, decision.next_owner, get_settings(frame).pole_ids
            )
            if not is_own:
                self._plans.adopt_plan(frame, plan)
                self._ingest.declarations.expect_declarations(plan.declared_poles)
        elif decision.author is None:  # an outage; other plans may be valid at other replicas
            self._ledger.add_empty_window(frame)

    def _apply_plan(
        self, time_ns: int, frame: int, plan: FramePlan, owner: Owner, pole_ids: list[int]
    ) -> None:
        windows = self._ledger.list_windows(frame)
        collection = FrameCollection(
            frame,
            self.settings.layout.get_capture_ns(frame),
            plan,
            owner.node,
            is_owned=owner == self._replica.identity,
            pole_ids=pole_ids,
            grant_sets=[plan.frame_grants, *[window.grants for window in windows]],
            quorum_offset_ns=self._replica.quorum_close_offset_ns,
        )
        self._ingest.add_collection(collection)
        self._proposer.announce_close(collection)
        self._sessions.merge_boots(collection.pole_ids, plan.frame_grants.boots)
        window = self._ledger.add_window(frame, plan.window_offsets, plan.window_content)
        if window.is_changed:
            self._sessions.merge_boots(collection.pole_ids, window.grants.boots)
        # A late plan's uploads would only add to a backlog.
        if time_ns < collection.capture_ns or not self._load.is_backlogged:
            windows = self._ledger.list_unexpired_windows(frame)
            self._downlink.queue_grants(time_ns, collection, windows)

    def add_provisional_collections(self, time_ns: int) -> None:
        """Accept the uploads that decided windows allow, while the frames' plans are overdue."""
        previous, layout = next(reversed(self._ingest.collections.values())), self.settings.layout
        for frame in range(previous.frame + 1, layout.get_frame(time_ns) + 2):
            grant_sets = [item.grants for item in self._ledger.list_windows(frame) if item.content]
            if not grant_sets or frame <= self._proposer.outcomes.newest_frame + PLAN_LEAD_FRAMES:
                return
            collection = FrameCollection(
                frame,
                layout.get_capture_ns(frame),
                self._plans.continue_plan(frame, layout.phase_ns, previous.plan),
                previous.owner_node,
                previous.is_owned,
                previous.pole_ids,
                grant_sets,
                quorum_offset_ns=self._replica.quorum_close_offset_ns,
                is_provisional=True,
            )
            self._ingest.add_collection(collection)
            self._proposer.anticipate_request(time_ns, collection)
