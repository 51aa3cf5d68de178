"""The directions of the traffic before a minute, which are a function of the archive's files."""

import contextlib
from collections.abc import Mapping
from typing import Any, Final

import numpy as np
import pyarrow as pa

from polefuse.archive.layout import MINUTE_FRAMES, QUARTER_FRAMES, SCHEMAS, Unit
from polefuse.archive.store import DamagedFileError, Store
from polefuse.studies.legs import BIN_COUNT, BIN_DEG, LegWeights, count_directions

LegHistory = Mapping[int, LegWeights]  # by intersection ID
_KEPT_PERCENT: Final = 99  # of the weights in each quarter hour, which halves them in 17 hours
_PASSAGE_COLUMNS: Final = ("intersection", "entry_heading_deg", "exit_heading_deg")


def add_passages(history: LegHistory, passages: Any) -> LegHistory:
    """Return history with the vehicles in a table of passages."""
    ids, entries_deg, exits_deg = map(
        np.asarray, passages.select(_PASSAGE_COLUMNS).drop_null().columns
    )
    return {
        **history,
        **{
            key: history.get(key, 0)
            + count_directions(entries_deg[ids == key], exits_deg[ids == key])
            for key in np.unique(ids).tolist()
        },
    }


def read_leg_history(store: Store, minute: Unit) -> LegHistory:
    """Return the weights at the start of minute. A missing or damaged file adds none."""
    quarter, history = minute.get_parent(QUARTER_FRAMES), dict[int, LegWeights]()
    previous = quarter._replace(first_frame=quarter.first_frame - QUARTER_FRAMES)
    with contextlib.suppress(DamagedFileError):
        table = store.read_table(previous.get_path("legs"), SCHEMAS["legs"].names)
        for key, bearing_deg, *weights in zip(*table.to_pydict().values(), strict=True):
            if key not in history:
                history[key] = np.zeros((len(weights), BIN_COUNT), np.int64)
            history[key][:, bearing_deg // BIN_DEG] = weights
    for frame in range(quarter.first_frame, minute.first_frame, MINUTE_FRAMES):
        with contextlib.suppress(DamagedFileError):
            path = Unit(frame, MINUTE_FRAMES, minute.shard).get_path("passages")
            history.update(add_passages(history, store.read_table(path, _PASSAGE_COLUMNS)))
    return history


def build_leg_table(store: Store, quarter: Unit, passages: Any) -> Any:
    """Return the weights at the end of quarter, which has passages."""
    history = add_passages(read_leg_history(store, quarter), passages)
    ids = np.array(sorted(history), np.int64)
    weights = np.array([history[key] for key in ids], np.int64).reshape(len(ids), 2, BIN_COUNT)
    weights = weights * _KEPT_PERCENT // 100
    rows, bins = np.nonzero(weights.any(axis=1))
    return pa.table([ids[rows], bins * BIN_DEG, *weights[rows, :, bins].T], SCHEMAS["legs"].names)
