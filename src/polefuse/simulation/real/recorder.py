"""The recorder process: it decodes and writes what a sector's radio and subscribers observed.

The processes with deadlines only attach times to bytes, and queue them for it.
"""

import gc
import multiprocessing
from collections.abc import Iterator
from multiprocessing.queues import Queue

from polefuse.evaluation.records import RecordBuffer
from polefuse.simulation.real.result_formats import RESULT_FORMATS
from polefuse.simulation.recording.datagrams import DatagramLog, DatagramRecorder
from polefuse.simulation.recording.results import DeliveryRecorder
from polefuse.simulation.sector_context import SectorContext

# One message of a subscriber's stream, and the Unix time of receipt.
Delivery = tuple[bytes, int]
Batch = DatagramLog | list[Delivery]

_PRODUCER_COUNT = 2  # the radio and the subscribers
# About two minutes, or 250 MB. A producer that reaches the limit waits, and records that as lag.
_MAX_PENDING_BATCHES = 512
# More than a batch of records allocates, so that batches trigger no garbage collection.
_YOUNG_OBJECT_LIMIT = 20_000


class RecorderQueue:
    """Connects processes that are forked after its creation."""

    def __init__(self) -> None:
        context = multiprocessing.get_context("fork")
        self._queue: Queue[Batch | None] = context.Queue(_MAX_PENDING_BATCHES)

    def submit_batch(self, batch: Batch) -> None:
        """Queue batch, which the caller must not modify afterwards."""
        self._queue.put(batch)

    def finish_producer(self) -> None:
        """Mark the end of the calling process's batches."""
        self._queue.put(None)

    def iterate_batches(self) -> Iterator[Batch]:
        """Yield batches until every producer has finished."""
        for _ in range(_PRODUCER_COUNT):
            yield from iter(self._queue.get, None)


def run_recorder(context: SectorContext, queue: RecorderQueue, records: RecordBuffer) -> None:
    """Record the batches of queue."""
    gc.set_threshold(_YOUNG_OBJECT_LIMIT)
    datagrams, deliveries = DatagramRecorder(context, records), DeliveryRecorder(context, records)
    convert_to_json = RESULT_FORMATS[context.scenario.subscribers.stream].convert_to_json
    for batch in queue.iterate_batches():
        if isinstance(batch, DatagramLog):
            datagrams.record_log(batch)
            continue
        for message, received_ns in batch:
            deliveries.record_delivery(convert_to_json(message), received_ns)
    deliveries.flush()
