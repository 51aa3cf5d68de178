"""A node's status in the Prometheus text format."""

import itertools
import math
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Final

from prometheus_client import generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from polefuse.constants import SECOND_NS
from polefuse.node_api.status import LATENCY_BOUNDS_S, HostedSectorStatus, NodeStatus, WorkerStatus
from polefuse.sector.status import UplinkStatus

METRICS_CONTENT_TYPE: Final = "text/plain; version=0.0.4; charset=utf-8"
_PREFIX: Final = "polefuse_"

# Name, help text and value. A name that ends in _total is a counter; the others are gauges.
_NODE_METRICS: Final[list[tuple[str, str, Callable[[NodeStatus], float]]]] = [
    ("node_ready", "Whether all of the node's replicas are ready.", lambda node: node.is_ready),
    ("node_uptime_seconds", "Time since the node started.", lambda node: node.uptime_seconds),
    ("site_revision", "Revision of the site file in use.", lambda node: node.site_revision),
    ("access_revision", "Revision of the access list in use.", lambda node: node.access_revision),
    (
        "configuration_checksum",
        "Equal on all nodes that use the same site file and access list.",
        lambda node: int(node.configuration_checksum or "0", 16),
    ),
    (
        "certificate_expiry_timestamp_seconds",
        "When the node's certificate or its authority expires.",
        lambda node: node.credentials.expires_at.timestamp(),
    ),
    ("disk_capacity_bytes", "Size of the data disk.", lambda node: node.disk.capacity_bytes),
    ("disk_free_bytes", "Space that history may still take.", lambda node: node.disk.free_bytes),
    ("worker_restarts_total", "Workers that exited.", lambda node: node.worker_restart_count),
]
_WORKER_METRICS: Final[list[tuple[str, str, Callable[[WorkerStatus], float]]]] = [
    ("worker_cpu_seconds_total", "User and system time.", lambda worker: worker.usage.cpu_seconds),
    (
        "worker_peak_memory_bytes",
        "Peak resident memory.",
        lambda worker: worker.usage.peak_memory_bytes,
    ),
    ("peer_sent_bytes_total", "Payload sent to peers.", lambda worker: worker.peer_sent_bytes),
    (
        "peer_dropped_messages_total",
        "Messages dropped on a closed or congested peer link.",
        lambda worker: worker.peer_dropped_message_count,
    ),
    (
        "peer_losses_total",
        "Peers' blocks that lost packets.",
        lambda worker: worker.peer_loss_count,
    ),
    (
        "peer_stream_only_nodes",
        "Connected peers that answer no UDP datagram.",
        lambda worker: len(worker.stream_only_nodes),
    ),
]
_SECTOR_METRICS: Final[list[tuple[str, str, Callable[[HostedSectorStatus], float]]]] = [
    ("replica_ready", "Whether the replica votes.", lambda sector: sector.replication.is_ready),
    ("replica_primary", "Whether the replica is primary.", lambda sector: sector.state.is_owner),
    (
        "replica_reachable_peers",
        "Other replicas that sent a message in the last second.",
        lambda sector: sum(peer.is_reachable for peer in sector.replication.peers),
    ),
    (
        "replica_round_trip_seconds",
        "The longest round trip to a reachable peer, without time in queues.",
        lambda sector: (
            max([0, *(peer.round_trip_ns or 0 for peer in sector.replication.peers)]) / 1e9
        ),
    ),
    (
        "replication_lag_frames",
        "Retained past frames that the replica lacks.",
        lambda sector: sector.replication.missing_frame_count,
    ),
    (
        "uncertain_frames",
        "Past frames that only replaced data directories may hold.",
        lambda sector: sector.replication.uncertain_frame_count,
    ),
    (
        "clock_offset_seconds",
        "The node's wall clock minus the replica group's clock.",
        lambda sector: sector.replication.clock_offset_ns / SECOND_NS,
    ),
    (
        "disk_failing",
        "Whether the disk is full, failing or stalled.",
        lambda sector: sector.replication.disk_error is not None,
    ),
    ("takeovers_total", "Frames taken over.", lambda sector: sector.replication.takeover_count),
    (
        "corrupt_records_total",
        "Stored records that failed their checksum.",
        lambda sector: sector.replication.corrupt_record_count,
    ),
    (
        "results_total",
        "Published outcomes, abstains included.",
        lambda sector: sector.state.result_count,
    ),
    (
        "abstains_total",
        "Published abstains.",
        lambda sector: sector.state.abstain_count,
    ),
    (
        "economy_frames_total",
        "Frames planned with fewer uploads to save CPU time.",
        lambda sector: sector.state.counters.economy_frame_count,
    ),
    (
        "overload_frames_total",
        "Frames proposed while some were too late to fuse.",
        lambda sector: sector.state.counters.overload_frame_count,
    ),
    ("fused_tokens_total", "Tokens fused.", lambda sector: sector.state.counters.fused_token_count),
    (
        "refused_births_total",
        "Unexplained tokens that found every slot of their intersection in use.",
        lambda sector: sector.state.refused_birth_count,
    ),
    (
        "received_datagrams_total",
        "Datagrams received, dropped ones included.",
        lambda sector: sector.state.counters.datagram_count,
    ),
    (
        "failed_datagrams_total",
        "Downlink datagrams that the network stack refused.",
        lambda sector: sector.serving.failed_datagram_count,
    ),
    ("subscribers", "Open live streams.", lambda sector: sector.serving.subscriber_count),
    (
        "skipped_events_total",
        "Events not sent to slow subscribers.",
        lambda sector: sector.serving.skipped_event_count,
    ),
    ("sector_busy_seconds_total", "Event loop time.", lambda sector: sector.serving.busy_seconds),
]
_UPLINK_METRICS: Final[list[tuple[str, str, Callable[[UplinkStatus], float]]]] = [
    ("frame_budget_bytes", "Uplink budget per frame.", lambda uplink: uplink.budget_bytes),
    (
        "uplink_granted_bytes_total",
        "Wire bytes granted.",
        lambda uplink: uplink.counters.granted_bytes,
    ),
    (
        "uplink_arrived_bytes_total",
        "Wire bytes that arrived before their frame closed.",
        lambda uplink: uplink.counters.arrived_bytes,
    ),
    (
        "uplink_late_bytes_total",
        "Wire bytes that arrived after their frame closed.",
        lambda uplink: uplink.counters.late_bytes,
    ),
]


class _SingleFamily(Collector):
    def __init__(self, family: Metric) -> None:
        self._family = family

    def collect(self) -> list[Metric]:
        return [self._family]


def format_metrics(node: NodeStatus) -> Iterator[bytes]:
    """Yield the text of one metric family at a time, so that the caller can pause in between."""
    for family in _build_families(node):
        yield generate_latest(_SingleFamily(family))


def _build_family(
    name: str, help_text: str, labels: list[str], rows: Iterable[tuple[list[object], float]]
) -> Metric:
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = kind(_PREFIX + name, help_text, labels=labels)
    for label_values, value in rows:
        family.add_metric(list(map(str, label_values)), value)
    return family


def _build_families(node: NodeStatus) -> Iterator[Metric]:
    for name, text, read_node in _NODE_METRICS:
        yield _build_family(name, text, [], [([], read_node(node))])
    yield _build_family("build_info", "The software version.", ["version"], [([node.version], 1)])
    yield _build_family("model_info", "The site file's bundle.", ["hash"], [([node.model_hash], 1)])
    yield _build_family(
        "last_backup_timestamp_seconds",
        "When the last complete backup began; 0 without one, and absent without replicas.",
        [],
        [([], node.last_backup_s)] if node.sectors else [],
    )
    expiry_times_s = [
        item for item in node.configuration.token_expiry_times_s if item > time.time()
    ]
    yield _build_family(
        "token_expiry_timestamp_seconds",
        "When the next token expires; infinite if none will.",
        [],
        [([], min(expiry_times_s, default=math.inf))],
    )
    for name, text, read_worker in _WORKER_METRICS:
        yield _build_family(
            name, text, ["worker"], [([item.index], read_worker(item)) for item in node.workers]
        )
    for name, text, read_sector in _SECTOR_METRICS:
        yield _build_family(
            name, text, ["sector"], [([item.id], read_sector(item)) for item in node.sectors]
        )
    uplinks = [uplink for sector in node.sectors for uplink in sector.state.uplinks]
    for name, text, read_uplink in _UPLINK_METRICS:
        yield _build_family(
            name, text, ["sector"], [([item.sector], read_uplink(item)) for item in uplinks]
        )
    yield _build_family(
        "dropped_datagrams_total",
        "Uplink datagrams dropped.",
        ["sector", "reason"],
        (
            ([sector.id, reason.name.lower()], count)
            for sector in node.sectors
            for reason, count in sector.state.counters.drop_counts.items()
        ),
    )
    yield _build_family(
        "faulty_poles",
        "Poles that the primary finds faulty.",
        ["sector", "fault"],
        (
            ([sector.id, fault], len(poles) * sector.state.is_owner)
            for sector in node.sectors
            for fault, poles in sector.state.list_pole_faults().items()
        ),
    )
    yield _build_latency_histogram(node.sectors)


def _build_latency_histogram(sectors: list[HostedSectorStatus]) -> Metric:
    histogram = HistogramMetricFamily(
        _PREFIX + "publish_latency_seconds", "Time from capture to publication.", labels=["sector"]
    )
    bounds = [*map(str, LATENCY_BOUNDS_S), "+Inf"]
    for sector in sectors:
        buckets = list(
            zip(bounds, itertools.accumulate(sector.serving.latency_counts), strict=True)
        )
        histogram.add_metric([str(sector.id)], buckets, sector.serving.latency_sum_seconds)
    return histogram
