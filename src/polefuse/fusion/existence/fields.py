"""The fields of view that poles declare. Outside them, a missing detection is no evidence."""

from collections.abc import Mapping, Sequence
from typing import Protocol

import numpy as np

from polefuse.fusion.existence.state import FIELD_CORNER_COUNT, FIELD_POLYGON_COUNT
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel

Polygon = Sequence[tuple[float, float]]  # in pole-local metres


class Declaration(Protocol):
    """What a pole has declared about its sensors."""

    @property
    def fields(self) -> Sequence[tuple[Polygon, Polygon]]:
        """The polygons for vehicles and for pedestrians, of which either may be empty."""

    @property
    def is_complete(self) -> bool:
        """Whether fields includes every sensor."""


class SensorSet(Protocol):
    """A pole's current sensors."""

    @property
    def declaration(self) -> Declaration:
        """Their fields."""


class DeclaredFields:
    """Keeps records [pole] of FIELD_DTYPE equal to the newest declarations."""

    def __init__(self, pole_ids: Sequence[int], records: RecordArray) -> None:
        self._pole_ids, self._records = pole_ids, records
        self._sensor_sets: Mapping[int, SensorSet] = {}

    def set_sensors(self, sensor_sets: Mapping[int, SensorSet]) -> None:
        """Follow sensor_sets, which are by pole ID and must not be modified later."""
        previous, self._sensor_sets = self._sensor_sets, sensor_sets
        if len(self._records) and sensor_sets is not previous and sensor_sets != previous:
            for row, pole in enumerate(self._pole_ids):
                if (item := sensor_sets.get(pole)) != previous.get(pole):
                    self._store_declaration(self._records[row], item.declaration if item else None)

    def _store_declaration(self, record: Record, declaration: Declaration | None) -> None:
        fields = declaration.fields if declaration else ()
        record["is_declared"] = bool(declaration and declaration.is_complete)
        for kind in range(2):
            polygons = [item[kind] for item in fields if item[kind]][:FIELD_POLYGON_COUNT]
            record["polygon_counts"][kind] = len(polygons)
            for index, polygon in enumerate(polygons):
                corners_m = [complex(*corner) for corner in polygon][:FIELD_CORNER_COUNT]
                corners_m += corners_m[-1:] * (FIELD_CORNER_COUNT - len(corners_m))
                record["corners_m"][kind, index] = corners_m


@internal_kernel
def is_in_field(field: Record, pole: Record, offset_m: complex, is_pedestrian: bool) -> bool:
    """Return whether a sensor of pole may face offset_m, which is in the sector's axes."""
    kind, point_m = np.int64(is_pedestrian), offset_m * complex(pole.cosine, -pole.sine)
    for index in range(field.polygon_counts[kind] * field.is_declared):
        start_m, is_inside = field.corners_m[kind, index, FIELD_CORNER_COUNT - 1] - point_m, False
        for corner in range(FIELD_CORNER_COUNT):
            end_m = field.corners_m[kind, index, corner] - point_m
            is_spanning = (start_m.imag > 0) != (end_m.imag > 0)
            is_inside ^= is_spanning & (
                ((start_m.conjugate() * end_m).imag > 0) == (end_m.imag > 0)
            )
            start_m = end_m
        if is_inside:
            return True
    return not field.is_declared
