"""The JSON form of stored results.

Rendering uses integer arithmetic only, so every replica produces the same bytes on any CPU.
Rereads depend on that: the output for a stored format version must never change.

Each _write kernel appends to buffer[:end] and returns the new end. Indices and operands are
unsigned, which spares Numba's corrections for negative indices and floor division.
"""

from collections.abc import Collection, Iterable, Sequence
from typing import Any, Final

import numpy as np

from polefuse.constants import CLASS_NAMES, FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.jit import internal_kernel, kernel
from polefuse.results.chunks import (
    CHUNK_HEADER_BYTES,
    CHUNK_TRAILER_BYTES,
    Chunks,
    Ranges,
    Text,
    close_chunk,
    encode_text,
    write_text,
)
from polefuse.results.coverage import (
    PEDESTRIAN_BIT,
    PROVISIONAL_BIT,
    VEHICLE_BIT,
    ImpairmentReason,
    SurveyStatus,
)
from polefuse.results.row_types import OutcomeRows, Rows, Tables
from polefuse.results.rows import decode_all_tables, parse_header
from polefuse.results.tables import (
    CORRELATION_STEP_COUNT,
    SIGMA_STEP_CM,
    UNKNOWN_EVIDENCE_AGE_MS,
    AbstainReason,
    HazardKind,
)


def _build_text_table(texts: Iterable[str], row_bytes: int) -> Text:
    """Return [text, row_bytes]: each text, padded, with its length in the last byte."""
    rows = "".join(text.ljust(row_bytes - 1) + chr(len(text)) for text in texts)
    return encode_text(rows).reshape(-1, row_bytes)


def _build_flag_table(name: str) -> Text:
    """Return the text of a flag that is false, true or ABSENT_FLAG."""
    return _build_text_table((f',"{name}":false', f',"{name}":true', ""), row_bytes=32)


_EVENT_START: Final = b"id: %d\ndata: "
_EVENT_END: Final = b"\n\n"
_INTERSECTION: Final = encode_text('{"intersection":')
_FRAME: Final = encode_text(',"frame":')
_CAPTURE_TIME: Final = encode_text(',"capture_time_ms":')
_STATUS_BY_REASON: Final = _build_text_table(
    (
        f',"status":"abstain","abstain_reason":"{reason.name.lower()}"'
        if reason
        else ',"status":"result","abstain_reason":null'
        for reason in AbstainReason
    ),
    row_bytes=64,
)
_INCOMPLETE_BY_FLAG: Final = _build_flag_table("is_incomplete")
_EVIDENCE_AGE: Final = encode_text(',"evidence_age_ms":')
_NULL: Final = encode_text("null")
_OBJECTS: Final = encode_text(',"objects":[')
_OBJECT_ID: Final = encode_text('{"id":')
_CLASS_BY_INDEX: Final = _build_text_table(
    (f',"class":"{name}"' for name in CLASS_NAMES), row_bytes=32
)
_SCORE: Final = encode_text(',"score":')
_X: Final = encode_text(',"x_m":')
_Y: Final = encode_text(',"y_m":')
_VX: Final = encode_text(',"vx_m_s":')
_VY: Final = encode_text(',"vy_m_s":')
_HEADING: Final = encode_text(',"heading_rad":')
_LENGTH: Final = encode_text(',"length_m":')
_WIDTH: Final = encode_text(',"width_m":')
_COVARIANCE: Final = encode_text(',"covariance_m2":[')
_DUPLICATE_OF: Final = encode_text(',"duplicate_of":')
_ALTERNATIVE_CLASS_BY_INDEX: Final = _build_text_table(
    (f',"alternative_class":"{name}"' for name in CLASS_NAMES), row_bytes=40
)
_SURVEY_STATUS_BY_INDEX: Final = _build_text_table(
    (f',"survey_status":"{status.name.lower()}"' for status in SurveyStatus), row_bytes=32
)
_IMPAIRED_POLES: Final = encode_text(',"impaired_poles":[')
_REASON_BY_INDEX: Final = _build_text_table(
    (f',"reason":"{reason.name.lower()}"}}' for reason in ImpairmentReason), row_bytes=32
)
_VEHICLE_AREA: Final = encode_text('],"unobserved_area_m":{"vehicles":[')
_PEDESTRIAN_AREA: Final = encode_text('],"pedestrians":[')
_PROVISIONAL_END: Final = encode_text('],"is_provisional":true}')
_HAZARDS: Final = encode_text('],"hazards":[')
_A_ID: Final = encode_text('{"a_id":')
_B_ID: Final = encode_text(',"b_id":')
_KIND_BY_INDEX: Final = _build_text_table(
    (f',"kind":"{kind.name.lower()}"' for kind in HazardKind), row_bytes=32
)
_TIME_TO_COLLISION: Final = encode_text(',"time_to_collision_s":')
_ALARM_BY_FLAG: Final = _build_flag_table("is_alarm")
_TOKENS: Final = encode_text('],"tokens":[')
_POLE: Final = encode_text('{"pole":')
_INDICES: Final = encode_text(',"indices":[')
_RATES: Final = encode_text('],"rates":[')
_COMMA: Final = encode_text(",")
_MINUS: Final = encode_text("-")
_POINT: Final = encode_text(".")
_ARRAY_START: Final = encode_text("[")
_ARRAY_END: Final = encode_text("]")
_OBJECT_END: Final = encode_text("}")
_ARRAY_AND_OBJECT_END: Final = encode_text("]}")
_SMALL_INTEGERS: Final = _build_text_table(map(str, range(256)), row_bytes=4)
_ASCII_ZERO: Final = ord("0")

# Decimal places of a fixed-point number.
_TENTHS, _HUNDREDTHS, _THOUSANDTHS, _TEN_THOUSANDTHS = np.arange(1, 5)
# Bounds on the text of one row, which include the padding that a table's last text writes.
_MAX_ROW_BYTES: Final = 320
_MAX_TOKEN_BYTES: Final = 12
_MAX_COVERAGE_ROW_BYTES: Final = 72
_ALL_IDS: Final = 0, 2**32 - 1
# The buffer, the text before and after each result, frame, capture_time_ms, and the lowest and the
# highest intersection ID.
_Request = tuple[Text, bytes, bytes, int, int, tuple[int, int]]


@internal_kernel
def _write_text_if(buffer: Text, end: int, text: Text, condition: bool) -> int:
    """Write text, and keep it only if condition holds. A branch would be mispredicted."""
    write_text(buffer, end, text)
    return end + len(text) * condition


@internal_kernel
def _write_table_text(buffer: Text, end: int, table: Text, index: np.uint64) -> int:
    """Write a whole row, which has a constant length, and keep the text without its padding."""
    write_text(buffer, end, table[index])
    return end + int(table[index, -1])


@internal_kernel
def _write_digits(buffer: Text, end: int, value: np.uint64, digit_count: int) -> int:
    """Write the last digit_count decimal digits of value."""
    for index in range(digit_count):
        digit = value % np.uint64(10)
        buffer[np.uint64(end + digit_count - 1 - index)] = np.uint64(_ASCII_ZERO) + digit
        value //= np.uint64(10)
    return end + digit_count


@internal_kernel
def _write_integer(buffer: Text, end: int, value: np.uint64) -> int:
    if value < np.uint64(len(_SMALL_INTEGERS)):
        return _write_table_text(buffer, end, _SMALL_INTEGERS, value)
    digit_count, limit = 3, np.uint64(1000)
    while value >= limit:
        digit_count += 1
        limit *= np.uint64(10)
    return _write_digits(buffer, end, value, digit_count)


@internal_kernel
def _write_integer_field(buffer: Text, end: int, name: Text, value: np.int64) -> int:
    end = _write_text_if(buffer, write_text(buffer, end, name), _MINUS, bool(value < 0))
    return _write_integer(buffer, end, np.uint64(abs(value)))


@internal_kernel
def _write_decimal_field(
    buffer: Text, end: int, name: Text, value: np.int64, places: np.intp
) -> int:
    """Write name, and value / 10 ** places."""
    whole_part = magnitude = np.uint64(abs(value))
    for _ in range(places):
        whole_part //= np.uint64(10)
    end = _write_text_if(buffer, write_text(buffer, end, name), _MINUS, bool(value < 0))
    end = write_text(buffer, _write_integer(buffer, end, whole_part), _POINT)
    return _write_digits(buffer, end, magnitude, int(places))


@internal_kernel
def _write_object(buffer: Text, end: int, objects: Rows, index: int) -> int:
    row = objects[index]
    sigma_x_cm = row["sigma_x_steps"] * SIGMA_STEP_CM
    sigma_y_cm = row["sigma_y_steps"] * SIGMA_STEP_CM
    steps = row["correlation_steps"]
    xy_cm2 = np.sign(steps) * (sigma_x_cm * sigma_y_cm * abs(steps) // CORRELATION_STEP_COUNT)
    end = _write_integer_field(buffer, end, _OBJECT_ID, np.int64(row["id"]))
    end = _write_table_text(buffer, end, _CLASS_BY_INDEX, np.uint64(row["class_index"]))
    write = _write_decimal_field
    end = write(buffer, end, _SCORE, np.int64(row["score_permille"]), _THOUSANDTHS)
    end = write(buffer, end, _X, np.int64(row["x_cm"]), _HUNDREDTHS)
    end = write(buffer, end, _Y, np.int64(row["y_cm"]), _HUNDREDTHS)
    end = write(buffer, end, _VX, np.int64(row["vx_cm_s"]), _HUNDREDTHS)
    end = write(buffer, end, _VY, np.int64(row["vy_cm_s"]), _HUNDREDTHS)
    end = write(buffer, end, _HEADING, np.int64(row["heading_centirad"]), _HUNDREDTHS)
    end = write(buffer, end, _LENGTH, np.int64(row["length_dm"] + row["extra_length_dm"]), _TENTHS)
    end = write(buffer, end, _WIDTH, np.int64(row["width_dm"]), _TENTHS)
    end = write(buffer, end, _COVARIANCE, sigma_x_cm * sigma_x_cm, _TEN_THOUSANDTHS)
    end = write(buffer, end, _COMMA, xy_cm2, _TEN_THOUSANDTHS)
    end = write(buffer, end, _COMMA, sigma_y_cm * sigma_y_cm, _TEN_THOUSANDTHS)
    end = write_text(buffer, end, _ARRAY_END)
    if row["duplicate_number"]:
        duplicate_id = np.int64(objects[row["duplicate_number"] - 1]["id"])
        end = _write_integer_field(buffer, end, _DUPLICATE_OF, duplicate_id)
    if row["alternative_class_number"]:
        class_index = np.uint64(row["alternative_class_number"] - 1)
        end = _write_table_text(buffer, end, _ALTERNATIVE_CLASS_BY_INDEX, class_index)
    return write_text(buffer, end, _OBJECT_END)


@internal_kernel
def _write_hazard(buffer: Text, end: int, row: Any) -> int:
    end = _write_integer_field(buffer, end, _A_ID, np.int64(row["a_id"]))
    end = _write_integer_field(buffer, end, _B_ID, np.int64(row["b_id"]))
    end = _write_table_text(buffer, end, _KIND_BY_INDEX, np.uint64(row["kind"]))
    end = _write_decimal_field(buffer, end, _SCORE, np.int64(row["score_permille"]), _THOUSANDTHS)
    time_cs = np.int64(row["time_to_collision_cs"])
    end = _write_decimal_field(buffer, end, _TIME_TO_COLLISION, time_cs, _HUNDREDTHS)
    end = _write_table_text(buffer, end, _ALARM_BY_FLAG, np.uint64(row["alarm_flag"]))
    return write_text(buffer, end, _OBJECT_END)


@internal_kernel
def _write_pole(buffer: Text, end: int, pole: np.int64, tokens: Rows) -> int:
    end = write_text(buffer, _write_integer_field(buffer, end, _POLE, pole), _INDICES)
    index = np.uint64(0)
    for rank in range(len(tokens)):
        index += tokens[rank]["index_step"]
        end = _write_integer(buffer, _write_text_if(buffer, end, _COMMA, rank > 0), index)
    end = write_text(buffer, end, _RATES)
    for rank in range(len(tokens)):
        rate = np.uint64(tokens[rank]["rate"])
        end = _write_integer(buffer, _write_text_if(buffer, end, _COMMA, rank > 0), rate)
    return write_text(buffer, end, _ARRAY_AND_OBJECT_END)


@internal_kernel
def _write_summary(buffer: Text, end: int, row: Any, frame: int, capture_time_ms: int) -> int:
    end = _write_integer_field(buffer, end, _INTERSECTION, np.int64(row["intersection"]))
    end = _write_integer_field(buffer, end, _FRAME, np.int64(frame))
    end = _write_integer_field(buffer, end, _CAPTURE_TIME, np.int64(capture_time_ms))
    end = _write_table_text(buffer, end, _STATUS_BY_REASON, np.uint64(row["abstain_reason"]))
    end = _write_table_text(buffer, end, _INCOMPLETE_BY_FLAG, np.uint64(row["incomplete_flag"]))
    if row["evidence_age_ms"] == UNKNOWN_EVIDENCE_AGE_MS:
        return write_text(buffer, write_text(buffer, end, _EVIDENCE_AGE), _NULL)
    return _write_integer_field(buffer, end, _EVIDENCE_AGE, np.int64(row["evidence_age_ms"]))


@internal_kernel
def _write_area(buffer: Text, end: int, rectangles: Rows, user_bit: int) -> int:
    start = end
    for row in rectangles:
        if row["user_mask"] & user_bit:
            end = _write_text_if(buffer, end, _COMMA, end > start)
            end = _write_integer_field(buffer, end, _ARRAY_START, np.int64(row["west_m"]))
            for edge_m in (row["south_m"], row["east_m"], row["north_m"]):
                end = _write_integer_field(buffer, end, _COMMA, np.int64(edge_m))
            end = write_text(buffer, end, _ARRAY_END)
    return end


@internal_kernel
def _write_coverage(buffer: Text, end: int, impairments: Rows, rectangles: Rows) -> int:
    end = write_text(buffer, end, _IMPAIRED_POLES)
    for index in range(len(impairments)):
        row, end = impairments[index], _write_text_if(buffer, end, _COMMA, index > 0)
        end = _write_integer_field(buffer, end, _POLE, np.int64(row["pole"]))
        end = _write_table_text(buffer, end, _REASON_BY_INDEX, np.uint64(row["reason"]))
    end = _write_area(buffer, write_text(buffer, end, _VEHICLE_AREA), rectangles, VEHICLE_BIT)
    end = _write_area(buffer, write_text(buffer, end, _PEDESTRIAN_AREA), rectangles, PEDESTRIAN_BIT)
    if len(rectangles) and rectangles[0]["user_mask"] & PROVISIONAL_BIT:
        return write_text(buffer, end, _PROVISIONAL_END)
    return write_text(buffer, end, _ARRAY_AND_OBJECT_END)


@internal_kernel
def _write_arrays(
    buffer: Text, end: int, objects: Rows, hazards: Rows, poles: Rows, tokens: Rows
) -> int:
    """Write one result's rows, and leave the array of its tokens open."""
    end = write_text(buffer, end, _OBJECTS)
    for index in range(len(objects)):
        end = _write_object(buffer, _write_text_if(buffer, end, _COMMA, index > 0), objects, index)
    end = write_text(buffer, end, _HAZARDS)
    for index in range(len(hazards)):
        end = _write_hazard(buffer, _write_text_if(buffer, end, _COMMA, index > 0), hazards[index])
    end = write_text(buffer, end, _TOKENS)
    for index in range(len(poles)):
        pole, token_count = np.int64(poles[index]["pole"]), poles[index]["token_count"]
        end = _write_text_if(buffer, end, _COMMA, index > 0)
        end = _write_pole(buffer, end, pole, tokens[:token_count])
        tokens = tokens[token_count:]
    return end


@kernel
def _render_rows(tables: Tables, request: _Request) -> Ranges:
    """Write one chunk per selected result of OutcomeRows.tables; return the ranges of Chunks."""
    results, objects, hazards, poles, tokens, impairments, rectangles = tables
    buffer, prefix_bytes, suffix_bytes, frame, capture_time_ms, id_bounds = request
    ranges = np.empty((len(results), 3), np.int64)
    prefix, suffix = np.frombuffer(prefix_bytes, np.uint8), np.frombuffer(suffix_bytes, np.uint8)
    end = count = 0
    for result in results:
        own_objects, objects = objects[: result["object_count"]], objects[result["object_count"] :]
        own_hazards, hazards = hazards[: result["hazard_count"]], hazards[result["hazard_count"] :]
        own_poles, poles = poles[: result["pole_count"]], poles[result["pole_count"] :]
        impairment_count, rectangle_count = result["impairment_count"], result["rectangle_count"]
        own_impairments, impairments = (
            impairments[:impairment_count],
            impairments[impairment_count:],
        )
        own_rectangles, rectangles = rectangles[:rectangle_count], rectangles[rectangle_count:]
        if id_bounds[0] <= result["intersection"] <= id_bounds[1]:
            start = end
            end = write_text(buffer, start + CHUNK_HEADER_BYTES, prefix)
            end = _write_summary(buffer, end, result, frame, capture_time_ms)
            if result["has_coverage"]:
                status = np.uint64(result["survey_status"])
                end = _write_table_text(buffer, end, _SURVEY_STATUS_BY_INDEX, status)
                end = _write_coverage(buffer, end, own_impairments, own_rectangles)
            end = _write_arrays(buffer, end, own_objects, own_hazards, own_poles, tokens)
            end = write_text(buffer, end, suffix)
            end = close_chunk(buffer, start, end, result["intersection"], ranges[count])
            count += 1
        for pole in own_poles:
            tokens = tokens[pole["token_count"] :]
    return ranges[:count]


@kernel
def _render_outcome(
    packed: bytes, word_count: int, row_counts: tuple[int, ...], request: _Request
) -> Ranges:
    return _render_rows(decode_all_tables(packed, word_count, row_counts), request)


def _build_request(
    model_hash: bytes,
    phase_ns: int,
    row_counts: Sequence[int],
    frame: int,
    id_bounds: tuple[int, int],
) -> _Request:
    """row_counts is in the stored order or that of ROW_DTYPES."""
    result_count, *other_counts, token_count, impairment_count, rectangle_count = row_counts
    max_bytes = (
        result_count * (2 * _MAX_ROW_BYTES + len(model_hash))
        + sum(other_counts) * _MAX_ROW_BYTES
        + token_count * _MAX_TOKEN_BYTES
        + (impairment_count + rectangle_count) * _MAX_COVERAGE_ROW_BYTES
    )
    suffix = b'],"model_hash":"%b"}%b' % (model_hash, _EVENT_END)
    capture_time_ms = (frame * FRAME_PERIOD_NS + phase_ns) // MILLISECOND_NS
    buffer = np.empty(max_bytes, np.uint8)
    return buffer, _EVENT_START % frame, suffix, frame, capture_time_ms, id_bounds


def render_events(packed: bytes, frame: int, id_bounds: tuple[int, int] = _ALL_IDS) -> Chunks:
    """Return the Server-Sent Event of each result of a stored outcome within id_bounds."""
    model_hash, phase_ns, word_count, row_counts = parse_header(packed)
    request = _build_request(model_hash, phase_ns, row_counts, frame, id_bounds)
    return Chunks(request[0].data, _render_outcome(packed, word_count, row_counts, request))


def format_result_event(frame: int, result: bytes) -> bytes:
    """Return the Server-Sent Event that carries one result's JSON."""
    return _EVENT_START % frame + result + _EVENT_END


def _extract_results(events: Chunks, frame: int) -> dict[int, bytes]:
    return events.extract_contents(len(_EVENT_START % frame), len(_EVENT_END))


def render_decoded(rows: OutcomeRows, frame: int) -> dict[int, bytes]:
    """Like render_results, for an outcome that is not packed."""
    model_hash, row_counts = rows.model_hash.encode(), list(map(len, rows.tables))
    request = _build_request(model_hash, rows.phase_ns, row_counts, frame, _ALL_IDS)
    return _extract_results(Chunks(request[0].data, _render_rows(rows.tables, request)), frame)


def render_results(packed: bytes, frame: int) -> dict[int, bytes]:
    """Return one line of JSON per intersection ID of the stored outcome of frame."""
    return _extract_results(render_events(packed, frame), frame)


def render_result(packed: bytes, frame: int, intersection: int) -> bytes | None:
    """Return one intersection's line of JSON, or None if the outcome does not cover it."""
    events = render_events(packed, frame, (intersection, intersection))
    return _extract_results(events, frame).get(intersection)


def render_lines(packed: bytes, frame: int, intersection_ids: Collection[int] | None) -> bytes:
    """Return the JSON Lines of the results of intersection_ids, or of all if that is None."""
    ids = None if intersection_ids is None else set(intersection_ids)
    buffer, ranges = render_events(packed, frame, (min(ids), max(ids)) if ids else _ALL_IDS)
    # Each line keeps the first of the two line feeds of _EVENT_END.
    head, tail = CHUNK_HEADER_BYTES + len(_EVENT_START % frame), CHUNK_TRAILER_BYTES + 1
    rows = ranges.tolist()
    return b"".join(
        [buffer[start + head : end - tail] for key, start, end in rows if ids is None or key in ids]
    )
