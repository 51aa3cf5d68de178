"""Omits the rows of frames of which another shard has results for the same intersection.

An intersection that a restore has forgotten can return in another shard, which then archives the
imported frames again. Each frame is taken from the earliest shard that has a result.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from polefuse.archive.layout import DAY_FRAMES, QUARTER_FRAMES, SCHEMAS, Unit, list_quarters
from polefuse.archive.store import Store
from polefuse.archive.units import (
    FrameMask,
    build_schema,
    clip_coverage,
    get_array,
    list_ranges,
    mark_frames,
    read_unit_table,
    sum_episodes,
    sum_volumes,
)


def _mark_duplicates(duplicates: Any, unit: Unit) -> Iterator[tuple[int, FrameMask]]:
    for key in pc.unique(duplicates["intersection"]).to_pylist():
        yield key, mark_frames(duplicates.filter(pc.field("intersection") == key), unit)[0]


def _read_rows(store: Store, unit: Unit, name: str, duplicates: Any) -> Any:
    if name == "episode_totals":
        return sum_episodes(
            *(_read_rows(store, unit, key, duplicates) for key in ("episodes", "coverage"))
        )
    if name == "totals":
        return sum_volumes(_read_rows(store, unit, "counts", duplicates), ("volume", "sum"), unit)
    if name == "counts" and unit.frame_count == QUARTER_FRAMES:
        passages = _read_rows(store, unit, "passages", duplicates)
        return sum_volumes(passages, ([], "count_all"), unit).cast(SCHEMAS[name])
    if name == "counts" and unit.frame_count == DAY_FRAMES:
        tables = (_read_rows(store, item, name, duplicates) for item in list_quarters(store, unit))
        return pa.concat_tables([SCHEMAS[name].empty_table(), *tables])
    table = read_unit_table(store, unit, name)
    for key, is_duplicate in _mark_duplicates(duplicates, unit):
        is_own = get_array(table, "intersection") == key
        if name == "coverage":
            own = table.filter(is_own)
            parts = [clip_coverage(own, frames) for frames in list_ranges(~is_duplicate, unit)]
            table = pa.concat_tables([table.filter(~is_own), *parts])
        else:
            frames = get_array(table, "time" if name == "passages" else "frame")
            table = table.filter(np.invert(is_own & is_duplicate[frames - unit.first_frame]))
    return table


def read_without_duplicates(
    store: Store,
    unit: Unit,
    name: str,
    columns: Sequence[str],
    encoded: Sequence[str],
    duplicates: Any,
) -> Any:
    """Like read_unit_table, without the frames of the coverage rows duplicates."""
    table = _read_rows(store, unit, name, duplicates)
    return table.select(columns).cast(build_schema(name, columns, encoded))
