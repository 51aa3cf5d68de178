"""The instants at which a replica processes the datagrams that have arrived.

A wake-up with cold caches costs more than the datagrams that it handles, so a frame usually has
one: see journal/link-roofline.md.
"""

from collections.abc import Iterable
from typing import Final

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.sector.collection import FrameCollection

# A replica that receives only hellos reads them when it is woken after this time, or else a frame
# later.
_HELLO_INTERVAL_NS: Final = 3 * FRAME_PERIOD_NS // 2


def find_next_batch_ns(
    time_ns: int, previous_batch_ns: int, collections: Iterable[FrameCollection], needs_timer: bool
) -> int:
    """Return the next batch that a peer's open frame needs, or else a time to read the hellos.

    An owner processes its batch when it closes the frame, in the wake-up that reads the relay.
    """
    due_ns = previous_batch_ns + _HELLO_INTERVAL_NS
    if not needs_timer:
        return time_ns if time_ns >= due_ns else due_ns + FRAME_PERIOD_NS
    for collection in collections:
        if previous_batch_ns < collection.batch_ns < due_ns and not collection.is_owned:
            due_ns = collection.batch_ns
    return due_ns
