"""Turns a view and its grant into the plaintext bodies of an upload."""

import itertools

import numpy as np

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.encoding import encode_into
from polefuse.constants import TOKENS_PER_POLE
from polefuse.pole.encoder import EncodedFrame
from polefuse.pole.selection import TokenSelector
from polefuse.wire.body import assign_datagrams, write_bodies
from polefuse.wire.grant import Grant, pack_grants, parse_grant
from polefuse.wire.plan import allocate_plan
from polefuse.wire.sizes import MAX_DATAGRAM_TOKEN_BYTES


class UploadBuilder:
    """Selects, encodes and packs one pole's tokens."""

    def __init__(self, bundle: ModelBundle) -> None:
        self._bundle, self._selector = bundle, TokenSelector(bundle)

    def build_bodies(self, frame: int, encoded: EncodedFrame, grant: Grant) -> list[bytes]:
        """Return the data bodies, which are within grant whatever the selector returns."""
        selection = self._selector.select_tokens(frame, encoded, grant)
        summary = np.frombuffer(bytearray(selection.summary), np.uint8)
        indices, rates, token_counts = assign_datagrams(
            selection.indices,
            grant.token_rates,
            grant.wildcard_count,
            grant.wildcard_rate,
            len(summary),
            grant.protection,
            grant.byte_limit,
        )
        codes = np.empty(len(token_counts) * MAX_DATAGRAM_TOKEN_BYTES, np.uint8)
        token_bits = self._bundle.get_token_bits(encoded.tokens)
        code_bytes = encode_into(self._bundle.reference, token_bits, indices, rates, codes, 0)
        buffer, offsets = write_bodies(indices, rates, token_counts, codes[:code_bytes], summary)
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
    UploadBuilder(bundle).build_bodies(0, encoded, parse_grant(body))
