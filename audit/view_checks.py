"""Checks of P7 against the scenario's knowledge of which poles could see."""

from collections.abc import Iterator

from audit.history import History, ResultKey, Violation, list_own_poles

# Exclusive limits of evidence_age_ms. The second applies to a pole that repeats an image.
EVIDENCE_AGE_LIMIT_MS = 300
SLOW_EVIDENCE_AGE_LIMIT_MS = 900
# By mode of degrade_poles: how long after its start the pole's earlier views remain evidence.
EVIDENCE_EXPIRY_S = {"blind": 0.3, "noise": 0.3, "frozen": 0.9}


def may_repeat_images(history: History, key: ResultKey) -> bool:
    modes = history.list_pole_fault_modes(list_own_poles(key[0]), history.get_capture_ns(*key))
    return history.has_slow_sensors or "frozen" in modes


def is_pole_blind(history: History, pole: int, elapsed_s: float) -> bool:
    return any(
        fault.start_s + EVIDENCE_EXPIRY_S[fault.mode] < elapsed_s < fault.end_s - 0.1
        for fault in history.pole_faults.get(pole, ())
        if fault.mode in EVIDENCE_EXPIRY_S
    )


def check_views(history: History) -> Iterator[Violation]:
    """A result rests on a recent view of a pole that can see, and lists no blind pole's tokens."""
    for key in history.first_digest:
        body, detail = history.parse_body(key), history.describe_key(*key)
        if body["status"] != "result":
            continue
        is_slow, age_ms = may_repeat_images(history, key), body["evidence_age_ms"]
        limit_ms = SLOW_EVIDENCE_AGE_LIMIT_MS if is_slow else EVIDENCE_AGE_LIMIT_MS
        if age_ms is None or not 0 <= age_ms < limit_ms:
            yield Violation("P7 evidence age", f"{detail}: evidence_age_ms = {age_ms}")
        elapsed_s = history.get_elapsed_s(history.get_capture_ns(*key))
        if all(is_pole_blind(history, pole, elapsed_s) for pole in list_own_poles(key[0])):
            yield Violation("P7 result from blind poles", detail)
        for fused in body["tokens"]:
            if fused["indices"] and is_pole_blind(history, fused["pole"], elapsed_s):
                yield Violation("P7 tokens of a blind pole", f"{detail}: pole {fused['pole']}")
