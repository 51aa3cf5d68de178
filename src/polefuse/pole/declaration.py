"""Validates fields of view, and schedules a pole's declaration of them to each replica."""

from collections.abc import Mapping, Sequence
from typing import Annotated, Final

import msgspec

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
    split_declaration,
)

# Fragments use the slots that need no hello, and one slot after this many hellos in a row.
_MAX_HELLO_RUN: Final = 3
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


class DeclarationSender:
    """Sends each fragment to each replica in turn, without end.

    That repairs a loss and a replica's restart without acknowledgements.
    """

    def __init__(self, pole: int) -> None:
        self._pole, self._revision, self._declaration = pole, FIRST_REVISION - 1, Declaration()
        self._removal_count = 0
        self._fragments: list[Fragment] = []
        self._sent_count = self._hello_count = 0  # of this revision; since the newest fragment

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

    def claim_slot(self, has_hello: bool, replica_count: int) -> tuple[int, Fragment] | None:
        """Return a replica's index and the fragment for it; None if the slot is left to hellos."""
        self._hello_count += has_hello
        if not self._fragments or (has_hello and self._hello_count <= _MAX_HELLO_RUN):
            return None
        round_count, position = divmod(self._sent_count, len(self._fragments))
        self._sent_count, self._hello_count = self._sent_count + 1, 0
        return round_count % replica_count, self._fragments[position]
