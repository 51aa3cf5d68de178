"""Fixed sizes of the stored history and of its reads."""

from typing import Final

MAX_FRAME: Final = 2**48
SEGMENT_FRAMES: Final = 4096
MAX_READ_BYTES: Final = 256 * 1024
MAX_READ_ENTRIES: Final = 256
# A history process reads, sends and fsyncs this much at a time, so no vote waits behind more.
BULK_BATCH_BYTES: Final = 1024 * 1024
