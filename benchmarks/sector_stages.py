"""Times each stage between a pole and the register, inside a virtual run of one sector.

    python benchmarks/sector_stages.py [KEY=VALUE]...

The arguments override scenario keys. Server stages are summed over the three replicas.
"""

import functools
import inspect
import sys
import time
from collections import Counter

import numpy as np

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.evaluation.records import RecordBuffer
from polefuse.fusion.sector_fusion import SectorFusion, run_steps
from polefuse.planner.radio import RadioEstimate
from polefuse.planner.sector_planner import SectorPlanner
from polefuse.pole import upload_builder
from polefuse.pole.agent import PoleAgent
from polefuse.pole.selection import TokenSelector
from polefuse.replication.replica import Replica
from polefuse.sector import bundles, collection, pipeline
from polefuse.sector.downlink import Downlink
from polefuse.sector.ingest import Ingest
from polefuse.sector.outcomes import DecidedOutcomes
from polefuse.sector.proposer import FrameProposer
from polefuse.sector.replica import SectorReplica
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.recording.inspector import WireInspector
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.virtual.contexts import build_virtual_contexts
from polefuse.simulation.virtual.sector_simulation import SectorSimulation
from polefuse.simulation.world.sector_world import SectorWorld

# A stage's time excludes the stages that it calls.
STAGES = {
    "server: authenticate datagrams": (Ingest, "process_datagrams"),
    "server: add relayed uploads": (Ingest, "receive_relay"),
    "server: parse bodies": (collection, "parse_upload_log"),
    "server: seal grants": (Downlink, "queue_grants"),
    "server: follow outcomes": (DecidedOutcomes, "add_outcome"),
    "server: build proposal": (FrameProposer, "handle_deadline"),
    "server: dispatch and relay": (
        SectorReplica,
        "receive_datagrams receive_message complete_storage handle_timer",
    ),
    "server: close rule": (RadioEstimate, "is_nearly_complete predict_batch_offsets_ns"),
    "server: decode tokens": (bundles, "decode_measurements"),
    "server: fusion": (SectorFusion, "fuse_in_steps"),
    "server: planner": (SectorPlanner, "compute_coverage observe_frame observe_late plan_frame"),
    "server: pack outcome": (pipeline, "pack_outcome"),
    "server: replication": (
        Replica,
        "receive_message complete_storage handle_timer propose_outcome",
    ),
    "poles: receive": (PoleAgent, "receive_datagram"),
    "poles: pack, seal and send": (PoleAgent, "submit_frame poll_datagrams"),
    "poles: select tokens": (TokenSelector, "select_tokens"),
    "poles: encode tokens": (upload_builder, "encode_into"),
    "radio: inspect datagrams": (WireInspector, "inspect_grants inspect_uploads"),
}
FRAMES_PER_SAMPLE = 10


class StageTimer:
    """Accumulates the exclusive time and the calls of each of STAGES."""

    def __init__(self):
        self.times_ns, self.call_counts, self._nested_ns = Counter(), Counter(), 0
        for stage, (owner, names) in STAGES.items():
            for name in names.split():
                setattr(owner, name, self._wrap_function(stage, getattr(owner, name)))

    def _wrap_function(self, stage, function):
        if inspect.isgeneratorfunction(function):
            run_timed = self._wrap_function(stage, run_steps)

            def run_in_one_step(*arguments):
                yield from ()
                return run_timed(function(*arguments))

            return run_in_one_step

        @functools.wraps(function)
        def time_call(*arguments):
            outer_nested_ns, self._nested_ns = self._nested_ns, 0
            start_ns = time.perf_counter_ns()
            result = function(*arguments)
            self.times_ns[stage] += time.perf_counter_ns() - start_ns - self._nested_ns
            self.call_counts[stage] += 1
            self._nested_ns = outer_nested_ns + time.perf_counter_ns() - start_ns
            return result

        return time_call


def main():
    scenario = load_scenario(None, ["site.intersections=25", "duration_s=15", *sys.argv[1:]])
    bundle = prepare_scenario(scenario, ProgressDisplay(is_quiet=True))
    context, timer = build_virtual_contexts(scenario, bundle)[0], StageTimer()
    simulation = SectorSimulation(context, SectorWorld(scenario, 0), RecordBuffer())
    totals = []
    for frame in context.recorded_frames[::FRAMES_PER_SAMPLE]:
        simulation.run_until(frame * FRAME_PERIOD_NS)
        totals.append([(timer.times_ns[stage] / 1e6, timer.call_counts[stage]) for stage in STAGES])
    medians = np.median(np.diff(totals, axis=0), axis=0) / FRAMES_PER_SAMPLE
    print(f"{'Median per sector-frame':32} {'ms':>7} {'calls':>7}")
    for stage, (time_ms, call_count) in zip(STAGES, medians, strict=True):
        print(f"{stage:32} {time_ms:7.3f} {call_count:7.1f}")
    for table in ("uploads", "grants"):
        frames = simulation.records.get_table(table)["frame"].to_numpy()
        print(f"{table} rows: {np.median(np.unique(frames, return_counts=True)[1]):.0f}")


if __name__ == "__main__":
    main()
