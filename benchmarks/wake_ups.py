"""Lists the workers' wake-ups by their inputs, with their counts and CPU times, in a real run.

    python -m benchmarks.wake_ups [--set KEY=VALUE]...

The figures are per 50 results, summed over all replicas. A wake-up here is one callback of
the event loop for a peer's block, a timer or a disk. HTTP and the loop itself are in the last row.
"""

import functools
import pkgutil
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.server_stages import measure_stages, start_sampling
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.replication.messages import decode_message

RESULTS_PER_FRAME = 50  # of a shard of two sectors
MIN_LISTED_US = 20
REMAINDER = "between these wake-ups"
CALLBACKS = {
    "server.network.peer_socket:PeerSocket.read_buffers": "block",
    "server.network.peer_links:_Connection.buffer_updated": "TLS",
    "server.runtime.scheduler:Scheduler._handle_timeout": "timer",
    "server.runtime.scheduler:Scheduler._run_timers": "timer",
    "server.disk.disk_queue:DiskQueue._handle_wake_up": "disk",
}
STEPS = {
    "sector.replica:SectorReplica._receive_relay": "relay",
    "sector.replica:SectorReplica._process_batch": "batch",
    "sector.replica:SectorReplica._continue_close": "close",
    "sector.replica:SectorReplica._run_monitor_step": "calibration",
    "server.runtime.sector_driver:SectorDriver._publish_decision": "publish",
}


def wrap_method(target, call_method):
    """Replace the method target with call_method, whose first argument is the original."""
    owner_name, _, name = target.rpartition(".")
    owner = pkgutil.resolve_name(f"polefuse.{owner_name}")
    method = getattr(owner, name)
    setattr(owner, name, lambda *arguments: call_method(method, *arguments))


def install_timers(directory):
    """Time the wake-ups of this process."""
    totals, labels, end_ns = Counter(), [], 0

    def time_callback(label, method, *arguments):
        nonlocal end_ns
        if labels:
            return method(*arguments)
        labels.append(label)
        start_ns = time.thread_time_ns()
        totals[REMAINDER] += start_ns - end_ns
        method(*arguments)
        end_ns, kind = time.thread_time_ns(), ", ".join(dict.fromkeys(labels))
        totals.update({kind: end_ns - start_ns, f"{kind}:calls": 1})
        return labels.clear()

    def label_step(label, method, *arguments):
        labels.extend([label] if labels else [])
        return method(*arguments)

    def label_message(method, replica, now, node, payload):
        label = type(decode_message(payload)).__name__
        label_step(label, method, replica, now, node, payload)

    for targets, call_method in ((CALLBACKS, time_callback), (STEPS, label_step)):
        for target, label in targets.items():
            wrap_method(target, functools.partial(call_method, label))
    wrap_method("replication.replica:Replica.receive_message", label_message)
    start_sampling(directory, lambda: totals)


def main():
    with tempfile.TemporaryDirectory() as directory:
        rates, report = measure_stages(Path(directory), "benchmarks.wake_ups")
    frame_rate = FRAMES_PER_SECOND * report["intersection_count"] / RESULTS_PER_FRAME
    times_us = {key: rate / frame_rate / 1e3 for key, rate in rates.items() if ":calls" not in key}
    print(f"{'wake-up':48}{'count':>7}{'us':>7}")
    for kind, time_us in sorted(
        times_us.items(), key=lambda item: (item[0] == REMAINDER, -item[1])
    ):
        if time_us >= MIN_LISTED_US:
            print(f"{kind:48}{rates[f'{kind}:calls'] / frame_rate:7.2f}{time_us:7.0f}")
    count = sum(rate for key, rate in rates.items() if ":calls" in key) / frame_rate
    print(f"{'total':48}{count:7.2f}{sum(times_us.values()):7.0f}")


if __name__ == "__main__":
    main()
