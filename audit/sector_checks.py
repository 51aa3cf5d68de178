"""Checks of all intersections of a sector, from the records of the simulator's subscribers."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import pyarrow.compute as pc
import pyarrow.dataset as ds

from audit.history import DEADLINE_NS, FRAME_NS, MILLISECOND_NS, History, Violation, list_own_poles
from audit.radio_checks import EVIDENCE_FRAME_COUNT, SectorTraffic, is_delivered_by, load_rows

# A frame must contain tokens if the radio delivered this many uploads of tokens by this age.
MIN_UPLOAD_COUNT = 20
MAX_UPLOAD_AGE_NS = 100 * MILLISECOND_NS
# An intersection has evidence if each of its healthy poles had an upload delivered by this age in
# the last EVIDENCE_FRAME_COUNT frames, and together at least that many. Fewer uploads may all have
# gone to a node that just failed.
EVIDENCE_UPLOAD_AGE_NS = 50 * MILLISECOND_NS


class Outcome(NamedTuple):
    intersection: int
    frame: int
    capture_ns: int
    latency_ns: int | None = None  # of the first copy; None if there was none
    abstain_reason: str | None = None
    token_count: int = 0
    digest_count: int = 0


def load_outcomes(history: History, run_directory: Path, sector: int) -> list[Outcome]:
    """Return an Outcome per audited (intersection, frame) that was expected or delivered."""
    frames = load_rows(run_directory, "frames", "intersection", ds.field("sector") == sector)
    names = ("intersection", "frame", "received_ns", "abstain_reason", "digest")
    columns = {name: ds.field(name) for name in names}
    columns["token_count"] = pc.list_value_length(ds.field("token_ids"))
    condition = ds.field("intersection").isin({intersection for intersection, _ in frames})
    deliveries = load_rows(run_directory, "deliveries", "intersection", condition, columns)
    outcomes = []
    for key in frames:
        if not (history.is_expected(key) or (key in deliveries and key[1] in history.frames)):
            continue
        outcome = Outcome(*key, frames[key][0]["capture_ns"])
        if copies := deliveries.get(key):
            first = min(copies, key=lambda row: row["received_ns"])
            outcome = outcome._replace(
                latency_ns=first["received_ns"] - outcome.capture_ns,
                abstain_reason=first["abstain_reason"],
                token_count=first["token_count"],
                digest_count=len({row["digest"] for row in copies}),
            )
        outcomes.append(outcome)
    return outcomes


def check_outcomes(history: History, sector: int, outcomes: list[Outcome]) -> Iterator[Violation]:
    """Copies agree. Outside an outage, each is on time and only the radio causes an abstain."""
    for outcome in outcomes:
        problems = ["P2 differing copies in sector"] if outcome.digest_count > 1 else []
        if not history.is_frame_in_outage(outcome.capture_ns):
            if outcome.latency_ns is None:
                problems.append("P1 missing in sector")
            elif outcome.latency_ns > DEADLINE_NS:
                problems.append("P1 latency in sector")
            is_expected = history.is_expected((outcome.intersection, outcome.frame))
            if is_expected and outcome.abstain_reason not in (None, "no_evidence"):
                problems.append(f"abstain for {outcome.abstain_reason}")
        for problem in problems:
            elapsed_s = history.get_elapsed_s(outcome.capture_ns)
            yield Violation(problem, f"sector {sector} at {elapsed_s:.1f} s: {outcome}")


def check_fused_frames(
    history: History, traffic: SectorTraffic, outcomes: list[Outcome]
) -> Iterator[Violation]:
    """No frame is published without its own tokens, unless the radio withheld them."""
    captures_ns = {item.frame: item.capture_ns for item in outcomes if item.digest_count}
    empty_frames = captures_ns.keys() - {item.frame for item in outcomes if item.token_count}
    upload_counts = Counter(
        frame
        for (_, frame), rows in traffic.uploads.items()
        if frame in empty_frames
        for row in rows
        if row["token_indices"] and is_delivered_by(row, captures_ns[frame] + MAX_UPLOAD_AGE_NS)
    )
    for frame, upload_count in sorted(upload_counts.items()):
        if upload_count >= MIN_UPLOAD_COUNT and not history.is_frame_in_outage(captures_ns[frame]):
            elapsed_s = history.get_elapsed_s(captures_ns[frame])
            detail = f"sector {traffic.sector} at {elapsed_s:.1f} s: {upload_count} uploads arrived"
            yield Violation("frame without tokens", detail)


def count_recent_uploads(traffic: SectorTraffic, pole: int, outcome: Outcome) -> int:
    return len(
        {
            age
            for age in range(EVIDENCE_FRAME_COUNT)
            for row in traffic.uploads.get((pole, outcome.frame - age), [])
            if not row["is_hello"]
            and is_delivered_by(row, outcome.capture_ns - age * FRAME_NS + EVIDENCE_UPLOAD_AGE_NS)
        }
    )


def check_missing_evidence(
    history: History, traffic: SectorTraffic, outcomes: list[Outcome]
) -> Iterator[Violation]:
    """The service does not report its own loss of uploads as no_evidence."""
    for outcome in outcomes:
        if outcome.abstain_reason != "no_evidence":
            continue
        upload_counts = [
            count_recent_uploads(traffic, pole, outcome)
            for pole in list_own_poles(outcome.intersection)
            if not history.list_pole_fault_modes([pole], outcome.capture_ns)
        ]
        if (
            sum(upload_counts) >= EVIDENCE_FRAME_COUNT
            and history.is_expected((outcome.intersection, outcome.frame))
            and not history.is_frame_in_outage(outcome.capture_ns)
            and all(upload_counts)
        ):
            elapsed_s = history.get_elapsed_s(outcome.capture_ns)
            detail = f"sector {traffic.sector} at {elapsed_s:.1f} s: {outcome}"
            yield Violation("abstain for no_evidence despite uploads", detail)


def summarize_outcomes(history: History, outcomes: list[Outcome]) -> dict:
    """Return the counts and the highest latency outside the outages."""
    outcomes = [item for item in outcomes if not history.is_frame_in_outage(item.capture_ns)]
    latencies_ns = [item.latency_ns for item in outcomes if item.latency_ns is not None]
    return {
        "expected": len(outcomes),
        "late_or_missing": len(outcomes) - sum(item <= DEADLINE_NS for item in latencies_ns),
        "abstains": Counter(item.abstain_reason for item in outcomes if item.abstain_reason),
        "max_latency_ms": max(latencies_ns, default=0) // MILLISECOND_NS,
    }
