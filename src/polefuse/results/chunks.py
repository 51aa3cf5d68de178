"""A frame's messages to subscribers, written by kernels as HTTP chunks that need no further copy.

Each kernel appends to buffer[:end] and returns the new end.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel
from polefuse.results.row_types import Rows
from polefuse.simd.memory import copy_memory

Text = NDArray[np.uint8]
Ranges = NDArray[np.int64]  # [chunk, 3]: intersection ID, start and end


def encode_text(text: str) -> Text:
    """Return the bytes of ASCII text."""
    return np.frombuffer(text.encode("ascii"), np.uint8)


_HEXADECIMAL_DIGITS: Final = encode_text("0123456789abcdef")
_LINE_END: Final = encode_text("\r\n")
_SIZE_DIGIT_COUNT: Final = 8  # fixed, so that the content can be written before its size is known
CHUNK_HEADER_BYTES: Final = _SIZE_DIGIT_COUNT + len(_LINE_END)
CHUNK_TRAILER_BYTES: Final = len(_LINE_END)


class Chunks(NamedTuple):
    """Each range is an intersection ID, and the start and end of its chunk in buffer.

    The chunks are adjacent.
    """

    buffer: memoryview
    ranges: Ranges

    def extract_contents(self, prefix_bytes: int = 0, suffix_bytes: int = 0) -> dict[int, bytes]:
        """Return each chunk's content, without a prefix and a suffix, by intersection ID."""
        head, tail = CHUNK_HEADER_BYTES + prefix_bytes, suffix_bytes + CHUNK_TRAILER_BYTES
        return {
            key: bytes(self.buffer[start + head : end - tail])
            for key, start, end in self.ranges.tolist()
        }


@internal_kernel
def write_text(buffer: Text, end: int, text: Text) -> int:
    """Append text."""
    return int(copy_memory(text, buffer, end))


@internal_kernel
def write_rows(buffer: Text, end: int, rows: Rows) -> int:
    """Append the bytes of rows."""
    return int(copy_memory(rows, buffer, end))


@internal_kernel
def close_chunk(buffer: Text, start: int, end: int, intersection: int, chunk_range: Ranges) -> int:
    """Complete the chunk whose content begins CHUNK_HEADER_BYTES after start; fill chunk_range."""
    size = end - start - CHUNK_HEADER_BYTES
    for index in range(_SIZE_DIGIT_COUNT):
        buffer[start + _SIZE_DIGIT_COUNT - 1 - index] = _HEXADECIMAL_DIGITS[size >> 4 * index & 15]
    write_text(buffer, start + _SIZE_DIGIT_COUNT, _LINE_END)
    end = write_text(buffer, end, _LINE_END)
    chunk_range[0], chunk_range[1], chunk_range[2] = intersection, start, end
    return end
