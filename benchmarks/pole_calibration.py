"""Measures how fast degraded poles are found, and what they cost until then.

A quarter of one sector's poles degrade during a run, which is scored as a whole.
"""

import argparse
import itertools
import multiprocessing

import numpy as np

from benchmarks.accuracy.points import WORLD_KEYS
from benchmarks.accuracy.recordings import record_sector
from benchmarks.accuracy.replay import Replay
from polefuse.codec.bundle import load_bundle
from polefuse.constants import FRAME_PERIOD_S, FRAMES_PER_SECOND
from polefuse.evaluation.report import build_report
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import WARM_UP_FRAMES, Scenario
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import summarize_scenario

FAULTS = {
    "none": None,
    "8deg": {"mode": "misaligned", "angle_deg": 8},
    "15deg": {"mode": "misaligned", "angle_deg": 15},
    "90deg": {"mode": "misaligned", "angle_deg": 90},
    "3m": {"mode": "misaligned", "angle_deg": 0, "offset_m": 3},
    "3m-5deg": {"mode": "misaligned", "offset_m": 3},
    "half-3m": {"mode": "misaligned", "angle_deg": 0, "offset_m": 3, "fraction": 0.5},
    "all-5deg": {"mode": "misaligned", "fraction": 1},
    "300ms": {"mode": "stale"},
    "30m": {"mode": "misaligned", "offset_m": 30},
}


def record_health(scenario: Scenario) -> list:
    """Return the PoleHealth before each frame of the scenario's first sector."""
    replay = Replay(scenario, record_sector(scenario, 0), load_bundle(scenario.model.bundle))
    healths, run_frame = [], replay.run_frame

    def run_and_record(*arguments) -> None:
        healths.append(replay.fusion.pole_health)
        run_frame(*arguments)

    replay.run_frame = run_and_record
    replay.run_frames()
    return healths


def measure_case(
    world: str, budget_mbit_s: float, fault: str, seed: int, duration_s: float, onset_s: int
) -> str:
    """Return one row of the table."""
    event = FAULTS[fault] and {"kind": "degrade_poles", "at_s": onset_s} | FAULTS[fault]
    site = {"intersections": 25, "budget_mbit_s": budget_mbit_s}
    document = {
        "seed": seed,
        "duration_s": duration_s,
        "site": site,
        "events": [event] * bool(event),
    }
    scenario = parse_scenario(document | WORLD_KEYS[world])
    healths = record_health(scenario)
    is_excluded = np.array([health.weights == 0 for health in healths])
    is_reported = is_excluded | [health.is_misaligned | health.is_stale for health in healths]
    is_faulty, delays = np.zeros(is_excluded.shape[1], np.bool_), ""
    if event:
        is_faulty = select_poles(scenario, scenario.events[0])
        reports = is_reported[WARM_UP_FRAMES + onset_s * FRAMES_PER_SECOND :, is_faulty]
        delays_s = np.where(reports.any(axis=0), reports.argmax(axis=0) * FRAME_PERIOD_S, np.inf)
        delays = f"{np.median(delays_s):.1f}, {delays_s.max():.1f}"
    counts = [flags[:, ~is_faulty].any(axis=0).sum() for flags in (is_reported, is_excluded)]
    report = build_report(summarize_scenario(scenario, process_count=1))
    return (
        f"| {world} | {budget_mbit_s:g} | {fault} | {seed} | {report.mean_ap:.1f} "
        f"| {report.accuracy:.1f} | {report.conflicts.false_alarms_per_intersection_hour:.0f} "
        f"| {delays} | {counts[0]}, {counts[1]} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worlds", nargs="+", choices=WORLD_KEYS, default=list(WORLD_KEYS))
    parser.add_argument("--budgets", nargs="+", type=float, default=[20, 0.25])
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[4101])
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--onset-s", type=int, default=2)
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    cases = itertools.product(
        options.worlds,
        options.budgets,
        options.faults,
        options.seeds,
        [options.duration_s],
        [options.onset_s],
    )
    print("| World | Mbit/s | Fault | Seed | mAP | Accuracy | False alarms per hour ", end="")
    print("| Seconds until reported: median, last | Healthy poles ever reported, excluded |")
    print("|---" * 9 + "|")
    with multiprocessing.Pool(options.processes) as pool:
        for result in [pool.apply_async(measure_case, case) for case in cases]:
            print(result.get(), flush=True)


if __name__ == "__main__":
    main()
