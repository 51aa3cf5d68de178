"""Measure the CPU time of each server stage in a real run with TLS, summed over all replicas.

    python -m benchmarks.server_stages [--set KEY=VALUE]...

The nodes load this module through a generated sitecustomize.py, and wrap the functions of STAGES
in thread CPU timers. A stage excludes the stages that it calls. The calls of the last two rows are
wake-ups: the voluntary context switches of the event loop's thread, and of the other threads.
"""

import functools
import gc
import inspect
import json
import os
import pkgutil
import resource
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import psutil

from benchmarks.loopback_tls import build_environment
from polefuse.constants import FRAMES_PER_SECOND

DURATION_S = 25
WARM_UP_S = 4
RESULTS_PER_FRAME = 25  # the unit of the table, whatever the size of a shard
LOOP_STAGE = "event loop, HTTP"
THREAD_STAGE = "disk threads"
STAGES = {
    "receive datagrams": ["server.network.pole_socket:PoleSocket.receive_batch"],
    "decrypt, check grants": ["sector.ingest:Ingest.process_datagrams"],
    "hellos": ["sector.ingest:Ingest._receive_hello"],
    "parse uploads": ["sector.collection:parse_upload_log"],
    "relay": ["sector.replica:SectorReplica._receive_relay"],
    "close rule": ["sector.pipeline:SectorPipeline.is_nearly_complete"],
    "dequantize, token head": ["sector.bundles:decode_measurements"],
    "fuse": ["fusion.sector_fusion:SectorFusion.fuse_in_steps"],
    "batch, pack outcome": ["sector.pipeline:SectorPipeline.fuse_frame"],
    "planner: observe": ["planner.sector_planner:SectorPlanner.observe_frame"],
    "planner: plan": ["planner.sector_planner:SectorPlanner.plan_frame"],
    "pack plan, propose": ["sector.proposer:FrameProposer.handle_deadline"],
    "register": [
        f"replication.replica:Replica.{name}"
        for name in (
            "propose_outcome",
            "receive_message",
            "complete_storage",
            "handle_timer",
            "read_outcomes",
        )
    ],
    "apply decision": ["sector.decisions:DecisionFollower.apply_decision"],
    "seal grants": ["sector.downlink:Downlink.queue_grants"],
    "send datagrams": ["server.network.pole_socket:PoleSocket.send_batch"],
    "send to peers": ["server.network.peer_links:PeerLinks.flush_messages"],
    "receive from peers": ["server.network.peer_socket:PeerSocket.read_buffers"],
    "render events": [
        "server.api.live_subscriber:render_events",
        "server.api.live_subscriber:split_outcome",
    ],
    "send events": ["server.api.live_feed:LiveFeed.publish_outcome"],
    "dispatch": ["server.runtime.sector_driver:SectorDriver._run_step"],
    "scheduler": [
        "server.runtime.scheduler:Scheduler._run_timers",
        "server.runtime.scheduler:Scheduler.finish_inputs",
    ],
    "trace": ["server.runtime.sector_driver:SectorDriver._publish_decision"],
    "votes": [
        "server.disk.disk_queue:DiskQueue.submit_requests",
        "server.disk.disk_queue:DiskQueue.deliver_completions",
    ],
    "checks": ["server.runtime.worker:_Worker._run_checks"],
    "calibration steps": ["sector.replica:SectorReplica._run_monitor_step"],
    "status": ["server.status.reporter:StatusReporter._publish_status"],
}


def resolve_target(target):
    """Return the module or class that holds target and its name there, or None if it is absent."""
    module, _, path = target.partition(":")
    owner_name, _, name = path.rpartition(".")
    try:
        owner = pkgutil.resolve_name(f"polefuse.{module}:{owner_name}")
    except (ImportError, AttributeError):
        return None
    return (owner, name) if hasattr(owner, name) else None


def install_timers(directory):
    """Time the stages in this process, and append the totals to a file every second."""
    totals, child_times_ns = Counter(), [0]

    def wrap_function(stage, function):
        calls_key = f"{stage}:calls"

        @functools.wraps(function)
        def call_timed(*arguments, **keywords):
            child_times_ns.append(0)
            start_ns = time.thread_time_ns()
            try:
                return function(*arguments, **keywords)
            finally:
                elapsed_ns = time.thread_time_ns() - start_ns
                totals[stage] += elapsed_ns - child_times_ns.pop()
                totals[calls_key] += 1
                child_times_ns[-1] += elapsed_ns

        return call_timed

    def wrap_generator(stage, function):
        """Time each step, since other work runs between them."""
        resume = wrap_function(stage, next)

        def iterate_timed(*arguments, **keywords):
            steps = function(*arguments, **keywords)
            try:
                while True:
                    yield resume(steps)
            except StopIteration as stop:
                return stop.value

        return iterate_timed

    def time_collection(phase, _):
        signed_ns = time.thread_time_ns() * (1 if phase == "stop" else -1)
        totals.update({"garbage collector": signed_ns, "garbage collector:calls": phase == "stop"})
        child_times_ns[-1] += signed_ns

    gc.callbacks.append(time_collection)
    for stage, targets in STAGES.items():
        for target in targets:
            if found := resolve_target(target):
                function = getattr(*found)
                wrap = wrap_generator if inspect.isgeneratorfunction(function) else wrap_function
                setattr(*found, wrap(stage, function))
    loop_clock = time.pthread_getcpuclockid(threading.get_ident())
    process = psutil.Process()

    def read_totals():
        loop_ns = time.clock_gettime_ns(loop_clock)
        totals[LOOP_STAGE] = loop_ns - child_times_ns[0]
        totals[THREAD_STAGE] = time.process_time_ns() - loop_ns - time.thread_time_ns()
        # Linux reports the main thread's count for the process.
        totals[f"{LOOP_STAGE}:calls"] = loop_count = process.num_ctx_switches().voluntary
        process_count = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
        own_count = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        totals[f"{THREAD_STAGE}:calls"] = process_count - loop_count - own_count
        return totals

    start_sampling(directory, read_totals)


def start_sampling(directory, read_totals):
    """Append the result of read_totals to this process's file in directory every second."""

    def write_samples():
        while True:
            time.sleep(1)
            with Path(directory, f"{os.getpid()}.jsonl").open("a") as file:
                print(json.dumps([time.time(), dict(read_totals())]), file=file)

    threading.Thread(target=write_samples, daemon=True).start()


def read_rates(directory, start_s, end_s):
    """Return each total's increase per second between the two times, summed over workers."""
    rates = Counter()
    for path in directory.glob("*.jsonl"):
        samples = map(json.loads, path.read_text().splitlines())
        if len(samples := [item for item in samples if start_s <= item[0] <= end_s]) < 2:
            continue  # a killed node
        (first_s, first), *_, (last_s, last) = samples
        rates.update({key: (last[key] - first.get(key, 0)) / (last_s - first_s) for key in last})
    return rates


def measure_stages(directory, module="benchmarks.server_stages"):
    """Play a run whose workers call the install_timers of module. Return rates and the report."""
    program = (
        "import os, sys\n"
        "if {'serve', 'polefuse.simulation.real.faulty_node'} & {*sys.orig_argv}:\n"
        f"    from {module} import install_timers\n"
        f"    os.register_at_fork(after_in_child=lambda: install_timers({str(directory)!r}))\n"
    )
    output = directory / "run"
    arguments = ["bolinas", "--output", output, "--set", f"duration_s={DURATION_S}", *sys.argv[1:]]
    subprocess.run(
        [sys.executable, "-m", "polefuse", "run", *arguments],
        env=build_environment(directory, program=program),
        stdout=subprocess.DEVNULL,
    )
    start_s = (output / "cluster.json").stat().st_mtime
    duration = [item for item in map(str, arguments) if item.startswith("duration_s=")][-1]
    end_s = start_s + float(duration.partition("=")[2])  # before the final reread
    rates = read_rates(directory, start_s + WARM_UP_S, end_s)
    return rates, json.loads((output / "report.json").read_text())


def main():
    for stage, targets in STAGES.items():
        for target in targets:
            if not resolve_target(target):
                print(f"{target} does not exist, so {stage!r} counts for its caller")
    with tempfile.TemporaryDirectory() as directory:
        rates, report = measure_stages(Path(directory))
    frame_rate = FRAMES_PER_SECOND * report["intersection_count"] / RESULTS_PER_FRAME
    times_ms = {key: rate / frame_rate / 1e6 for key, rate in rates.items() if ":calls" not in key}
    print(f"{'stage':32}{'ms per 25':>9}{'calls':>8}")
    for stage in dict.fromkeys([*STAGES, *times_ms]):
        print(f"{stage:32}{times_ms.get(stage, 0):9.2f}{rates[f'{stage}:calls'] / frame_rate:8.1f}")
    total_ms = sum(times_ms.values())
    print(f"{'total':32}{total_ms:9.2f}  ({total_ms / RESULTS_PER_FRAME:.3f} ms per result)")
    print({key: report[key] for key in ("accuracy", "deadline_miss_count", "latency_ms")})


if __name__ == "__main__":
    main()
