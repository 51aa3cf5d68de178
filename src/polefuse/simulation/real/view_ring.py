"""The world process, and the shared memory in which it prepares the poles' views."""

import mmap
import multiprocessing
from collections.abc import Mapping

import numpy as np

from polefuse.constants import FRAME_PERIOD_NS, LATEST_CLOSE_NS, TOKENS_PER_POLE
from polefuse.evaluation.records import RecordBuffer
from polefuse.pole.encoder import MAX_SENSORS_PER_POLE, EncodedFrame, EncoderOutput
from polefuse.simulation.recording.expectations import advance_recorded_world
from polefuse.simulation.replay.world import ReplayFrame, World
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.world.objects import RecordArray
from polefuse.simulation.world.sector_world import WorldFrame, apply_view_flags

_SLOT_COUNT = 24
# The poles take a view before its capture, and read it until its frame closes.
_RETAINED_SLOT_COUNT = LATEST_CLOSE_NS // FRAME_PERIOD_NS + 3
# Slots are freed in batches, so that the world computes several frames on warm caches.
_BATCH_SLOT_COUNT = 5
_NO_NEW_IMAGE = -1
_IMAGE_FIELDS = "tokens", "salience", "location_xy_m", "capture_ns", "is_truncated"


class ViewRing:
    """A ring buffer of frames for one writer and one reader, both forked after its creation."""

    def __init__(
        self, pole_count: int, token_width: int, sector: int, is_replay: bool = False
    ) -> None:
        """A replay has MAX_SENSORS_PER_POLE views per pole, which it names by their indices."""
        view_count = pole_count * (MAX_SENSORS_PER_POLE if is_replay else 1)
        self._is_replay = is_replay
        self._sensor_indices: list[dict[str, int]] = [{} for _ in range(pole_count)]
        dtype = np.dtype(
            [
                ("tokens", np.float16, (view_count, TOKENS_PER_POLE, token_width)),
                ("salience", np.float32, (view_count, TOKENS_PER_POLE)),
                ("location_xy_m", np.float32, (view_count, TOKENS_PER_POLE, 2)),
                ("is_blind", np.bool_, (view_count,)),
                ("is_truncated", np.bool_, (view_count,)),
                ("capture_ns", np.int64, (view_count,)),  # 0 unless a recording is replayed
            ],
            align=True,
        )
        self._slots: RecordArray = np.frombuffer(mmap.mmap(-1, _SLOT_COUNT * dtype.itemsize), dtype)
        self._views = [
            list(map(EncodedFrame, slot["tokens"], slot["salience"], slot["location_xy_m"]))
            for slot in self._slots
        ]
        context = multiprocessing.get_context("fork")
        self._free_slots = context.Semaphore(_SLOT_COUNT - _RETAINED_SLOT_COUNT)
        self._filled_slots = context.Semaphore(0)
        self._read_count = self._freed_count = 0
        self._sector = sector

    def write_frame(self, frame: WorldFrame | ReplayFrame) -> None:
        """Copy frame into the ring, waiting for a free slot."""
        self._free_slots.acquire()
        index = frame.step % _SLOT_COUNT
        if isinstance(frame, WorldFrame):
            arrays = frame.tokens, frame.salience, frame.location_xy_m
            self._slots[index] = *arrays, frame.is_blind, frame.is_truncated, 0
        else:
            self._slots["capture_ns"][index] = _NO_NEW_IMAGE
            for pole, views in enumerate(frame.views):
                indices = self._sensor_indices[pole]
                for sensor, view in views.items() if isinstance(views, Mapping) else ():
                    assert isinstance(view, EncodedFrame)
                    row = pole * MAX_SENSORS_PER_POLE + indices.setdefault(sensor, len(indices))
                    for name in _IMAGE_FIELDS:
                        self._slots[name][index, row] = getattr(view, name)
        self._filled_slots.release()

    def read_views(self) -> list[EncoderOutput]:
        """Return each pole's view of the next frame, waiting until it has been written."""
        self._filled_slots.acquire()
        index = self._read_count % _SLOT_COUNT
        slot = self._slots[index]
        if self._is_replay:
            views = self._copy_images(slot)
        else:
            views = apply_view_flags(self._views[index], slot["is_blind"], slot["is_truncated"])
        self._read_count += 1
        # Sectors take turns, since their worlds would otherwise occupy every core at once.
        if (self._read_count + self._sector) % _BATCH_SLOT_COUNT == 0:
            for _ in range(self._freed_count, self._read_count):
                self._free_slots.release()
            self._freed_count = self._read_count
        return views

    def _copy_images(self, slot: RecordArray) -> list[EncoderOutput]:
        """An agent keeps an image until it has a grant, which can outlast its slot."""
        images: list[dict[str, EncodedFrame]] = [{} for _ in self._sensor_indices]
        for row in np.flatnonzero(slot["capture_ns"] != _NO_NEW_IMAGE).tolist():
            pole, sensor = divmod(row, MAX_SENSORS_PER_POLE)
            images[pole][str(sensor)] = EncodedFrame(
                slot["tokens"][row].copy(),
                slot["salience"][row].copy(),
                slot["location_xy_m"][row].copy(),
                int(slot["capture_ns"][row]),
                bool(slot["is_truncated"][row]),
            )
        return list(images)


def run_world(context: SectorContext, world: World, ring: ViewRing, records: RecordBuffer) -> None:
    """Write every frame of the run to ring, and record the ground truth."""
    for _ in range(context.start_ns, context.end_ns + FRAME_PERIOD_NS, FRAME_PERIOD_NS):
        ring.write_frame(advance_recorded_world(world, context, records))
