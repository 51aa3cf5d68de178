"""Reads and validates a recording's files. docs/connect/detectors.md lists their columns."""

import functools
import logging
import math
from collections import defaultdict
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from polefuse.codec.detection_tokens import DETECTION_DTYPE, OPTIONAL_FIELD_LIMITS, Detections
from polefuse.config.csv_table import CsvTable, normalize_column_name, read_csv_table
from polefuse.constants import FRAME_PERIOD_NS, MAX_POLES_PER_INTERSECTION, SECOND_NS
from polefuse.errors import InputError
from polefuse.evaluation.areas import Areas, group_areas
from polefuse.pole.detections import SensorImage
from polefuse.pole.encoder import DEFAULT_SENSOR, MAX_SENSORS_PER_POLE
from polefuse.pole.labels import (
    UNKNOWN_LABEL_WARNING,
    Label,
    Role,
    get_label,
    select_road_users,
)
from polefuse.pole.person_history import PersonHistory
from polefuse.pole.radar_labels import RadarLabels
from polefuse.simulation.scenario import MAX_DURATION_S, SiteSettings
from polefuse.simulation.world.objects import RecordArray
from polefuse.simulation.world.trajectories import (
    TrajectoryFile,
    check_object_counts,
    read_trajectory_file,
)

MAX_POLE_ID: Final = 999_999
MAX_DETECTION_ROWS: Final = 10_000_000
_MAX_COORDINATE_M: Final = 1000
_MAX_WARNING_COUNT: Final = 10
# Positions are relative to the centre of the intersection.
POLE_DTYPE: Final = np.dtype(
    [("pole", "i8"), ("intersection", "i8"), ("x_m", "f8"), ("y_m", "f8"), ("heading_rad", "f8")]
)
_DETECTION_COLUMNS: Final = ("time_s", "pole", "x_m", "y_m", "score", "class")
_OPTIONAL_DETECTION_COLUMNS: Final = ("sensor", *OPTIONAL_FIELD_LIMITS)

logger = logging.getLogger(__name__)


class Recording(NamedTuple):
    """A recording's content. Its arrays are shared and must not be modified."""

    directory: Path
    poles: RecordArray  # the columns of poles.csv, sorted by intersection and pole
    images: dict[int, list[SensorImage]]  # by pole ID, in order of time since the start
    truth: TrajectoryFile | None
    areas: Areas

    @property
    def intersection_count(self) -> int:
        return int(self.poles["intersection"][-1]) + 1

    @property
    def frame_count(self) -> int:
        """The number of frames from time 0 up to the last image, and to the end of the truth."""
        end_ns = max(images[-1].capture_ns for images in self.images.values() if images)
        if self.truth is not None:
            end_ns = min(end_ns, round(self.truth.samples["time_s"].max() * SECOND_NS))
        return end_ns // FRAME_PERIOD_NS + 1


def _read_poles(path: Path) -> RecordArray:
    table = read_csv_table(path, POLE_DTYPE.names or ())
    poles: RecordArray = np.empty(table.row_count, POLE_DTYPE)
    ids = poles["pole"] = table.parse_integers("pole", 0, MAX_POLE_ID)
    is_first = np.isin(np.arange(len(ids)), np.unique(ids, return_index=True)[1])
    table.check_rows(is_first, "pole", "an earlier line has the same pole")
    intersections = poles["intersection"] = table.parse_integers("intersection")
    problem = "expected intersections that are numbered from 0 without a gap"
    table.check_rows(intersections < len(np.unique(intersections)), "intersection", problem)
    is_within_limit = np.bincount(intersections)[intersections] <= MAX_POLES_PER_INTERSECTION
    problem = f"an intersection has at most {MAX_POLES_PER_INTERSECTION} poles"
    table.check_rows(is_within_limit, "intersection", problem)
    for name in "x_m", "y_m":
        poles[name] = table.parse_floats(name, -_MAX_COORDINATE_M, _MAX_COORDINATE_M)
    poles["heading_rad"] = table.parse_floats("heading_rad", -6.3, 6.3)
    return np.sort(poles, order=["intersection", "pole"])


def _read_parquet_table(path: Path) -> CsvTable:
    """Return the cells as text, so that one set of checks serves both formats."""
    try:
        file = pq.ParquetFile(path)
        if (row_count := file.metadata.num_rows) > MAX_DETECTION_ROWS or not row_count:
            raise InputError(f"{path}: has {row_count} rows, expected 1 to {MAX_DETECTION_ROWS}")
        table, columns = file.read(), {}
        for name, column in zip(
            map(normalize_column_name, table.column_names), table.columns, strict=True
        ):
            if name in columns:
                raise InputError(f"{path}: column {name} appears twice")
            if name in _DETECTION_COLUMNS + _OPTIONAL_DETECTION_COLUMNS:
                texts = column.cast(pa.string()).fill_null("").combine_chunks()
                columns[name] = pc.utf8_trim_whitespace(texts)
    except (OSError, UnicodeDecodeError, pa.ArrowException) as error:
        raise InputError(f"cannot read {path} as Parquet: {str(error)!r:.200}") from None
    if missing := [name for name in _DETECTION_COLUMNS if name not in columns]:
        raise InputError(f"{path}: required columns are missing: {', '.join(missing)}")
    return CsvTable(path, columns, np.arange(row_count), ",", row_unit="row")


def _read_detection_table(directory: Path) -> CsvTable:
    parquet_path, csv_path = directory / "detections.parquet", directory / "detections.csv"
    if parquet_path.exists() == csv_path.exists():
        raise InputError(
            f"{directory}: expected exactly one of {parquet_path.name} and {csv_path.name}"
        )
    if parquet_path.exists():
        return _read_parquet_table(parquet_path)
    return read_csv_table(csv_path, _DETECTION_COLUMNS, _OPTIONAL_DETECTION_COLUMNS)


def _parse_detections(table: CsvTable) -> Detections:
    detections: Detections = np.zeros(table.row_count, DETECTION_DTYPE)
    detections["position_m"] = table.parse_floats("x_m") + 1j * table.parse_floats("y_m")
    detections["score"] = table.parse_floats("score", 0, 1)
    for name, limits in OPTIONAL_FIELD_LIMITS.items():
        detections[name] = math.nan
        if (is_filled := table.mark_filled_rows(name)).any():
            detections[name][is_filled] = table.select_rows(is_filled).parse_floats(name, *limits)
    return detections


def _parse_labels(table: CsvTable) -> list[Label]:
    indices, names = table.parse_identifiers("class"), table.get_texts("class")
    first_rows = np.unique(indices, return_index=True)[1].tolist()
    labels = [get_label(names[row]) for row in first_rows]
    unknown_rows = [row for row in first_rows if labels[indices[row]].role is Role.UNKNOWN]
    if unknown_rows and len(unknown_rows) == len(labels):
        problem = "no row has a known class; expected names such as car, bicycle or pedestrian"
        raise table.build_error(unknown_rows[0], "class", problem)
    for row in unknown_rows[:_MAX_WARNING_COUNT]:
        logger.warning(UNKNOWN_LABEL_WARNING, table.path, names[row])
    return [labels[index] for index in indices.tolist()]


def _number_sensors(table: CsvTable) -> tuple[list[str], NDArray[np.int64]]:
    if not table.has_column("sensor"):
        return [DEFAULT_SENSOR], np.zeros(table.row_count, np.int64)
    texts = [text.lower() or DEFAULT_SENSOR for text in table.get_texts("sensor")]
    indices = {name: index for index, name in enumerate(sorted(set(texts)))}
    return list(indices), np.array([indices[text] for text in texts])


def _read_images(directory: Path, pole_ids: NDArray[np.int64]) -> dict[int, list[SensorImage]]:
    table = _read_detection_table(directory)
    times_s = table.parse_floats("time_s", -MAX_DURATION_S, MAX_DURATION_S)
    # Whole milliseconds, so that an image at 0.30000001 s belongs to the frame at 0.3 s.
    times_ns = np.rint(times_s * 1000).astype(np.int64) * (SECOND_NS // 1000)
    poles = table.parse_integers("pole")
    table.check_rows(np.isin(poles, pole_ids), "pole", "poles.csv does not list this pole")
    names, sensors = _number_sensors(table)
    has_position = table.mark_filled_rows("x_m") | table.mark_filled_rows("y_m")
    box_table = table.select_rows(has_position)
    detections, labels = _parse_detections(box_table), _parse_labels(box_table)
    keys, indices = np.unique(
        np.column_stack([poles, times_ns, sensors]), axis=0, return_inverse=True
    )
    indices = indices[has_position]
    order = np.lexsort((detections["position_m"], -detections["score"], indices))
    groups = np.split(order, np.searchsorted(indices[order], np.arange(1, len(keys))))
    images: dict[int, list[SensorImage]] = {pole: [] for pole in pole_ids.tolist()}
    histories = defaultdict[tuple[int, int], PersonHistory](PersonHistory)
    radar_labels = defaultdict[int, RadarLabels](RadarLabels)
    for (pole, time_ns, sensor), rows in zip(keys.tolist(), groups, strict=True):
        image_labels = [labels[row] for row in rows.tolist()]
        users = select_road_users(detections[rows], image_labels, time_ns, histories[pole, sensor])
        radar_labels[pole].add_image(names[sensor], time_ns, users[0])
        images[pole].append(SensorImage(names[sensor], time_ns, *users))
    for pole, own_images in images.items():
        if (count := len({image.sensor for image in own_images})) > MAX_SENSORS_PER_POLE:
            raise InputError(
                f"{table.path}: pole {pole} has {count} values of sensor; "
                f"the limit is {MAX_SENSORS_PER_POLE}"
            )
    return images


def _read_truth(path: Path, intersection_count: int) -> TrajectoryFile:
    truth = read_trajectory_file(path, intersection_count, is_box_required=False)
    check_object_counts(path, truth.samples, SiteSettings().intersections_per_sector)
    return truth


def _read_areas(path: Path, intersection_count: int) -> Areas:
    table = read_csv_table(path, ("intersection", "x_m", "y_m"))
    vertices = {
        name: table.parse_floats(name, -_MAX_COORDINATE_M, _MAX_COORDINATE_M)
        for name in ("x_m", "y_m")
    }
    intersections = table.parse_integers("intersection", 0, intersection_count - 1)
    areas = group_areas({**vertices, "intersection": intersections})
    for intersection, polygon_m in areas.items():
        if abs(np.vdot(polygon_m, np.roll(polygon_m, 1)).imag) / 2 < 1:
            raise InputError(
                f"{path}: the polygon of intersection {intersection} encloses less than 1 m2; "
                "list at least three corners, in order along its border"
            )
    return areas


@functools.lru_cache(2)
def _read_recording(directory: Path, file_versions: object) -> Recording:
    poles = _read_poles(directory / "poles.csv")
    count = int(poles["intersection"][-1]) + 1
    truth_path, area_path = directory / "truth.csv", directory / "area.csv"
    return Recording(
        directory,
        poles,
        _read_images(directory, poles["pole"]),
        _read_truth(truth_path, count) if truth_path.exists() else None,
        _read_areas(area_path, count) if area_path.exists() else {},
    )


def load_recording(directory: str | Path) -> Recording:
    """Return the recording in directory. It is read again only if a file has changed."""
    try:
        statuses = {path.name: path.stat() for path in Path(directory).iterdir() if path.is_file()}
    except OSError as error:
        raise InputError(f"{directory}: {error.strerror}; expected a recording") from None
    for name in statuses:
        # An optional file would otherwise be ignored silently.
        if name.lower() in ("truth.csv", "area.csv") and name != name.lower():
            raise InputError(f"{directory}: rename {name} to {name.lower()}")
    versions = frozenset((name, item.st_mtime_ns, item.st_size) for name, item in statuses.items())
    return _read_recording(Path(directory), versions)
