"""Many records of the binary stream as one set of tables, and as record columns."""

import itertools
import struct
from collections import defaultdict
from collections.abc import Iterable
from typing import Any, Final

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.evaluation.records import build_list_column
from polefuse.results.rendering import render_decoded
from polefuse.results.row_records import RECORD_HEADER, RECORD_SIZE
from polefuse.results.row_stream import split_outcome
from polefuse.results.row_types import POLE_ROW, RESULT_ROW, ROW_DTYPES, OutcomeRows
from polefuse.results.tables import (
    CORRELATION_STEP_COUNT,
    SIGMA_STEP_CM,
    UNKNOWN_EVIDENCE_AGE_MS,
    AbstainReason,
)

_RESULT_FORMAT: Final = "".join(
    RESULT_ROW[name].char if name.endswith("_count") else f"{RESULT_ROW[name].itemsize}x"
    for name in RESULT_ROW.names or ()
)
# The counts of objects, hazards, poles, impairments and rectangles.
_read_counts: Final = struct.Struct(f"<{_RESULT_FORMAT}").unpack_from
_ROW_BYTES: Final = [dtype.itemsize for dtype in ROW_DTYPES]
_INTERSECTION_BYTES: Final = RESULT_ROW["intersection"].itemsize
_STATUS_NAMES: Final = pa.array(["abstain" if reason else "result" for reason in AbstainReason])
_REASON_NAMES: Final = pa.array([item.name.lower() if item else None for item in AbstainReason])


def list_outcome_records(outcome: bytes, frame: int) -> dict[int, bytes]:
    """Return the records that the binary stream has for the stored outcome, by intersection ID."""
    return split_outcome(outcome, frame).extract_contents(RECORD_SIZE.size)


def _get_header_bytes(record: bytes) -> int:
    return RECORD_HEADER.size + record[RECORD_HEADER.size - 1]


def _split_record(record: bytes) -> tuple[bytes, ...]:
    """Return the tables of record in the order of ROW_DTYPES."""
    start = _get_header_bytes(record)
    *counts, impairment_count, rectangle_count = 1, *_read_counts(record, start)
    ends = list(itertools.accumulate(map(int.__mul__, counts, _ROW_BYTES), initial=start))
    # A pole's row ends with its token count.
    token_count = sum(record[ends[-2] + POLE_ROW.itemsize - 1 : ends[-1] : POLE_ROW.itemsize])
    for count in (token_count, impairment_count, rectangle_count):
        ends.append(ends[-1] + count * _ROW_BYTES[len(ends) - 1])
    if ends[-1] != len(record):
        raise ValueError(f"record has {len(record)} bytes, expected {ends[-1]}")
    return tuple([record[start:end] for start, end in itertools.pairwise(ends)])


def _group_records(records: Iterable[bytes]) -> list[list[bytes]]:
    """Return groups with one header each, and with at most one record of each intersection."""
    groups: dict[tuple[bytes, int], list[bytes]] = defaultdict(list)
    copy_counts: dict[bytes, int] = {}
    for record in records:
        header_bytes = _get_header_bytes(record)
        key = record[: header_bytes + _INTERSECTION_BYTES]
        copy_counts[key] = copy_count = copy_counts.get(key, 0) + 1
        groups[record[:header_bytes], copy_count].append(record)
    return list(groups.values())


def _compute_offsets(counts: NDArray[Any]) -> NDArray[np.int64]:
    return np.append(0, counts.cumsum(dtype=np.int64))


class RowBatch:
    """Decodes records of ROW_STREAM_TYPE, which a node has sent.

    Attributes:
        records: In the order of the result rows.
        documents: The JSON of each.
    """

    def __init__(self, records: Iterable[bytes]) -> None:
        self.records: list[bytes] = []
        self.documents: list[bytes] = []
        frames: list[int] = []
        groups = _group_records(records)
        # [group][table]
        parts = [
            list(map(b"".join, zip(*map(_split_record, item), strict=True))) for item in groups
        ]
        self._rows = OutcomeRows(
            "",
            0,
            *(
                np.frombuffer(bytearray().join(contents), dtype)
                for contents, dtype in zip(zip(*parts, strict=True), ROW_DTYPES, strict=True)
            ),
        )
        for group, contents in zip(groups, parts, strict=True):
            frame, phase_ns, _ = RECORD_HEADER.unpack_from(group[0])
            model_hash = group[0][RECORD_HEADER.size : _get_header_bytes(group[0])].decode()
            tables = map(np.frombuffer, map(bytearray, contents), ROW_DTYPES)
            self.documents += render_decoded(
                OutcomeRows(model_hash, phase_ns, *tables), frame
            ).values()
            self.records += group
            frames += [frame] * len(group)
        self._frames = np.array(frames)
        self._object_results = np.repeat(np.arange(len(frames)), self._rows.results["object_count"])

    def tabulate_results(self) -> dict[str, Any]:
        """Return the columns of `deliveries` without received_ns and digest, a row per result."""
        results, poles = self._rows.results, self._rows.poles
        token_counts, ages_ms = poles["token_count"], results["evidence_age_ms"].copy()
        token_offsets = _compute_offsets(token_counts)
        step_sums = _compute_offsets(self._rows.tokens["index_step"])
        first_ids = TOKENS_PER_POLE * poles["pole"].astype(np.int64) - step_sums[token_offsets[:-1]]
        token_ids = (step_sums[1:] + np.repeat(first_ids, token_counts)).astype(np.int32)
        result_offsets = token_offsets[_compute_offsets(results["pole_count"])]
        return {
            "intersection": results["intersection"],
            "frame": self._frames,
            "status": _STATUS_NAMES.take(results["abstain_reason"].copy()),
            "abstain_reason": _REASON_NAMES.take(results["abstain_reason"].copy()),
            "evidence_age_ms": pa.array(ages_ms, mask=ages_ms == UNKNOWN_EVIDENCE_AGE_MS),
            "token_ids": build_list_column(result_offsets, token_ids),
        }

    def tabulate_objects(self, is_selected: NDArray[np.bool_]) -> dict[str, Any]:
        """Return the columns of `objects` for the results in the mask is_selected."""
        indices = np.flatnonzero(is_selected[self._object_results])
        objects, rows = self._rows.objects.take(indices), self._object_results[indices]
        sigma_x_cm, sigma_y_cm = (
            objects[f"sigma_{axis}_steps"].astype(np.int64) * SIGMA_STEP_CM for axis in "xy"
        )
        xy_cm2 = np.trunc(
            sigma_x_cm * sigma_y_cm * objects["correlation_steps"] / CORRELATION_STEP_COUNT
        )
        return {
            "intersection": self._rows.results["intersection"][rows],
            "frame": self._frames[rows],
            "id": objects["id"],
            "class": objects["class_index"].copy(),
            "score": objects["score_permille"] / 1000,
            **{f"{axis}_m": objects[f"{axis}_cm"] / 100 for axis in "xy"},
            **{f"v{axis}_m_s": objects[f"v{axis}_cm_s"] / 100 for axis in "xy"},
            "covariance_xx_m2": sigma_x_cm**2 / 10_000,
            "covariance_xy_m2": xy_cm2 / 10_000,
            "covariance_yy_m2": sigma_y_cm**2 / 10_000,
        }

    def mark_annotated_results(self) -> NDArray[np.bool_]:
        """Return a mask of the results with hazards or ambiguous objects, or that lack a view."""
        results, objects = self._rows.results, self._rows.objects
        mask: NDArray[np.bool_] = (
            results["hazard_count"] | results["impairment_count"] | results["incomplete_flag"]
        ) != 0
        is_ambiguous = (objects["duplicate_number"] | objects["alternative_class_number"]) != 0
        mask[self._object_results[is_ambiguous]] = True
        return mask
