"""Checks of the radio's records against the budget and the received results: P4, P5 and P7."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import pyarrow.dataset as ds

from audit.history import FRAME_NS, SECOND_NS, History, Violation, list_own_poles
from audit.view_checks import may_repeat_images

MAX_DATAGRAM_BYTES = 1200
MAX_HELLO_BYTES = 96
HELLO_PERIOD_DIVISOR = 5
FRAME_BYTES_PER_MBIT_S = 12_500
EVIDENCE_FRAME_COUNT = 3
# A lower budget must hold this long after the last replica has reported it.
BUDGET_DELAY_NS = SECOND_NS
# A higher budget may apply this long before the recorder's poll observes it.
BUDGET_POLL_NS = 2 * SECOND_NS

RowsByKey = dict[tuple[int, int], list[dict]]


class SectorTraffic(NamedTuple):
    sector: int
    grants: RowsByKey  # by (pole, frame)
    uploads: RowsByKey


def load_rows(
    run_directory: Path, name: str, key_column: str, condition=None, columns=None
) -> RowsByKey:
    """Return the rows of records/name that satisfy condition, by (key_column, frame)."""
    rows = defaultdict(list)
    if (path := run_directory / "records" / name).exists():
        for row in ds.dataset(path).to_table(columns, filter=condition).to_pylist():
            rows[row[key_column], row["frame"]].append(row)
    return dict(rows)


def load_traffic(run_directory: Path, sector: int) -> SectorTraffic:
    condition = ds.field("sector") == sector
    grants = load_rows(run_directory, "grants", "pole", condition)
    uploads = load_rows(run_directory, "uploads", "pole", condition)
    if not grants or not uploads:
        raise SystemExit(f"{run_directory} has no grants or uploads of sector {sector}")
    return SectorTraffic(sector, grants, uploads)


def is_delivered_by(row: dict, time_ns: int) -> bool:
    return row["delivered_ns"] is not None and row["delivered_ns"] <= time_ns


def find_budget_bytes(history: History, sector: int, frame: int) -> int:
    """Return the highest budget that may be in effect, according to the replicas' reports."""
    latest, recent = {}, []
    for time_ns, url, _, budgets in history.settings:
        if (budget := dict(budgets).get(sector)) is None:
            continue
        if time_ns < frame * FRAME_NS - BUDGET_DELAY_NS or not latest:
            latest[url] = budget
        elif time_ns < frame * FRAME_NS + BUDGET_POLL_NS:
            recent.append(budget)
    return round(max([*latest.values(), *recent]) * FRAME_BYTES_PER_MBIT_S)


def check_budget(history: History, traffic: SectorTraffic) -> Iterator[Violation]:
    """Distinct grants, lost ones included, plus the hellos of ungranted poles fit the budget."""
    total_bytes = Counter()
    for (_, frame), grants in traffic.grants.items():
        total_bytes[frame] += sum({row["grant_id"]: row["byte_limit"] for row in grants}.values())
    for (pole, frame), uploads in traffic.uploads.items():
        if (pole, frame) not in traffic.grants:
            total_bytes[frame] += sum(row["wire_bytes"] for row in uploads)
    for frame, byte_count in sorted(total_bytes.items()):
        if byte_count > (budget_bytes := find_budget_bytes(history, traffic.sector, frame)):
            detail = f"sector {traffic.sector} frame {frame}: {byte_count} > {budget_bytes} bytes"
            yield Violation("P4 budget", detail)


def check_uploads(_history: History, traffic: SectorTraffic) -> Iterator[Violation]:
    for (pole, frame), uploads in traffic.uploads.items():
        byte_count = sum(row["wire_bytes"] for row in uploads)
        detail = f"pole {pole} frame {frame}: {byte_count} bytes in {len(uploads)} datagrams"
        hellos = [row for row in uploads if row["is_hello"]]
        data = [row for row in uploads if not row["is_hello"]]
        if any(row["wire_bytes"] > MAX_DATAGRAM_BYTES for row in uploads):
            yield Violation("P4 datagram size", detail)
        if hellos and (
            (frame + pole) % HELLO_PERIOD_DIVISOR
            or sum(row["wire_bytes"] for row in hellos) > MAX_HELLO_BYTES
        ):
            yield Violation("P4 hello", detail)
        if not data:
            continue
        sent_ns = min(row["sent_ns"] for row in data)
        grants = traffic.grants.get((pole, frame), [])
        grant = next((row for row in grants if is_delivered_by(row, sent_ns)), None)
        if grant is None:
            yield Violation("P4 upload without grant", detail)
            continue
        if byte_count > grant["byte_limit"]:
            yield Violation("P4 byte limit", f"{detail}, byte_limit = {grant['byte_limit']}")
        rates = dict(list_tokens(grant))
        tokens = {token for row in data for token in list_tokens(row)}
        wildcard_count = sum(index not in rates for index, _ in tokens)
        if wildcard_count > grant["wildcard_count"] or any(
            rate > rates.get(index, rate) for index, rate in tokens
        ):
            yield Violation("P4 ungranted token", detail)


def list_tokens(row: dict) -> list[tuple[int, int]]:
    return list(zip(row["token_indices"], row["token_rates"], strict=True))


def check_evidence(history: History, traffic: SectorTraffic) -> Iterator[Violation]:
    """Fused tokens, and the upload that evidence_age_ms names, arrived before the result."""
    for (intersection, frame), received_ns in history.first_receipt_ns.items():
        if history.watched[intersection].sector != traffic.sector or frame not in history.frames:
            continue
        body = history.parse_body((intersection, frame))
        detail = history.describe_key(intersection, frame)
        for fused in body["tokens"]:
            arrived = {
                token
                for row in traffic.uploads.get((fused["pole"], frame), [])
                if is_delivered_by(row, received_ns)
                for token in list_tokens(row)
            }
            if absent := set(zip(fused["indices"], fused["rates"], strict=True)) - arrived:
                yield Violation("P5 token not arrived", f"{detail}: pole {fused['pole']} {absent}")
        if body["status"] == "result":
            view_age = (body["evidence_age_ms"] or 0) // 100
            upload_ages = {  # in frames
                age
                for age in range(min(view_age + 1, EVIDENCE_FRAME_COUNT))
                for pole in list_own_poles(intersection)
                for row in traffic.uploads.get((pole, frame - age), [])
                if not row["is_hello"] and is_delivered_by(row, received_ns)
            }
            # An upload that is newer than the view may carry it, or say that there is no newer one.
            if not may_repeat_images(history, (intersection, frame)):
                upload_ages &= {view_age}
            if not upload_ages:
                yield Violation("P7 result without upload", detail)


RADIO_CHECKS = (check_budget, check_uploads, check_evidence)
