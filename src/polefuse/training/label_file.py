"""Labelled tokens as a Parquet file.

A null is a masked label. docs/connect/encoders.md lists the columns.
"""

from pathlib import Path
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from polefuse.constants import CLASS_NAMES, MODALITY_NAMES
from polefuse.errors import InputError
from polefuse.training.labels import UNLABELLED, LabelledTokens

FORMAT_VERSION: Final = b"1"
VERSION_KEY: Final = b"polefuse.labels.version"
MIN_TOKEN_WIDTH: Final = 8
# A float16 token must fit in one datagram.
MAX_TOKEN_WIDTH: Final = 512

_REQUIRED_COLUMNS: Final = ("token", *MODALITY_NAMES, "is_object", "class", "x_m", "y_m")
_OPTIONAL_COLUMNS: Final = ("heading_rad", "radial_speed_m_s", "bearing_rad", "length_m", "width_m")
_MAX_ANGLE_RAD: Final = 4 * np.pi
# Column name to its largest magnitude and the likely cause of exceeding it.
_NUMERIC_LIMITS: Final = {
    "x_m": (1000.0, "metres from the pole"),
    "y_m": (1000.0, "metres from the pole"),
    "heading_rad": (_MAX_ANGLE_RAD, "radians"),
    "radial_speed_m_s": (100.0, "metres per second"),
    "bearing_rad": (_MAX_ANGLE_RAD, "radians"),
    "length_m": (50.0, "metres"),
    "width_m": (50.0, "metres"),
}


def write_label_file(path: Path, labels: LabelledTokens) -> None:
    """Write labels in the format that read_label_file reads."""
    tokens = pa.FixedSizeListArray.from_arrays(labels.tokens.ravel(), labels.tokens.shape[1])
    class_indices = pa.array(labels.class_index, mask=labels.class_index == UNLABELLED)
    numbers = (
        *labels.position_xy_m.T,
        labels.heading_rad,
        labels.radial_speed_m_s,
        labels.bearing_rad,
        *labels.size_m.T,
    )
    columns = {
        "token": tokens,
        **dict(zip(MODALITY_NAMES, labels.modalities.T, strict=True)),
        "is_object": pa.array(labels.is_object == 1, mask=labels.is_object == UNLABELLED),
        "class": pa.array(CLASS_NAMES).take(class_indices),
    }
    for name, values in zip(_NUMERIC_LIMITS, numbers, strict=True):
        columns[name] = pa.array(values, mask=np.isnan(values))
    pq.write_table(pa.table(columns, metadata={VERSION_KEY: FORMAT_VERSION}), path)


def _reject_rows(is_invalid: NDArray[np.bool_], problem: str, values: Any = None) -> None:
    """Raise for the first row where is_invalid; problem may contain {} for that row's value."""
    if is_invalid.any():
        row = int(np.argmax(is_invalid))
        raise InputError(f"row {row}: " + problem.format(None if values is None else values[row]))


def _cast_column(table: pa.Table, name: str, column_type: pa.DataType) -> pa.ChunkedArray:
    try:
        return table[name].cast(column_type, safe=column_type == pa.string())
    except pa.ArrowException as error:
        message = f"column {name} has type {table[name].type}, expected {column_type}"
        raise InputError(message) from error


def _read_tokens(table: pa.Table) -> NDArray[np.float16]:
    column = _cast_column(table, "token", pa.large_list(pa.float32()))
    widths = pc.list_value_length(column).fill_null(0).to_numpy()
    width = int(np.median(widths))
    _reject_rows(widths != width, f"token has {{}} values, expected {width}", widths)
    if not MIN_TOKEN_WIDTH <= width <= MAX_TOKEN_WIDTH:
        raise InputError(f"token width is {width}, expected {MIN_TOKEN_WIDTH} to {MAX_TOKEN_WIDTH}")
    values = pc.list_flatten(column).to_numpy().reshape(-1, width)
    is_representable = (np.abs(values) <= np.finfo(np.float16).max).all(axis=1)
    _reject_rows(~is_representable, "token has a value that is null, NaN or too large for float16")
    return np.asarray(values, np.float16)


def _read_flags(table: pa.Table, name: str) -> NDArray[np.int8]:
    """Return 0, 1 or UNLABELLED for a column of booleans, of 0 and 1, or of their spellings."""
    if pa.types.is_integer(table[name].type) or pa.types.is_floating(table[name].type):
        values = _cast_column(table, name, pa.float64()).to_numpy()
    else:
        values = _cast_column(table, name, pa.bool_()).cast(pa.float64()).to_numpy()
    is_null = np.isnan(values)
    is_invalid = ~is_null & (values != 0) & (values != 1)
    _reject_rows(is_invalid, f"{name} is {{:g}}, expected true, false or null", values)
    return np.where(is_null, UNLABELLED, values).astype(np.int8)


def _read_classes(table: pa.Table) -> NDArray[np.int8]:
    names = _cast_column(table, "class", pa.string()).fill_null("")
    normalized = pc.utf8_lower(pc.utf8_trim_whitespace(names))
    indices = pc.index_in(normalized, pa.array(CLASS_NAMES)).fill_null(UNLABELLED).to_numpy()
    is_unknown = (indices == UNLABELLED) & pc.not_equal(normalized, "").to_numpy()
    problem = f"class is {{!r}}, expected {', '.join(CLASS_NAMES)} or null"
    _reject_rows(is_unknown, problem, names.to_numpy())
    return np.asarray(indices, np.int8)


def _read_numbers(table: pa.Table, name: str) -> NDArray[np.float32]:
    if name not in table.column_names:
        return np.full(table.num_rows, np.nan, np.float32)
    values = _cast_column(table, name, pa.float64()).to_numpy()
    limit, unit = _NUMERIC_LIMITS[name]
    problem = f"{name} is {{:g}}, expected {unit}, at most {limit:.4g} in magnitude"
    _reject_rows(np.abs(values) > limit, problem, values)
    return np.asarray(values, np.float32)


def _read_number_pairs(table: pa.Table, first_name: str, second_name: str) -> NDArray[np.float32]:
    first, second = _read_numbers(table, first_name), _read_numbers(table, second_name)
    problem = f"only one of {first_name} and {second_name} is null"
    _reject_rows(np.isnan(first) != np.isnan(second), problem)
    return np.column_stack([first, second])


def _check_schema(table: pa.Table) -> None:
    known_names = _REQUIRED_COLUMNS + _OPTIONAL_COLUMNS
    for name in _REQUIRED_COLUMNS:
        if name not in table.column_names:
            raise InputError(f"column {name} is missing; the file has {table.column_names}")
    for name in table.column_names:
        # Ignoring it would silently drop a misspelled optional column. pandas adds "__index...".
        if name not in known_names and not name.startswith("_"):
            raise InputError(
                f"column {name!r} is not one of {', '.join(known_names)}; start its name with _ "
                "to ignore it"
            )
        if table.column_names.count(name) > 1:
            raise InputError(f"column {name} occurs more than once")
    if not table.num_rows:
        raise InputError("the file has no rows")


def _parse_table(table: pa.Table) -> LabelledTokens:
    version = (table.schema.metadata or {}).get(VERSION_KEY, FORMAT_VERSION)
    if version != FORMAT_VERSION:
        raise InputError(f"{VERSION_KEY.decode()} is {version!r}, expected {FORMAT_VERSION!r}")
    table = table.rename_columns([name.strip().lower() for name in table.column_names])
    _check_schema(table)
    modalities = [_read_flags(table, name) for name in MODALITY_NAMES]
    for name, flags in zip(MODALITY_NAMES, modalities, strict=True):
        _reject_rows(flags == UNLABELLED, f"{name} is null, expected true or false")
    size_m = _read_number_pairs(table, "length_m", "width_m")
    _reject_rows(size_m.min(axis=1) <= 0, "length_m and width_m are {}, expected over 0", size_m)
    return LabelledTokens(
        tokens=_read_tokens(table),
        modalities=np.column_stack(modalities).astype(np.bool_),
        is_object=_read_flags(table, "is_object"),
        class_index=_read_classes(table),
        position_xy_m=_read_number_pairs(table, "x_m", "y_m"),
        heading_rad=_read_numbers(table, "heading_rad"),
        radial_speed_m_s=_read_numbers(table, "radial_speed_m_s"),
        bearing_rad=_read_numbers(table, "bearing_rad"),
        size_m=size_m,
    )


def read_label_file(path: Path) -> LabelledTokens:
    """Read and validate a label file. Rows in error messages are counted from 0."""
    try:
        with path.open("rb") as file:
            return _parse_table(pq.ParquetFile(file).read())
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    except (OSError, UnicodeDecodeError, pa.ArrowException) as error:
        cause = getattr(error, "strerror", None) or " ".join(str(error).split())
        raise InputError(f"cannot read {path} as Parquet: {cause}") from error
