"""Conversion between a sector's outcome and the bytes that replicas store."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, kernel
from polefuse.results.coverage import ALL_USERS_MASK, WHOLE_AREA_M
from polefuse.results.row_types import (
    HAZARD_ROW,
    IMPAIRMENT_ROW,
    OBJECT_ROW,
    POLE_ROW,
    RECTANGLE_ROW,
    RESULT_ROW,
    ROW_DTYPES,
    TOKEN_ROW,
    OutcomeRows,
    Rows,
)
from polefuse.results.rows import (
    Encoding,
    allocate_words,
    decode_rows,
    encode_all_tables,
    encode_rows,
    finish_outcome,
)
from polefuse.results.tables import (
    CORRELATION_STEP_COUNT,
    NO_DUPLICATE,
    SIGMA_STEP_CM,
    UNKNOWN_EVIDENCE_AGE_MS,
    AbstainReason,
    AreaTable,
    HazardTable,
    ImpairmentTable,
    ObjectTable,
    SectorOutcome,
    TokenTable,
)

_EDGE_NAMES = ("west_m", "south_m", "east_m", "north_m")
_UINT8_MAX = 2**8 - 1
_INT16_MAX = 2**15 - 1
_INT32_MAX = 2**31 - 1
_SIGMA_STEPS_PER_M = 100 / SIGMA_STEP_CM


@internal_kernel
def _round_within(value: float, lowest: int, highest: int) -> int:
    """Round value and saturate it to [lowest, highest]. NaN becomes lowest."""
    return round(min(value, highest)) if value > lowest else lowest


@internal_kernel
def _round_hundredths(value: float) -> int:
    return _round_within(value * 100.0, -_INT16_MAX, _INT16_MAX)


@internal_kernel
def _find_duplicate_number(objects: ObjectTable, result_index: int, index: int) -> int:
    """Return the duplicate_number of the object at index; 0 if its result lacks the duplicate."""
    if objects.duplicate_ids[index] != NO_DUPLICATE:
        start = objects.offsets[result_index]
        for other in range(start, objects.offsets[result_index + 1]):
            if other != index and objects.object_ids[other] == objects.duplicate_ids[index]:
                return int(other - start + 1)
    return 0


@internal_kernel
def _quantize_objects(objects: ObjectTable, results: Rows, rows: Rows) -> int:
    """Fill rows and the results' object_count, skipping abstains. Return the row count."""
    row_count = 0
    for result_index in range(len(results)):
        if results[result_index]["abstain_reason"]:
            continue
        for index in range(objects.offsets[result_index], objects.offsets[result_index + 1]):
            row = rows[row_count]
            row["id"] = objects.object_ids[index]
            row["class_index"] = objects.class_indices[index]
            row["score_permille"] = _round_within(objects.scores[index] * 1000.0, 0, 1000)
            row["x_cm"] = _round_hundredths(objects.position_xy_m[index, 0])
            row["y_cm"] = _round_hundredths(objects.position_xy_m[index, 1])
            row["vx_cm_s"] = _round_hundredths(objects.velocity_xy_m_s[index, 0])
            row["vy_cm_s"] = _round_hundredths(objects.velocity_xy_m_s[index, 1])
            turn_rad = objects.heading_rad[index] + np.pi
            if not 0 <= turn_rad < 2 * np.pi:  # The remainder is a slow library call.
                turn_rad %= 2 * np.pi
            row["heading_centirad"] = _round_hundredths(turn_rad - np.pi)
            length_dm = _round_within(objects.size_m[index, 0] * 10.0, 0, _INT16_MAX)
            row["length_dm"] = min(length_dm, _UINT8_MAX)
            row["extra_length_dm"] = max(length_dm - _UINT8_MAX, 0)
            row["duplicate_number"] = _find_duplicate_number(objects, result_index, index)
            row["alternative_class_number"] = objects.alternative_class_indices[index] + 1
            row["width_dm"] = _round_within(objects.size_m[index, 1] * 10.0, 0, _UINT8_MAX)
            xx, xy, yy = objects.position_covariance_m2[index]
            # These limits keep the rounded covariance positive definite.
            row["sigma_x_steps"] = _round_within(np.sqrt(xx) * _SIGMA_STEPS_PER_M, 1, _UINT8_MAX)
            row["sigma_y_steps"] = _round_within(np.sqrt(yy) * _SIGMA_STEPS_PER_M, 1, _UINT8_MAX)
            row["correlation_steps"] = _round_within(
                CORRELATION_STEP_COUNT * xy / np.sqrt(xx * yy + 1e-12),
                1 - CORRELATION_STEP_COUNT,
                CORRELATION_STEP_COUNT - 1,
            )
            results[result_index]["object_count"] += 1
            row_count += 1
    return row_count


@internal_kernel
def _quantize_hazards(hazards: HazardTable, results: Rows, rows: Rows) -> int:
    """Fill rows and the results' hazard_count, skipping abstains. Return the row count."""
    row_count = 0
    for result_index in range(len(results)):
        if results[result_index]["abstain_reason"]:
            continue
        for index in range(hazards.offsets[result_index], hazards.offsets[result_index + 1]):
            row = rows[row_count]
            row["a_id"] = hazards.object_ids[index, 0]
            row["b_id"] = hazards.object_ids[index, 1]
            row["kind"] = hazards.kinds[index]
            row["score_permille"] = _round_within(hazards.scores[index] * 1000.0, 0, 1000)
            row["time_to_collision_cs"] = _round_within(
                hazards.time_to_collision_s[index] * 100.0, 0, _INT16_MAX
            )
            row["alarm_flag"] = hazards.is_alarm[index]
            results[result_index]["hazard_count"] += 1
            row_count += 1
    return row_count


@internal_kernel
def _group_tokens(tokens: TokenTable, results: Rows, poles: Rows, rows: Rows) -> tuple[int, int]:
    """Fill poles, rows and the results' pole_count, skipping abstains. Return both row counts."""
    pole_count = row_count = 0
    for result_index in range(len(results)):
        if results[result_index]["abstain_reason"]:
            continue
        previous_pole, previous_index, first_pole, token_count = -1, 0, pole_count, 0
        for position in range(tokens.offsets[result_index], tokens.offsets[result_index + 1]):
            token = np.uint64(position)
            pole, index = tokens.pole_ids[token], tokens.indices[token]
            is_same = pole == previous_pole  # A branch on it would be mispredicted.
            pole_count, token_count = pole_count + (not is_same), token_count * is_same + 1
            pole_row, row = poles[np.uint64(pole_count - 1)], rows[np.uint64(row_count)]
            pole_row["pole"], pole_row["token_count"] = pole, token_count
            row["index_step"], row["rate"] = index - previous_index * is_same, tokens.rates[token]
            previous_pole, previous_index, row_count = pole, index, row_count + 1
        results[result_index]["pole_count"] = pole_count - first_pole
    return pole_count, row_count


@internal_kernel
def _copy_impairments(impairments: ImpairmentTable, results: Rows, rows: Rows) -> int:
    """Fill rows and the results' impairment_count, skipping abstains. Return the row count."""
    row_count = 0
    for result_index, result in enumerate(results):
        start, end = impairments.offsets[result_index], impairments.offsets[result_index + 1]
        for index in range(start, end if result["has_coverage"] else start):
            rows[row_count]["pole"] = impairments.pole_ids[index]
            rows[row_count]["reason"] = impairments.reasons[index]
            result["impairment_count"] += 1
            row_count += 1
    return row_count


@internal_kernel
def _copy_rectangles(area: AreaTable, results: Rows, rows: Rows) -> int:
    """Fill rows and the results' rectangle_count, skipping abstains. Return the row count.

    Afterwards, every incomplete result has a rectangle.
    """
    row_count = 0
    for result_index, result in enumerate(results):
        start, end = area.offsets[result_index], area.offsets[result_index + 1]
        count = max(end - start, result["incomplete_flag"]) * result["has_coverage"]
        for index in range(start, start + count):
            row, edges_m = rows[row_count], area.rectangles_m
            if index < end:
                row["west_m"], row["south_m"], row["east_m"], row["north_m"] = edges_m[index]
                row["user_mask"] = area.user_masks[index]
            else:
                row["west_m"], row["south_m"], row["east_m"], row["north_m"] = WHOLE_AREA_M
                row["user_mask"] = ALL_USERS_MASK
            row_count += 1
        result["rectangle_count"] = count
        result["incomplete_flag"] *= result["has_coverage"]
    return row_count


@kernel
def _encode_outcome(
    columns: tuple[NDArray[Any], ...],
    fields: tuple[tuple[NDArray[Any], ...], ...],
    words: bytearray,
) -> Encoding:
    """Convert columns and tables to fixed-point rows, and pass those to encode_all_tables.

    fields holds the tables as plain tuples, whose types Numba finds faster than named ones.
    """
    tables = (
        ObjectTable(*fields[0]),
        HazardTable(*fields[1]),
        TokenTable(*fields[2]),
        ImpairmentTable(*fields[3]),
        AreaTable(*fields[4]),
    )
    intersection_ids, abstain_reasons, evidence_ages_ms, is_incomplete, survey_statuses = columns
    results = np.zeros(len(intersection_ids), RESULT_ROW)
    objects = np.empty(tables[0].offsets[-1], OBJECT_ROW)
    hazards = np.empty(tables[1].offsets[-1], HAZARD_ROW)
    poles = np.empty(tables[2].offsets[-1], POLE_ROW)
    tokens = np.empty(tables[2].offsets[-1], TOKEN_ROW)
    impairments = np.empty(tables[3].offsets[-1], IMPAIRMENT_ROW)
    rectangles = np.empty(tables[4].offsets[-1] + len(results), RECTANGLE_ROW)
    for index, result in enumerate(results):
        result["intersection"] = intersection_ids[index]
        result["abstain_reason"] = abstain_reasons[index]
        result["evidence_age_ms"] = min(evidence_ages_ms[index], _INT32_MAX)
        result["incomplete_flag"] = is_incomplete[index]
        result["has_coverage"] = not abstain_reasons[index]
        result["survey_status"] = survey_statuses[index] * result["has_coverage"]
    object_count = _quantize_objects(tables[0], results, objects)
    hazard_count = _quantize_hazards(tables[1], results, hazards)
    pole_count, token_count = _group_tokens(tables[2], results, poles, tokens)
    rows = objects[:object_count], hazards[:hazard_count], poles[:pole_count], tokens[:token_count]
    impairments = impairments[: _copy_impairments(tables[3], results, impairments)]
    rectangles = rectangles[: _copy_rectangles(tables[4], results, rectangles)]
    return encode_all_tables((results, *rows, impairments, rectangles), words)


def pack_outcome(outcome: SectorOutcome) -> bytes:
    """Return the stored form of outcome. An abstain keeps no rows of its tables."""
    result_count = len(outcome.intersection_ids)
    objects, hazards, tokens = outcome.objects, outcome.hazards, outcome.tokens
    tables = objects, hazards, tokens, outcome.impairments, outcome.unobserved
    for table in tables:
        if len(table.offsets) != result_count + 1:
            raise ValueError(
                f"{type(table).__name__}.offsets has length {len(table.offsets)}, "
                f"expected {result_count + 1}"
            )
    words = allocate_words(
        RESULT_ROW.itemsize * result_count
        + OBJECT_ROW.itemsize * objects.offsets.item(-1)
        + HAZARD_ROW.itemsize * hazards.offsets.item(-1)
        + (POLE_ROW.itemsize + TOKEN_ROW.itemsize) * tokens.offsets.item(-1)
        + IMPAIRMENT_ROW.itemsize * outcome.impairments.offsets.item(-1)
        + RECTANGLE_ROW.itemsize * (outcome.unobserved.offsets.item(-1) + result_count)
    )
    columns = (
        outcome.intersection_ids,
        outcome.abstain_reasons,
        outcome.evidence_age_ms,
        outcome.is_incomplete,
        outcome.survey_statuses,
    )
    encoding = _encode_outcome(columns, tuple(map(tuple, tables)), words)
    return finish_outcome(outcome.model_hash, outcome.phase_ns, words, encoding)


def pack_abstain(
    model_hash: str,
    phase_ns: int,
    intersection_ids: NDArray[np.int64],
    reason: AbstainReason,
    evidence_ages_ms: NDArray[np.int64] | None = None,
) -> bytes:
    """Return the stored outcome in which every intersection abstains.

    Without evidence_ages_ms, the ages are unknown, and the outcome is valid for any frame.
    """
    results = np.zeros(len(intersection_ids), RESULT_ROW)
    results["intersection"] = intersection_ids
    results["abstain_reason"] = reason
    results["evidence_age_ms"] = UNKNOWN_EVIDENCE_AGE_MS
    if evidence_ages_ms is not None:
        results["evidence_age_ms"] = np.minimum(evidence_ages_ms, _INT32_MAX)
    empty_tables = (np.zeros(0, dtype) for dtype in ROW_DTYPES[1:])
    return encode_rows(OutcomeRows(model_hash, phase_ns, results, *empty_tables))


def _compute_offsets(counts: NDArray[Any]) -> NDArray[np.int64]:
    offsets = np.zeros(len(counts) + 1, np.int64)
    np.cumsum(counts, dtype=np.int64, out=offsets[1:])
    return offsets


def _scale_field(rows: Rows, field: str, step: float) -> NDArray[np.float32]:
    return rows[field].astype(np.float32) * np.float32(step)


def _scale_fields(rows: Rows, fields: tuple[str, str], step: float) -> NDArray[np.float32]:
    return np.column_stack([_scale_field(rows, field, step) for field in fields])


def _expand_objects(results: Rows, rows: Rows) -> ObjectTable:
    sigma_x_m = _scale_field(rows, "sigma_x_steps", 1 / _SIGMA_STEPS_PER_M)
    sigma_y_m = _scale_field(rows, "sigma_y_steps", 1 / _SIGMA_STEPS_PER_M)
    correlation = _scale_field(rows, "correlation_steps", 1 / CORRELATION_STEP_COUNT)
    offsets, numbers = _compute_offsets(results["object_count"]), rows["duplicate_number"]
    duplicate_rows = offsets[:-1].repeat(results["object_count"]) + numbers - 1
    size_m = _scale_fields(rows, ("length_dm", "width_dm"), 0.1)
    size_m[:, 0] += _scale_field(rows, "extra_length_dm", 0.1)
    return ObjectTable(
        offsets=offsets,
        object_ids=rows["id"].astype(np.uint32),
        class_indices=rows["class_index"].astype(np.uint8),
        scores=_scale_field(rows, "score_permille", 0.001),
        position_xy_m=_scale_fields(rows, ("x_cm", "y_cm"), 0.01),
        velocity_xy_m_s=_scale_fields(rows, ("vx_cm_s", "vy_cm_s"), 0.01),
        heading_rad=_scale_field(rows, "heading_centirad", 0.01),
        size_m=size_m,
        position_covariance_m2=np.column_stack(
            [sigma_x_m**2, correlation * sigma_x_m * sigma_y_m, sigma_y_m**2]
        ),
        duplicate_ids=np.where(numbers, rows["id"][duplicate_rows].astype(np.int64), NO_DUPLICATE),
        alternative_class_indices=rows["alternative_class_number"].astype(np.int8) - np.int8(1),
    )


def _expand_hazards(results: Rows, rows: Rows) -> HazardTable:
    return HazardTable(
        offsets=_compute_offsets(results["hazard_count"]),
        object_ids=np.column_stack([rows["a_id"], rows["b_id"]]),
        kinds=rows["kind"].astype(np.uint8),
        scores=_scale_field(rows, "score_permille", 0.001),
        time_to_collision_s=_scale_field(rows, "time_to_collision_cs", 0.01),
        is_alarm=rows["alarm_flag"] == 1,
    )


def _expand_tokens(results: Rows, poles: Rows, rows: Rows) -> TokenTable:
    token_counts = poles["token_count"]
    pole_offsets = _compute_offsets(token_counts)
    step_sums = _compute_offsets(rows["index_step"])
    indices = step_sums[1:] - np.repeat(step_sums[pole_offsets[:-1]], token_counts)
    return TokenTable(
        offsets=pole_offsets[_compute_offsets(results["pole_count"])],
        pole_ids=np.repeat(poles["pole"].astype(np.int64), token_counts),
        indices=indices.astype(np.uint8),
        rates=rows["rate"].astype(np.uint16),
    )


def unpack_outcome(packed: bytes) -> SectorOutcome:
    """Invert pack_outcome, up to its rounding."""
    rows = decode_rows(packed)
    return SectorOutcome(
        model_hash=rows.model_hash,
        phase_ns=rows.phase_ns,
        intersection_ids=rows.results["intersection"].astype(np.int64),
        abstain_reasons=rows.results["abstain_reason"].astype(np.uint8),
        evidence_age_ms=rows.results["evidence_age_ms"].astype(np.int64),
        objects=_expand_objects(rows.results, rows.objects),
        hazards=_expand_hazards(rows.results, rows.hazards),
        tokens=_expand_tokens(rows.results, rows.poles, rows.tokens),
        is_incomplete=rows.results["incomplete_flag"] == 1,
        impairments=ImpairmentTable(
            _compute_offsets(rows.results["impairment_count"]),
            rows.impairments["pole"].astype(np.int64),
            rows.impairments["reason"].astype(np.uint8),
        ),
        unobserved=AreaTable(
            _compute_offsets(rows.results["rectangle_count"]),
            np.column_stack([rows.rectangles[name] for name in _EDGE_NAMES]),
            rows.rectangles["user_mask"].astype(np.uint8),
        ),
        survey_statuses=rows.results["survey_status"].astype(np.uint8),
    )
