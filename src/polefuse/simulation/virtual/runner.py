"""Plays a scenario in virtual time. The records depend on the scenario only."""

import contextlib
import os
from functools import partial
from operator import methodcaller
from pathlib import Path

from polefuse.codec.bundle import ModelBundle
from polefuse.constants import SECOND_NS
from polefuse.evaluation.reading import open_buffer
from polefuse.evaluation.records import RecordBuffer, RecordWriter
from polefuse.evaluation.summary import SectorSummary, summarize_sector
from polefuse.simulation.faults import FaultSchedule, NodeFaults
from polefuse.simulation.preparation import create_world, load_inputs
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario import DiskState, Scenario
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.virtual.contexts import build_virtual_contexts
from polefuse.simulation.virtual.sector_pool import SectorPool
from polefuse.simulation.virtual.sector_simulation import SectorSimulation
from polefuse.simulation.virtual.shard_simulation import ShardSimulation

_PROGRESS_INTERVAL_NS = 2 * SECOND_NS


class _VirtualCluster:
    """A FaultTarget that applies each fault to the node's replicas in all shards."""

    def __init__(self, pool: SectorPool) -> None:
        self._pool = pool

    def rank_replicas(self, sector: int) -> list[int]:
        return self._pool.map_sectors(_rank_replicas)[sector]

    def set_faults(self, node: int, faults: NodeFaults) -> None:
        self._pool.update_shards(methodcaller("set_faults", node, faults))

    def snapshot_disks(self, event_index: int) -> None:
        self._pool.update_shards(methodcaller("snapshot_disks", event_index))

    def alter_disk(self, node: int, disk: DiskState, event_index: int) -> None:
        self._pool.update_shards(methodcaller("alter_disk", node, disk, event_index))


class VirtualRun:
    """A scenario in progress. With output_directory the records go to Parquet, else to memory.

    process_count defaults to the available cores.
    """

    def __init__(
        self,
        scenario: Scenario,
        bundle: ModelBundle,
        output_directory: Path | None = None,
        *,
        process_count: int | None = None,
    ) -> None:
        def create_simulation(
            context: SectorContext, shard: ShardSimulation | None
        ) -> SectorSimulation:
            sector = context.sector.id
            records = (
                RecordWriter(output_directory, f"sector-{sector}")
                if output_directory
                else RecordBuffer()
            )
            return SectorSimulation(context, create_world(scenario, sector, bundle), records, shard)

        contexts = build_virtual_contexts(scenario, bundle)
        self._start_ns, self._end_ns = contexts[0].start_ns, contexts[0].end_ns
        self._now_ns = self._start_ns
        self.pool = SectorPool(contexts, create_simulation, process_count or _count_cores())
        self._schedule = FaultSchedule(scenario, _VirtualCluster(self.pool))

    def play_scenario(
        self, progress: ProgressDisplay, archive_directory: Path | None = None
    ) -> None:
        """Play to the end, make the final reread, and complete the records and the archive."""
        for offset_ns in self._schedule.list_offsets_ns():
            if self._start_ns + offset_ns < self._end_ns:
                self._run_until(self._start_ns + offset_ns, progress)
                self._schedule.apply_next_step()
        self._run_until(self._end_ns, progress)
        self.pool.map_sectors(
            partial(_finish_sector, self._schedule.resolved_nodes, archive_directory)
        )
        # The reread of one radio sector advances the others of its shard, which keep recording.
        self.pool.map_sectors(_close_records)

    def summarize_sectors(self) -> list[SectorSummary]:
        """Score the records in memory, after play_scenario."""
        return self.pool.map_sectors(_summarize_sector)

    def close(self) -> None:
        self.pool.close()

    def _run_until(self, end_ns: int, progress: ProgressDisplay) -> None:
        while self._now_ns < end_ns:
            fraction = (self._now_ns - self._start_ns) / (self._end_ns - self._start_ns)
            progress.show_stage("Simulating", fraction)
            self._now_ns = min(self._now_ns + _PROGRESS_INTERVAL_NS, end_ns)
            self.pool.map_sectors(methodcaller("run_until", self._now_ns))


def summarize_scenario(
    scenario: Scenario,
    *,
    process_count: int | None = None,
    bundle: ModelBundle | None = None,
) -> list[SectorSummary]:
    """Play scenario without writing files. build_report turns the result into a Report.

    bundle replaces the scenario's bundle. process_count is that of VirtualRun.
    """
    run = VirtualRun(scenario, load_inputs(scenario, bundle), process_count=process_count)
    with contextlib.closing(run):
        run.play_scenario(ProgressDisplay(is_quiet=True))
        return run.summarize_sectors()


def _rank_replicas(simulation: SectorSimulation) -> list[int]:
    return simulation.shard.rank_replicas()


def _finish_sector(
    resolved_nodes: dict[int, int], archive_directory: Path | None, simulation: SectorSimulation
) -> None:
    simulation.finish_records(resolved_nodes)
    if archive_directory:
        from polefuse.simulation.virtual.archiver import archive_sector  # slow to import

        archive_sector(archive_directory, simulation)


def _close_records(simulation: SectorSimulation) -> None:
    if isinstance(simulation.records, RecordWriter):
        simulation.records.close()


def _summarize_sector(simulation: SectorSimulation) -> SectorSummary:
    return summarize_sector(open_buffer(simulation.records), simulation.context.sector.id)


def _count_cores() -> int:
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1
