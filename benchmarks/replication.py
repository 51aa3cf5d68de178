"""CPU, takeover latency and storage of the register alone, without fusion, sockets or HTTP."""

import os
import tempfile
import time
import tracemalloc
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

import numpy as np
import typer

from polefuse.constants import FRAME_PERIOD_NS, FRAMES_PER_SECOND, MILLISECOND_NS
from polefuse.replication.interface import Instant, Permit
from polefuse.replication.replica import Replica
from polefuse.simulation.schedules.checkers import index_first_deliveries
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import WARM_UP_NS, generate_schedule
from polefuse.simulation.schedules.trace import FIRST_FRAME, get_capture_ns
from polefuse.storage.executor import Storage
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.requests import (
    EpochsRecord,
    ManifestRecord,
    ReadHistory,
    WriteHistory,
    WriteVotes,
)
from polefuse.storage.values import Epoch, EpochSettings, HistoryEntry, Owner

RESULTS_PER_FRAME = 25
RESULT_BYTES = 470
PLAN_BYTES = 8000
CONFIGURATION = EpochSettings(1, (0, 1, 2), 250_000, 10**9, b"outage")

application = typer.Typer(add_completion=False)


def generate_batches(frame_count: int) -> Iterator[list[HistoryEntry]]:
    """Yield one second of outcomes at a time. Their sizes vary by 20% around the mean."""
    rng = Random(1)
    content = rng.randbytes(2 * RESULTS_PER_FRAME * RESULT_BYTES)
    for start in range(FIRST_FRAME, FIRST_FRAME + frame_count, FRAMES_PER_SECOND):
        yield [
            HistoryEntry(frame, frame + 1, content[: round(len(content) * rng.uniform(0.4, 0.6))])
            for frame in range(start, start + FRAMES_PER_SECOND)
        ]


def drop_page_cache(directory: Path) -> None:
    for path in directory.iterdir():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def format_percentiles(durations_ms: list[float]) -> str:
    return "p50 {:.2f}, p99 {:.2f}, max {:.2f} ms".format(
        *np.percentile(durations_ms, (50, 99, 100))
    )


def measure_writes(
    directory: Path, frame_count: int, write_batch: Callable[[list[HistoryEntry]], object]
) -> None:
    start_s = time.process_time()
    for batch in generate_batches(frame_count):
        write_batch(batch)
    print(f"write CPU: {(time.process_time() - start_s) / frame_count * 1e6:.0f} us per frame")
    disk_bytes = sum(path.stat().st_blocks * 512 for path in directory.iterdir())
    print(f"disk: {disk_bytes / frame_count / RESULTS_PER_FRAME:.1f} bytes per result")


def measure_reads(frame_count: int, read_outcome: Callable[[int], bytes]) -> None:
    frames = Random(2).sample(range(FIRST_FRAME, FIRST_FRAME + frame_count), min(2000, frame_count))
    for label in ("cold", "warm"):
        durations_ms = []
        for frame in frames:
            start_ns = time.perf_counter_ns()
            assert read_outcome(frame)
            durations_ms.append((time.perf_counter_ns() - start_ns) / MILLISECOND_NS)
        print(f"{label} read: {format_percentiles(durations_ms)}")


def measure_startup(directory: Path) -> None:
    tracemalloc.start()
    start_ns, now = time.perf_counter_ns(), Instant(0, FIRST_FRAME * FRAME_PERIOD_NS)
    storage = Storage(LocalFileSystem(directory))
    replica = Replica(Owner(0, 1), 0, FIRST_FRAME, CONFIGURATION, now)
    while requests := replica.take_effects().storage_requests:
        for completion in storage.execute_requests(requests):
            replica.complete_storage(now, completion)
    duration_ms = (time.perf_counter_ns() - start_ns) / MILLISECOND_NS
    print(f"start-up: {duration_ms:.1f} ms, {tracemalloc.get_traced_memory()[1] // 1024} KiB peak")
    tracemalloc.stop()


@application.command("storage")
def measure_storage(result_count: int = 10_000_000, parent: Path | None = None) -> None:
    """Store result_count results in a temporary directory under parent, then restart and read."""
    frame_count = result_count // RESULTS_PER_FRAME
    with tempfile.TemporaryDirectory(dir=parent) as name:
        directory = Path(name)
        storage = Storage(LocalFileSystem(directory))
        measure_writes(
            directory, frame_count, lambda batch: storage.execute_requests([WriteHistory(batch)])
        )
        epochs = EpochsRecord([Epoch(FIRST_FRAME, CONFIGURATION)])
        manifest = ManifestRecord([FIRST_FRAME, FIRST_FRAME + frame_count], 0)
        storage.execute_requests([WriteVotes([epochs, manifest], is_checkpoint=True)])
        drop_page_cache(directory)
        measure_startup(directory)

        def read_outcome(frame: int) -> bytes:
            return (
                storage.execute_requests([ReadHistory(0, frame, frame + 1)])[0].entries[0].outcome
            )

        measure_reads(frame_count, read_outcome)


class DirectGroup:
    """Three replicas on real files, whose messages and storage requests take no simulated time."""

    def __init__(self, directory: Path) -> None:
        self.now = Instant(FIRST_FRAME * FRAME_PERIOD_NS, FIRST_FRAME * FRAME_PERIOD_NS)
        nodes = CONFIGURATION.members
        self.replicas = [
            Replica(Owner(node, 1), 0, FIRST_FRAME, CONFIGURATION, self.now) for node in nodes
        ]
        for replica in self.replicas:
            replica.apply_permit(self.now, Permit(history_id=1))
        self.storages = [Storage(LocalFileSystem(directory / str(node))) for node in nodes]
        self.owned_frames: deque[tuple[int, Replica]] = deque()
        self.storage_cpu_s = 0.0
        self.message_count = self.decision_count = 0

    def run_next_event(self) -> None:
        replica = min(self.replicas, key=Replica.get_deadline_ns)
        time_ns = replica.get_deadline_ns()
        if self.owned_frames and (self.owned_frames[0][0] + 1) * FRAME_PERIOD_NS <= time_ns:
            frame, replica = self.owned_frames.popleft()
            self.now = Instant((frame + 1) * FRAME_PERIOD_NS, (frame + 1) * FRAME_PERIOD_NS)
            self.propose_frame(replica, frame)
        else:
            self.now = Instant(time_ns, time_ns)
            replica.handle_timer(self.now)
        self.apply_effects(replica)

    def propose_frame(self, replica: Replica, frame: int) -> None:
        owner = replica.choose_next_owner(self.now, frame, is_starved=False)
        outcome = bytes(RESULTS_PER_FRAME * RESULT_BYTES)
        replica.propose_outcome(self.now, frame, outcome, bytes(PLAN_BYTES), owner)

    def apply_effects(self, replica: Replica) -> None:
        effects, node = replica.take_effects(), replica.identity.node
        self.message_count += len(effects.messages)
        self.decision_count += len(effects.decisions)
        if effects.storage_requests:
            start_s = time.process_time()
            completions = self.storages[node].execute_requests(effects.storage_requests)
            self.storage_cpu_s += time.process_time() - start_s
            for completion in completions:
                replica.complete_storage(self.now, completion)
            self.apply_effects(replica)
        for message in effects.messages:
            self.replicas[message.node].receive_message(self.now, node, message.payload)
            self.apply_effects(self.replicas[message.node])
        for frame, is_takeover in effects.proposal_requests:
            if is_takeover:
                self.propose_frame(replica, frame)
                self.apply_effects(replica)
            else:
                self.owned_frames.append((frame, replica))


@application.command("cpu")
def measure_cpu(frame_count: int = 3000, parent: Path | None = None) -> None:
    """Measure the CPU time per frame of all three replicas together."""
    with tempfile.TemporaryDirectory(dir=parent) as name:
        group, start_s = DirectGroup(Path(name)), time.process_time()
        for replica in group.replicas:
            group.apply_effects(replica)
        while group.decision_count < frame_count * len(group.replicas):
            group.run_next_event()
        protocol_cpu_s = time.process_time() - start_s - group.storage_cpu_s
    print(f"state machines: {protocol_cpu_s / frame_count * 1000:.2f} ms per frame")
    print(f"storage: {group.storage_cpu_s / frame_count * 1000:.2f} ms per frame")
    print(f"messages: {group.message_count / frame_count:.1f} per frame")


@application.command("takeover")
def measure_takeover(seed_count: int = 6000) -> None:
    """Report the slowest frame and the blank frames of each single-fault schedule, by fault."""
    latencies_ms, blank_counts = defaultdict(list), defaultdict(list)
    for schedule in map(generate_schedule, range(seed_count)):
        if schedule.is_single_fault:
            deliveries = [
                (delivery.time_ns - get_capture_ns(frame), delivery.decision.outcome)
                for frame, delivery in index_first_deliveries(
                    Cluster(schedule).run_schedule()
                ).items()
                if get_capture_ns(frame) >= WARM_UP_NS - 2 * FRAME_PERIOD_NS
            ]
            kind = schedule.faults[0].kind.value
            latencies_ms[kind].append(max(deliveries)[0] / MILLISECOND_NS)
            blank_counts[kind].append(sum(b"result" not in outcome for _, outcome in deliveries))
    for kind, values in sorted(latencies_ms.items()):
        print(
            f"{kind:14} {len(values):4} runs, {format_percentiles(values)}, "
            f"at most {max(blank_counts[kind])} blank"
        )


if __name__ == "__main__":
    application()
