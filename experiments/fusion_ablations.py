"""Removes one part of fusion at a time: `python -m experiments.fusion_ablations`.

The planner stays in the loop. The networks are not fitted again, so a loss is an upper bound on
what the part is worth.
"""

import argparse
import dataclasses
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from benchmarks.accuracy.replay import Replay
from benchmarks.accuracy.trials import Trial, run_trials
from polefuse.fusion.networks import decode_networks, encode_networks

SEEDS = range(1_900_000, 1_900_008)
TRIALS = {
    "standard": Trial(20, world="standard"),
    "field": Trial(20),
    "field, 0.25 Mbit/s": Trial(0.25),
}
# The turning mode, which allows for every smooth manoeuvre, is never left.
ONE_MODE = {"exit_probability": [0.99, 0.99, 0.99, 0, 0.99], "entry_weight": [1e-9] * 3 + [1, 1e-9]}
FILTER_OVERRIDES = {
    "measurement differencing": {"position_correlation_s": 0.001, "motion_correlation_s": 0.001},
    "bias per sensor and object": {"bias_gain": 0.0},
    "repeated views": {"long_vehicle_repeat_share": 1e-9, "car_repeat_share": 1e-9},
    "all motion modes but one": {"vehicle": ONE_MODE, "pedestrian": ONE_MODE},
}
OTHER_PARTS = ("both networks", "pair network", "pole calibration", "coverage", "neighbours' poles")
OWN_RADIUS_M = 50


def remove_parameters(parameters: dict, part: str) -> dict:
    parameters = parameters | {"filter": FILTER_OVERRIDES.get(part, {})}
    zeros = encode_networks(decode_networks(None))
    layers = {"both networks": zeros, "pair network": {"pair_output": zeros["pair_output"]}}
    return parameters | {"networks": parameters["networks"] | layers.get(part, {})}


class AblatedReplay(Replay):
    def __init__(self, part, scenario, recording, bundle) -> None:
        parameters = remove_parameters(dict(bundle.fusion_parameters), part)
        super().__init__(
            scenario, recording, dataclasses.replace(bundle, fusion_parameters=parameters)
        )
        self._part, self._fuse_frame = part, self.fusion.fuse_frame
        self.fusion.fuse_frame = self._fuse_reduced_batch
        if part == "pole calibration":
            self.fusion.calibration.observe_frame = lambda *_: None

    def _fuse_reduced_batch(self, frame, pole_rows, token_indices, measurements, coverage):
        if self._part == "neighbours' poles":
            layout = self.layout
            origins = layout.pole_xy_m - layout.intersection_xy_m[layout.pole_intersection_rows]
            offsets = (
                measurements.position_xy_m
                @ [1, 1j]
                * np.exp(1j * layout.pole_heading_rad[pole_rows])
            )
            is_foreign = abs(origins[pole_rows] @ [1, 1j] + offsets) > OWN_RADIUS_M
            measurements.position_covariance_m2[is_foreign] = np.inf
        coverage = None if self._part == "coverage" else coverage
        return self._fuse_frame(frame, pole_rows, token_indices, measurements, coverage)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int)
    with ProcessPoolExecutor(parser.parse_args().jobs) as executor:
        print("Accuracy (mAP, hazard AP) without:", *TRIALS, sep=" | ")
        for part in ("nothing", *OTHER_PARTS, *FILTER_OVERRIDES):
            replay_type = partial(AblatedReplay, part)
            trials = [
                dataclasses.replace(trial, replay_type=replay_type) for trial in TRIALS.values()
            ]
            cell = "{accuracy:.2f} ({mean_ap:.1f}, {hazard_ap:.1f})"
            print(
                part,
                *map(cell.format_map, run_trials(executor, trials, SEEDS)),
                sep=" | ",
                flush=True,
            )


if __name__ == "__main__":
    main()
