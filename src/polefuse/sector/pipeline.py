"""Turns a closed frame's uploads into its outcome and the next plan."""

from collections import deque
from collections.abc import Mapping
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import FRAMES_PER_SECOND, PLAN_LEAD_FRAMES
from polefuse.fusion.interface import FusedFrame
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.jit import kernel
from polefuse.planner.modes import PlanMode
from polefuse.planner.observations import FrameBatch
from polefuse.planner.omissions import OmissionMonitor
from polefuse.planner.ranges import RangeCoverage, find_long_range_poles
from polefuse.planner.sector_planner import SectorPlanner, create_policy
from polefuse.results.packing import pack_abstain, pack_outcome
from polefuse.results.tables import (
    AbstainReason,
    AreaTable,
    ImpairmentTable,
    SectorOutcome,
    TokenTable,
)
from polefuse.sector.bundles import SectorBundles
from polefuse.sector.collection import FrameCollection
from polefuse.sector.evidence import ViewReports
from polefuse.sector.layout_changes import (
    ObjectMotions,
    compute_object_motions,
    limit_scores,
)
from polefuse.sector.outcomes import DecidedOutcomes
from polefuse.sector.resumption import PoleFaults, Resumptions
from polefuse.sector.status import SectorCounters
from polefuse.wire.drops import DropReason
from polefuse.wire.long_range import derive_long_range_bundle
from polefuse.wire.plan import Plan
from polefuse.wire.upload_batch import UploadBatch

# A planner that has not observed a frame for this long is replaced: its estimates are stale.
_MAX_PLANNER_IDLE_FRAMES: Final = FRAMES_PER_SECOND
# Late uploads reach the planner for this many frames after their own.
_LATE_FRAME_COUNT: Final = 5
_NO_BUNDLE_TAG: Final = -1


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
        ids[position], indices[position] = pole_ids[pole_rows[row]], token_indices[row]
        listed_rates[position] = rates[row]
    return ids, indices, listed_rates


class SectorPipeline:
    """The fusion and the planner of one layout."""

    def __init__(
        self,
        layout: SectorLayout,
        bundle: ModelBundle,
        policy: str,
        hello_period: int,
        outcomes: DecidedOutcomes,
        counters: SectorCounters,
        bundles: SectorBundles | None = None,
    ) -> None:
        self.layout = layout
        self.pole_ids: list[int] = layout.pole_ids.tolist()
        self.upload_frames = np.zeros(layout.pole_count, np.int64)  # of each pole's newest
        # Such a pole belongs to another intersection by now, so its uploads are ignored.
        self.is_departed = np.zeros(layout.pole_count, np.bool_)
        self.fusion = SectorFusion(layout, bundle)
        # The layout and the fusion that this pipeline replaces, until its first frame is fused.
        self.predecessor: tuple[SectorLayout, SectorFusion] | None = None
        self.views = ViewReports(layout, outcomes)
        self._resumptions = Resumptions(layout, hello_period, bool(bundle.sensor_parameters))
        self._omissions = OmissionMonitor(layout, bundle, self.fusion)
        self._range_coverage = RangeCoverage(layout)
        if find_long_range_poles(layout, bundle).any():
            derive_long_range_bundle(bundle)  # fills its cache before the first frame
        self._bundle, self._bundles = bundle, bundles or SectorBundles(bundle)
        # It outlives a planner: its state is dated, and rebuilding it would delay a takeover.
        self._policy = create_policy(policy, layout, bundle, self.fusion.slot_count)
        self._outcomes, self._counters = outcomes, counters
        self._planner = SectorPlanner(layout, bundle, self._policy, self.fusion)
        self._pole_rows = {pole: row for row, pole in enumerate(self.pole_ids)}
        self._fused_frame: int | None = None
        self._closed: deque[tuple[FrameCollection, Plan]] = deque(maxlen=_LATE_FRAME_COUNT)

    def predict_batch_offsets_ns(self, plan: Plan, latest_offset_ns: int) -> tuple[int, int]:
        """Return the offsets from capture of the first and the last batch of a frame with plan."""
        return self._planner.radio.predict_batch_offsets_ns(plan, latest_offset_ns)

    def is_nearly_complete(self, collection: FrameCollection, plan: Plan, share: float) -> bool:
        """Return whether the frame may close, given the share of receivers that have reported."""
        return self._planner.radio.is_nearly_complete(
            plan, collection.find_heard_poles(plan), share
        )

    def needs_decision(self, collection: FrameCollection, plan: Plan) -> bool:
        """Return whether an intersection would abstain only because an own proposal is open."""
        if self._fused_frame is None or self._fused_frame <= self._outcomes.newest_frame:
            return False
        return self.views.has_undecided_evidence(
            collection.frame, collection.find_heard_poles(plan)
        )

    def fuse_frame(self, collection: FrameCollection, plan: Plan, reason: AbstainReason) -> bytes:
        """Return the frame's outcome. An intersection without evidence abstains with reason.

        The frame must be after fusion.newest_frame and after the newest decided frame.
        """
        frame = collection.frame
        self._resume_from_decided(frame)
        self._observe_late_uploads()
        uploads, measurements = self._bundles.decode_uploads(
            self._take_uploads(collection, plan),
            np.where(self.is_departed | self.views.is_duplicate, _NO_BUNDLE_TAG, plan.bundle_tags),
            plan.is_long_range,
        )
        self._range_coverage.record_plan(plan)
        self.views.record_uploads(frame, uploads)
        self.upload_frames[uploads.has_body] = frame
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
        self.fusion.calibration.record_coverage(frame, coverage)
        # An object that such a pole does not send may be one that its failed sensor would see.
        coverage.new_candidates[self.views.find_partly_blind_poles()] = 0
        fused = self.fusion.fuse_frame(
            frame,
            batch.pole_rows,
            batch.token_indices,
            batch.measurements,
            coverage,
            self.views.ages_s,
            uploads.lags_s,
        )
        self._planner.observe_frame(plan, batch, fused.token_slots)
        self._omissions.mark_omissions(batch, coverage, fused)
        self._fused_frame = frame
        self._closed.append((collection, plan))
        self._counters.granted_bytes += int(plan.byte_limits.sum())
        self._counters.arrived_bytes += uploads.arrived_wire_bytes
        self._counters.fused_bytes += uploads.fused_wire_bytes
        self._counters.fused_token_count += len(uploads.rates)
        return pack_outcome(self._build_outcome(frame, uploads, fused, reason))

    def build_abstain(self, reason: AbstainReason) -> bytes:
        """Return the outcome in which every intersection abstains."""
        layout = self.layout
        return pack_abstain(self._bundle.hash, layout.phase_ns, layout.intersection_ids, reason)

    def plan_frame(
        self,
        frame: int,
        budget_bytes: int,
        is_reachable: NDArray[np.bool_],
        hello_poles: set[int],
        mode: PlanMode,
        bundle_users: Mapping[int, NDArray[np.bool_]] = {},
        extra_header_bytes: int = 0,
        spare_hello_bytes: NDArray[np.int64] | None = None,
    ) -> Plan:
        """Return the plan of frame. hello_poles have sent a hello since the previous plan."""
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
            budget_bytes,
            is_reachable,
            mode,
            other_bundles,
            extra_header_bytes,
            spare_hello_bytes,
        )

    def _resume_from_decided(self, frame: int) -> None:
        """Replace the state that another replica's outcomes have superseded."""
        outcomes, fused_frame = self._outcomes, self._fused_frame
        if outcomes.result_frame >= max(self.fusion.newest_frame, 0) and (
            outcomes.is_result_foreign or fused_frame is None
        ):
            self.views.inherit_flags()
            was_incomplete = outcomes.find_incomplete_results(self.layout.intersection_ids)
            self._resumptions.inherit_flags(was_incomplete, outcomes.resumed_frame)
            motions = self._compute_object_motions()
            objects = outcomes.extract_objects(frame, motions)
            is_uneven = np.isin(self.layout.intersection_ids, outcomes.find_uneven_motions(frame))
            objects, is_uncertain = limit_scores(objects, is_uneven, motions)
            hazards = outcomes.extract_hazards(self.layout.intersection_ids)
            self.fusion.seed_slots(outcomes.result_frame, objects, hazards)
            has_result = outcomes.find_results(self.layout.intersection_ids)
            self._resumptions.record_results(outcomes.result_frame, has_result & ~is_uncertain)
        self.predecessor = None
        if fused_frame is not None and frame - fused_frame > _MAX_PLANNER_IDLE_FRAMES:
            self._planner = SectorPlanner(self.layout, self._bundle, self._policy, self.fusion)
            self._closed.clear()

    def _compute_object_motions(self) -> ObjectMotions:
        """Return the motions from predecessor, if that has fused the newest result."""
        if self.predecessor is None or self._outcomes.is_result_foreign:
            return {}
        layout, fusion = self.predecessor
        if not 0 <= fusion.newest_frame - self._outcomes.result_frame <= PLAN_LEAD_FRAMES:
            return {}
        return compute_object_motions(layout, fusion, self.layout, self.fusion)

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
                self._counters.late_bytes += late.arrived_wire_bytes

    def _build_outcome(
        self, frame: int, uploads: UploadBatch, fused: FusedFrame, reason: AbstainReason
    ) -> SectorOutcome:
        layout = self.layout
        evidence = self.views.assess_evidence(frame, self.fusion.pole_weights)
        is_resuming = self._resumptions.find_incomplete_results(
            frame,
            ~evidence.is_missing,
            PoleFaults(evidence.is_lacking, evidence.has_truncated_view),
            self.views.find_new_images,
            self.fusion.find_unconfirmed,
        )
        no_rows = np.zeros(layout.intersection_count + 1, np.int64)
        return SectorOutcome(
            model_hash=self._bundle.hash,
            phase_ns=layout.phase_ns,
            intersection_ids=layout.intersection_ids,
            abstain_reasons=evidence.is_missing * np.uint8(reason),
            evidence_age_ms=evidence.ages_ms,
            is_incomplete=evidence.is_truncated
            | fused.is_incomplete
            | is_resuming
            | self._range_coverage.is_uncovered,
            impairments=ImpairmentTable(no_rows, np.zeros(0, np.int64), np.zeros(0, np.uint8)),
            unobserved=AreaTable(no_rows, np.zeros((0, 4), np.int16), np.zeros(0, np.uint8)),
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
