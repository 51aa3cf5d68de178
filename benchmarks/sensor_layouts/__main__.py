"""Prints the table that the package's docstring describes."""

import multiprocessing
from collections import Counter

import typer

from benchmarks.sensor_layouts.layouts import CONDITIONS, FAULTS, draw_layout
from benchmarks.sensor_layouts.scoring import score_layout

COLUMNS = {
    "Confident absent": ("confident_absent", "confident"),
    "Sole absent": ("sole_absent", "sole"),
    "Visible absent": ("visible_absent", "visible"),
    "Hidden absent": ("hidden_absent", "hidden"),
    "False": ("false", "visible"),
    "Covered, unobserved": ("covered_unobserved", "covered"),
}


def score_seed(seed: int) -> tuple[str, str, Counter]:
    layout = draw_layout(seed)
    return layout.fault, layout.condition, score_layout(layout)


def compute_percent(counts: Counter, column: str) -> float:
    part, whole = COLUMNS[column]
    return 100 * counts[part] / max(counts[whole], 1)


def print_row(name: str, rows: list[Counter]) -> None:
    total = sum(rows, Counter())
    worst = max((compute_percent(counts, "Confident absent") for counts in rows), default=0)
    cells = [f"{compute_percent(total, column):.2f}" for column in COLUMNS]
    print(f"| {name} | {len(rows)} | {worst:.1f} | {' | '.join(cells)} |")


def main(first_seed: int = 2000, seed_count: int = 96, jobs: int = 1, each: bool = False) -> None:
    """Print percentages by fault and by condition. --each adds a row per seed."""
    score_layout(draw_layout(0, duration_s=12))  # loads the kernels before the workers are forked
    seeds = range(first_seed, first_seed + seed_count)
    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        results = pool.map(score_seed, seeds, chunksize=1)
    print(f"| Layouts | Count | Confident absent, worst layout | {' | '.join(COLUMNS)} |")
    print("|---" + "|--:" * (len(COLUMNS) + 2) + "|")
    for seed, (fault, condition, counts) in zip(seeds, results, strict=True) if each else ():
        print_row(f"Seed {seed}, {fault}, {condition}", [counts])
    print_row("All", [counts for _, _, counts in results])
    for name in FAULTS:
        print_row(f"Fault: {name}", [counts for fault, _, counts in results if fault == name])
    for name in CONDITIONS:
        rows = [counts for *labels, counts in results if labels == ["none", name]]
        print_row(f"No fault, {name}", rows)


if __name__ == "__main__":
    typer.run(main)
