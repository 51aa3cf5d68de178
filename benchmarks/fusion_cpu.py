"""Compares fusion's CPU time per result with that of earlier revisions, with cold caches.

python -m benchmarks.fusion_cpu BASELINE... [--world field] [--seed N] [--intersections N]

It records one sector's batches with the planner in the loop. All versions then fuse each frame in
turn on one core, so that they share the host's noise. A baseline is a Git revision, or a directory
that contains the polefuse package.
"""

import argparse
import contextlib
import copy
import os
import pickle
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.accuracy.points import WORLD_KEYS
from benchmarks.accuracy.recordings import record_sector
from benchmarks.accuracy.replay import Replay
from benchmarks.server_cpu import REPOSITORY, locate_source
from polefuse.codec.bundle import load_bundle
from polefuse.simulation.scenario_file import parse_scenario

WORKER_PATH = Path(__file__).with_name("fusion_cpu_worker.py")
DURATION_S = 20
SKIPPED_FRAME_COUNT = 100  # while slots and calibration settle


def record_batches(world: str, seed: int, intersection_count: int) -> tuple:
    """Return a sector's layout, and the arguments of each call of fuse_frame."""
    site = {"intersections": intersection_count, "intersections_per_sector": intersection_count}
    document = {"seed": seed, "duration_s": DURATION_S, "site": site}
    scenario = parse_scenario(document | WORLD_KEYS[world])
    replay = Replay(scenario, record_sector(scenario, 0), load_bundle("compact"))
    batches, fuse_frame = [], replay.fusion.fuse_frame

    def record_batch(*arguments):
        batches.append(copy.deepcopy(arguments))
        return fuse_frame(*arguments)

    replay.fusion.fuse_frame = record_batch
    replay.run_frames()
    return replay.layout, batches


def time_frames(sources: list[Path], path: Path, frame_count: int) -> np.ndarray:
    """Return [frame, source, fusion or calibration] in seconds of thread CPU time."""
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    with contextlib.ExitStack() as stack:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
        workers = [
            stack.enter_context(
                subprocess.Popen(
                    [sys.executable, "-P", WORKER_PATH, path],
                    env=os.environ | {"PYTHONPATH": str(source)},
                    **pipes,
                )
            )
            for source in sources
        ]
        times_s = np.zeros((frame_count, len(workers), 2))
        for frame, index in np.ndindex(times_s.shape[:2]):
            print(frame, file=workers[index].stdin)
            times_s[frame, index] = workers[index].stdout.readline().split()
    return times_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baselines", nargs="+", metavar="BASELINE")
    parser.add_argument("--world", choices=WORLD_KEYS, default="standard")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--intersections", type=int, default=50)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        sources = [
            locate_source(name, Path(tempfile.mkdtemp(dir=directory))) for name in options.baselines
        ]
        layout, batches = record_batches(options.world, options.seed, options.intersections)
        path = Path(directory, "batches.pickle")
        path.write_bytes(pickle.dumps((layout, batches)))
        times_s = time_frames([*sources, REPOSITORY / "src"], path, len(batches))
    times_ms = 1000 * times_s[SKIPPED_FRAME_COUNT:].mean(axis=0) / options.intersections
    print("| Version | Fusion, ms per result | Ratio | Calibration | Ratio |\n" + "|---" * 5 + "|")
    for name, row_ms in zip([*options.baselines, "working tree"], times_ms, strict=True):
        cells = (
            f"{ms:.3f} | {ms / first:.2f}" for ms, first in zip(row_ms, times_ms[0], strict=True)
        )
        print("|", name, "|", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
