"""Sector simulations spread over forked processes."""

import contextlib
import gc
import multiprocessing
import signal
from collections.abc import Callable, Sequence
from functools import partial
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from typing import TypeVar

from polefuse.simulation.errors import InvalidRunError
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.virtual.sector_simulation import SectorSimulation
from polefuse.simulation.virtual.shard_simulation import ShardSimulation

Value = TypeVar("Value")
SimulationFactory = Callable[[SectorContext, ShardSimulation | None], SectorSimulation]


def _update_own_shard(
    function: Callable[[ShardSimulation], object], simulation: SectorSimulation
) -> None:
    if simulation.context.sector.id == simulation.context.shard.id:
        function(simulation.shard)


class SectorPool:
    """Holds one simulation per context. The calling process is one of the process_count."""

    def __init__(
        self,
        contexts: Sequence[SectorContext],
        create_simulation: SimulationFactory,
        process_count: int,
    ) -> None:
        self._create_simulation = create_simulation
        self._connections: list[Connection] = []
        self._processes: list[BaseProcess] = []
        # Full collections would otherwise traverse the compiler's objects, at 4 ms a frame.
        gc.collect()
        gc.freeze()
        shard_ids = list(dict.fromkeys(context.shard.id for context in contexts))
        process_count = min(process_count, len(shard_ids))
        indices = {shard_id: index % process_count for index, shard_id in enumerate(shard_ids)}
        groups: list[list[SectorContext]] = [[] for _ in range(process_count)]
        for context in contexts:
            groups[indices[context.shard.id]].append(context)
        for index in range(1, process_count):
            connection, child_connection = multiprocessing.Pipe()
            self._connections.append(connection)
            process = multiprocessing.get_context("fork").Process(
                target=self._serve_requests,
                args=(groups[index], child_connection),
                daemon=True,
            )
            process.start()
            child_connection.close()
            self._processes.append(process)
        self._create_simulations(groups[0])

    def map_sectors(self, function: Callable[[SectorSimulation], Value]) -> list[Value]:
        """Return function(simulation) of every sector, in order. function must be picklable."""
        try:
            for connection in self._connections:
                connection.send(function)
            values = self._map_local_sectors(function)
            for connection in self._connections:
                values |= connection.recv()
        except (EOFError, ConnectionError):
            raise InvalidRunError("a simulation process exited") from None
        return [values[sector] for sector in sorted(values)]

    def update_shards(self, function: Callable[[ShardSimulation], object]) -> None:
        """Call function, which must be picklable, once for every shard."""
        self.map_sectors(partial(_update_own_shard, function))

    def close(self) -> None:
        gc.unfreeze()
        for process, connection in zip(self._processes, self._connections, strict=True):
            process.kill()
            process.join()
            connection.close()

    def _create_simulations(self, contexts: Sequence[SectorContext]) -> None:
        shards: dict[int, ShardSimulation] = {}
        self._simulations: list[SectorSimulation] = []
        for context in contexts:
            self._simulations.append(self._create_simulation(context, shards.get(context.shard.id)))
            shards[context.shard.id] = self._simulations[-1].shard

    def _map_local_sectors(self, function: Callable[[SectorSimulation], Value]) -> dict[int, Value]:
        return {item.context.sector.id: function(item) for item in self._simulations}

    def _serve_requests(self, contexts: Sequence[SectorContext], connection: Connection) -> None:
        # The child detects the parent's exit as end of file, so it must hold no parent end.
        for parent_connection in self._connections:
            parent_connection.close()
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        self._create_simulations(contexts)
        with contextlib.suppress(EOFError, ConnectionError):
            while True:
                connection.send(self._map_local_sectors(connection.recv()))
