"""The health of a whole site, combined from its nodes' statuses."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from datetime import UTC, datetime, timedelta
from http import HTTPStatus
from statistics import median
from typing import Final
from urllib.parse import urlsplit

import msgspec

from polefuse.admin.cluster_client import ClusterClient, Failure
from polefuse.admin.cluster_view import describe_uncertain_frames
from polefuse.admin.disk_forecast import describe_disk_problem
from polefuse.admin.survival import (
    LossForecast,
    find_members,
    forecast_losses,
    has_quorum,
    predict_node_load,
    select_voters,
)
from polefuse.config.site import Node
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.topology import NodeTopology, SectorTopology, Topology, build_topology
from polefuse.constants import MILLISECOND_NS
from polefuse.node_api.status import MAX_CLOCK_OFFSET_MS, NodeStatus
from polefuse.replication.clock.timing import MAX_ROUND_TRIP_NS
from polefuse.replication.interface import PeerStatus
from polefuse.sector.status import SectorStatus

_EXPIRY_WARNING_PERIOD: Final = timedelta(days=180)
_MAX_NAMED_LOSS_COUNT: Final = 10
_TOKEN_WARNING_PERIOD: Final = timedelta(days=14)


class NodeSummary(msgspec.Struct):
    """The figures are None for a node that did not answer."""

    name: str
    host: str
    state: str
    primary_count: int | None = None
    replica_count: int | None = None
    lag_frames: int | None = None
    clock_offset_ms: float | None = None
    disk_use_percent: int | None = None
    version: str | None = None
    zone: str | None = None
    busiest_worker_percent: int | None = None


class SectorSummary(msgspec.Struct):
    """The figures are None for a sector without a primary."""

    name: str
    ready_replica_count: int
    primary: str | None = None
    budget_use_percent: float | None = None
    silent_pole_count: int | None = None
    abstaining_count: int | None = None


class SiteSummary(msgspec.Struct):
    nodes: list[NodeSummary]
    sectors: list[SectorSummary]
    problems: list[str]
    losses: list[LossForecast] = msgspec.field(default_factory=list)
    # By pole ID, the measured values that miss the sensor requirements.
    weak_sensors: dict[int, str] = msgspec.field(default_factory=dict)
    notes: list[str] = msgspec.field(default_factory=list)  # maintenance in progress
    # They have never agreed with another pole, so only their survey vouches for their objects.
    unverified_poles: list[int] = msgspec.field(default_factory=list)


def _add_node(
    summary: SiteSummary, node: Node, status: NodeStatus | Failure, retention_days: float
) -> None:
    if isinstance(status, Failure):
        summary.nodes.append(
            NodeSummary(node.name, node.host, "unreachable", zone=node.zone or None)
        )
        summary.problems.append(f"node {node.name} is unreachable: {status.message}")
        return
    replicas = [sector.replication for sector in status.sectors]
    offset_ns = max((replica.clock_offset_ns for replica in replicas), key=abs, default=0)
    offset_ms = round(offset_ns / MILLISECOND_NS, 1) or 0.0  # never -0.0
    summary.nodes.append(
        NodeSummary(
            node.name,
            node.host,
            "ready" if status.is_ready else "not ready",
            primary_count=sum(sector.state.is_owner for sector in status.sectors),
            replica_count=len(replicas),
            lag_frames=max((replica.missing_frame_count for replica in replicas), default=0),
            clock_offset_ms=offset_ms,
            disk_use_percent=status.disk.used_percent,
            version=status.version,
            zone=node.zone or None,
            busiest_worker_percent=round(100 * predict_node_load(status, set())),
        )
    )
    reasons = {replica.disk_error or replica.unready_reason or "" for replica in replicas} - {""}
    reasons.update(problem for worker in status.workers for problem in worker.problems)
    if not status.configuration_checksum:
        reasons.add("its site file was edited by hand, so it waits for the configuration in use")
    if status.credentials.error:
        reasons.add(f"{status.credentials.error}; run `polefuse keys renew-certificates`")
    if status.credentials.expires_at < datetime.now(UTC) + _EXPIRY_WARNING_PERIOD:
        reasons.add(
            f"its certificate or authority is valid until {status.credentials.expires_at:%F}"
        )
    if not (status.is_ready or reasons):
        reasons.add("a worker is starting")
    if abs(offset_ms) > MAX_CLOCK_OFFSET_MS:
        reasons.add(f"the clock is off by {offset_ms:+g} ms")
    if disk_problem := describe_disk_problem(status, retention_days):
        reasons.add(disk_problem)
    summary.problems += [f"node {node.name}: {reason}" for reason in sorted(reasons)]
    if peer_ids := {item for worker in status.workers for item in worker.stream_only_nodes}:
        summary.problems.append(
            f"node {node.name} exchanges no UDP with the nodes with IDs {sorted(peer_ids)}, so a "
            "lost packet can make a result late; open the ports in docs/install/site.md"
        )


def check_clock_spread(summary: SiteSummary) -> None:
    """Report clocks on opposite sides of the median, neither of which is reported by itself."""
    offsets = [(node.clock_offset_ms or 0.0, node.name) for node in summary.nodes]
    (lowest_ms, slow_name), (highest_ms, fast_name) = min(offsets), max(offsets)
    if max(-lowest_ms, highest_ms) <= MAX_CLOCK_OFFSET_MS < highest_ms - lowest_ms:
        summary.problems.append(
            f"the clocks of {slow_name} and {fast_name} are {highest_ms - lowest_ms:g} ms apart"
        )


def describe_slow_links(
    names: Mapping[int, str], peers: Iterable[tuple[int, PeerStatus]]
) -> Iterator[str]:
    """Name each pair of nodes that is too far apart. peers pairs a node ID with a peer of it."""
    round_trips_ns = defaultdict(list)
    for node, peer in peers:
        if peer.round_trip_ns is not None and peer.node in names:
            pair = " and ".join(sorted((names[node], names[peer.node])))
            round_trips_ns[pair].append(peer.round_trip_ns)
    for pair, samples_ns in sorted(round_trips_ns.items()):
        if (round_trip_ns := median(samples_ns)) > MAX_ROUND_TRIP_NS:
            yield (
                f"the round trip between {pair} is {round_trip_ns / MILLISECOND_NS:.0f} ms; above "
                f"{MAX_ROUND_TRIP_NS // MILLISECOND_NS} ms, a failure of a node makes results late"
            )


def describe_cut_links(
    names: Mapping[int, str], peers: Iterable[tuple[int, PeerStatus]]
) -> Iterator[str]:
    """Name each pair of running replicas' nodes of which one does not receive from the other."""
    cut = {(names[node], names[peer.node]) for node, peer in peers if not peer.is_reachable}
    for receiver, sender in sorted(cut):
        yield (
            f"node {receiver} receives nothing from node {sender}, although both run; check the "
            "network and the firewalls between them"
        )


def _describe_configuration_problems(
    statuses: Mapping[Node, NodeStatus | Failure],
) -> Iterator[str]:
    versions = {
        node.name: (status.site_revision, status.access_revision, status.configuration_checksum)
        for node, status in statuses.items()
        if isinstance(status, NodeStatus) and status.configuration_checksum
    }
    counts = Counter(versions.values())
    expected = max(counts, key=lambda version: (version[:2], counts[version]), default=(0, 0, ""))
    for name, version in versions.items():
        if version != expected:
            yield (
                f"node {name} uses another configuration: site revision {version[0]} and access "
                f"revision {version[1]} with checksum {version[2]}, not {expected[2]}"
            )


def _describe_site_problems(
    nodes: Sequence[NodeStatus], losses: Sequence[LossForecast]
) -> Iterator[str]:
    if fatal := [loss.lost for loss in losses if not loss.survives]:
        if len(fatal) > _MAX_NAMED_LOSS_COUNT + 1:
            fatal[_MAX_NAMED_LOSS_COUNT:] = [f"{len(fatal) - _MAX_NAMED_LOSS_COUNT} more"]
        yield f"the site would not survive the loss of {' or '.join(fatal)}"
    counts = Counter(node.model_hash for node in nodes)
    for node in nodes:
        if node.model_hash != (expected := counts.most_common(1)[0][0]):
            yield f"node {node.name} has bundle {node.model_hash} installed, not {expected}"


def _describe_maintenance(nodes: Sequence[NodeStatus]) -> Iterator[str]:
    states = [item.state for node in nodes for item in node.sectors if item.state.is_owner]
    for subject, poles in (
        ("key", [pole for state in states for pole in state.previous_key_poles]),
        ("bundle", [pole for state in states for pole in state.lagging_bundle_poles]),
    ):
        if poles:
            yield f"{len(poles):,} pole(s) use the previous {subject}, such as {sorted(poles)[:10]}"
    for node in nodes:
        if count := sum(item.replication.corrupt_record_count for item in node.sectors):
            yield (
                f"node {node.name} has found {count:,} corrupt record(s) since its start, and "
                "copies them from its peers; replace its disk if that number keeps growing"
            )


def _describe_credentials(nodes: Sequence[NodeStatus]) -> Iterator[str]:
    if not nodes:
        return
    newest = max(nodes, key=lambda node: node.site_revision + node.access_revision).configuration
    if node_ids := list(newest.removed_key_holder_ids):
        yield (
            f"the removed nodes with IDs {node_ids} may hold a valid root key, from which all pole "
            "keys derive; run `polefuse keys rotate-root`, and then `retire-pole-keys`"
        )
    now_s, period_s = time.time(), _TOKEN_WARNING_PERIOD.total_seconds()
    if count := sum(0 < time_s - now_s < period_s for time_s in newest.token_expiry_times_s):
        yield (
            f"{count} token(s) expire within {_TOKEN_WARNING_PERIOD.days} days; see `polefuse keys "
            "list`"
        )


def _describe_sector_problems(
    sector: SectorTopology, state: SectorStatus, is_own_pole: Callable[[int], bool]
) -> Iterator[str]:
    pole_names = {
        pole.id: f"{pole.name} at {item.name}"
        for item in sector.intersections
        for pole in item.poles
    }
    for descriptions in state.list_pole_faults().values():
        for pole, description in descriptions.items():
            if is_own_pole(pole):
                yield f"pole {pole} ({pole_names.get(pole, 'being changed')}) {description}"


def _add_owner_state(
    summary: SiteSummary,
    sector: SectorTopology,
    shard: Sequence[SectorTopology],
    state: SectorStatus,
) -> None:
    """Report the part of state that belongs to sector. The first of shard gets the unknown IDs."""
    row = summary.sectors[-1]
    sector_ids = {item.id: member.id for member in shard for item in member.intersections}
    pole_sector_ids = {
        pole.id: member.id
        for member in shard
        for item in member.intersections
        for pole in item.poles
    }

    def is_own_pole(pole: int) -> bool:
        return pole_sector_ids.get(pole, sector.shard_id) == sector.id

    for uplink in state.uplinks:
        if uplink.sector == sector.id:
            row.budget_use_percent = round(100 * uplink.granted_bytes / uplink.budget_bytes, 1)
    row.silent_pole_count = sum(map(is_own_pole, state.silent_poles))
    summary.weak_sensors |= state.weak_sensors
    summary.unverified_poles += filter(is_own_pole, state.unverified_poles)
    summary.problems += _describe_sector_problems(sector, state, is_own_pole)
    abstains = [
        f"intersection {item.id} abstains: {item.abstain_reason}"
        for item in state.intersections
        if item.abstain_reason and sector_ids.get(item.id, sector.shard_id) == sector.id
    ]
    row.abstaining_count = len(abstains)
    summary.problems += abstains


def _add_sector(
    summary: SiteSummary,
    sector: SectorTopology,
    shard: Sequence[SectorTopology],
    replicas: Sequence[tuple[Node, SectorStatus]],
) -> None:
    voters = select_voters({node.id: state.replica for node, state in replicas})
    ready_replicas = [(node, state) for node, state in replicas if node.id in voters]
    row = SectorSummary(sector.name, len(ready_replicas))
    summary.sectors.append(row)
    if problem := describe_uncertain_frames(sector.name, (item.replica for _, item in replicas)):
        summary.problems.append(problem)
    members = find_members(state.replica for _, state in replicas)
    for node_id in set(members) - {node.id for node, _ in replicas}:
        if all(item.node != node_id for item in sector.replicas):
            summary.problems.append(
                f"sector {sector.name} cannot complete a move without its former replica on the "
                f"node with ID {node_id}; start that node or, if the nodes were started from "
                "copies that predate the move, run `polefuse site restore`"
            )
    if not has_quorum(voters):
        summary.problems.append(f"sector {sector.name} is unavailable: it has no quorum")
    elif owner := next((item for item in ready_replicas if item[1].is_owner), None):
        node, state = owner
        row.primary = node.name
        _add_owner_state(summary, sector, shard, state)


def _build_node(node: NodeTopology) -> Node:
    address = urlsplit(node.urls[0])
    assert address.hostname and address.port
    return Node(
        node.id, node.name, address.hostname, address.port, len(node.urls), node.drained, node.zone
    )


def _fetch_newest_topology(
    client: ClusterClient, statuses: Mapping[Node, NodeStatus | Failure]
) -> Topology | None:
    revisions = {
        node: status.site_revision
        for node, status in statuses.items()
        if isinstance(status, NodeStatus) and status.configuration_checksum
    }
    answers = map(client.fetch_topology, sorted(revisions, key=lambda node: -revisions[node]))
    return next((answer for answer in answers if isinstance(answer, Topology)), None)


def fetch_site_summary(directory: SiteDirectory) -> SiteSummary:
    """Return one row per node and sector, and everything that needs an operator.

    The rows are those of the running site, because the site file in directory may be an old copy.
    """
    header, client = directory.load_header(), ClusterClient(directory, "subscriber")
    statuses = client.fetch_statuses(header.nodes, header.revision)
    topology = _fetch_newest_topology(client, statuses) or build_topology(directory.load_site())
    nodes = [_build_node(node) for node in topology.nodes]
    statuses |= client.fetch_statuses([node for node in nodes if node not in statuses])
    summary = _summarize_site(topology, {node: statuses[node] for node in nodes})
    # A subscriber's copy of the directory has no access list.
    access_revision = directory.load_access().revision if directory.access_path.exists() else 1
    running = [status for status in statuses.values() if isinstance(status, NodeStatus)]
    if header.generation and any(_is_credential_failure(item) for item in statuses.values()):
        summary.notes.append(
            "a node that refuses the token or has an unknown certificate may have missed the "
            "restore; see 'A node that was off' in docs/operate/backups.md"
        )
    for name, local_revision, revisions in (
        ("site.toml", header.revision, [status.site_revision for status in running]),
        ("access.json", access_revision, [status.access_revision for status in running]),
    ):
        if revisions and max(revisions) < local_revision:
            summary.problems.insert(
                0,
                f"the nodes are behind the site directory: they use revision {max(revisions)} of "
                f"{name}, not {local_revision}; if they were started from earlier copies of their "
                "disks, run `polefuse site restore`",
            )
    return summary


def _is_credential_failure(status: NodeStatus | Failure) -> bool:
    return isinstance(status, Failure) and (
        status.status == HTTPStatus.UNAUTHORIZED or "CERTIFICATE_VERIFY_FAILED" in status.message
    )


def _list_running_peers(
    groups: Iterable[Sequence[tuple[Node, SectorStatus]]],
) -> Iterator[tuple[int, PeerStatus]]:
    """Pair each member's node ID with each other member of its sector that has answered."""
    for replicas in groups:
        members = find_members(state.replica for _, state in replicas)
        running = {node.id: state.replica for node, state in replicas if node.id in members}
        for node, replica in running.items():
            yield from ((node, peer) for peer in replica.peers if peer.node in running)


def _summarize_site(
    topology: Topology, statuses: Mapping[Node, NodeStatus | Failure]
) -> SiteSummary:
    summary = SiteSummary([], [], [])
    replicas_by_sector = defaultdict(list)
    for node, status in statuses.items():
        _add_node(summary, node, status, topology.retention_days)
        for hosted in [] if isinstance(status, Failure) else status.sectors:
            replicas_by_sector[hosted.id].append((node, hosted.state))
    check_clock_spread(summary)
    peers = [
        (node.id, peer)
        for replicas in replicas_by_sector.values()
        for node, state in replicas
        for peer in state.replica.peers
    ]
    names = {node.id: node.name for node in statuses}
    summary.problems += describe_slow_links(names, peers)
    summary.problems += describe_cut_links(names, _list_running_peers(replicas_by_sector.values()))
    summary.problems += _describe_configuration_problems(statuses)
    shards = defaultdict(list)
    for sector in topology.sectors:
        shards[sector.shard_id].append(sector)
    for sector in topology.sectors:
        _add_sector(summary, sector, shards[sector.shard_id], replicas_by_sector[sector.shard_id])
    running = [status for status in statuses.values() if isinstance(status, NodeStatus)]
    summary.losses += forecast_losses(topology, running)
    summary.problems[:0] = _describe_site_problems(running, summary.losses)
    summary.notes += [*_describe_maintenance(running), *_describe_credentials(running)]
    return summary
