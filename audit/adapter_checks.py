"""Compares what the NTCIP and MQTT adapters sent with the results that the recorder received."""

import math
from bisect import bisect
from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import pairwise, product

from audit.history import DEADLINE_NS, FRAME_NS, MILLISECOND_NS, SECOND_NS, History, Violation

FAIL_SAFE_NS = SECOND_NS
MIN_BACKUP_TIME_NS = SECOND_NS
CLIENT_TIMEOUT_NS = 350 * MILLISECOND_NS
REACTION_NS = 250 * MILLISECOND_NS
MAX_CALL_AGE_FRAMES = 5
MIN_SCORE = 0.3
# These describe the detectors of audit.adapters.ZONES.
FAIL_SAFE_BIT, OCCUPANCY_BIT = 1, 2
ZONE_X_M, ZONE_Y_M = (0, 4), (-4, 4)
# Half of an SDSM offset step, plus a rounding allowance.
OFFSET_TOLERANCE_M = 0.051


def check_presence(history: History) -> Iterator[Violation]:
    for intersection in history.adapter_intersections:
        messages = {
            kind: history.adapter_events.get((kind, intersection)) for kind in ("ntcip", "mqtt")
        }
        messages["sdsm"] = history.sensor_messages.get(intersection)
        for kind in messages:
            if not messages[kind]:
                yield Violation(
                    "adapter silent", f"no {kind} message for intersection {intersection}"
                )


def is_usable_result(body: dict, needs_complete: bool) -> bool:
    """Detector 1 never has traffic, so it is unobserved in every incomplete result."""
    return body["status"] == "result" and not (needs_complete and body["is_incomplete"])


def check_blindness(history: History) -> Iterator[Violation]:
    """An adapter signals blindness without recent results, and not after a second of results.

    MQTT is checked twice: `result` against complete results, and with `incomplete` against all.
    """
    for ((kind, intersection), events), needs_complete in product(
        history.adapter_events.items(), (True, False)
    ):
        if kind == "ntcip" and not needs_complete:
            continue
        served_statuses = ("result",) if needs_complete else ("result", "incomplete")
        times_ns = [time_ns for time_ns, _ in events]
        result_receipts_ns = {
            key[1]: received_ns
            for key, received_ns in history.first_receipt_ns.items()
            if key[0] == intersection and is_usable_result(history.parse_body(key), needs_complete)
        }
        for frame in history.frames:
            now_ns = history.get_capture_ns(intersection, frame)
            if now_ns < times_ns[0] + SECOND_NS:
                continue
            value = events[bisect(times_ns, now_ns) - 1][1]
            is_blind = value & FAIL_SAFE_BIT if kind == "ntcip" else value not in served_statuses
            ages = [
                age for age in range(20) if result_receipts_ns.get(frame - age, now_ns) < now_ns
            ]
            if kind == "ntcip":
                is_recent = any(age * FRAME_NS <= FAIL_SAFE_NS + REACTION_NS for age in ages)
            else:
                oldest_ns = now_ns - CLIENT_TIMEOUT_NS - REACTION_NS
                is_recent = any(result_receipts_ns[frame - age] >= oldest_ns for age in ages)
            is_served = set(range(3, 13)) <= set(ages) and all(
                frame - age in result_receipts_ns for age in range(3)
            )
            detail = history.describe_key(intersection, frame)
            if not is_blind and not is_recent:
                yield Violation(f"{kind} hides blindness", detail)
            elif is_blind and is_served:
                yield Violation(f"{kind} does not resume", detail)
        if kind == "ntcip":
            for previous_ns, time_ns in pairwise([*times_ns, history.frames.stop * FRAME_NS]):
                if time_ns - previous_ns > MIN_BACKUP_TIME_NS:
                    detail = f"no write for 1 s from {history.get_elapsed_s(previous_ns):.1f} s"
                    yield Violation("ntcip heartbeat", detail)


def list_selected_objects(body: dict) -> list[dict]:
    """Return the objects that have MIN_SCORE, or may be a duplicate of one that has."""
    ids = {item["id"] for item in body["objects"] if item["score"] >= MIN_SCORE}
    return [item for item in body["objects"] if ids & {item["id"], item.get("duplicate_of")}]


def list_allowed_calls(body: dict) -> set[bool]:
    """Return the states of detector 2 that body allows; both if a vehicle is near the zone."""
    allowed_calls = {False}
    for item in list_selected_objects(body):
        if {item["class"], item.get("alternative_class", "pedestrian")} != {"pedestrian"}:
            distance_m = math.hypot(
                max(ZONE_X_M[0] - item["x_m"], 0, item["x_m"] - ZONE_X_M[1]),
                max(ZONE_Y_M[0] - item["y_m"], 0, item["y_m"] - ZONE_Y_M[1]),
            )
            if distance_m == 0:
                return {True}
            if distance_m <= math.hypot(item["length_m"], item["width_m"]) / 2:
                allowed_calls.add(True)
    return allowed_calls


def list_current_results(history: History, intersection: int, time_ns: int) -> list[dict]:
    """Return the results of the last 0.5 s, and back to the last complete one by time_ns."""
    results, is_received = [], False
    for age in range((FAIL_SAFE_NS + REACTION_NS) // FRAME_NS + 1):
        if is_received and age > MAX_CALL_AGE_FRAMES:
            break
        key = (intersection, time_ns // FRAME_NS - age)
        if key in history.first_digest and (body := history.parse_body(key))["status"] == "result":
            results.append(body)
            if not body["is_incomplete"]:  # An incomplete result may not end a call.
                is_received |= history.first_receipt_ns.get(key, math.inf) <= time_ns
    return results


def check_detector_calls(history: History) -> Iterator[Violation]:
    """Outside the fail-safe, each write agrees with a current result. Abstains change no call."""
    for (kind, intersection), events in history.adapter_events.items():
        for time_ns, bits in events if kind == "ntcip" else ():
            results = list_current_results(history, intersection, time_ns)
            allowed_calls = set().union(*map(list_allowed_calls, results))
            if (
                results
                and not bits & FAIL_SAFE_BIT
                and bool(bits & OCCUPANCY_BIT) not in allowed_calls
            ):
                detail = f"{history.describe_key(intersection, time_ns // FRAME_NS)}: bits = {bits}"
                yield Violation("ntcip wrong call", detail)


def parse_message_frame(message: dict) -> int:
    stamp = message["sDSMTimeStamp"]
    fields = [stamp[name] for name in ("year", "month", "day", "hour", "minute")]
    return (int(datetime(*fields, tzinfo=UTC).timestamp()) * 1000 + stamp["second"]) // 100


def has_same_positions(message: dict, objects: list[dict]) -> bool:
    offsets = [item["detObjCommon"]["pos"] for item in message["objects"]]
    return len(offsets) == len(objects) and all(
        any(
            abs(offset["offsetX"] / 10 - item["y_m"]) <= OFFSET_TOLERANCE_M
            and abs(offset["offsetY"] / 10 - item["x_m"]) <= OFFSET_TOLERANCE_M
            for offset in offsets
        )
        for item in objects
    )


def check_sensor_messages(history: History) -> Iterator[Violation]:
    """Each on-time result with an object becomes one SDSM, in order, with the same positions."""
    for intersection, payloads in history.sensor_messages.items():
        messages = [payload["value"] for payload in payloads]
        frames = list(map(parse_message_frame, messages))
        for previous, frame in pairwise(frames):
            if frame <= previous:
                yield Violation("mqtt SDSM order", history.describe_key(intersection, frame))
        messages_by_frame = dict(zip(frames, messages, strict=True))
        for frame in range(min(frames, default=history.frames.stop), history.frames.stop):
            if (key := (intersection, frame)) not in history.first_receipt_ns:
                continue
            objects = list_selected_objects(history.parse_body(key))
            latency_ns = history.first_receipt_ns[key] - history.get_capture_ns(*key)
            if frame in messages_by_frame:
                if not has_same_positions(messages_by_frame[frame], objects):
                    yield Violation("mqtt SDSM content", history.describe_key(*key))
            elif (
                objects and latency_ns <= DEADLINE_NS and not history.is_in_outage(frame * FRAME_NS)
            ):
                yield Violation("mqtt SDSM missing", history.describe_key(*key))


ADAPTER_CHECKS = (check_presence, check_blindness, check_detector_calls, check_sensor_messages)
