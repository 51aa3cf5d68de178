"""Fits the filter parameters and both networks and writes them to the bundles."""

import argparse
import math
import multiprocessing
from concurrent.futures import Executor, ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from polefuse.codec.bundle import (
    SHIPPED_DIRECTORY,
    SHIPPED_NAMES,
    read_parameters,
    write_parameters,
)
from tools.fit_fusion.steps import collect_examples, fit_network, record_episodes
from tools.fit_fusion.training import PEAK_LEARNING_RATE
from tools.fit_fusion.tuning import tune_filter
from tools.fit_fusion.workspace import Workspace


class Round(NamedTuple):
    episode_count: int
    tuning_generation_count: int
    slot_step_count: int
    pair_step_count: int


# The networks' outputs steer association and the planner, and so change their own inputs. Each
# round therefore records its episodes with the previous round's networks.
ROUNDS = (Round(32, 0, 1_500, 1_000), Round(96, 36, 8_000, 4_000), Round(300, 0, 52_000, 18_000))
# Adapts the shipped slot network to a changed filter or planner.
REFINEMENT_ROUNDS = (Round(72, 0, 3_000, 0),)
REFINEMENT_LEARNING_RATE = 5e-4


def run_round(workspace: Workspace, executor: Executor, settings: Round, peak_rate: float) -> None:
    """Record episodes, then fit the filter, the slot network and the pair network in turn."""
    indices = range(settings.episode_count)
    record_episodes(workspace, executor, indices)
    tune_filter(workspace, executor, settings.episode_count, settings.tuning_generation_count)
    for name, step_count in ("slot", settings.slot_step_count), ("pair", settings.pair_step_count):
        if step_count:
            examples = collect_examples(workspace, executor, indices)
            fit_network(workspace, name, examples, step_count, peak_rate)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tools.fit_fusion", description=__doc__)
    shipped_directories = [SHIPPED_DIRECTORY / name for name in SHIPPED_NAMES]
    parser.add_argument("--bundles", type=Path, nargs="*", default=shipped_directories)
    parser.add_argument("--workspace", type=Path, default=Path("build/fit-fusion"))
    parser.add_argument("--scale", type=float, default=1, help="multiplies all counts")
    parser.add_argument("--jobs", type=int, default=6, help="each takes about 1.5 GB of memory")
    parser.add_argument("--refine", type=Path, metavar="BUNDLE", help="start from its fusion.json")
    arguments = parser.parse_args()
    workspace = Workspace(arguments.workspace)
    workspace.reset_parameters()
    rounds, peak_rate = ROUNDS, PEAK_LEARNING_RATE
    if arguments.refine:
        workspace.update_parameters(**read_parameters(arguments.refine, "fusion"))
        rounds, peak_rate = REFINEMENT_ROUNDS, REFINEMENT_LEARNING_RATE
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn")) as executor:
        for counts in rounds:
            settings = Round(*(math.ceil(count * arguments.scale) for count in counts))
            print(settings, flush=True)
            run_round(workspace, executor, settings, peak_rate)
    for directory in arguments.bundles:
        write_parameters(directory, "fusion", workspace.read_parameters())


if __name__ == "__main__":
    main()
