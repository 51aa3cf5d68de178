"""The part of calibration that outlives a change of owner or of layout, as bytes."""

import hashlib
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.fusion.calibration.state import CATEGORY_COUNT, COMMON, ERROR_COUNT, CalibrationState
from polefuse.fusion.poles import BEARING_BIN_COUNT
from polefuse.fusion.slots import RecordArray

_MONITOR_FIELDS: Final = [
    *((name, "<f2", BEARING_BIN_COUNT) for name in ("seen_counts", "missed_counts")),
    ("miss_evidence", "<f2", BEARING_BIN_COUNT),
    ("seen_ranges_m", "<f2", (CATEGORY_COUNT, BEARING_BIN_COUNT)),
    ("retest_count", "<u2", ()),
    *((name, "<f2", ()) for name in ("log_variance", "variance_information")),
    ("search_frame", "<i8", ()),
    *((name, "<f2", ()) for name in ("standstill_evidence", "movement_evidence")),
    *((name, "?", ()) for name in ("is_inconsistent", "is_frozen", "is_excluded")),
]
# One record per pole.
_SNAPSHOT_DTYPE: Final = np.dtype(
    [
        ("key", "<u8"),
        *((name, "<f4", ERROR_COUNT) for name in ("errors", "common_errors")),
        ("sector_log_variance", "<f4"),
        *_MONITOR_FIELDS,
    ]
)


class SnapshotCodec:
    """Packs and restores state. A record applies only to a pole with the same survey and prior."""

    def __init__(
        self,
        state: CalibrationState,
        layout: SectorLayout,
        members: NDArray[np.int64],
        prior_values: NDArray[np.float64],
    ) -> None:
        self._state, self._group_rows, self._members = state, layout.pole_intersection_rows, members
        offsets_m = layout.pole_xy_m - layout.intersection_xy_m[self._group_rows]
        values = np.column_stack([offsets_m, layout.pole_heading_rad, prior_values])
        rows = np.column_stack([layout.pole_ids, np.rint(1000 * values).astype(np.int64)])
        digests = (hashlib.blake2b(row.tobytes(), digest_size=8).digest() for row in rows)
        self._keys = np.frombuffer(b"".join(digests), "<u8")

    def pack_state(self) -> bytes:
        """Return the estimates and faults of all poles."""
        errors = self._state.groups["current"]["errors"]
        records: RecordArray = np.zeros(len(self._keys), _SNAPSHOT_DTYPE)
        records["key"], records["errors"] = self._keys, errors[self._group_rows, self._members]
        records["common_errors"] = errors[self._group_rows, COMMON]
        records["sector_log_variance"] = self._state.sector["log_variance"]
        for name, *_ in _MONITOR_FIELDS:
            records[name] = self._state.monitors[name]
        return records.tobytes()

    def restore_state(self, snapshot: bytes) -> None:
        """Adopt the records of snapshot that apply. A malformed snapshot changes nothing."""
        if len(snapshot) % _SNAPSHOT_DTYPE.itemsize:
            return
        records: RecordArray = np.frombuffer(snapshot, _SNAPSHOT_DTYPE)
        _, rows, source_rows = np.intersect1d(self._keys, records["key"], return_indices=True)
        records, groups = records[source_rows], self._state.groups
        is_finite = all(np.isfinite(records[name]).all() for name in _SNAPSHOT_DTYPE.names or ())
        if not (len(records) and is_finite):
            return
        errors, group_rows = groups["current"]["errors"], self._group_rows[rows]
        errors[group_rows, self._members[rows]] = records["errors"]
        errors[group_rows, COMMON] = records["common_errors"]
        groups["is_restored"][group_rows] = True
        self._state.sector["log_variance"] = records["sector_log_variance"][0]
        for name, *_ in _MONITOR_FIELDS:
            self._state.monitors[name][rows] = records[name]
