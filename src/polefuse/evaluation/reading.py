"""Reading one sector's records as NumPy columns."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from polefuse.constants import CLASS_NAMES
from polefuse.errors import InputError
from polefuse.evaluation.columns import NEVER_NS, Columns, Integers, ListColumn
from polefuse.evaluation.records import SCHEMAS, RecordBuffer

Datasets = Mapping[str, Any]


def open_directory(output_directory: Path) -> Datasets:
    """Open every table under output_directory/records, however its rows are split into files."""
    datasets = {}
    for name, schema in SCHEMAS.items():
        table_directory = output_directory / "records" / name
        paths = sorted(map(str, table_directory.glob("*.parquet")))
        datasets[name] = ds.dataset(paths, schema=schema, format="parquet" if paths else None)
    return datasets


def open_buffer(buffer: RecordBuffer) -> Datasets:
    """Open every table of buffer."""
    return {name: ds.dataset(buffer.get_table(name)) for name in SCHEMAS}


def list_sectors(datasets: Datasets) -> list[int]:
    """Return the sectors that have expected frames."""
    return sorted(datasets["frames"].to_table(["sector"])["sector"].unique().to_pylist())


def _convert_column(name: str, column: Any) -> Any:
    if name == "class":
        return pc.index_in(column, pa.array(CLASS_NAMES)).to_numpy()
    if pa.types.is_list(column.type):
        rows = pc.list_parent_indices(column).to_numpy()
        return ListColumn(rows, pc.list_flatten(column).to_numpy())
    if name == "delivered_ns":
        return column.fill_null(NEVER_NS).to_numpy()
    return column.to_numpy()


class SectorRecords:
    """The records of one sector's expected frames.

    Results are numbered `frame_offset * intersection_count + intersection_row`, and pole-frames
    `frame_offset * pole_count + pole_row`; frame_offset counts from the first expected frame.
    """

    def __init__(self, datasets: Datasets, sector: int) -> None:
        self.sector = sector
        self._datasets = datasets
        in_sector = ds.field("sector") == sector
        for name in ("poles", "sector_frames"):
            if not datasets[name].count_rows(in_sector):
                raise InputError(f"records/{name} has no rows for sector {sector}")
        expected = datasets["frames"].to_table(["intersection", "frame"], filter=in_sector)
        frames = expected["frame"].to_numpy()
        self.frames = range(frames.min(), frames.max() + 1)
        self.intersection_ids: Integers = np.unique(expected["intersection"].to_numpy())
        self.result_count = len(self.frames) * len(self.intersection_ids)
        poles = datasets["poles"].to_table(filter=in_sector)
        self.pole_ids, pole_rows = np.unique(poles["pole"].to_numpy(), return_index=True)
        self.pole_intersection_ids: Integers = poles["intersection"].to_numpy()[pole_rows]
        self._pole_rows_by_id = np.full(self.pole_ids.max(initial=0) + 2, -1)
        self._pole_rows_by_id[self.pole_ids] = np.arange(len(self.pole_ids))

    def get_pole_rows(self, pole_ids: Integers) -> Integers:
        """Return the row of each of pole_ids, or -1 for a pole outside the sector."""
        return self._pole_rows_by_id[np.clip(pole_ids, -1, len(self._pole_rows_by_id) - 1)]

    def read_columns(
        self, name: str, frames: range | None = None, *, include_lists: bool = False
    ) -> Columns:
        """Read table name for frames, adding `frame_offset` and `result` or `pole_frame`."""
        frames = frames or self.frames
        schema = SCHEMAS[name]
        condition = (ds.field("frame") >= frames.start) & (ds.field("frame") < frames.stop)
        if "sector" in schema.names:
            condition &= ds.field("sector") == self.sector
        else:
            # The range lets Parquet statistics skip the row groups of other sectors.
            field, ids = ds.field("intersection"), self.intersection_ids
            condition &= (field >= ids[0]) & (field <= ids[-1]) & field.isin(ids)
        names = [
            field.name for field in schema if include_lists or not pa.types.is_list(field.type)
        ]
        table = self._datasets[name].to_table(names, filter=condition, use_threads=False)
        columns = {column: _convert_column(column, table[column]) for column in names}
        frame_offsets = columns["frame_offset"] = columns["frame"] - self.frames.start
        if "intersection" in columns:
            rows = np.searchsorted(self.intersection_ids, columns["intersection"])
            columns["result"] = frame_offsets * len(self.intersection_ids) + rows
        if "pole" in columns:
            rows = self.get_pole_rows(columns["pole"])
            columns["pole_frame"] = frame_offsets * len(self.pole_ids) + rows
        return columns
