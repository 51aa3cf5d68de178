"""One load machine's share of a run against nodes on other machines."""

import contextlib
import dataclasses
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.histories import HistoryOperator
from polefuse.codec.bundle import ModelBundle
from polefuse.config.site import Sector, Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import FRAMES_PER_SECOND, MILLISECOND_NS
from polefuse.errors import InputError
from polefuse.evaluation.records import RecordWriter
from polefuse.server.runtime.supervisor import raise_descriptor_limit
from polefuse.simulation.errors import InvalidRunError
from polefuse.simulation.faults import list_node_faults
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.load_generator import (
    LoadGenerator,
    compute_earliest_start_s,
    create_worlds,
)
from polefuse.simulation.real.node_api import NodeApi
from polefuse.simulation.real.run_monitor import RunMonitor
from polefuse.simulation.real.server_usage import UsageMeter
from polefuse.simulation.real.site_changes import apply_site_changes
from polefuse.simulation.real.watchdog import Watchdog
from polefuse.simulation.recording.expectations import record_expectations
from polefuse.simulation.scenario import Scenario, SetBudget, SiteEvent
from polefuse.simulation.sector_context import build_contexts
from polefuse.simulation.simulated_site import build_simulated_sectors
from polefuse.simulation.site_history import plan_site_history
from polefuse.simulation.world.grid import list_pole_ids

_READY_TIMEOUT_S = 120
_READY_POLL_INTERVAL_S = 0.25


def run_load(
    scenario: Scenario,
    bundle: ModelBundle,
    site_directory: SiteDirectory,
    sectors: range,
    start_s: int | None,
    output_directory: Path,
    progress: ProgressDisplay,
) -> None:
    """Play sectors of scenario with the warm-up at Unix time start_s, and write their records.

    The machine that plays sector 0 also changes the budgets, and records the nodes' usage.
    """
    site = site_directory.load_site()
    raise_descriptor_limit()
    api = NodeApi(site_directory)
    pole_keys = site_directory.load_pole_keys(list_pole_ids(scenario))
    worlds = create_worlds(scenario, sectors)
    progress.show_stage("Waiting for the nodes")
    own_sectors = [sector for sector in site.radio_sectors if sector.id in sectors]
    _bootstrap_new_sectors(site_directory, site, sectors)
    for sector in own_sectors:
        _wait_for_replica(api, sector.shard_id, site.get_replica_urls(sector))
    clock_offsets_ns = _measure_group_clocks(api, site, own_sectors)
    largest_ms = max(clock_offsets_ns.values(), key=abs) / MILLISECOND_NS
    progress.print_message(f"Following the nodes' clocks, up to {largest_ms:+.0f} ms from this one")
    earliest_s = compute_earliest_start_s(scenario, own_sectors)
    if start_s is not None and start_s < earliest_s:
        raise InputError(
            f"--start-time {start_s}: this machine needs {earliest_s - start_s} s more"
        )
    warm_up_frame = (start_s or earliest_s) * FRAMES_PER_SECOND
    history = plan_site_history(scenario, site)
    contexts = [
        dataclasses.replace(
            context, clock_offset_ns=clock_offsets_ns[context.sector.id], is_remote=True
        )
        for context in build_contexts(scenario, history, bundle, pole_keys, warm_up_frame)
        if context.sector.id in sectors
    ]
    with (
        contextlib.closing(Watchdog()) as watchdog,
        contextlib.closing(LoadGenerator(output_directory, api, FaultBoard(), watchdog)) as load,
    ):
        load.start_sectors(contexts, worlds)
        if history.changes and 0 in sectors:
            load.start_process("admin", partial(apply_site_changes, contexts[0], site_directory))
        node_urls = {node.id: node.get_api_url() for node in site.nodes if 0 in sectors}
        monitor = RunMonitor(contexts[0], load, partial(_sample_usage, api, node_urls), progress)
        while monitor.advance_run():
            pass
    with contextlib.closing(RecordWriter(output_directory, f"launcher-{sectors[0]}")) as records:
        monitor.usage.record_usage(records, scenario.site.intersections)
        for context in contexts:
            record_expectations(records, context, {})


def check_scenario(scenario: Scenario, site: Site) -> None:
    """Raise InputError unless run_load can play scenario against site."""
    node_faults = dict(list_node_faults(scenario))
    for index, event in enumerate(scenario.events):
        changes_site = isinstance(event, SiteEvent) and not isinstance(event, SetBudget)
        if index in node_faults or changes_site:
            raise InputError(f"events[{index}]: simulate cannot apply {event.kind} to remote nodes")
    expected_sectors = build_simulated_sectors(scenario)
    if [(sector.intersections, sector.budget_bytes) for sector in site.radio_sectors] != [
        (sector.intersections, sector.budget_bytes) for sector in expected_sectors
    ]:
        raise InputError("site: the site directory was created with other [site] keys")
    if scenario.model.bundle != site.bundle:
        raise InputError(f"model.bundle = {scenario.model.bundle!r}: the site uses {site.bundle!r}")


def _bootstrap_new_sectors(directory: SiteDirectory, site: Site, sectors: range) -> None:
    if new := [
        item
        for item in site.sectors
        if item.id in sectors and directory.get_bootstrap_path(item.id).exists()
    ]:
        try:
            HistoryOperator(directory, site, new, _READY_TIMEOUT_S).bootstrap_sectors()
        except ClusterError as error:
            raise InvalidRunError(str(error)) from None


def _wait_for_replica(api: NodeApi, sector: int, urls: list[str]) -> None:
    def is_ready(url: str) -> bool:
        hosted = status.sectors if (status := api.fetch_status(url)) else []
        return any(item.id == sector and item.replication.is_ready for item in hosted)

    deadline_s = time.monotonic() + _READY_TIMEOUT_S
    while not any(map(is_ready, urls)):
        if time.monotonic() > deadline_s:
            raise InvalidRunError(f"none of {', '.join(urls)} is ready after {_READY_TIMEOUT_S} s")
        time.sleep(_READY_POLL_INTERVAL_S)


def _measure_group_clocks(api: NodeApi, site: Site, sectors: list[Sector]) -> dict[int, int]:
    """Return by sector the median clock of its replicas minus this machine's, in nanoseconds."""
    groups = {sector.id: sector.node_ids for sector in sectors}
    urls = {node: site.get_node(node).get_api_url() for nodes in groups.values() for node in nodes}
    with ThreadPoolExecutor(len(urls)) as executor:
        measured = zip(urls, executor.map(api.measure_clock_offset_ns, urls.values()), strict=True)
        offsets_ns = {node: offset_ns for node, offset_ns in measured if offset_ns is not None}
    return {
        sector: statistics.median_low(
            [offsets_ns[node] for node in offsets_ns.keys() & nodes] or [0]
        )
        for sector, nodes in groups.items()
    }


def _sample_usage(api: NodeApi, urls: dict[int, str], meter: UsageMeter) -> None:
    with ThreadPoolExecutor() as executor:
        for node, status in zip(urls, executor.map(api.fetch_status, urls.values()), strict=True):
            if status:
                meter.add_sample(node, status.cpu_seconds, status.peak_memory_bytes)
