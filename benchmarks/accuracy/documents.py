"""Draws the accuracy-against-bytes plot and replaces the marked tables of accuracy.md."""

import re
from collections.abc import Sequence
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter

from benchmarks.accuracy.points import CEILING, list_points
from benchmarks.accuracy.results import PointResult, Results, collect_curves
from benchmarks.accuracy.tables import TABLE_BUILDERS

POLICY_STYLES = {
    "marginal": {"color": "#d55e00", "marker": "o", "linewidth": 2.5, "zorder": 3},
    "rotating": {"color": "#0072b2", "marker": "s"},
    "filling": {"color": "#009e73", "marker": "^"},
    "sector_top_k": {"color": "#cc79a7", "marker": "D"},
    "object_list": {"color": "#e69f00", "marker": "v"},
    "confidence": {"color": "#555555", "marker": "x"},
}
# The bundle, the PointResult attribute on the x axis, its label and its limits.
PANELS = (
    ("compact", "sent_mbit_s", "Uplink", (0.1, 5)),
    ("compact", "total_mbit_s", "Uplink and downlink", (0.4, 8)),
    ("dense", "sent_mbit_s", "Uplink", (1.5, 25)),
)
PLOTTED_POINT_RANGE = 20


def draw_plot(results: Results, path: Path) -> None:
    figure = Figure(figsize=(12, 4.2), layout="constrained")
    ceiling = results[CEILING].accuracy
    all_axes = figure.subplots(1, len(PANELS), sharey=True)
    for axes, (bundle, name, label, limits) in zip(all_axes, PANELS, strict=True):
        axes.axhline(ceiling, color="0.4", linestyle="--", linewidth=1, label="ceiling")
        for policy, curve in collect_curves(results, bundle).items():
            rates = [getattr(result, name) for result in curve]
            accuracies = [result.accuracy for result in curve]
            axes.plot(rates, accuracies, label=policy, markersize=4, **POLICY_STYLES[policy])
        axes.set(title=f"{bundle} bundle", xscale="log", xlim=limits)
        axes.set_xlabel(f"{label} per 100 poles, Mbit/s")
        axes.xaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axes.xaxis.set_major_formatter("{x:g}")
        axes.xaxis.set_minor_formatter(NullFormatter())
        axes.grid(color="0.85", linewidth=0.5)
    all_axes[0].set(
        ylabel="On-time accuracy, field world", ylim=(ceiling - PLOTTED_POINT_RANGE, ceiling + 1)
    )
    all_axes[0].legend(loc="lower right", frameon=False)
    figure.savefig(path, dpi=130)


def write_documents(results_directory: Path, seeds: Sequence[int], docs_directory: Path) -> None:
    """Write accuracy.png, and each table between its markers in accuracy.md."""
    results = {point: PointResult(results_directory, point, seeds) for point in list_points()}
    draw_plot(results, docs_directory / "accuracy.png")
    page_path = docs_directory / "accuracy.md"
    page = page_path.read_text(encoding="utf-8")
    for name, build_rows in TABLE_BUILDERS.items():
        header, *rows = build_rows(results)
        table = "".join(
            f"| {' | '.join(row)} |\n" for row in (header, ["---"] * len(header), *rows)
        )
        pattern = f"(<!-- table {name} -->).*?(<!-- end -->)"
        page, count = re.subn(pattern, f"\\1\n\n{table}\n\\2", page, flags=re.DOTALL)
        if count != 1:
            raise ValueError(f"{page_path} has {count} markers of table {name}, expected 1")
    page_path.write_text(page, encoding="utf-8")
