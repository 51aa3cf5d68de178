"""Overloads three workers that share some shards, with and without a node fault, in virtual time.

    python -m benchmarks.overload_schedules [--first-seed N] [--repeats N] [--case TEXT]

A seed draws the radio's delays and spikes, a demand within 5% of the stated one, the instants of
the onset and of the fault, and the faulty node. Each row sums its runs.
"""

import argparse
import itertools
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from random import Random
from typing import NamedTuple

from benchmarks.steal_bursts import COSTS_MS as MEASURED_COSTS_MS
from benchmarks.steal_bursts import add_radio_spikes
from polefuse.constants import DEADLINE_NS, FRAMES_PER_SECOND
from polefuse.results.packing import unpack_outcome
from polefuse.results.tables import AbstainReason
from tests.support.sector.shared_workers import (
    COSTS_MS,
    DOUBLE_PLACEMENTS,
    PLACEMENTS,
    PROFILED_COSTS_MS,
    SHARD_COSTS_MS,
    SharedWorkers,
)


class CostTable(NamedTuple):
    costs_ms: dict[str, float]
    capacity: float  # the factor that saturates three workers
    placements: list = PLACEMENTS
    is_stolen: bool = False  # The factor slows the workers, instead of raising the costs.


COST_TABLES = {
    "small": CostTable(COSTS_MS, 1.65),
    "measured": CostTable(MEASURED_COSTS_MS, 1.3),
    "large": CostTable(SHARD_COSTS_MS, 1.35),
    "many": CostTable(PROFILED_COSTS_MS, 1.35, DOUBLE_PLACEMENTS),
    "slowed": CostTable(PROFILED_COSTS_MS, 5.4, PLACEMENTS[:3], is_stolen=True),
}
USUAL_DEMAND = 0.5


class Case(NamedTuple):
    table: str
    demand: float  # as a multiple of the capacity of three workers
    has_fault: bool


class Run(NamedTuple):
    workers: SharedWorkers
    onset_frames: range  # the first second
    overloaded_frames: range  # until the fault, if there is one
    fault_frames: range
    recovered_frames: range  # from 2 s after the overload


def set_demand(workers, table, demand):
    factor = demand * table.capacity
    workers.set_cost_factor(1 if table.is_stolen else factor)
    for worker in workers.workers:
        worker.slowdown = factor if table.is_stolen else 1


def play_overload(case, seed):
    random, table = Random(seed), COST_TABLES[case.table]
    workers = SharedWorkers(table.costs_ms, table.placements)
    for index, cluster in enumerate(workers.clusters):
        add_radio_spikes(cluster, seed * len(workers.clusters) + index)
    set_demand(workers, table, USUAL_DEMAND)
    workers.run_frames(10)
    workers.run_ticks(random.randrange(100))
    set_demand(workers, table, case.demand * random.uniform(0.95, 1.05))
    onset_frames = workers.run_frames(FRAMES_PER_SECOND + 1)
    overloaded_frames, fault_frames = workers.run_frames(30 if case.has_fault else 50), range(0)
    if case.has_fault:
        workers.run_ticks(random.randrange(100))
        workers.kill_node(random.randrange(3))
        fault_frames = range(overloaded_frames.stop - 2, workers.run_frames(30).stop)
        overloaded_frames = overloaded_frames[:-2]
    set_demand(workers, table, USUAL_DEMAND)
    recovered_frames = workers.run_frames(35)[20:30]
    return Run(workers, onset_frames, overloaded_frames, fault_frames, recovered_frames)


def classify_outcomes(cluster, frames):
    """Return the number of frames that are late or missing, and of the others by their reason."""
    return Counter(
        AbstainReason(max(unpack_outcome(cluster.outcomes[frame]).abstain_reasons))
        if cluster.latencies_ns.get(frame, DEADLINE_NS + 1) <= DEADLINE_NS
        else "late"
        for frame in frames
    )


def count_outcomes(case, seed):
    workers, *periods = play_overload(case, seed)
    counts = Counter()
    for name, frames in zip(Run._fields[1:], periods, strict=True):
        for cluster in workers.clusters:
            counts[name] += len(frames)
            counts.update({(name, k): n for k, n in classify_outcomes(cluster, frames).items()})
    result_counts = [
        classify_outcomes(cluster, periods[1])[AbstainReason.NONE] for cluster in workers.clusters
    ]
    counts["fewest"] = min(result_counts) * len(result_counts)
    counts["outage"] = sum(
        AbstainReason.OUTAGE in unpack_outcome(packed).abstain_reasons
        for cluster in workers.clusters
        for frame, packed in cluster.outcomes.items()
        if frame >= periods[0].start
    )
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=2)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--case", default="", help="a part of the first column")
    options = parser.parse_args()
    loads = [(1.2, False), (1.5, False), (2.0, False), (0.9, True), (1.3, True)]
    cases = [Case(table, *load) for table, load in itertools.product(COST_TABLES, loads)]
    cases = [case for case in cases if options.case in " ".join(map(str, case))]
    seeds = range(options.first_seed, options.first_seed + options.repeats)
    print(f"{'':20}{'late':^21}{'results, %':^32}")
    print(f"{'case':20}  onset  later  fault   later  fewest   fault   after  outage")
    with ProcessPoolExecutor(options.jobs) as executor:
        runs = [[executor.submit(count_outcomes, case, seed) for seed in seeds] for case in cases]
        for case, futures in zip(cases, runs, strict=True):
            counts, names = sum((item.result() for item in futures), Counter()), Run._fields[1:]
            shares = [counts[name, AbstainReason.NONE] / max(counts[name], 1) for name in names[1:]]
            shares.insert(1, counts["fewest"] / counts[names[1]])
            row = "".join(f"{counts[name, 'late']:7}" for name in names[:3])
            row += "".join(f"{100 * share:8.0f}" for share in shares)
            print(f"{' '.join(map(str, case)):20}{row}{counts['outage']:8}", flush=True)


if __name__ == "__main__":
    main()
