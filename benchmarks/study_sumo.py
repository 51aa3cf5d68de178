"""Compares counts with SUMO's routes, and conflicts with its SSM device.

    pip install eclipse-sumo
    python -m benchmarks.study_sumo --network random --seed 1 --output DIR

SUMO drives inattentive drivers through a generated network. Its trajectories are then played with
the field world's sensors on the virtual clock, and archived.
"""

import argparse
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

import numpy as np
import sumo
import sumolib

from benchmarks.study_accuracy import (
    name_side,
    print_scores,
    read_columns,
    run_query,
    score_archive,
)
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.world.sumo import find_intersections

NETWORK_OPTIONS = {
    "grid": "--grid --grid.number=3 --grid.length=180 --grid.attach-length=150",
    "random": "--rand --rand.iterations=28 --rand.min-distance=130 --rand.max-distance=220 "
    "--rand.min-angle=60 --rand.connectivity=0.9",
}
TYPES = """<additional><vTypeDistribution id="mix">
<vType id="car" probability="0.6" length="4.5"/>
<vType id="rash" probability="0.3" length="4.5" tau="0.6" decel="6.5" speedFactor="1.2"
  actionStepLength="0.6" impatience="1" jmDriveAfterYellowTime="3" jmDriveAfterRedTime="1"/>
<vType id="truck" probability="0.07" vClass="truck"/>
<vType id="bus" probability="0.03" vClass="bus"/>
</vTypeDistribution></additional>"""
MOVEMENTS = {"s": "through", "l": "left", "L": "left", "r": "right", "R": "right", "t": "u_turn"}
# The streets are empty for this long at the end, so that both sides see whole passages.
DRAIN_S = 240


def run_program(directory, name, options):
    home = Path(sumo.SUMO_HOME)
    program = (
        [sys.executable, home / "tools" / name] if name.endswith(".py") else [home / "bin" / name]
    )
    environment = os.environ | {"SUMO_HOME": str(home)}
    subprocess.run(
        [*program, *options.split()],
        cwd=directory,
        env=environment,
        check=True,
        capture_output=True,
    )


def simulate_traffic(directory, network, seed, duration_s):
    (directory / "types.xml").write_text(TYPES)
    options = f"{NETWORK_OPTIONS[network]} -L 2 --tls.guess --tls.guess.threshold=60"
    run_program(directory, "netgenerate", f"{options} --no-turnarounds --seed={seed} -o net.xml")
    options = f"-n net.xml -e {duration_s} -p 0.8 --fringe-factor 5 --seed {seed} --validate"
    run_program(directory, "randomTrips.py", f'{options} -a types.xml -t type="mix" -o trips.xml')
    options = f"""-n net.xml -a types.xml -r trips.xml --seed {seed} -e {duration_s + DRAIN_S}
        --step-length 0.1 --lanechange.duration 2 --time-to-teleport -1 --collision.action warn
        --fcd-output fcd.xml --vehroute-output routes.xml --vehroute-output.exit-times
        --vehroute-output.write-unfinished --device.ssm.probability 1 --device.ssm.measures TTC
        --device.ssm.thresholds 1.5 --device.ssm.file ssm.xml"""
    run_program(directory, "sumo", options)


def count_routes(directory, intersections):
    """Count by intersection, leg, movement and class, from SUMO's routes and link directions."""
    network, counts = sumolib.net.readNet(str(directory / "net.xml")), Counter()
    indices = {node: index for index, item in enumerate(intersections) for node in item.node_ids}
    for vehicle in ElementTree.parse(directory / "routes.xml").iter("vehicle"):
        route = list(vehicle.iter("route"))[-1]
        edges = [network.getEdge(name) for name in route.get("edges").split()]
        times_s = map(float, route.get("exitTimes").split())
        for edge, following, time_s in zip(edges, edges[1:], times_s, strict=False):
            if time_s >= 0 and (index := indices.get(edge.getToNode().getID())) is not None:
                start, end = (complex(*point) for point in edge.getShape()[-2:])
                movement = MOVEMENTS[edge.getConnections(following)[0].getDirection()]
                counts[
                    index,
                    name_side(start - end),
                    movement,
                    vehicle.get("type").replace("rash", "car"),
                ] += 1
    return counts


def list_device_conflicts(directory, intersections):
    """Return the intersection, time, position and least time to collision of each conflict."""
    centres, conflicts = np.array([complex(item.x_m, item.y_m) for item in intersections]), {}
    for element in ElementTree.parse(directory / "ssm.xml").iter("conflict"):
        measure = element.find("minTTC")
        if "NA" not in (measure.get("value"), measure.get("position")):
            offsets = complex(*map(float, measure.get("position").split(",")[:2])) - centres
            index, time_s = abs(offsets).argmin(), float(measure.get("time"))
            if abs(offsets[index]) < 38:
                key = frozenset((element.get("ego"), element.get("foe"))), index
                conflicts[key] = index, time_s, offsets[index], float(measure.get("value"))
    return list(conflicts.values())


def compare_conflicts(rows, expected, first_frame):
    def is_match(row, item):
        point = complex(float(row["x_m"]), float(row["y_m"]))
        time_s = (int(row["frame"]) - first_frame) / 10
        return (
            int(row["intersection"]) == item[0]
            and abs(time_s - item[1]) < 2.5
            and abs(point - item[2]) < 15
        )

    matches = np.array([[is_match(row, item) for item in expected] for row in rows], bool).reshape(
        len(rows), -1
    )
    for limit_s in (1.5, 1.2):
        is_severe = np.array([item[3] <= limit_s for item in expected], bool)
        print(
            f"The SSM device has {is_severe.sum()} conflicts up to {limit_s} s; "
            f"polefuse has {matches.any(0)[is_severe].sum()} of them"
        )
    print(f"polefuse has {len(rows)} conflicts; the device has {matches.any(1).sum()} of them")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", choices=NETWORK_OPTIONS, default="grid")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=480)
    parser.add_argument("--output", type=Path, required=True, help="Reused if it has a run.")
    options = parser.parse_args()
    directory, command = options.output, [sys.executable, "-m", "polefuse"]
    if not (directory / "run/archive").exists():
        directory.mkdir(parents=True, exist_ok=True)
        simulate_traffic(directory, options.network, options.seed, options.duration_s)
        for arguments in (
            "convert-sumo net.xml fcd.xml --types types.xml --output .",
            "run scenario.toml --clock virtual --archive --set sensors.profile=field --output run",
        ):
            subprocess.run(
                [*command, *arguments.split()], cwd=directory, check=True, stdout=subprocess.DEVNULL
            )
    intersections = find_intersections(directory / "net.xml", 25)
    recorded = read_columns(directory / "run/records/frames")["frame"]
    frames, archive = range(recorded.min(), recorded.max() + 1), directory / "run/archive"
    expected, found = count_routes(directory, intersections), Counter()
    for row in run_query("counts", archive, frames):
        found[int(row["intersection"]), row["leg"], row["movement"], row["class"]] += int(
            row["volume"] or 0
        )
    error_count = (expected - found).total() + (found - expected).total()
    print(
        f"{len(intersections)} intersections; {expected.total()} passages, {found.total()} found; "
        f"summed error {error_count / expected.total():.2%}"
    )
    print(
        "Missing:",
        dict((expected - found).most_common(8)),
        "\nSurplus:",
        dict((found - expected).most_common(8)),
    )
    compare_conflicts(
        run_query("conflicts", archive, frames),
        list_device_conflicts(directory, intersections),
        frames.start - WARM_UP_FRAMES,
    )
    print_scores("Against the played trajectories", score_archive(directory / "run"))


if __name__ == "__main__":
    main()
