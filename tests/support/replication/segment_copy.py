"""Shared helpers for the tests of segment copy."""

from polefuse.simulation.schedules.trace import FIRST_FRAME
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.values import HistoryEntry

STOP = FIRST_FRAME - FIRST_FRAME % SEGMENT_FRAMES  # of the history before each simulation
START = STOP - 4 * SEGMENT_FRAMES


def build_entries(start, stop):
    return [HistoryEntry(frame, frame + 1, b"[frame %d]" % frame) for frame in range(start, stop)]


def corrupt_frame(disk, frame):
    old, new = b"[frame %d]" % frame, b"[FRAME %d]" % frame
    name = f"history-{frame - frame % SEGMENT_FRAMES:014d}.data"
    disk.overwrite(name, disk.read(name, 0, 1 << 20).index(old), new)
