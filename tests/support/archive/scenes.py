"""Stored outcomes of scripted road users, and archives of them."""

import csv
import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np
import pyarrow.dataset as ds

from polefuse.archive.layout import DAY_FRAMES, create_archive
from polefuse.archive.store import Store
from polefuse.archive.writer import ShardWriter
from polefuse.config.topology import ReplicaUrl, SectorTopology
from polefuse.constants import CLASS_NAMES
from polefuse.results.row_types import ROW_DTYPES, OutcomeRows
from polefuse.results.rows import encode_rows
from polefuse.results.tables import AbstainReason
from tests.support.commands import run_command
from tests.support.sites import build_intersection

MIDNIGHT = 20_000 * DAY_FRAMES  # 2024-10-04T00:00Z
SIZES_DM = {"car": (45, 18), "bus": (120, 25), "cyclist": (18, 6), "pedestrian": (6, 6)}
SECTOR = SectorTopology(
    0, "S", 20, 0, [ReplicaUrl(0, "http://127.0.0.1:1")], tuple(map(build_intersection, range(2)))
)
# The waypoints of vehicles from the west: seconds, x and y.
THROUGH = [(0, -40, -2), (8, 40, -2)]
LEFT = [(0, -40, -2), (3.4, -6, -2), (4.4, 2, 6), (7.8, 2, 40)]
RIGHT = [(0, -40, -5), (3, -10, -5), (4, -5, -10), (7, -5, -40)]
U_TURN = [(0, -40, -2), (3.6, -4, -2), (5, -4, 3), (8.6, -40, 3)]
NORTH_CROSSING = [(0, -10, 12), (15, 10, 12)]


class Scene:
    """Two intersections that are observed and empty, except for what is added."""

    def __init__(self, first_id=0):
        self.first_id = first_id  # of the intersections in the outcomes
        self.objects, self.hazards = defaultdict(list), defaultdict(list)
        self.abstains, self.rectangles = set(), {}  # by frame and intersection
        self.impairments = {}  # likewise; [] makes a result complete despite its rectangles
        self._next_id = 1

    def add_user(self, frame, waypoints, name="car", turn_deg=0, intersection=0, breaks=()):
        """Return the new road user's ID. It is unseen in each of breaks, and then has the next."""
        times_s, x_m, y_m = np.array(waypoints, float).T
        steps = np.arange(round(10 * times_s[-1]) + 1)
        points = np.interp(steps / 10, times_s, x_m + 1j * y_m) * np.exp(
            1j * math.radians(turn_deg)
        )
        first_id, heading = self._next_id, math.radians(turn_deg)
        for step, point, velocity in zip(steps, points, 10 * np.gradient(points), strict=True):
            heading = np.angle(velocity) if abs(velocity) > 0.1 else heading
            if not any(step in item for item in breaks):
                key = first_id + sum(step >= item.stop for item in breaks)
                values = np.round(
                    100 * np.array([point.real, point.imag, velocity.real, velocity.imag, heading])
                )
                row = (key, CLASS_NAMES.index(name), 990, *values, *SIZES_DM[name])
                self.objects[frame + step, intersection].append(row)
        self._next_id += 1 + len(breaks)
        return first_id

    def add_hazard(self, frames, a_id, b_id, score=0.95, intersection=0):
        for frame in frames:
            self.hazards[frame, intersection].append((a_id, b_id, 0, 1000 * score))

    def add_step_out(self, frame, speed_m_s=10, intersection=0):
        """Add a car that brakes hard after 2 s, when it is 1 s from a pedestrian."""
        x_m = -12.55 - speed_m_s  # its centre then
        braking = [(2 + t, x_m + speed_m_s * (t - 0.4 * t * t), -2) for t in np.arange(13) / 10]
        waypoints = [(0, x_m - 2 * speed_m_s, -2), *braking, (6, *braking[-1][1:]), (12, 40, -2)]
        car = self.add_user(frame, waypoints, intersection=intersection)
        pedestrian = self.add_user(
            frame,
            [(0, -10, -2.5), (3, -10, -1.5), (8, -10, 9)],
            "pedestrian",
            intersection=intersection,
        )
        self.add_hazard(range(frame + 15, frame + 26), car, pedestrian, intersection=intersection)

    def pack_outcome(self, frame):
        def build_rows(dtype, rows):
            padded = [(*row, *[0] * (len(dtype) - len(row))) for row in rows]
            return np.array(padded, dtype)

        results, tables = np.zeros(2, ROW_DTYPES[0]), [[] for _ in ROW_DTYPES[1:]]
        for index, result in enumerate(results):
            result["intersection"], key = self.first_id + index, (frame, index)
            if key in self.abstains:
                result["abstain_reason"] = AbstainReason.NO_EVIDENCE
                continue
            objects, hazards, rectangles = (
                item.get(key, []) for item in (self.objects, self.hazards, self.rectangles)
            )
            result["object_count"], result["hazard_count"] = len(objects), len(hazards)
            result["has_coverage"], result["rectangle_count"] = 1, len(rectangles)
            impairments = self.impairments.get(key, [])
            result["impairment_count"] = len(impairments)
            result["incomplete_flag"] = bool(self.impairments.get(key, rectangles))
            parts = objects, hazards, impairments, rectangles
            for table, rows in zip((0, 1, 4, 5), parts, strict=True):
                tables[table] += rows
        return encode_rows(OutcomeRows("ab", 0, results, *map(build_rows, ROW_DTYPES[1:], tables)))

    def list_outcomes(self, frames):
        busy = {key[0] for item in (self.objects, self.abstains, self.rectangles) for key in item}
        empty = self.pack_outcome(-1)
        return [(frame, self.pack_outcome(frame) if frame in busy else empty) for frame in frames]


class Archive(NamedTuple):
    location: str

    def open_writer(self, first_frame, sector=SECTOR, map_content=b"", store=None, **options):
        store = store or Store(self.location)
        create_archive(store, "Test", 1)
        writer = ShardWriter(store, sector, **options)
        writer.update_shard(sector, 1, map_content)
        writer.resume_archive(first_frame)
        return writer

    def write_period(self, read_events, frames, **options):
        """Archive whole minutes until frames.stop, as a running archiver does."""
        writer = self.open_writer(frames.start, **options)
        while (missing := writer.get_missing_frames()).stop and writer.next_frame < frames.stop:
            writer.write_minute(missing, read_events(missing))
        return writer

    def read_rows(self, table):
        return ds.dataset(f"{self.location}/{table}").to_table().to_pylist()

    def run_query(self, command, *options):
        options = (
            options
            if any("--time-zone" in item for item in options)
            else (*options, "--time-zone=UTC")
        )
        completed = run_command(command, self.location, *options)
        assert (completed.returncode, completed.stderr) == (0, "")
        return list(csv.DictReader(completed.stdout.splitlines(keepends=True)))

    def get_error(self, command, *options):
        completed = run_command(command, self.location, *options)
        assert completed.returncode == 2
        assert completed.stderr.count("\n") == 1
        return completed.stderr


def build_busy_scene(first_frame, minute_count):
    """Return a scene with a left turn every 17 s, and a near miss every 131 s."""
    scene = Scene()
    for frame in range(first_frame, first_frame + 600 * minute_count - 100, 170):
        scene.add_user(frame, LEFT)
    for frame in range(first_frame + 50, first_frame + 600 * minute_count - 200, 1310):
        scene.add_step_out(frame, intersection=1)
    return scene


def read_files(directory):
    paths = (
        path for path in directory.rglob("*") if path.is_file() and ".staging" not in path.parts
    )
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}
