"""Validates fields of view, and schedules a pole's declaration of them to each replica."""

import functools
from collections import deque
from collections.abc import Mapping, Sequence
from typing import Annotated, Final

import msgspec
import numpy as np

from polefuse.errors import InputError
from polefuse.pole.encoder import MAX_SENSORS_PER_POLE
from polefuse.wire.field_of_view import (
    FIRST_REVISION,
    MAX_COORDINATE_M,
    MAX_POLYGON_COUNT,
    MAX_VERTEX_COUNT,
    MIN_VERTEX_COUNT,
    REVISION_COUNT,
    Declaration,
    FieldOfView,
    Fragment,
    find_inner_points,
    split_declaration,
)

# Fragments use the slots that need no hello, and one slot after this many hellos in a row.
_MAX_HELLO_RUN: Final = 3
# A polygon counts as reduced if it loses more than this share, which is measured on a grid.
_MAX_LOST_SHARE, _SAMPLES_PER_AXIS = 0.02, 32
_WITHDRAWAL_FRAGMENT_COUNT: Final = 2  # of a new revision, after which the old one counts as gone
assert len(FieldOfView._fields) * MAX_SENSORS_PER_POLE <= MAX_POLYGON_COUNT

_Coordinate = Annotated[float, msgspec.Meta(ge=-MAX_COORDINATE_M, le=MAX_COORDINATE_M)]
_Polygon = Annotated[
    tuple[tuple[_Coordinate, _Coordinate], ...],
    msgspec.Meta(min_length=MIN_VERTEX_COUNT, max_length=MAX_VERTEX_COUNT),
]


class _Polygons(msgspec.Struct, forbid_unknown_fields=True):
    vehicles: _Polygon = ()
    pedestrians: _Polygon = ()


def convert_field_of_view(value: object) -> FieldOfView:
    """Return the field for one polygon, or for a mapping of polygons by kind of road user."""
    if isinstance(value, FieldOfView):
        value = {kind: polygon for kind, polygon in value._asdict().items() if len(polygon)}
    elif not isinstance(value, Mapping):
        value = dict.fromkeys(FieldOfView._fields, value)
    try:
        plain = msgspec.to_builtins(value, enc_hook=lambda array: array.tolist())
        polygons = msgspec.convert(plain, _Polygons)
    except (msgspec.ValidationError, AttributeError, TypeError) as error:
        raise InputError(f"field_of_view_m: {error}") from None
    return FieldOfView(polygons.vehicles, polygons.pedestrians)


@functools.lru_cache(_WITHDRAWAL_FRAGMENT_COUNT)
def _has_lost_ground(previous: tuple[FieldOfView, ...], current: tuple[FieldOfView, ...]) -> bool:
    """Return whether a polygon of previous has a part that those of current and its kind lack."""
    for kind, polygon_m in {item for field in previous for item in enumerate(field)}:
        if not polygon_m or polygon_m in (polygons_m := [field[kind] for field in current]):
            continue
        x_m, y_m = np.linspace(np.min(polygon_m, 0), np.max(polygon_m, 0), _SAMPLES_PER_AXIS).T
        points_m = np.add.outer(x_m, 1j * y_m).ravel()
        lost_m = points_m = points_m[find_inner_points(polygon_m, points_m)]
        for other_m in filter(None, polygons_m):
            lost_m = lost_m[~find_inner_points(other_m, lost_m)]
        if len(lost_m) > _MAX_LOST_SHARE * len(points_m):
            return True
    return False


class DeclarationSender:
    """Sends each fragment to each replica in turn, without end.

    That repairs a loss and a replica's restart without acknowledgements.
    """

    def __init__(self, pole: int) -> None:
        self._pole, self._revision, self._declaration = pole, FIRST_REVISION - 1, Declaration()
        self._removal_count = 0
        self._fragments: list[Fragment] = []
        self._sent_count = self._hello_count = 0  # of this revision; since the newest fragment
        # Of the newest fragments. The replicas share each, and drop an older revision at once.
        self._sent_fields: deque[tuple[FieldOfView, ...]] = deque(maxlen=_WITHDRAWAL_FRAGMENT_COUNT)

    def set_fields(self, fields: Sequence[FieldOfView | None], removal_count: int) -> None:
        """Declare fields, one per sensor. removal_count counts the sensors removed so far.

        A pole that has neither declared a field nor removed a sensor sends nothing.
        """
        declared = tuple(item for item in fields if item is not None)
        declaration = Declaration(declared, None not in fields)
        if removal_count != self._removal_count and not self._fragments:
            self._revision = FIRST_REVISION  # which replicas assume without a declaration
        if (declaration, removal_count) != (self._declaration, self._removal_count):
            self._declaration, self._removal_count = declaration, removal_count
            self._revision = (self._revision + 1) % REVISION_COUNT
            self._fragments = split_declaration(self._pole, self._revision, declaration)
            self._sent_count = 0

    def is_overstated(self, fields: Sequence[FieldOfView | None]) -> bool:
        """Return whether a replica may still take ground for faced that fields has given up."""
        declared = tuple(item for item in fields if item is not None)
        return any(
            item != declared and _has_lost_ground(item, declared) for item in self._sent_fields
        )

    def claim_slot(self, has_hello: bool, replica_count: int) -> tuple[int, Fragment] | None:
        """Return a replica's index and the fragment for it; None if the slot is left to hellos."""
        self._hello_count += has_hello
        if not self._fragments or (has_hello and self._hello_count <= _MAX_HELLO_RUN):
            return None
        round_count, position = divmod(self._sent_count, len(self._fragments))
        self._sent_count, self._hello_count = self._sent_count + 1, 0
        self._sent_fields.append(self._declaration.fields)
        return round_count % replica_count, self._fragments[position]
