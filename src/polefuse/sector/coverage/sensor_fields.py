"""The ground that each pole's current sensors face, by their declarations and by traffic."""

from collections.abc import Mapping
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import SCORED_RADIUS_M
from polefuse.sector.coverage.declarations import (
    SensorSet,
    find_faced_cells,
    find_faced_distant_cells,
)
from polefuse.sector.coverage.distant import CELL_COUNTS, create_distant_maps, find_unreached_cells
from polefuse.sector.coverage.grid import MAP_SHAPE, Masks
from polefuse.wire.field_of_view import Declaration

UNKNOWN_KEY: Final = -1  # of a SensorSet
# A pole faces other ground once a change of its pose moves a point at SCORED_RADIUS_M this far.
_MAX_DISPLACEMENT_M: Final = 0.5


def _find_moved_poles(
    errors: NDArray[np.float64], others: NDArray[np.float64]
) -> NDArray[np.bool_]:
    """Compare two arrays [pole, 3] of x_m, y_m and heading_rad."""
    x_m, y_m, turn_rad = (errors - others).T
    displacements_m = np.hypot(x_m, y_m) + SCORED_RADIUS_M * abs(np.exp(1j * turn_rad) - 1)
    return np.asarray(displacements_m > _MAX_DISPLACEMENT_M)


class SensorFields:
    """A pole stops being a witness of any cell when its sensors or its pose change.

    Attributes:
        poses: [pole, 4]: its ID, and its surveyed x_m and y_m from the centre and heading_rad.
        first_poles, pole_counts: [intersection], the range of its poles' rows.
        pole_bits: [pole], within its intersection's masks.
        keys, pose_errors: [pole] and [pole, 3], for which the masks are valid.
        witness_masks: [intersection, cell]; see grid.py.
        faced_masks: [intersection, *MAP_SHAPE], the poles that declare each cell.
        declared_masks: [intersection], the poles whose sensors have all declared their fields.
        is_changed: [intersection], set by every change of the masks except learning.
    """

    def __init__(self, layout: SectorLayout) -> None:
        self._rows = rows = layout.pole_intersection_rows
        self.pole_counts = np.bincount(rows, minlength=layout.intersection_count)
        self.first_poles = self.pole_counts.cumsum() - self.pole_counts
        self.pole_bits = 1 << np.arange(layout.pole_count) - self.first_poles[rows]
        offsets_xy_m = layout.pole_xy_m - layout.intersection_xy_m[rows]
        self.poses = np.column_stack([layout.pole_ids, offsets_xy_m, layout.pole_heading_rad])
        self.keys = np.full(layout.pole_count, UNKNOWN_KEY)
        self.pose_errors = np.zeros((layout.pole_count, 3))
        count = layout.intersection_count
        self.witness_masks = np.zeros((count, CELL_COUNTS[bool(layout.ranges)]), np.uint8)
        self.faced_masks = np.zeros((count, *MAP_SHAPE), np.uint8)
        self.distant_maps = create_distant_maps(layout)
        self.declared_masks = np.zeros(count, np.int64)
        self.is_changed = np.zeros(count, np.bool_)
        self._pole_ids: list[int] = layout.pole_ids.tolist()
        self._declarations = [Declaration()] * layout.pole_count
        # The newest arguments of the setters.
        self._sensor_sets: Mapping[int, SensorSet] = {}
        self._newest_errors: NDArray[np.float64] | None = None
        self._limits_m = np.full(layout.pole_count, np.inf)

    def set_sensors(self, sensor_sets: Mapping[int, SensorSet]) -> None:
        """Follow sensor_sets, which are by pole ID and must not be modified later."""
        previous, self._sensor_sets = self._sensor_sets, sensor_sets
        if sensor_sets is previous or sensor_sets == previous:
            return
        for pole, pole_id in enumerate(self._pole_ids):
            if (item := sensor_sets.get(pole_id)) is None or item == previous.get(pole_id):
                continue
            if self.keys[pole] not in (item.key, UNKNOWN_KEY):
                self._remove_witness(pole)
            self.keys[pole] = item.key
            if item.declaration != self._declarations[pole]:
                self._declarations[pole] = item.declaration
                self._apply_declaration(pole)

    def set_pose_errors(self, errors: NDArray[np.float64]) -> None:
        """Add errors [pole, 3] to the surveyed poses. The array must not be modified later."""
        if errors is not self._newest_errors:
            self._move_poles(np.arange(len(errors)), errors)
            self._newest_errors = errors

    def set_range_limits(self, limits_m: NDArray[np.float64]) -> None:
        """Let no pole cover distant cells beyond limits_m [pole], which must not be modified."""
        previous_m, self._limits_m = self._limits_m, limits_m
        if limits_m is previous_m or not len(self.distant_maps):
            return
        for pole in np.flatnonzero(limits_m != previous_m):
            row, bit = self._rows[pole], np.uint8(self.pole_bits[pole])
            is_unreached = find_unreached_cells(complex(*self.poses[pole, 1:3]), limits_m[pole])
            masks = self.distant_maps["unreached_masks"][row]
            masks[:], self.is_changed[row] = masks & ~bit | is_unreached * bit, True

    def adopt_poles(
        self, poles: NDArray[np.int64], other: "SensorFields", other_poles: NDArray[np.int64]
    ) -> None:
        """Give poles, which have no witnesses yet, the keys and pose_errors of other_poles."""
        self._move_poles(poles, other.pose_errors[other_poles])
        self.keys[poles] = other.keys[other_poles]

    def merge_witnesses(
        self,
        row: int,
        witness_masks: Masks,
        keys: NDArray[np.int64],
        pose_errors: NDArray[np.float64],
        is_newer: bool,
    ) -> bool:
        """Add another map's witnesses for row, where its keys and pose_errors by pole still apply.

        If is_newer, adopt pose_errors first. Return whether this map has further witnesses.
        """
        poles = np.flatnonzero(self._rows == row)
        if is_newer:
            self._move_poles(poles, pose_errors)
        self.keys[poles] = np.where(self.keys[poles] == UNKNOWN_KEY, keys, self.keys[poles])
        is_valid = ~_find_moved_poles(self.pose_errors[poles], pose_errors)
        valid_mask = np.uint8(self.pole_bits[poles[is_valid & (self.keys[poles] == keys)]].sum())
        own = self.witness_masks[row, : len(witness_masks)]  # One side may have no distant cells.
        others = witness_masks[: len(own)]
        own |= others & valid_mask
        return bool(((own ^ others) & valid_mask).any())

    def _move_poles(self, poles: NDArray[np.int64], errors: NDArray[np.float64]) -> None:
        is_moved = _find_moved_poles(self.pose_errors[poles], errors)
        for pole, error in zip(poles[is_moved].tolist(), errors[is_moved], strict=True):
            self.pose_errors[pole], self._newest_errors = error, None
            self._remove_witness(pole)
            self._apply_declaration(pole)

    def _remove_witness(self, pole: int) -> None:
        self.witness_masks[self._rows[pole]] &= ~np.uint8(self.pole_bits[pole])
        self.is_changed[self._rows[pole]] = True

    def _apply_declaration(self, pole: int) -> None:
        row, bit = self._rows[pole], np.uint8(self.pole_bits[pole])
        declaration = self._declarations[pole]
        pose = (self.poses[pole, 1:] + self.pose_errors[pole]).tolist()
        masks = self.faced_masks[row]
        masks[:] = masks & ~bit | find_faced_cells(declaration, *pose) * bit
        if len(self.distant_maps) and self.distant_maps[row]["is_extended"]:
            masks = self.distant_maps["faced_masks"][row]
            masks[:] = masks & ~bit | find_faced_distant_cells(declaration, *pose) * bit
        self.declared_masks[row] = self.declared_masks[row] & ~bit | declaration.is_complete * bit
        self.is_changed[row] = True
