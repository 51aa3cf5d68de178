"""The schema of a scenario file. The bounds on each field are its documented limits."""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from polefuse.config.shards import MAX_SECTORS_PER_SHARD
from polefuse.config.site import DEFAULT_RANGE_M, RangeM, Routing
from polefuse.constants import FRAME_PERIOD_NS, FRAMES_PER_SECOND, REPLICA_COUNT, SECOND_NS

POLES_PER_INTERSECTION = 4
WARM_UP_FRAMES = 30
WARM_UP_NS = WARM_UP_FRAMES * FRAME_PERIOD_NS
MAX_DURATION_S = 86_400
MAX_NODE_COUNT = 256
MAX_EXTRA_FALSE_CANDIDATES = 100

Fraction = Annotated[float, Meta(ge=0, le=1)]
Index = Annotated[int, Meta(ge=0)]
DelayMilliseconds = Annotated[float, Meta(ge=0, le=10_000)]
# For zones 0-1, 0-2 and 1-2. msgspec crashes on a union of a bounded float and a fixed-size tuple.
ZonePairDelays = Annotated[tuple[DelayMilliseconds, ...], Meta(min_length=3, max_length=3)]
BitRate = Annotated[float, Meta(ge=0.01, le=1_000)]
BurstLength = Annotated[float, Meta(ge=1, le=1_000)]
ObjectCount = Annotated[float, Meta(ge=0, le=90)]
DiskState = Literal["intact", "power_loss", "stale", "empty", "corrupted"]
TokenOrder = Literal["stable", "sorted", "shuffled"]
# A node index, "primary:SECTOR" or "standby:SECTOR".
NodeReference = Index | Annotated[str, Meta(pattern=r"^(primary|standby):[0-9]{1,5}$")]


class _Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A TOML table that rejects unknown keys."""


class SiteSettings(_Table, frozen=True):
    intersections: Annotated[int, Meta(ge=1, le=20_000)] = 200
    intersections_per_sector: Annotated[int, Meta(ge=1, le=100)] = 25
    block_length_m: Annotated[float, Meta(ge=60, le=10_000)] = 100
    pole_offset_m: Annotated[float, Meta(ge=1, le=30)] = 11
    budget_mbit_s: BitRate = 20
    range_m: RangeM = DEFAULT_RANGE_M


class ClusterSettings(_Table, frozen=True):
    nodes: Annotated[int, Meta(ge=REPLICA_COUNT, le=MAX_NODE_COUNT)] = 3
    workers_per_node: Annotated[int, Meta(ge=1, le=64)] = 2
    # None: as many as `polefuse init` would choose.
    sectors_per_shard: Annotated[int, Meta(ge=1, le=MAX_SECTORS_PER_SHARD)] | None = None
    routing: Routing = "pair"
    zones: Literal[1, 3] = 1
    zone_round_trip_ms: DelayMilliseconds | ZonePairDelays = 0  # added between different zones

    def get_zone(self, node: int) -> int:
        return node % self.zones

    def get_round_trip_ms(self, zone: int, other_zone: int) -> float:
        if zone == other_zone:
            return 0
        value = self.zone_round_trip_ms
        return value[zone + other_zone - 1] if isinstance(value, tuple) else value


class ModelSettings(_Table, frozen=True):
    bundle: Annotated[str, Meta(min_length=1)] = "compact"
    encoder: Literal["linear", "nonlinear"] = "linear"


class PlannerSettings(_Table, frozen=True):
    policy: str = "marginal"


class TrafficSettings(_Table, frozen=True):
    mean_objects: ObjectCount = 20
    # Replaces mean_objects by sector, and repeats if there are more sectors than entries.
    sector_mean_objects: Annotated[tuple[ObjectCount, ...], Meta(max_length=1_000)] = ()
    zipf_exponent: Annotated[float, Meta(ge=0, le=5)] = 0.6
    hazards_per_minute: Annotated[float, Meta(ge=0, le=60)] = 2
    condition: Literal["clear", "night", "rain"] = "clear"
    behaviour: Literal["calm", "rough"] = "calm"
    trajectories: str | None = None  # an absolute path after loading


class SensorSettings(_Table, frozen=True):
    """A field that is None takes the profile's value."""

    profile: Literal["standard", "field"] = "standard"
    token_order: TokenOrder | None = None
    noise_scale: Annotated[float, Meta(ge=0, le=20)] | None = None
    extra_false_candidates: Annotated[int, Meta(ge=0, le=MAX_EXTRA_FALSE_CANDIDATES)] | None = None
    latency_ms: tuple[DelayMilliseconds, DelayMilliseconds] | None = None
    frame_rate_hz: Annotated[float, Meta(ge=0.1, le=1_000)] | None = None
    camera_field_deg: Annotated[float, Meta(gt=0, le=360)] | None = None
    merge_modalities: bool | None = None
    advance_radar: bool | None = None
    advance_camera: bool | None = None
    recording: Annotated[str, Meta(min_length=1)] | None = None  # an absolute path after loading


class RadioSettings(_Table, frozen=True):
    capacity_mbit_s: BitRate | None = None  # None: site.budget_mbit_s
    loss: Fraction = 0.10
    burst_length: BurstLength = 3
    delay_ms: DelayMilliseconds = 20
    jitter_ms: DelayMilliseconds = 5
    spike_ms: DelayMilliseconds = 80
    spike_fraction: Fraction = 0.05
    # Measured round trips that replace delay, jitter and spikes; an absolute path after loading.
    delay_trace: str | None = None


class SubscriberSettings(_Table, frozen=True):
    stream: Literal["sse", "binary", "packed"] = "binary"  # the live stream under the real clock
    # "per_sector" is what polefuse.client does: a process has one stream per shard and replica.
    connections: Literal["per_intersection", "per_sector"] = "per_sector"
    replicas: Literal["pair", "all"] = "pair"  # "pair" follows the client's policy


class BaseEvent(_Table, frozen=True, kw_only=True, tag_field="kind"):
    """Starts at_s after the first recorded frame. Without duration_s it never ends."""

    at_s: Annotated[float, Meta(ge=0, le=MAX_DURATION_S)] = 0
    duration_s: Annotated[float, Meta(ge=0, le=MAX_DURATION_S)] | None = None

    @property
    def kind(self) -> str:
        return str(self.__struct_config__.tag)

    @property
    def start_offset_ns(self) -> int:
        """The event's start, measured from the start of warm-up."""
        return WARM_UP_NS + round(self.at_s * SECOND_NS)

    @property
    def end_offset_ns(self) -> int | None:
        """The event's exclusive end, measured from the start of warm-up."""
        if self.duration_s is None:
            return None
        return self.start_offset_ns + round(self.duration_s * SECOND_NS)

    def is_active(self, offset_ns: int) -> bool:
        """Return whether the event is in force offset_ns after the start of warm-up."""
        end_ns = self.end_offset_ns
        return self.start_offset_ns <= offset_ns and (end_ns is None or offset_ns < end_ns)


class BusHerd(BaseEvent, frozen=True, tag="bus_herd"):
    sector: Index = 0


class CutPoles(BaseEvent, frozen=True, tag="cut_poles"):
    fraction: Fraction = 0.25
    pattern: Literal["random", "one_per_intersection", "whole_intersections"] = "random"


class RebootPoles(BaseEvent, frozen=True, tag="reboot_poles"):
    """The poles lose all memory. They are off for duration_s, or restart at once without it."""

    fraction: Fraction = 0.25


class DegradePoles(BaseEvent, frozen=True, tag="degrade_poles"):
    fraction: Fraction = 0.25
    mode: Literal["frozen", "misaligned", "stale", "blind", "noise"] = "frozen"
    angle_deg: Annotated[float, Meta(ge=-360, le=360)] = 5  # misaligned
    offset_m: Annotated[float, Meta(ge=0, le=100)] = 0  # misaligned
    delay_ms: DelayMilliseconds = 300  # stale


class SetRadio(BaseEvent, frozen=True, tag="set_radio"):
    """Overrides the RadioSettings fields that are not None."""

    sector: Index | None = None  # None: all sectors
    capacity_mbit_s: BitRate | None = None
    loss: Fraction | None = None
    burst_length: BurstLength | None = None
    delay_ms: DelayMilliseconds | None = None
    jitter_ms: DelayMilliseconds | None = None
    spike_ms: DelayMilliseconds | None = None
    spike_fraction: Fraction | None = None
    delay_trace: str | None = None


class NodeEvent(BaseEvent, frozen=True):
    """An event that always acts on one node."""

    node: NodeReference = "primary:0"


class KillNode(NodeEvent, frozen=True, tag="kill_node"):
    disk: DiskState = "intact"


class KillZone(BaseEvent, frozen=True, tag="kill_zone"):
    """Loading replaces it with one KillNode for each node of zone."""

    zone: Index = 0
    disk: DiskState = "intact"


class DegradeLinks(BaseEvent, frozen=True, tag="degrade_links"):
    """Delays what node sends to its peers, and loses packets in both directions."""

    node: NodeReference | None = None  # None: every link
    delay_ms: DelayMilliseconds = 0
    loss: Fraction = 0


class PauseNode(NodeEvent, frozen=True, tag="pause_node"):
    pass


class PartitionNode(NodeEvent, frozen=True, tag="partition_node"):
    separated_from: Literal["peers", "poles", "all"] = field(name="from", default="all")
    one_way: bool | Literal["inbound"] = False


class StallDisk(NodeEvent, frozen=True, tag="stall_disk"):
    delay_ms: Annotated[float, Meta(ge=0, le=600_000)] = 500


class FillDisk(NodeEvent, frozen=True, tag="fill_disk"):
    pass


class SkewClock(BaseEvent, frozen=True, tag="skew_clock"):
    """Offsets the wall clock of either node or pole_fraction of the poles."""

    offset_ms: Annotated[float, Meta(ge=-1e12, le=1e12)]
    node: NodeReference | None = None
    pole_fraction: Fraction | None = None


class StallSubscribers(BaseEvent, frozen=True, tag="stall_subscribers"):
    fraction: Fraction = 0.25


class SiteEvent(BaseEvent, frozen=True):
    """A permanent change of the running site's configuration."""


class AddNode(SiteEvent, frozen=True, tag="add_node"):
    """node runs without replicas until this event rebalances the sectors."""

    node: Index


class DrainNode(SiteEvent, frozen=True, tag="drain_node"):
    node: Index


class ReplaceNode(SiteEvent, frozen=True, tag="replace_node"):
    """Moves the replicas of node to the node by, which runs without replicas until then."""

    node: Index
    by: Index
    destroyed: bool = False  # node is killed, and its disk never returns


class AddIntersections(SiteEvent, frozen=True, tag="add_intersections"):
    """The site lacks its last count intersections until this event."""

    count: Annotated[int, Meta(ge=1)]


class SetBudget(SiteEvent, frozen=True, tag="set_budget"):
    budget_mbit_s: BitRate
    sector: Index | None = None  # None: all sectors


class SetBundle(SiteEvent, frozen=True, tag="set_bundle"):
    """Rolls bundle out to the nodes, and to one pole after another within 5 s."""

    bundle: str
    sector: Index | None = None  # None: all sectors


Event = (
    BusHerd
    | CutPoles
    | RebootPoles
    | DegradePoles
    | SetRadio
    | KillNode
    | KillZone
    | DegradeLinks
    | PauseNode
    | PartitionNode
    | StallDisk
    | FillDisk
    | SkewClock
    | StallSubscribers
    | AddNode
    | DrainNode
    | ReplaceNode
    | AddIntersections
    | SetBudget
    | SetBundle
)


class Scenario(_Table, frozen=True):
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 1
    duration_s: Annotated[float, Meta(ge=0.1, le=MAX_DURATION_S)] = 60
    # Under the real clock. "batched" takes a fifth of the CPU time, but its sectors share their
    # traffic, so use it for capacity tests only. See journal/batched-load-generator.md.
    generator: Literal["full", "batched"] = "full"
    site: SiteSettings = SiteSettings()
    cluster: ClusterSettings = ClusterSettings()
    model: ModelSettings = ModelSettings()
    planner: PlannerSettings = PlannerSettings()
    traffic: TrafficSettings = TrafficSettings()
    sensors: SensorSettings = SensorSettings()
    radio: RadioSettings = RadioSettings()
    subscribers: SubscriberSettings = SubscriberSettings()
    events: Annotated[tuple[Event, ...], Meta(max_length=10_000)] = ()

    @property
    def sector_count(self) -> int:
        return -(-self.site.intersections // self.site.intersections_per_sector)

    @property
    def recorded_frame_count(self) -> int:
        return round(self.duration_s * FRAMES_PER_SECOND)

    def has_event(self, kind: type[BaseEvent]) -> bool:
        return any(isinstance(event, kind) for event in self.events)

    def get_mean_objects(self, sector: int) -> float:
        counts = self.traffic.sector_mean_objects or (self.traffic.mean_objects,)
        return counts[sector % len(counts)]

    def get_intersection_ids(self, sector: int) -> range:
        size = self.site.intersections_per_sector
        return range(sector * size, min((sector + 1) * size, self.site.intersections))
