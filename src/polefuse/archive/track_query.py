"""An intersection's objects around a frame, for a replay."""

from typing import Any, Final

import numpy as np

from polefuse.archive.catalog import Catalog
from polefuse.archive.layout import MINUTE_FRAMES, SCHEMAS, Unit
from polefuse.archive.units import get_array

_RADIUS_FRAMES: Final = 50
# By column of tracks: the field of a result's object, and the column's steps per unit.
_FIELDS: Final = {
    "score_permille": ("score", 1000),
    "x_cm": ("x_m", 100),
    "y_cm": ("y_m", 100),
    "vx_cm_s": ("vx_m_s", 100),
    "vy_cm_s": ("vy_m_s", 100),
    "heading_centirad": ("heading_rad", 100),
    "length_dm": ("length_m", 10),
    "width_dm": ("width_m", 10),
}


def read_clip(catalog: Catalog, intersection: int, frame: int) -> list[dict[str, Any]]:
    """Return the frames around frame. objects is None where the tracks are not in the archive."""
    frames = range(frame - _RADIUS_FRAMES, frame + _RADIUS_FRAMES + 1)
    edges = np.arange(frames.start, frames.stop + 1)
    (observed_counts,) = catalog.map_shards(
        lambda ids, units: catalog.count_observed_frames(ids, units, edges)[0],
        [intersection],
        frames,
    )
    shards = catalog.intersections[intersection].shards
    minutes = {Unit(item, 1, key).get_parent(MINUTE_FRAMES) for item in frames for key in shards}
    minutes = {unit for unit in minutes if catalog.store.has_file(unit.get_path("tracks"))}
    table = catalog.read_units("tracks", minutes, SCHEMAS["tracks"].names, ["class"])
    is_near = abs(get_array(table, "frame") - frame) <= _RADIUS_FRAMES
    starts = {unit.first_frame for unit in minutes}
    objects: dict[int, list[dict[str, Any]]] = {
        item: [] for item in frames if item - item % MINUTE_FRAMES in starts
    }
    for row in table.filter(
        is_near & (get_array(table, "intersection") == intersection)
    ).to_pylist():
        fields = {field: row[name] / step_count for name, (field, step_count) in _FIELDS.items()}
        objects[row["frame"]].append({"id": row["id"], "class": row["class"], **fields})
    return [
        {"frame": item, "is_observed": is_observed, "objects": objects.get(item)}
        for item, is_observed in zip(frames, observed_counts.all(0).tolist(), strict=True)
    ]
