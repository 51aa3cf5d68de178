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
from polefuse.results.tables import AreaTable, ImpairmentTable, ObjectTable
from polefuse.sector.coverage.distant import (
    CELL_COUNTS,
    NEAR_CELL_COUNT,
    add_distant_area,
)
from polefuse.sector.coverage.excluded_sightings import locate_tokens, mark_missing_users
from polefuse.sector.coverage.grid import (
    MAP_SHAPE,
    MAX_RECTANGLE_COUNT,
    Cells,
    Masks,
    PoleMasks,
    count_observations,
    find_unobserved_area,
)
from polefuse.sector.coverage.impairments import NOT_IMPAIRED, Reasons
from polefuse.sector.coverage.learning import create_trails, observe_frame
from polefuse.sector.coverage.sensor_fields import SensorFields

# While the same poles work, an area follows its map at these periods. Without a fault it can only
# shrink, so a delay is safe.
_FAULT_REFRESH_FRAMES, _REFRESH_FRAMES = 10, 30
# A map is valid for poses that differ by less than this from those under which it was learned.
_POSE_TOLERANCES: Final = (0.5, 0.25, 0.25, 0.01)  # pole ID, x_m, y_m, heading_rad
_DOUBTFUL: Final = int(ImpairmentReason.DOUBTFUL)

_AREA: Final = np.dtype(
    [
        ("frame", "i8"),
        ("working_mask", "i8"),
        ("count", "i8"),
        ("is_usual", "i8"),  # the impaired poles are known to add nothing to the rectangles
        ("rectangles", "i2", (MAX_RECTANGLE_COUNT, 5)),
    ]
)


class MapSnapshot(msgspec.Struct, frozen=True, array_like=True):
    """The map of one intersection."""

    intersection: int
    poses: list[list[float]]  # by mask bit: pole ID, x_m and y_m from the centre, heading_rad
    cells: bytes  # compressed
    # By mask bit, and compressed by cell. See SensorFields.
    keys: list[int]
    pose_errors: list[tuple[float, float, float]]
    witness_masks: bytes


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
def _find_rectangles(
    inputs: tuple[Cells, Masks, Masks, Records, int, NDArray[np.bool_]],
    sets: PoleMasks,
    rectangles: NDArray[np.int16],
) -> int:
    """Write the unobserved area of one intersection to rectangles, and return their number."""
    maps, witness_masks, faced_masks, distant_maps, row, is_withdrawn = inputs
    cells = maps[row, :NEAR_CELL_COUNT].reshape(MAP_SHAPE)
    witnesses = witness_masks[row, :NEAR_CELL_COUNT].reshape(MAP_SHAPE)
    count = find_unobserved_area(cells, witnesses, faced_masks[row], is_withdrawn, sets, rectangles)
    if not len(distant_maps):
        return count
    return add_distant_area(
        maps[row], witness_masks[row], distant_maps[row], sets, rectangles, count
    )


@kernel
def _build_tables(
    maps: Cells,
    fields: tuple[Masks, Masks, Records, NDArray[np.int64], NDArray[np.bool_]],
    expiry_frames: NDArray[np.int64],
    areas: Records,
    frame: int,
    poles: tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64], Reasons],
    is_departed: NDArray[np.bool_],
    is_incomplete: NDArray[np.bool_],
    impaired_masks: NDArray[np.int64],
) -> tuple[ImpairmentTable, AreaTable]:
    """Update impaired_masks and areas. poles holds IDs, intersection rows, bits and reasons.

    fields holds arrays of SensorFields.
    """
    witness_masks, faced_masks, distant_maps, declared_masks, is_changed = fields
    pole_ids, rows, pole_bits, reasons = poles
    pole_offsets, offsets = np.zeros(len(maps) + 1, np.int64), np.zeros(len(maps) + 1, np.int64)
    listed_poles, working_masks = np.empty(len(rows), np.int64), np.zeros(len(maps), np.int64)
    impaired_masks[:] = 0
    for pole, row in enumerate(rows):
        masks = working_masks if reasons[pole] == NOT_IMPAIRED else impaired_masks
        masks[row] |= pole_bits[pole] * (not is_departed[pole])
    for row, area in enumerate(areas):
        pole_offsets[row + 1], offsets[row + 1] = pole_offsets[row], offsets[row]
        has_doubtful_pole = False
        for pole in range(len(rows) if impaired_masks[row] else 0):
            if rows[pole] == row and reasons[pole] != NOT_IMPAIRED:
                listed_poles[pole_offsets[row + 1]] = pole
                pole_offsets[row + 1] += 1
                has_doubtful_pole |= reasons[pole] == _DOUBTFUL
        working_mask = working_masks[row]
        if working_mask and not is_incomplete[row]:
            period = _FAULT_REFRESH_FRAMES if impaired_masks[row] else _REFRESH_FRAMES
            is_stale = (frame + row) // period != (area["frame"] + row) // period
            if is_stale or is_changed[row] or area["working_mask"] != working_mask:
                impaired_mask, rectangles = impaired_masks[row], area["rectangles"]
                is_withdrawn = np.zeros(MAP_SHAPE, np.bool_)
                inputs = maps, witness_masks, faced_masks, distant_maps, row, is_withdrawn
                all_mask, usual = working_mask | impaired_mask, rectangles[:0].copy()
                # Declarations show what would be unobserved without the fault.
                is_usual_known = impaired_mask > 0 and all_mask & ~declared_masks[row] == 0
                if is_usual_known:
                    count = _find_rectangles(inputs, PoleMasks(all_mask, 0, 0), rectangles)
                    usual = rectangles[:count].copy()
                if impaired_mask:
                    is_withdrawn[:] = (expiry_frames[row] > frame).reshape(MAP_SHAPE)
                sets = PoleMasks(working_mask, working_mask & ~declared_masks[row], impaired_mask)
                count = _find_rectangles(inputs, sets, rectangles)
                area["is_usual"] = np.array_equal(usual, rectangles[:count])
                area["count"], is_changed[row] = count, False
                area["frame"], area["working_mask"] = frame, working_mask
            offsets[row + 1] += area["count"]
        has_gap = offsets[row + 1] > offsets[row] and (has_doubtful_pole or not area["is_usual"])
        has_gap &= impaired_masks[row] > 0
        is_incomplete[row] |= has_gap or working_mask == 0
    table = AreaTable(
        offsets, np.empty((offsets[-1], 4), np.int16), np.empty(offsets[-1], np.uint8)
    )
    for row, area in enumerate(areas):
        is_provisional = not impaired_masks[row] and working_masks[row] & ~declared_masks[row] != 0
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
        self.fields = SensorFields(layout)
        self._rows = {key: row for row, key in enumerate(layout.intersection_ids.tolist())}
        self._cells = np.zeros(self.fields.witness_masks.shape, np.uint64)
        self._trails = create_trails(layout.intersection_count, rows, self.fields.pole_bits)
        self._expiry_frames = np.zeros((layout.intersection_count, NEAR_CELL_COUNT), np.int64)
        self._areas = np.zeros(layout.intersection_count, _AREA)
        self._impaired_masks = np.zeros(layout.intersection_count, np.int64)
        self._row_cycle = itertools.cycle(range(layout.intersection_count))
        # By intersection ID. The owner may change its layout before a standby does.
        self._other_snapshots: dict[int, MapSnapshot] = {}

    def withdraw_claims(
        self,
        batch: FrameBatch,
        object_log_odds: float,
        proposals: tuple[NDArray[np.float64], NDArray[np.bool_]],
        objects: ObjectTable,
    ) -> None:
        """Leave unobserved what objects lacks of the rejected poles' tokens. See locate_tokens."""
        poles, positions_m, is_pedestrian = locate_tokens(
            batch, object_log_odds, self.fields.poses, *proposals
        )
        rows, is_changed = self._layout.pole_intersection_rows[poles], self.fields.is_changed
        mark_missing_users(
            self._expiry_frames, is_changed, batch.frame, objects, rows, positions_m, is_pedestrian
        )

    def build_tables(
        self,
        frame: int,
        reasons: Reasons,
        is_departed: NDArray[np.bool_],
        is_incomplete: NDArray[np.bool_],
    ) -> tuple[ImpairmentTable, AreaTable]:
        """Return the impaired poles and unobserved areas, and set is_incomplete for those poles.

        A pole leaves it unset if the others cover its ground. One that is_departed covers nothing.
        An intersection that is_incomplete already has no rectangles: objects may lack anywhere.
        """
        layout, fields = self._layout, self.fields
        poles = layout.pole_ids, layout.pole_intersection_rows, fields.pole_bits, reasons
        return _build_tables(
            self._cells,
            (
                fields.witness_masks,
                fields.faced_masks,
                fields.distant_maps,
                fields.declared_masks,
                fields.is_changed,
            ),
            self._expiry_frames,
            self._areas,
            frame,
            poles,
            is_departed,
            is_incomplete,
            self._impaired_masks,
        )

    def list_working_arrays(self) -> list[NDArray[Any]]:
        """Return the large arrays that the first frames write."""
        return [self._cells, self.fields.witness_masks, self._trails.records, self._areas]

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
            tuple(self._trails),
            self._cells,
            self.fields.witness_masks,
            batch.frame,
            tuple(fused.objects),
            (batch.pole_rows, batch.token_indices, fused.token_slots),
            slot_object_ids,
            coverage.is_token_alive,
            self._impaired_masks,
            reasons,
        )

    def take_snapshot(self, row: int) -> MapSnapshot:
        """Return the map of the intersection at row."""
        fields, is_member = self.fields, self._layout.pole_intersection_rows == row
        return MapSnapshot(
            int(self._layout.intersection_ids[row]),
            self._get_poses(row).tolist(),
            zlib.compress(self._cells[row].data, 1),
            fields.keys[is_member].tolist(),
            fields.pose_errors[is_member].tolist(),
            zlib.compress(fields.witness_masks[row].data, 1),
        )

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
        witness_masks = np.frombuffer(zlib.decompress(snapshot.witness_masks), np.uint8)
        keys, pose_errors = np.array(snapshot.keys), np.array(snapshot.pose_errors)
        has_more = self.fields.merge_witnesses(row, witness_masks, keys, pose_errors, is_newer)
        has_more |= _merge_cells(self._cells[row], cells, is_newer)
        return row if has_more else None

    def adopt_maps(self, predecessor: "CoverageMaps") -> None:
        """Fill these unused maps for the intersections with the same poles and poses as before."""
        fields, old = self.fields, predecessor.fields
        old_rows = np.array([predecessor._rows.get(key, -1) for key in self._rows])
        is_kept = (old_rows >= 0) & (fields.pole_counts == old.pole_counts[old_rows])
        poles = np.flatnonzero(is_kept[self._layout.pole_intersection_rows])
        rows = self._layout.pole_intersection_rows[poles]
        old_poles = poles - fields.first_poles[rows] + old.first_poles[old_rows[rows]]
        is_equal = np.abs(fields.poses[poles] - old.poses[old_poles]) < _POSE_TOLERANCES
        is_kept[rows[~is_equal.all(axis=1)]] = False
        fields.adopt_poles(poles[is_kept[rows]], old, old_poles[is_kept[rows]])
        count = min(self._cells.shape[1], predecessor._cells.shape[1])  # of cells that both have
        for row in np.flatnonzero(is_kept).tolist():
            self._cells[row, :count] = predecessor._cells[old_rows[row], :count]
            fields.witness_masks[row, :count] = old.witness_masks[old_rows[row], :count]
        for snapshot in predecessor._other_snapshots.values():
            if self._find_row(snapshot) is not None:
                self.merge_snapshot(snapshot, is_newer=True)

    def _find_row(self, snapshot: MapSnapshot) -> int | None:
        row = self._rows.get(snapshot.intersection)
        return row if row is not None and self._has_poses(row, np.array(snapshot.poses)) else None

    def _get_poses(self, row: int) -> NDArray[np.float64]:
        return np.asarray(self.fields.poses[self._layout.pole_intersection_rows == row])

    def _has_poses(self, row: int, poses: NDArray[np.float64]) -> bool:
        own_poses = self._get_poses(row)
        return own_poses.shape == poses.shape and bool(
            (np.abs(own_poses - poses) < _POSE_TOLERANCES).all()
        )
