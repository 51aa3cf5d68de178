"""A world that several sectors share, with its poles' views already tracked."""

import itertools
import math
import mmap
import time
from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence
from typing import Any, Final

import numpy as np
from numpy.typing import DTypeLike, NDArray

from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS, TOKENS_PER_POLE
from polefuse.evaluation.columns import Columns, concatenate_columns
from polefuse.evaluation.records import RecordBuffer
from polefuse.pole.encoder import EncoderOutput
from polefuse.pole.images import take_view
from polefuse.pole.tracker import TOKEN, TOKEN_SOURCE
from polefuse.pole.tracks import NO_ROW
from polefuse.pole.views import ViewMonitor
from polefuse.simulation.batched.code_cache import allocate_code_cache
from polefuse.simulation.batched.uploads import VIEW_STATE, Views
from polefuse.simulation.real.view_ring import ViewRing
from polefuse.simulation.recording.expectations import tabulate_truth
from polefuse.simulation.replay.world import World
from polefuse.simulation.scenario import BusHerd, Scenario
from polefuse.simulation.sector_context import SectorContext

# A world costs as much as the rest of three sectors.
_MAX_SECTORS_PER_WORLD: Final = 32
# Tracking their views takes a third of a core.
_MAX_POLES_PER_TRACKER: Final = 150
_SLOT_COUNT: Final = 40
# The other slots hold past frames, for poles that lag.
_LEAD_FRAME_COUNT: Final = 20
# Frames are computed, and their ground truth is recorded, in batches.
_BATCH_FRAME_COUNT: Final = 10
_CACHE_COUNT: Final = 2
_POLL_INTERVAL_S: Final = 0.002


def group_sectors(scenario: Scenario, sectors: Sequence[int]) -> list[list[int]]:
    """Return the groups of sectors that share a world: those with equal size and traffic."""
    herd_sectors = {event.sector for event in scenario.events if isinstance(event, BusHerd)}
    kinds: dict[Hashable, list[int]] = defaultdict(list)
    for sector in sectors:
        is_unique = sector in herd_sectors or scenario.traffic.trajectories is not None
        size, mean_objects = (
            len(scenario.get_intersection_ids(sector)),
            scenario.get_mean_objects(sector),
        )
        kinds[size, mean_objects, sector if is_unique else None].append(sector)
    return [
        group.tolist()
        for kind in kinds.values()
        for group in np.array_split(kind, math.ceil(len(kind) / _MAX_SECTORS_PER_WORLD))
    ]


def divide_poles(pole_count: int) -> list[range]:
    """Return the pole rows of each process that tracks the views of a world."""
    count = math.ceil(pole_count / _MAX_POLES_PER_TRACKER)
    bounds = (pole_count * index // count for index in range(count + 1))
    return [*itertools.starmap(range, itertools.pairwise(bounds))]


def _allocate_shared(dtype: DTypeLike, *shape: int) -> NDArray[Any]:
    memory = mmap.mmap(-1, math.prod(shape) * np.dtype(dtype).itemsize)
    return np.frombuffer(memory, dtype).reshape(shape)


class TrackedViewRing:
    """A ring buffer of frames whose writers and readers are all forked after its creation.

    Each pole has one writer, which follows the clock and never waits for a reader.
    """

    def __init__(self, pole_count: int, token_width: int) -> None:
        shape = _SLOT_COUNT + 1, pole_count, TOKENS_PER_POLE
        states = _allocate_shared(VIEW_STATE, *shape[:2])
        token_bits = _allocate_shared(np.uint16, *shape, token_width)
        tokens, sources = _allocate_shared(TOKEN, *shape), _allocate_shared(TOKEN_SOURCE, *shape)
        # Each reading process fills its own copy of the caches.
        caches = itertools.cycle(
            [allocate_code_cache(pole_count, token_width) for _ in range(_CACHE_COUNT)]
        )
        self._slots: list[Views] = list(
            zip(states, token_bits, tokens, sources, caches, strict=False)
        )
        # The last slot has the empty roads before the warm-up.
        states["has_image"][-1], tokens["source_row"][-1] = True, NO_ROW
        self._written_counts = _allocate_shared(np.int64, pole_count)

    def write_frame(
        self, monitors: Mapping[int, ViewMonitor], outputs: Sequence[EncoderOutput]
    ) -> None:
        """Append the views that monitors make of outputs. Both are by pole row."""
        step = int(self._written_counts[min(monitors)])
        states, token_bits, tokens, sources, _ = self._slots[step % _SLOT_COUNT]
        # NumPy would copy structured rows field by field.
        token_bytes, source_bytes = tokens.view(np.uint8), sources.view(np.uint8)
        for row, monitor in monitors.items():
            monitor.add_output(outputs[row], step * FRAME_PERIOD_NS)
            view_code, view = take_view(monitor.newest, step * FRAME_PERIOD_NS)
            states[row] = view_code, view is not None
            if view is not None:
                token_bits[row] = view.token_bits
                token_bytes[row] = view.tokens.view(np.uint8)
                source_bytes[row] = view.sources.view(np.uint8)
        self._written_counts[list(monitors)] = step + 1

    def read_views(self, step: int) -> Views:
        """Return the views of step, which counts from the warm-up, once they have been written."""
        while step >= self._written_counts.min():
            time.sleep(_POLL_INTERVAL_S)
        return self._slots[step % _SLOT_COUNT if step >= 0 else -1]


def _record_truth(
    contexts: Sequence[SectorContext],
    frames: Sequence[Mapping[str, Columns]],
    records: Mapping[int, RecordBuffer],
) -> None:
    for name in frames[0] if frames else ():
        columns = concatenate_columns([frame[name] for frame in frames])
        rows = columns["intersection"] - contexts[0].layout.intersection_ids[0]
        for context in contexts:
            intersections = context.layout.intersection_ids[rows]
            records[context.sector.id].append_rows(name, {**columns, "intersection": intersections})


def _list_batches(context: SectorContext) -> range:
    """Return the first frame of each batch of the run."""
    return range(context.warm_up_frame, context.end_ns // FRAME_PERIOD_NS + 2, _BATCH_FRAME_COUNT)


def track_views(
    context: SectorContext, rows: range, source: ViewRing, ring: TrackedViewRing
) -> None:
    """Write the views of the poles in rows from source to ring, for every frame of the run."""
    monitors = {row: ViewMonitor(context.bundle) for row in rows}
    for _ in range(len(_list_batches(context)) * _BATCH_FRAME_COUNT):
        ring.write_frame(monitors, source.read_views())


def run_shared_world(
    contexts: Sequence[SectorContext],
    world: World,
    rings: Sequence[ViewRing],
    records: Mapping[int, RecordBuffer],
) -> None:
    """Write every frame of the run to each of rings, and record its ground truth for contexts."""
    context = contexts[0]
    for first_frame in _list_batches(context):
        due_ns = (first_frame + _BATCH_FRAME_COUNT - _LEAD_FRAME_COUNT) * FRAME_PERIOD_NS
        time.sleep(max(due_ns - context.read_time_ns(), 0) / SECOND_NS)
        truth = []
        for frame in range(first_frame, first_frame + _BATCH_FRAME_COUNT):
            world_frame = world.advance_frame()
            for ring in rings:
                ring.write_frame(world_frame)
            if frame in context.recorded_frames:
                truth.append(tabulate_truth(world_frame, frame))
        _record_truth(contexts, truth, records)
