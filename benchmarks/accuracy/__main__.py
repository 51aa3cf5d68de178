"""Measures journal/accuracy.md on the virtual clock, and rewrites its tables and plot.

Runs that are already in --output are skipped. With --shard the documents are left unchanged:
gather all shards' files in one directory, and run the command once more without --shard.
"""

import argparse
import contextlib
import json
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.accuracy.documents import write_documents
from benchmarks.accuracy.grant_statistics import measure_cut, measure_herd
from benchmarks.accuracy.points import REPORT_SEEDS, build_scenario, list_points
from polefuse.evaluation.report import build_report
from polefuse.evaluation.scoring import ScoreCounts
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.virtual.runner import VirtualRun

SECTOR_MEASUREMENTS = {"herd": measure_herd, "no_herd": measure_herd, "cut": measure_cut}


def measure_scenario(study: str, scenario: Scenario, path: Path, process_count: int | None) -> None:
    """Play scenario, and write its report and score histograms to path."""
    progress = ProgressDisplay(is_quiet=True)
    run = VirtualRun(scenario, prepare_scenario(scenario, progress), process_count=process_count)
    with contextlib.closing(run):
        run.play_scenario(progress)
        summaries = run.summarize_sectors()
        measure_sector = SECTOR_MEASUREMENTS.get(study)
        sectors = run.pool.map_sectors(measure_sector) if measure_sector else []
    parts = [summary.score_counts for summary in summaries]
    counts = ScoreCounts(*map(np.concatenate, zip(*parts, strict=True)))
    if measure_sector is not measure_herd:
        counts = counts.pool_intersections()
    report = build_report(summaries)
    figures = json.dumps(msgspec.to_builtins(report) | {"sectors": sectors})
    with path.with_suffix(".tmp").open("wb") as file:
        np.savez_compressed(file, figures=figures, **counts._asdict())
    path.with_suffix(".tmp").replace(path)
    print(f"{path.stem}: accuracy {report.accuracy:.2f}, exit {report.get_exit_code()}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.accuracy", description=__doc__)
    parser.add_argument("--output", type=Path, default=Path("runs/accuracy"))
    parser.add_argument("--documents", type=Path, default=Path("journal"))
    parser.add_argument("--shard", help="I/N")
    parser.add_argument("--seeds", type=int, nargs="+", default=REPORT_SEEDS)
    parser.add_argument("--intersections", type=int, default=25)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--jobs", type=int, help="default: one per core, up to one per sector")
    arguments = parser.parse_args()
    directory = arguments.output / f"{arguments.intersections}x{arguments.duration_s:g}s"
    directory.mkdir(parents=True, exist_ok=True)
    shard, shard_count = map(int, (arguments.shard or "0/1").split("/"))
    runs = [(point, seed) for seed in arguments.seeds for point in list_points()]
    for point, seed in runs[shard::shard_count]:
        path = directory / point.format_file_name(seed)
        if not path.exists():
            scenario = build_scenario(point, seed, arguments.intersections, arguments.duration_s)
            measure_scenario(point.study, scenario, path, arguments.jobs)
    if not arguments.shard:
        write_documents(directory, arguments.seeds, arguments.documents)


if __name__ == "__main__":
    main()
