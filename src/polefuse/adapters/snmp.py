"""SNMPv1 messages with integers and octet strings (RFC 1157).

journal/controller-adapters.md gives the reason for not using an SNMP library.
"""

import functools
from collections.abc import Iterator, Mapping
from typing import Final, NamedTuple

ObjectId = tuple[int, ...]
Value = int | bytes | None  # None in a GetRequest

GET_REQUEST, GET_RESPONSE, SET_REQUEST = 0xA0, 0xA2, 0xA3
_INTEGER, _OCTET_STRING, _NULL, _OBJECT_ID, _SEQUENCE = 0x02, 0x04, 0x05, 0x06, 0x30
_COUNTER, _GAUGE = 0x41, 0x42
_VERSION_1: Final = 0
_MAX_CACHED_BYTES: Final = 484
NO_SUCH_NAME: Final = "noSuchName"
_ERROR_NAMES: Final = ("", "tooBig", NO_SUCH_NAME, "badValue", "readOnly", "genErr")


class Message(NamedTuple):
    """A request or a response. Its bindings are decoded only on demand."""

    community: bytes
    pdu_type: int
    request_id: int
    error: str  # empty if the agent has accepted every binding
    error_index: int  # of the refused binding, counted from 1
    encoded_bindings: bytes

    def decode_bindings(self) -> dict[ObjectId, Value]:
        """Return the values by object. One of another type is None. Raise ValueError if damaged."""
        if len(self.encoded_bindings) > _MAX_CACHED_BYTES:
            return _decode_bindings.__wrapped__(self.encoded_bindings)
        return _decode_bindings(self.encoded_bindings).copy()


@functools.lru_cache(maxsize=1024)  # Most polls return what the previous one did.
def _decode_bindings(encoded_bindings: bytes) -> dict[ObjectId, Value]:
    values: dict[ObjectId, Value] = {}
    for _, binding in _split_elements(encoded_bindings):
        (_, name), (tag, content) = _split_elements(binding)
        value: Value = content if tag == _OCTET_STRING else None
        if tag in (_INTEGER, _COUNTER, _GAUGE):
            value = int.from_bytes(content, signed=tag == _INTEGER)
        values[_decode_object_id(name)] = value
    return values


def _encode_element(tag: int, *parts: bytes) -> bytes:
    content = b"".join(parts)
    if len(content) < 0x80:
        return bytes((tag, len(content))) + content
    return bytes((tag, 0x82)) + len(content).to_bytes(2) + content


def _encode_value(value: Value) -> bytes:
    if isinstance(value, int):
        return _encode_element(_INTEGER, value.to_bytes(value.bit_length() // 8 + 1, signed=True))
    return _encode_element(_NULL) if value is None else _encode_element(_OCTET_STRING, value)


@functools.lru_cache(maxsize=1024)
def _encode_object_id(object_id: ObjectId) -> bytes:
    content = bytearray()
    for arc in (40 * object_id[0] + object_id[1], *object_id[2:]):
        for shift in range((arc.bit_length() - 1) // 7 * 7, 0, -7):
            content.append(0x80 | arc >> shift & 0x7F)
        content.append(arc & 0x7F)
    return _encode_element(_OBJECT_ID, bytes(content))


@functools.lru_cache(maxsize=1024)
def _decode_object_id(content: bytes) -> ObjectId:
    arcs, arc = [], 0
    for byte in content:
        arc = arc << 7 | byte & 0x7F
        if not byte & 0x80:
            arcs.append(arc)
            arc = 0
    first, *others = arcs
    return (*divmod(first, 40), *others)


def encode_bindings(values: Mapping[ObjectId, Value]) -> bytes:
    """Return the encoded_bindings of a Message."""
    return b"".join(
        _encode_element(_SEQUENCE, _encode_object_id(object_id), _encode_value(value))
        for object_id, value in values.items()
    )


def encode_message(message: Message) -> bytes:
    """Return the datagram of message."""
    header = message.request_id, _ERROR_NAMES.index(message.error), message.error_index
    bindings = _encode_element(_SEQUENCE, message.encoded_bindings)
    return _encode_element(
        _SEQUENCE,
        _encode_value(_VERSION_1),
        _encode_value(message.community),
        _encode_element(message.pdu_type, *map(_encode_value, header), bindings),
    )


def _split_elements(data: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the tag and the content of each element of data."""
    offset = 0
    while offset < len(data):
        tag, length = data[offset : offset + 2]
        start = offset + 2 + (length & 0x7F if length & 0x80 else 0)
        offset = start + (int.from_bytes(data[offset + 2 : start]) if length & 0x80 else length)
        if offset > len(data):
            raise ValueError(f"the element with tag {tag:#x} is truncated")
        yield tag, data[start:offset]


def parse_message(datagram: bytes) -> Message:
    """Invert encode_message, or raise ValueError."""
    ((tag, content),) = _split_elements(datagram)
    _, (_, community), (pdu_type, body) = _split_elements(content)
    *header, (_, bindings) = _split_elements(body)
    if tag != _SEQUENCE or any(tag != _INTEGER for tag, _ in header):
        raise ValueError("expected an SNMP message")
    request_id, status, index = (int.from_bytes(item, signed=True) for _, item in header)
    error = _ERROR_NAMES[status] if 0 <= status < len(_ERROR_NAMES) else "an unknown error"
    return Message(community, pdu_type, request_id, error, index, bindings)
