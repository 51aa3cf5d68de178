"""SNMPv1 SetRequests for integers, and their responses (RFC 1157).

journal/controller-adapters.md gives the reason for not using an SNMP library.
"""

from collections.abc import Mapping
from typing import Final, NamedTuple

ObjectId = tuple[int, ...]

_INTEGER, _OCTET_STRING, _OBJECT_ID, _SEQUENCE = 0x02, 0x04, 0x06, 0x30
_GET_RESPONSE, _SET_REQUEST = 0xA2, 0xA3
_VERSION_1: Final = 0
_ERROR_NAMES: Final = dict(
    enumerate(("", "tooBig", "noSuchName", "badValue", "readOnly", "genErr"))
)


class Response(NamedTuple):
    request_id: int
    error: str  # empty if the agent has set every value
    error_index: int  # of the refused value, counted from 1


def _encode_element(tag: int, *parts: bytes) -> bytes:
    content = b"".join(parts)
    if len(content) < 0x80:
        return bytes((tag, len(content))) + content
    return bytes((tag, 0x82)) + len(content).to_bytes(2) + content


def _encode_integer(value: int) -> bytes:
    return _encode_element(_INTEGER, value.to_bytes(value.bit_length() // 8 + 1))


def _encode_object_id(object_id: ObjectId) -> bytes:
    content = bytearray()
    for arc in (40 * object_id[0] + object_id[1], *object_id[2:]):
        for shift in range((arc.bit_length() - 1) // 7 * 7, 0, -7):
            content.append(0x80 | arc >> shift & 0x7F)
        content.append(arc & 0x7F)
    return _encode_element(_OBJECT_ID, bytes(content))


def encode_set_request(community: str, request_id: int, values: Mapping[ObjectId, int]) -> bytes:
    """Return the datagram that sets values. They and request_id must not be negative."""
    bindings = (
        _encode_element(_SEQUENCE, _encode_object_id(object_id), _encode_integer(value))
        for object_id, value in values.items()
    )
    header = map(_encode_integer, (request_id, 0, 0))
    return _encode_element(
        _SEQUENCE,
        _encode_integer(_VERSION_1),
        _encode_element(_OCTET_STRING, community.encode()),
        _encode_element(_SET_REQUEST, *header, _encode_element(_SEQUENCE, *bindings)),
    )


def _read_elements(data: bytes, *tags: int) -> list[bytes]:
    """Return the contents of the first elements of data, which must have tags."""
    contents = []
    for tag in tags:
        if len(data) < 2 or data[0] != tag:
            raise ValueError(f"expected an element with tag {tag:#x}")
        start = 2 + (data[1] & 0x7F if data[1] & 0x80 else 0)
        end = start + (int.from_bytes(data[2:start]) if data[1] & 0x80 else data[1])
        if end > len(data):
            raise ValueError(f"the element with tag {tag:#x} is truncated")
        contents.append(data[start:end])
        data = data[end:]
    return contents


def parse_response(datagram: bytes) -> Response:
    """Parse a GetResponse, or raise ValueError."""
    (message,) = _read_elements(datagram, _SEQUENCE)
    _, _, body = _read_elements(message, _INTEGER, _OCTET_STRING, _GET_RESPONSE)
    request_id, status, index = map(int.from_bytes, _read_elements(body, *[_INTEGER] * 3))
    return Response(request_id, _ERROR_NAMES.get(status, "an unknown error"), index)
