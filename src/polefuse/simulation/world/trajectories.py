"""Traffic replayed from a trajectory file."""

import itertools
import math
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from polefuse.config.csv_table import CsvTable, read_csv_table
from polefuse.config.layout import SectorLayout
from polefuse.constants import CLASS_NAMES, FRAMES_PER_SECOND
from polefuse.errors import InputError
from polefuse.evaluation.areas import Areas, mark_scored_rows
from polefuse.simulation.scenario import WARM_UP_FRAMES, BusHerd, Scenario
from polefuse.simulation.world.objects import (
    CLASS_HEIGHTS_M,
    CLASS_LENGTHS_M,
    CLASS_WIDTHS_M,
    OBJECT_DTYPE,
    RECORDED_RADIUS_M,
    RecordArray,
)

TRAJECTORY_COLUMNS = (
    *("time_s", "intersection", "id", "class"),
    *("x_m", "y_m", "heading_rad", "length_m", "width_m"),
)
# The limits reject the usual mistakes: Unix times, map coordinates, degrees and centimetres.
_COLUMN_LIMITS = {
    "time_s": (-1_000_000, 1_000_000),
    "x_m": (-10_000, 10_000),
    "y_m": (-10_000, 10_000),
    "heading_rad": (-40, 40),
    "length_m": (0.01, 60),
    "width_m": (0.01, 10),
}
# Occlusion and hazards take time and memory that are quadratic in the number of nearby objects.
_MAX_OBJECTS_PER_INTERSECTION = 2_000
_MAX_OBJECTS_PER_SECTOR = 10_000
_INTERPOLATED_FIELDS = ("x_m", "y_m", "heading_rad", "length_m", "width_m")
_SAMPLE_DTYPE = np.dtype(
    [(name, np.float64 if name in _COLUMN_LIMITS else np.int64) for name in TRAJECTORY_COLUMNS]
)

# An object has left if its samples pause, outside the scored radius, for longer than both of these.
_MIN_ABSENCE_S = 1.0
_MIN_ABSENCE_INTERVALS = 3
# Velocity is the median slope of four intervals around the frame. A simulator's instantaneous lane
# change therefore does not become a sideways speed, which would create false hazards.
_VELOCITY_HALF_WINDOW_S = 0.2
_VELOCITY_INTERVAL_COUNT = 4
_TIME_TOLERANCE_S = 1e-6
_DUPLICATE_DISTANCE_M = 0.5
_BORDER_MARGIN_M = 1.5
_BOX_COLUMNS = ("heading_rad", "length_m", "width_m")


class TrajectoryFile(NamedTuple):
    samples: RecordArray  # sorted by intersection, id and time
    # Those of _BOX_COLUMNS that the file lacks. They hold the direction of travel and class sizes.
    assumed_columns: tuple[str, ...]


def _mark_continuations(samples: RecordArray) -> NDArray[np.bool_]:
    """Return, for each sample but the first, whether it has the previous sample's object."""
    return np.asarray((np.diff(samples["intersection"]) == 0) & (np.diff(samples["id"]) == 0))


def _sort_samples(table: CsvTable, samples: RecordArray) -> RecordArray:
    """Sort by object and time, dropping repeated rows and rejecting contradictory ones."""
    order = np.lexsort((samples["time_s"], samples["id"], samples["intersection"]))
    samples = samples.take(order)
    is_continuation = _mark_continuations(samples)
    is_repeat = is_continuation & (np.diff(samples["time_s"]) == 0)
    for name, is_conflict, problem in (
        ("class", is_continuation & (np.diff(samples["class"]) != 0), "another class"),
        ("time_s", is_repeat & (samples[1:] != samples[:-1]), "other values for this time"),
    ):
        if is_conflict.any():
            index = int(np.argmax(is_conflict))
            problem = f"line {table.line_numbers[order[index]]} gives the same id {problem}"
            raise table.build_error(int(order[index + 1]), name, problem)
    return samples.compress(np.append(True, ~is_repeat))


def check_object_counts(path: Path, samples: RecordArray, intersections_per_sector: int) -> None:
    """Raise InputError if an intersection or a sector has too many simultaneous objects."""
    starts = _find_track_starts(samples, {})
    ends = np.append(starts[1:], len(samples)) - 1
    # The sort is stable, so a track that starts at a time overlaps one that ends at it.
    endpoints, count_changes = samples[np.append(starts, ends)], np.repeat((1, -1), len(starts))
    for scope, groups, limit in (
        ("intersection", endpoints["intersection"], _MAX_OBJECTS_PER_INTERSECTION),
        ("sector", endpoints["intersection"] // intersections_per_sector, _MAX_OBJECTS_PER_SECTOR),
    ):
        order = np.lexsort((endpoints["time_s"], groups))
        counts = np.cumsum(count_changes[order])
        if counts.max() > limit:
            peak = order[counts.argmax()]
            raise InputError(
                f"{path}: {scope} {groups[peak]} has {counts.max():,} simultaneous objects "
                f"at time_s = {endpoints['time_s'][peak]:g}; the limit is {limit:,}"
            )


def _compute_travel_headings(samples: RecordArray) -> NDArray[np.float64]:
    """Return each sample's direction of travel, which is interpolated while the object stands."""
    headings_rad = []
    for track in np.split(samples, np.flatnonzero(~_mark_continuations(samples)) + 1):
        steps_m = np.diff(track["x_m"] + 1j * track["y_m"])
        rows = np.flatnonzero(steps_m)
        directions = np.interp(np.arange(len(track)), rows, steps_m[rows]) if len(rows) else 1
        headings_rad.append(np.broadcast_to(np.angle(directions), len(track)))
    return np.concatenate(headings_rad)


def read_trajectory_file(
    path: Path, intersection_count: int, is_box_required: bool = True
) -> TrajectoryFile:
    """Read and validate a trajectory file."""
    required = [name for name in TRAJECTORY_COLUMNS if is_box_required or name not in _BOX_COLUMNS]
    optional = [name for name in TRAJECTORY_COLUMNS if name not in required]
    table = read_csv_table(path, required, optional)
    assumed_columns = tuple(name for name in optional if not table.mark_filled_rows(name).any())
    samples: RecordArray = np.zeros(table.row_count, _SAMPLE_DTYPE)
    for name, limits in _COLUMN_LIMITS.items():
        if name not in assumed_columns:
            samples[name] = table.parse_floats(name, *limits)
    samples["id"] = table.parse_identifiers("id")
    samples["class"] = table.parse_choices("class", CLASS_NAMES)
    samples["intersection"] = table.parse_integers("intersection")
    problem = f"expected a number below site.intersections = {intersection_count}"
    table.check_rows(samples["intersection"] < intersection_count, "intersection", problem)
    samples = _sort_samples(table, samples)
    if "heading_rad" in assumed_columns:
        samples["heading_rad"] = _compute_travel_headings(samples)
    for name, sizes_m in ("length_m", CLASS_LENGTHS_M), ("width_m", CLASS_WIDTHS_M):
        if name in assumed_columns:
            samples[name] = sizes_m[samples["class"]]
    return TrajectoryFile(samples, assumed_columns)


def load_trajectories(scenario: Scenario) -> RecordArray:
    """Return the validated rows of traffic.trajectories, sorted by intersection, id and time."""
    assert scenario.traffic.trajectories is not None
    if any(isinstance(event, BusHerd) for event in scenario.events):
        raise InputError("events: bus_herd needs generated traffic; remove traffic.trajectories")
    path = Path(scenario.traffic.trajectories)
    samples = read_trajectory_file(path, scenario.site.intersections).samples
    end_s = WARM_UP_FRAMES / FRAMES_PER_SECOND + scenario.duration_s
    first_s, last_s = samples["time_s"].min(), samples["time_s"].max()
    if first_s >= end_s or last_s < 0:
        raise InputError(
            f"{path}: time_s runs from {first_s:g} to {last_s:g}, "
            f"but the scenario runs from 0 to {end_s:g}"
        )
    check_object_counts(path, samples, scenario.site.intersections_per_sector)
    return samples


def _mark_outer_samples(samples: RecordArray, areas: Areas) -> NDArray[np.bool_]:
    """Return the samples outside the scored area, or so near a polygon's border as to leave it."""
    margins_m = _BORDER_MARGIN_M * np.isin(samples["intersection"], list(areas))
    is_outer = np.zeros(len(samples), np.bool_)
    columns = {name: samples[name] for name in ("intersection", "class", "x_m", "y_m")}
    for name, sign in itertools.product(("x_m", "y_m"), (-1, 1)):
        is_outer |= ~mark_scored_rows(columns | {name: samples[name] + sign * margins_m}, areas)
    return is_outer


def _find_track_starts(samples: RecordArray, areas: Areas) -> NDArray[np.int64]:
    """Return the index of the first sample of each uninterrupted visit of an object."""
    is_continuation = _mark_continuations(samples)
    intervals_s = np.where(is_continuation, np.diff(samples["time_s"]), math.inf)
    padded_s = np.pad(intervals_s, 1, constant_values=math.inf)
    adjacent_s = np.minimum(padded_s[:-2], padded_s[2:])
    is_pause = intervals_s > np.maximum(_MIN_ABSENCE_S, _MIN_ABSENCE_INTERVALS * adjacent_s)
    is_outside = _mark_outer_samples(samples, areas)
    is_absence = is_pause & is_outside[:-1] & is_outside[1:]
    return np.flatnonzero(np.append(len(samples) > 0, ~is_continuation | is_absence))


class RecordedTraffic:
    """A TrafficSource that interpolates the samples of a trajectory file linearly."""

    def __init__(
        self, samples: RecordArray, layout: SectorLayout, block_length_m: float, areas: Areas
    ) -> None:
        samples = samples.compress(np.isin(samples["intersection"], layout.intersection_ids))
        samples["heading_rad"] = np.unwrap(samples["heading_rad"])
        starts = _find_track_starts(samples, areas)
        sample_counts = np.diff(starts, append=len(samples))
        self._first_samples = samples.take(starts)
        self._start_s = samples["time_s"][starts]
        self._end_s = samples["time_s"][starts + sample_counts - 1]
        # The tracks lie end to end on one time axis, so one np.interp call serves them all.
        self._axis_offsets_s = np.cumsum(self._end_s - self._start_s + 1) - self._end_s
        self._axis_s = samples["time_s"] + np.repeat(self._axis_offsets_s, sample_counts)
        self._values = {name: samples[name].copy() for name in _INTERPOLATED_FIELDS}
        rows = np.searchsorted(layout.intersection_ids, self._first_samples["intersection"])
        self._centres_m = layout.intersection_xy_m[rows]
        # Further out, an object would enter the truth of a neighbour on the simulated grid.
        self._max_range_m = max(RECORDED_RADIUS_M, block_length_m - RECORDED_RADIUS_M)
        self._step = 0

    def advance_step(self) -> RecordArray:
        """Return the next frame's OBJECT_DTYPE rows in sector coordinates, sorted by id."""
        self._step += 1
        return self.interpolate_objects((self._step - 1) / FRAMES_PER_SECOND)

    def interpolate_objects(self, time_s: float) -> RecordArray:
        """Return the objects of advance_step for any time."""
        clipped_s = np.clip(time_s, self._start_s, self._end_s)
        tracks = np.flatnonzero(np.abs(clipped_s - time_s) < _TIME_TOLERANCE_S)
        objects: RecordArray = np.empty(len(tracks), OBJECT_DTYPE)
        if len(tracks) == 0:
            return objects
        objects["id"], objects["object_class"] = tracks, self._first_samples["class"][tracks]
        objects["height_m"] = CLASS_HEIGHTS_M[objects["object_class"]]
        for name in _INTERPOLATED_FIELDS:
            objects[name] = self._interpolate_field(name, tracks, clipped_s[tracks])
        objects["heading_rad"] = (objects["heading_rad"] + math.pi) % math.tau - math.pi
        objects["velocity_x_m_s"] = self._estimate_velocity("x_m", tracks, time_s)
        objects["velocity_y_m_s"] = self._estimate_velocity("y_m", tracks, time_s)
        objects = objects.compress(np.hypot(objects["x_m"], objects["y_m"]) < self._max_range_m)
        objects["x_m"] += self._centres_m[objects["id"], 0]
        objects["y_m"] += self._centres_m[objects["id"], 1]
        return self._remove_duplicates(objects)

    def _interpolate_field(
        self, name: str, tracks: NDArray[np.int64], times_s: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        axis_s = times_s + self._axis_offsets_s[tracks]
        return np.asarray(np.interp(axis_s, self._axis_s, self._values[name]))

    def _estimate_velocity(
        self, name: str, tracks: NDArray[np.int64], time_s: float
    ) -> NDArray[np.float64]:
        first_s, last_s = (
            np.clip(time_s + offset_s, self._start_s[tracks], self._end_s[tracks])
            for offset_s in (-_VELOCITY_HALF_WINDOW_S, _VELOCITY_HALF_WINDOW_S)
        )
        times_s = np.linspace(first_s, last_s, _VELOCITY_INTERVAL_COUNT + 1)
        displacements_m = np.diff(self._interpolate_field(name, tracks, times_s), axis=0)
        interval_s = np.maximum(times_s[1] - times_s[0], _TIME_TOLERANCE_S)
        return np.asarray(np.median(displacements_m, axis=0) / interval_s)

    def _remove_duplicates(self, objects: RecordArray) -> RecordArray:
        """Keep one copy of an object that two adjacent intersections list under the same id."""
        tree = KDTree(np.column_stack((objects["x_m"], objects["y_m"])))
        first, second = tree.query_pairs(_DUPLICATE_DISTANCE_M, output_type="ndarray").T
        file_ids = self._first_samples["id"][objects["id"]]
        return np.delete(objects, second[file_ids[first] == file_ids[second]])
