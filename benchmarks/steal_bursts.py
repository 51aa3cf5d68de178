"""Takes CPU time from one worker at a time, in bursts, and counts bad frames. Time is virtual.

    python -m benchmarks.steal_bursts

Six shards share three workers that are 10 ms apart. A tenth of the time is in a radio spike.
"""

from concurrent.futures import ProcessPoolExecutor
from random import Random
from unittest.mock import patch

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS
from tests.support.sector.shared_workers import SHARD_COSTS_MS, SharedWorkers

# As on real nodes, fusion is 40% of a frame's cost, and a shed frame costs about a third.
COSTS_MS = {name: 2 * cost_ms for name, cost_ms in SHARD_COSTS_MS.items()} | {"fusion": 16.0}
BURST_COUNT = 6
# Whether a node is dead, the stolen share, and the frames of a burst and between two.
CASES = [
    (False, 0.6, 4, 12),
    (False, 0.8, 3, 12),
    (False, 0.4, 8, 8),
    (True, 0.5, 5, 10),
    (True, 0.8, 2, 12),
    (True, 0.3, 8, 8),
]


def add_radio_spikes(cluster, index):
    random = Random(index)

    def draw_delay_ns(_transmission):
        is_spike = Random(cluster.now_ns // (3 * FRAME_PERIOD_NS) * 100 + index).random() < 0.1
        delay_ns = random.randrange(20 * MILLISECOND_NS, 40 * MILLISECOND_NS)
        return delay_ns + is_spike * 80 * MILLISECOND_NS

    cluster.filter_uplink = draw_delay_ns


def play_bursts(has_dead_node, stolen_share, burst_frame_count, gap_frame_count):
    """Return the workers, and the frames from the first burst or the kill on."""
    with patch("tests.support.sector_cluster.PEER_DELAY_NS", 5 * MILLISECOND_NS):
        workers = SharedWorkers(COSTS_MS)
        for index, cluster in enumerate(workers.clusters):
            add_radio_spikes(cluster, index)
        workers.set_cost_factor(0.6 if has_dead_node else 0.8)
        first_frame = workers.run_frames(10).stop
        if has_dead_node:
            workers.kill_node(0)
            workers.run_frames(15)
        for index in range(BURST_COUNT):
            worker = workers.workers[index % len(workers.workers)]
            worker.stolen_share = stolen_share
            workers.run_frames(burst_frame_count)
            worker.stolen_share = 0
            workers.run_frames(gap_frame_count)
        return workers, range(first_frame, workers.run_frames(5).start)


def describe_case(case):
    workers, frames = play_bursts(*case)
    shares, count = workers.compute_outcome_shares(frames), len(frames) * len(workers.clusters)
    counts = round(shares["late"] * count), round(shares["abstain"] * count), count
    return " | ".join(map(str, (*case, *counts)))


def main():
    print("dead node | stolen share | burst frames | gap frames | late | abstains | frames")
    with ProcessPoolExecutor() as executor:
        print(*executor.map(describe_case, CASES), sep="\n")


if __name__ == "__main__":
    main()
