"""A sector's coverage maps: their unobserved areas, and their transfer to other replicas."""

import itertools
import zlib
from typing import Any, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.fusion.interface import Coverage, FusedFrame
from polefuse.jit import kernel
from polefuse.planner.observations import FrameBatch
from polefuse.planner.value import Records
from polefuse.results.coverage import PROVISIONAL_BIT, ImpairmentReason
from polefuse.results.tables import AreaTable, ImpairmentTable
from polefuse.sector.coverage.declarations import find_faced_cells, find_faced_distant_cells
from polefuse.sector.coverage.distant import (
    CELL_COUNTS,
    NEAR_CELL_COUNT,
    add_distant_area,
    create_distant_maps,
)
from polefuse.sector.coverage.grid import (
    MAP_SHAPE,
    MAX_RECTANGLE_COUNT,
    Cells,
    PoleMasks,
    count_observations,
    find_unobserved_area,
)
from polefuse.sector.coverage.impairments import NOT_IMPAIRED, Reasons
from polefuse.sector.coverage.learning import create_trails, observe_frame
from polefuse.wire.field_of_view import Declaration

# While the same poles work, an area follows its map at these periods. Without a fault it can only
# shrink, so a delay is safe.
_FAULT_REFRESH_FRAMES, _REFRESH_FRAMES = 10, 30
# Each takes about 0.3 ms, and a new owner has those of all its poles to apply.
_MAX_DECLARATIONS_PER_FRAME: Final = 8
# A map is valid for poses that differ by less than this from those under which it was learned.
_POSE_TOLERANCES: Final = (0.5, 0.25, 0.25, 0.01)  # pole ID, x_m, y_m, heading_rad
_EXCLUDED, _DOUBTFUL = int(ImpairmentReason.EXCLUDED), int(ImpairmentReason.DOUBTFUL)

_AREA: Final = np.dtype(
    [
        ("frame", "i8"),
        ("working_mask", "i8"),
        ("declared_mask", "i8"),  # the poles whose sensors have all declared their fields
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
    for index in range(min(len(cells), len(others))):  # One side may have no distant cells.
        excess = count_observations(others[index], 0xFF) - count_observations(cells[index], 0xFF)
        if excess + is_newer > 0:
            cells[index] = others[index]
        has_more |= excess < 0
    return has_more


@kernel
def _build_tables(
    maps: Cells,
    faced_masks: NDArray[np.uint8],
    distant_maps: Records,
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
        working_mask = working_masks[row]
        if working_mask and not is_incomplete[row]:
            period = _FAULT_REFRESH_FRAMES if impaired_masks[row] else _REFRESH_FRAMES
            is_stale = (frame + row) // period != (area["frame"] + row) // period
            if is_stale or area["working_mask"] != working_mask:
                undeclared_mask = working_mask & ~area["declared_mask"]
                sets = PoleMasks(working_mask, undeclared_mask, impaired_masks[row])
                cells, rectangles = maps[row, :NEAR_CELL_COUNT], area["rectangles"]
                count = find_unobserved_area(
                    cells.reshape(MAP_SHAPE), faced_masks[row], sets, rectangles
                )
                if len(distant_maps):
                    count = add_distant_area(maps[row], distant_maps[row], sets, rectangles, count)
                area["count"] = count
                area["frame"], area["working_mask"] = frame, working_mask
            offsets[row + 1] += area["count"]
        has_gap = (offsets[row + 1] > offsets[row]) | (working_mask == 0)
        is_incomplete[row] |= (impaired_masks[row] > 0) & has_gap
    table = AreaTable(
        offsets, np.empty((offsets[-1], 4), np.int16), np.empty(offsets[-1], np.uint8)
    )
    for row, area in enumerate(areas):
        is_provisional = (
            not impaired_masks[row] and working_masks[row] & ~area["declared_mask"] != 0
        )
        for index in range(offsets[row], offsets[row + 1]):
            rectangle = area["rectangles"][index - offsets[row]]
            table.user_masks[index] = rectangle[4] | is_provisional * PROVISIONAL_BIT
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
    """What the poles of each intersection declare, and have been seen, to observe."""

    def __init__(self, layout: SectorLayout) -> None:
        self._layout, rows = layout, layout.pole_intersection_rows
        ranks = np.array([(rows[:pole] == row).sum() for pole, row in enumerate(rows)], np.int64)
        self._pole_bits = 1 << ranks
        offsets_xy_m = layout.pole_xy_m - layout.intersection_xy_m[rows]
        self._poses = np.column_stack([layout.pole_ids, offsets_xy_m, layout.pole_heading_rad])
        self._rows = {key: row for row, key in enumerate(layout.intersection_ids.tolist())}
        cell_count = CELL_COUNTS[bool(layout.ranges)]
        self._cells = np.zeros((layout.intersection_count, cell_count), np.uint64)
        self._distant_maps = create_distant_maps(layout)
        self._trails = create_trails(layout.intersection_count, rows, self._pole_bits)
        self._faced_masks = np.zeros((layout.intersection_count, *MAP_SHAPE), np.uint8)
        self._declarations: dict[int, Declaration] = {}  # by pole ID, as in _faced_masks
        self._areas = np.zeros(layout.intersection_count, _AREA)
        self._impaired_masks = np.zeros(layout.intersection_count, np.int64)
        self._row_cycle = itertools.cycle(range(layout.intersection_count))
        # By intersection ID. A standby keeps its layout until it proposes a frame of a newer one.
        self._other_snapshots: dict[int, MapSnapshot] = {}

    def set_declarations(self, declarations: dict[int, Declaration]) -> None:
        """Use declarations, which are by pole ID, from the next frame on."""
        if declarations == self._declarations:
            return
        change_count = 0
        for pole, pole_id in enumerate(self._layout.pole_ids.tolist()):
            if (declaration := declarations.get(pole_id)) == self._declarations.get(pole_id):
                continue
            if (change_count := change_count + 1) > _MAX_DECLARATIONS_PER_FRAME:
                return
            self._apply_declaration(pole, declaration or Declaration())
            self._declarations.pop(pole_id, None)
            self._declarations |= {pole_id: declaration} if declaration else {}
        self._declarations = dict(declarations)

    def build_tables(
        self, frame: int, reasons: Reasons, is_incomplete: NDArray[np.bool_]
    ) -> tuple[ImpairmentTable, AreaTable]:
        """Return the impaired poles and unobserved areas, and set is_incomplete for those poles.

        A pole leaves it unset if the others cover everything.
        An intersection that is_incomplete already has no rectangles: objects may lack anywhere.
        """
        layout = self._layout
        poles = layout.pole_ids, layout.pole_intersection_rows, self._pole_bits, reasons
        return _build_tables(
            self._cells,
            self._faced_masks,
            self._distant_maps,
            self._areas,
            frame,
            poles,
            is_incomplete,
            self._impaired_masks,
        )

    def list_working_arrays(self) -> list[NDArray[Any]]:
        """Return the large arrays that the first frames write."""
        return [self._cells, self._trails.records]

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
        rows = itertools.islice(self._row_cycle, min(max_count, len(self._cells)))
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
        if len(cells) not in CELL_COUNTS:
            raise ValueError(f"the map has {len(cells)} cells, expected one of {CELL_COUNTS}")
        has_more = _merge_cells(self._cells[row], cells, is_newer)
        return row if has_more else None

    def adopt_maps(self, predecessor: "CoverageMaps") -> None:
        """Take the maps of the intersections that have the same poles and poses as before."""
        for key, old_row in predecessor._rows.items():
            row = self._rows.get(key)
            if row is not None and self._has_poses(row, predecessor._get_poses(old_row)):
                _merge_cells(self._cells[row], predecessor._cells[old_row], True)
        for snapshot in predecessor._other_snapshots.values():
            if self._find_row(snapshot) is not None:
                self.merge_snapshot(snapshot, is_newer=True)

    def _apply_declaration(self, pole: int, declaration: Declaration) -> None:
        row, bit = self._layout.pole_intersection_rows[pole], np.uint8(self._pole_bits[pole])
        is_faced = find_faced_cells(declaration, *self._poses[pole, 1:])
        self._faced_masks[row] = self._faced_masks[row] & ~bit | is_faced * bit
        if len(self._distant_maps) and self._distant_maps[row]["is_extended"]:
            masks = self._distant_maps["faced_masks"][row]
            is_faced = find_faced_distant_cells(declaration, *self._poses[pole, 1:])
            masks[:] = masks & ~bit | is_faced * bit
        area = self._areas[row]
        area["declared_mask"] = area["declared_mask"] & ~bit | declaration.is_complete * bit
        area["working_mask"] = 0  # forces a refresh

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
