"""Compiles a sector's kernels, or loads them from the cache, before any deadline applies."""

from typing import Any

import numpy as np

from polefuse.codec.bundle import BUILT_IN_NAMES, DETECTION_BUNDLE_NAME, ModelBundle, load_bundle
from polefuse.codec.decoding import decode_measurements
from polefuse.codec.measurements import Measurements
from polefuse.config.layout import SectorLayout
from polefuse.constants import CLASS_COUNT, MODALITY_NAMES, PLAN_LEAD_FRAMES, TOKENS_PER_POLE
from polefuse.fusion.interface import Coverage
from polefuse.fusion.sector_fusion import SectorFusion, run_steps
from polefuse.planner.modes import PlanMode
from polefuse.planner.sector_planner import SectorPlanner, create_policies
from polefuse.planner.thinning import exclude_skipping_poles
from polefuse.results.packing import pack_abstain, pack_outcome, unpack_outcome
from polefuse.results.rendering import render_results
from polefuse.results.row_stream import split_outcome
from polefuse.results.selection import select_intersections
from polefuse.results.tables import AbstainReason, ObjectTable
from polefuse.sector.bundles import SectorBundles
from polefuse.sector.collection import FrameCollection
from polefuse.sector.coverage.declarations import find_faced_cells
from polefuse.sector.frame_plan import FramePlan
from polefuse.sector.outcomes import DecidedOutcomes
from polefuse.sector.pipeline import SectorPipeline
from polefuse.sector.status import SectorCounters
from polefuse.wire.body import EMPTY_BODY
from polefuse.wire.field_of_view import Declaration, FieldOfView
from polefuse.wire.grant import pack_grants, unpack_grants
from polefuse.wire.hello import compute_bundle_tag
from polefuse.wire.plan import allocate_plan
from polefuse.wire.reassembly import list_sender_rows, pack_log_entry
from polefuse.wire.upload_batch import parse_upload_log

# The planner runs its allocation kernels only if the budget binds.
_BINDING_BUDGET_BYTES = 300
_AMPLE_BUDGET_BYTES = 1_000_000
_NO_INDICES = np.zeros(0, np.int64)
_MEASUREMENT_WIDTHS = {
    "class_log_likelihood": CLASS_COUNT,
    "position_xy_m": 2,
    "position_covariance_m2": 3,
    "quantization_variances": 3,
    "size_m": 2,
    "size_variance_m2": 2,
}


def compile_kernels(bundle: ModelBundle, policy: str = "marginal") -> None:
    """Compile every kernel that bundle, or one that is rolled out later, can reach."""
    # Which kernels run depends on the token sizes: only large ones make the budget bind.
    # bundle replaces a built-in copy of itself, so that its own cached reference is built.
    loaded = {item.hash: item for item in (*map(load_bundle, BUILT_IN_NAMES), bundle)}
    for model in loaded.values():
        _run_pipeline(model, loaded, policy)


def compile_fusion() -> None:
    """Compile most kernels of fusion, and none of the decoder."""
    columns: dict[str, Any] = {name: np.zeros(0, np.float32) for name in Measurements._fields}
    columns |= {name: np.zeros((0, size), np.float32) for name, size in _MEASUREMENT_WIDTHS.items()}
    columns["modalities"] = np.zeros((0, len(MODALITY_NAMES)), np.bool_)
    fusion = SectorFusion(_build_layout(), load_bundle(DETECTION_BUNDLE_NAME))
    fusion.fuse_frame(0, _NO_INDICES, _NO_INDICES, Measurements(**columns))


def compile_calibration() -> None:
    """Compile the kernels that compile_fusion reaches last."""
    fusion = SectorFusion(_build_layout(), load_bundle(DETECTION_BUNDLE_NAME))
    shape = 2, TOKENS_PER_POLE
    coverage = Coverage(np.zeros(2, np.float32), np.zeros(shape, np.float32), np.zeros(shape, bool))
    fusion.calibration.observe_frame(0, coverage)


def compile_planner() -> None:
    """Compile most kernels of the planner."""
    layout, bundle = _build_layout(), load_bundle(BUILT_IN_NAMES[0])
    fusion = SectorFusion(layout, bundle)
    policies = create_policies("marginal", layout, bundle, fusion.slot_count)
    planner = SectorPlanner(layout, bundle, policies, fusion)
    planner.plan_frame(PLAN_LEAD_FRAMES, [_BINDING_BUDGET_BYTES], np.ones(2, np.bool_))


def compile_decoder() -> None:
    """Compile the kernels that parse uploads and decode their tokens."""
    parse_upload_log(bytearray(), 0, allocate_plan(1))
    bundle = load_bundle(BUILT_IN_NAMES[0])
    decode_measurements(bundle, np.zeros(0, np.uint8), _NO_INDICES, _NO_INDICES)


def compile_results() -> None:
    """Compile the kernels that pack and render outcomes."""
    model_hash = load_bundle(BUILT_IN_NAMES[0]).hash
    abstain = pack_abstain(model_hash, 0, np.arange(1), AbstainReason.OUTAGE)
    outcome = pack_outcome(unpack_outcome(abstain))
    render_results(outcome, 0)
    split_outcome(select_intersections(outcome, [0]), 0)


def _build_layout() -> SectorLayout:
    return SectorLayout(
        sector=0,
        phase_ns=0,
        intersection_ids=np.arange(1),
        intersection_xy_m=np.zeros((1, 2)),
        pole_ids=np.arange(2),
        pole_intersection_rows=np.zeros(2, np.int64),
        pole_xy_m=np.array([[10.0, 10.0], [-10.0, -10.0]]),
        pole_heading_rad=np.zeros(2),
    )


def _run_pipeline(bundle: ModelBundle, loaded: dict[str, ModelBundle], policy: str) -> None:
    """Run the pipeline of a two-pole sector through a rollout, a takeover and late uploads."""
    layout, outcomes = _build_layout(), DecidedOutcomes()
    pipeline = SectorPipeline(
        layout,
        bundle,
        policy,
        outcomes,
        SectorCounters(),
        SectorBundles(bundle, loaded),
    )
    pipeline.build_abstain(AbstainReason.OVERLOAD)
    users = {compute_bundle_tag(bundle_hash): np.array([False, True]) for bundle_hash in loaded}
    for frame in range(PLAN_LEAD_FRAMES, 4 * PLAN_LEAD_FRAMES, PLAN_LEAD_FRAMES):
        pipeline.plan_frame(
            frame, [_AMPLE_BUDGET_BYTES], np.ones(2, np.bool_), set(), PlanMode.MINIMAL
        )
        pipeline.plan_frame(
            frame, [_AMPLE_BUDGET_BYTES], np.ones(2, np.bool_), set(), PlanMode.NORMAL, users
        )
        plan = pipeline.plan_frame(
            frame, [_BINDING_BUDGET_BYTES], np.ones(2, np.bool_), {0, 1}, PlanMode.NORMAL
        )
        plan = unpack_grants(pack_grants(plan, [0, 1])[0], [0, 1], layout.pole_count)
        plan = exclude_skipping_poles(plan, frame)
        frame_plan = FramePlan((0,), 0)
        collection = FrameCollection(frame, layout.get_capture_ns(frame), frame_plan, owner_node=0)
        collection.log += pack_log_entry((0, 0, True, EMPTY_BODY))
        pipeline.predict_batch_offsets_ns(plan, 0)
        pipeline.is_nearly_complete(collection, plan, 1.0)
        outcome = _add_object(run_steps(pipeline.fuse_frame(collection, plan, AbstainReason.NONE)))
        collection.log += pack_log_entry((1, 0, True, EMPTY_BODY))
        outcomes.add_outcome(frame, outcome, is_own=False)
        pipeline.views.record_repeats(frame, collection.log)
        list_sender_rows(b"", layout.pole_count)
        outcomes.list_intersections()
        render_results(outcome, frame)
        split_outcome(select_intersections(outcome, [0]), frame)
    find_faced_cells(Declaration((FieldOfView(((0, 0), (1, 0), (0, 1))),)), 0, 0, 0)
    pipeline.coverage_maps.merge_snapshot(pipeline.coverage_maps.take_snapshot(0), is_newer=True)


def _add_object(packed: bytes) -> bytes:
    """Return the outcome packed with one arbitrary object, from which slots can be seeded."""
    outcome = unpack_outcome(packed)
    columns = (np.ones((1, *column.shape[1:]), column.dtype) for column in outcome.objects[1:])
    return pack_outcome(outcome._replace(objects=ObjectTable._make((np.arange(2), *columns))))
