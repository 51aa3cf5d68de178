"""Records of what one sector's subscribers receive and reread."""

import functools
import hashlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.evaluation.records import SCHEMAS, RecordBuffer
from polefuse.results.row_records import parse_record_frame
from polefuse.results.schema import Result, parse_result
from polefuse.simulation.recording.row_batches import RowBatch
from polefuse.simulation.recording.rows import RowBatcher
from polefuse.simulation.sector_context import SectorContext

# One message of a subscriber's stream, and the Unix time of receipt.
Delivery = tuple[bytes, int]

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
        self._frames, self._records = context.recorded_frames, records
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

    def record_row_deliveries(self, deliveries: Sequence[Delivery]) -> None:
        """Like record_delivery, for copies in the form of the binary stream, in far less time."""
        recorded = {
            record: None
            for record in dict.fromkeys(record for record, _ in deliveries)
            if parse_record_frame(record) in self._frames
        }
        if not recorded:
            return
        batch = RowBatch(recorded)
        results = batch.tabulate_results()
        results["digest"] = pa.array(list(map(compute_digest, batch.documents)))
        rows = {record: row for row, record in enumerate(batch.records)}
        copies = np.array([(rows[key], time_ns) for key, time_ns in deliveries if key in rows])
        columns = {name: column.take(copies[:, 0]) for name, column in results.items()}
        self._records.append_rows("deliveries", columns | {"received_ns": copies[:, 1]})
        keys = results["intersection"].tolist(), results["frame"].tolist()
        is_first = np.array(list(map(self._mark_delivered, *keys)))
        self._records.append_rows("objects", batch.tabulate_objects(is_first))
        for row in np.flatnonzero(is_first & batch.mark_annotated_results()).tolist():
            self._record_annotations(parse_result(batch.documents[row]))

    def flush(self) -> None:
        for batcher in (self._deliveries, self._objects, self._hazards):
            batcher.flush()
        self._ambiguous_objects.flush()
        self._incomplete_results.flush()

    def _mark_delivered(self, intersection: int, frame: int) -> bool:
        """Return whether this is the first call for the result."""
        is_delivered, index = self._is_delivered[intersection], frame - self._frames.start
        is_first, is_delivered[index] = not is_delivered[index], True
        return is_first

    def _parse_copy(self, data: bytes) -> _Description:
        result = parse_result(data)
        if result.frame in self._frames and self._mark_delivered(result.intersection, result.frame):
            self._record_objects(result)
            self._record_annotations(result)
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

    def _record_objects(self, result: Result) -> None:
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

    def _record_annotations(self, result: Result) -> None:
        """Record the hazards, the ambiguous objects and the unobserved area of result."""
        intersection, frame = result.intersection, result.frame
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
