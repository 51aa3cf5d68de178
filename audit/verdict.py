"""Runs every check on one recording, and prints the figures and violations."""

import gc
import json
import multiprocessing
import os
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain, groupby
from pathlib import Path

from audit.accuracy import check_reported_accuracy, score_received_results
from audit.adapter_checks import ADAPTER_CHECKS
from audit.client_checks import CLIENT_CHECKS
from audit.history import MILLISECOND_NS, History, Violation
from audit.radio_checks import RADIO_CHECKS, load_traffic
from audit.sector_checks import (
    check_fused_frames,
    check_missing_evidence,
    check_outcomes,
    load_outcomes,
    summarize_outcomes,
)

EXAMPLE_COUNT = 3
MAX_BLANK_PERIOD_COUNT = 8
# Each process holds one sector's radio records, about 0.3 GB per recorded minute.
MAX_PROCESS_COUNT = 4

_process_history: History  # Set in the processes of audit_sectors only.


def list_blank_periods(history: History, statuses: dict) -> list[dict]:
    """Return the longest periods in which no watched intersection of a sector had a result."""
    served = {
        (history.watched[intersection].sector, frame)
        for (intersection, frame), status in statuses.items()
        if status == "result"
    }
    expected = {(history.watched[key[0]].sector, key[1]) for key in history.list_expected_keys()}
    periods = []
    for sector in {watched.sector for watched in history.watched.values()}:
        keys = [(sector, frame) for frame in history.frames]
        flags = [key in served or key not in expected for key in keys]
        index = 0
        for is_served, group in groupby(flags):
            frame_count = len(list(group))
            if not is_served:
                periods.append({"sector": sector, "at_s": index / 10, "frames": frame_count})
            index += frame_count
    return sorted(periods, key=lambda period: -period["frames"])[:MAX_BLANK_PERIOD_COUNT]


def summarize_history(history: History) -> dict:
    keys = [key for key in history.list_expected_keys() if key in history.first_digest]
    statuses, contents = {}, Counter()
    for key in keys:
        body = history.parse_body(key)
        statuses[key] = body["abstain_reason"] or "result"
        contents[f"model {body['model_hash']}"] += 1
        contents["incomplete"] += bool(body.get("is_incomplete"))
        contents["with alarm"] += any(item.get("is_alarm") for item in body["hazards"])
    latencies_ms = sorted(
        (history.first_receipt_ns[key] - history.get_capture_ns(*key)) // MILLISECOND_NS
        for key in keys
        if not history.is_in_outage(history.first_receipt_ns[key])
    ) or [None]
    final_counts = Counter()
    for (_, node), digests in history.final_digests.items():
        final_counts[node] += len(digests)
    return {
        "expected_outcomes": len(history.list_expected_keys()),
        "outcomes": Counter(statuses.values()),
        "contents": contents,
        "latency_ms": {
            name: latencies_ms[round(fraction * (len(latencies_ms) - 1))]
            for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1))
        },
        "blank_periods": list_blank_periods(history, statuses),
        "client_events": Counter(
            event[0] for events in history.client_events.values() for event in events
        ),
        "adapter_messages": {
            kind: len(events) for (kind, _), events in history.adapter_events.items()
        }
        | {"sdsm": sum(map(len, history.sensor_messages.values()))},
        "commands": [
            f"{item.text}: {item.duration_s} s, "
            f"until {history.get_elapsed_s(item.finished_ns):.1f} s"
            for item in history.commands
        ],
        "rereads_by_status": Counter(reread.status for reread in history.rereads),
        "replayed_outcomes": sum(map(len, history.replays.values())),
        "final_rereads_by_node": final_counts,
        "clock_offsets_ms": sorted(
            {watched.clock_offset_ns // MILLISECOND_NS for watched in history.watched.values()}
        ),
        "max_recorder_lag_ms": max((lag for _, lag in history.lags), default=0) // MILLISECOND_NS,
    }


def set_process_history(history: History) -> None:
    global _process_history
    _process_history = history


def audit_sector(run_directory: Path, sector: int) -> tuple[int, list, list[Violation]]:
    """Return the sector's number of uplink datagrams, its outcomes and its violations."""
    history, traffic = _process_history, load_traffic(run_directory, sector)
    outcomes = load_outcomes(history, run_directory, sector)
    violations = [item for check in RADIO_CHECKS for item in check(history, traffic)]
    violations += check_outcomes(history, sector, outcomes)
    violations += check_fused_frames(history, traffic, outcomes)
    violations += check_missing_evidence(history, traffic, outcomes)
    return sum(map(len, traffic.uploads.values())), outcomes, violations


def audit_sectors(history: History, run_directory: Path) -> tuple[dict, list[Violation]]:
    """Check the simulator's records in forked processes, which inherit history."""
    sectors = sorted({watched.sector for watched in history.watched.values()})
    process_count = min(len(sectors), len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT)
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(process_count, context, set_process_history, (history,)) as executor:
        results = executor.map(partial(audit_sector, run_directory), sectors)
        datagram_counts, outcomes, violations = zip(*results, strict=True)
    figures = {
        "checked_datagrams": sum(datagram_counts),
        "all_intersections": summarize_outcomes(history, list(chain(*outcomes))),
    }
    return figures, list(chain(*violations))


def audit_history(history: History, run_directory: Path | None) -> tuple[dict, list[Violation]]:
    """Return the figures and violations. Without run_directory, only the recording is checked."""
    gc.disable()  # The rows are acyclic, and traversing millions of them doubles the run time.
    try:
        figures = summarize_history(history)
        violations = [item for check in CLIENT_CHECKS + ADAPTER_CHECKS for item in check(history)]
        if run_directory:
            sector_figures, sector_violations = audit_sectors(history, run_directory)
            figures |= sector_figures
            violations += sector_violations
            figures["accuracy"], accuracy_violations = check_reported_accuracy(run_directory)
            figures["accuracy"]["audit_sample"] = score_received_results(history, run_directory)
            violations += accuracy_violations
        return figures, violations
    finally:
        gc.enable()


def report_verdict(figures: dict, violations: list[Violation], verdict_path: Path) -> int:
    """Print a summary, write every violation to verdict_path, and return the exit status."""
    details = defaultdict(list)
    for violation in violations:
        details[violation.check].append(violation.detail)
    verdict_path.write_text(json.dumps({**figures, "violations": details}, indent=1))
    for name, value in figures.items():
        print(f"{name}: {json.dumps(value)}")
    for check, items in details.items():
        print(f"VIOLATED {check}: {len(items)}", *items[:EXAMPLE_COUNT], sep="\n    ")
    print("audit failed" if violations else "audit passed")
    return 1 if violations else 0
