"""Extends a minute's trajectories by the archived tracks of earlier minutes, where counts need it.

That is where a road user leaves who has waited inside the intersection since before the lookback.
"""

from collections.abc import Iterator
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from polefuse.archive.layout import MINUTE_FRAMES, SCHEMAS, TRACK_MEASURES, Unit
from polefuse.archive.store import DamagedFileError, Store
from polefuse.archive.units import get_array
from polefuse.constants import CLASS_NAMES
from polefuse.results.row_types import OBJECT_ROW
from polefuse.studies.movements import Maps, list_truncated_intersections
from polefuse.studies.tracks import TrackRows, Tracks, group_rows, select_rows
from polefuse.studies.trajectories import Trajectories, build_trajectories

_MAX_MINUTE_COUNT: Final = 10


def _convert_rows(table: Any) -> TrackRows:
    objects = np.zeros(len(table), OBJECT_ROW)
    for name in ("id", *TRACK_MEASURES):
        objects[name] = get_array(table, name)
    objects["extra_length_dm"] = get_array(table, "length_dm") - objects["length_dm"]
    objects["class_index"] = pc.index_in(table["class"].cast(pa.string()), pa.array(CLASS_NAMES))
    intersections = get_array(table, "intersection").astype(np.int64)
    return TrackRows(intersections, get_array(table, "frame"), objects)


def _read_rows(store: Store, minute: Unit, ids: NDArray[np.int64], stop_frame: int) -> TrackRows:
    table = store.read_table(minute.get_path("tracks"), SCHEMAS["tracks"].names, ["class"])
    is_kept = np.isin(get_array(table, "intersection"), ids)
    return _convert_rows(table.filter(is_kept & (get_array(table, "frame") < stop_frame)))


def iterate_extended_trajectories(
    store: Store,
    minute: Unit,
    tracks: Tracks,
    trajectories: Trajectories,
    maps: Maps,
    frames: range,
) -> Iterator[tuple[Trajectories, NDArray[np.int64]]]:
    """Yield trajectories with the intersections to count by them, each intersection once.

    The arguments tracks and trajectories are those of frames, which include minute.
    """
    ids, earlier = np.unique(tracks.intersections), minute
    for _ in range(_MAX_MINUTE_COUNT):
        truncated_ids = list_truncated_intersections(trajectories, maps, frames, minute.first_frame)
        if not len(truncated_ids):
            break
        earlier = earlier._replace(first_frame=earlier.first_frame - MINUTE_FRAMES)
        try:
            rows = _read_rows(store, earlier, truncated_ids, frames.start)
        except DamagedFileError:  # A minute without objects or outcomes has no file.
            break
        yield trajectories, np.setdiff1d(ids, truncated_ids)
        tracks = group_rows([rows, select_rows(tracks, ids := truncated_ids)])
        trajectories, frames = build_trajectories(tracks), range(earlier.first_frame, frames.stop)
    yield trajectories, ids
