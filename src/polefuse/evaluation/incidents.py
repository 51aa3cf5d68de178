"""When and where outcomes were late, missing or abstains, and the load generator's lag then."""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Final

import msgspec
import numpy as np

from polefuse.constants import (
    DEADLINE_NS,
    FRAME_PERIOD_NS,
    FRAMES_PER_SECOND,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
)
from polefuse.evaluation.columns import Columns, Integers
from polefuse.evaluation.delivery_checks import Outcomes
from polefuse.evaluation.reading import SectorRecords

# Affected frames of a sector belong to one incident unless they are further apart than this.
_MAX_GAP_FRAMES: Final = FRAMES_PER_SECOND


class Incident(msgspec.Struct):
    """An interval in which some intersections had no usable result."""

    sectors: list[int]
    start_s: float  # from the first recorded frame
    end_s: float
    capture_time_ms: int  # Unix time of the first affected frame
    late_count: int
    missing_count: int
    abstain_counts: dict[str, int]  # by reason, including late ones
    max_latency_ms: float  # 0 if no affected outcome was received
    generator_lag_ms: dict[str, float]  # each component's maximum, in these sectors

    def count_outcomes(self) -> int:
        return self.late_count + self.missing_count + sum(self.abstain_counts.values())


def find_incidents(records: SectorRecords, outcomes: Outcomes, lag: Columns) -> list[Incident]:
    """Return one sector's incidents. lag is its `generator_lag` table."""
    results = np.flatnonzero(outcomes.is_unusable)
    frame_offsets = results // len(records.intersection_ids)
    groups = np.split(results, np.flatnonzero(np.diff(frame_offsets) > _MAX_GAP_FRAMES) + 1)
    return [_describe_results(records, outcomes, lag, group) for group in groups if len(group)]


def _describe_results(
    records: SectorRecords, outcomes: Outcomes, lag: Columns, results: Integers
) -> Incident:
    affected = Outcomes._make(column[results] for column in outcomes)
    first_offset, last_offset = (results[[0, -1]] // len(records.intersection_ids)).tolist()
    is_received = affected.is_received
    latency_ns = int((affected.received_ns - affected.capture_ns)[is_received].max(initial=0))
    # Lag matters from the first frame's grants until the last receipt or deadline.
    end_offset = last_offset + max(latency_ns, DEADLINE_NS) // FRAME_PERIOD_NS + 1
    offsets = lag["frame_offset"]
    is_during = (offsets >= first_offset - PLAN_LEAD_FRAMES) & (offsets <= end_offset)
    lags_ms = np.round(lag["lag_ns"][is_during] / MILLISECOND_NS, 1).tolist()
    return Incident(
        sectors=[records.sector],
        start_s=first_offset / FRAMES_PER_SECOND,
        end_s=(last_offset + 1) / FRAMES_PER_SECOND,
        capture_time_ms=int(affected.capture_ns[0]) // MILLISECOND_NS,
        late_count=int((is_received & ~affected.is_on_time).sum()),
        missing_count=int((~is_received).sum()),
        abstain_counts=affected.count_abstains(),
        max_latency_ms=round(latency_ns / MILLISECOND_NS, 1),
        generator_lag_ms=_collect_maxima(zip(lag["component"][is_during], lags_ms, strict=True)),
    )


def _collect_maxima(items: Iterable[tuple[str, float]]) -> dict[str, float]:
    return dict(sorted(items))


def merge_concurrent_incidents(incidents: Iterable[Incident]) -> list[Incident]:
    """Merge the incidents of different sectors that overlap in time."""
    groups: list[list[Incident]] = []
    end_s = -1.0
    for incident in sorted(incidents, key=lambda item: item.start_s):
        if incident.start_s > end_s:
            groups.append([])
        groups[-1].append(incident)
        end_s = max(end_s, incident.end_s)
    return list(map(_merge_group, groups))


def _merge_group(group: Sequence[Incident]) -> Incident:
    return Incident(
        sectors=sorted({sector for item in group for sector in item.sectors}),
        start_s=group[0].start_s,
        end_s=max(item.end_s for item in group),
        capture_time_ms=min(item.capture_time_ms for item in group),
        late_count=sum(item.late_count for item in group),
        missing_count=sum(item.missing_count for item in group),
        abstain_counts=dict(sum((Counter(item.abstain_counts) for item in group), Counter[str]())),
        max_latency_ms=max(item.max_latency_ms for item in group),
        generator_lag_ms=_collect_maxima(
            pair for item in group for pair in item.generator_lag_ms.items()
        ),
    )
