"""The compiled loop that finds the grant under which each upload is authentic."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES
from polefuse.jit import kernel
from polefuse.native.ciphers import Bytes
from polefuse.native.uploads import allocate_buffers, decrypt_upload, write_context
from polefuse.wire.sizes import UPLOAD_HEADER_BYTES, UPLOAD_TAG_LENGTHS
from polefuse.wire.upload import (
    FRAME_WINDOW,
    NOT_AN_UPLOAD,
    ROW_MASK,
    find_receiver,
    find_upload_frame,
    read_frame_residue,
    read_upload_header,
)

NO_GRANT: Final = -1
INSPECTED_UPLOAD: Final = np.dtype(
    [
        ("pole_row", "i8"),  # NOT_AN_UPLOAD for another datagram
        ("frame", "i8"),
        ("grant_index", "i8"),  # NO_GRANT if it is not authentic
        ("body_start", "i8"),
        ("body_length", "i8"),
    ]
)


@kernel
def open_uploads(
    datagrams: bytes,
    ends: NDArray[np.int64],
    current_frames: NDArray[np.int64],
    grants: NDArray[np.void],
    ciphers: NDArray[np.int64],
) -> tuple[NDArray[np.void], Bytes]:
    """Return an INSPECTED_UPLOAD for each of the concatenated datagrams, and their bodies.

    ciphers is [grant, 3]: the handles for both UPLOAD_TAG_LENGTHS, then that of the mask.
    """
    # A linked list of each pole's grants, from the newest.
    heads, links = np.full(ROW_MASK + 1, NO_GRANT), np.empty(len(grants), np.int64)
    for index, grant in enumerate(grants):
        links[index], heads[grant["pole_row"] & ROW_MASK] = (
            heads[grant["pole_row"] & ROW_MASK],
            index,
        )
    content, uploads = np.frombuffer(datagrams, np.uint8), np.zeros(len(ends), INSPECTED_UPLOAD)
    bodies, body_start = np.empty(len(content) + MAX_DATAGRAM_WIRE_BYTES, np.uint8), 0
    context, scratch = allocate_buffers()
    for position, upload in enumerate(uploads):
        datagram = content[ends[position - 1] if position else 0 : ends[position]]
        upload["pole_row"], upload["grant_index"] = NOT_AN_UPLOAD, NO_GRANT
        residue = read_frame_residue(datagram)
        if residue == NOT_AN_UPLOAD:
            continue
        row, ordinal, _ = read_upload_header(datagram, 0)
        nearest_frame = find_upload_frame(residue, current_frames[position])
        upload["pole_row"], upload["frame"], upload["body_start"] = row, nearest_frame, body_start
        buffers = context, scratch, bodies[body_start:]
        # The group clock differs from the observer's if the clocks of two nodes are wrong.
        for is_nearest in (True, False):
            index = heads[row]
            while index != NO_GRANT and upload["grant_index"] == NO_GRANT:
                grant = grants[index]
                frame = grant["first_frame"] + (residue - grant["first_frame"]) % FRAME_WINDOW
                is_granted = frame < grant["first_frame"] + grant["frame_count"]
                if is_granted and is_nearest == (frame == nearest_frame):
                    receivers = grant["receivers"][: grant["receiver_count"]]
                    node = find_receiver(receivers, frame, row, ordinal)
                    write_context(context, frame, datagram, node)
                    for kind, tag_bytes in enumerate(UPLOAD_TAG_LENGTHS):
                        cipher, sealed = ciphers[index, kind], datagram[UPLOAD_HEADER_BYTES:]
                        if cipher and not upload["body_length"]:
                            upload["body_length"] = decrypt_upload(
                                cipher, ciphers[index, -1], tag_bytes, sealed, buffers
                            )
                    if upload["body_length"]:
                        upload["frame"], upload["grant_index"] = frame, index
                index = links[index]
        body_start += upload["body_length"]
    return uploads, bodies
