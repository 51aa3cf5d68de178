"""Checks of P1, P2, P3 and P7 against what subscribers received."""

from collections import Counter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import DEADLINE_NS, EVIDENCE_WINDOW_FRAMES
from polefuse.evaluation.columns import (
    NEVER_NS,
    Columns,
    Integers,
    Mask,
    compute_earliest_ns,
    scatter_values,
    select_rows,
)
from polefuse.evaluation.reading import SectorRecords
from polefuse.evaluation.violations import ViolationLog

_HTTP_OK, _HTTP_NOT_FOUND, _HTTP_GONE = 200, 404, 410
NOT_REREAD_DESCRIPTION = "a delivered outcome was not reread after the last frame"


class Outcomes(NamedTuple):
    """Each result of a sector, described by the first copy received. All arrays are [result]."""

    is_expected: Mask
    is_stalled: Mask
    has_multiple_faults: Mask
    capture_ns: Integers
    expires_ns: Integers
    received_ns: Integers
    is_result: Mask
    abstain_reasons: NDArray[Any]
    digests: NDArray[Any]

    @property
    def is_received(self) -> Mask:
        return self.is_expected & (self.received_ns < NEVER_NS)

    @property
    def is_on_time(self) -> Mask:
        return self.is_expected & (self.received_ns <= self.capture_ns + DEADLINE_NS)

    @property
    def is_deadline_miss(self) -> Mask:
        return self.is_expected & ~self.is_on_time & ~self.is_stalled

    @property
    def is_usable(self) -> Mask:
        return self.is_on_time & self.is_result

    @property
    def is_unusable(self) -> Mask:
        return self.is_expected & ~self.is_usable & ~self.is_stalled

    def count_abstains(self) -> dict[str, int]:
        """Return the number of received abstains by reason."""
        return dict(Counter(map(str, self.abstain_reasons[self.is_received & ~self.is_result])))


def collect_outcomes(records: SectorRecords, deliveries: Columns) -> Outcomes:
    """Join the expected frames with the first delivery of each."""
    count = records.result_count
    frames = records.read_columns("frames")
    sector_frames = records.read_columns("sector_frames")
    received_ns = compute_earliest_ns(deliveries["result"], deliveries["received_ns"], count)
    first = select_rows(deliveries, deliveries["received_ns"] == received_ns[deliveries["result"]])

    def broadcast_column(name: str) -> NDArray[Any]:
        values = scatter_values(
            sector_frames["frame_offset"], sector_frames[name], len(records.frames)
        )
        return values.repeat(len(records.intersection_ids))

    return Outcomes(
        is_expected=scatter_values(frames["result"], True, count),
        is_stalled=scatter_values(frames["result"], frames["subscriber_stalled"], count),
        has_multiple_faults=broadcast_column("multiple_faults"),
        capture_ns=scatter_values(frames["result"], frames["capture_ns"], count),
        expires_ns=broadcast_column("expires_ns"),
        received_ns=received_ns,
        is_result=scatter_values(first["result"], first["status"] == "result", count),
        abstain_reasons=scatter_values(first["result"], first["abstain_reason"], count),
        digests=scatter_values(first["result"], first["digest"], count),
    )


def check_deliveries(outcomes: Outcomes, deliveries: Columns, log: ViolationLog) -> None:
    """Check P1 and P2, and that each outcome states its evidence age or its reason (P7)."""
    is_broken = outcomes.is_deadline_miss & ~outcomes.has_multiple_faults
    log.add_results(
        "P1", "no outcome was received", np.flatnonzero(is_broken & ~outcomes.is_received)
    )
    log.add_results("P1", "the outcome was late", np.flatnonzero(is_broken & outcomes.is_received))

    results = deliveries["result"]
    log.add_results(
        "P2", "delivered copies differ", results[deliveries["digest"] != outcomes.digests[results]]
    )

    is_result = deliveries["status"] == "result"
    has_reason = deliveries["abstain_reason"].astype(bool)
    has_age = deliveries["evidence_age_ms"] >= 0
    log.add_results("P7", "a result has no evidence age", results[is_result & ~has_age])
    log.add_results("P7", "an abstain has no reason", results[~is_result & ~has_reason])


def check_rereads(outcomes: Outcomes, rereads: Columns, log: ViolationLog) -> None:
    """Check P3, and P2 for outcomes that were reread without having been delivered."""
    count = len(outcomes.digests)
    found = select_rows(rereads, rereads["http_status"] == _HTTP_OK)
    results = found["result"]
    was_delivered = outcomes.is_received[results]
    differs = found["digest"] != outcomes.digests[results]
    log.add_results("P3", "a reread differs from the delivery", results[was_delivered & differs])
    differs = found["digest"] != scatter_values(results, found["digest"], count)[results]
    log.add_results("P2", "rereads differ", results[~was_delivered & differs])

    results, requested_ns = rereads["result"], rereads["requested_ns"]
    is_denied = (rereads["http_status"] == _HTTP_NOT_FOUND) | (
        (rereads["http_status"] == _HTTP_GONE) & (requested_ns < outcomes.expires_ns[results])
    )
    is_denied &= requested_ns > outcomes.received_ns[results]
    log.add_results("P3", "a replica called a delivered outcome missing", results[is_denied])

    last_result = outcomes.capture_ns.argmax()
    if not outcomes.has_multiple_faults[last_result]:
        is_final = requested_ns >= outcomes.capture_ns[last_result]
        is_answered = np.isin(rereads["http_status"], (_HTTP_OK, _HTTP_GONE))
        is_reread = scatter_values(results[is_final & is_answered], True, count)
        log.add_results(
            "P3",
            NOT_REREAD_DESCRIPTION,
            np.flatnonzero(outcomes.is_received & ~is_reread),
        )


def check_evidence(records: SectorRecords, outcomes: Outcomes, log: ViolationLog) -> None:
    """Check P7: a result follows a recent upload from one of its intersection's own poles."""
    uploads = records.read_columns("uploads")
    intersections = records.pole_intersection_ids[records.get_pole_rows(uploads["pole"])]
    # The poles of an intersection that was added late can upload before any result is expected.
    is_evidence = ~uploads["is_hello"] & np.isin(intersections, records.intersection_ids)
    uploads, stride = select_rows(uploads, is_evidence), len(records.intersection_ids)
    rows = np.searchsorted(records.intersection_ids, intersections[is_evidence])
    arrival_ns = compute_earliest_ns(
        uploads["frame_offset"] * stride + rows, uploads["delivered_ns"], records.result_count
    )
    # The window of the first frames reaches into the warm-up, which has no records.
    results = np.flatnonzero(outcomes.is_result)
    results = results[results >= (EVIDENCE_WINDOW_FRAMES - 1) * stride]
    window = results[:, None] - stride * np.arange(EVIDENCE_WINDOW_FRAMES)
    lacks_evidence = arrival_ns[window].min(axis=1) > outcomes.received_ns[results]
    log.add_results(
        "P7", "a result has no recent upload from its own poles", results[lacks_evidence]
    )
