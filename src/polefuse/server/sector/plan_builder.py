"""Builds the plan of a proposal: reserves hellos, runs the planner and selects its grants."""

import operator
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import GRANT_WINDOW_FRAMES
from polefuse.replication.values import NO_FRAME
from polefuse.server.sector.batching import EARLIEST_BATCH_OFFSET_NS, ClosePredictor
from polefuse.server.sector.collection import FrameCollection
from polefuse.server.sector.frame_plan import FramePlan, GrantSet, PoleGrant, encode_grant_set
from polefuse.server.sector.grant_ledger import GrantLedger, select_window_rows
from polefuse.server.sector.pipeline import SectorPipeline
from polefuse.server.sector.receivers import ReceiverMonitor
from polefuse.server.sector.sessions import NO_BOOT_ID, SessionTable
from polefuse.server.sector.settings import SectorSettings
from polefuse.server.sector.shedding import LoadShedder
from polefuse.wire.grant import pack_grants, unpack_grants
from polefuse.wire.plan import Plan


class _PackedPlan:
    """What follows from a planner's Plan, which it may return for many frames."""

    def __init__(self, plan: Plan, settings: SectorSettings, is_booted: NDArray[np.bool_]) -> None:
        self.sources = plan, settings, is_booted
        self.settings = settings
        self.bodies = pack_grants(plan)
        self.granted_rows = set(self.bodies)
        self.byte_limits: list[int] = plan.byte_limits.tolist()
        self.repeatable_limits: list[int] = (plan.byte_limits * plan.is_repeatable).tolist()
        self.window_contents: dict[int, bytes] = {}  # by cohort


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
        return FramePlan(
            self._bundle_hash,
            self._choose_receivers(settings, owner_node),
            EARLIEST_BATCH_OFFSET_NS,
            self.shedder.level,
            is_shed=self.shedder.is_shedding,
            excluded_nodes=self.receivers.excluded_nodes,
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
        if pipeline.pole_ids != settings.pole_ids[: len(pipeline.pole_ids)]:
            # Poles were removed or reordered, so the pipeline's rows do not apply to frame.
            return self.build_empty_plan(settings, owner_node)
        packed = self._run_planner(frame, settings, pipeline)
        frame_rows = self._ledger.select_frame_rows(
            frame, settings, packed.granted_rows, packed.byte_limits
        )
        # A window must not reach into another epoch, or cover frames that the shedder will skip.
        is_skipping = frame - self._skipped_frame <= GRANT_WINDOW_FRAMES
        has_window = settings.revision == last_settings.revision and not is_skipping
        return FramePlan(
            bundle_hash=self._bundle_hash,
            receivers=self._choose_receivers(settings, owner_node),
            first_batch_offset_ns=self.close_predictor.choose_first_batch_offset_ns(frame),
            load_level=self.shedder.level,
            revision=last_settings.revision,
            hello_bytes=settings.get_hello_bytes(frame),
            frame_grants=self._build_grant_set(packed, frame_rows),
            window_content=self._build_window(frame, packed) if has_window else b"",
            excluded_nodes=self.receivers.excluded_nodes,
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
        is_booted = self._sessions.find_booted_poles(pipeline.pole_ids)  # new after any new boot
        plan = pipeline.plan_frame(
            frame,
            settings.compute_available_bytes(frame),
            is_booted,
            self._sessions.take_hello_poles(),
            self.shedder.upload_fraction,
        )
        sources = plan, settings, is_booted
        if self._packed is None or any(map(operator.is_not, sources, self._packed.sources)):
            self._packed = _PackedPlan(*sources)
        return self._packed

    def _build_window(self, frame: int, packed: _PackedPlan) -> bytes:
        cohort = frame % GRANT_WINDOW_FRAMES
        if cohort not in packed.window_contents:
            rows = select_window_rows(frame, packed.settings, packed.repeatable_limits)
            packed.window_contents[cohort] = encode_grant_set(self._build_grant_set(packed, rows))
        return packed.window_contents[cohort]

    def _build_grant_set(self, packed: _PackedPlan, rows: list[int]) -> GrantSet:
        pole_ids, sessions = packed.settings.pole_ids, self._sessions.by_pole
        grants, total_bytes = {}, 0
        for row in rows:
            if (session := sessions.get(pole_ids[row])) and session.boot_id != NO_BOOT_ID:
                grants[row] = PoleGrant(session.boot_id, session.boot_frame, packed.bodies[row])
                total_bytes += packed.byte_limits[row]
        return GrantSet(grants, total_bytes)

    def _choose_receivers(self, settings: SectorSettings, owner_node: int) -> tuple[int, ...]:
        granted_count = len(self._packed.bodies) if self._packed else 0
        return self.receivers.choose_receivers(settings, owner_node, granted_count)
