"""The processes that simulate and record a set of sectors."""

import math
import os
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path

from polefuse.config.site import Sector
from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.evaluation.records import RecordBuffer, RecordWriter
from polefuse.simulation.batched.host import run_batched_poles
from polefuse.simulation.batched.shared_world import (
    TrackedViewRing,
    divide_poles,
    group_sectors,
    run_shared_world,
    track_views,
)
from polefuse.simulation.errors import InvalidRunError
from polefuse.simulation.preparation import create_world
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.node_api import NodeApi
from polefuse.simulation.real.pole_host import run_pole_host
from polefuse.simulation.real.pole_link import PoleLink
from polefuse.simulation.real.radio_relay import run_radio_relay
from polefuse.simulation.real.recorder import RecorderQueue, run_recorder
from polefuse.simulation.real.subscribers import run_subscribers
from polefuse.simulation.real.view_ring import ViewRing, run_world
from polefuse.simulation.real.watchdog import Watchdog
from polefuse.simulation.replay.world import ReplayWorld, World
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.sector_context import SectorContext, compute_attach_ns

_FORK_NS_PER_SECTOR = {"full": 150 * MILLISECOND_NS, "batched": 75 * MILLISECOND_NS}
# More sectors share the cost of each wake-up, but wait longer for each other.
_SECTORS_PER_BATCHED_PROCESS = 6
# A quarter of a core, so that a machine of half the speed still has no queue.
_POLES_PER_BATCHED_PROCESS = 300
# The longest that a background thread keeps the interpreter from the thread with the deadlines.
_THREAD_SWITCH_INTERVAL_S = 0.0005
# These processes have buffers of seconds and minutes, so they yield to those with deadlines.
_WORLD_NICENESS, _RECORDER_NICENESS = 5, 10


def create_worlds(scenario: Scenario, sectors: Sequence[int]) -> dict[int, World]:
    """Return the worlds that a load generator needs for sectors, each by its first sector."""
    if scenario.generator == "batched":
        sectors = [group[0] for group in group_sectors(scenario, sectors)]
    return {sector: create_world(scenario, sector) for sector in sectors}


def compute_earliest_start_s(scenario: Scenario, sectors: Sequence[Sector]) -> int:
    """Return the first whole Unix second by which the poles of sectors can have attached."""
    fork_ns = len(sectors) * _FORK_NS_PER_SECTOR[scenario.generator]
    return (time.time_ns() + fork_ns + max(map(compute_attach_ns, sectors))) // SECOND_NS + 1


class LoadGenerator:
    """Forks processes that inherit the compiled kernels and the worlds."""

    def __init__(
        self, output_directory: Path, api: NodeApi, fault_board: FaultBoard, watchdog: Watchdog
    ) -> None:
        self._output_directory = output_directory
        self._api = api
        self._fault_board = fault_board
        self._watchdog = watchdog
        self._processes: list[BaseProcess] = []

    def start_sectors(self, contexts: Sequence[SectorContext], worlds: Mapping[int, World]) -> None:
        """worlds is the result of create_worlds for the sectors of contexts."""
        if contexts[0].scenario.generator == "batched":
            self._start_batched_sectors(contexts, worlds)
            return
        for context in contexts:
            self._start_full_sector(context, worlds[context.sector.id])

    def start_process(self, name: str, run: Callable[[], None], niceness: int = 0) -> None:
        """Call run in a new process."""

        def run_child() -> None:
            os.nice(niceness)
            with suppress(OSError):
                Path("/proc/self/comm").write_text(name)  # as ps and top show it
            sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_S)
            run()

        self._processes.append(self._watchdog.fork_process(name, run_child))

    def _start_full_sector(self, context: SectorContext, world: World) -> None:
        def start(name: str, run: Callable[[RecordBuffer], None], niceness: int = 0) -> None:
            self._start_component(name, [context], lambda records: run(records[sector]), niceness)

        sector, board, queue = context.sector.id, self._fault_board, RecorderQueue(1)
        shape = context.layout.pole_count, context.bundle.token_width
        ring = ViewRing(*shape, sector, is_replay=isinstance(world, ReplayWorld))
        start("world", partial(run_world, context, world, ring), _WORLD_NICENESS)
        with closing(PoleLink()) as pole_end, closing(PoleLink()) as radio_end:
            pole_end.connect_end(radio_end)
            start("radio", partial(run_radio_relay, context, radio_end, board, queue))
            start("poles", partial(run_pole_host, context, ring, pole_end))
        self._start_recording([context], queue)

    def _start_batched_sectors(
        self, contexts: Sequence[SectorContext], worlds: Mapping[int, World]
    ) -> None:
        by_sector = {context.sector.id: context for context in contexts}
        rings: dict[int, TrackedViewRing] = {}
        for sectors in group_sectors(contexts[0].scenario, list(by_sector)):
            members = [by_sector[sector] for sector in sectors]
            rings |= dict.fromkeys(sectors, self._start_shared_world(members, worlds[sectors[0]]))
        process_count = math.ceil(len(contexts) / _SECTORS_PER_BATCHED_PROCESS)
        for index in range(process_count):
            start, end = (len(contexts) * item // process_count for item in (index, index + 1))
            members, queue = list(contexts[start:end]), RecorderQueue(end - start)
            pole_count = sum(context.layout.pole_count for context in members)
            host_count = min(math.ceil(pole_count / _POLES_PER_BATCHED_PROCESS), len(members))
            # The sectors of a shard are consecutive, and capture at the same instant.
            for hosted in (members[offset::host_count] for offset in range(host_count)):
                run = partial(run_batched_poles, hosted, rings, self._fault_board, queue)
                self._start_component("poles", hosted, run)
            self._start_recording(members, queue)

    def _start_shared_world(
        self, contexts: Sequence[SectorContext], world: World
    ) -> TrackedViewRing:
        context, sector = contexts[0], contexts[0].sector.id
        shape = context.layout.pole_count, context.bundle.token_width
        ring, parts = TrackedViewRing(*shape), divide_poles(context.layout.pole_count)
        sources = [ViewRing(*shape, sector) for _ in parts]
        run = partial(run_shared_world, contexts, world, sources)
        self._start_component("world", contexts, run, _WORLD_NICENESS)
        for rows, source in zip(parts, sources, strict=True):
            track = partial(track_views, context, rows, source, ring)
            self.start_process(f"world-{sector}-{rows.start}", track, _WORLD_NICENESS)
        return ring

    def _start_recording(self, contexts: Sequence[SectorContext], queue: RecorderQueue) -> None:
        if contexts[0].is_recorded:
            subscribe = partial(run_subscribers, contexts, self._api, self._fault_board, queue)
            self._start_component("subscribers", contexts, subscribe)
            record = partial(run_recorder, contexts, queue)
            self._start_component("recorder", contexts, record, _RECORDER_NICENESS)

    def _start_component(
        self,
        name: str,
        contexts: Sequence[SectorContext],
        run_component: Callable[[Mapping[int, RecordBuffer]], None],
        niceness: int = 0,
    ) -> None:
        """Call run_component in a new process, with a writer of record files for each sector."""
        sectors = [context.sector.id for context in contexts]

        def run() -> None:
            with ExitStack() as stack:
                writers = {
                    sector: RecordWriter(self._output_directory, f"{name}-{sector}")
                    for sector in sectors
                }
                for writer in writers.values():
                    stack.callback(writer.close)
                run_component(writers)

        self.start_process(f"{name}-{sectors[0]}", run, niceness)

    def poll_processes(self) -> bool:
        """Return whether any process is still running. Raise InvalidRunError if one failed."""
        for process in [process for process in self._processes if not process.is_alive()]:
            self._watchdog.join_process(process)
            self._processes.remove(process)
            if exit_code := process.exitcode:
                raise InvalidRunError(f"process {process.name} exited with status {exit_code}")
        return bool(self._processes)

    def close(self) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            self._watchdog.join_process(process)
