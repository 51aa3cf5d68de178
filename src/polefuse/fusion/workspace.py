"""Every array of one sector's fusion. The kernels of a frame take a Reference to it."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.assignment import CANDIDATE_DTYPE, MAX_GROUP_SENSORS, MAX_GROUP_TOKENS
from polefuse.fusion.distant_areas import build_distant_areas
from polefuse.fusion.grid import MAX_BLOCK_PAIRS, MAX_NEIGHBOURS, SlotGrid, allocate_grid
from polefuse.fusion.interface import SlotView
from polefuse.fusion.networks import MEMORY_WIDTH, Networks, tile_networks
from polefuse.fusion.pair_history import PAIR_DTYPE
from polefuse.fusion.poles import OBSERVER_DTYPE, create_poles
from polefuse.fusion.slots import (
    BASELINE_DTYPE,
    FEATURE_DTYPE,
    SUM_DTYPE,
    RecordArray,
    SlotTable,
    allocate_pages,
    allocate_slot_table,
)
from polefuse.fusion.third_steps import STEP_HISTORY_DTYPE
from polefuse.fusion.tokens import TOKEN_DTYPE
from polefuse.fusion.view import allocate_view
from polefuse.simd.arrays import allocate_aligned
from polefuse.simd.vectors import LANE_COUNT

NO_POLE: Final = -1
# Intersections share one pool. This covers 90 objects each, their surroundings and clutter.
SLOTS_PER_INTERSECTION: Final = 192
_SPARE_SLOT_COUNT: Final = 128
_SLOTS_PER_DISTANT_AREA: Final = 128
_PAIRS_PER_INTERSECTION: Final = 128
_MAX_NEARBY_PAIRS: Final = MAX_GROUP_TOKENS * MAX_NEIGHBOURS + MAX_BLOCK_PAIRS


class SlotRecording(NamedTuple):
    """The slot network's inputs, for fitting. Both arrays are empty in the service."""

    features: RecordArray  # [slot] of FEATURE_DTYPE
    baselines: RecordArray  # [slot] of BASELINE_DTYPE


class NearbyPairs(NamedTuple):
    """Scratch space for the pairs of a slot and one of a few poles' tokens, or another slot."""

    group_rows: NDArray[np.int32]  # the tokens of those poles
    foreign_rows: NDArray[np.int32]  # those of them that foreign_tokens.py describes
    sensor_rows: NDArray[np.int32]  # the tokens of one sensor
    codes: NDArray[np.int32]  # [pair], from grid.find_pairs
    token_keys: NDArray[np.int32]  # [pair], an index into one of those three
    odds: NDArray[np.float32]  # [lane]
    slot_numbers: NDArray[np.int32]  # [slot], distinct and small for the slots of candidates


class Workspace(NamedTuple):
    """The state of a sector, followed by scratch space that each frame overwrites."""

    table: SlotTable
    memories: NDArray[np.float32]  # [slot, MEMORY_WIDTH], of the slot network
    poles: RecordArray  # [pole] of POLE_DTYPE
    pole_order: NDArray[np.int64]  # sorts the poles by ID
    own_pole_rows: NDArray[np.int32]  # [intersection, pole or NO_POLE]
    networks: Networks  # tiled

    grid: SlotGrid
    pole_weights: NDArray[np.float32]  # [pole]
    step_histories: RecordArray  # [pole] of STEP_HISTORY_DTYPE
    observers: RecordArray  # [pole] of OBSERVER_DTYPE
    # [pole, token index]: the probability that its candidate is absent, or a negative code of the
    # slot whose candidate a summary shows
    token_states: NDArray[np.float32]
    tokens: RecordArray  # [token] of TOKEN_DTYPE
    batch_rows: NDArray[np.int32]  # [token]
    indices: NDArray[np.int32]  # of the tokens or the slots that a step processes
    publishable_indices: NDArray[np.int32]  # the slots, without deferred clutter of feature tokens
    sort_keys: NDArray[np.int32]  # see sort_tokens
    nearby_pairs: NearbyPairs
    candidates: RecordArray  # the plausible pairs of a token and a slot, of CANDIDATE_DTYPE
    assignment_values: NDArray[np.float64]
    terms: RecordArray  # [LANE_COUNT] of SUM_DTYPE
    pairs: RecordArray  # of PAIR_DTYPE; a frame with more allocates its own
    entries: NDArray[np.uint32]  # [listed token, result or batch row]
    slot_view: SlotView
    recording: SlotRecording


def _tabulate_own_poles(layout: SectorLayout) -> NDArray[np.int32]:
    column_count = np.bincount(layout.pole_intersection_rows).max()
    table = np.full((layout.intersection_count, column_count), NO_POLE, np.int32)
    for row in range(layout.intersection_count):
        pole_rows = np.flatnonzero(layout.pole_intersection_rows == row)
        table[row, : len(pole_rows)] = pole_rows
    return table


def _allocate_observers(own_pole_rows: NDArray[np.int32]) -> RecordArray:
    indices = np.flatnonzero(own_pole_rows != NO_POLE)
    observers = allocate_aligned(len(indices), OBSERVER_DTYPE)
    observers["own_index"][own_pole_rows.ravel()[indices]] = indices
    return observers


def allocate_workspace(
    layout: SectorLayout,
    origin_xy_m: NDArray[np.float64],
    parameters: RecordArray,
    networks: Networks,
    is_recorded: bool,
) -> Workspace:
    """Return a workspace without active slots, whose positions are relative to origin_xy_m."""
    token_count = layout.pole_count * TOKENS_PER_POLE
    areas = build_distant_areas(layout, origin_xy_m)
    slot_count = SLOTS_PER_INTERSECTION * layout.intersection_count + _SPARE_SLOT_COUNT
    slot_count += _SLOTS_PER_DISTANT_AREA * len(areas)
    centres_xy_m = (layout.intersection_xy_m - origin_xy_m).astype(np.float32)
    own_pole_rows = _tabulate_own_poles(layout)
    recorded_count = slot_count * is_recorded
    return Workspace(
        table=allocate_slot_table(slot_count, layout.intersection_count, parameters, areas),
        memories=allocate_pages(slot_count, np.dtype((np.float32, MEMORY_WIDTH))),
        poles=create_poles(layout),
        pole_order=np.argsort(layout.pole_ids),
        own_pole_rows=own_pole_rows,
        networks=tile_networks(networks),
        grid=allocate_grid(centres_xy_m, slot_count),
        pole_weights=np.ones(layout.pole_count, np.float32),
        step_histories=np.zeros(layout.pole_count, STEP_HISTORY_DTYPE),
        observers=_allocate_observers(own_pole_rows),
        token_states=np.zeros((layout.pole_count, TOKENS_PER_POLE), np.float32),
        tokens=allocate_pages(token_count, TOKEN_DTYPE),
        batch_rows=np.empty(token_count, np.int32),
        indices=np.empty(max(token_count, 3 * slot_count) + LANE_COUNT, np.int32),
        publishable_indices=np.empty(slot_count, np.int32),
        sort_keys=np.zeros((2, MAX_GROUP_TOKENS + LANE_COUNT), np.int32),
        nearby_pairs=NearbyPairs(
            group_rows=np.empty(MAX_GROUP_TOKENS, np.int32),
            foreign_rows=np.empty(MAX_GROUP_TOKENS, np.int32),
            sensor_rows=np.empty(TOKENS_PER_POLE + 1, np.int32),
            codes=np.empty(_MAX_NEARBY_PAIRS, np.int32),
            token_keys=np.empty(_MAX_NEARBY_PAIRS, np.int32),
            odds=np.empty(LANE_COUNT, np.float32),
            slot_numbers=np.empty(slot_count, np.int32),
        ),
        candidates=np.empty(_MAX_NEARBY_PAIRS, CANDIDATE_DTYPE),
        assignment_values=np.empty(MAX_GROUP_TOKENS + MAX_GROUP_SENSORS * _MAX_NEARBY_PAIRS),
        terms=allocate_aligned(LANE_COUNT, SUM_DTYPE),
        pairs=np.zeros(_PAIRS_PER_INTERSECTION * layout.intersection_count, PAIR_DTYPE),
        entries=np.empty((token_count * layout.intersection_count + 1, 2), np.uint32),
        slot_view=allocate_view(slot_count),
        recording=SlotRecording(
            np.zeros(recorded_count, FEATURE_DTYPE), np.zeros(recorded_count, BASELINE_DTYPE)
        ),
    )
