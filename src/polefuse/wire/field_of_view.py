"""A pole's declaration of what its sensors face, and the datagrams that carry it.

A declaration is sent in fragments, each in place of a hello and no larger than one. A fragment is
authentic for one boot and names its revision, so a replay or a copy to another replica is harmless.
"""

import hmac
import struct
from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.site import HELLO_WIRE_BYTES
from polefuse.constants import IP_UDP_HEADER_BYTES
from polefuse.wire.crypto import PoleKey

Polygon = tuple[tuple[float, float], ...]  # pole-local metres

MIN_VERTEX_COUNT: Final = 3
MAX_VERTEX_COUNT: Final = 12
MAX_POLYGON_COUNT: Final = 16  # of a pole
MAX_COORDINATE_M: Final = 250
REVISION_COUNT: Final = 2**16
FIRST_REVISION: Final = 1  # unless a sensor has been removed before
# A boot ID modulo this identifies a run of the agent, whose changes of key start further boots.
RUN_ID_COUNT: Final = 2**24

_FRAGMENT_TYPE: Final = 0x7F
_HEADER: Final = struct.Struct(">B3sHB")  # type, pole, revision, index with _LAST_FLAG
_LAST_FLAG: Final = 0x80
_TAG_BYTES: Final = 10
_CONTENT_BYTES: Final = HELLO_WIRE_BYTES - IP_UDP_HEADER_BYTES - _HEADER.size - _TAG_BYTES
# A vertex is two 12-bit coordinates. A polygon starts with a byte of its kinds and its length.
_STEPS_PER_M, _COORDINATE_COUNT, _VERTEX_BYTES = 8, 2**12, 3
_VEHICLE_FLAG, _PEDESTRIAN_FLAG, _LENGTH_MASK = 0x40, 0x80, 0x3F
_MAX_DECLARATION_BYTES: Final = 1 + MAX_POLYGON_COUNT * (1 + MAX_VERTEX_COUNT * _VERTEX_BYTES)


class FieldOfView(NamedTuple):
    """The ground on which a sensor detects each kind of road user. A polygon may be empty."""

    vehicles: Polygon = ()  # including cyclists
    pedestrians: Polygon = ()


class Declaration(NamedTuple):
    """What a pole's sensors face."""

    fields: tuple[FieldOfView, ...] = ()
    is_complete: bool = False  # every sensor has declared its field


class Fragment(NamedTuple):
    """A part of an encoded Declaration."""

    pole: int
    revision: int  # counts the declarations of one run, modulo REVISION_COUNT
    position: int
    is_last: bool
    content: bytes


def find_inner_points(polygon_m: Polygon, points_m: NDArray[np.complex128]) -> NDArray[np.bool_]:
    """Return which of points_m lie inside polygon_m, by the even-odd rule."""
    starts_m = np.subtract.outer(np.array(polygon_m) @ [1, 1j], points_m)
    ends_m = np.roll(starts_m, 1, axis=0)
    is_spanning = (starts_m.imag > 0) != (ends_m.imag > 0)
    is_east = ((starts_m.conj() * ends_m).imag > 0) == (ends_m.imag > 0)
    return np.asarray(np.logical_xor.reduce(is_spanning & is_east))


def _encode_vertex(vertex_m: tuple[float, float]) -> bytes:
    x, y = (round(value * _STEPS_PER_M) + _COORDINATE_COUNT // 2 for value in vertex_m)
    return (x * _COORDINATE_COUNT + y).to_bytes(_VERTEX_BYTES)


def _decode_vertex(code: bytes) -> tuple[float, float]:
    x, y = divmod(int.from_bytes(code), _COORDINATE_COUNT)
    return (x - _COORDINATE_COUNT // 2) / _STEPS_PER_M, (y - _COORDINATE_COUNT // 2) / _STEPS_PER_M


def split_declaration(pole: int, revision: int, declaration: Declaration) -> list[Fragment]:
    """Return the fragments of declaration."""
    kinds: dict[Polygon, int] = {}
    for field in declaration.fields:
        for flag, polygon in zip((_VEHICLE_FLAG, _PEDESTRIAN_FLAG), field, strict=True):
            if polygon:
                kinds[polygon] = kinds.get(polygon, 0) | flag
    content = bytes([declaration.is_complete]) + b"".join(
        bytes([flags | len(polygon)]) + b"".join(map(_encode_vertex, polygon))
        for polygon, flags in kinds.items()
    )
    parts = [content[start:][:_CONTENT_BYTES] for start in range(0, len(content), _CONTENT_BYTES)]
    return [
        Fragment(pole, revision, index, index == len(parts) - 1, part)
        for index, part in enumerate(parts)
    ]


def join_fragments(fragments: Iterable[Fragment]) -> Declaration | None:
    """Invert split_declaration, up to its rounding and the grouping of polygons into fields.

    Return None if a polygon is cut off, or the number of polygons or of their vertices is invalid.
    """
    content, offset = b"".join(item.content for item in fragments), 1
    fields: list[FieldOfView] = []
    while offset < len(content):
        flags, start = content[offset], offset + 1
        offset = start + _VERTEX_BYTES * (flags & _LENGTH_MASK)
        starts = range(start, offset, _VERTEX_BYTES)
        is_valid = MIN_VERTEX_COUNT <= len(starts) <= MAX_VERTEX_COUNT and offset <= len(content)
        if not is_valid or len(fields) == MAX_POLYGON_COUNT:
            return None
        polygon = tuple(_decode_vertex(content[index : index + _VERTEX_BYTES]) for index in starts)
        kinds = (polygon if flags & flag else () for flag in (_VEHICLE_FLAG, _PEDESTRIAN_FLAG))
        fields.append(FieldOfView(*kinds))
    return Declaration(tuple(fields), bool(content[0]))


def seal_fragment(key: PoleKey, boot_id: int, fragment: Fragment) -> bytes:
    """Return the datagram of fragment."""
    position = fragment.position | fragment.is_last * _LAST_FLAG
    header = _HEADER.pack(_FRAGMENT_TYPE, fragment.pole.to_bytes(3), fragment.revision, position)
    message = b"polefuse field %d:" % boot_id + header + fragment.content
    tag = hmac.digest(key.get_boot_secret(boot_id), message, "sha256")[:_TAG_BYTES]
    return header + fragment.content + tag


def parse_fragment(datagram: bytes) -> Fragment | None:
    """Return the unauthenticated content of datagram, or None if it is not a fragment."""
    content = datagram[_HEADER.size : -_TAG_BYTES]
    if not 0 < len(content) <= _CONTENT_BYTES or datagram[0] != _FRAGMENT_TYPE:
        return None
    _, pole, revision, position = _HEADER.unpack_from(datagram)
    is_last, position = position & _LAST_FLAG != 0, position & ~_LAST_FLAG
    if position * _CONTENT_BYTES + len(content) > _MAX_DECLARATION_BYTES:
        return None
    return Fragment(int.from_bytes(pole), revision, position, is_last, content)


def verify_fragment(key: PoleKey, boot_id: int, datagram: bytes, fragment: Fragment) -> bool:
    """Return whether datagram, which parsed to fragment, is authentic and belongs to boot_id."""
    return hmac.compare_digest(datagram, seal_fragment(key, boot_id, fragment))
