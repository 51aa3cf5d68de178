"""Builds the plan of a proposal: reserves hellos, runs the planner and selects its grants."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from polefuse.constants import GRANT_WINDOW_FRAMES
from polefuse.replication.values import NO_FRAME
from polefuse.server.sector.batching import EARLIEST_BATCH_OFFSET_NS, ClosePredictor
from polefuse.server.sector.collection import FrameCollection
from polefuse.server.sector.frame_plan import FramePlan, GrantSet, PoleGrant
from polefuse.server.sector.grant_ledger import GrantLedger, select_window_rows
from polefuse.server.sector.pipeline import SectorPipeline
from polefuse.server.sector.receivers import ReceiverMonitor
from polefuse.server.sector.sessions import NO_BOOT_ID, SessionTable
from polefuse.server.sector.settings import SectorSettings
from polefuse.server.sector.shedding import LoadShedder
from polefuse.wire.grant import pack_grants, unpack_grants
from polefuse.wire.plan import Plan


class _PackedPlan(NamedTuple):
    """A planner's Plan, which it may return for many frames, as Python objects."""

    plan: Plan
    bodies: dict[int, bytes]  # by pole row
    granted_rows: set[int]
    byte_limits: list[int]
    repeatable_limits: list[int]  # 0 unless the row is repeatable


def _pack_plan(plan: Plan) -> _PackedPlan:
    bodies, limits = pack_grants(plan), plan.byte_limits
    repeatable_limits = limits * plan.is_repeatable
    return _PackedPlan(plan, bodies, set(bodies), limits.tolist(), repeatable_limits.tolist())


class PlanBuilder:
    """Holds the estimates, other than the planner's, on which plans depend."""

    def __init__(
        self, node: int, bundle_hash: str, sessions: SessionTable, ledger: GrantLedger
    ) -> None:
        self.receivers = ReceiverMonitor(node)
        self.shedder = LoadShedder()
        self.close_predictor = ClosePredictor()
        self._bundle_hash, self._sessions, self._ledger = bundle_hash, sessions, ledger
        self._skipped_frame = NO_FRAME  # the newest that the shedder did not admit
        self._packed: _PackedPlan | None = None
        self._restored: tuple[Sequence[GrantSet], int, Plan] | None = None  # with its pole count

    def build_empty_plan(self, settings: SectorSettings, owner_node: int) -> FramePlan:
        """Return a plan without grants. During an overload, its frame is not even fused."""
        receivers = self._choose_receivers(settings, owner_node)
        return FramePlan(
            self._bundle_hash,
            receivers,
            EARLIEST_BATCH_OFFSET_NS,
            self.shedder.level,
            is_shed=self.shedder.is_shedding,
        )

    def build_plan(
        self,
        frame: int,
        get_settings: Callable[[int], SectorSettings],
        pipeline: SectorPipeline,
        owner_node: int,
    ) -> FramePlan:
        """Plan frame for the poles of pipeline. get_settings returns the settings of a frame."""
        settings, last_settings = get_settings(frame), get_settings(frame + GRANT_WINDOW_FRAMES)
        if not self.shedder.admit_frame():
            self._skipped_frame = frame
            return self.build_empty_plan(settings, owner_node)
        receivers = self._choose_receivers(settings, owner_node)
        if pipeline.pole_ids != settings.pole_ids[: len(pipeline.pole_ids)]:
            # Poles were removed or reordered, so the pipeline's rows do not apply to frame.
            return FramePlan(self._bundle_hash, receivers, EARLIEST_BATCH_OFFSET_NS)
        packed = self._run_planner(frame, settings, pipeline)
        frame_rows = self._ledger.select_frame_rows(
            frame, settings, packed.granted_rows, packed.byte_limits
        )
        # A window must not reach into another epoch, or cover frames that the shedder will skip.
        is_skipping = frame - self._skipped_frame <= GRANT_WINDOW_FRAMES
        window_rows = []
        if settings.revision == last_settings.revision and not is_skipping:
            window_rows = select_window_rows(frame, settings, packed.repeatable_limits)
        return FramePlan(
            bundle_hash=self._bundle_hash,
            receivers=receivers,
            first_batch_offset_ns=self.close_predictor.choose_first_batch_offset_ns(frame),
            load_level=self.shedder.level,
            revision=last_settings.revision,
            hello_bytes=settings.get_hello_bytes(frame),
            frame_grants=self._build_grant_set(packed, frame_rows, settings.pole_ids),
            window_grants=self._build_grant_set(packed, window_rows, settings.pole_ids),
        )

    def restore_plan(self, collection: FrameCollection, pole_count: int) -> Plan:
        """Return the decided grants of collection, as a read-only Plan of pole_count poles."""
        grant_sets = collection.grant_sets
        if self._restored is None or self._restored[:2] != (grant_sets, pole_count):
            bodies = {
                row: item.body for grants in grant_sets for row, item in grants.by_row.items()
            }
            plan = unpack_grants(bodies, pole_count)
        else:
            *_, plan = self._restored
        self._restored = grant_sets, pole_count, plan
        return plan

    def _run_planner(
        self, frame: int, settings: SectorSettings, pipeline: SectorPipeline
    ) -> _PackedPlan:
        plan = pipeline.plan_frame(
            frame,
            self.shedder.limit_budget(settings.compute_available_bytes(frame)),
            self._sessions.find_booted_poles(pipeline.pole_ids),
            self._sessions.take_hello_poles(),
        )
        if self._packed is None or self._packed.plan is not plan:
            self._packed = _pack_plan(plan)
        return self._packed

    def _build_grant_set(
        self, packed: _PackedPlan, rows: list[int], pole_ids: list[int]
    ) -> GrantSet:
        grants, total_bytes, sessions = {}, 0, self._sessions.by_pole
        for row in rows:
            if (session := sessions.get(pole_ids[row])) and session.boot_id != NO_BOOT_ID:
                grants[row] = PoleGrant(session.boot_id, session.boot_frame, packed.bodies[row])
                total_bytes += packed.byte_limits[row]
        return GrantSet(grants, total_bytes)

    def _choose_receivers(self, settings: SectorSettings, owner_node: int) -> tuple[int, ...]:
        is_spread = settings.routing == "spread"
        return self.receivers.list_receivers(settings.members) if is_spread else (owner_node,)
