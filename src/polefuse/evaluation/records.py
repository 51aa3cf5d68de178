"""The tables that the simulator, the radio and the subscribers record during a run."""

from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from polefuse.constants import CLASS_NAMES

_RESULT_KEY = {"intersection": pa.int32(), "frame": pa.int64()}
_SECTOR_KEY = {"sector": pa.int32(), "frame": pa.int64()}
_POLE_KEY = {"sector": pa.int32(), "pole": pa.int32(), "frame": pa.int64()}
_TOKENS = {"token_indices": pa.list_(pa.int16()), "token_rates": pa.list_(pa.int16())}
_TRANSIT = {"sent_ns": pa.int64(), "delivered_ns": pa.int64()}
_OBJECT = (
    _RESULT_KEY
    | {"id": pa.int64(), "class": pa.string()}
    | dict.fromkeys(("x_m", "y_m", "vx_m_s", "vy_m_s"), pa.float32())
)
_COVARIANCE = {f"covariance_{entry}_m2": pa.float32() for entry in ("xx", "xy", "yy")}
_HAZARD = (
    _RESULT_KEY
    | {"a_id": pa.int64(), "b_id": pa.int64()}
    | dict.fromkeys(("a_x_m", "a_y_m", "b_x_m", "b_y_m", "time_to_collision_s"), pa.float32())
)

_COLUMN_TYPES = {
    "frames": _RESULT_KEY
    | {"sector": pa.int32(), "capture_ns": pa.int64(), "subscriber_stalled": pa.bool_()},
    "deliveries": _RESULT_KEY
    | {
        "received_ns": pa.int64(),
        "status": pa.string(),
        "abstain_reason": pa.string(),
        "evidence_age_ms": pa.int32(),
        "digest": pa.string(),
        "token_ids": pa.list_(pa.int32()),
    },
    # http_status is 0 if no response arrived.
    "rereads": _RESULT_KEY
    | {
        "node": pa.int32(),
        "requested_ns": pa.int64(),
        "http_status": pa.int16(),
        "digest": pa.string(),
    },
    "grants": _POLE_KEY
    | {"grant_id": pa.int64(), "byte_limit": pa.int32(), "wildcard_count": pa.int16()}
    | _TOKENS
    | _TRANSIT,
    "uploads": _POLE_KEY | {"wire_bytes": pa.int32(), "is_hello": pa.bool_()} | _TOKENS | _TRANSIT,
    # Every datagram sent to a pole, before loss. Its frame is the one in which it was sent.
    "downlink": _SECTOR_KEY | {"wire_bytes": pa.int32()},
    "objects": _OBJECT | {"score": pa.float32()} | _COVARIANCE,
    "truth_objects": _OBJECT,
    "ambiguous_objects": _RESULT_KEY
    | {"id": pa.int64(), "duplicate_of": pa.int64(), "alternative_class": pa.string()},
    "incomplete_results": _RESULT_KEY
    | {
        "impaired_poles": pa.list_(pa.int32()),
        "impairment_reasons": pa.list_(pa.string()),
        "vehicle_area_m": pa.list_(pa.list_(pa.int16())),
        "pedestrian_area_m": pa.list_(pa.list_(pa.int16())),
    },
    # For a recording: the polygon in which it is scored, and the output of the plain tracker.
    "areas": {"intersection": pa.int32(), "x_m": pa.float64(), "y_m": pa.float64()},
    "baseline_objects": _OBJECT
    | {"score": pa.float32(), "baseline": pa.string(), "source_pole": pa.int32()},
    "hazards": _HAZARD | {"score": pa.float32(), "is_alarm": pa.bool_()},
    "truth_hazards": _HAZARD,
    "poles": {"sector": pa.int32(), "pole": pa.int32(), "intersection": pa.int32()},
    # multiple_faults: two or more of the sector's replicas were faulty or still recovering.
    # expires_ns: when the site's retention period ends for the frame.
    "sector_frames": _SECTOR_KEY
    | {
        "budget_bytes": pa.int64(),
        "multiple_faults": pa.bool_(),
        "expires_ns": pa.int64(),
    },
    # The most that component ("poles", "radio" or "subscribers") was behind schedule in a frame.
    "generator_lag": _SECTOR_KEY | {"component": pa.string(), "lag_ns": pa.int64()},
    # CPU time during the recorded frames and peak memory, each summed over a node's processes.
    "servers": {
        "node": pa.int32(),
        "cpu_s": pa.float64(),
        "peak_memory_bytes": pa.int64(),
        "site_intersection_count": pa.int32(),
    },
}
SCHEMAS: Final = {name: pa.schema(types) for name, types in _COLUMN_TYPES.items()}

_ROW_GROUP_BYTES: Final = 2 << 20
# The columns by which readers skip row groups.
_FILTERED_COLUMNS: Final = ["sector", "intersection", "frame"]
_CLASS_NAME_ARRAY: Final = pa.array(CLASS_NAMES)


def build_list_column(offsets: NDArray[Any], values: NDArray[Any]) -> Any:
    """Return the list column whose row i is values[offsets[i]:offsets[i + 1]]."""
    return pa.ListArray.from_arrays(pa.array(offsets, pa.int32()), pa.array(values))


def _convert_column(values: Any, field: Any) -> Any:
    if isinstance(values, pa.Array):
        return values.cast(field.type)
    if isinstance(values, np.ndarray):
        if field.name == "class":
            return _CLASS_NAME_ARRAY.take(values)
        # Arrow would share the caller's buffer, which the caller may reuse.
        mask = values < 0 if field.name == "delivered_ns" else None
        return pa.array(values.copy(), field.type, mask=mask)
    if len(values) and isinstance(values[0], np.ndarray):
        offsets = np.cumsum([0, *map(len, values)])
        return build_list_column(offsets, np.concatenate(values)).cast(field.type)
    return pa.array(values, field.type)


class RecordBuffer:
    """Collects records in memory."""

    def __init__(self) -> None:
        self._batches: dict[str, list[Any]] = defaultdict(list)

    def append_rows(self, name: str, columns: Mapping[str, Any]) -> None:
        """Append rows to table name. A column is a list, a NumPy array or an Arrow array.

        As NumPy arrays, `class` holds indices into CLASS_NAMES and a negative `delivered_ns`
        stands for null. Columns outside the table's schema are ignored.
        """
        schema = SCHEMAS[name]
        arrays = [_convert_column(columns[field.name], field) for field in schema]
        self._batches[name].append(pa.RecordBatch.from_arrays(arrays, schema=schema))

    def get_table(self, name: str) -> Any:
        """Return the buffered rows of table name."""
        return pa.Table.from_batches(self._batches[name], SCHEMAS[name]).combine_chunks()


class RecordWriter(RecordBuffer):
    """Streams records to output_directory/records/NAME/file_stem.parquet."""

    def __init__(self, output_directory: Path, file_stem: str) -> None:
        super().__init__()
        self._records_directory = output_directory / "records"
        self._file_stem = file_stem
        self._writers: dict[str, Any] = {}
        self._buffered_bytes: dict[str, int] = defaultdict(int)

    def append_rows(self, name: str, columns: Mapping[str, Any]) -> None:
        super().append_rows(name, columns)
        self._buffered_bytes[name] += self._batches[name][-1].get_total_buffer_size()
        if self._buffered_bytes[name] >= _ROW_GROUP_BYTES:
            self._flush_table(name)

    def close(self) -> None:
        """Write the remaining rows. The files are unreadable until this returns."""
        for name in list(self._batches):
            self._flush_table(name)
        for writer in self._writers.values():
            writer.close()

    def _flush_table(self, name: str) -> None:
        if name not in self._writers:
            path = self._records_directory / name / f"{self._file_stem}.parquet"
            path.parent.mkdir(parents=True, exist_ok=True)
            self._writers[name] = pq.ParquetWriter(
                path,
                SCHEMAS[name],
                compression="zstd",
                use_dictionary=["class", "status"],
                write_statistics=_FILTERED_COLUMNS,
            )
        self._writers[name].write_table(self.get_table(name))
        del self._batches[name], self._buffered_bytes[name]
