"""Reads a sector's datagrams as an observer that holds the pole keys, for run records."""

import functools
import hashlib
from collections import deque
from collections.abc import Mapping, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import FRAME_PERIOD_NS, IP_UDP_HEADER_BYTES, TOKENS_PER_POLE
from polefuse.native.ciphers import Operation
from polefuse.native.uploads import BootCiphers
from polefuse.simulation.recording.grants import GRANT, read_grants
from polefuse.simulation.recording.uploads import NO_GRANT, open_uploads
from polefuse.wire.body import parse_bodies
from polefuse.wire.crypto import PoleKey
from polefuse.wire.field_of_view import parse_fragment
from polefuse.wire.hello import compute_hello_bytes, parse_hello
from polefuse.wire.upload import NOT_AN_UPLOAD

Columns = dict[str, NDArray[Any]]

_RETAINED_BATCH_COUNT: Final = 7
_GRANT_ID_BYTES: Final = 7
_CACHED_GRANT_COUNT: Final = 4096


class _GrantBatch(NamedTuple):
    content: bytes  # of GRANT rows
    ciphers: list[BootCiphers]  # [grant]
    handles: NDArray[np.int64]  # [grant, 3]


@functools.lru_cache(_CACHED_GRANT_COUNT)
def _hash_grant(boot_id: int, body: bytes) -> int:
    return int.from_bytes(hashlib.sha256(b"%d %b" % (boot_id, body)).digest()[:_GRANT_ID_BYTES])


class WireInspector:
    """Turns datagrams into record columns. An upload is decoded under its inspected grant.

    Both methods return each row's index into datagrams, and the columns.
    The tokens of row i are token_offsets[i]:token_offsets[i + 1] of token_indices and token_rates.
    The grants of a few calls are retained, so each call should cover a second or more.
    """

    def __init__(
        self,
        layout: SectorLayout,
        hello_period: int,
        pole_keys: Mapping[int, bytes],
        first_row: int = 0,
    ) -> None:
        """first_row is that of the first pole of layout in its shard, as datagrams state it."""
        self._first_row = first_row
        self._layout, self._hello_period = layout, hello_period
        self._keys = {pole: PoleKey(secret) for pole, secret in pole_keys.items()}
        self._get_ciphers = functools.lru_cache(2 * len(pole_keys))(self._derive_ciphers)
        self._batches: deque[_GrantBatch] = deque(maxlen=_RETAINED_BATCH_COUNT)
        self.inspect_grants([])

    def inspect_grants(self, datagrams: Sequence[bytes]) -> tuple[NDArray[np.int64], Columns]:
        """Return the columns of the `grants` record: a row per frame of each authentic grant."""
        grants, bodies = read_grants(self._keys, datagrams)
        boot_ids = grants["boot_id"].tolist()
        content_ids = np.fromiter(map(_hash_grant, boot_ids, bodies), np.int64, len(bodies))
        ciphers = list(map(self._get_ciphers, grants["pole"].tolist(), boot_ids))
        handles = np.array([item.handles for item in ciphers], np.int64).reshape(-1, 3)
        self._batches.append(_GrantBatch(grants.tobytes(), ciphers, handles))
        frame_counts = grants["frame_count"]
        rows = np.repeat(np.arange(len(grants)), frame_counts)
        first_frames = grants["first_frame"] - (frame_counts.cumsum() - frame_counts)
        poles, frames = grants["pole"][rows], first_frames[rows] + np.arange(len(rows))
        hello_bytes = compute_hello_bytes(poles, frames, self._hello_period)
        byte_limits = grants["byte_limits"][rows]
        shared_bytes = grants["replaces_hello"][rows] * np.minimum(byte_limits, hello_bytes)
        token_rates = grants["token_rates"][rows].ravel()
        named = np.flatnonzero(token_rates != 0)
        return grants["datagram_index"][rows], {
            "sector": np.full(len(rows), self._layout.sector),
            "pole": poles,
            "frame": frames,
            "grant_id": content_ids[rows] ^ frames,
            "byte_limit": byte_limits + hello_bytes - shared_bytes,
            "wildcard_count": grants["wildcard_counts"][rows],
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
        layout, lengths = self._layout, np.fromiter(map(len, datagrams), np.int64, len(datagrams))
        grants = np.frombuffer(bytearray().join(item.content for item in self._batches), GRANT)
        uploads, bodies = open_uploads(
            b"".join(datagrams),
            lengths.cumsum(),
            (np.asarray(sent_ns, np.int64) - layout.phase_ns) // FRAME_PERIOD_NS,
            grants,
            np.concatenate([item.handles for item in self._batches]),
        )
        pole_rows, frames = uploads["pole_row"] - self._first_row, uploads["frame"]
        poles = layout.pole_ids.take(pole_rows, mode="clip")
        is_hello = uploads["pole_row"] == NOT_AN_UPLOAD
        is_listed = is_hello | (pole_rows >= 0) & (pole_rows < layout.pole_count)
        # Poles that an operator adds to an earlier sector of the shard move these rows.
        is_authentic = uploads["grant_index"] != NO_GRANT
        poles[is_authentic] = grants["pole"][uploads["grant_index"][is_authentic]]
        is_listed |= is_authentic
        for index in np.flatnonzero(is_hello).tolist():
            if hello := parse_hello(datagrams[index]):
                poles[index], frames[index] = hello.pole, hello.frame
            elif fragment := parse_fragment(datagrams[index]):  # It takes the slot of a hello.
                poles[index], frames[index] = fragment.pole, layout.get_frame(int(sent_ns[index]))
            else:
                is_listed[index] = False
        indices = np.flatnonzero(is_listed)
        return indices, {
            "sector": np.full(len(indices), layout.sector),
            "pole": poles[indices],
            "frame": frames[indices],
            "wire_bytes": lengths[indices] + IP_UDP_HEADER_BYTES,
            "is_hello": is_hello[indices],
            **_tabulate_tokens(uploads.take(indices), bodies, grants),
        }

    def _derive_ciphers(self, pole: int, boot_id: int) -> BootCiphers:
        return BootCiphers(self._keys[pole], boot_id, Operation.DECRYPT_CCM)


def _tabulate_tokens(
    uploads: NDArray[np.void], bodies: NDArray[np.uint8], grants: NDArray[np.void]
) -> Columns:
    """Parse the body of each authentic one of uploads, without the limit on wildcards."""
    is_authentic = uploads["grant_index"] != NO_GRANT
    rows = uploads["grant_index"][is_authentic]
    parsed = parse_bodies(
        bodies,
        uploads["body_start"][is_authentic],
        uploads["body_length"][is_authentic],
        np.arange(len(rows)),
        grants["token_rates"][rows],
        np.full(len(rows), TOKENS_PER_POLE),
        grants["wildcard_rates"][rows],
    )
    return {
        "token_offsets": parsed.token_offsets[np.append(0, is_authentic.cumsum())],
        "token_indices": parsed.token_indices,
        "token_rates": parsed.rates,
    }
