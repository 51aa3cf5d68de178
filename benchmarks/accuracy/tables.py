"""The tables of docs/accuracy.md, each as a header row followed by data rows."""

import math
from collections.abc import Iterator
from functools import partial

import numpy as np

from benchmarks.accuracy import points
from benchmarks.accuracy.points import CEILING, Point
from benchmarks.accuracy.results import (
    CEILING_MARGIN,
    PointResult,
    Results,
    collect_curves,
    interpolate_crossing,
)
from polefuse.constants import BUS, FRAMES_PER_SECOND
from polefuse.evaluation.scoring import compute_accuracy, sum_counts

Rows = Iterator[list[str]]
# Cut poles count as reallocated once they are granted less than this share of their former bytes.
REALLOCATED_SHARE = 0.1


def format_figure(figure: float | None) -> str:
    """A score is None if the run had no ground truth for it."""
    return "" if figure is None else f"{figure:.2f}"


def format_site(bundle: str, budget_mbit_s: float) -> str:
    return f"`{bundle}`, {budget_mbit_s:g} Mbit/s"


def build_headline_rows(results: Results) -> Rows:
    yield ["Site", "Accuracy", "Worst seed", "mAP", "mAP at 0.5 m", "Hazard AP", "Sent, Mbit/s"]
    sites = [("compact", budget) for budget in (20, 1, 0.5, 0.25)] + [("dense", 20), ("dense", 5)]
    labelled = {format_site(*site): results[Point("curve", *site)] for site in sites}
    for label, result in ({"Ceiling": results[CEILING]} | labelled).items():
        scores, worst = result.scores, min(report["accuracy"] for report in result.reports)
        figures = scores.accuracy, worst, scores.mean_ap, scores.mean_ap_at_half_metre
        yield [label, *(format_figure(x) for x in (*figures, scores.hazard_ap, result.sent_mbit_s))]


def build_curve_rows(bundle: str, results: Results) -> Rows:
    budgets = points.BUDGETS_MBIT_S[bundle]
    yield [f"`{bundle}`, Mbit/s", *(f"{budget:g}" for budget in budgets)]
    for policy, curve in collect_curves(results, bundle).items():
        cells = {result.point.budget_mbit_s: f"{result.accuracy:.1f}" for result in curve}
        yield [f"`{policy}`", *(cells.get(budget, "") for budget in budgets)]


def _find_crossings(curve: list[PointResult], ceiling: PointResult) -> np.ndarray:
    """Return the rates within the margin of ceiling: budget, sent, then sent for each seed."""
    sent = [result.sent_mbit_s for result in curve]
    budgets = [result.point.budget_mbit_s for result in curve]
    pooled = [result.accuracy for result in curve], ceiling.accuracy - CEILING_MARGIN
    crossings = [interpolate_crossing(rates, *pooled) for rates in (budgets, sent)]
    for index, report in enumerate(ceiling.reports):
        accuracies = [result.reports[index]["accuracy"] for result in curve]
        crossings.append(
            interpolate_crossing(sent, accuracies, report["accuracy"] - CEILING_MARGIN)
        )
    return np.array(crossings)


def build_ratio_rows(results: Results) -> Rows:
    yield ["Bundle", "Policy", "Budget, Mbit/s", "Ratio", "Sent, Mbit/s", "Ratio", "Ratio by seed"]
    for bundle in points.BUDGETS_MBIT_S:
        curves = collect_curves(results, bundle)
        reference = _find_crossings(curves["marginal"], results[CEILING])
        for policy, curve in curves.items():
            crossings = _find_crossings(curve, results[CEILING])
            ratios = crossings / reference
            cells = [format_figure(x) for x in (crossings[0], ratios[0], crossings[1], ratios[1])]
            cells.append(f"{ratios[2:].min():.2f} to {ratios[2:].max():.2f}")
            if math.isnan(crossings[0]):
                cells = ["not reached"] + [""] * 4
            yield [f"`{bundle}`", f"`{policy}`", *cells]


def build_herd_rows(results: Results) -> Rows:
    yield [
        *("Site", "Policy", "Off the route, no herd", "With herd", "Loss", "Bus AP"),
        *("Fewest grants in 3 frames", "Duplicate bytes", "Bus bytes"),
    ]
    for site in points.HERD_SITES:
        for policy in points.HERD_POLICIES:
            calm, herd = (results[Point(study, *site, policy)] for study in ("no_herd", "herd"))
            parts = []
            for pair in zip(calm.counts, herd.counts, strict=True):
                rows = np.flatnonzero(pair[0].truth[:, BUS] == pair[1].truth[:, BUS])
                parts.append([counts.pool_intersections(rows) for counts in pair])
            before, after = (
                compute_accuracy(sum_counts(side)).accuracy for side in zip(*parts, strict=True)
            )
            totals = {
                name: sum(sector[name] for sector in herd.sectors) for name in herd.sectors[0]
            }
            yield [
                format_site(*site),
                f"`{policy}`",
                *(
                    format_figure(x)
                    for x in (before, after, before - after, herd.scores.ap_by_class["bus"])
                ),
                str(min(sector["min_window_grants"] for sector in herd.sectors)),
                f"{totals['duplicate_bytes'] / totals['token_bytes']:.0%}",
                f"{totals['bus_bytes'] / totals['token_bytes']:.0%}",
            ]


def build_straggler_rows(results: Results) -> Rows:
    yield ["Site", "Radio", "Accuracy", "Loss", "Late bytes", "Deadline misses", "Median latency"]
    for site in points.RADIO_SITES:
        perfect = results[Point("perfect", *site)]
        for study in ("perfect", "curve", "stragglers"):
            result = results[Point(study, *site)]
            counts = result.byte_counts
            yield [
                format_site(*site),
                "default" if study == "curve" else study,
                f"{result.accuracy:.2f}",
                f"{perfect.accuracy - result.accuracy:.2f}",
                f"{counts['late'] / (counts['sent'] - counts['lost']):.1%}",
                str(result.sum_reports("deadline_miss_count")),
                f"{max(report['latency_ms']['p50'] for report in result.reports):.0f} ms",
            ]


def build_cut_rows(results: Results) -> Rows:
    yield ["Site", "90% reallocated after", "Share kept after 1 s", "Served again, median", "Worst"]
    start = points.CUT_START_S * FRAMES_PER_SECOND
    for site in points.RADIO_SITES:
        sectors = results[Point("cut", *site)].sectors
        granted = np.sum([sector["granted_bytes"] for sector in sectors], axis=0)
        shares = (
            granted[start:][: points.CUT_DURATION_S * FRAMES_PER_SECOND] / granted[:start].mean()
        )
        is_reallocated = shares < REALLOCATED_SHARE
        delays_s = np.ravel([sector["unserved_frames"] for sector in sectors]) / FRAMES_PER_SECOND
        yield [
            format_site(*site),
            f"{is_reallocated.argmax() / FRAMES_PER_SECOND:.1f} s"
            if is_reallocated.any()
            else "Never",
            f"{shares[FRAMES_PER_SECOND:].mean():.1%}",
            f"{np.median(delays_s):.1f} s",
            f"{delays_s.max():.1f} s",
        ]


def build_capacity_rows(results: Results) -> Rows:
    yield ["Site", "Capacity halved", "Configured for half", "Loss", "Sent, Mbit/s"]
    for bundle, budget in points.HALVED_SITES:
        halved = results[Point("halved", bundle, budget)]
        reference = results[Point("curve", bundle, budget / 2)].accuracy
        figures = halved.accuracy, reference, reference - halved.accuracy, halved.sent_mbit_s
        yield [format_site(bundle, budget), *(format_figure(figure) for figure in figures)]


def build_promise_rows(results: Results) -> Rows:
    reports = [report for result in results.values() for report in result.reports]
    yield ["Runs", "Expected results", "Deadline misses", "Runs with a broken promise"]
    yield [
        str(len(reports)),
        f"{sum(report['expected_count'] for report in reports):,}",
        str(sum(report["deadline_miss_count"] for report in reports)),
        str(sum(bool(report["violations"]) for report in reports)),
    ]


TABLE_BUILDERS = {
    "headline": build_headline_rows,
    "compact": partial(build_curve_rows, "compact"),
    "dense": partial(build_curve_rows, "dense"),
    "ratios": build_ratio_rows,
    "herd": build_herd_rows,
    "stragglers": build_straggler_rows,
    "cut": build_cut_rows,
    "capacity": build_capacity_rows,
    "promises": build_promise_rows,
}
