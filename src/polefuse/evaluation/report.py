"""The report of a run, merged from its sectors' summaries."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Final, TypeVar

import msgspec
import numpy as np

from polefuse.constants import CLASS_COUNT, DEADLINE_NS, FRAMES_PER_SECOND, MILLISECOND_NS
from polefuse.evaluation.alarms import AlarmStatistics
from polefuse.evaluation.baselines import BASELINE_NAMES
from polefuse.evaluation.incidents import Incident
from polefuse.evaluation.object_errors import (
    ObjectErrors,
    compute_object_errors,
    sum_object_errors,
)
from polefuse.evaluation.scoring import Accuracy, ScoreCounts, compute_accuracy, sum_counts
from polefuse.evaluation.summary import (
    HISTOGRAM_STEP_NS,
    Histogram,
    SectorStatistics,
    SectorSummary,
)
from polefuse.evaluation.tracks import VELOCITY_STEP_M_S, TrackStatistics
from polefuse.evaluation.violations import PROMISES, Violation

Key = TypeVar("Key")

EXIT_PASSED, EXIT_PROMISE_BROKEN, EXIT_INVALID_RUN = 0, 1, 3
# A load generator that lags more than this no longer plays the scenario that was asked for.
MAX_LAG_P99_MS: Final = 50.0
MAX_LAG_MS: Final = DEADLINE_NS / MILLISECOND_NS
_FRAMES_PER_HOUR: Final = 3600 * FRAMES_PER_SECOND


class ServerUsage(msgspec.Struct):
    """One row of the `servers` table."""

    node: int
    cpu_s: float
    peak_memory_bytes: int
    site_intersection_count: int


class Percentiles(msgspec.Struct):
    p50: float
    p99: float
    p99_9: float
    max: float


class HazardEvents(msgspec.Struct):
    count: int
    recall: float | None
    median_warning_time_s: float | None
    alarm_precision: float | None
    false_alarms_per_intersection_hour: float


class Tracks(msgspec.Struct):
    count: int
    identity_switches_per_track: float | None
    velocity_error_m_s: Percentiles | None
    ellipse_coverage: float | None  # share of matches with the truth inside the 95% ellipse


class Report(Accuracy):
    """The content of report.json."""

    object_errors: ObjectErrors
    worst_tenth_accuracy: float | None
    busiest_tenth_accuracy: float | None
    baselines: dict[str, Accuracy]  # on objects only; empty unless a recording was replayed
    hazard_events: HazardEvents
    conflicts: HazardEvents
    tracks: Tracks
    intersection_count: int
    expected_count: int
    delivered_count: int
    deadline_miss_count: int  # late or missing, except while the subscriber itself was stalled
    subscriber_stalled_count: int
    multiple_fault_count: int  # expected results that P1 does not cover
    reread_count: int
    abstain_counts: dict[str, int]
    abstain_rates: dict[str, float]
    longest_gap_frames: int
    latency_ms: Percentiles | None
    uplink_bytes: dict[str, int]
    downlink_bytes: int
    server_cpu_ms_per_result: float | None
    server_peak_memory_bytes: int | None  # of the node that used most
    generator_lag_ms: dict[str, Percentiles]
    promises: dict[str, bool]
    violations: list[Violation]
    invalid_reasons: list[str]
    incidents: list[Incident]  # of one sector each, in time order

    def get_exit_code(self) -> int:
        """Return the exit status. A lagging load generator can explain a broken P1 only."""
        broken = {violation.promise for violation in self.violations}
        if self.invalid_reasons and broken <= {"P1"}:
            return EXIT_INVALID_RUN
        return EXIT_PROMISE_BROKEN if broken else EXIT_PASSED


def sum_mappings(mappings: Iterable[Mapping[Key, int]]) -> dict[Key, int]:
    """Return the sum of the values of each key."""
    totals: Counter[Key] = Counter()
    for mapping in mappings:
        totals.update(mapping)
    return dict(totals)


def _compute_percentiles(
    histogram: Histogram, step: float = HISTOGRAM_STEP_NS / MILLISECOND_NS
) -> Percentiles:
    steps = np.percentile(
        list(histogram),
        [50, 99, 99.9, 100],
        weights=list(histogram.values()),
        method="inverted_cdf",
    )
    return Percentiles(*(steps * step).round(6).tolist())


def _score_tenths(summaries: Sequence[SectorSummary]) -> tuple[float | None, float | None]:
    """Return the pooled accuracy of the worst and of the busiest tenth of the intersections."""
    intersections = [
        ScoreCounts(*(counts[row : row + 1] for counts in summary.score_counts))
        for summary in summaries
        for row in np.flatnonzero(summary.score_counts.truth.any(axis=1))
    ]
    if not intersections:
        return None, None
    tenth = math.ceil(len(intersections) / 10)
    worst = sorted(intersections, key=lambda counts: compute_accuracy(counts).accuracy or 0.0)
    busiest = sorted(intersections, key=lambda counts: -int(counts.truth[0, :CLASS_COUNT].sum()))
    return (
        compute_accuracy(sum_counts(worst[:tenth])).accuracy,
        compute_accuracy(sum_counts(busiest[:tenth])).accuracy,
    )


def _score_baselines(summaries: Sequence[SectorSummary]) -> dict[str, Accuracy]:
    parts = [summary.baseline_counts for summary in summaries if len(summary.baseline_counts.truth)]
    return {
        name: compute_accuracy(sum_counts(parts).pool_intersections(slice(row, row + 1)))
        for row, name in enumerate(BASELINE_NAMES if parts else ())
    }


def _merge_alarms(sectors: Sequence[AlarmStatistics], expected_count: int) -> HazardEvents:
    event_count = sum(sector.event_count for sector in sectors)
    warning_times_s = [time_s for sector in sectors for time_s in sector.warning_times_s]
    false_alarm_count = sum(sector.false_alarm_count for sector in sectors)
    alarm_count = sum(sector.alarm_count for sector in sectors)
    return HazardEvents(
        count=event_count,
        recall=len(warning_times_s) / event_count if event_count else None,
        median_warning_time_s=float(np.median(warning_times_s)) if warning_times_s else None,
        alarm_precision=1 - false_alarm_count / alarm_count if alarm_count else None,
        false_alarms_per_intersection_hour=false_alarm_count * _FRAMES_PER_HOUR / expected_count,
    )


def _merge_tracks(sectors: Sequence[TrackStatistics]) -> Tracks:
    track_count = sum(sector.track_count for sector in sectors)
    velocity_errors = sum_mappings(sector.velocity_errors for sector in sectors)
    if not velocity_errors:
        return Tracks(track_count, None, None, None)
    return Tracks(
        track_count,
        sum(sector.identity_switch_count for sector in sectors) / track_count,
        _compute_percentiles(velocity_errors, VELOCITY_STEP_M_S),
        sum(sector.inside_ellipse_count for sector in sectors) / sum(velocity_errors.values()),
    )


def _merge_violations(sectors: Sequence[SectorStatistics]) -> list[Violation]:
    merged: dict[tuple[str, str], Violation] = {}
    for sector in sectors:
        for violation in sector.violations:
            key = violation.promise, violation.description
            merged.setdefault(key, msgspec.structs.replace(violation, count=0))
            merged[key].count += violation.count
    return [merged[key] for key in sorted(merged)]


def _merge_incidents(sectors: Sequence[SectorStatistics]) -> list[Incident]:
    """Return all incidents on one time axis. A sector that is added has a later first frame."""
    first_frame = min(sector.first_frame for sector in sectors)
    incidents = []
    for sector in sectors:
        offset_s = (sector.first_frame - first_frame) / FRAMES_PER_SECOND
        for item in sector.incidents:
            start_s, end_s = round(item.start_s + offset_s, 1), round(item.end_s + offset_s, 1)
            incidents.append(msgspec.structs.replace(item, start_s=start_s, end_s=end_s))
    return sorted(incidents, key=lambda incident: incident.start_s)


def _merge_lag(sectors: Sequence[SectorStatistics]) -> dict[str, Percentiles]:
    components = sorted({name for sector in sectors for name in sector.lag_by_component})
    return {
        name: _compute_percentiles(
            sum_mappings(sector.lag_by_component.get(name, {}) for sector in sectors)
        )
        for name in components
    }


def _find_most_lagging_sector(sectors: Sequence[SectorStatistics], component: str) -> int:
    return max(sectors, key=lambda item: max(item.lag_by_component.get(component, [0]))).sector


def build_report(summaries: Sequence[SectorSummary], servers: Sequence[ServerUsage] = ()) -> Report:
    """Merge summaries, one per sector, into the report of the run."""
    sectors = [summary.statistics for summary in summaries]
    counts = sum_mappings(sector.outcome_counts for sector in sectors)
    expected_count = counts["expected"]
    abstain_counts = sum_mappings(sector.abstain_counts for sector in sectors)
    pooled = sum_counts([summary.score_counts.pool_intersections() for summary in summaries])
    worst_tenth_accuracy, busiest_tenth_accuracy = _score_tenths(summaries)
    latency = sum_mappings(sector.latency for sector in sectors)
    violations, lag_ms = _merge_violations(sectors), _merge_lag(sectors)
    intersection_count = sum(len(sector.intersection_ids) for sector in sectors)
    # A report of part of the site gets that share of the servers' CPU time.
    cpu_ms = 1000 * sum(
        server.cpu_s * min(intersection_count / server.site_intersection_count, 1)
        for server in servers
    )
    return Report(
        **msgspec.structs.asdict(compute_accuracy(pooled)),
        object_errors=compute_object_errors(
            sum_object_errors([sector.object_errors for sector in sectors])
        ),
        worst_tenth_accuracy=worst_tenth_accuracy,
        busiest_tenth_accuracy=busiest_tenth_accuracy,
        baselines=_score_baselines(summaries),
        hazard_events=_merge_alarms([sector.alarms for sector in sectors], expected_count),
        conflicts=_merge_alarms([sector.conflicts for sector in sectors], expected_count),
        tracks=_merge_tracks([sector.tracks for sector in sectors]),
        intersection_count=intersection_count,
        expected_count=expected_count,
        delivered_count=counts["delivered"],
        deadline_miss_count=counts["deadline_miss"],
        subscriber_stalled_count=counts["subscriber_stalled"],
        multiple_fault_count=counts["multiple_faults"],
        reread_count=counts["reread"],
        abstain_counts=abstain_counts,
        abstain_rates={reason: count / expected_count for reason, count in abstain_counts.items()},
        longest_gap_frames=max(sector.longest_gap_frames for sector in sectors),
        latency_ms=_compute_percentiles(latency) if latency else None,
        uplink_bytes=sum_mappings(sector.byte_counts for sector in sectors),
        downlink_bytes=sum(sector.downlink_bytes for sector in sectors),
        server_cpu_ms_per_result=cpu_ms / expected_count if servers else None,
        server_peak_memory_bytes=max(
            (server.peak_memory_bytes for server in servers), default=None
        ),
        generator_lag_ms=lag_ms,
        promises={
            promise: all(violation.promise != promise for violation in violations)
            for promise in PROMISES
        },
        violations=violations,
        invalid_reasons=[
            f"the simulated {component} lagged by {lag.p99:g} ms at p99 and {lag.max:g} ms at most;"
            f" the limits are {MAX_LAG_P99_MS:g} and {MAX_LAG_MS:g} ms;"
            f" sector {_find_most_lagging_sector(sectors, component)} lagged most"
            for component, lag in lag_ms.items()
            if lag.p99 > MAX_LAG_P99_MS or lag.max > MAX_LAG_MS
        ],
        incidents=_merge_incidents(sectors),
    )
