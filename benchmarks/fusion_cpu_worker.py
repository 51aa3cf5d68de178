"""Fuses the recorded frame that each input line names, for fusion_cpu.py, with any version."""

import copy
import pickle
import sys
import time
from pathlib import Path

import numpy as np

from polefuse.codec.bundle import load_bundle
from polefuse.fusion.sector_fusion import SectorFusion

EVICTED_BYTES = 24 << 20  # a server fuses other shards between two frames of one


def main() -> None:
    layout, bundle_name, batches = pickle.loads(Path(sys.argv[1]).read_bytes())
    fusion, ballast = SectorFusion(layout, load_bundle(bundle_name)), np.ones(EVICTED_BYTES // 8)
    observe_frame, calibration_starts_s = fusion.calibration.observe_frame, []

    def time_calibration(*arguments):
        calibration_starts_s.append(time.thread_time())
        observe_frame(*arguments)

    fusion.calibration.observe_frame = time_calibration
    for line in sys.stdin:
        ballast[::8] += 1
        # A server has just decoded the batch.
        batch = copy.deepcopy(batches[int(line)])
        start_s = time.thread_time()
        fusion.fuse_frame(*batch)
        # An idle frame skips calibration.
        middle_s = calibration_starts_s.pop() if calibration_starts_s else time.thread_time()
        fusion.calibration.monitor.run_steps()
        end_s = time.thread_time()
        print(middle_s - start_s, end_s - middle_s, flush=True)


if __name__ == "__main__":
    main()
