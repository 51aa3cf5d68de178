"""Kills one of three busy workers that are 10 ms apart and share six sectors, in virtual time.

    python -m benchmarks.loaded_failover [COST_FACTOR ...]

Each row covers --repeats kills of every node.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import patch

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, MILLISECOND_NS
from tests.support.sector.shared_workers import SharedWorkers

OBSERVED_FRAME_COUNT = 30


def play_failover(cost_factor, dead_node, delay_frames, slowdown):
    """Return each latency after the kill, the share of abstains and the survivors' utilization.

    From the kill on, one survivor's work takes slowdown times as long.
    """
    with patch("tests.support.sector_cluster.PEER_DELAY_NS", 5 * MILLISECOND_NS):
        workers = SharedWorkers()
        workers.set_cost_factor(cost_factor)
        workers.run_frames(30 + delay_frames)
        workers.kill_node(dead_node)
        workers.workers[0].cost_factor *= slowdown
        loads = [workers.clusters[0].worker_loads[worker.node] for worker in workers.workers]
        previous_busy_ns = sum(load.meter.busy_ns for load in loads)
        frames = workers.run_frames(OBSERVED_FRAME_COUNT)
        busy_ns = sum(load.meter.busy_ns for load in loads) - previous_busy_ns
        workers.run_frames(8)
    frames = range(frames.start - 2, frames.stop)
    latencies_ns = [
        cluster.latencies_ns.get(frame, 4 * DEADLINE_NS)
        for cluster in workers.clusters
        for frame in frames
    ]
    utilization = busy_ns / (len(loads) * OBSERVED_FRAME_COUNT * FRAME_PERIOD_NS)
    return latencies_ns, workers.compute_outcome_shares(frames)["abstain"], utilization


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cost_factors", nargs="*", type=float, default=[0.6, 0.8, 1.0])
    parser.add_argument("--repeats", type=int, default=2)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    print("cost factor | slowdown | utilization | slowest, ms | late frames | abstains")
    with ProcessPoolExecutor(options.jobs) as executor:
        for cost_factor, slowdown in itertools.product(options.cost_factors, (1, 1.5)):
            runs = [
                executor.submit(play_failover, cost_factor, node, 3 * index, slowdown)
                for node, index in itertools.product(range(3), range(options.repeats))
            ]
            by_run, abstain_shares, utilizations = zip(*(run.result() for run in runs), strict=True)
            latencies_ns = [*itertools.chain(*by_run)]
            print(
                cost_factor,
                slowdown,
                f"{max(utilizations):.0%}",
                max(latencies_ns) // MILLISECOND_NS,
                sum(latency_ns > DEADLINE_NS for latency_ns in latencies_ns),
                f"{max(abstain_shares):.0%}",
                sep=" | ",
                flush=True,
            )


if __name__ == "__main__":
    main()
