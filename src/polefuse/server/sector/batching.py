"""The instants at which a replica processes the datagrams that have arrived.

A wake-up with cold caches costs more than the datagrams that it handles, so a frame usually has
one: see journal/link-roofline.md.
"""

from collections.abc import Iterable

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.server.sector.collection import FrameCollection


def find_next_batch_ns(previous_batch_ns: int, collections: Iterable[FrameCollection]) -> int:
    """Return the next batch that an open frame needs, or else a time to read the hellos."""
    batches_ns = [item.batch_ns for item in collections if item.batch_ns > previous_batch_ns]
    return min(batches_ns, default=previous_batch_ns + FRAME_PERIOD_NS)
