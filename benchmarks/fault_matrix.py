"""Plays every fault case during bus herds with 15% loss, and checks the promises.

    python -m benchmarks.fault_matrix --output runs/faults [--shard I/N] [--match REGEX]
    python -m benchmarks.fault_matrix --output runs/faults --clock real --instants 3 --steady-s 0
    python -m benchmarks.fault_matrix --output runs/faults --summary

Each case leaves CASE.json and CASE.toml in --output; `polefuse run CASE.toml` replays it.
"""

import argparse
import contextlib
import itertools
import json
import re
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow.dataset as ds
import tomlkit

from benchmarks.fault_cases import MAX_OUTAGE_FRAMES, FaultCase, Schedule, list_cases
from polefuse.constants import FRAMES_PER_SECOND, PLAN_LEAD_FRAMES
from polefuse.evaluation.directory import evaluate_directory
from polefuse.evaluation.reading import open_directory
from polefuse.evaluation.summary import load_summary
from polefuse.simulation.errors import InvalidRunError
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.real.launcher import run_real
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import VirtualRun

BUNDLES = ("compact", "dense")


def build_document(
    case: FaultCase, bundle: str, seed: int, intersection_count: int, sector_size: int
) -> dict[str, Any]:
    """Return the scenario file of case."""
    sector_count = -(-intersection_count // sector_size)
    herds = [{"kind": "bus_herd", "sector": sector} for sector in range(sector_count)]
    return {
        "seed": seed,
        "duration_s": case.duration_s,
        "site": {"intersections": intersection_count, "intersections_per_sector": sector_size},
        "cluster": {"nodes": case.node_count},
        "model": {"bundle": bundle},
        "radio": {"loss": 0.15},
        # The larger stream, which fills the buffers of a stalled subscriber within seconds.
        "subscribers": {"stream": "sse"},
        "events": herds + case.events,
    }


def play_scenario(scenario: Scenario, clock: str, directory: Path, process_count: int) -> None:
    progress = ProgressDisplay(is_quiet=True)
    bundle = prepare_scenario(scenario, progress)
    if clock == "real":
        run_real(scenario, bundle, directory, progress)
        return
    run = VirtualRun(scenario, bundle, directory, process_count=process_count)
    with contextlib.closing(run):
        run.play_scenario(progress)


def count_blank_frames(case: FaultCase, directory: Path) -> list[int]:
    """Return, for each fault, the most frames that any sector had blank until the next fault.

    A frame is blank if more than half of the sector's intersections have no usable result.
    """
    start_frames = sorted({int(event["at_s"] * FRAMES_PER_SECOND) for event in case.events})
    window_starts = [0, *(frame - PLAN_LEAD_FRAMES for frame in start_frames[1:])]
    counts = []
    for path in directory.glob("summaries/sector-*.npz"):
        sector = load_summary(path).statistics
        is_blank = np.array(sector.unusable_count_by_frame) > len(sector.intersection_ids) / 2
        counts.append(np.add.reduceat(is_blank.astype(int), window_starts))
    return np.max(counts, axis=0).tolist()


def count_missing_history(case: FaultCase, directory: Path) -> int:
    """Return how many results from before the last event the rebuilt node could not reread."""
    datasets = open_directory(directory)
    expected = datasets["frames"].to_table()
    first_frame = expected["frame"].to_numpy().min()
    stop_frame = first_frame + int(case.events[-1]["at_s"] * FRAMES_PER_SECOND) - PLAN_LEAD_FRAMES
    keys = ["intersection", "frame"]
    rereads = datasets["rereads"].to_table(
        keys,
        filter=(ds.field("node") == case.rebuilt_node)
        & (ds.field("http_status") == 200)
        & (ds.field("requested_ns") > expected["capture_ns"].to_numpy().max()),
    )
    expected = expected.filter(ds.field("frame") < stop_frame)
    return expected.join(rereads, keys, join_type="left anti").num_rows


def evaluate_case(case: FaultCase, directory: Path) -> dict[str, Any]:
    """Return the measurements of the run in directory, and the conditions that it failed."""
    report = evaluate_directory(directory)
    blank_frames = count_blank_frames(case, directory)
    failures = [*map(str, report.violations), *report.invalid_reasons]
    if case.max_blank_frames is not None:
        if report.deadline_miss_count:
            failures.append(f"{report.deadline_miss_count} deadline misses")
        if max(blank_frames) > case.max_blank_frames:
            failures.append(f"blank frames per fault: {blank_frames}")
    if case.rebuilt_node is not None and (count := count_missing_history(case, directory)):
        failures.append(f"the rebuilt node lacks {count} results")
    elif case.max_blank_frames is None and max(blank_frames) > MAX_OUTAGE_FRAMES:
        failures.append(f"service resumed late; blank frames per outage: {blank_frames}")
    return {
        "expected_count": report.expected_count,
        "accuracy": report.accuracy,
        "deadline_miss_count": report.deadline_miss_count,
        "max_latency_ms": report.latency_ms.max if report.latency_ms else None,
        "blank_frames": blank_frames,
        "longest_gap_frames": report.longest_gap_frames,
        "abstain_counts": report.abstain_counts,
        "generator_lag_ms": msgspec.to_builtins(report.generator_lag_ms),
        "incidents": msgspec.to_builtins(report.incidents),
        "failures": failures,
    }


def run_case(case: FaultCase, bundle: str, seed: int, options: argparse.Namespace) -> Path:
    name = f"{options.clock}-{case.name}-{bundle}"
    document = build_document(case, bundle, seed, options.intersections, options.sector_size)
    (options.output / f"{name}.toml").write_text(tomlkit.dumps(document))
    with tempfile.TemporaryDirectory(dir=options.scratch) as directory:
        try:
            play_scenario(
                parse_scenario(document), options.clock, Path(directory), options.processes
            )
            result = evaluate_case(case, Path(directory))
        except InvalidRunError as error:
            result = {"failures": [f"invalid run: {error}"]}
    path = options.output / f"{name}.json"
    path.write_text(json.dumps(result))
    return path


def print_result(path: Path) -> bool:
    """Print one table row, and return whether the case passed."""
    result = json.loads(path.read_text())
    cells = [path.stem, "; ".join(result["failures"]) or "passed"]
    if "accuracy" in result:
        blank_frames = result["blank_frames"]
        cells += [len(blank_frames), result["deadline_miss_count"], max(blank_frames)]
        cells += [
            result["longest_gap_frames"],
            result["max_latency_ms"],
            f"{result['accuracy']:.1f}",
        ]
    print(f"| {' | '.join(map(str, cells))} |", flush=True)
    return not result["failures"]


def print_totals(paths: list[Path]) -> None:
    """Print the worst figures of each clock, group of cases and bundle."""
    groups = defaultdict(list)
    for path in paths:
        clock, group, *_, bundle = path.stem.split("-")
        if "accuracy" in (result := json.loads(path.read_text())):
            groups[clock, group, bundle].append(result)
    print("\n| Clock | Group | Bundle | Faults | Misses | Blank frames | Longest gap | Max ms |")
    print("|---" * 8 + "|")
    for key, results in sorted(groups.items()):
        cells = (
            sum(len(result["blank_frames"]) for result in results),
            sum(result["deadline_miss_count"] for result in results),
            max(max(result["blank_frames"]) for result in results),
            max(result["longest_gap_frames"] for result in results),
            max(result["max_latency_ms"] or 0 for result in results),
        )
        print(f"| {' | '.join(map(str, key + cells))} |")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--summary", action="store_true", help="only print the saved results")
    parser.add_argument("--clock", choices=("virtual", "real"), default="virtual")
    parser.add_argument("--match", default="", help="select the CASE-BUNDLE names that match")
    parser.add_argument("--shard", default="0/1", help="I/N: every Nth selected case, from I")
    parser.add_argument("--instants", type=int, default=20, help="repetitions of a single fault")
    parser.add_argument("--steady-s", type=int, default=60, help="fault-free time halfway")
    parser.add_argument("--intersections", type=int, default=200)
    parser.add_argument("--sector-size", type=int, default=25)
    parser.add_argument("--seed", type=int, default=3000, help="the first case's seed")
    parser.add_argument("--processes", type=int, help="per virtual run; default: all cores")
    parser.add_argument("--scratch", type=Path, help="parent of each run's temporary directory")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.output.mkdir(parents=True, exist_ok=True)
    cases = list_cases(Schedule(options.instants, options.steady_s), options.intersections)
    runs = [
        (case, bundle, seed)
        for seed, (case, bundle) in enumerate(itertools.product(cases, BUNDLES), options.seed)
        if re.search(options.match, f"{case.name}-{bundle}")
    ]
    # The longest come first, so that shards take about equally long.
    runs.sort(key=lambda run: (run[0].duration_s, run[1]), reverse=True)
    shard_index, shard_count = map(int, options.shard.split("/"))
    paths = (run_case(*run, options) for run in runs[shard_index::shard_count])
    saved_paths = sorted(options.output.rglob("*-*.json"), key=lambda path: path.name)
    print("| Case | Result | Faults | Misses | Blank frames | Longest gap | Max ms | Accuracy |")
    print("|---" * 8 + "|")
    verdicts = list(map(print_result, saved_paths if options.summary else paths))
    if options.summary:
        print_totals(saved_paths)
    print(f"{sum(verdicts)} of {len(verdicts)} cases passed")
    sys.exit(not (verdicts and all(verdicts)))


if __name__ == "__main__":
    main()
