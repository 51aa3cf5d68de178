"""Reads a CSV file as spreadsheets save it, and reports a bad cell by line, column and value.

The file is UTF-8. The delimiter, the case and spacing of column names, their order, title rows,
blank rows, extra columns and a decimal comma make no difference.
"""

import csv
import io
import itertools
import math
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as arrow_csv
from numpy.typing import NDArray

from polefuse.errors import InputError

MAX_FILE_BYTES = 1 << 30
_MAX_HEADER_LINE = 100
_MAX_HEADER_CHARACTERS = 100_000  # up to the end of the header; below the csv module's limit
_DELIMITERS = ",;\t| "
_NUMBER_PATTERN = r"^[+-]?([0-9]+[.,]?[0-9]*|[.,][0-9]+)([eE][+-]?[0-9]+)?$"
_GROUPED_NUMBER_PATTERN = r"^[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}$"
_MAX_EXACT_INTEGER = 2**53 - 1
_MISSING_TEXTS = ("", "nan", "na", "null")


def _to_mask(values: pa.Array) -> NDArray[np.bool_]:
    return np.asarray(values.to_numpy(zero_copy_only=False), np.bool_)


class CsvTable:
    """The non-blank rows of a file. Each method raises InputError for the first invalid cell."""

    def __init__(
        self,
        path: Path,
        columns: dict[str, pa.Array],
        line_numbers: NDArray[np.int64],
        delimiter: str,
        row_unit: str = "line",
    ) -> None:
        self.path = path
        self.line_numbers = line_numbers  # [row], counted from 1
        self.row_count = len(line_numbers)
        self._columns = columns
        self._delimiter, self._row_unit = delimiter, row_unit
        self._decimal_mark: str | None = None  # fixed by the first fraction that is parsed

    def has_column(self, name: str) -> bool:
        return name in self._columns

    def mark_filled_rows(self, name: str) -> NDArray[np.bool_]:
        """Return whether the optional column name exists and has a value, for each row."""
        if not self.has_column(name):
            return np.zeros(self.row_count, np.bool_)
        return ~_to_mask(pc.is_in(pc.utf8_lower(self._columns[name]), pa.array(_MISSING_TEXTS)))

    def select_rows(self, is_selected: NDArray[np.bool_]) -> "CsvTable":
        """Return a table of the rows in the mask is_selected."""
        columns = {name: column.filter(is_selected) for name, column in self._columns.items()}
        line_numbers = self.line_numbers[is_selected]
        table = CsvTable(self.path, columns, line_numbers, self._delimiter, self._row_unit)
        table._decimal_mark = self._decimal_mark
        return table

    def build_error(self, row: int, name: str, problem: str) -> InputError:
        """Return an error that names the file, line, column and value of a cell."""
        value = self._columns[name][row].as_py()
        location = f"{self.path}, {self._row_unit} {self.line_numbers[row]}"
        return InputError(f"{location}: {name} = {value!r:.60}: {problem}")

    def check_rows(self, is_valid: NDArray[np.bool_], name: str, problem: str) -> None:
        """Raise for column name in the first row where is_valid is false."""
        if not is_valid.all():
            raise self.build_error(int(np.argmin(is_valid)), name, problem)

    def get_texts(self, name: str) -> list[str]:
        """Return the cells without surrounding whitespace. They may be empty."""
        return list(self._columns[name].to_pylist())

    def parse_identifiers(self, name: str) -> NDArray[np.int64]:
        """Number the distinct non-empty texts from 0, in order of first appearance."""
        column = self._columns[name]
        self.check_rows(_to_mask(pc.not_equal(column, "")), name, "expected a value")
        return np.asarray(column.dictionary_encode().indices, np.int64)

    def parse_choices(self, name: str, choices: Sequence[str]) -> NDArray[np.int64]:
        """Return each cell's index in the lower-case choices, ignoring the cell's case."""
        indices = pc.index_in(pc.utf8_lower(self._columns[name]), pa.array(choices))
        self.check_rows(_to_mask(indices.is_valid()), name, f"expected one of {', '.join(choices)}")
        return np.asarray(indices, np.int64)

    def parse_floats(
        self, name: str, minimum: float = -math.inf, maximum: float = math.inf
    ) -> NDArray[np.float64]:
        """Return finite numbers between minimum and maximum inclusive."""
        column = pc.replace_substring(self._columns[name], "\N{MINUS SIGN}", "-")
        is_number = _to_mask(pc.match_substring_regex(column, _NUMBER_PATTERN))
        self.check_rows(is_number, name, "expected a number without a unit or thousands separator")
        self._check_decimal_marks(name, column)
        values = np.asarray(pc.replace_substring(column, ",", ".").cast(pa.float64()))
        is_in_range = np.isfinite(values) & (values >= minimum) & (values <= maximum)
        self.check_rows(is_in_range, name, f"expected a number from {minimum} to {maximum}")
        return values

    def parse_integers(
        self, name: str, minimum: int = 0, maximum: int = _MAX_EXACT_INTEGER
    ) -> NDArray[np.int64]:
        """Return whole numbers between minimum and maximum inclusive. "3.0" is read as 3."""
        values = self.parse_floats(name, minimum, maximum)
        is_grouped = pc.match_substring_regex(self._columns[name], _GROUPED_NUMBER_PATTERN)
        is_integer = (values == np.floor(values)) & ~_to_mask(is_grouped)
        self.check_rows(is_integer, name, "expected an integer without a thousands separator")
        return values.astype(np.int64)

    def _check_decimal_marks(self, name: str, column: pa.Array) -> None:
        has_mark = {mark: _to_mask(pc.match_substring(column, mark)) for mark in ".,"}
        has_fraction = has_mark["."] | has_mark[","]
        if not has_fraction.any():
            return
        if self._decimal_mark is None:
            first_row = int(np.argmax(has_fraction))
            self._decimal_mark = "." if has_mark["."][first_row] else ","
            if self._decimal_mark == "," and self._delimiter != ";":
                is_grouped = _to_mask(pc.match_substring_regex(column, _GROUPED_NUMBER_PATTERN))
                if is_grouped[has_fraction].all():
                    problem = "the comma may be a thousands separator; use a decimal point"
                    raise self.build_error(first_row, name, problem)
        problem = f"other numbers in the file use {self._decimal_mark!r} as the decimal mark"
        self.check_rows(has_fraction == has_mark[self._decimal_mark], name, problem)


class _Header(NamedTuple):
    names: list[str]
    delimiter: str
    line_number: int
    end_offset: int  # in characters


def _read_text(path: Path, max_bytes: int) -> str:
    try:
        if path.stat().st_size > max_bytes:
            raise InputError(f"{path}: exceeds the limit of {max_bytes} bytes")
        if not path.is_file():
            raise InputError(f"{path}: not a regular file")
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise InputError(
            f"{path}: byte {error.start} is not valid UTF-8; save the file as CSV UTF-8"
        ) from None


def normalize_column_name(cell: str) -> str:
    """Return "time_s" for "Time (s)"."""
    return "_".join(re.findall(r"[^\W_]+", cell.lower()))


def _find_header(
    path: Path, text: str, required_columns: Sequence[str], aliases: Mapping[str, str]
) -> _Header:
    fewest_missing, end_offset = list(required_columns), 0
    lines = itertools.islice(io.StringIO(text[:_MAX_HEADER_CHARACTERS]), _MAX_HEADER_LINE)
    for line_number, line in enumerate(lines, start=1):
        end_offset += len(line)
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter))
            names = [aliases.get(name, name) for name in map(normalize_column_name, cells)]
            missing = [name for name in required_columns if name not in names]
            if not missing:
                return _Header(names, delimiter, line_number, end_offset)
            fewest_missing = min(fewest_missing, missing, key=len)
    raise InputError(
        f"{path}: no header in the first {_MAX_HEADER_LINE} lines has the required columns; "
        f"missing: {', '.join(fewest_missing)}"
    )


def _number_records(path: Path, body: str, header: _Header, record_count: int) -> NDArray[np.int64]:
    """Return the line on which each record starts."""
    if record_count == body.count("\n"):
        return header.line_number + 1 + np.arange(record_count)
    # Either a quoted cell contains a line break, or an unclosed quote has absorbed later rows.
    reader = csv.reader(io.StringIO(body), delimiter=header.delimiter, strict=True)
    line_numbers = [header.line_number + 1]
    try:
        for _ in reader:
            line_numbers.append(header.line_number + 1 + reader.line_num)
    except csv.Error as error:
        raise InputError(f"{path}, line {line_numbers[-1]}: invalid quoting: {error}") from None
    if len(line_numbers) != record_count + 1:
        raise InputError(f"{path}: invalid quoting")
    return np.array(line_numbers[:-1])


def _parse_records(
    path: Path, body: str, header: _Header, allow_unnamed_columns: bool
) -> tuple[pa.Table, NDArray[np.int64]]:
    """Return every record as one text per header cell, and the records' line numbers."""
    names = [str(index) for index in range(len(header.names))]
    ragged_texts: dict[int, str] = {}  # by record index; they have another number of cells

    def collect_ragged_record(record: Any) -> str:
        ragged_texts[record.number - 1] = record.text
        return "skip"

    content = body.encode()
    table = arrow_csv.read_csv(
        pa.BufferReader(content),
        arrow_csv.ReadOptions(column_names=names, use_threads=False, block_size=len(content) + 1),
        arrow_csv.ParseOptions(
            delimiter=header.delimiter,
            newlines_in_values=True,
            ignore_empty_lines=False,
            invalid_row_handler=collect_ragged_record,
        ),
        arrow_csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
    )
    line_numbers = _number_records(path, body, header, len(table) + len(ragged_texts))
    if not ragged_texts:
        return table, line_numbers
    records = []
    for index, text in ragged_texts.items():
        cells = next(csv.reader([text], delimiter=header.delimiter, skipinitialspace=True))
        if not allow_unnamed_columns and "".join(cells[len(names) :]).strip():
            raise InputError(
                f"{path}, line {line_numbers[index]}: has {len(cells)} cells, but the header has "
                f"{len(names)}; quote a value that contains {header.delimiter!r}"
            )
        records.append(dict(itertools.zip_longest(names, cells[: len(names)], fillvalue="")))
    table = pa.concat_tables([table, pa.Table.from_pylist(records, table.schema)])
    ragged_indices = list(ragged_texts)
    indices = np.append(np.delete(np.arange(len(table)), ragged_indices), ragged_indices)
    return table.take(np.argsort(indices)), line_numbers


def read_csv_table(
    path: Path,
    required_columns: Sequence[str],
    optional_columns: Sequence[str] = (),
    aliases: Mapping[str, str] | None = None,
    max_bytes: int = MAX_FILE_BYTES,
    allow_unnamed_columns: bool = False,
) -> CsvTable:
    """Read the named columns of a file that has at least one data row.

    Names are in lower case with underscores. aliases maps other accepted names to them.
    allow_unnamed_columns ignores cells beyond the header's, except in a comma-separated file,
    where decimal commas would produce them.
    """
    text = _read_text(path, max_bytes)
    header = _find_header(path, text, required_columns, aliases or {})
    names = [name for name in (*required_columns, *optional_columns) if name in header.names]
    for name in names:
        if header.names.count(name) > 1:
            raise InputError(f"{path}, line {header.line_number}: column {name} appears twice")
    allow_unnamed_columns &= header.delimiter != ","
    try:
        body = text[header.end_offset :] + "\n"
        table, line_numbers = _parse_records(path, body, header, allow_unnamed_columns)
    except (pa.ArrowInvalid, csv.Error) as error:
        raise InputError(f"{path}: not valid CSV: {str(error)!r:.200}") from None
    cells = [pc.utf8_trim_whitespace(column).combine_chunks() for column in table.columns]
    is_filled = np.logical_or.reduce([_to_mask(pc.not_equal(column, "")) for column in cells])
    if not is_filled.any():
        raise InputError(f"{path}: no rows after the header on line {header.line_number}")
    columns = {name: cells[header.names.index(name)].filter(is_filled) for name in names}
    return CsvTable(path, columns, line_numbers[is_filled], header.delimiter)
