"""The tables of journal/accuracy.md, each as a header row followed by data rows."""

import math
from collections.abc import Iterator
from functools import partial

import numpy as np

from benchmarks.accuracy import points
from benchmarks.accuracy.points import CEILING, Point
from benchmarks.accuracy.results import (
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
    """A score is None if the run had no ground truth for it, and a rate NaN if none suffices."""
    return "" if figure is None or math.isnan(figure) else f"{figure:.2f}"


def format_site(bundle: str, budget_mbit_s: float) -> str:
    return f"`{bundle}`, {budget_mbit_s:g} Mbit/s"


def build_headline_rows(results: Results) -> Rows:
    yield [
        *("World", "Site", "Accuracy", "Worst seed", "mAP", "mAP at 0.5 m", "Hazard AP"),
        *("Uplink", "Downlink"),
    ]
    rows = [("Field", "Ceiling", results[CEILING])]
    for world, study in (("Field", "curve"), ("Standard", "standard")):
        sites = points.HEADLINE_SITES
        rows += [(world, format_site(*site), results[Point(study, *site)]) for site in sites]
    for world, label, result in rows:
        scores, worst = result.scores, min(report["accuracy"] for report in result.reports)
        figures = [scores.accuracy, worst, scores.mean_ap, scores.mean_ap_at_half_metre]
        figures += [scores.hazard_ap, result.sent_mbit_s, result.downlink_mbit_s]
        yield [world, label, *map(format_figure, figures)]


def build_curve_rows(bundle: str, results: Results) -> Rows:
    budgets = points.BUDGETS_MBIT_S[bundle]
    yield [f"`{bundle}`, Mbit/s", *(f"{budget:g}" for budget in budgets)]
    for policy, curve in collect_curves(results, bundle).items():
        cells = {result.point.budget_mbit_s: f"{result.accuracy:.1f}" for result in curve}
        yield [f"`{policy}`", *(cells.get(budget, "") for budget in budgets)]


def _find_equal_rate(
    curve: list[PointResult], name: str, goal: float, seed_index: int | None = None
) -> float:
    """Return the rate called name at which curve reaches goal, pooled or on one seed."""
    accuracies = [
        item.accuracy if seed_index is None else item.reports[seed_index]["accuracy"]
        for item in curve
    ]
    return interpolate_crossing([getattr(item, name) for item in curve], accuracies, goal)


def build_ratio_rows(results: Results) -> Rows:
    yield [
        *("Baseline's site", "Best baseline", "Accuracy", "Uplink", "Both directions"),
        *("`marginal`: uplink", "Both directions", "Uplink ratio", "By seed"),
    ]
    for site in points.RATIO_SITES:
        curves = collect_curves(results, site[0])
        product = curves.pop("marginal")
        baselines = [item for curve in curves.values() for item in curve]
        baselines = [item for item in baselines if item.point.budget_mbit_s == site[1]]
        best = max(baselines, key=lambda item: item.accuracy)
        uplink = _find_equal_rate(product, "sent_mbit_s", best.accuracy)
        total = _find_equal_rate(product, "total_mbit_s", best.accuracy)
        ratios = [
            best.sent_mbit_s / _find_equal_rate(product, "sent_mbit_s", report["accuracy"], index)
            for index, report in enumerate(best.reports)
        ]
        figures = best.accuracy, best.sent_mbit_s, best.total_mbit_s, uplink, total
        yield [
            format_site(*site),
            f"`{best.point.policy}`",
            *map(format_figure, (*figures, best.sent_mbit_s / uplink)),
            ", ".join("none" if math.isnan(ratio) else f"{ratio:.1f}" for ratio in ratios),
        ]


def build_herd_rows(results: Results) -> Rows:
    yield [
        *("Site", "Policy", "Off the route, no herd", "With herd", "Loss", "Bus AP"),
        "Fewest grants in 3 frames",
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
            yield [
                format_site(*site),
                f"`{policy}`",
                *(
                    format_figure(x)
                    for x in (before, after, before - after, herd.scores.ap_by_class["bus"])
                ),
                str(min(sector["min_window_grants"] for sector in herd.sectors)),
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
