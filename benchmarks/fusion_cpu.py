"""Compares fusion's CPU time per result with that of earlier revisions, with cold caches.

python -m benchmarks.fusion_cpu BASELINE... [--world field] [--seed N] [--intersections N]
                                [--bundle dense | --recording DIRECTORY]

A recording, such as one of detection_recording.py, plays with the `detections` bundle.
It records one sector's batches in a run on the virtual clock. All versions then fuse each frame in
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
from unittest import mock

import numpy as np

from benchmarks.accuracy.points import WORLD_KEYS
from benchmarks.server_cpu import REPOSITORY, locate_source
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import summarize_scenario

WORKER_PATH = Path(__file__).with_name("fusion_cpu_worker.py")
DURATION_S = 20
SKIPPED_FRAME_COUNT = 100  # while slots and calibration settle


def record_batches(document: dict) -> tuple:
    """Return a sector's layout and bundle name, and the arguments of each call of fuse_frame."""
    calls = {}  # by the fusion of each replica

    class RecordingFusion(SectorFusion):
        def __init__(self, layout, bundle):
            super().__init__(layout, bundle)
            calls[self] = layout, bundle.name, []

        def fuse_in_steps(self, *arguments):
            calls[self][2].append(copy.deepcopy(arguments))
            return super().fuse_in_steps(*arguments)

    with mock.patch("polefuse.sector.pipeline.SectorFusion", RecordingFusion):
        summarize_scenario(parse_scenario(document), process_count=1)
    return max(calls.values(), key=lambda item: len(item[2]))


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
    parser.add_argument("--bundle", choices=("compact", "dense"), default="compact")
    parser.add_argument("--recording", metavar="DIRECTORY")
    options = parser.parse_args()
    document = {"seed": options.seed, "duration_s": DURATION_S}
    if options.recording:
        document |= {"sensors": {"recording": options.recording}, "model": {"bundle": "detections"}}
    else:
        site = dict.fromkeys(("intersections", "intersections_per_sector"), options.intersections)
        document |= {"site": site, "model": {"bundle": options.bundle}} | WORLD_KEYS[options.world]
    with tempfile.TemporaryDirectory() as directory:
        sources = [
            locate_source(name, Path(tempfile.mkdtemp(dir=directory))) for name in options.baselines
        ]
        layout, bundle_name, batches = record_batches(document)
        path = Path(directory, "batches.pickle")
        path.write_bytes(pickle.dumps((layout, bundle_name, batches)))
        times_s = time_frames([*sources, REPOSITORY / "src"], path, len(batches))
    times_ms = 1000 * times_s[SKIPPED_FRAME_COUNT:].mean(axis=0) / layout.intersection_count
    print("| Version | Fusion, ms per result | Ratio | Calibration | Ratio |\n" + "|---" * 5 + "|")
    for name, row_ms in zip([*options.baselines, "working tree"], times_ms, strict=True):
        cells = (
            f"{ms:.3f} | {ms / first:.2f}" for ms, first in zip(row_ms, times_ms[0], strict=True)
        )
        print("|", name, "|", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
