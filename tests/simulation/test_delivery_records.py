"""What the subscribers read from a live stream, and what is recorded of it."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from polefuse.evaluation.records import SCHEMAS, RecordBuffer
from polefuse.results.packing import pack_abstain, pack_outcome, unpack_outcome
from polefuse.results.rendering import render_results
from polefuse.results.row_records import OUTCOME_STREAM_TYPE, RECORD_SIZE, ROW_STREAM_TYPE
from polefuse.results.row_stream import format_outcome_record
from polefuse.results.tables import AbstainReason
from polefuse.simulation.real.live_stream import LiveStream
from polefuse.simulation.real.result_formats import RESULT_FORMATS
from polefuse.simulation.recording.results import DeliveryRecorder
from polefuse.simulation.recording.row_batches import list_outcome_records
from tests.support.outcomes import build_outcome

FRAME = 17_993_760_123


def test_binary_copies_yield_the_records_of_their_json():
    outcomes = [pack_outcome(build_outcome(seed, intersection_count=4)) for seed in range(4)]
    first = unpack_outcome(outcomes[0])
    abstain = pack_abstain(first.model_hash, 0, first.intersection_ids, AbstainReason.OVERLOAD)
    # A frame before the recorded ones, an equal copy, and a differing copy.
    copies = [*enumerate([*outcomes, abstain], FRAME - 1), (FRAME, outcomes[1]), (FRAME, abstain)]
    ids = np.concatenate([unpack_outcome(item).intersection_ids for item in outcomes])
    layout = SimpleNamespace(intersection_ids=ids)
    context = SimpleNamespace(recorded_frames=range(FRAME, FRAME + 9), layout=layout)
    buffers = RecordBuffer(), RecordBuffer()
    json_recorder, row_recorder = (DeliveryRecorder(context, buffer) for buffer in buffers)
    deliveries = []
    for time_ns, (frame, outcome) in enumerate(copies):
        deliveries += [(item, time_ns) for item in list_outcome_records(outcome, frame).values()]
        for document in render_results(outcome, frame).values():
            json_recorder.record_delivery(document, time_ns)
    for batch in (deliveries[:2], deliveries[2:], deliveries[:0]):
        row_recorder.record_row_deliveries(batch)
    json_recorder.flush()
    row_recorder.flush()
    for name in SCHEMAS:
        assert buffers[1].get_table(name).to_pylist() == buffers[0].get_table(name).to_pylist()
    assert all(len(buffers[1].get_table(name)) for name in ("deliveries", "objects", "hazards"))


@pytest.mark.parametrize("media_type", [ROW_STREAM_TYPE, OUTCOME_STREAM_TYPE])
@pytest.mark.parametrize("read_bytes", [1, 333, 1 << 20])
def test_stream_yields_its_messages_however_they_are_split(media_type, read_bytes):
    outcome = pack_outcome(build_outcome(0, intersection_count=3))
    expected = list(list_outcome_records(outcome, FRAME).values())
    content = b"".join(RECORD_SIZE.pack(len(record)) + record for record in expected)
    if media_type == OUTCOME_STREAM_TYPE:
        content = format_outcome_record(FRAME, outcome)
    chunks = [b"%x\r\n%b\r\n" % (len(part), part) for part in (content[:2], content[2:], b"")]
    response = f"HTTP/1.1 200 OK\r\nContent-Type: {media_type}\r\n\r\n".encode() + b"".join(chunks)
    messages = []

    async def read_response():
        stream = LiveStream(RESULT_FORMATS["packed"].split_messages, messages.extend, None)
        for start in range(0, len(response), read_bytes):
            stream.data_received(response[start : start + read_bytes])
        await asyncio.wait_for(stream.wait_for_end(), 1)

    asyncio.run(read_response())
    assert messages == expected
