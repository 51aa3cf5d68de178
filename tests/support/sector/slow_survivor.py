"""A node is lost while another one loses CPU time, on a radio with spikes, in virtual time."""

from random import Random
from typing import NamedTuple
from unittest.mock import patch

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
from polefuse.results.packing import unpack_outcome
from tests.support.sector.shared_workers import SHARD_COSTS_MS, SharedWorkers

DEAD_NODE, SLOW_NODE, HEALTHY_NODE = range(3)
# The default radio of a scenario, with the loss of benchmarks/new_york.toml.
LOSS_FRACTION, SPIKE_FRACTION, SPIKE_FRAMES, SPIKE_MS = 0.15, 0.05, 2, 80
# Shards of 50 intersections, in the proportions of benchmarks/slow_survivor.py --stages.
PROFILED_COSTS_MS = {
    "input": 0.25,
    "sent_message": 0.2,
    "storage_request": 0.3,
    "decision": 1.2,
    "received_datagram": 0.15,
    "sent_datagram": 0.15,
    "fusion": 10.0,
}


class SurvivorRun(NamedTuple):
    """The counts are of the outcomes of all intersections."""

    outcome_count: int
    late_count: int
    abstain_count: int
    slowest_ms: int
    slow_owner_share: float  # of the frames that SLOW_NODE was to own
    owner_change_count: int
    workers: SharedWorkers


def add_radio_faults(cluster, seed):
    random = Random(seed)

    def choose_delay_ns(_):
        is_spike = Random(f"{seed} {cluster.frame // SPIKE_FRAMES}").random() < SPIKE_FRACTION
        delay_ms = random.uniform(20, 30) + SPIKE_MS * is_spike
        return None if random.random() < LOSS_FRACTION else round(delay_ms * MILLISECOND_NS)

    cluster.filter_uplink = choose_delay_ns


def play_slow_survivor(
    cost_factor,
    stolen_share,
    seed,
    frame_count=150,
    period_ms=80,
    steal_frames=range(-30, 1000),
    costs_ms=SHARD_COSTS_MS,
):
    """Steal from SLOW_NODE in steal_frames, which count from the loss of DEAD_NODE.

    A stolen slice and the next free one take up to period_ms together.
    """
    with (
        patch("tests.support.sector_cluster.PEER_DELAY_NS", 5 * MILLISECOND_NS),
        patch("tests.support.sector.shared_workers.MAX_STEAL_PERIOD_NS", period_ms * 10**6),
    ):
        workers = SharedWorkers(costs_ms)
        for index, cluster in enumerate(workers.clusters):
            add_radio_faults(cluster, 10 * seed + index)
        workers.set_cost_factor(cost_factor)
        slow_worker, frames, owners = workers.workers[SLOW_NODE], [], []
        for index in range(-30 - seed % 5, frame_count):
            slow_worker.stolen_share = stolen_share * (index in steal_frames)
            if index == 0:
                workers.kill_node(DEAD_NODE)
            if (new_frames := workers.run_frames(1)) and index >= 0:
                frames += new_frames
                owners.append([item.replicas[HEALTHY_NODE].owner_node for item in workers.clusters])
        workers.run_frames(8)
    latencies_ns, abstain_count = [], 0
    for cluster in workers.clusters:
        for frame in frames:
            latency_ns = cluster.latencies_ns.get(frame, 4 * DEADLINE_NS)
            latencies_ns += [latency_ns] * len(cluster.settings.sector.intersections)
            if latency_ns <= DEADLINE_NS:
                abstain_count += (
                    unpack_outcome(cluster.outcomes[frame]).abstain_reasons.astype(bool).sum()
                )
    columns = [*zip(*owners[10:], strict=True)]
    return SurvivorRun(
        len(latencies_ns),
        sum(latency_ns > DEADLINE_NS for latency_ns in latencies_ns),
        int(abstain_count),
        max(latencies_ns) // MILLISECOND_NS,
        sum(item.count(SLOW_NODE) for item in columns) / sum(map(len, columns)),
        sum(sum(map(int.__ne__, item, item[1:])) if None not in item else 99 for item in columns),
        workers,
    )
