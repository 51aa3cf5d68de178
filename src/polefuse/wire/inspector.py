"""Reads a sector's datagrams as an observer that holds the pole keys, for run records."""

import functools
import hashlib
import itertools
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import FRAME_PERIOD_NS, IP_UDP_HEADER_BYTES, TOKENS_PER_POLE
from polefuse.wire.body import parse_bodies
from polefuse.wire.crypto import PoleKey
from polefuse.wire.downlink import (
    GRANT_TYPE,
    GrantRecord,
    decode_grant_records,
    open_downlink,
    parse_downlink_header,
)
from polefuse.wire.grant import unpack_grants
from polefuse.wire.hello import compute_hello_bytes, parse_hello
from polefuse.wire.plan import Plan
from polefuse.wire.sizes import UPLOAD_TAG_LENGTHS
from polefuse.wire.upload import (
    FRAME_WINDOW,
    MAX_ORDINAL,
    NOT_AN_UPLOAD,
    ROW_MASK,
    UPLOAD_HEADER,
    encode_destination,
    encode_nonce_prefix,
    get_frame_residue,
    open_upload,
    resolve_frame,
    select_receiver,
)

Columns = dict[str, NDArray[Any]]

_GRANT_ID_BYTES: Final = 7
_RETAINED_FRAME_COUNT: Final = 4 * FRAME_WINDOW


class _SeenRecord(NamedTuple):
    record: GrantRecord
    boot_id: int


class WireInspector:
    """Turns datagrams into record columns. An upload is decoded under its inspected grant.

    Both methods return each row's index into datagrams, and the columns.
    The tokens of row i are token_offsets[i]:token_offsets[i + 1] of token_indices and token_rates.
    """

    def __init__(
        self, layout: SectorLayout, hello_period: int, pole_keys: Mapping[int, bytes]
    ) -> None:
        self._layout, self._hello_period = layout, hello_period
        self._pole_ids: list[int] = layout.pole_ids.tolist()
        self._keys = {pole: PoleKey(secret) for pole, secret in pole_keys.items()}
        self._get_cipher = functools.lru_cache(4 * len(pole_keys))(PoleKey.derive_upload_cipher)
        # By frame and pole ID: the records that grant it.
        self._records: dict[int, dict[int, list[_SeenRecord]]] = {}

    def inspect_grants(self, datagrams: Sequence[bytes]) -> tuple[NDArray[np.int64], Columns]:
        """Return the columns of the `grants` record: a row per frame of each authentic grant."""
        fields: list[int] = []
        grant_rows: dict[bytes, int] = {}  # by body
        for index, datagram in enumerate(datagrams):
            header = parse_downlink_header(datagram)
            if not header or header.datagram_type != GRANT_TYPE or header.pole not in self._keys:
                continue
            pole, key = header.pole, self._keys[header.pole]
            body = open_downlink(key, datagram, header)
            for record in decode_grant_records(body) if body else ():
                seen = _SeenRecord(record, header.boot_id)
                digest = hashlib.sha256(b"%d %b" % (header.boot_id, record.body)).digest()
                grant_id = int.from_bytes(digest[:_GRANT_ID_BYTES])
                grant_row = grant_rows.setdefault(record.body, len(grant_rows))
                for frame in record.frames:
                    self._records.setdefault(frame, {}).setdefault(pole, []).append(seen)
                    fields += (index, pole, frame, grant_id ^ frame, grant_row)
        indices, columns = self._tabulate_fields(fields, ("pole", "frame", "grant_id", "grant_row"))
        plan, rows = _unpack_bodies(grant_rows), columns.pop("grant_row")
        hello_bytes = compute_hello_bytes(columns["pole"], columns["frame"], self._hello_period)
        byte_limits = plan.byte_limits[rows]
        shared_bytes = plan.replaces_hello[rows] * np.minimum(byte_limits, hello_bytes)
        token_rates = plan.token_rates[rows].ravel()
        named = np.flatnonzero(token_rates != 0)
        return indices, columns | {
            "byte_limit": byte_limits + hello_bytes - shared_bytes,
            "wildcard_count": plan.wildcard_counts[rows],
            "token_offsets": np.searchsorted(named, TOKENS_PER_POLE * np.arange(len(rows) + 1)),
            "token_indices": named % TOKENS_PER_POLE,
            "token_rates": token_rates[named].astype(np.int64),
        }

    def inspect_uploads(
        self, datagrams: Sequence[bytes], sent_ns: NDArray[np.int64]
    ) -> tuple[NDArray[np.int64], Columns]:
        """Return the columns of the `uploads` record for datagrams, which are in send order.

        An upload that no grant decodes is listed without tokens, so its bytes are still checked.
        """
        current_frames = ((np.asarray(sent_ns) - self._layout.phase_ns) // FRAME_PERIOD_NS).tolist()
        fields: list[int] = []
        bodies: list[bytes] = []
        grant_bodies: list[bytes] = []  # of each of bodies
        for index, datagram in enumerate(datagrams):
            wire_bytes = len(datagram) + IP_UDP_HEADER_BYTES
            if (residue := get_frame_residue(datagram)) != NOT_AN_UPLOAD:
                word, flags, _ = UPLOAD_HEADER.unpack_from(datagram)
                frame, pole_row = resolve_frame(residue, current_frames[index]), word & ROW_MASK
                if pole_row >= len(self._pole_ids):
                    continue
                if opened := self._open_upload(datagram, frame, pole_row, flags & MAX_ORDINAL):
                    frame, grant_body, body = opened
                    bodies.append(body)
                    grant_bodies.append(grant_body)
                fields += (index, self._pole_ids[pole_row], frame, wire_bytes, False, len(bodies))
            elif hello := parse_hello(datagram):
                fields += (index, hello.pole, hello.frame, wire_bytes, True, len(bodies))
        for frame in list(self._records)[:-_RETAINED_FRAME_COUNT]:
            del self._records[frame]
        names = ("pole", "frame", "wire_bytes", "is_hello", "body_end")
        indices, columns = self._tabulate_fields(fields, names)
        columns["is_hello"] = columns["is_hello"].astype(np.bool_)
        return indices, columns | _tabulate_tokens(bodies, grant_bodies, columns.pop("body_end"))

    def _list_possible_frames(self, nearest_frame: int) -> Iterator[int]:
        """Yield nearest_frame, then the other granted frames with its residue.

        The group clock differs from the observer's if the clocks of two nodes are wrong.
        """
        yield nearest_frame
        yield from (frame for frame in self._records if (frame - nearest_frame) % FRAME_WINDOW == 0)

    def _open_upload(
        self, datagram: bytes, nearest_frame: int, row: int, ordinal: int
    ) -> tuple[int, bytes, bytes] | None:
        """Return the frame and the grant under which datagram is authentic, and its body."""
        pole = self._pole_ids[row]
        for frame in self._list_possible_frames(nearest_frame):
            records = self._records.get(frame, {}).get(pole, ())
            for tag_bytes, (record, boot_id) in itertools.product(UPLOAD_TAG_LENGTHS, records):
                cipher = self._get_cipher(self._keys[pole], boot_id, tag_bytes)
                node = select_receiver(record.receivers, frame, row, ordinal)
                context = encode_nonce_prefix(frame), encode_destination(node)
                if body := open_upload(cipher, datagram, *context):
                    return frame, record.body, body
        return None

    def _tabulate_fields(
        self, fields: list[int], names: tuple[str, ...]
    ) -> tuple[NDArray[np.int64], Columns]:
        """Split fields, in which each datagram's index precedes its values of names."""
        indices, *values = np.array(fields, np.int64).reshape(-1, 1 + len(names)).T.copy()
        sectors = np.full(len(indices), self._layout.sector)
        return indices, dict(zip(names, values, strict=True), sector=sectors)


def _unpack_bodies(grant_bodies: Collection[bytes]) -> Plan:
    return unpack_grants(b"".join(grant_bodies), range(len(grant_bodies)), len(grant_bodies))


def _tabulate_tokens(
    bodies: list[bytes], grant_bodies: list[bytes], body_ends: NDArray[np.int64]
) -> Columns:
    """Parse each of bodies under its entry of grant_bodies, without the limit on wildcards."""
    grant_rows: dict[bytes, int] = {}
    rows = [grant_rows.setdefault(body, len(grant_rows)) for body in grant_bodies]
    plan = _unpack_bodies(grant_rows)
    lengths = np.fromiter(map(len, bodies), np.int64, len(bodies))
    parsed = parse_bodies(
        np.frombuffer(bytearray().join(bodies), np.uint8),
        lengths.cumsum() - lengths,
        lengths,
        np.arange(len(bodies)),
        plan.token_rates[rows],
        np.full(len(bodies), TOKENS_PER_POLE),
        plan.wildcard_rates[rows],
    )
    return {
        "token_offsets": parsed.token_offsets[np.append(0, body_ends)],
        "token_indices": parsed.token_indices,
        "token_rates": parsed.rates,
    }
