"""Records of what one sector's subscribers receive and reread."""

import functools
import hashlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.evaluation.records import SCHEMAS, RecordBuffer
from polefuse.results.schema import Result, parse_result
from polefuse.simulation.recording.rows import RowBatcher
from polefuse.simulation.sector_context import SectorContext

NO_RESPONSE = 0  # the http_status of a reread that failed or timed out
# Equal copies from several replicas are parsed once, unless they are further apart than this.
_CACHED_RESULT_COUNT = 256


class _Description(NamedTuple):
    """The columns of `deliveries` that are derived from a result's JSON."""

    intersection: int
    frame: int
    status: str
    abstain_reason: str | None
    evidence_age_ms: int | None
    digest: str
    token_ids: NDArray[np.int32]


def compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


class RereadRecorder:
    """Fills the table `rereads`."""

    def __init__(self, records: RecordBuffer) -> None:
        self._rows = RowBatcher(
            records, "rereads", "intersection frame node requested_ns http_status digest"
        )

    def record_reread(
        self,
        intersection: int,
        frame: int,
        node: int,
        requested_ns: int,
        http_status: int,
        digest: str | None = None,
    ) -> None:
        self._rows.add_row(intersection, frame, node, requested_ns, http_status, digest)

    def flush(self) -> None:
        self._rows.flush()


class DeliveryRecorder:
    """Fills the tables `deliveries`, and those that hold the contents of results."""

    def __init__(self, context: SectorContext, records: RecordBuffer) -> None:
        self._frames = context.recorded_frames
        self._is_delivered = {
            intersection: bytearray(len(self._frames))
            for intersection in context.layout.intersection_ids.tolist()
        }
        self._describe_copy = functools.lru_cache(_CACHED_RESULT_COUNT)(self._parse_copy)
        self._deliveries = RowBatcher(
            records, "deliveries", f"received_ns {' '.join(_Description._fields)}"
        )
        self._objects, self._ambiguous_objects, self._incomplete_results = (
            RowBatcher(records, name, " ".join(SCHEMAS[name].names))
            for name in ("objects", "ambiguous_objects", "incomplete_results")
        )
        self._hazards = RowBatcher(
            records,
            "hazards",
            "intersection frame a_id a_x_m a_y_m b_id b_x_m b_y_m time_to_collision_s score"
            " is_alarm",
        )

    def record_delivery(self, data: bytes, received_ns: int) -> None:
        """Record one copy, the JSON data, that a subscriber received."""
        description = self._describe_copy(data)
        if description.frame in self._frames:
            self._deliveries.add_row(received_ns, *description)

    def flush(self) -> None:
        for batcher in (self._deliveries, self._objects, self._hazards):
            batcher.flush()
        self._ambiguous_objects.flush()
        self._incomplete_results.flush()

    def _parse_copy(self, data: bytes) -> _Description:
        result = parse_result(data)
        if result.frame in self._frames:
            is_delivered = self._is_delivered[result.intersection]
            if not is_delivered[result.frame - self._frames.start]:
                is_delivered[result.frame - self._frames.start] = True
                self._record_predictions(result)
        token_ids = [
            TOKENS_PER_POLE * tokens.pole + index
            for tokens in result.tokens
            for index in tokens.indices
        ]
        return _Description(
            result.intersection,
            result.frame,
            result.status,
            result.abstain_reason,
            result.evidence_age_ms,
            compute_digest(data),
            np.array(token_ids, np.int32),
        )

    def _record_predictions(self, result: Result) -> None:
        intersection, frame = result.intersection, result.frame
        self._objects.add_rows(
            [
                (
                    intersection,
                    frame,
                    item.id,
                    item.class_name,
                    item.x_m,
                    item.y_m,
                    item.vx_m_s,
                    item.vy_m_s,
                    item.score,
                    *item.covariance_m2,
                )
                for item in result.objects
            ]
        )
        self._ambiguous_objects.add_rows(
            (intersection, frame, item.id, item.duplicate_of, item.alternative_class)
            for item in result.objects
            if item.duplicate_of is not None or item.alternative_class
        )
        if (poles := result.impaired_poles or []) or result.is_incomplete:
            columns = [item.pole for item in poles], [item.reason for item in poles]
            area = result.get_unobserved_area()
            self._incomplete_results.add_row(
                intersection, frame, *columns, area.vehicles, area.pedestrians
            )
        if result.hazards:
            members = {item.id: (item.id, item.x_m, item.y_m) for item in result.objects}
            for hazard in result.hazards:
                pair = members[hazard.a_id] + members[hazard.b_id]
                self._hazards.add_row(
                    intersection,
                    frame,
                    *pair,
                    hazard.time_to_collision_s,
                    hazard.score,
                    hazard.is_alarm,
                )
