"""Reduction of one sector's records to a small summary that merges with other sectors'."""

import zipfile
import zlib
from collections import Counter
from pathlib import Path
from typing import Final, Literal, NamedTuple

import msgspec
import numpy as np

from polefuse.errors import InputError
from polefuse.evaluation.alarms import AlarmStatistics, measure_alarms, measure_conflicts
from polefuse.evaluation.areas import Areas, group_areas
from polefuse.evaluation.baselines import count_baselines
from polefuse.evaluation.columns import Columns, Integers, Mask, select_rows
from polefuse.evaluation.delivery_checks import (
    Outcomes,
    check_deliveries,
    check_evidence,
    check_rereads,
    collect_outcomes,
)
from polefuse.evaluation.incidents import Incident, find_incidents
from polefuse.evaluation.object_errors import (
    ObjectErrorCounts,
    count_object_errors,
    sum_object_errors,
)
from polefuse.evaluation.reading import Datasets, SectorRecords
from polefuse.evaluation.scoring import ScoreCounts, allocate_counts, count_matches
from polefuse.evaluation.tracks import TrackMeter, TrackStatistics
from polefuse.evaluation.uplink_checks import UplinkWindow
from polefuse.evaluation.violations import Violation, ViolationLog

# Maps a duration, rounded up to HISTOGRAM_STEP_NS and counted in those steps, to its frequency.
Histogram = dict[int, int]
HISTOGRAM_STEP_NS: Final = 100_000
_WINDOW_FRAMES: Final = 300
_FORMAT_ERRORS: Final = (
    EOFError,
    KeyError,
    ValueError,
    msgspec.DecodeError,
    zipfile.BadZipFile,
    zlib.error,
)


class SectorStatistics(msgspec.Struct):
    """Everything in a sector's summary except the score histograms."""

    version: Literal[3]
    sector: int
    first_frame: int
    intersection_ids: list[int]
    outcome_counts: dict[str, int]
    abstain_counts: dict[str, int]
    byte_counts: dict[str, int]
    downlink_bytes: int
    longest_gap_frames: int
    latency: Histogram
    lag_by_component: dict[str, Histogram]
    object_errors: ObjectErrorCounts
    alarms: AlarmStatistics
    conflicts: AlarmStatistics
    tracks: TrackStatistics
    violations: list[Violation]
    incidents: list[Incident]
    max_latency_ns_by_frame: list[int]
    unusable_count_by_frame: list[int]


class SectorSummary(NamedTuple):
    statistics: SectorStatistics
    score_counts: ScoreCounts
    baseline_counts: ScoreCounts  # one row per baseline; none unless a recording was replayed


def _build_histogram(durations_ns: Integers) -> Histogram:
    steps, counts = np.unique(-(-durations_ns // HISTOGRAM_STEP_NS), return_counts=True)
    return dict(zip(steps.tolist(), counts.tolist(), strict=True))


def _find_longest_run(mask: Mask) -> int:
    """Return the longest run of true values down any column of mask [frame, intersection]."""
    totals = mask.cumsum(axis=0)
    return int((totals - np.maximum.accumulate(np.where(mask, 0, totals), axis=0)).max())


def _read_scored_rows(
    records: SectorRecords, outcomes: Outcomes, name: str, frames: range
) -> tuple[Columns, Columns]:
    """Return the on-time predictions of table name and the truth of all expected results."""
    predictions = records.read_columns(name, frames)
    truth = records.read_columns(f"truth_{name}", frames)
    return (
        select_rows(predictions, outcomes.is_usable[predictions["result"]]),
        select_rows(truth, outcomes.is_expected[truth["result"]]),
    )


def _read_areas(datasets: Datasets) -> Areas:
    table = datasets["areas"].to_table(use_threads=False)
    return group_areas({name: table[name].to_numpy() for name in table.column_names})


def _count_baselines(records: SectorRecords, areas: Areas) -> ScoreCounts:
    objects = records.read_columns("baseline_objects")
    if not len(objects["frame"]):
        return allocate_counts(0)
    return count_baselines(objects, records.read_columns("truth_objects"), areas)


def summarize_sector(datasets: Datasets, sector: int) -> SectorSummary:
    """Score sector and check its promises."""
    records = SectorRecords(datasets, sector)
    log = ViolationLog(records)
    deliveries, rereads = records.read_columns("deliveries"), records.read_columns("rereads")
    outcomes = collect_outcomes(records, deliveries)
    check_deliveries(outcomes, deliveries, log)
    check_rereads(outcomes, rereads, log)
    check_evidence(records, outcomes, log)

    score_counts = allocate_counts(len(records.intersection_ids))
    areas = _read_areas(datasets)
    hazards = _read_scored_rows(records, outcomes, "hazards", records.frames)
    (hazard_matches,) = count_matches(score_counts, records.intersection_ids, *hazards, areas)
    byte_counts: Counter[str] = Counter()
    track_meter, object_errors = TrackMeter(), []
    for start in range(0, len(records.frames), _WINDOW_FRAMES):
        frames = records.frames[start : start + _WINDOW_FRAMES]
        objects = _read_scored_rows(records, outcomes, "objects", frames)
        matches = count_matches(score_counts, records.intersection_ids, *objects, areas)
        track_meter.add_frames(*objects, matches[0].is_truth_scored)
        object_errors.append(count_object_errors(*objects, areas))
        window = UplinkWindow(records, frames, log)
        window.check_budget()
        window.check_grant_compliance()
        window.check_fused_tokens()
        byte_counts.update(window.count_bytes())

    is_received = outcomes.is_received
    latency_ns = np.where(is_received, outcomes.received_ns - outcomes.capture_ns, 0)
    is_unusable = outcomes.is_unusable.reshape(len(records.frames), -1)
    lag = records.read_columns("generator_lag")
    statistics = SectorStatistics(
        version=3,
        sector=sector,
        first_frame=records.frames.start,
        intersection_ids=records.intersection_ids.tolist(),
        outcome_counts={
            "expected": int(outcomes.is_expected.sum()),
            "delivered": int(is_received.sum()),
            "deadline_miss": int(outcomes.is_deadline_miss.sum()),
            "subscriber_stalled": int(outcomes.is_stalled.sum()),
            "multiple_faults": int((outcomes.is_expected & outcomes.has_multiple_faults).sum()),
            "reread": len(rereads["frame"]),
        },
        abstain_counts=outcomes.count_abstains(),
        byte_counts=dict(byte_counts),
        downlink_bytes=int(records.read_columns("downlink")["wire_bytes"].sum()),
        longest_gap_frames=_find_longest_run(is_unusable),
        latency=_build_histogram(latency_ns[is_received]),
        lag_by_component={
            component: _build_histogram(lag["lag_ns"][lag["component"] == component])
            for component in sorted(set(lag["component"]))
        },
        object_errors=sum_object_errors(object_errors),
        alarms=measure_alarms(*hazards, hazard_matches),
        conflicts=measure_conflicts(*hazards, hazard_matches),
        tracks=track_meter.get_statistics(),
        violations=log.violations,
        incidents=find_incidents(records, outcomes, lag),
        max_latency_ns_by_frame=latency_ns.reshape(is_unusable.shape).max(axis=1).tolist(),
        unusable_count_by_frame=is_unusable.sum(axis=1).tolist(),
    )
    return SectorSummary(statistics, score_counts, _count_baselines(records, areas))


def save_summary(summary: SectorSummary, path: Path) -> None:
    """Write summary to the .npz file at path."""
    statistics = np.frombuffer(msgspec.json.encode(summary.statistics), np.uint8)
    path.parent.mkdir(parents=True, exist_ok=True)
    arrays = summary.score_counts._asdict()
    arrays |= {f"baseline_{name}": item for name, item in summary.baseline_counts._asdict().items()}
    np.savez_compressed(path, statistics=statistics, **arrays)


def load_summary(path: Path) -> SectorSummary:
    """Invert save_summary."""
    try:
        with np.load(path) as arrays:
            statistics = msgspec.json.decode(arrays["statistics"].tobytes(), type=SectorStatistics)
            counts = [
                ScoreCounts(*(arrays[prefix + name] for name in ScoreCounts._fields))
                for prefix in ("", "baseline_")
            ]
    except _FORMAT_ERRORS as error:
        raise InputError(f"{path} is truncated, or is not a summary of version 3") from error
    return SectorSummary(statistics, *counts)
