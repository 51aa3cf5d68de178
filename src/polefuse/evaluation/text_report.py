"""The report as labelled lines of text."""

import itertools
from datetime import UTC, datetime

import msgspec
from rich.console import Console
from rich.table import Table
from rich.text import Text

from polefuse.evaluation.incidents import Incident, merge_concurrent_incidents
from polefuse.evaluation.object_errors import MIN_ACTING_SCORE, ObjectErrors
from polefuse.evaluation.report import (
    EXIT_INVALID_RUN,
    EXIT_PASSED,
    EXIT_PROMISE_BROKEN,
    HazardEvents,
    Percentiles,
    Report,
)
from polefuse.evaluation.scoring import Accuracy
from polefuse.evaluation.violations import PROMISES

VERDICTS = {
    EXIT_PASSED: "PASSED: every checked promise held",
    EXIT_PROMISE_BROKEN: "FAILED: a promise was broken",
    EXIT_INVALID_RUN: "INVALID: the load generator fell behind; use idle cores or --clock virtual",
}
_MAX_LISTED_INCIDENTS = 10


def _format_number(value: float | None, template: str = "{:.1f}") -> str:
    return "n/a" if value is None else template.format(value)


def _format_percentiles(values: Percentiles | None, unit: str = "ms") -> str:
    if values is None:
        return "n/a"
    p50, p99, p99_9, maximum = msgspec.structs.astuple(values)
    return f"p50 {p50:g}, p99 {p99:g}, p99.9 {p99_9:g}, max {maximum:g} {unit}"


def _describe_events(events: HazardEvents) -> str:
    return (
        f"{events.count:,}, recall {_format_number(events.recall, '{:.1%}')}, "
        f"precision {_format_number(events.alarm_precision, '{:.1%}')}, "
        f"median warning {_format_number(events.median_warning_time_s, '{:.2f} s')}, "
        f"{events.false_alarms_per_intersection_hour:.1f} false alarms per intersection-hour"
    )


def _describe_object_errors(errors: ObjectErrors) -> str:
    if not errors.true_count:
        return "n/a"
    return (
        f"{errors.missed_per_100:.2f} missed, {errors.false_per_100:.2f} false and "
        f"{errors.misclassified_per_100:.2f} misclassified per 100 true objects"
    )


def _describe_accuracy(report: Report) -> dict[str, str]:
    tracks = report.tracks
    switch_rate = _format_number(tracks.identity_switches_per_track, "{:.3f}")
    return {
        "On-time accuracy": _format_number(report.accuracy, "{:.2f}"),
        f"At a score of {MIN_ACTING_SCORE}": _describe_object_errors(report.object_errors),
        "mAP at 1 and 2 m": _format_number(report.mean_ap),
        "mAP at 0.5 m": _format_number(report.mean_ap_at_half_metre),
        "AP by class": ", ".join(
            f"{name} {_format_number(value)}" for name, value in report.ap_by_class.items()
        ),
        "Hazard AP": _format_number(report.hazard_ap),
        "Conflicts": _describe_events(report.conflicts),
        "Hazard events": _describe_events(report.hazard_events),
        "Tracks": f"{tracks.count:,}, with {switch_rate} identity switches each",
        "Velocity error": _format_percentiles(tracks.velocity_error_m_s, "m/s"),
        "Inside 95% ellipse": _format_number(tracks.ellipse_coverage, "{:.1%}"),
        "Worst tenth": _format_number(report.worst_tenth_accuracy),
        "Busiest tenth": _format_number(report.busiest_tenth_accuracy),
    }


def describe_comparison(own: Accuracy, baselines: dict[str, Accuracy]) -> dict[str, str]:
    """Return one line of mAP for polefuse and one for each baseline."""
    rows = {name.replace("_", " ").capitalize(): item for name, item in baselines.items()}
    return {
        label: f"{_format_number(item.mean_ap_at_half_metre)} at 0.5 m, "
        f"{_format_number(item.mean_ap_at_one_metre)} at 1 m, "
        f"{_format_number(item.mean_ap)} at 1 and 2 m"
        for label, item in ({"polefuse": own} | rows if rows else {}).items()
    }


def _describe_delivery(report: Report) -> dict[str, str]:
    abstains = ", ".join(
        f"{reason} {count:,} ({report.abstain_rates[reason]:.3%})"
        for reason, count in report.abstain_counts.items()
    )
    lines = {
        "Outcomes": f"{report.delivered_count:,} of {report.expected_count:,}, "
        f"at {report.intersection_count:,} intersections",
        "Deadline misses": f"{report.deadline_miss_count:,}",
        "Abstains": abstains or "0",
        "Longest gap": f"{report.longest_gap_frames} frames without a usable result",
        "Latency": _format_percentiles(report.latency_ms),
        "Rereads": f"{report.reread_count:,}",
    }
    if report.subscriber_stalled_count or report.multiple_fault_count:
        lines["Exempt from P1"] = (
            f"{report.subscriber_stalled_count:,} with a stalled subscriber, "
            f"{report.multiple_fault_count:,} with several faulty replicas"
        )
    return lines


def _format_ranges(values: list[int]) -> str:
    """Return ascending values in the form "0-2, 5"."""
    groups = itertools.groupby(enumerate(values), lambda item: item[1] - item[0])
    runs = ([value for _, value in group] for _, group in groups)
    return ", ".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs)


def _describe_incident(incident: Incident) -> str:
    counts = {
        f"late (up to {incident.max_latency_ms:g} ms)": incident.late_count,
        "missing": incident.missing_count,
        **incident.abstain_counts,
    }
    start_time = datetime.fromtimestamp(incident.capture_time_ms / 1000, UTC)
    unit = "sectors" if len(incident.sectors) > 1 else "sector"
    text = f"{start_time:%H:%M:%S} UTC, {unit} {_format_ranges(incident.sectors)}: "
    text += ", ".join(f"{count:,} {label}" for label, count in counts.items() if count)
    lags = ", ".join(f"{name} {lag_ms:g}" for name, lag_ms in incident.generator_lag_ms.items())
    return f"{text}; lag of {lags} ms" if lags else text


def _describe_incidents(report: Report) -> dict[str, str]:
    incidents = merge_concurrent_incidents(report.incidents)
    largest = sorted(incidents, key=Incident.count_outcomes)[-_MAX_LISTED_INCIDENTS:]
    lines = {
        f"{incident.start_s:g} to {incident.end_s:g} s": _describe_incident(incident)
        for incident in sorted(largest, key=lambda incident: incident.start_s)
    }
    if omitted_count := len(incidents) - len(largest):
        lines["Smaller ones"] = f"{omitted_count:,}, listed by sector in report.json"
    return lines


def _describe_cost(report: Report) -> dict[str, str]:
    memory_bytes = report.server_peak_memory_bytes
    return {
        "Uplink MB": ", ".join(
            f"{fate.replace('_', '-')} {count / 1e6:,.2f}"
            for fate, count in report.uplink_bytes.items()
        ),
        "Downlink MB": f"{report.downlink_bytes / 1e6:,.2f}",
        "Server CPU": _format_number(report.server_cpu_ms_per_result, "{:.3f} ms per result"),
        "Peak node memory": _format_number(memory_bytes and memory_bytes / 2**20, "{:,.0f} MiB"),
        **{
            f"Lag of {component}": _format_percentiles(lag)
            for component, lag in report.generator_lag_ms.items()
        },
    }


def _describe_promises(report: Report) -> dict[str, str]:
    lines = {}
    for promise, title in PROMISES.items():
        findings = "; ".join(
            f"{violation.description} ({violation.count:,}, first at {violation.first_occurrence})"
            for violation in report.violations
            if violation.promise == promise
        )
        lines[promise] = f"BROKEN: {findings}" if findings else f"held: {title}"
    if report.invalid_reasons:
        lines["Invalid run"] = "; ".join(report.invalid_reasons)
    return lines


def describe_report(report: Report) -> dict[str, dict[str, str]]:
    """Return the text of report by section and label."""
    sections = {
        "Accuracy": _describe_accuracy(report),
        "mAP compared": describe_comparison(report, report.baselines),
        "Delivery": _describe_delivery(report),
        "Incidents": _describe_incidents(report),
        "Cost": _describe_cost(report),
        "Promises": _describe_promises(report),
    }
    return {title: lines for title, lines in sections.items() if lines}


def print_report(report: Report) -> None:
    """Print report to standard output."""
    table = Table.grid(padding=(0, 2))
    table.add_column(no_wrap=True)
    for section, lines in describe_report(report).items():
        table.add_row(Text(section, style="bold"))
        for label, value in lines.items():
            table.add_row(Text(f"  {label}"), Text(value))
    exit_code = report.get_exit_code()
    verdict = Text(VERDICTS[exit_code], style="bold red" if exit_code else "bold green")
    console = Console()
    with console.capture() as capture:
        console.print(table, verdict)
    print(*map(str.rstrip, capture.get().splitlines()), sep="\n")
