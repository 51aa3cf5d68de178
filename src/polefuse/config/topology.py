"""The view of a site that the HTTP API gives to subscribers."""

import msgspec
from msgspec.structs import replace

from polefuse.config.site import Intersection, Site


class NodeTopology(msgspec.Struct, frozen=True):
    """A server, with the API base URL of each of its workers."""

    id: int
    name: str
    drained: bool
    urls: list[str]
    zone: str = ""


class ReplicaUrl(msgspec.Struct, frozen=True):
    """The API base URL at which a node serves a sector."""

    node: int
    url: str


class SectorRoute(msgspec.Struct, frozen=True):
    """Where a sector's results are served. replicas are in priority order."""

    sector: int
    phase_ms: int
    replicas: list[ReplicaUrl]
    is_removed: bool = False  # the intersection has only saved results
    shard: int | None = None  # set if the sector has joined another one's replicas
    # A replica that lacks CPU time, and should serve no live stream while another one does. Only
    # the replicas state it.
    slow_node: int | None = None

    @property
    def shard_id(self) -> int:
        return self.sector if self.shard is None else self.shard

    @property
    def slow_url(self) -> str | None:
        return next((item.url for item in self.replicas if item.node == self.slow_node), None)


class Centre(msgspec.Struct, frozen=True):
    """The origin of an intersection's coordinates."""

    latitude: float
    longitude: float


class CentrePeriod(msgspec.Struct, frozen=True):
    """A sector's centres by intersection ID, at least from first_frame to before stop_frame."""

    first_frame: int
    stop_frame: int
    centres: dict[int, Centre]


class LayoutPeriod(msgspec.Struct, frozen=True):
    """An intersection with its poles, at least from first_frame to before stop_frame."""

    first_frame: int
    stop_frame: int
    intersection: Intersection | None  # None if it did not exist, or is no longer known


class SiteTime(msgspec.Struct, frozen=True):
    """The Unix time by the clock with which a sector's replicas number their frames."""

    time_ms: float


class SectorTopology(msgspec.Struct, frozen=True):
    """A sector with its intersections and poles. replicas are in priority order."""

    id: int
    name: str
    budget_mbit_s: float
    phase_ms: int
    replicas: list[ReplicaUrl]
    intersections: tuple[Intersection, ...]
    shard: int | None = None  # set if the sector has joined another one's replicas

    @property
    def shard_id(self) -> int:
        return self.id if self.shard is None else self.shard


class Topology(msgspec.Struct, frozen=True):
    """The nodes and sectors of a site."""

    name: str
    revision: int
    first_frame: int
    retention_days: float
    nodes: list[NodeTopology]
    sectors: list[SectorTopology]


def _omit_private_fields(intersection: Intersection) -> Intersection:
    """Released clients reject the fields that this resets, which are encoded only if set."""
    poles = tuple(replace(pole, key_salt="", latency_ms=0) for pole in intersection.poles)
    return replace(intersection, poles=poles, range_m=None, approaches_m=())


def build_topology(site: Site) -> Topology:
    """Return the subscribers' view of site."""
    nodes = {
        node.id: NodeTopology(
            node.id,
            node.name,
            node.drained,
            [node.get_api_url(w) for w in range(node.workers)],
            node.zone,
        )
        for node in site.nodes
    }
    sectors = [
        SectorTopology(
            sector.id,
            sector.name,
            sector.budget_mbit_s,
            sector.phase_ms,
            [ReplicaUrl(item.node, nodes[item.node].urls[item.worker]) for item in sector.replicas],
            tuple(map(_omit_private_fields, sector.intersections)),
            None if sector.shard_id == sector.id else sector.shard_id,
        )
        for sector in site.radio_sectors
    ]
    return Topology(
        site.name, site.revision, site.first_frame, site.retention_days, [*nodes.values()], sectors
    )
