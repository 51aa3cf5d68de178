"""Prints a scenario in which one node has many short, overlapping faults."""

import argparse
import json
from random import Random

from polefuse.simulation.schedules.sectors import draw_node_fault

DURATION_S = 60
FIRST_FAULT_S, LAST_FAULT_S = 2, 50
# A stale disk is a copy from 2 s before the kill, and a lost disk counts as lost for 2 s more.
MIN_KILL_INTERVAL_S = 4


def format_scenario(seed: int) -> str:
    random = Random(seed)
    events: list[dict] = [{"kind": "bus_herd", "at_s": 0, "sector": 0}]
    at_s = next_kill_s = FIRST_FAULT_S
    while at_s < LAST_FAULT_S:
        fault, duration_s = draw_node_fault(random), random.choice([0.03, 0.06, 0.12, 0.3, 0.7, 2])
        if fault["kind"] == "kill_node":
            if at_s < next_kill_s:
                continue
            next_kill_s = at_s + duration_s + MIN_KILL_INTERVAL_S
        events.append(fault | {"node": 0, "at_s": round(at_s, 3), "duration_s": duration_s})
        # The long intervals let the node become a primary again.
        at_s += random.uniform(0, random.choice([0.3, 0.3, 1, 1, 8]))
    tables = [
        ", ".join(f"{key} = {json.dumps(value)}" for key, value in event.items())
        for event in events
    ]
    return (
        f"seed = {seed}\nduration_s = {DURATION_S}\nradio.loss = 0.15\n"
        "site = { intersections = 9, intersections_per_sector = 3 }\n"
        "cluster.workers_per_node = 1\n"
        "events = [\n" + "".join(f"    {{ {table} }},\n" for table in tables) + "]"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    print(format_scenario(parser.parse_args().seed))
