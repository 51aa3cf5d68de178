"""Upload datagrams: a 32-bit header, an encrypted body and a short tag.

From the most significant bit, the header holds a set bit, which no other datagram type has, the
low bits of the frame (4 bits), the pole's row (11), whether the pole lacks its next grant (1),
whether this is the last data datagram (1), the ordinal (6) and the view code (8). The key
authenticates the boot ID, the nonce the header and the whole frame number, and the associated data
the destination node.
"""

import struct
from collections.abc import Sequence
from typing import Final

import numpy as np
from cryptography.exceptions import InvalidTag
from numpy.typing import NDArray

from polefuse.constants import IP_UDP_HEADER_BYTES, MAX_DATAGRAM_WIRE_BYTES
from polefuse.jit import inline_kernel, internal_kernel
from polefuse.wire.crypto import NONCE_BYTES, UploadCipher
from polefuse.wire.sizes import (
    MAX_DATA_DATAGRAMS,
    PROTECTION_REPEAT,
    UPLOAD_HEADER_BYTES,
    UPLOAD_TAG_BYTES,
)

# Pole row, ordinal, is_last, plaintext body.
Upload = tuple[int, int, bool, bytes]

REPEAT_ORDINAL: Final = MAX_DATA_DATAGRAMS
MAX_ORDINAL: Final = 63
FRAME_WINDOW: Final = 16
# A header's frame is resolved within the FRAME_WINDOW frames that end this far in the future.
_FUTURE_FRAMES: Final = 2

# A word with the upload flag, the frame and the row; two flags and the ordinal; the view code.
UPLOAD_HEADER: Final = struct.Struct(">HBB")
assert UPLOAD_HEADER.size == UPLOAD_HEADER_BYTES
_UPLOAD_FLAG: Final = 1 << 15
_FRAME_SHIFT: Final = 11
ROW_MASK: Final = (1 << _FRAME_SHIFT) - 1
_LAST_FLAG: Final = MAX_ORDINAL + 1
NEEDS_GRANT_FLAG: Final = 2 * _LAST_FLAG
NOT_AN_UPLOAD: Final = -1
_MIN_BYTES: Final = UPLOAD_HEADER_BYTES + 1 + UPLOAD_TAG_BYTES
_MAX_BYTES: Final = MAX_DATAGRAM_WIRE_BYTES - IP_UDP_HEADER_BYTES


def encode_destination(node: int) -> bytes:
    """Return the associated data of the uploads that are sent to node."""
    return node.to_bytes(2)


def compute_upload_header(
    frame: int, pole_row: int, ordinal: int, is_last: bool, needs_grant: bool, view_code: int
) -> int:
    """Return a header as a big-endian number."""
    word = _UPLOAD_FLAG | frame % FRAME_WINDOW << _FRAME_SHIFT | pole_row
    flags = needs_grant * NEEDS_GRANT_FLAG | is_last * _LAST_FLAG | ordinal
    return word << 16 | flags << 8 | view_code


def pack_upload_header(frame: int, upload: Upload, needs_grant: bool, view_code: int) -> bytes:
    """Return the header of upload."""
    header = compute_upload_header(frame, *upload[:3], needs_grant, view_code)
    return header.to_bytes(UPLOAD_HEADER_BYTES)


def encode_nonce_prefix(frame: int) -> bytes:
    """Return what precedes the header in the nonces of the uploads of frame."""
    return frame.to_bytes(NONCE_BYTES - UPLOAD_HEADER_BYTES)


def seal_upload(
    cipher: UploadCipher,
    frame: int,
    upload: Upload,
    node: int,
    needs_grant: bool,
    view_code: int = 0,
) -> bytes:
    """Return the datagram of upload for node."""
    header, body = pack_upload_header(frame, upload, needs_grant, view_code), upload[-1]
    nonce = encode_nonce_prefix(frame) + header
    return header + cipher.encrypt(nonce, body, encode_destination(node))


def get_frame_residue(datagram: bytes | NDArray[np.uint8]) -> int:
    """Return the unauthenticated frame of datagram modulo FRAME_WINDOW, or NOT_AN_UPLOAD."""
    word = 256 * int(datagram[0]) if _MIN_BYTES <= len(datagram) <= _MAX_BYTES else 0
    return (word >> _FRAME_SHIFT) % FRAME_WINDOW if word & _UPLOAD_FLAG else NOT_AN_UPLOAD


read_frame_residue: Final = inline_kernel(get_frame_residue)


def resolve_frame(residue: int, current_frame: int) -> int:
    """Return the frame that residue stands for during current_frame."""
    newest_frame = current_frame + _FUTURE_FRAMES
    return newest_frame - (newest_frame - residue) % FRAME_WINDOW


@inline_kernel
def read_upload_header(content: NDArray[np.uint8], start: int) -> tuple[int, int, bool]:
    """Return the pole row, the ordinal and is_last of the header at start in content."""
    word, flags = 256 * content[start] + content[start + 1], int(np.int64(content[start + 2]))
    return word & ROW_MASK, flags & MAX_ORDINAL, flags & _LAST_FLAG != 0


@inline_kernel
def read_needs_grant(datagram: NDArray[np.uint8]) -> bool:
    """Return whether the sender of datagram lacks its next grant."""
    return bool(datagram[2] & NEEDS_GRANT_FLAG)


@inline_kernel
def read_view_code(content: NDArray[np.uint8], start: int) -> int:
    """Return the view code of the header at start in content."""
    return int(content[start + UPLOAD_HEADER_BYTES - 1])


def open_upload(
    cipher: UploadCipher, datagram: bytes, nonce_prefix: bytes, destination: bytes
) -> bytes | None:
    """Return the body of datagram, or None unless it is authentic and was sent to destination."""
    nonce = nonce_prefix + datagram[:UPLOAD_HEADER_BYTES]
    try:
        return cipher.decrypt(nonce, datagram[UPLOAD_HEADER_BYTES:], destination)
    except InvalidTag:
        return None


def select_receiver(receivers: Sequence[int], frame: int, pole_row: int, ordinal: int) -> int:
    """Return the node to which a datagram goes. A repeat avoids the node of its original."""
    rotation = ordinal if ordinal < REPEAT_ORDINAL else 1
    return receivers[(frame + pole_row + rotation) % len(receivers)]


# The same functions, for kernels.
build_upload_header: Final = internal_kernel(compute_upload_header)
find_upload_frame: Final = internal_kernel(resolve_frame)
find_receiver: Final = internal_kernel(select_receiver)


def list_uploads(pole_row: int, bodies: Sequence[bytes], protection: int) -> list[Upload]:
    """Return the data datagrams of bodies, followed by the repeat that protection asks for."""
    count = len(bodies)
    uploads = [(pole_row, index, index == count - 1, body) for index, body in enumerate(bodies)]
    if protection == PROTECTION_REPEAT:
        uploads.append((pole_row, REPEAT_ORDINAL, count == 1, bodies[0]))
    return uploads
