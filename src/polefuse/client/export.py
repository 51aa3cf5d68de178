"""Writing a range of saved results to a file."""

from collections.abc import AsyncIterable
from pathlib import Path
from typing import Any, Final

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

_ROW_GROUP_ROW_COUNT: Final = 2000
_OBJECT_NUMBERS = ("score", "x_m", "y_m", "vx_m_s", "vy_m_s", "heading_rad", "length_m", "width_m")
_OBJECT = pa.struct(
    {"id": pa.int64(), "class": pa.string()}
    | dict.fromkeys(_OBJECT_NUMBERS, pa.float64())
    | {"covariance_m2": pa.list_(pa.float64())}
    | {"duplicate_of": pa.int64(), "alternative_class": pa.string()}
)
_HAZARD = pa.struct(
    {
        "a_id": pa.int64(),
        "b_id": pa.int64(),
        "kind": pa.string(),
        "score": pa.float64(),
        "time_to_collision_s": pa.float64(),
        "is_alarm": pa.bool_(),
    }
)
_POLE_TOKENS = pa.struct(
    {"pole": pa.int32(), "indices": pa.list_(pa.int16()), "rates": pa.list_(pa.int16())}
)
_RECTANGLES = pa.list_(pa.list_(pa.int16()))
EXPORT_SCHEMA: Final = pa.schema(
    {
        "intersection": pa.int32(),
        "frame": pa.int64(),
        "capture_time_ms": pa.int64(),
        "status": pa.string(),
        "abstain_reason": pa.string(),
        "evidence_age_ms": pa.int32(),
        "objects": pa.list_(_OBJECT),
        "hazards": pa.list_(_HAZARD),
        "tokens": pa.list_(_POLE_TOKENS),
        "model_hash": pa.string(),
        "is_incomplete": pa.bool_(),
        "impaired_poles": pa.list_(pa.struct({"pole": pa.int32(), "reason": pa.string()})),
        "unobserved_area_m": pa.struct(
            {"vehicles": _RECTANGLES, "pedestrians": _RECTANGLES, "is_provisional": pa.bool_()}
        ),
        "survey_status": pa.string(),
    }
)


async def write_json_lines(lines: AsyncIterable[bytes], path: Path) -> int:
    """Write the results' JSON unchanged, one per line, and return their count."""
    row_count = 0
    with path.open("wb") as file:
        async for line in lines:
            file.write(line + b"\n")
            row_count += 1
    return row_count


async def write_parquet(lines: AsyncIterable[bytes], path: Path) -> int:
    """Write one row per result, with the JSON's fields as columns, and return their count."""
    rows: list[Any] = []
    row_count = 0
    with pq.ParquetWriter(path, EXPORT_SCHEMA, compression="zstd") as writer:
        async for line in lines:
            if len(rows) == _ROW_GROUP_ROW_COUNT:
                writer.write_table(pa.Table.from_pylist(rows, EXPORT_SCHEMA))
                rows.clear()
            rows.append(msgspec.json.decode(line))
            row_count += 1
        writer.write_table(pa.Table.from_pylist(rows, EXPORT_SCHEMA))
    return row_count


WRITERS_BY_SUFFIX: Final = {".parquet": write_parquet, ".jsonl": write_json_lines}
