"""A sector's coverage maps: their unobserved areas, and their transfer to other replicas."""

import itertools
import zlib
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.fusion.interface import Coverage, FusedFrame
from polefuse.jit import kernel
from polefuse.planner.observations import FrameBatch
from polefuse.planner.value import Records
from polefuse.results.coverage import ImpairmentReason
from polefuse.results.tables import AreaTable, ImpairmentTable
from polefuse.sector.coverage.grid import (
    MAP_SHAPE,
    MAX_RECTANGLE_COUNT,
    Cells,
    count_observations,
    extract_rectangles,
    mark_unobserved_cells,
)
from polefuse.sector.coverage.impairments import NOT_IMPAIRED, Reasons
from polefuse.sector.coverage.learning import create_trails, observe_frame

# While the same poles are impaired, an area follows its map at this period.
_REFRESH_FRAMES: Final = 10
# A map is valid for poses that differ by less than this from those under which it was learned.
_POSE_TOLERANCES: Final = (0.5, 0.25, 0.25, 0.01)  # pole ID, x_m, y_m, heading_rad
_EXCLUDED, _DOUBTFUL = int(ImpairmentReason.EXCLUDED), int(ImpairmentReason.DOUBTFUL)

_AREA: Final = np.dtype(
    [
        ("frame", "i8"),
        ("working_mask", "i8"),
        ("count", "i8"),
        ("rectangles", "i2", (MAX_RECTANGLE_COUNT, 5)),
    ]
)


class MapSnapshot(msgspec.Struct, frozen=True, array_like=True):
    """The map of one intersection."""

    intersection: int
    poses: list[list[float]]  # by mask bit: pole ID, x_m and y_m from the centre, heading_rad
    cells: bytes  # compressed


@kernel
def _merge_cells(cells: Cells, others: Cells, is_newer: bool) -> bool:
    """Take each of others that has more observations, or as many if is_newer.

    Return whether one of cells has more.
    """
    has_more = False
    for index in range(len(cells)):
        excess = count_observations(others[index], 0xFF) - count_observations(cells[index], 0xFF)
        if excess + is_newer > 0:
            cells[index] = others[index]
        has_more |= excess < 0
    return has_more


@kernel
def _build_tables(
    maps: Cells,
    areas: Records,
    frame: int,
    poles: tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64], Reasons],
    is_incomplete: NDArray[np.bool_],
    impaired_masks: NDArray[np.int64],
) -> tuple[ImpairmentTable, AreaTable]:
    """Update impaired_masks and areas. poles holds IDs, intersection rows, bits and reasons."""
    pole_ids, rows, pole_bits, reasons = poles
    pole_offsets, offsets = np.zeros(len(maps) + 1, np.int64), np.zeros(len(maps) + 1, np.int64)
    listed_poles, working_masks = np.empty(len(rows), np.int64), np.zeros(len(maps), np.int64)
    impaired_masks[:] = 0
    for pole, row in enumerate(rows):
        masks = working_masks if reasons[pole] == NOT_IMPAIRED else impaired_masks
        masks[row] |= pole_bits[pole]
    for row, area in enumerate(areas):
        pole_offsets[row + 1], offsets[row + 1] = pole_offsets[row], offsets[row]
        for pole in range(len(rows) if impaired_masks[row] else 0):
            if rows[pole] == row and reasons[pole] != NOT_IMPAIRED:
                listed_poles[pole_offsets[row + 1]] = pole
                pole_offsets[row + 1] += 1
        if impaired_masks[row] and working_masks[row] and not is_incomplete[row]:
            is_stale = (frame + row) // _REFRESH_FRAMES != (area["frame"] + row) // _REFRESH_FRAMES
            if is_stale or area["working_mask"] != working_masks[row]:
                side_count = MAP_SHAPE[1]
                counts = np.zeros((2, 2, side_count + 2, side_count + 2), np.int16)
                user_masks = np.empty((side_count, side_count), np.uint8)
                mark_unobserved_cells(maps[row], working_masks[row], counts, user_masks)
                area["count"] = extract_rectangles(user_masks, area["rectangles"])
                area["frame"], area["working_mask"] = frame, working_masks[row]
            offsets[row + 1] += area["count"]
        is_incomplete[row] |= impaired_masks[row] > 0
    table = AreaTable(
        offsets, np.empty((offsets[-1], 4), np.int16), np.empty(offsets[-1], np.uint8)
    )
    for row, area in enumerate(areas):
        for index in range(offsets[row], offsets[row + 1]):
            rectangle = area["rectangles"][index - offsets[row]]
            table.user_masks[index] = rectangle[4]
            for edge in range(4):
                table.rectangles_m[index, edge] = rectangle[edge]
    count = pole_offsets[-1]
    impairments = ImpairmentTable(
        pole_offsets, np.empty(count, np.int64), np.empty(count, np.uint8)
    )
    for index, pole in enumerate(listed_poles[:count]):
        impairments.pole_ids[index], impairments.reasons[index] = pole_ids[pole], reasons[pole]
    return impairments, table


class CoverageMaps:
    """What the poles of each intersection have been seen to observe."""

    def __init__(self, layout: SectorLayout) -> None:
        self._layout, rows = layout, layout.pole_intersection_rows
        ranks = np.array([(rows[:pole] == row).sum() for pole, row in enumerate(rows)], np.int64)
        self._pole_bits = 1 << ranks
        offsets_xy_m = layout.pole_xy_m - layout.intersection_xy_m[rows]
        self._poses = np.column_stack([layout.pole_ids, offsets_xy_m, layout.pole_heading_rad])
        self._rows = {key: row for row, key in enumerate(layout.intersection_ids.tolist())}
        self._maps = np.zeros((layout.intersection_count, *MAP_SHAPE), np.uint64)
        self._cells = self._maps.reshape(layout.intersection_count, np.prod(MAP_SHAPE))
        self._trails = create_trails(layout.intersection_count, rows, self._pole_bits)
        self._areas = np.zeros(layout.intersection_count, _AREA)
        self._impaired_masks = np.zeros(layout.intersection_count, np.int64)
        self._row_cycle = itertools.cycle(range(layout.intersection_count))
        # By intersection ID. A standby keeps its layout until it proposes a frame of a newer one.
        self._other_snapshots: dict[int, MapSnapshot] = {}

    def build_tables(
        self, frame: int, reasons: Reasons, is_incomplete: NDArray[np.bool_]
    ) -> tuple[ImpairmentTable, AreaTable]:
        """Return the impaired poles and unobserved areas, and set is_incomplete for those poles.

        An intersection that is_incomplete already has no rectangles: objects may lack anywhere.
        """
        layout = self._layout
        poles = layout.pole_ids, layout.pole_intersection_rows, self._pole_bits, reasons
        return _build_tables(
            self._maps, self._areas, frame, poles, is_incomplete, self._impaired_masks
        )

    def observe_frame(
        self,
        batch: FrameBatch,
        coverage: Coverage,
        fused: FusedFrame,
        slot_object_ids: NDArray[np.uint32],
        reasons: Reasons,
    ) -> None:
        """Learn from a frame, after its build_tables."""
        observe_frame(
            self._trails,
            self._cells,
            batch.frame,
            fused.objects,
            (batch.pole_rows, batch.token_indices, fused.token_slots),
            slot_object_ids,
            coverage,
            self._impaired_masks,
            (reasons != _EXCLUDED) & (reasons != _DOUBTFUL),
        )

    def take_snapshot(self, row: int) -> MapSnapshot:
        """Return the map of the intersection at row."""
        key, cells = self._layout.intersection_ids[row], zlib.compress(self._cells[row].data, 1)
        return MapSnapshot(int(key), self._get_poses(row).tolist(), cells)

    def take_next_snapshots(self, max_count: int) -> list[MapSnapshot]:
        """Return up to max_count maps, each call continuing after those of the previous one."""
        rows = itertools.islice(self._row_cycle, min(max_count, len(self._maps)))
        return list(map(self.take_snapshot, rows))

    def merge_snapshot(self, snapshot: MapSnapshot, is_newer: bool) -> int | None:
        """Add what snapshot knows, and return the row of its map if that knew more somewhere.

        is_newer says which side wins where both know as much.
        """
        if (row := self._find_row(snapshot)) is None:
            if is_newer:
                self._other_snapshots[snapshot.intersection] = snapshot
            return None
        cells = np.frombuffer(bytearray(zlib.decompress(snapshot.cells)), np.uint64)
        has_more = _merge_cells(self._cells[row], cells.reshape(self._cells[row].shape), is_newer)
        return row if has_more else None

    def adopt_maps(self, predecessor: "CoverageMaps") -> None:
        """Take the maps of the intersections that have the same poles and poses as before."""
        for key, old_row in predecessor._rows.items():
            row = self._rows.get(key)
            if row is not None and self._has_poses(row, predecessor._get_poses(old_row)):
                self._cells[row] = predecessor._cells[old_row]
        for snapshot in predecessor._other_snapshots.values():
            if self._find_row(snapshot) is not None:
                self.merge_snapshot(snapshot, is_newer=True)

    def _find_row(self, snapshot: MapSnapshot) -> int | None:
        row = self._rows.get(snapshot.intersection)
        return row if row is not None and self._has_poses(row, np.array(snapshot.poses)) else None

    def _get_poses(self, row: int) -> NDArray[np.float64]:
        return np.asarray(self._poses[self._layout.pole_intersection_rows == row])

    def _has_poses(self, row: int, poses: NDArray[np.float64]) -> bool:
        own_poses = self._get_poses(row)
        return own_poses.shape == poses.shape and bool(
            (np.abs(own_poses - poses) < _POSE_TOLERANCES).all()
        )
