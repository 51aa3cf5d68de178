"""Fits the planner's value networks, and overwrites the shipped ones.

A token's effect depends on what the planner sends afterwards. So each round plays new sectors with
the networks so far. It fits on the samples of all rounds, which keeps the fit from oscillating.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import safetensors.numpy

from polefuse.planner.networks import WEIGHTS_PATH
from tools.fit_planner.effects import concatenate_tables, measure_effects, select_rows
from tools.fit_planner.episodes import play_episodes
from tools.fit_planner.training import create_networks, fit_networks


def sample_sector(index: int) -> dict[str, np.ndarray]:
    generator = np.random.default_rng(index)
    return concatenate_tables([measure_effects(item, generator) for item in play_episodes(index)])


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tools.fit_planner", description=__doc__)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--sectors", type=int, default=12, help="per round; a core-minute each")
    parser.add_argument("--jobs", type=int)
    arguments = parser.parse_args()
    safetensors.numpy.save_file(create_networks()._asdict(), WEIGHTS_PATH)
    tables: list[dict[str, np.ndarray]] = []
    for round_index in range(arguments.rounds):
        with ProcessPoolExecutor(arguments.jobs) as executor:
            indices = range(len(tables), len(tables) + arguments.sectors)
            tables += executor.map(sample_sector, indices)
        samples = concatenate_tables(tables)
        order = np.random.default_rng(round_index).permutation(len(samples["frame"]))
        networks = fit_networks(select_rows(samples, order))
        safetensors.numpy.save_file(networks._asdict(), WEIGHTS_PATH)
        print(f"round {round_index}: fitted on {len(order)} tokens", flush=True)


if __name__ == "__main__":
    main()
