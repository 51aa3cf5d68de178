"""The checks of a site that the types of its fields cannot express."""

from collections import Counter
from collections.abc import Hashable, Iterable, Sequence

import msgspec
from msgspec import UNSET

from polefuse.config.site import (
    HELLO_WIRE_BYTES,
    MAX_APPROACH_VERTEX_COUNT,
    MAX_POLES_PER_SECTOR,
    MAX_PORT,
    Node,
    Sector,
    Site,
    merge_sectors,
    parse_ip_address,
)
from polefuse.constants import REPLICA_COUNT
from polefuse.errors import InputError


def validate_site(site: Site) -> None:
    """Raise InputError if site has an out-of-range value, a duplicate or a dangling reference."""
    try:
        # Constructors do not check the Meta constraints; decoding does.
        msgspec.msgpack.decode(msgspec.msgpack.encode(site), type=Site)
    except (msgspec.ValidationError, OverflowError) as error:
        raise InputError(str(error)) from None
    _require_unique("node id", [*(node.id for node in site.nodes), *site.removed_node_ids])
    _require_unique("node name", (node.name for node in site.nodes))
    _require_unique("sector id", (sector.id for sector in site.radio_sectors))
    _require_unique(
        "intersection id", (key for sector in site.sectors for key in sector.used_intersection_ids)
    )
    _require_unique("pole id", (key for sector in site.sectors for key in sector.used_pole_ids))
    _require_unique("map_hashes: sector", (sector for sector, _ in site.map_hashes))
    if unknown_ids := dict(site.map_hashes).keys() - {sector.id for sector in site.sectors}:
        raise InputError(f"map_hashes names unknown sector {min(unknown_ids)}")
    for node in site.nodes:
        _validate_host(node)
    validate_zones(site.nodes)
    nodes = {node.id: node for node in site.nodes}
    for sector in site.sectors:
        if destroyed := {item.node for item in sector.replicas} & set(site.destroyed_node_ids):
            raise InputError(f"sector {sector.id}: replicas names destroyed node {min(destroyed)}")
        _validate_replicas(sector, nodes)
        _validate_shard(sector)
    if not any(sector.intersections for sector in site.sectors):
        raise InputError("the site must keep an intersection")
    _validate_ports(site, nodes)


def _require_unique(description: str, values: Iterable[Hashable]) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise InputError(f"{description} {value!r} is used {count} times")


def validate_zones(nodes: Sequence[Node]) -> None:
    """Raise InputError if only some of the nodes in service have a zone."""
    unzoned = [node for node in nodes if not (node.zone or node.drained)]
    if unzoned and any(node.zone for node in nodes):
        raise InputError(f"node {unzoned[0].name} has no zone; give every node a zone, or none")


def _validate_host(node: Node) -> None:
    address = parse_ip_address(node.host)
    if address.is_unspecified if address else ":" in node.host:
        raise InputError(
            f"node {node.name}: host = {node.host!r} must be the name or IP address at which "
            "others reach it, without a port"
        )


def validate_new_host(node: Node) -> None:
    """Raise InputError if no resolver accepts node's host. A stored site may hold such a host."""
    validate_host(node.host, f"node {node.name}: host")


def validate_host(host: str, key: str) -> None:
    """Raise InputError if no resolver accepts host, which is the value of key."""
    try:
        last_label = host.encode("idna").rstrip(b".").rpartition(b".")[2]
    except UnicodeError:
        last_label = b""
    if not parse_ip_address(host) and (not last_label or last_label.isdigit()):
        raise InputError(
            f"{key} = {host!r} is neither an IP address nor a name with 1 to 63 characters between "
            "its dots"
        )


def _validate_shard(sector: Sector) -> None:
    radio_sectors = sector.radio_sectors
    if sector.shard is not UNSET or merge_sectors(radio_sectors) != (sector,):
        raise InputError(f"sector {sector.id}: joined_sectors does not match its intersections")
    if (pole_count := len(sector.poles)) > MAX_POLES_PER_SECTOR:
        kind = "shard" if sector.joined_sectors else "sector"
        raise InputError(
            f"{kind} {sector.id} has {pole_count} poles; the limit is {MAX_POLES_PER_SECTOR}"
        )
    for radio_sector in radio_sectors:
        _validate_poles(radio_sector)


def _validate_poles(sector: Sector) -> None:
    if not (sector.used_intersection_ids and sector.used_pole_ids):
        raise InputError(f"sector {sector.id} has no intersections")
    for item in sector.intersections:
        if item.approaches_m and sum(map(len, item.approaches_m)) > MAX_APPROACH_VERTEX_COUNT:
            raise InputError(
                f"intersection {item.id}: approaches_m has over {MAX_APPROACH_VERTEX_COUNT} points"
            )
    hello_count = max(Counter(pole % sector.hello_period for pole in sector.used_pole_ids).values())
    if sector.budget_bytes < hello_count * HELLO_WIRE_BYTES:
        raise InputError(
            f"sector {sector.id}: budget_mbit_s = {sector.budget_mbit_s} gives "
            f"{sector.budget_bytes} bytes per frame, but hellos alone need "
            f"{hello_count * HELLO_WIRE_BYTES}"
        )


def _validate_replicas(sector: Sector, nodes: dict[int, Node]) -> None:
    node_ids = [replica.node for replica in sector.replicas]
    if len(node_ids) != REPLICA_COUNT or len(set(node_ids)) != REPLICA_COUNT:
        raise InputError(
            f"sector {sector.id}: replicas must name {REPLICA_COUNT} distinct nodes, got {node_ids}"
        )
    hosts = sector.replicas + sector.retiring
    _require_unique(f"sector {sector.id}: node", (replica.node for replica in hosts))
    for replica in hosts:
        if replica.node not in nodes:
            raise InputError(f"sector {sector.id}: replicas names unknown node {replica.node}")
        if replica.worker >= nodes[replica.node].workers:
            raise InputError(
                f"sector {sector.id}: replicas names worker {replica.worker} of node "
                f"{replica.node}, which has workers = {nodes[replica.node].workers}"
            )


def _validate_ports(site: Site, nodes: dict[int, Node]) -> None:
    endpoints = [
        ("TCP", node, port)
        for node in site.nodes
        for worker in range(node.workers)
        for port in (node.get_api_port(worker), node.get_peer_port(worker))
    ] + [
        ("UDP", nodes[replica.node], nodes[replica.node].get_pole_port(sector.id))
        for sector in site.sectors
        for replica in sector.replicas
    ]
    for protocol, node, port in endpoints:
        if port > MAX_PORT:
            raise InputError(
                f"node {node.name}: port = {node.port} needs {protocol} port {port}, "
                f"above {MAX_PORT}"
            )
    _require_unique(
        "address", (f"{protocol} {node.host}:{port}" for protocol, node, port in endpoints)
    )
