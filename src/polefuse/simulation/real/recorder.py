"""The recorder process: it decodes and writes what the radio and the subscribers observed.

The processes with deadlines only attach times to bytes, and queue them for it.
"""

import gc
import multiprocessing
from collections.abc import Iterator, Mapping, Sequence
from multiprocessing.queues import Queue
from typing import NamedTuple

from polefuse.evaluation.records import RecordBuffer
from polefuse.simulation.radio.datagrams import Datagrams
from polefuse.simulation.real.result_formats import RESULT_FORMATS
from polefuse.simulation.recording.datagrams import DatagramRecorder
from polefuse.simulation.recording.results import Delivery, DeliveryRecorder
from polefuse.simulation.sector_context import SectorContext

_PRODUCERS_PER_SECTOR = 2  # the radio and the subscribers
# Four minutes, or about 150 MB. A producer that reaches the limit waits, and records that as lag.
_MAX_PENDING_BATCHES_PER_SECTOR = 512
# More than a batch of records allocates, so that batches trigger no garbage collection.
_YOUNG_OBJECT_LIMIT = 20_000


class DatagramLog(NamedTuple):
    downlink: Datagrams
    uplink: Datagrams


Batch = DatagramLog | list[Delivery]


class RecorderQueue:
    """Connects processes that are forked after its creation."""

    def __init__(self, sector_count: int) -> None:
        capacity = sector_count * _MAX_PENDING_BATCHES_PER_SECTOR
        context = multiprocessing.get_context("fork")
        self._queue: Queue[tuple[int, Batch] | None] = context.Queue(capacity)
        self._producer_count = sector_count * _PRODUCERS_PER_SECTOR

    def submit_batch(self, sector: int, batch: Batch) -> None:
        """Queue batch, which the caller must not modify afterwards."""
        self._queue.put((sector, batch))

    def finish_producer(self) -> None:
        """Mark the end of the batches of one sector's radio or subscribers."""
        self._queue.put(None)

    def iterate_batches(self) -> Iterator[tuple[int, Batch]]:
        """Yield each batch after its sector, until every producer has finished."""
        for _ in range(self._producer_count):
            yield from iter(self._queue.get, None)


def run_recorder(
    contexts: Sequence[SectorContext], queue: RecorderQueue, records: Mapping[int, RecordBuffer]
) -> None:
    """Record the batches of queue. records is by sector."""
    gc.set_threshold(_YOUNG_OBJECT_LIMIT)
    sectors = [(context.sector.id, (context, records[context.sector.id])) for context in contexts]
    datagrams = {sector: DatagramRecorder(*arguments) for sector, arguments in sectors}
    deliveries = {sector: DeliveryRecorder(*arguments) for sector, arguments in sectors}
    record_deliveries = RESULT_FORMATS[contexts[0].scenario.subscribers.stream].record_deliveries
    for sector, batch in queue.iterate_batches():
        if isinstance(batch, DatagramLog):
            datagrams[sector].record_datagrams(*batch)
        else:
            record_deliveries(deliveries[sector], batch)
    for recorder in deliveries.values():
        recorder.flush()
