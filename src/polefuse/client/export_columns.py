"""Builds the table of an export from decoded outcomes, with the values that their JSON has."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from polefuse.client.export import EXPORT_SCHEMA
from polefuse.constants import CLASS_NAMES, FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.results.batches import OutcomeBatch
from polefuse.results.coverage import (
    PEDESTRIAN_BIT,
    PROVISIONAL_BIT,
    VEHICLE_BIT,
    ImpairmentReason,
    SurveyStatus,
)
from polefuse.results.row_types import ABSENT_FLAG, Rows
from polefuse.results.tables import (
    CORRELATION_STEP_COUNT,
    SIGMA_STEP_CM,
    UNKNOWN_EVIDENCE_AGE_MS,
    AbstainReason,
    HazardKind,
)

Array = NDArray[Any]


def _compute_offsets(counts: Array) -> NDArray[np.int32]:
    offsets = np.zeros(len(counts) + 1, np.int32)
    np.cumsum(counts, dtype=np.int32, out=offsets[1:])
    return offsets


def _build_lists(counts: Array, values: Any, is_null: Array | None = None) -> Any:
    mask = None if is_null is None else pa.array(is_null)
    return pa.ListArray.from_arrays(_compute_offsets(counts), values, mask=mask)


def _build_tuples(columns: list[Array]) -> Any:
    values = np.column_stack(columns).ravel()
    return pa.ListArray.from_arrays(
        np.arange(0, len(values) + 1, len(columns), dtype=np.int32), values
    )


def _build_structs(columns: Mapping[str, Any], is_null: Array | None = None) -> Any:
    mask = None if is_null is None else pa.array(is_null)
    return pa.StructArray.from_arrays(list(columns.values()), list(columns), mask=mask)


def _build_names(indices: Array, names: Iterable[Any], is_null: Array | None = None) -> Any:
    """names are strings, or the members of an enumeration."""
    texts = [getattr(name, "name", name).lower() for name in names]
    return pa.array(texts).take(pa.array(indices, mask=is_null))


def _build_flags(flags: Array) -> Any:
    return pa.array(flags == 1, mask=flags == ABSENT_FLAG)


def _build_objects(counts: Array, rows: Rows) -> Any:
    sigma_x_cm, sigma_y_cm = (
        SIGMA_STEP_CM * rows[f"sigma_{axis}_steps"].astype(np.int32) for axis in "xy"
    )
    xy_cm2 = (
        np.trunc(sigma_x_cm * sigma_y_cm * rows["correlation_steps"] / CORRELATION_STEP_COUNT) + 0
    )
    ids, numbers, alternatives = (
        rows["id"].astype(np.int64),
        rows["duplicate_number"],
        rows["alternative_class_number"],
    )
    columns = {
        "id": ids,
        "class": _build_names(rows["class_index"], CLASS_NAMES),
        "score": rows["score_permille"] / 1000,
        "x_m": rows["x_cm"] / 100,
        "y_m": rows["y_cm"] / 100,
        "vx_m_s": rows["vx_cm_s"] / 100,
        "vy_m_s": rows["vy_cm_s"] / 100,
        "heading_rad": rows["heading_centirad"] / 100,
        "length_m": (rows["length_dm"] + rows["extra_length_dm"]) / 10,
        "width_m": rows["width_dm"] / 10,
        "covariance_m2": _build_tuples(
            [value / 10_000 for value in (sigma_x_cm**2, xy_cm2, sigma_y_cm**2)]
        ),
        "duplicate_of": pa.array(
            ids[_compute_offsets(counts)[:-1].repeat(counts) + numbers - 1], mask=numbers == 0
        ),
        "alternative_class": _build_names(alternatives - 1, CLASS_NAMES, alternatives == 0),
    }
    return _build_lists(counts, _build_structs(columns))


def _build_hazards(counts: Array, rows: Rows) -> Any:
    columns = {
        "a_id": rows["a_id"].astype(np.int64),
        "b_id": rows["b_id"].astype(np.int64),
        "kind": _build_names(rows["kind"], HazardKind),
        "score": rows["score_permille"] / 1000,
        "time_to_collision_s": rows["time_to_collision_cs"] / 100,
        "is_alarm": _build_flags(rows["alarm_flag"]),
    }
    return _build_lists(counts, _build_structs(columns))


def _build_tokens(counts: Array, poles: Rows, rows: Rows) -> Any:
    token_counts, step_sums = poles["token_count"], _compute_offsets(rows["index_step"])
    indices = step_sums[1:] - step_sums[_compute_offsets(token_counts)[:-1]].repeat(token_counts)
    columns = {
        "pole": poles["pole"].astype(np.int32),
        "indices": _build_lists(token_counts, indices.astype(np.int16)),
        "rates": _build_lists(token_counts, rows["rate"].astype(np.int16)),
    }
    return _build_lists(counts, _build_structs(columns))


def _build_areas(counts: Array, rows: Rows, is_null: Array) -> Any:
    offsets, masks, columns = _compute_offsets(counts), rows["user_mask"], {}
    for name, bit in (("vehicles", VEHICLE_BIT), ("pedestrians", PEDESTRIAN_BIT)):
        is_selected = masks & bit > 0
        edges_m = [rows[edge][is_selected] for edge in ("west_m", "south_m", "east_m", "north_m")]
        columns[name] = pa.ListArray.from_arrays(
            _compute_offsets(is_selected)[offsets], _build_tuples(edges_m)
        )
    is_provisional = (np.append(masks, 0)[offsets[:-1]] & PROVISIONAL_BIT > 0) & (counts > 0)
    columns["is_provisional"] = pa.array(is_provisional, mask=~is_provisional)
    return _build_structs(columns, is_null)


def build_export_table(batch: OutcomeBatch) -> Any:
    """Return a row of EXPORT_SCHEMA for each result of batch."""
    results, impairments = batch.results, batch.impairments
    reasons, ages_ms = results["abstain_reason"], results["evidence_age_ms"]
    lacks_coverage = results["has_coverage"] == 0
    impaired_poles = {
        "pole": impairments["pole"].astype(np.int32),
        "reason": _build_names(impairments["reason"], ImpairmentReason),
    }
    columns = {
        "intersection": results["intersection"].astype(np.int32),
        "frame": batch.frames,
        "capture_time_ms": (batch.frames * FRAME_PERIOD_NS + batch.phases_ns) // MILLISECOND_NS,
        "status": _build_names(np.sign(reasons), ("result", "abstain")),
        "abstain_reason": _build_names(reasons, AbstainReason, reasons == 0),
        "evidence_age_ms": pa.array(ages_ms.copy(), mask=ages_ms == UNKNOWN_EVIDENCE_AGE_MS),
        "objects": _build_objects(results["object_count"], batch.objects),
        "hazards": _build_hazards(results["hazard_count"], batch.hazards),
        "tokens": _build_tokens(results["pole_count"], batch.poles, batch.tokens),
        "model_hash": pa.array(batch.model_hashes),
        "is_incomplete": _build_flags(results["incomplete_flag"]),
        "impaired_poles": _build_lists(
            results["impairment_count"], _build_structs(impaired_poles), lacks_coverage
        ),
        "unobserved_area_m": _build_areas(
            results["rectangle_count"], batch.rectangles, lacks_coverage
        ),
        "survey_status": _build_names(results["survey_status"], SurveyStatus, lacks_coverage),
    }
    return pa.table(columns).cast(EXPORT_SCHEMA)
