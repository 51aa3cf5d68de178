"""Plays a sequence of node faults at several round trips between three zones, in virtual time.

Every link loses 0.5% of its packets. A topology is one round trip in ms, or those between zones
0-1, 0-2 and 1-2, such as 10,30,60.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random

FAULTS = (
    'kind="kill_node",disk="power_loss"',
    'kind="kill_node",disk="empty"',
    'kind="pause_node"',
    'kind="partition_node",from="all"',
    'kind="partition_node",from="peers"',
    'kind="partition_node",from="peers",one_way=true',
)
FAULT_PERIOD_S = 7
TOPOLOGIES = "0", "10", "30", "60", "10,30,30", "10,60,60", "10,30,60", "30,30,60", "10,10,60"


def build_events(seed):
    events = ['{kind="degrade_links",at_s=0,loss=0.005}']
    rng = Random(seed)
    for index, (fault, role) in enumerate(itertools.product(FAULTS, ("primary", "standby")), 1):
        at_s = index * FAULT_PERIOD_S + rng.random() / 10
        events.append(f'{{{fault},node="{role}:0",at_s={at_s:.3f},duration_s=2}}')
    return events


def play_faults(topology, seed, overrides):
    """Return the report of one run."""
    round_trips_ms = f"[{topology}]" if "," in topology else topology
    settings = [
        f"seed={seed}",
        f"duration_s={(2 * len(FAULTS) + 1) * FAULT_PERIOD_S}",
        "site.intersections=8",
        "cluster.zones=3",
        f"cluster.zone_round_trip_ms={round_trips_ms}",
        f"events=[{','.join(build_events(seed))}]",
        *overrides,
    ]
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, "-m", "polefuse", "run", "--clock=virtual"]
        command += [f"--output={directory}", *(f"--set={item}" for item in settings)]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if process.returncode > 1:
            raise RuntimeError(process.stderr)
        return json.loads((Path(directory) / "report.json").read_text())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topologies", nargs="*", default=TOPOLOGIES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[201, 202, 203])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    print("round trip, ms | accuracy | median, ms | slowest, ms | late | broken promises")
    with ProcessPoolExecutor(len(options.seeds)) as executor:
        for topology in options.topologies:
            runs = [
                executor.submit(play_faults, topology, seed, options.set) for seed in options.seeds
            ]
            reports = [run.result() for run in runs]
            print(
                topology,
                round(sum(report["accuracy"] for report in reports) / len(reports), 1),
                max(report["latency_ms"]["p50"] for report in reports),
                max(report["latency_ms"]["max"] for report in reports),
                sum(report["deadline_miss_count"] for report in reports),
                [report["violations"] for report in reports if report["violations"]],
                sep=" | ",
                flush=True,
            )


if __name__ == "__main__":
    main()
