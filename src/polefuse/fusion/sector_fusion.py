"""Fuses one sector's tokens into objects and hazards, frame by frame."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.decoding import require_array
from polefuse.codec.measurements import Measurements
from polefuse.config.layout import SectorLayout
from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.assignment import CANDIDATE_DTYPE
from polefuse.fusion.association import associate_tokens
from polefuse.fusion.calibration.sector_calibration import SectorCalibration
from polefuse.fusion.crowds import mark_crowds
from polefuse.fusion.estimates import SlotRecording, estimate_slots
from polefuse.fusion.forgetting import forget_pole
from polefuse.fusion.grid import MAX_NEIGHBOURS, allocate_grid
from polefuse.fusion.hazards import list_pairs, score_pairs
from polefuse.fusion.interface import Coverage, FusedFrame, PoleHealth, SlotView
from polefuse.fusion.lifecycle import MAX_SILENT_FRAMES, advance_slots
from polefuse.fusion.misses import NO_POLE, describe_misses
from polefuse.fusion.neighbours import relate_slots
from polefuse.fusion.networks import MEMORY_WIDTH, decode_networks, tile_networks
from polefuse.fusion.overlap import ERROR_SAMPLES
from polefuse.fusion.pair_features import PAIR_FEATURE_DTYPE
from polefuse.fusion.pair_history import MAX_HISTORY_GAP_FRAMES, PAIR_DTYPE, convert_to_pairs
from polefuse.fusion.parameters import read_filter_parameters, select_fusion_parameters
from polefuse.fusion.poles import create_poles
from polefuse.fusion.publication import (
    build_hazard_table,
    build_object_table,
    list_result_tokens,
    list_token_slots,
    select_objects,
)
from polefuse.fusion.seeding import seed_objects
from polefuse.fusion.slots import (
    BASELINE_DTYPE,
    CONTEXT_DTYPE,
    FEATURE_DTYPE,
    SENSORS_PER_POLE,
    SUM_DTYPE,
    RecordArray,
    allocate_slot_table,
)
from polefuse.fusion.tokens import TOKEN_DTYPE, convert_tokens
from polefuse.fusion.update import sum_tokens
from polefuse.fusion.view import allocate_view, fill_slot_view
from polefuse.results.tables import HazardTable, ObjectTable
from polefuse.simd.arrays import allocate_aligned
from polefuse.simd.vectors import LANE_COUNT

# Intersections share one pool. This covers 90 objects each, their surroundings and clutter.
SLOTS_PER_INTERSECTION: Final = 192
_SPARE_SLOT_COUNT: Final = 128
_INITIAL_PAIRS_PER_INTERSECTION: Final = 128
# The ID counter advances by at least this much per intersection and frame, which exceeds the
# birth rate. A new owner therefore starts above the IDs of its predecessors.
_IDS_PER_INTERSECTION_FRAME: Final = 8
_ID_MODULUS: Final = 2**32
# seed_slots keeps a slot's own state if it is at most this many frames older than the outcome.
_MAX_RETAINED_AGE_FRAMES: Final = 3


def _tabulate_own_poles(layout: SectorLayout) -> NDArray[np.int32]:
    """Return [intersection, column]: the rows of its poles, padded with NO_POLE."""
    column_count = np.bincount(layout.pole_intersection_rows).max()
    table = np.full((layout.intersection_count, column_count), NO_POLE, np.int32)
    for row in range(layout.intersection_count):
        pole_rows = np.flatnonzero(layout.pole_intersection_rows == row)
        table[row, : len(pole_rows)] = pole_rows
    return table


def _assume_complete_uploads(pole_count: int, pole_rows: NDArray[np.int64]) -> Coverage:
    has_upload = np.isin(np.arange(pole_count), pole_rows).astype(np.float32)
    absent_tokens = np.repeat(has_upload, TOKENS_PER_POLE).reshape(pole_count, TOKENS_PER_POLE)
    return Coverage(has_upload, absent_tokens, np.zeros(absent_tokens.shape, np.bool_))


class SectorFusion:
    """The slots of one sector. It performs no I/O and is deterministic.

    Attributes:
        newest_frame: The frame that the slots describe, or -1 before the first.
        pole_weights: PoleHealth.weights. The next frame overwrites it.
        origin_xy_m: The point in sector coordinates that the positions in table are relative to.
        table, pairs, recording, pair_features: The newest frame's internal state, from which the
            networks are fitted. The last two are empty unless is_recorded.
    """

    def __init__(
        self, layout: SectorLayout, bundle: ModelBundle, is_recorded: bool = False
    ) -> None:
        intersection_count = layout.intersection_count
        token_count = layout.pole_count * TOKENS_PER_POLE
        self.slot_count = SLOTS_PER_INTERSECTION * intersection_count + _SPARE_SLOT_COUNT
        self.newest_frame = -1
        self.pole_weights = np.ones(layout.pole_count, np.float32)
        sections = select_fusion_parameters(bundle)
        parameters = read_filter_parameters(sections.get("filter", {}))
        self.table = allocate_slot_table(self.slot_count, intersection_count, parameters)
        self._counters = self.table.counters[0]
        self._counters["ids_per_frame"] = _IDS_PER_INTERSECTION_FRAME * intersection_count
        self._view, self._is_view_current = allocate_view(self.slot_count), True
        self._networks = tile_networks(decode_networks(sections.get("networks")))
        self._memories = allocate_aligned(self.slot_count, np.dtype((np.float32, MEMORY_WIDTH)))
        self.origin_xy_m = np.asarray(layout.intersection_xy_m.mean(axis=0), np.float64)
        centres_xy_m = layout.intersection_xy_m - self.origin_xy_m
        self._centres_xy_m = np.ascontiguousarray(centres_xy_m, np.float32)
        self._poles = create_poles(layout)
        priors = sections.get("calibration", {})
        self.calibration = SectorCalibration(layout, priors, self._poles, self.origin_xy_m)
        self._pole_order = np.argsort(layout.pole_ids)
        self._own_pole_rows = _tabulate_own_poles(layout)
        self.pairs: RecordArray = np.zeros(0, PAIR_DTYPE)
        self._pair_frame = -1

        # Scratch space, which each frame overwrites.
        self._grid = allocate_grid(self._centres_xy_m, self.slot_count)
        self._contexts = allocate_aligned(self.slot_count, CONTEXT_DTYPE)
        self._tokens = allocate_aligned(token_count, TOKEN_DTYPE)
        candidate_count = max(token_count, TOKENS_PER_POLE * MAX_NEIGHBOURS) + 1
        self._candidates = np.zeros(candidate_count, CANDIDATE_DTYPE)
        self._indices = np.empty(max(token_count, self.slot_count), np.int32)
        self._values = np.empty(TOKENS_PER_POLE + SENSORS_PER_POLE * self.slot_count)
        self._sort_scratch = np.zeros((2, TOKENS_PER_POLE), np.int32)
        self._terms = allocate_aligned(LANE_COUNT, SUM_DTYPE)
        self._is_recorded, recorded_count = is_recorded, self.slot_count * is_recorded
        self.recording = SlotRecording(
            np.zeros(recorded_count, FEATURE_DTYPE), np.zeros(recorded_count, BASELINE_DTYPE)
        )
        self._allocate_pairs(_INITIAL_PAIRS_PER_INTERSECTION * intersection_count)

    @property
    def slots(self) -> SlotView:
        """What the planner reads. It is filled by the first access after each frame."""
        if not self._is_view_current:
            fill_slot_view(self.table, self.origin_xy_m, self._view)
            self._is_view_current = True
        return self._view

    @property
    def pole_health(self) -> PoleHealth:
        return self.calibration.get_health()

    @property
    def refused_birth_count(self) -> int:
        """The number of unexplained tokens so far that found every slot in use."""
        return int(self.table.refused_birth_counts.sum())

    def fuse_frame(
        self,
        frame: int,
        pole_rows: NDArray[np.int64],
        token_indices: NDArray[np.int64],
        measurements: Measurements,
        coverage: Coverage | None = None,
        view_ages_s: NDArray[np.float32] | None = None,
    ) -> FusedFrame:
        """Advance the slots to frame and fuse its tokens, in any order and with any duplicates.

        Frames may be skipped. Without coverage, each pole in the batch is assumed to have sent
        all of its candidates. view_ages_s [pole] is the age that each pole reports for its view.
        """
        pole_rows = require_array(pole_rows, np.int64)
        token_indices = require_array(token_indices, np.int64)
        self._validate_batch(frame, len(pole_rows), len(token_indices), measurements, coverage)
        slots, poles = self.table.slots, self._poles
        for pole_row in self.calibration.take_jumped_rows():
            forget_pole(self.table, pole_row)
        poles["view_age_s"] = poles["latency_s"] + (0 if view_ages_s is None else view_ages_s)
        refused_counts = self.table.refused_birth_counts.copy()
        scratch = self._indices, self._sort_scratch
        count = convert_tokens(
            poles, pole_rows, token_indices, measurements, *scratch, self._tokens
        )
        coverage = coverage or _assume_complete_uploads(len(poles), pole_rows)
        frame_count = self._advance_slots(frame)
        self._update_slots(frame_count, self._tokens[:count], coverage)
        slot_limit = int(self._counters["slot_limit"])
        offsets, members = select_objects(slots[:slot_limit], self._centres_xy_m)
        objects = build_object_table(self.table, offsets, members, self._centres_xy_m)
        is_incomplete = self.table.refused_birth_counts > refused_counts
        mark_crowds(objects, is_incomplete)
        return FusedFrame(
            objects,
            self._find_hazards(offsets, members),
            list_token_slots(poles, pole_rows, token_indices),
            *list_result_tokens(slot_limit, poles, self._pole_order, offsets, members),
            is_incomplete,
        )

    def seed_slots(
        self, frame: int, objects: ObjectTable, hazards: HazardTable | None = None
    ) -> None:
        """Continue from the objects that another replica published for frame, with their IDs.

        The alarms among hazards continue too. An outcome without objects, such as an abstain,
        changes nothing.
        """
        if frame < self.newest_frame:
            raise ValueError(f"frame {frame} is before newest_frame {self.newest_frame}")
        if len(objects.offsets) != len(self._centres_xy_m) + 1:
            raise ValueError(
                f"objects has {len(objects.offsets) - 1} intersections, "
                f"expected {len(self._centres_xy_m)}"
            )
        if not len(objects.object_ids):
            return
        if hazards is not None:
            self.pairs, self._pair_frame = convert_to_pairs(hazards), frame
        slots = self.table.slots
        is_recent = 0 < frame - self.newest_frame <= _MAX_RETAINED_AGE_FRAMES
        used_slots = slots[: self._counters["slot_limit"]]
        used_slots["is_active"] &= is_recent & np.isin(used_slots["object_id"], objects.object_ids)
        frame_count = self._advance_slots(frame)
        retained = np.flatnonzero(used_slots["is_active"]).astype(np.int32)
        self._estimate_slots(retained, frame_count)
        # New slots take the lowest free indices.
        limit = len(used_slots) + len(objects.object_ids)
        self._memories[:limit][~slots["is_active"][:limit]] = 0
        is_selected = np.zeros(len(objects.object_ids), np.bool_)
        is_selected[np.unique(objects.object_ids, return_index=True)[1]] = True
        is_selected &= ~np.isin(objects.object_ids, slots["object_id"][retained])
        next_id = int(self._counters["next_object_id"])
        seed_objects(self.table, self._grid.centres_xy_m, objects, is_selected)
        leads = (objects.object_ids.astype(np.int64) + 1 - next_id) % _ID_MODULUS
        self._counters["next_object_id"] = next_id + leads[leads < _ID_MODULUS // 2].max(initial=0)

    def _validate_batch(
        self,
        frame: int,
        pole_row_count: int,
        token_index_count: int,
        measurements: Measurements,
        coverage: Coverage | None,
    ) -> None:
        if frame <= self.newest_frame:
            raise ValueError(f"frame {frame} is not after newest_frame {self.newest_frame}")
        lengths = {pole_row_count, token_index_count, *map(len, measurements)}
        if len(lengths) > 1:
            raise ValueError(f"pole_rows, token_indices and measurements have lengths {lengths}")
        shape = (len(self._poles), TOKENS_PER_POLE)
        if coverage and [array.shape for array in coverage] != [shape[:1], shape, shape]:
            raise ValueError(f"coverage does not match {shape[0]} poles of {shape[1]} tokens")

    def _advance_slots(self, frame: int) -> int:
        """Return the number of frames by which the remaining slots were advanced."""
        frame_count = min(frame - self.newest_frame, MAX_SILENT_FRAMES + 1)
        advance_slots(self.table, self._grid, frame, frame_count, self._indices)
        self.newest_frame, self._is_view_current = frame, False
        return frame_count if self._counters["slot_limit"] else 1

    def _update_slots(self, frame_count: int, tokens: RecordArray, coverage: Coverage) -> None:
        """Fuse the converted tokens."""
        table, grid, contexts = self.table, self._grid, self._contexts
        poles, indices, scratch = self._poles, self._indices, (self._candidates, self._values)
        associate_tokens(table, grid, poles, tokens, self.pole_weights, *scratch)
        sum_tokens(table, poles, tokens, indices, self._terms)
        count = describe_misses(table, contexts, poles, self._own_pole_rows, coverage, indices)
        indices = indices[:count]
        relate_slots(table, contexts, grid, indices)
        self._estimate_slots(indices, frame_count)
        self.calibration.observe_frame(self.newest_frame, table.slots, tokens, coverage)

    def _estimate_slots(self, indices: NDArray[np.int32], frame_count: int) -> None:
        network_state = self._networks, self._memories, self.recording
        estimate_slots(self.table, self._contexts, indices, frame_count, *network_state)

    def _allocate_pairs(self, count: int) -> None:
        # Consecutive frames alternate between the two, because each reads its predecessor's pairs.
        self._pair_buffers = [np.zeros(count, PAIR_DTYPE) for _ in range(2)]
        self.pair_features = np.zeros(count * self._is_recorded, PAIR_FEATURE_DTYPE)

    def _find_hazards(self, offsets: NDArray[np.int64], members: NDArray[np.int32]) -> HazardTable:
        table, slots = self.table, self.table.slots
        buffer = self._pair_buffers[0]
        count = list_pairs(slots, offsets, members, buffer)
        if count == len(buffer):
            self._allocate_pairs(2 * count)
            return self._find_hazards(offsets, members)
        self._pair_buffers.reverse()
        is_recent = self.newest_frame - self._pair_frame <= MAX_HISTORY_GAP_FRAMES
        previous, pairs = self.pairs if is_recent else buffer[:0], buffer[:count]
        self.pairs, self._pair_frame = pairs, self.newest_frame
        count = score_pairs(
            table, previous, pairs, ERROR_SAMPLES, self._networks, self.pair_features
        )
        return build_hazard_table(slots, pairs, count, len(self._centres_xy_m))
