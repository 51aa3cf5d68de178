"""Row-wise appending to a record table."""

from collections.abc import Iterable
from typing import Any

from polefuse.evaluation.records import RecordBuffer

_BATCH_ROW_COUNT = 2048


class RowBatcher:
    """Collects tuples in the order of column_names, and appends them to table_name in batches."""

    def __init__(self, records: RecordBuffer, table_name: str, column_names: str) -> None:
        self._records = records
        self._table_name = table_name
        self._column_names = column_names.split()
        self._rows: list[tuple[Any, ...]] = []

    def add_row(self, *values: Any) -> None:
        self.add_rows((values,))

    def add_rows(self, rows: Iterable[tuple[Any, ...]]) -> None:
        self._rows.extend(rows)
        if len(self._rows) >= _BATCH_ROW_COUNT:
            self.flush()

    def flush(self) -> None:
        if self._rows:
            columns = zip(self._column_names, zip(*self._rows, strict=True), strict=True)
            self._records.append_rows(self._table_name, dict(columns))
            self._rows.clear()
