"""Turns a closed frame's uploads into its outcome and the next plan."""

import functools
from collections import deque
from collections.abc import Generator, Mapping, Sequence
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import FRAMES_PER_SECOND, PLAN_LEAD_FRAMES
from polefuse.fusion.interface import FusedFrame
from polefuse.fusion.lifecycle import MAX_SILENT_FRAMES
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.jit import kernel
from polefuse.planner.close_rule import LATEST_BATCH_NS
from polefuse.planner.modes import PlanMode
from polefuse.planner.observations import FrameBatch
from polefuse.planner.omissions import OmissionMonitor
from polefuse.planner.ranges import RangeCoverage, find_long_range_poles
from polefuse.planner.sector_planner import SectorPlanner, create_policies
from polefuse.results.coverage import ImpairmentReason
from polefuse.results.packing import pack_abstain, pack_outcome
from polefuse.results.tables import (
    AbstainReason,
    SectorOutcome,
    TokenTable,
)
from polefuse.sector.bundles import SectorBundles
from polefuse.sector.collection import FrameCollection
from polefuse.sector.coverage.impairments import (
    NOT_IMPAIRED,
    ImpairmentMonitor,
    PoleConditions,
    Reasons,
    extract_reasons,
)
from polefuse.sector.coverage.maps import CoverageMaps
from polefuse.sector.coverage.recovery import PoleRecovery
from polefuse.sector.evidence import Evidence, ViewReports
from polefuse.sector.layout_changes import (
    ObjectMotions,
    compute_object_motions,
    limit_scores,
)
from polefuse.sector.outcomes import DecidedOutcomes
from polefuse.sector.status import SectorCounters
from polefuse.sector.traffic import TrafficMeter
from polefuse.wire.drops import DropReason
from polefuse.wire.long_range import derive_long_range_bundle
from polefuse.wire.plan import Plan
from polefuse.wire.upload_batch import UploadBatch

# A planner that has not observed a frame for this long is replaced: its estimates are stale.
_MAX_PLANNER_IDLE_FRAMES: Final = FRAMES_PER_SECOND
# Late uploads reach the planner for this many frames after their own.
_LATE_FRAME_COUNT: Final = 5
# After this many frames without an upload, a frame has one batch instead of ten.
_MAX_POLLED_QUIET_FRAMES: Final = FRAMES_PER_SECOND


@kernel
def _gather_tokens(
    batch_rows: NDArray[np.int64],
    pole_ids: NDArray[np.int64],
    pole_rows: NDArray[np.int64],
    token_indices: NDArray[np.int64],
    rates: NDArray[np.int64],
) -> tuple[NDArray[np.int64], NDArray[np.uint8], NDArray[np.uint16]]:
    """Return the columns of a TokenTable for batch_rows."""
    count = len(batch_rows)
    ids, indices = np.empty(count, np.int64), np.empty(count, np.uint8)
    listed_rates = np.empty(count, np.uint16)
    for position, row in enumerate(batch_rows):
        token = np.uint64(row)
        ids[position] = pole_ids[np.uint64(pole_rows[token])]
        indices[position], listed_rates[position] = token_indices[token], rates[token]
    return ids, indices, listed_rates


class SectorPipeline:
    """The fusion and the planner of one layout."""

    def __init__(
        self,
        layout: SectorLayout,
        bundle: ModelBundle,
        policy: str,
        outcomes: DecidedOutcomes,
        counters: SectorCounters,
        bundles: SectorBundles | None = None,
    ) -> None:
        self.layout = layout
        self.pole_ids: list[int] = layout.pole_ids.tolist()
        # Such a pole belongs to another intersection by now, so its uploads are ignored.
        self.is_departed = np.zeros(layout.pole_count, np.bool_)
        self.fusion = SectorFusion(layout, bundle)
        # The layout and the fusion that this pipeline replaces, until its first frame is fused.
        self.predecessor: tuple[SectorLayout, SectorFusion] | None = None
        self.views = ViewReports(layout, outcomes)
        self.upload_frames = self.views.upload_frames
        self.coverage_maps = CoverageMaps(layout)
        self._impairments = ImpairmentMonitor(layout.pole_count)
        self._recovery = PoleRecovery(layout, bool(bundle.sensor_parameters))
        self._is_reachable = np.ones(layout.pole_count, np.bool_)  # for the newest plan
        self._omissions = OmissionMonitor(layout, bundle, self.fusion)
        self._range_coverage = RangeCoverage(layout)
        if find_long_range_poles(layout, bundle).any():
            derive_long_range_bundle(bundle)  # fills its cache before the first frame
        self._bundle, self._bundles = bundle, bundles or SectorBundles(bundle)
        # They outlive a planner: their state is dated, and rebuilding it would delay a takeover.
        self._policies = create_policies(policy, layout, bundle, self.fusion.slot_count)
        self._outcomes, self._counters = outcomes, counters
        self._planner = SectorPlanner(layout, bundle, self._policies, self.fusion)
        self._pole_rows = {pole: row for row, pole in enumerate(self.pole_ids)}
        self._abstains: dict[AbstainReason, bytes] = {}
        self._fused_frame: int | None = None
        self._active_frame = 0  # the first fused, or the newest with an upload or seeded slots
        self._is_idle = False  # every pole is silent, and no slot is left
        self._closed: deque[tuple[FrameCollection, Plan]] = deque(maxlen=_LATE_FRAME_COUNT)

    @functools.cached_property
    def _traffic(self) -> TrafficMeter:
        """It adds to the shared counters, which a constructor in another thread must not do."""
        return TrafficMeter(self.layout, self._counters)

    def list_working_arrays(self) -> list[NDArray[Any]]:
        """Return the large arrays that the first frames write."""
        arrays = self.coverage_maps.list_working_arrays() + self.fusion.list_working_arrays()
        return [*arrays, self._planner.tracked_tokens.tokens]

    def predict_batch_offsets_ns(self, plan: Plan, latest_offset_ns: int) -> tuple[int, int]:
        """Return the offsets from capture of the first and the last batch of a frame with plan."""
        first_ns, last_ns = self._planner.radio.predict_batch_offsets_ns(plan, latest_offset_ns)
        quiet_count = (self._fused_frame or 0) - max(
            self._active_frame, self._outcomes.result_frame
        )
        is_unanswered = quiet_count > _MAX_POLLED_QUIET_FRAMES and plan.byte_limits.any()
        return last_ns if is_unanswered else first_ns, last_ns

    def is_nearly_complete(self, collection: FrameCollection, plan: Plan, share: float) -> bool:
        """Return whether the frame may close, given the share of receivers that have reported."""
        return self._planner.radio.is_nearly_complete(
            plan, collection.find_heard_poles(plan), share
        )

    def describe_weak_sensors(self) -> dict[int, str]:
        """Return, by pole ID, the sensor requirements that each pole misses."""
        texts = self.views.sensor_monitor.describe_shortfalls(*self.fusion.measure_sensor_errors())
        return {self.pole_ids[row]: text for row, text in texts.items()}

    def needs_decision(self, collection: FrameCollection, plan: Plan) -> bool:
        """Return whether an intersection would abstain only because an own proposal is open."""
        if self._fused_frame is None or self._fused_frame <= self._outcomes.newest_frame:
            return False
        return self.views.has_undecided_evidence(
            collection.frame, collection.find_heard_poles(plan)
        )

    def fuse_frame(
        self, collection: FrameCollection, plan: Plan, reason: AbstainReason
    ) -> Generator[None, None, bytes]:
        """Return the frame's outcome. An intersection without evidence abstains with reason.

        The frame must be after fusion.newest_frame and after the newest decided frame. At each
        yield, the worker may serve other sectors, so no buffer that they share may be in use.
        """
        frame = collection.frame
        self._resume_from_decided(frame)
        yield
        self._observe_late_uploads()
        is_first = self._fused_frame is None
        if collection.log or is_first:
            self._active_frame, self._is_idle = frame, False
        self._fused_frame = frame
        self._closed.append((collection, plan))
        self._traffic.add_grants(plan)
        if self._is_idle:
            return self._skip_fusion(frame, plan, reason)
        uploads, measurements = self._bundles.decode_uploads(
            self._take_uploads(collection, plan), plan, (self.is_departed, self.views.is_duplicate)
        )
        self._range_coverage.record_plan(plan)
        has_partly_blind_pole = self.views.record_uploads(frame, uploads)
        batch = FrameBatch(
            frame,
            uploads.pole_rows,
            uploads.token_indices,
            measurements,
            uploads.summaries,
            uploads.summary_lengths,
            uploads.is_complete,
            uploads.arrivals,
        )
        coverage = self._planner.compute_coverage(plan, batch)
        if has_partly_blind_pole:
            self.fusion.calibration.record_coverage(frame, coverage)
            # An object that such a pole does not send may be one that its failed sensor would see.
            coverage.new_candidates[self.views.find_partly_blind_poles()] = 0
        yield
        fused = yield from self.fusion.fuse_in_steps(
            frame,
            batch.pole_rows,
            batch.token_indices,
            batch.measurements,
            coverage,
            self.views.ages_s,
            uploads.lags_s,
        )
        yield
        self._planner.observe_frame(plan, batch, fused.token_slots)
        evidence = self.views.assess_evidence(frame, self.fusion.pole_weights)
        reasons = self._assess_poles(frame, plan, uploads, evidence)
        # No other pole has supplied such an object, wherever it lies, so no area is vouched for.
        has_omission = self._omissions.find_omissions(batch, coverage, fused)
        if True in has_omission.tobytes():  # With cold caches, NumPy's any takes 40 us.
            reasons[has_omission & (reasons == NOT_IMPAIRED)] = ImpairmentReason.TRUNCATED
            fused.is_incomplete[self.layout.pole_intersection_rows[has_omission]] = True
        if is_first or evidence.has_unweighted_pole:  # The first call loads a kernel.
            proposals, log_odds = (
                self.fusion.calibration.list_proposals(),
                self._bundle.object_log_odds,
            )
            self.coverage_maps.withdraw_claims(batch, log_odds, proposals, fused.objects)
        outcome = self._build_outcome(frame, uploads, fused, evidence, reasons, reason)
        slot_object_ids = self.fusion.table.slots["object_id"]
        self.coverage_maps.observe_frame(batch, coverage, fused, slot_object_ids, reasons)
        self._is_idle = self._check_idle(frame, reasons)
        self._traffic.add_arrivals(uploads.arrivals, is_late=False)
        self._counters.fused_bytes += uploads.fused_wire_bytes
        self._counters.fused_token_count += len(uploads.rates)
        return pack_outcome(outcome)

    def build_abstain(self, reason: AbstainReason) -> bytes:
        """Return the outcome in which every intersection abstains."""
        if reason not in self._abstains:
            phase_ns, ids = self.layout.phase_ns, self.layout.intersection_ids
            self._abstains[reason] = pack_abstain(self._bundle.hash, phase_ns, ids, reason)
        return self._abstains[reason]

    def plan_frame(
        self,
        frame: int,
        budgets_bytes: Sequence[int],
        is_reachable: NDArray[np.bool_],
        hello_poles: set[int],
        mode: PlanMode,
        bundle_users: Mapping[int, NDArray[np.bool_]] = {},
        extra_header_bytes: int = 0,
        spare_hello_bytes: NDArray[np.int64] | None = None,
        last_batch_ns: int = LATEST_BATCH_NS,
    ) -> Plan:
        """Return the plan of frame. hello_poles have sent a hello since the previous plan."""
        self._is_reachable = is_reachable
        if hello_poles:
            rows = [self._pole_rows[pole] for pole in hello_poles if pole in self._pole_rows]
            self._planner.observe_hellos(np.array(rows, np.int64))
        self._planner.is_seeing = self.views.find_seeing_poles()
        other_bundles = {
            bundle: is_user
            for tag, is_user in bundle_users.items()
            if (bundle := self._bundles.find_bundle(tag)) and bundle.hash != self._bundle.hash
        }
        return self._planner.plan_frame(
            frame,
            budgets_bytes,
            is_reachable,
            mode,
            other_bundles,
            extra_header_bytes,
            spare_hello_bytes,
            last_batch_ns,
        )

    def observe_grants(self, frame: int, pole_rows: Sequence[int]) -> None:
        """Tell the planner that another replica has granted pole_rows for frame."""
        self._planner.observe_grants(frame, pole_rows)

    def _check_idle(self, frame: int, reasons: Reasons) -> bool:
        if frame - self._active_frame <= MAX_SILENT_FRAMES:
            return False
        is_silent = (reasons == ImpairmentReason.SILENT).all()
        return bool(is_silent and not self.fusion.slots.is_active.any())

    def _skip_fusion(self, frame: int, plan: Plan, reason: AbstainReason) -> bytes:
        """Return the outcome of a frame that could change neither the slots nor the impairments."""
        self._planner.observe_empty_frame(frame, plan)
        layout = self.layout
        ids = layout.intersection_ids
        ages_ms = self._outcomes.compute_evidence_ages_ms(frame, ids)
        return pack_abstain(self._bundle.hash, layout.phase_ns, ids, reason, ages_ms)

    def _resume_from_decided(self, frame: int) -> None:
        """Replace the state that another replica's outcomes have superseded."""
        outcomes, fused_frame = self._outcomes, self._fused_frame
        if outcomes.result_frame >= max(self.fusion.newest_frame, 0) and (
            outcomes.is_result_foreign or fused_frame is None
        ):
            self._active_frame, self._is_idle = frame, False
            self._inherit_impairments()
            motions = self._compute_object_motions(frame)
            objects = outcomes.extract_objects(frame, motions)
            is_uneven = np.isin(self.layout.intersection_ids, outcomes.find_uneven_motions(frame))
            objects = limit_scores(objects, is_uneven, motions)[0]
            hazards = outcomes.extract_hazards(self.layout.intersection_ids)
            steady_ids = outcomes.find_steady_objects() if self.fusion.reads_detections else []
            self.fusion.seed_slots(outcomes.result_frame, objects, hazards, steady_ids)
            has_result = outcomes.find_results(self.layout.intersection_ids)
            # A survey that moves poles apart may leave copies of objects, until tokens refute them.
            self._recovery.record_results(outcomes.result_frame, has_result & ~is_uneven)
        self.predecessor = None
        if fused_frame is not None and frame - fused_frame > _MAX_PLANNER_IDLE_FRAMES:
            self._planner = SectorPlanner(self.layout, self._bundle, self._policies, self.fusion)
            self._closed.clear()

    def _inherit_impairments(self) -> None:
        """Keep the newest decided result's impairments until their poles have reported here."""
        outcome = self._outcomes.unpack_result()
        reasons = extract_reasons(outcome, self.layout)
        has_tokens = np.isin(self.layout.pole_ids, outcome.tokens.pole_ids, kind="table")
        self._impairments.inherit_reasons(self._outcomes.result_frame, reasons, has_tokens)
        self._recovery.inherit_reasons(reasons)
        self.views.inherit_reasons(reasons)

    def _compute_object_motions(self, frame: int) -> ObjectMotions:
        """Return the motions from predecessor, if that has fused the newest result."""
        if self.predecessor is None or self._outcomes.is_result_foreign:
            return {}
        layout, fusion = self.predecessor
        if not 0 <= fusion.newest_frame - self._outcomes.result_frame <= PLAN_LEAD_FRAMES:
            return {}
        changed_ids = [old.id for old, _ in self._outcomes.list_changed_intersections(frame)]
        return compute_object_motions(layout, fusion, self.layout, self.fusion, changed_ids)

    def _take_uploads(self, collection: FrameCollection, plan: Plan) -> UploadBatch:
        uploads = collection.take_batch(plan)
        drop_counts = self._counters.drop_counts
        drop_counts[DropReason.MALFORMED] += uploads.malformed_count
        drop_counts[DropReason.UNGRANTED] += uploads.ungranted_count
        return uploads

    def _observe_late_uploads(self) -> None:
        """Pass the indices of late tokens to the planner. Their content is never decoded (P5)."""
        for collection, plan in self._closed:
            if collection.has_arrivals:
                late = self._take_uploads(collection, plan)
                tokens = late.pole_rows, late.token_indices
                self._planner.observe_late(collection.frame, late.arrivals, *tokens)
                self._traffic.add_arrivals(late.arrivals, is_late=True)

    def _assess_poles(
        self, frame: int, plan: Plan, uploads: UploadBatch, evidence: Evidence
    ) -> Reasons:
        conditions = PoleConditions(
            byte_limits=plan.byte_limits,
            has_upload=uploads.has_body,
            is_reachable=self._is_reachable,
            is_duplicate=self.views.is_duplicate,
            reported_reasons=evidence.reasons,
            weights=self.fusion.pole_weights,
            is_doubtful=self.fusion.calibration.find_doubtful_poles(),
            is_out_of_range=self._range_coverage.is_out_of_range,
        )
        reasons = self._impairments.assess_poles(frame, conditions)
        self._recovery.mark_recovering_poles(
            frame,
            ~evidence.is_missing,
            reasons,
            self.views.find_new_images,
            self.fusion.find_unconfirmed,
        )
        reasons[self.is_departed] = NOT_IMPAIRED  # The site no longer expects them here.
        return reasons

    def _build_outcome(
        self,
        frame: int,
        uploads: UploadBatch,
        fused: FusedFrame,
        evidence: Evidence,
        reasons: Reasons,
        reason: AbstainReason,
    ) -> SectorOutcome:
        layout, is_incomplete = self.layout, fused.is_incomplete
        self.coverage_maps.fields.set_pose_errors(self.fusion.calibration.get_pose_errors())
        self.coverage_maps.fields.set_range_limits(self._range_coverage.limits_m)
        impairments, unobserved = self.coverage_maps.build_tables(
            frame, reasons, self.is_departed, is_incomplete
        )
        return SectorOutcome(
            model_hash=self._bundle.hash,
            phase_ns=layout.phase_ns,
            intersection_ids=layout.intersection_ids,
            abstain_reasons=evidence.is_missing * np.uint8(reason),
            evidence_age_ms=evidence.ages_ms,
            is_incomplete=is_incomplete,
            impairments=impairments,
            unobserved=unobserved,
            survey_statuses=self.fusion.calibration.list_survey_statuses(),
            objects=fused.objects,
            hazards=fused.hazards,
            tokens=TokenTable(
                fused.result_token_offsets,
                *_gather_tokens(
                    fused.result_token_rows,
                    layout.pole_ids,
                    uploads.pole_rows,
                    uploads.token_indices,
                    uploads.rates,
                ),
            ),
        )
