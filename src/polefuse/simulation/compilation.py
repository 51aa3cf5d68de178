"""Parallel compilation of the kernel groups that do not depend on each other."""

import contextlib
from collections.abc import Iterator
from typing import Any

import numpy as np

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.decoding import decode_measurements
from polefuse.codec.measurements import Measurements
from polefuse.config.layout import SectorLayout
from polefuse.constants import CLASS_COUNT, MODALITY_NAMES, PLAN_LEAD_FRAMES, compute_budget_bytes
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.planner.sector_planner import SectorPlanner, create_policy
from polefuse.pole.upload_builder import compile_pole_kernels
from polefuse.results.packing import pack_abstain, pack_outcome, unpack_outcome
from polefuse.results.rendering import render_results
from polefuse.results.row_stream import split_outcome
from polefuse.results.tables import AbstainReason
from polefuse.simulation.real.watchdog import Watchdog
from polefuse.wire.plan import allocate_plan
from polefuse.wire.upload_batch import parse_upload_log

_NO_INDICES = np.zeros(0, np.int64)
_MEASUREMENT_WIDTHS = {
    "class_log_likelihood": CLASS_COUNT,
    "position_xy_m": 2,
    "position_covariance_m2": 3,
    "quantization_variances": 3,
    "size_m": 2,
    "size_variance_m2": 2,
}


@contextlib.contextmanager
def compile_in_background(layout: SectorLayout, bundle: ModelBundle, policy: str) -> Iterator[None]:
    """Fill the kernel cache from child processes, which have finished when the block exits."""
    with contextlib.closing(Watchdog()) as watchdog:
        processes = [
            watchdog.fork_process("fusion", _compile_fusion, layout, bundle),
            watchdog.fork_process("planner", _compile_planner, layout, bundle, policy),
            watchdog.fork_process("codec", _compile_codec, bundle),
            watchdog.fork_process("uploads", _compile_uploads),
            watchdog.fork_process("results", _compile_results, layout, bundle),
        ]
        yield
        for process in processes:
            watchdog.join_process(process)


@contextlib.contextmanager
def compile_fusion_in_background(layout: SectorLayout, bundle: ModelBundle) -> Iterator[None]:
    """Like compile_in_background, for only the kernels of fusion and of the pole."""
    with contextlib.closing(Watchdog()) as watchdog:
        fusion = watchdog.fork_process("fusion", _compile_fusion, layout, bundle)
        codec = watchdog.fork_process("codec", _compile_codec, bundle)
        yield
        watchdog.join_process(fusion)
        watchdog.join_process(codec)


def _compile_fusion(layout: SectorLayout, bundle: ModelBundle) -> None:
    # An empty batch that is built directly, since the decoder is still being compiled.
    columns: dict[str, Any] = {name: np.zeros(0, np.float32) for name in Measurements._fields}
    columns |= {name: np.zeros((0, size), np.float32) for name, size in _MEASUREMENT_WIDTHS.items()}
    columns["modalities"] = np.zeros((0, len(MODALITY_NAMES)), np.bool_)
    SectorFusion(layout, bundle).fuse_frame(0, _NO_INDICES, _NO_INDICES, Measurements(**columns))


def _compile_planner(layout: SectorLayout, bundle: ModelBundle, policy: str) -> None:
    fusion = SectorFusion(layout, bundle)
    planner = SectorPlanner(
        layout, bundle, create_policy(policy, layout, bundle, fusion.slot_count), fusion
    )
    planner.plan_frame(PLAN_LEAD_FRAMES, compute_budget_bytes(1), np.ones(layout.pole_count, bool))


def _compile_codec(bundle: ModelBundle) -> None:
    decode_measurements(bundle, np.zeros(0, np.uint8), _NO_INDICES, _NO_INDICES)
    compile_pole_kernels(bundle)


def _compile_uploads() -> None:
    parse_upload_log(bytearray(), 0, allocate_plan(1))


def _compile_results(layout: SectorLayout, bundle: ModelBundle) -> None:
    abstain = pack_abstain(bundle.hash, 0, layout.intersection_ids, AbstainReason.OUTAGE)
    outcome = pack_outcome(unpack_outcome(abstain))
    render_results(outcome, 0)
    split_outcome(outcome, 0)
