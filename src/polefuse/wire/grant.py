"""The body of a grant: its scalar fields, an entry per named token, and the hint."""

import struct
from collections.abc import Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import kernel
from polefuse.wire.body import copy_bytes
from polefuse.wire.plan import MAX_HINT_BYTES, Plan, allocate_plan

_HEADER_FIELDS: Final = {
    "byte_limit": "I",
    "wildcard_count": "B",
    "wildcard_rate": "H",
    "send_offset_ns": "I",
    "protection": "B",
    "bundle_tag": "I",
    "named_count": "B",
    "hint_length": "B",
}
_HEADER_STRUCT: Final = struct.Struct("<" + "".join(_HEADER_FIELDS.values()))
_HEADER: Final = np.dtype([(name, f"<{code}") for name, code in _HEADER_FIELDS.items()])
_HEADER_BYTES: Final = _HEADER.itemsize
_NAMED_TOKEN: Final = np.dtype([("index", "u1"), ("rate", "<u2")])
_NAMED_TOKEN_BYTES: Final = _NAMED_TOKEN.itemsize
_MAX_GRANT_BYTES: Final = _HEADER_BYTES + TOKENS_PER_POLE * _NAMED_TOKEN_BYTES + MAX_HINT_BYTES
# In the field "protection". An agent of LEGACY_POLE_PROTOCOL_VERSION must not get them.
_REPLACES_HELLO_FLAG: Final = 0x80
_LONG_RANGE_FLAG: Final = 0x40
_PROTECTION_MASK: Final = 0x3F

GrantLimits = tuple[int, int, int, int, int]


class Grant(NamedTuple):
    """One pole's row of a Plan."""

    byte_limit: int  # wire bytes of the upload, without the hello
    wildcard_count: int
    wildcard_rate: int
    send_offset_ns: int
    protection: int
    bundle_tag: int
    token_rates: NDArray[np.uint16]  # [TOKENS_PER_POLE]
    hint: NDArray[np.uint8]
    extra_header_bytes: int = 0  # not transmitted: the pole sets it for its own route
    replaces_hello: bool = False
    is_long_range: bool = False

    @property
    def limits(self) -> GrantLimits:
        return (
            self.byte_limit,
            self.wildcard_count,
            self.wildcard_rate,
            self.protection,
            self.extra_header_bytes,
        )


@kernel
def _view_header(body: NDArray[np.uint8]) -> Any:
    return body[:_HEADER_BYTES].view(_HEADER)[0]


@kernel
def _view_named_tokens(body: NDArray[np.uint8], named_count: int) -> NDArray[Any]:
    return body[_HEADER_BYTES : _HEADER_BYTES + named_count * _NAMED_TOKEN_BYTES].view(_NAMED_TOKEN)


@kernel
def _write_grants(
    plan: Plan, pole_rows: NDArray[np.int64]
) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
    content = np.empty(len(pole_rows) * _MAX_GRANT_BYTES, np.uint8)
    offsets, end = np.zeros(len(pole_rows) + 1, np.int64), 0
    for position, row in enumerate(pole_rows):
        header = _view_header(content[end:])
        header["byte_limit"] = plan.byte_limits[row]
        header["wildcard_count"] = plan.wildcard_counts[row]
        header["wildcard_rate"] = plan.wildcard_rates[row]
        header["send_offset_ns"] = plan.send_offsets_ns[row]
        header["protection"] = (
            plan.protections[row]
            | plan.replaces_hello[row] * _REPLACES_HELLO_FLAG
            | plan.is_long_range[row] * _LONG_RANGE_FLAG
        )
        header["bundle_tag"] = plan.bundle_tags[row]
        tokens, named_count = _view_named_tokens(content[end:], TOKENS_PER_POLE), 0
        for index in range(TOKENS_PER_POLE):
            token = tokens[named_count]
            token["index"], token["rate"] = index, plan.token_rates[row, index]
            named_count += plan.token_rates[row, index] > 0
        end += _HEADER_BYTES + named_count * _NAMED_TOKEN_BYTES
        hint_length = copy_bytes(plan.hints[row][: plan.hint_lengths[row]], content[end:])
        header["named_count"], header["hint_length"] = named_count, hint_length
        end += hint_length
        offsets[position + 1] = end
    return content[:end], offsets


@kernel
def _read_token_rates(
    body: NDArray[np.uint8], named_count: int, token_rates: NDArray[np.uint16]
) -> None:
    for token in _view_named_tokens(body, named_count):
        token_rates[token["index"] % TOKENS_PER_POLE] = token["rate"]


@kernel
def _read_grants(content: NDArray[np.uint8], pole_rows: NDArray[np.int64], plan: Plan) -> None:
    start = 0
    for row in pole_rows:
        header = _view_header(content[start:])
        plan.byte_limits[row] = header["byte_limit"]
        plan.wildcard_counts[row] = header["wildcard_count"]
        plan.wildcard_rates[row] = header["wildcard_rate"]
        plan.send_offsets_ns[row] = header["send_offset_ns"]
        plan.protections[row] = header["protection"] & _PROTECTION_MASK
        plan.replaces_hello[row] = header["protection"] & _REPLACES_HELLO_FLAG != 0
        plan.is_long_range[row] = header["protection"] & _LONG_RANGE_FLAG != 0
        plan.bundle_tags[row] = header["bundle_tag"]
        named_count = int(np.int64(header["named_count"]))
        _read_token_rates(content[start:], named_count, plan.token_rates[row])
        start += _HEADER_BYTES + named_count * _NAMED_TOKEN_BYTES
        hint = content[start : start + min(header["hint_length"], MAX_HINT_BYTES)]
        plan.hint_lengths[row] = copy_bytes(hint, plan.hints[row])
        start += len(hint)


def pack_grants(plan: Plan, pole_rows: Sequence[int]) -> tuple[bytes, list[int]]:
    """Return the concatenated bodies of the grants of pole_rows, and their offsets [row + 1]."""
    content, offsets = _write_grants(plan, _convert_rows(pole_rows, len(plan.byte_limits)))
    return content.tobytes(), offsets.tolist()


def unpack_grants(content: bytes, pole_rows: Sequence[int], pole_count: int) -> Plan:
    """Return the plan of pole_count poles that has the bodies in content at pole_rows."""
    plan, rows = allocate_plan(pole_count), _convert_rows(pole_rows, pole_count)
    _read_grants(np.frombuffer(bytearray(content), np.uint8), rows, plan)
    return plan


def _convert_rows(pole_rows: Sequence[int], pole_count: int) -> NDArray[np.int64]:
    if max(pole_rows, default=-1) >= pole_count:
        raise ValueError(f"pole row {max(pole_rows)} is outside a plan of {pole_count} poles")
    return np.array(pole_rows, np.int64)


def parse_grant(body: bytes) -> Grant:
    """Return the grant in body, which comes from pack_grants."""
    *scalars, flags, bundle_tag, named_count, hint_length = _HEADER_STRUCT.unpack_from(body)
    options = flags & _REPLACES_HELLO_FLAG != 0, flags & _LONG_RANGE_FLAG != 0
    hint_start = _HEADER_BYTES + named_count * _NAMED_TOKEN_BYTES
    if len(body) != hint_start + hint_length:
        raise ValueError(f"grant has {len(body)} bytes, expected {hint_start + hint_length}")
    # Arrays over bytes are read-only, which Numba compiles as a separate type.
    content = np.frombuffer(bytearray(body), np.uint8)
    token_rates = np.zeros(TOKENS_PER_POLE, np.uint16)
    _read_token_rates(content, named_count, token_rates)
    arrays = token_rates, content[hint_start:]
    return Grant._make((*scalars, flags & _PROTECTION_MASK, bundle_tag, *arrays, 0, *options))
