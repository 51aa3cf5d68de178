"""Compares the routings of uploads in virtual time, in steady state and when a primary dies.

One sector runs without faults. Once a second, at a different instant of the frame each time, the
simulation is forked and the copy's primary is killed. The following second is scored in both.
"""

import argparse
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import numpy as np

from polefuse.constants import FRAME_PERIOD_NS, FRAMES_PER_SECOND, TOKENS_PER_POLE
from polefuse.evaluation.columns import compute_earliest_ns
from polefuse.evaluation.reading import SectorRecords, open_buffer
from polefuse.evaluation.records import RecordBuffer
from polefuse.evaluation.scoring import score_predictions
from polefuse.sector.replica import SectorReplica
from polefuse.simulation.faults import NodeFaults
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.virtual.contexts import build_virtual_contexts
from polefuse.simulation.virtual.sector_simulation import SectorSimulation
from polefuse.simulation.world.sector_world import SectorWorld

SCORED_TABLES = ("objects", "truth_objects", "hazards", "truth_hazards")
GOLDEN_RATIO = 0.618034


def read_frames(simulation, frames):
    """Finish simulation, and return the scored tables and a table of results for frames."""
    layout = simulation.context.layout
    simulation.run_until(layout.get_capture_ns(frames.stop + 2))
    simulation.finish_records({})
    records = SectorRecords(open_buffer(simulation.records), layout.sector)
    deliveries = records.read_columns("deliveries", frames, include_lists=True)
    stride = layout.intersection_count
    results = deliveries["result"] - (frames.start - records.frames.start) * stride
    grid = np.arange(len(frames) * stride).reshape(-1, stride)
    rows, token_ids = deliveries["token_ids"]
    pole_rows = records.get_pole_rows(token_ids // TOKENS_PER_POLE)
    token_rows = np.searchsorted(records.intersection_ids, records.pole_intersection_ids[pole_rows])
    received_ns = compute_earliest_ns(results, deliveries["received_ns"], grid.size)[grid]
    tables = {name: records.read_columns(name, frames) for name in SCORED_TABLES}
    tables["results"] = {
        "has_own_tokens": np.isin(grid, results[rows][results[rows] % stride == token_rows]),
        "is_abstain": np.isin(grid, results[deliveries["status"] == "abstain"]),
        "latency_ms": (received_ns - layout.get_capture_ns(np.array(frames))[:, None]) / 1e6,
    }
    return tables


def read_frames_after_kill(simulation, frames):
    def kill_primary():
        simulation.set_faults(simulation.rank_replicas()[0], NodeFaults(is_killed=True))
        sender.send(read_frames(simulation, frames))

    receiver, sender = multiprocessing.Pipe(duplex=False)
    process = multiprocessing.get_context("fork").Process(target=kill_primary)
    process.start()
    sender.close()
    tables = receiver.recv()
    process.join()
    return tables


def run_counting_messages(simulation, end_ns):
    """Run simulation until end_ns, and return the size of each message between replicas."""
    sizes, receive_message = [], SectorReplica.receive_message

    def count_message(replica, now, node, payload):
        sizes.append(len(payload))
        receive_message(replica, now, node, payload)

    with mock.patch.object(SectorReplica, "receive_message", count_message):
        simulation.run_until(end_ns)
    return sizes


def play_seed(overrides):
    """Return the tables without a kill, and the concatenated tables after each kill."""
    scenario = load_scenario(None, overrides)
    bundle = prepare_scenario(scenario, ProgressDisplay(is_quiet=True))
    context = build_virtual_contexts(scenario, bundle)[0]
    simulation = SectorSimulation(context, SectorWorld(scenario, 0), RecordBuffer())
    parts, sizes, start_ns = [], [], context.layout.get_capture_ns(context.recorded_frames[0] - 1)
    simulation.run_until(start_ns)
    for index, frame in enumerate(context.recorded_frames[::FRAMES_PER_SECOND]):
        # The kill comes less than one frame period before frame would be decided.
        offset_ns = int(((scenario.seed + index) * GOLDEN_RATIO % 1 - 0.1) * FRAME_PERIOD_NS)
        kill_ns = context.layout.get_capture_ns(frame) + offset_ns
        sizes += run_counting_messages(simulation, kill_ns)
        parts.append(read_frames_after_kill(simulation, range(frame, frame + FRAMES_PER_SECOND)))
    killed = {
        name: {key: np.concatenate([part[name][key] for part in parts]) for key in table}
        for name, table in parts[0].items()
    }
    steady = read_frames(simulation, context.recorded_frames)
    frame_count = (kill_ns - start_ns) / FRAME_PERIOD_NS
    steady["peers"] = {"messages": len(sizes) / frame_count, "bytes": sum(sizes) / frame_count}
    return steady, killed


def measure_seed(overrides):
    steady, killed = play_seed(overrides)
    before, after = (score_predictions(*map(item.get, SCORED_TABLES)) for item in (steady, killed))
    results = killed["results"]
    return {
        "accuracy": before.accuracy,
        "p50 latency, ms": np.median(steady["results"]["latency_ms"]),
        "results without own tokens, %": 100 - 100 * steady["results"]["has_own_tokens"].mean(),
        "peer messages per frame": steady["peers"]["messages"],
        "peer kB per frame": steady["peers"]["bytes"] / 1000,
        "kill: points lost": before.accuracy - after.accuracy,
        "kill: mAP lost": before.mean_ap - after.mean_ap,
        "kill: abstains, %": 100 * results["is_abstain"].mean(),
        "kill: frames without tokens, %": 100 - 100 * results["has_own_tokens"].any(axis=1).mean(),
        "kill: results without own tokens, %": 100 - 100 * results["has_own_tokens"].mean(),
        "kill: max latency, ms": results["latency_ms"].max(),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--routings", nargs="+", default=["pair", "spread", "owner"])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    overrides = ["site.intersections=25", "duration_s=20", *options.set]
    with ProcessPoolExecutor(len(options.seeds)) as executor:
        for routing in options.routings:
            runs = [
                [*overrides, f"cluster.routing={routing}", f"seed={seed}"] for seed in options.seeds
            ]
            rows = list(executor.map(measure_seed, runs))
            print(f"{routing:38} {'mean':>7} {'min':>7} {'max':>7}")
            for name in rows[0]:
                values = [row[name] for row in rows]
                print(f"  {name:36} {np.mean(values):7.2f} {min(values):7.2f} {max(values):7.2f}")


if __name__ == "__main__":
    main()
