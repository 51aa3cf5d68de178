"""Turns a view and its grant into the plaintext bodies of an upload."""

import itertools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.encoding import encode_into
from polefuse.codec.tables import TablesReference
from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import kernel
from polefuse.planner.hints import skips_frame
from polefuse.pole.encoder import EncodedFrame
from polefuse.pole.overlap import find_duplicates
from polefuse.pole.selection import TokenSelector
from polefuse.pole.tracker import TrackedView
from polefuse.pole.views import ViewMonitor
from polefuse.wire.body import EMPTY_BODY, assign_datagrams, write_bodies
from polefuse.wire.grant import Grant, GrantLimits, pack_grants, parse_grant
from polefuse.wire.long_range import derive_long_range_bundle
from polefuse.wire.plan import allocate_plan
from polefuse.wire.sizes import (
    DATAGRAM_OVERHEAD_BYTES,
    MAX_DATA_DATAGRAMS,
    MAX_DATAGRAM_TOKEN_BYTES,
    PROTECTION_NONE,
    compute_upload_wire_bytes,
)


class Body(NamedTuple):
    """The plaintext of one data datagram, whose tokens have one age."""

    content: bytes
    lag_steps: int  # see TOKEN_SOURCE


@kernel
def _encode_bodies(
    tables: TablesReference,
    token_bits: NDArray[np.uint16],
    selected: NDArray[np.int64],
    summary: NDArray[np.uint8],
    token_rates: NDArray[np.uint16],
    limits: GrantLimits,
) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
    """Return the bodies of the selected token indices within limits, as write_bodies does."""
    byte_limit, wildcard_count, wildcard_rate, protection, extra_header_bytes = limits
    indices, rates, token_counts = assign_datagrams(
        selected,
        token_rates,
        wildcard_count,
        wildcard_rate,
        len(summary),
        protection,
        byte_limit,
        extra_header_bytes,
    )
    codes = np.empty(len(token_counts) * MAX_DATAGRAM_TOKEN_BYTES, np.uint8)
    code_bytes = encode_into(tables, token_bits, indices, rates, codes, 0)
    return write_bodies(indices, rates, token_counts, codes[:code_bytes], summary)


class UploadBuilder:
    """Selects, encodes and packs one pole's tokens."""

    def __init__(self, bundle: ModelBundle) -> None:
        self._bundle, self.selector = bundle, TokenSelector()
        self._long_range_bundle = derive_long_range_bundle(bundle)

    def build_bodies(
        self, frame: int, view: TrackedView | None, grant: Grant, has_summary: bool = True
    ) -> list[Body]:
        """Return the data bodies, which are within grant whatever the selector returns.

        Without a view, the one body has no summary, so it says nothing about the road.
        """
        if view is None:
            wire_bytes = compute_upload_wire_bytes(
                0, 0, 0, grant.protection, grant.extra_header_bytes
            )
            return [Body(EMPTY_BODY, 0)] if wire_bytes <= grant.byte_limit else []
        indices, _, summary = self.selector.select_tokens(frame, view, grant)
        summary = summary if has_summary else b""
        lags = view.sources["lag_steps"][indices]
        distinct_lags = dict.fromkeys(lags.tolist() or [0])
        if len(distinct_lags) == 1:
            [lag] = distinct_lags
            return [Body(item, lag) for item in self._encode_tokens(view, indices, summary, grant)]
        bodies: list[Body] = []
        for lag in distinct_lags:
            selected = indices[lags == lag]
            contents = self._encode_tokens(view, selected, summary, grant)
            bodies += [Body(content, lag) for content in contents]
            fixed_bytes = DATAGRAM_OVERHEAD_BYTES + grant.extra_header_bytes
            sizes = [len(content) + fixed_bytes for content in contents]
            wildcard_count = grant.wildcard_count - int((grant.token_rates[selected] == 0).sum())
            if not bodies:
                break
            summary, grant = (
                b"",
                grant._replace(
                    byte_limit=grant.byte_limit - sum(sizes) - grant.protection * sum(sizes[:1]),
                    wildcard_count=max(wildcard_count, 0),
                    protection=PROTECTION_NONE,
                ),
            )
        return bodies[:MAX_DATA_DATAGRAMS]

    def _encode_tokens(
        self, view: TrackedView, indices: NDArray[np.int64], summary: bytes, grant: Grant
    ) -> list[bytes]:
        buffer, offsets = _encode_bodies(
            (self._long_range_bundle if grant.is_long_range else self._bundle).reference,
            view.token_bits,
            indices,
            np.frombuffer(bytearray(summary), np.uint8),
            grant.token_rates,
            grant.limits,
        )
        content = buffer.tobytes()
        return [content[start:end] for start, end in itertools.pairwise(offsets.tolist())]


def compile_pole_kernels(bundle: ModelBundle) -> None:
    """Compile the kernels of a PoleAgent, or load them from the cache."""
    encoded = EncodedFrame(
        tokens=np.zeros((TOKENS_PER_POLE, bundle.token_width), np.float16),
        salience=np.ones(TOKENS_PER_POLE, np.float32),
        location_xy_m=np.zeros((TOKENS_PER_POLE, 2), np.float32),
    )
    body, _ = pack_grants(allocate_plan(1), [0])
    grant, monitor = parse_grant(body), ViewMonitor(bundle)
    skips_frame(grant.hint, 0)
    monitor.add_output(encoded, 0)
    assert monitor.newest.view is not None
    blind_masks = np.zeros(TOKENS_PER_POLE, np.int64)
    find_duplicates(monitor.newest.view.tokens, monitor.newest.view.sources, blind_masks)
    for view in (monitor.newest.view, None):
        UploadBuilder(bundle).build_bodies(0, view, grant)
