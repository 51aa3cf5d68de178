"""The contents of a site file: nodes, sectors, intersections and poles."""

import hashlib
import ipaddress
import textwrap
from collections.abc import Iterable, Iterator
from datetime import datetime
from typing import Annotated, Final, Literal, TypeVar

import msgspec
from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from polefuse.constants import (
    FRAMES_PER_SECOND,
    MAX_POLES_PER_INTERSECTION,
    MILLISECOND_NS,
    SCORED_RADIUS_M,
    compute_budget_bytes,
)
from polefuse.errors import InputError

DEFAULT_PORT: Final = 7400
MAX_PORT: Final = 65535
MAX_ID: Final = 2**24 - 1
_MAX_REVISION: Final = 2**53  # exact in JSON and in a Prometheus gauge
MAX_NAME_LENGTH: Final = 200
MAX_WORKER_COUNT: Final = 256
MAX_POLES_PER_SECTOR: Final = 2048
DEFAULT_RANGE_M: Final = SCORED_RADIUS_M
MAX_RANGE_M: Final = 200
MAX_APPROACH_VERTEX_COUNT: Final = 64  # of an intersection's approaches_m
HELLO_PERIOD_STEP: Final = 5
MAX_HELLO_PERIOD: Final = 50
HELLO_WIRE_BYTES: Final = 65
SECONDS_PER_DAY: Final = 86400
# Stands for the generation of a volume that a restore by version 0.3.0 has left behind.
ABANDONED_BRANCH: Final = "abandoned"

Id = Annotated[int, Meta(ge=0, le=MAX_ID)]
Latitude = Annotated[float, Meta(ge=-89, le=89)]
Longitude = Annotated[float, Meta(ge=-180, le=180)]
Name = Annotated[str, Meta(min_length=1, max_length=MAX_NAME_LENGTH)]
# A node's name is also a directory name.
NodeName = Annotated[str, Meta(pattern=r"^\w[\w.-]*\Z", max_length=64)]
ZoneName = Annotated[str, Meta(pattern=r"^(\w[\w.-]*)?\Z", max_length=64)]
Host = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.:-]+\Z", max_length=253)]
Port = Annotated[int, Meta(ge=1, le=MAX_PORT)]
BudgetMbitS = Annotated[float, Meta(gt=0, le=10_000)]
PhaseMs = Annotated[int, Meta(ge=0, lt=100)]
HelloPeriod = Annotated[int, Meta(gt=0, le=MAX_HELLO_PERIOD, multiple_of=HELLO_PERIOD_STEP)]
BundleHash = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]
MapHash = BundleHash
Generation = Annotated[str, Meta(pattern=r"^([0-9a-f]{16})?\Z")]
Routing = Literal["pair", "spread", "owner"]
RangeM = Annotated[float, Meta(ge=DEFAULT_RANGE_M, le=MAX_RANGE_M)]
_Coordinate = Annotated[int, Meta(ge=-1000, le=1000)]
Ring = Annotated[tuple[tuple[_Coordinate, _Coordinate], ...], Meta(min_length=3)]


def parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return None if host is a name."""
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def is_loopback_host(host: str) -> bool:
    """Return whether traffic to host stays on this machine."""
    address = parse_ip_address(host)
    return address.is_loopback if address else host == "localhost"


class Record(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Base of the immutable configuration structs; change one with msgspec.structs.replace."""


def describe_generation(generation: str) -> str:
    """Return how messages name generation."""
    if generation == ABANDONED_BRANCH:
        return "an abandoned branch"
    return f"generation {generation}" if generation else "the initial generation"


def format_url(scheme: str, host: str, port: int) -> str:
    """Return the base URL of host, which may be an IPv6 address."""
    return f"{scheme}://[{host}]:{port}" if ":" in host else f"{scheme}://{host}:{port}"


class Node(Record, frozen=True):
    """One server. It listens on 2 * workers TCP ports from port, and on UDP port + sector ID."""

    id: Annotated[int, Meta(ge=0, lt=2**16)]
    name: NodeName
    host: Host
    port: Port = DEFAULT_PORT
    workers: Annotated[int, Meta(ge=1, le=MAX_WORKER_COUNT)] = 2
    drained: bool = False
    # The nodes of one zone, such as a building, can fail together. All nodes have one, or none.
    zone: ZoneName = ""

    @property
    def failure_domain(self) -> str | int:
        """A value that the nodes of one zone share. Without zones, nodes fail one at a time."""
        return self.zone or self.id

    @property
    def is_loopback(self) -> bool:
        return is_loopback_host(self.host)

    def get_api_port(self, worker: int) -> int:
        """Return the TCP port of worker's HTTP API."""
        return self.port + worker

    def get_peer_port(self, worker: int) -> int:
        """Return the TCP port on which worker accepts other nodes."""
        return self.port + self.workers + worker

    def get_peer_datagram_port(self, worker: int) -> int:
        """Return the UDP port on which worker receives frame traffic; 0 if there is none."""
        return max(self.port - 1 - worker, 0)

    def get_pole_port(self, sector: int) -> int:
        """Return the UDP port to which the poles of sector send."""
        return self.port + sector

    def get_api_url(self, worker: int = 0) -> str:
        """Return the base URL of worker's HTTP API."""
        scheme = "http" if self.is_loopback else "https"
        return format_url(scheme, self.host, self.get_api_port(worker))


class ZoneLink(Record, frozen=True):
    """The network between two zones."""

    zones: tuple[ZoneName, ZoneName]
    round_trip_ms: Annotated[float, Meta(ge=0, le=1000)]


class Replica(Record, frozen=True, order=True):
    """The worker process that holds one replica of a sector."""

    node: Id
    worker: Id


# The largest latency that fusion compensates. After more, road users may have braked or turned.
MAX_POLE_LATENCY_MS: Final = 500


class Pole(Record, frozen=True, omit_defaults=True):
    """A sensor pole. heading_deg is the compass bearing of its x axis, clockwise from north."""

    id: Id
    name: Name
    latitude: Latitude
    longitude: Longitude
    heading_deg: Annotated[float, Meta(ge=0, le=360)]
    # An input of the key of a pole that was added to a running site; see assign_key_salts.
    key_salt: str = ""
    # How much older its views are than it reports. `site adopt-corrections` sets it.
    latency_ms: Annotated[int, Meta(ge=0, le=MAX_POLE_LATENCY_MS)] = 0


class Intersection(Record, frozen=True, omit_defaults=True):
    """An intersection; its latitude and longitude are the origin of its results' coordinates."""

    id: Id
    name: Name
    latitude: Latitude
    longitude: Longitude
    poles: Annotated[tuple[Pole, ...], Meta(min_length=1, max_length=MAX_POLES_PER_INTERSECTION)]
    range_m: RangeM | None = None  # None: that of the site
    # The outlines of the map's approaches, if the range exceeds DEFAULT_RANGE_M. Each change
    # derives them, so that a replica needs no map file; see polefuse.admin.approaches.
    approaches_m: tuple[Ring, ...] = ()


class JoinedSector(Record, frozen=True):
    """A radio sector of a shard other than the first, which gives the shard its ID and name."""

    id: Id
    name: Name
    budget_mbit_s: BudgetMbitS
    used_intersection_ids: tuple[Id, ...]  # ascending, the removed ones included
    removed_pole_ids: tuple[Id, ...]


class Sector(Record, frozen=True):
    """A shard, or one of its radio sectors. replicas are in priority order.

    A radio sector is the intersections that share one uplink. A shard is the unit of replication:
    one or more radio sectors with one register, pipeline and outcome. Its intersections and removed
    IDs are those of all of them, in order, but its budget is only that of the first.
    """

    id: Id
    name: Name
    intersections: tuple[Intersection, ...] = ()  # empty once all have been removed
    budget_mbit_s: BudgetMbitS = 20.0
    # Traffic per intersection relative to the site's average; placement balances by it.
    load_factor: Annotated[float, Meta(gt=0, le=1000)] = 1.0
    phase_ms: PhaseMs = 0
    # Frames between a pole's hellos. A rebooted pole knows it from its file, so it never changes.
    hello_period: HelloPeriod = HELLO_PERIOD_STEP
    replicas: tuple[Replica, ...] = ()
    # Former replicas, which keep running until their successors hold the whole history.
    retiring: tuple[Replica, ...] = ()
    # The model in use, then those that poles may still use. If empty, the site's bundle applies.
    bundle_hashes: tuple[BundleHash, ...] = ()
    # Saved results refer to these IDs, so they are never reused.
    removed_intersection_ids: tuple[Id, ...] = ()
    removed_pole_ids: tuple[Id, ...] = ()
    # Version 0.1.0 wrote this key. Its value is discarded.
    founders: tuple[int, ...] = ()
    # UNSET is not encoded, so a shard of one keeps the checksums of version 0.3.0.
    joined_sectors: tuple[JoinedSector, ...] | UnsetType = UNSET
    shard: Id | UnsetType = UNSET  # set in a radio sector that has joined the shard with that ID

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "founders", ())

    @property
    def shard_id(self) -> int:
        return self.id if self.shard is UNSET else self.shard

    @property
    def radio_sectors(self) -> tuple["Sector", ...]:
        """One Sector per uplink, with the replicas, phase and model of this shard."""
        if not (joined := self.joined_sectors):
            return (self,)
        indices = {key: i for i, item in enumerate(joined, 1) for key in item.used_intersection_ids}
        joined_pole_ids = {key for item in joined for key in item.removed_pole_ids}
        pole_ids = tuple(key for key in self.removed_pole_ids if key not in joined_pole_ids)
        first = JoinedSector(self.id, self.name, self.budget_mbit_s, (), pole_ids)
        return tuple(
            replace(
                self,
                id=item.id,
                name=item.name,
                budget_mbit_s=item.budget_mbit_s,
                intersections=tuple(x for x in self.intersections if indices.get(x.id, 0) == index),
                removed_intersection_ids=tuple(
                    key for key in self.removed_intersection_ids if indices.get(key, 0) == index
                ),
                removed_pole_ids=item.removed_pole_ids,
                joined_sectors=UNSET,
                shard=self.id if index else UNSET,
            )
            for index, item in enumerate((first, *joined))
        )

    @property
    def node_ids(self) -> tuple[int, ...]:
        """The nodes of replicas, in ascending order."""
        return tuple(sorted(replica.node for replica in self.replicas))

    @property
    def budget_bytes(self) -> int:
        return compute_budget_bytes(self.budget_mbit_s)

    @property
    def total_budget_bytes(self) -> int:
        """The sum of budget_bytes over radio_sectors."""
        budgets_mbit_s = (item.budget_mbit_s for item in self.joined_sectors or ())
        return self.budget_bytes + sum(map(compute_budget_bytes, budgets_mbit_s))

    @property
    def phase_ns(self) -> int:
        return self.phase_ms * MILLISECOND_NS

    @property
    def poles(self) -> list[Pole]:
        return [pole for intersection in self.intersections for pole in intersection.poles]

    @property
    def used_intersection_ids(self) -> list[int]:
        return [*(item.id for item in self.intersections), *self.removed_intersection_ids]

    @property
    def used_pole_ids(self) -> list[int]:
        return [*(pole.id for pole in self.poles), *self.removed_pole_ids]


def count_radio_sectors(shards: Iterable[Sector]) -> int:
    """Return the number that messages give for the sectors of shards."""
    return sum(1 + len(shard.joined_sectors or ()) for shard in shards)


def merge_sectors(radio_sectors: Iterable[Sector]) -> tuple[Sector, ...]:
    """Invert Sector.radio_sectors. Each shard has the shared settings of its first radio sector."""
    shards: list[Sector] = []
    indices: dict[int, int] = {}  # by shard ID
    for sector in radio_sectors:
        if sector.shard_id == sector.id:
            indices[sector.id] = len(shards)
            shards.append(replace(sector, shard=UNSET))
            continue
        if (index := indices.get(sector.shard_id)) is None:
            raise InputError(
                f"sector {sector.id}: shard = {sector.shard} must be the ID of an earlier sector "
                "that has no shard key"
            )
        shard, used_ids = shards[index], tuple(sorted(sector.used_intersection_ids))
        joined = JoinedSector(
            sector.id, sector.name, sector.budget_mbit_s, used_ids, sector.removed_pole_ids
        )
        shards[index] = replace(
            shard,
            intersections=shard.intersections + sector.intersections,
            removed_intersection_ids=(
                shard.removed_intersection_ids + sector.removed_intersection_ids
            ),
            removed_pole_ids=shard.removed_pole_ids + sector.removed_pole_ids,
            joined_sectors=(*(shard.joined_sectors or ()), joined),
        )
    return tuple(shards)


class Site(Record, frozen=True):
    """A whole deployment, whose sectors are shards. Nodes use the higher decided revision."""

    name: Name
    created_at: Annotated[datetime, Meta(tz=True)]
    retention_days: Annotated[float, Meta(gt=0, le=36500)]
    nodes: tuple[Node, ...]
    sectors: Annotated[tuple[Sector, ...], Meta(min_length=1)]
    bundle: str = "compact"
    policy: str = "marginal"
    routing: Routing = "pair"
    zone_links: tuple[ZoneLink, ...] = ()
    # Never reused, because a removed node's certificate stays valid for its ID.
    removed_node_ids: tuple[int, ...] = ()
    # The removed nodes whose disks are declared lost for good; epochs do not wait for their votes.
    destroyed_node_ids: tuple[int, ...] = ()
    revision: Annotated[int, Meta(ge=1, le=_MAX_REVISION)] = 1
    # The checksums of all revisions, ending with this one; see polefuse.config.revisions.
    lineage: tuple[str, ...] = ()
    id: str = ""  # random; empty in a site that version 0.1.0 created
    format_version: Literal[1] = 1
    # Random, and replaced by each restore. It is empty until the first one.
    generation: Generation = ""
    # Pairs of a sector ID and the hash of that sector's map; see polefuse.maps.documents.
    map_hashes: tuple[tuple[Id, MapHash], ...] = ()
    # How far from a centre vehicles and cyclists are published. None: DEFAULT_RANGE_M.
    range_m: RangeM | None = None
    # Set if the latest revisions changed only nodes and replicas: the revision before those.
    settings_revision: Annotated[int, Meta(ge=1, le=_MAX_REVISION)] | UnsetType = UNSET

    @property
    def first_frame(self) -> int:
        """The frame at which the site began."""
        return int(self.created_at.timestamp()) * FRAMES_PER_SECOND

    @property
    def retention_frames(self) -> int:
        return round(self.retention_days * SECONDS_PER_DAY * FRAMES_PER_SECOND)

    @property
    def trusted_nodes(self) -> list[Node]:
        """The nodes without the destroyed ones, which stay listed until their replicas retire."""
        return [node for node in self.nodes if node.id not in self.destroyed_node_ids]

    @property
    def radio_sectors(self) -> list[Sector]:
        return [item for sector in self.sectors for item in sector.radio_sectors]

    @property
    def key_salts(self) -> dict[int, str]:
        """The key_salt of each pole, by pole ID."""
        return {pole.id: pole.key_salt for sector in self.sectors for pole in sector.poles}

    def compute_identity(self) -> int:
        """Return the 64-bit number by which stored files name this site."""
        return int.from_bytes(hashlib.sha256(f"{self.first_frame} {self.id}".encode()).digest()[:8])

    def get_node(self, name_or_id: str | int) -> Node:
        """Return the node with that name or, if there is none, with that ID or "id:N"."""
        for node in self.nodes:
            if name_or_id in (node.name, node.id, f"id:{node.id}"):
                return node
        for node in self.nodes:
            if name_or_id == str(node.id):
                return node
        names = ", ".join(node.name for node in self.nodes)
        raise InputError(f"unknown node {name_or_id!r}; the site has {names}")

    def get_sector(self, name_or_id: str | int) -> Sector:
        """Return the shard of get_radio_sector(name_or_id)."""
        shard_id = self.get_radio_sector(name_or_id).shard_id
        return next(sector for sector in self.sectors if sector.id == shard_id)

    def get_radio_sector(self, name_or_id: str | int) -> Sector:
        """Return the one sector with that name or, if there is none, with that ID or "id:N"."""
        sectors = self.radio_sectors
        matches = [sector for sector in sectors if sector.name == name_or_id] or [
            item for item in sectors if str(name_or_id) in (str(item.id), f"id:{item.id}")
        ]
        if not matches:
            names = textwrap.shorten(", ".join(sector.name for sector in sectors), 200)
            raise InputError(f"unknown sector {name_or_id!r}; the site has {names}")
        return find_by_name_or_id("sector", matches, str(name_or_id))

    def get_pole(self, name_or_id: str) -> Pole:
        """Return the one pole that has that name or that ID; "id:N" matches the ID only."""
        poles = (pole for sector in self.sectors for pole in sector.poles)
        return find_by_name_or_id("pole", poles, name_or_id)

    def get_intersection(self, name_or_id: str) -> Intersection:
        """Return the one intersection that has that name or that ID, as get_pole does."""
        return find_by_name_or_id("intersection", self.iterate_intersections(), name_or_id)

    def get_range_m(self, intersection: Intersection) -> float:
        """Return the range that applies to intersection."""
        return intersection.range_m or self.range_m or DEFAULT_RANGE_M

    def resolve_ranges(self, sector: Sector) -> Sector:
        """Return sector with the site's range_m in the intersections that have none."""
        if self.range_m is None:
            return sector
        replace = msgspec.structs.replace
        items = (replace(item, range_m=self.get_range_m(item)) for item in sector.intersections)
        return replace(sector, intersections=tuple(items))

    def get_replica_urls(self, sector: Sector) -> list[str]:
        """Return the API base URLs of sector's replicas, in priority order."""
        return [self.get_node(item.node).get_api_url(item.worker) for item in sector.replicas]

    def iterate_intersections(self) -> Iterator[Intersection]:
        """Yield the intersections of all sectors."""
        for sector in self.sectors:
            yield from sector.intersections


_Named = TypeVar("_Named", Pole, Intersection, Sector)


def find_by_name_or_id(kind: str, items: Iterable[_Named], name_or_id: str) -> _Named:
    """Return the one of items that has that name or that ID; "id:N" matches the ID only."""
    matches = [item for item in items if name_or_id in (item.name, str(item.id), f"id:{item.id}")]
    if not matches:
        raise InputError(f"unknown {kind} {name_or_id!r}")
    if len(matches) > 1:
        raise InputError(
            f"{name_or_id!r} matches {len(matches)} {kind}s; give an ID from the site file, "
            f"such as id:{matches[0].id}"
        )
    return matches[0]
