"""Validates fields of view, and schedules a pole's declaration of them to each replica."""

import functools
from collections.abc import Mapping, Sequence
from typing import Annotated, Final

import msgspec
import numpy as np

from polefuse.constants import FRAMES_PER_SECOND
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
# A revision counts as gone once this many fragments of later ones have been sent to live replicas,
# and the replicas have had _SHARING_FRAMES for their exchange, which runs every 3 s.
_WITHDRAWAL_FRAGMENT_COUNT, _SHARING_FRAMES = 2, 7 * FRAMES_PER_SECOND // 2
_MAX_WITHDRAWAL_COUNT: Final = 8
_OUTAGE_HELLO_COUNT: Final = 2  # unanswered in a row; a single one may have gone to a dead node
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


@functools.lru_cache(_MAX_WITHDRAWAL_COUNT)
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

    That repairs a loss and a replica's restart without acknowledgements. The first round of a
    revision goes to the receivers of the uploads, since another replica may be down.
    """

    def __init__(self, pole: int) -> None:
        self._pole, self._revision, self._declaration = pole, FIRST_REVISION - 1, Declaration()
        self._removal_count = 0
        self._fragments: list[Fragment] = []
        self._sent_count = self._hello_count = 0  # of this revision; since the newest fragment
        # By the fields that a replica may hold: the frames of later fragments to live replicas.
        self._withdrawal_frames: dict[tuple[FieldOfView, ...], list[int]] = {}
        self._answered_frame = self._unanswered_count = 0  # of hellos

    def record_hello(self) -> None:
        """Record that a hello was sent."""
        self._unanswered_count += 1

    def record_reply(self, hello_frame: int) -> None:
        """Record the reply to the hello of hello_frame. An outage before it voids the fragments."""
        if self._unanswered_count > _OUTAGE_HELLO_COUNT:
            for frames in self._withdrawal_frames.values():
                frames.clear()
        self._answered_frame, self._unanswered_count = hello_frame, 0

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

    def is_overstated(self, fields: Sequence[FieldOfView | None], frame: int) -> bool:
        """Return whether a replica may still take ground for faced that fields has given up."""
        declared = tuple(item for item in fields if item is not None)
        return any(
            item != declared
            and not self._is_withdrawn(frames, frame)
            and _has_lost_ground(item, declared)
            for item, frames in self._withdrawal_frames.items()
        )

    def claim_slot(
        self, frame: int, has_hello: bool, nodes: Sequence[int], receivers: Sequence[int]
    ) -> tuple[int, Fragment] | None:
        """Return a node and the fragment for it; None if the slot of frame is left to hellos.

        nodes has all replicas, and receivers those that a recent grant has named, if any.
        """
        self._hello_count += has_hello
        if not self._fragments or (has_hello and self._hello_count <= _MAX_HELLO_RUN):
            return None
        round_count, position = divmod(self._sent_count, len(self._fragments))
        self._sent_count, self._hello_count = self._sent_count + 1, 0
        fields = self._declaration.fields
        others = [
            (item, frames)
            for item, frames in self._withdrawal_frames.items()
            if item != fields and not self._is_withdrawn(frames, frame)
        ][: _MAX_WITHDRAWAL_COUNT - 1]
        self._withdrawal_frames = {**dict(others), fields: []}
        pending = [frames for _, frames in others if len(frames) < _WITHDRAWAL_FRAGMENT_COUNT]
        if not (receivers and (pending or round_count == 0)):
            return nodes[round_count % len(nodes)], self._fragments[position]
        # The second fragment takes another path, in case the first receiver is unreachable.
        node = receivers[max(map(len, pending), default=0) % len(receivers)]
        for frames in pending:
            frames.append(frame)
        return node, self._fragments[position]

    def _is_withdrawn(self, fragment_frames: list[int], frame: int) -> bool:
        """A reply after the last of fragment_frames rules out that an outage still lasts."""
        if len(fragment_frames) < _WITHDRAWAL_FRAGMENT_COUNT:
            return False
        last_frame = fragment_frames[-1]
        is_answered = not self._answered_frame <= last_frame <= frame  # The clock may step back.
        return is_answered and abs(frame - last_frame) >= _SHARING_FRAMES
