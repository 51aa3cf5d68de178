"""Reads a CSV file of poles into sectors and intersections."""

import cmath
import itertools
import math
import re
import statistics
import unicodedata
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from polefuse.config.csv_table import CsvTable, read_csv_table
from polefuse.config.geography import (
    MAX_POLE_DISTANCE_M,
    MAX_SECTOR_RADIUS_M,
    LocalProjection,
    measure_distance_m,
)
from polefuse.config.pole_ids import PoleIdAllocator
from polefuse.config.site import (
    MAX_ID,
    MAX_NAME_LENGTH,
    MAX_POLES_PER_SECTOR,
    Intersection,
    Pole,
    Sector,
)
from polefuse.constants import MAX_POLES_PER_INTERSECTION
from polefuse.errors import InputError

_REQUIRED_COLUMNS: Final = ("name", "intersection", "sector", "latitude", "longitude", "heading")
_CENTRE_COLUMNS: Final = ("intersection_latitude", "intersection_longitude")
_FORMER_ID_COLUMN: Final = "former_intersection_id"
_FORMER_POLE_ID_COLUMN: Final = "former_pole_id"
_ALIASES: Final = {
    "pole": "name",
    "pole_name": "name",
    "intersection_name": "intersection",
    "sector_name": "sector",
    "lat": "latitude",
    "lon": "longitude",
    "lng": "longitude",
    "long": "longitude",
    "heading_deg": "heading",
    "heading_degrees": "heading",
}
_CONTROL_CHARACTER: Final = re.compile(r"[\x00-\x1f\x7f-\x9f]")
_WHOLE_NUMBER: Final = re.compile(r"([0-9]+)([.,]0{1,2})?")
_EXPLICIT_ID: Final = re.compile(r"id ?: ?(.*)")
_MAX_FILE_BYTES: Final = 64 << 20
# Limits within which poles count as standing around their mean.
_MAX_ASYMMETRY_M: Final = 5.0
_MAX_FACING_ERROR_RAD: Final = math.radians(15)


def add_pole_table(
    sectors: Sequence[Sector], path: Path, budget_mbit_s: float = 20.0, start_id: int | None = None
) -> list[Sector]:
    """Return sectors with the intersections of the CSV file at path appended.

    A row names its sector; an unknown name creates an unplaced sector with budget_mbit_s. An
    intersection cell that is a number is also the ID, unless the column former_intersection_id
    gives one. Other IDs are the free ones from start_id, or else follow the highest in use.
    start_id is set only in a restored site, where PoleIdAllocator avoids forgotten pole IDs.
    """
    if not 0 < budget_mbit_s < math.inf:
        raise InputError(f"budget_mbit_s = {budget_mbit_s}: expected a positive number")
    optional_columns = (*_CENTRE_COLUMNS, _FORMER_ID_COLUMN, _FORMER_POLE_ID_COLUMN)
    table = read_csv_table(
        path, _REQUIRED_COLUMNS, optional_columns, aliases=_ALIASES, max_bytes=_MAX_FILE_BYTES
    )
    sector_names = _read_names(table, "sector")
    by_id = {sector.id: sector for sector in sectors}
    ids_by_name = {_normalize_name(sector.name): sector.id for sector in sectors}
    pole_counts = Counter({sector.id: len(sector.poles) for sector in sectors})
    for rows, intersection in _read_intersections(table, sectors, start_id):
        name = sector_names[rows[0]]
        for row in rows:
            if _normalize_name(sector_names[row]) != _normalize_name(name):
                problem = f"intersection {intersection.name!r} is in sector {name!r}"
                raise table.build_error(row, "sector", problem)
        sector_id = ids_by_name.get(_normalize_name(name))
        if sector_id is None:
            sector_id = ids_by_name[_normalize_name(name)] = max(by_id, default=-1) + 1
            by_id[sector_id] = Sector(sector_id, name, (), budget_mbit_s)
        sector = by_id[sector_id]
        pole_counts[sector_id] += len(rows)
        if pole_counts[sector_id] > MAX_POLES_PER_SECTOR:
            problem = f"has more poles than the limit of {MAX_POLES_PER_SECTOR}"
            raise table.build_error(rows[-1], "sector", problem)
        if sector.intersections:
            _validate_distance(table, rows[0], intersection, sector.intersections[0])
        by_id[sector_id] = replace(sector, intersections=(*sector.intersections, intersection))
    return list(by_id.values())


def apply_survey(
    sectors: Sequence[Sector], path: Path, is_restored: bool = False
) -> tuple[Sector, ...]:
    """Return sectors with the poses in the CSV file at path, whose intersections must exist.

    A row with a new pole name adds a pole. Poles that the file omits are kept, and so is a centre.
    A cell "id:N" selects a pole or an intersection by its ID.
    """
    required = [column for column in _REQUIRED_COLUMNS if column != "sector"]
    optional = ("sector", *_CENTRE_COLUMNS, _FORMER_POLE_ID_COLUMN)
    table = read_csv_table(path, required, optional, aliases=_ALIASES, max_bytes=_MAX_FILE_BYTES)
    poles, centres = _read_poles(table), _read_centres(table)
    existing = [item for sector in sectors for item in sector.intersections]
    by_id = {item.id: item for item in existing}
    indices_by_name = _group_rows([item.name for item in existing])
    pole_ids = _PoleIds(table, sectors, is_restored)
    surveyed_ids: set[int] = set()
    for key, rows in _group_rows(_read_names(table, "intersection")).items():
        ids = [existing[index].id for index in indices_by_name.get(key, ())]
        explicit_id = _EXPLICIT_ID.fullmatch(key)
        if not ids and (number := _parse_id(explicit_id[1] if explicit_id else key)) in by_id:
            ids = [number]
        if len(ids) != 1:
            problem = "expected the ID or the unique name of an intersection of the site"
            raise table.build_error(rows[0], "intersection", problem)
        item = by_id[ids[0]]
        if centres:
            latitude, longitude = _get_stated_centre(table, rows, centres)
            item = replace(item, latitude=latitude, longitude=longitude)
        surveyed = tuple(poles[row] for row in rows)
        _validate_poles(table, rows, replace(item, poles=surveyed))
        merged = {pole.id: pole for pole in item.poles}
        for row, pole in zip(rows, surveyed, strict=True):
            updated = _match_pole(table, row, pole, item) or pole_ids.assign_id(
                row, pole, item.name
            )
            if updated.id in surveyed_ids:
                raise table.build_error(row, "name", f"appears twice in intersection {item.name!r}")
            surveyed_ids.add(updated.id)
            latency_ms = merged.get(updated.id, updated).latency_ms
            merged[updated.id] = replace(updated, latency_ms=latency_ms)
        by_id[item.id] = replace(item, poles=tuple(merged.values()))
    return tuple(
        replace(sector, intersections=tuple(by_id[item.id] for item in sector.intersections))
        for sector in sectors
    )


def _match_pole(
    table: CsvTable, row: int, surveyed: Pole, intersection: Intersection
) -> Pole | None:
    """Return surveyed with the ID of the one pole that it names, or None if the name is new."""
    name = _normalize_name(surveyed.name)
    if explicit_id := _EXPLICIT_ID.fullmatch(name):
        for pole in intersection.poles:
            if pole.id == _parse_id(explicit_id[1]):
                return replace(surveyed, id=pole.id, name=pole.name)
    ids = [pole.id for pole in intersection.poles if _normalize_name(pole.name) == name]
    if len(ids) > 1:
        choices = " or ".join(f"id:{pole_id}" for pole_id in ids)
        problem = f"matches {len(ids)} poles of intersection {intersection.name!r}; write {choices}"
        raise table.build_error(row, "name", problem)
    if explicit_id and not ids:
        problem = f"intersection {intersection.name!r} has no pole with this ID"
        raise table.build_error(row, "name", problem)
    return replace(surveyed, id=ids[0]) if ids else None


def _validate_distance(
    table: CsvTable, row: int, intersection: Intersection, origin: Intersection
) -> None:
    distance_m = measure_distance_m(origin, intersection)
    if distance_m > MAX_SECTOR_RADIUS_M:
        problem = (
            f"is {distance_m / 1000:.0f} km from {origin.name!r}, the first of its sector, above "
            f"the limit of {MAX_SECTOR_RADIUS_M / 1000:.0f} km; check the coordinates of both"
        )
        raise table.build_error(row, "intersection", problem)


def _normalize_name(name: str) -> str:
    return " ".join(unicodedata.normalize("NFC", name).casefold().split())


def _read_names(table: CsvTable, column: str) -> list[str]:
    # A spreadsheet cell may be wrapped over several lines.
    names = [re.sub(r"[ \t-\r]+", " ", text) for text in table.get_texts(column)]
    for row, name in enumerate(names):
        if not 0 < len(name) <= MAX_NAME_LENGTH:
            raise table.build_error(row, column, f"expected 1 to {MAX_NAME_LENGTH} characters")
        if _CONTROL_CHARACTER.search(name):
            raise table.build_error(row, column, "contains a control character")
    return names


def _parse_id(name: str) -> int | None:
    match = _WHOLE_NUMBER.fullmatch(name)
    return int(match[1]) if match and int(match[1]) <= MAX_ID else None


def _read_positions(table: CsvTable, latitude: str, longitude: str) -> list[tuple[float, float]]:
    latitudes = table.parse_floats(latitude, -89, 89)
    longitudes = table.parse_floats(longitude, -180, 180)
    problem = f"{longitude} is 0 too; expected a surveyed position"
    table.check_rows((latitudes != 0) | (longitudes != 0), latitude, problem)
    return list(zip(latitudes.tolist(), longitudes.tolist(), strict=True))


def _read_poles(table: CsvTable) -> list[Pole]:
    """Return the pole of each row, with the row as its ID."""
    names = _read_names(table, "name")
    positions = _read_positions(table, "latitude", "longitude")
    headings_deg = (table.parse_floats("heading", -360, 360) % 360).tolist()
    return [
        Pole(row, names[row], *positions[row], headings_deg[row]) for row in range(table.row_count)
    ]


def _read_optional_id(table: CsvTable, row: int, column: str, text: str) -> int | None:
    if (value := _parse_id(text)) is None and text:
        problem = f"expected an integer from 0 to {MAX_ID}, or an empty cell"
        raise table.build_error(row, column, problem)
    return value


class _PoleIds:
    """Gives each new pole of table the ID in the column former_pole_id, or else a free one."""

    def __init__(self, table: CsvTable, sectors: Sequence[Sector], is_restored: bool) -> None:
        self._table, column = table, _FORMER_POLE_ID_COLUMN
        texts = table.get_texts(column) if table.has_column(column) else []
        ids = (_read_optional_id(table, row, column, text) for row, text in enumerate(texts))
        self._stated_ids = {row: key for row, key in enumerate(ids) if key is not None}
        self._allocator = PoleIdAllocator(sectors, is_restored, self._stated_ids.values())
        self._used_ids = set(self._allocator.used_ids)

    def assign_id(
        self, row: int, pole: Pole, intersection_name: str, former_id: int | None = None
    ) -> Pole:
        """Return pole with its ID. former_id is that of its intersection."""
        if (pole_id := self._stated_ids.get(row)) is None:
            pole_id = self._allocator.allocate_id(pole, intersection_name, former_id)
        elif pole_id in self._used_ids:
            raise self._table.build_error(row, _FORMER_POLE_ID_COLUMN, "another pole has had it")
        self._used_ids.add(pole_id)
        return replace(pole, id=pole_id)


def _read_centres(table: CsvTable) -> list[tuple[float, float]] | None:
    has_centres = [table.has_column(column) for column in _CENTRE_COLUMNS]
    if any(has_centres) != all(has_centres):
        raise InputError(f"{table.path}: give both or neither of {' and '.join(_CENTRE_COLUMNS)}")
    return _read_positions(table, *_CENTRE_COLUMNS) if all(has_centres) else None


def _group_rows(names: list[str]) -> dict[str, list[int]]:
    rows_by_name: dict[str, list[int]] = {}
    for row, name in enumerate(names):
        rows_by_name.setdefault(_normalize_name(name), []).append(row)
    return rows_by_name


def _read_former_ids(table: CsvTable, rows_by_name: dict[str, list[int]]) -> dict[str, int]:
    """Return the IDs in the column former_intersection_id by the keys of rows_by_name."""
    if not table.has_column(_FORMER_ID_COLUMN):
        return {}
    texts, ids = table.get_texts(_FORMER_ID_COLUMN), {}
    for key, rows in rows_by_name.items():
        for row in rows:
            if texts[row] != texts[rows[0]]:
                problem = f"the intersection's first row has {texts[rows[0]]!r:.50}"
                raise table.build_error(row, _FORMER_ID_COLUMN, problem)
        former_id = _read_optional_id(table, rows[0], _FORMER_ID_COLUMN, texts[rows[0]])
        if former_id is not None:
            ids[key] = former_id
    return ids


def _read_intersections(
    table: CsvTable, sectors: Sequence[Sector], start_id: int | None
) -> Iterator[tuple[list[int], Intersection]]:
    """Yield each new intersection with its rows of table."""
    existing = [item for sector in sectors for item in sector.intersections]
    poles = _read_poles(table)
    centres, names = _read_centres(table), _read_names(table, "intersection")
    rows_by_name = _group_rows(names)
    used_ids = {key for sector in sectors for key in sector.used_intersection_ids}
    # A number is also the ID, unless a removed intersection has had that.
    removed_ids = used_ids - {item.id for item in existing}
    numbers = {key: value for key in rows_by_name if (value := _parse_id(key)) is not None}
    named_ids = {key: value for key, value in numbers.items() if value not in removed_ids}
    former_ids = _read_former_ids(table, rows_by_name)
    named_ids |= former_ids
    pole_ids = _PoleIds(table, sectors, start_id is not None)
    keys = {row: key for key, rows in rows_by_name.items() for row in rows}
    poles = [
        pole_ids.assign_id(row, pole, names[rows_by_name[keys[row]][0]], former_ids.get(keys[row]))
        for row, pole in enumerate(poles)
    ]
    used_names = {_normalize_name(item.name) for item in existing}
    taken_ids = {*used_ids, *named_ids.values()}
    candidates = itertools.count(max(taken_ids, default=-1) + 1 if start_id is None else start_id)
    free_ids = (key for key in candidates if key not in taken_ids)
    for key, rows in rows_by_name.items():
        intersection_id = named_ids[key] if key in named_ids else next(free_ids)
        if key in used_names or intersection_id in used_ids:
            raise table.build_error(rows[0], "intersection", "the site already has it")
        used_ids.add(intersection_id)
        own_poles = tuple(poles[row] for row in rows)
        centre = _get_stated_centre(table, rows, centres) if centres else _compute_centre(own_poles)
        intersection = Intersection(intersection_id, names[rows[0]], *centre, own_poles)
        _validate_poles(table, rows, intersection)
        if not centres and not _is_centre_evident(intersection):
            problem = (
                "its poles neither stand symmetrically around one point nor face each other, so "
                f"its centre is unknown; add the columns {' and '.join(_CENTRE_COLUMNS)}"
            )
            raise table.build_error(rows[0], "intersection", problem)
        yield rows, intersection


def _get_stated_centre(
    table: CsvTable, rows: list[int], centres: list[tuple[float, float]]
) -> tuple[float, float]:
    for row in rows:
        for column, value, expected in zip(
            _CENTRE_COLUMNS, centres[row], centres[rows[0]], strict=True
        ):
            if value != expected:
                raise table.build_error(row, column, f"the intersection's first row has {expected}")
    return centres[rows[0]]


def _compute_centre(poles: Sequence[Pole]) -> tuple[float, float]:
    projection = LocalProjection(poles[0].latitude, poles[0].longitude)
    positions = [projection.project_position(pole.latitude, pole.longitude) for pole in poles]
    return projection.unproject_position(*map(statistics.fmean, zip(*positions, strict=True)))


def _is_centre_evident(intersection: Intersection) -> bool:
    """Return whether the poles' geometry confirms that their mean is the centre.

    The mean of three corners, or of the two corners of a T-junction, is metres from it.
    """
    project = LocalProjection(intersection.latitude, intersection.longitude).project_position
    offsets = [complex(*project(pole.latitude, pole.longitude)) for pole in intersection.poles]
    if len(offsets) == 1:
        return True  # results are then relative to the pole
    if len(offsets) >= 4 and all(
        min(abs(offset + other) for other in offsets) <= _MAX_ASYMMETRY_M for offset in offsets
    ):
        return True
    return all(
        abs(cmath.phase(-offset * cmath.rect(1, math.radians(pole.heading_deg - 90))))
        <= _MAX_FACING_ERROR_RAD
        for offset, pole in zip(offsets, intersection.poles, strict=True)
    )


def _validate_poles(table: CsvTable, rows: list[int], intersection: Intersection) -> None:
    if len(rows) > MAX_POLES_PER_INTERSECTION:
        problem = f"has {len(rows)} poles; the limit is {MAX_POLES_PER_INTERSECTION}"
        raise table.build_error(rows[MAX_POLES_PER_INTERSECTION], "intersection", problem)
    names = [_normalize_name(pole.name) for pole in intersection.poles]
    for index, name in enumerate(names):
        if name in names[:index]:
            problem = f"appears twice in intersection {intersection.name!r}"
            raise table.build_error(rows[index], "name", problem)
    distance_m, row = max(
        (measure_distance_m(intersection, pole), row)
        for row, pole in zip(rows, intersection.poles, strict=True)
    )
    if distance_m > MAX_POLE_DISTANCE_M:
        problem = (
            f"is {distance_m:.0f} m from the centre of {intersection.name!r}, above the limit of "
            f"{MAX_POLE_DISTANCE_M:.0f} m; check latitude and longitude"
        )
        raise table.build_error(row, "name", problem)
