"""The UploadCipher of polefuse.wire.crypto, for kernels."""

from typing import Final

import numpy as np

from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES
from polefuse.jit import inline_kernel, nonallocating_kernel
from polefuse.native.ciphers import (
    COUNTER_BLOCK_BYTES,
    FIRST_COUNTER,
    Bytes,
    NativeCipher,
    Operation,
    apply_ctr,
    decrypt_ccm,
    encrypt_ccm,
)
from polefuse.wire.body import copy_bytes
from polefuse.wire.crypto import NONCE_BYTES, PoleKey
from polefuse.wire.sizes import UPLOAD_HEADER_BYTES, UPLOAD_TAG_LENGTHS

NONCE_PREFIX_BYTES: Final = NONCE_BYTES - UPLOAD_HEADER_BYTES
_DESTINATION_END: Final = NONCE_BYTES + 2
_CONTEXT_BYTES: Final = NONCE_BYTES + 8
BUFFER_BYTES: Final = _CONTEXT_BYTES + COUNTER_BLOCK_BYTES + MAX_DATAGRAM_WIRE_BYTES
# The context (the nonce, the destination and a C int), scratch space, and the output.
Buffers = tuple[Bytes, Bytes, Bytes]


class BootCiphers:
    """The upload ciphers of one boot of a pole.

    Attributes:
        handles: One for each of UPLOAD_TAG_LENGTHS, then the mask's. A legacy boot has only the
            first; the others are 0. They are valid while this object is referenced.
    """

    def __init__(self, pole_key: PoleKey, boot_id: int, operation: Operation) -> None:
        keys = [pole_key.derive_upload_keys(boot_id, size) for size in UPLOAD_TAG_LENGTHS]
        mask_key = keys[0][1]
        self._ciphers = [
            NativeCipher(key, operation, size)
            for (key, _), size in zip(
                keys if mask_key else keys[:1], UPLOAD_TAG_LENGTHS, strict=False
            )
        ]
        if mask_key:
            self._ciphers.append(NativeCipher(mask_key, Operation.APPLY_CTR))
        self.handles = (*(cipher.handle for cipher in self._ciphers), 0, 0)[:3]


@inline_kernel
def prepare_buffers(space: Bytes) -> tuple[Bytes, Bytes]:
    """Return the first two of Buffers, within the BUFFER_BYTES of space."""
    context, scratch = space[:_CONTEXT_BYTES], space[_CONTEXT_BYTES:BUFFER_BYTES]
    for index in range(COUNTER_BLOCK_BYTES):
        scratch[index] = FIRST_COUNTER * (index == COUNTER_BLOCK_BYTES - 1)
    return context, scratch


@inline_kernel
def allocate_buffers() -> tuple[Bytes, Bytes]:
    """Return the first two of Buffers."""
    return prepare_buffers(np.empty(BUFFER_BYTES, np.uint8))


@nonallocating_kernel
def write_context(context: Bytes, frame: int, datagram: Bytes, node: int) -> None:
    """Write the nonce of datagram, an upload of frame, and its destination node."""
    for index in range(NONCE_PREFIX_BYTES):
        context[NONCE_PREFIX_BYTES - 1 - index] = frame >> 8 * index & 0xFF
    copy_bytes(datagram[:UPLOAD_HEADER_BYTES], context[NONCE_PREFIX_BYTES:])
    context[NONCE_BYTES], context[NONCE_BYTES + 1] = node >> 8, node & 0xFF


@inline_kernel
def _apply_mask(mask_cipher: int, tag_bytes: int, sealed: Bytes, buffers: Buffers) -> Bytes:
    """Return sealed in the scratch space, with the mask added to or removed from its body."""
    context, scratch, _ = buffers
    body, tag, output = sealed[:-tag_bytes], sealed[-tag_bytes:], scratch[COUNTER_BLOCK_BYTES:]
    if mask_cipher:
        copy_bytes(context[copy_bytes(tag, scratch) : NONCE_BYTES], scratch[tag_bytes:])
        apply_ctr(mask_cipher, scratch, body, output, context[-4:])
    else:
        copy_bytes(body, output)
    return output[: len(body) + copy_bytes(tag, output[len(body) :])]


@nonallocating_kernel
def decrypt_upload(
    cipher: int, mask_cipher: int, tag_bytes: int, sealed: Bytes, buffers: Buffers
) -> int:
    """Write the body to the output. Return its size, or 0 if sealed is not authentic."""
    context, _, body = buffers
    if len(sealed) <= tag_bytes:
        return 0
    unmasked = _apply_mask(mask_cipher, tag_bytes, sealed, buffers)
    destination = context[NONCE_BYTES:_DESTINATION_END]
    is_valid = decrypt_ccm(cipher, context, destination, unmasked, body, context[-4:], tag_bytes)
    return (len(sealed) - tag_bytes) * is_valid


@nonallocating_kernel
def encrypt_upload(
    cipher: int, mask_cipher: int, tag_bytes: int, body: Bytes, buffers: Buffers
) -> int:
    """Write the ciphertext and the tag to the output, and return their size."""
    context, _, output = buffers
    sealed, destination = output[: len(body) + tag_bytes], context[NONCE_BYTES:_DESTINATION_END]
    encrypt_ccm(cipher, context, destination, body, sealed, context[-4:])
    return copy_bytes(_apply_mask(mask_cipher, tag_bytes, sealed, buffers), sealed)
