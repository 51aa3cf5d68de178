"""The processes that simulate and record a set of sectors."""

import os
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path

from polefuse.config.site import Sector
from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.evaluation.records import RecordBuffer, RecordWriter
from polefuse.simulation.errors import InvalidRunError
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
from polefuse.simulation.sector_context import SectorContext, compute_attach_ns

_FORK_NS_PER_SECTOR = 150 * MILLISECOND_NS
# The longest that a background thread keeps the interpreter from the thread with the deadlines.
_THREAD_SWITCH_INTERVAL_S = 0.0005
# These processes have buffers of seconds and minutes, so they yield to those with deadlines.
_WORLD_NICENESS, _RECORDER_NICENESS = 5, 10


def compute_earliest_start_s(sectors: Sequence[Sector]) -> int:
    """Return the first whole Unix second by which the poles of sectors can have attached."""
    lead_ns = len(sectors) * _FORK_NS_PER_SECTOR + max(map(compute_attach_ns, sectors))
    return (time.time_ns() + lead_ns) // SECOND_NS + 1


class LoadGenerator:
    """Forks five processes per sector, which inherit the compiled kernels and the worlds."""

    def __init__(
        self, output_directory: Path, api: NodeApi, fault_board: FaultBoard, watchdog: Watchdog
    ) -> None:
        self._output_directory = output_directory
        self._api = api
        self._fault_board = fault_board
        self._watchdog = watchdog
        self._processes: list[BaseProcess] = []

    def start_sector(self, context: SectorContext, world: World) -> None:
        sector, api, board = context.sector.id, self._api, self._fault_board
        shape = context.layout.pole_count, context.bundle.token_width
        ring = ViewRing(*shape, sector, is_replay=isinstance(world, ReplayWorld))
        queue = RecorderQueue()
        start = self.start_process
        start(f"world-{sector}", partial(run_world, context, world, ring), _WORLD_NICENESS)
        with closing(PoleLink()) as pole_end, closing(PoleLink()) as radio_end:
            pole_end.connect_end(radio_end)
            start(f"radio-{sector}", partial(run_radio_relay, context, radio_end, board, queue))
            start(f"poles-{sector}", partial(run_pole_host, context, ring, pole_end))
        if context.is_recorded:
            start(f"subscribers-{sector}", partial(run_subscribers, context, api, board, queue))
            start(f"recorder-{sector}", partial(run_recorder, context, queue), _RECORDER_NICENESS)

    def start_process(
        self, name: str, run_component: Callable[[RecordBuffer], None], niceness: int = 0
    ) -> None:
        """Call run_component in a new process, with a writer of record files called name."""

        def run_child() -> None:
            os.nice(niceness)
            with suppress(OSError):
                Path("/proc/self/comm").write_text(name)  # as ps and top show it
            sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_S)
            with closing(RecordWriter(self._output_directory, name)) as records:
                run_component(records)

        self._processes.append(self._watchdog.fork_process(name, run_child))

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
