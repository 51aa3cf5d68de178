"""One sector's subscribers in virtual time."""

import functools
import itertools
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from random import Random
from typing import NamedTuple

from polefuse.client.replica_selection import SELECTION_INTERVAL_S, ReplicaSelector
from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.evaluation.records import RecordBuffer
from polefuse.replication.interface import Decision, ReadAnswer, ReadStatus
from polefuse.results.rendering import render_results
from polefuse.server.api.results import READ_ERRORS
from polefuse.simulation.recording.results import (
    Delivery,
    DeliveryRecorder,
    RereadRecorder,
    compute_digest,
)
from polefuse.simulation.recording.row_batches import list_outcome_records
from polefuse.simulation.scheduler import Scheduler
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.subscriber_behaviour import (
    RereadSample,
    SubscriberStalls,
    generate_reread_samples,
    list_replicas,
)
from polefuse.simulation.virtual.replica_process import ReplicaProcess

_READ_BATCH_FRAMES = 64
_MAX_REQUEST_COUNT = 2**40  # of one radio sector
_BATCH_DELIVERY_COUNT = 1024
_READ_TIMEOUT_NS = 3 * SECOND_NS


class _Read(NamedTuple):
    node: int
    requested_ns: int
    intersections: list[int]
    frames: range


class OutcomeCache:
    """Rendering is a pure function of an outcome's bytes, so a shard's subscribers share it."""

    def __init__(self) -> None:
        self.split_outcome = functools.lru_cache(maxsize=4)(list_outcome_records)
        self.get_digests = functools.cache(self._compute_digests)

    def _compute_digests(self, outcome: bytes, frame: int) -> dict[int, str]:
        results = render_results(outcome, frame)
        return {intersection: compute_digest(data) for intersection, data in results.items()}


class VirtualSubscribers:
    """Records the decisions of processes, the running replicas by node ID, and rereads them."""

    def __init__(
        self,
        context: SectorContext,
        scheduler: Scheduler,
        records: RecordBuffer,
        processes: Mapping[int, ReplicaProcess],
        cache: OutcomeCache,
    ) -> None:
        self._frames = context.recorded_frames
        self._intersections: list[int] = context.layout.intersection_ids.tolist()
        self._scheduler = scheduler
        self._processes = processes
        self._deliveries = DeliveryRecorder(context, records)
        self._unrecorded: list[Delivery] = []
        self._rereads = RereadRecorder(records)
        self._stalls = SubscriberStalls(context)
        self._first_request_id = context.first_pole_row * _MAX_REQUEST_COUNT
        self._request_ids = itertools.count(self._first_request_id)
        self._reads: dict[int, _Read] = {}
        self._unrecorded_answers: dict[int, ReadAnswer] = {}  # by request ID
        self._cache = cache
        for sample in generate_reread_samples(context):
            scheduler.call_at(sample.time_ns, self._reread_sample, sample)
        self._nodes = list(dict.fromkeys(replica.node for replica in list_replicas(context)))
        self._followed_nodes: Sequence[int] = self._nodes
        self._newest_frames: dict[int, int] = {}  # by node ID
        self._selector = ReplicaSelector[int](
            Random(f"{context.scenario.seed} {context.sector.id}")
        )
        if context.scenario.subscribers.replicas == "pair":
            self._select_nodes()

    def _select_nodes(self) -> None:
        now_ns = self._scheduler.now_ns
        self._followed_nodes = self._selector.select_replicas(
            self._nodes, self._newest_frames, now_ns / SECOND_NS
        )
        self._scheduler.call_at(
            now_ns + round(SELECTION_INTERVAL_S * SECOND_NS), self._select_nodes
        )

    def receive_decision(self, node: int, decision: Decision) -> None:
        if node not in self._followed_nodes:
            return
        self._newest_frames[node] = decision.frame
        if decision.frame not in self._frames:
            return
        now_ns = self._scheduler.now_ns
        records = self._cache.split_outcome(decision.outcome, decision.frame)
        for intersection in filter(records.__contains__, self._intersections):
            if not self._stalls.is_stalled(intersection, now_ns):
                self._unrecorded.append((records[intersection], now_ns))
        if len(self._unrecorded) >= _BATCH_DELIVERY_COUNT:
            self._record_deliveries()

    def _record_deliveries(self) -> None:
        self._deliveries.record_row_deliveries(self._unrecorded)
        self._unrecorded = []

    def receive_answer(self, answer: ReadAnswer) -> None:
        if not 0 <= answer.request_id - self._first_request_id < _MAX_REQUEST_COUNT:
            return  # Another radio sector has asked.
        if (read := self._reads.pop(answer.request_id, None)) is None:
            self._unrecorded_answers[answer.request_id] = answer
            return
        if answer.status is not ReadStatus.FOUND:
            self._record_frame(read, answer.first_frame, READ_ERRORS[answer.status][0], {})
        for frame, outcome in enumerate(answer.outcomes, answer.first_frame):
            digests = self._cache.get_digests(outcome, frame)
            self._record_frame(read, frame, HTTPStatus.NOT_FOUND, digests)
        if answer.status is not ReadStatus.UNKNOWN:
            remaining_frames = read.frames[len(answer.outcomes) or 1 :]
            self._start_read(read.node, read.intersections, remaining_frames)

    def reread_history(self) -> None:
        """Reread every recorded frame from each node that can answer, advancing the scheduler."""
        scheduler = self._scheduler
        for node in self._processes:
            self._start_read(node, self._intersections, self._frames)
        while any(
            scheduler.now_ns < read.requested_ns + _READ_TIMEOUT_NS for read in self._reads.values()
        ):
            scheduler.run_until(scheduler.now_ns + 10 * MILLISECOND_NS)
        self._record_deliveries()
        self._deliveries.flush()
        self._rereads.flush()

    def read_outcomes(self, frames: range) -> ReadAnswer | None:
        """Return the first definite answer of a node for the first of frames, without a record."""
        scheduler, frame_count = self._scheduler, min(len(frames), _READ_BATCH_FRAMES)
        for process in [item for item in self._processes.values() if not item.faults.is_paused]:
            request_id, deadline_ns = next(self._request_ids), scheduler.now_ns + _READ_TIMEOUT_NS
            process.submit_input(
                process.replica.read_outcomes, request_id, frames.start, frame_count
            )
            while request_id not in self._unrecorded_answers and scheduler.now_ns < deadline_ns:
                scheduler.run_until(scheduler.now_ns + MILLISECOND_NS)
            answer = self._unrecorded_answers.pop(request_id, None)
            if answer and answer.status is not ReadStatus.UNKNOWN:
                return answer
        return None

    def _reread_sample(self, sample: RereadSample) -> None:
        if nodes := sorted(self._processes):
            node = nodes[sample.replica_index % len(nodes)]
            self._start_read(node, [sample.intersection], range(sample.frame, sample.frame + 1))

    def _start_read(self, node: int, intersections: list[int], frames: range) -> None:
        process = self._processes.get(node)
        if not (frames and process) or process.faults.is_paused:
            return
        request_id = next(self._request_ids)
        self._reads[request_id] = _Read(node, self._scheduler.now_ns, intersections, frames)
        frame_count = min(len(frames), _READ_BATCH_FRAMES)
        process.submit_input(process.replica.read_outcomes, request_id, frames.start, frame_count)

    def _record_frame(
        self, read: _Read, frame: int, error_status: int, digests: dict[int, str]
    ) -> None:
        for intersection in read.intersections:
            digest = digests.get(intersection)
            http_status = HTTPStatus.OK if digest else error_status
            self._rereads.record_reread(
                intersection, frame, read.node, read.requested_ns, http_status, digest
            )
