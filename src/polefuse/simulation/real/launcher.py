"""Plays a scenario on a local cluster in real time."""

import contextlib
import json
from collections.abc import Callable, Iterator
from pathlib import Path

from polefuse.codec.bundle import ModelBundle
from polefuse.config.files import SECRET_MODE, replace_file
from polefuse.config.site import Site
from polefuse.config.site_directory import write_site_directory
from polefuse.constants import FRAMES_PER_SECOND, SECOND_NS
from polefuse.evaluation.records import RecordWriter
from polefuse.server.runtime.supervisor import raise_descriptor_limit
from polefuse.simulation.faults import FaultSchedule
from polefuse.simulation.links import list_link_events
from polefuse.simulation.output_directory import CLUSTER_FILE_NAME
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.real.archiver import run_archiver, run_study_server
from polefuse.simulation.real.cluster_directory import ClusterDirectory
from polefuse.simulation.real.load_generator import (
    LoadGenerator,
    compute_earliest_start_s,
    create_worlds,
)
from polefuse.simulation.real.local_cluster import LocalCluster
from polefuse.simulation.real.node_api import NodeApi
from polefuse.simulation.real.ports import LOOPBACK_HOST, reserve_ports
from polefuse.simulation.real.run_monitor import RunMonitor
from polefuse.simulation.real.site_changes import apply_site_changes
from polefuse.simulation.real.watchdog import Watchdog
from polefuse.simulation.recording.expectations import record_expectations
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.sector_context import build_contexts
from polefuse.simulation.simulated_site import build_simulated_site, count_node_ports
from polefuse.simulation.site_history import SiteHistory
from polefuse.simulation.world.grid import list_pole_ids

# cluster.json appears this far into the warm-up, when the results have converged.
_SERVING_OFFSET_NS = 2 * SECOND_NS


def run_real(
    scenario: Scenario,
    bundle: ModelBundle,
    output_directory: Path,
    progress: ProgressDisplay,
    announce_site: Callable[[Site, str], None] | None = None,
    *,
    has_archive: bool = False,
) -> None:
    """Play scenario and write its records. Every process has ended when this returns or raises.

    With announce_site, nothing is recorded and the cluster runs until an exception. It is called
    with the site and the API token once results are served.
    """
    raise_descriptor_limit()
    directory = ClusterDirectory(output_directory.absolute())
    with contextlib.ExitStack() as stack:
        progress.show_stage("Starting nodes")
        history = stack.enter_context(_reserve_site(scenario))
        site = history.initial
        site_directory = write_site_directory(directory.site_path, site)
        api = NodeApi(site_directory)
        watchdog = stack.enter_context(contextlib.closing(Watchdog()))
        if has_archive and announce_site:
            stack.enter_context(run_study_server(directory, site, watchdog))
        cluster = LocalCluster(scenario, history.complete, directory, api, watchdog)
        stack.callback(cluster.close)
        cluster.start_nodes()
        worlds = create_worlds(scenario, range(scenario.sector_count))
        pole_keys = site_directory.load_pole_keys(list_pole_ids(scenario))
        cluster.bootstrap_site()

        contexts = build_contexts(
            scenario,
            history,
            bundle,
            pole_keys,
            compute_earliest_start_s(scenario, history.complete.radio_sectors) * FRAMES_PER_SECOND,
            is_recorded=announce_site is None,
        )
        load = LoadGenerator(directory.path, api, cluster.fault_board, watchdog)
        stack.callback(load.close)
        load.start_sectors(contexts, worlds)
        if history.changes:
            load.start_process("admin", lambda: apply_site_changes(contexts[0], site_directory))

        archiver_id = None
        if has_archive:
            archiver_id = stack.enter_context(
                run_archiver(
                    directory, contexts[0].recorded_frames, watchdog, progress.print_message
                )
            )

        token = site_directory.load_token("subscriber")
        schedule = FaultSchedule(scenario, cluster)

        def publish_cluster() -> None:
            _write_cluster_file(directory.path, site, token, cluster.process_ids, archiver_id)
            if announce_site:
                announce_site(site, token)

        def apply_fault_step(offset_ns: int) -> None:
            previous_ids = dict(cluster.process_ids)
            schedule.apply_next_step()
            cluster.update_links(offset_ns)
            is_published = (directory.path / CLUSTER_FILE_NAME).exists()
            if is_published and cluster.process_ids != previous_ids:
                _write_cluster_file(directory.path, site, token, cluster.process_ids, archiver_id)

        monitor = RunMonitor(contexts[0], load, cluster.sample_usage, progress)
        monitor.loop.call_at(contexts[0].start_ns + _SERVING_OFFSET_NS, publish_cluster)
        for offset_ns in schedule.list_offsets_ns():
            monitor.loop.call_at(contexts[0].start_ns + offset_ns, apply_fault_step, offset_ns)
        for event in list_link_events(scenario):
            for offset_ns in {event.start_offset_ns, event.end_offset_ns or event.start_offset_ns}:
                monitor.loop.call_at(
                    contexts[0].start_ns + offset_ns, cluster.update_links, offset_ns
                )
        while monitor.advance_run():
            for description in cluster.collect_exited_nodes():
                progress.print_message(description)
        with contextlib.closing(RecordWriter(directory.path, "launcher")) as records:
            monitor.usage.record_usage(records, scenario.site.intersections)
            for context in contexts:
                record_expectations(records, context, schedule.resolved_nodes)


@contextlib.contextmanager
def _reserve_site(scenario: Scenario) -> Iterator[SiteHistory]:
    stride, node_count = count_node_ports(scenario), scenario.cluster.nodes
    with reserve_ports(node_count * stride) as first_port:
        addresses = [(LOOPBACK_HOST, first_port + node * stride) for node in range(node_count)]
        yield build_simulated_site(scenario, addresses)


def _write_cluster_file(
    path: Path, site: Site, token: str, process_ids: dict[int, int], archiver_id: int | None
) -> None:
    sectors = [
        {
            "index": sector.id,
            "shard": sector.shard_id,
            "intersections": [intersection.id for intersection in sector.intersections],
            "replicas": [
                {"node": replica.node, "url": url}
                for replica, url in zip(sector.replicas, site.get_replica_urls(sector), strict=True)
            ],
        }
        for sector in site.radio_sectors
    ]
    nodes = [{"index": node, "pid": process_ids[node]} for node in sorted(process_ids)]
    content: dict[str, object] = {"api_token": token, "nodes": nodes, "sectors": sectors}
    content |= {"archiver": {"pid": archiver_id}} if archiver_id else {}
    replace_file(path / CLUSTER_FILE_NAME, json.dumps(content), SECRET_MODE)
