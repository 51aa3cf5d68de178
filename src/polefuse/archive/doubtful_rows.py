"""Keeps the copies that a misplaced pole makes of road users out of the counts and conflicts."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow.compute as pc
from numpy.typing import NDArray

from polefuse.archive.layout import FRAME_MS
from polefuse.results.batches import OutcomeBatch
from polefuse.results.coverage import ImpairmentReason


def _build_keys(batch: OutcomeBatch, frames: Any, intersections: Any) -> NDArray[np.int64]:
    offsets = np.asarray(frames, np.int64) - batch.frames[0]
    return np.asarray(np.asarray(intersections, np.int64) * 2**31 + offsets)


def _convert_to_frames(times: Any) -> Any:
    return times.cast("int64").to_numpy() // FRAME_MS


def exclude_doubtful_rows(tables: Mapping[str, Any], batch: OutcomeBatch) -> dict[str, Any]:
    """Return tables without the rows of results that fuse a doubtful pole and observe nobody."""
    rows = np.arange(len(batch.results)).repeat(batch.results["impairment_count"])
    rows = rows[batch.impairments["reason"] == ImpairmentReason.DOUBTFUL]
    periods = tables["coverage"].filter(
        ~(pc.field("observes_vehicles") | pc.field("observes_pedestrians"))
    )
    if not (len(rows) and len(periods)):
        return dict(tables)
    starts, stops = (
        _build_keys(batch, _convert_to_frames(periods[name]), periods["intersection"])
        for name in ("start_time", "stop_time")
    )
    keys = _build_keys(batch, batch.frames[rows], batch.results["intersection"][rows])
    keys = keys[starts.searchsorted(keys, "right") > stops.searchsorted(keys, "right")]
    selected = dict(tables)
    for name in ("passages", "conflicts", "episodes"):
        table = tables[name]
        frames = _convert_to_frames(table["time"]) if name == "passages" else table["frame"]
        is_doubtful = np.isin(_build_keys(batch, frames, table["intersection"]), keys)
        selected[name] = table.filter(~is_doubtful)
    return selected
