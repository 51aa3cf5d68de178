"""Runs the balancers of 540 sectors on 18 nodes of 8 workers against a linear model of their loads.

    python -m benchmarks.role_balancing [--sectors-per-shard N] [--seeds N]

Loads are relative to the one that all workers would have if work could be divided freely. Each cell
gives the busiest worker's with all zones up, and at once after the loss of the worst zone.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from random import Random

import numpy as np

from polefuse.config.placement import place_sectors
from polefuse.config.site import Sector
from tests.support.balancing.site_model import ROLE_COSTS, SiteModel
from tests.support.config.zones import build_zoned_nodes
from tests.support.sites import build_intersection

SECTOR_COUNT, DOWNTOWN_SHARE, DOWNTOWN_COST = 540, 0.2, 3.0
NODES = build_zoned_nodes("abc" * 6, 8)
EVEN_LOAD_AFTER_LOSS = 0.55
# Where the downtown sectors are, whether machines differ, and whether placement knows the costs.
CASES = [
    ("none", False, False),
    ("none", True, False),
    ("scattered", True, False),
    ("adjacent", True, False),
    ("adjacent", True, True),
]


def draw_shard_costs(random, downtown, shard_size):
    costs = [random.lognormvariate(0, 0.2 * (downtown != "none")) for _ in range(SECTOR_COUNT)]
    for index in range(int(DOWNTOWN_SHARE * SECTOR_COUNT) * (downtown != "none")):
        costs[index] *= DOWNTOWN_COST
    if downtown == "scattered":
        random.shuffle(costs)
    shards = [sum(costs[start : start + shard_size]) for start in range(0, len(costs), shard_size)]
    return random.sample(shards, len(shards))


def play_case(case, shard_size, seed, probe_error):
    """Return the peaks at first, after 1 and after 5 minutes, and the moves in two periods."""
    (downtown, has_uneven_nodes, is_measured), random = case, Random(seed)
    costs = draw_shard_costs(random, downtown, shard_size)
    slowness = {node.id: random.uniform(1, 1 + has_uneven_nodes) for node in NODES}
    capacities = [
        sum(node.workers / slowness[node.id] for node in NODES if node.zone != lost_zone)
        for lost_zone in ("", *"abc")
    ]
    scale = EVEN_LOAD_AFTER_LOSS * min(capacities) / (sum(ROLE_COSTS[2]) * sum(costs))
    even_loads = scale * sum(ROLE_COSTS[3]) * sum(costs) / capacities[0], EVEN_LOAD_AFTER_LOSS
    intersections = (build_intersection(0),) * 25 * shard_size
    sectors = [
        Sector(index, str(index), intersections, load_factor=cost if is_measured else 1.0)
        for index, cost in enumerate(costs)
    ]
    loads = {index: scale * cost for index, cost in enumerate(costs)}
    model = SiteModel(place_sectors(sectors, NODES), NODES, loads, slowness, seed, probe_error)
    peaks, move_counts = [], []
    for second_count in (0, 60, 120, 120):
        model.run_seconds(second_count)
        peaks.append(np.divide(model.compute_peaks(), even_loads))
        move_counts.append(model.move_count)
    return *peaks[0], *peaks[1], *peaks[3], move_counts[1], (move_counts[3] - move_counts[2]) / 2


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sectors-per-shard", type=int, nargs="+", default=[1, 3])
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--probe-error", type=float, default=0.05)
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    print("Size | Downtown | Uneven nodes | Measured | At first | 1 min | 5 min | Moves per minute")
    with ProcessPoolExecutor(options.jobs) as executor:
        runs = {
            (size, *case): [
                executor.submit(play_case, case, size, seed, options.probe_error)
                for seed in range(options.seeds)
            ]
            for size, case in itertools.product(options.sectors_per_shard, CASES)
        }
        for labels, futures in runs.items():
            means = np.mean([future.result() for future in futures], axis=0)
            cells = "{:.2f}, {:.2f} | " * 3 + "{:.0f} at first, then {:.0f}"
            print(*labels, cells.format(*means), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
