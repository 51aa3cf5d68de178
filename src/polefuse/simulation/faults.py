"""The timeline of a scenario's node faults, shared by the real and the virtual runtime."""

from collections import deque
from collections.abc import Iterable
from typing import Literal, NamedTuple, Protocol

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.simulation.scenario import (
    DegradeLinks,
    DiskState,
    FillDisk,
    KillNode,
    NodeEvent,
    PartitionNode,
    PauseNode,
    Scenario,
    SkewClock,
    StallDisk,
)

# A stale disk is a copy taken this long before the kill.
STALE_DISK_AGE_NS = 2 * SECOND_NS

PARTS_PER_MILLION = 1_000_000

NodeFaultEvent = NodeEvent | SkewClock | DegradeLinks


class NodeFaults(NamedTuple):
    """The combined effect of all events in force on one node."""

    is_killed: bool = False
    is_paused: bool = False
    clock_offset_ns: int = 0
    disk_delay_ns: int = 0
    is_disk_full: bool = False
    drops_to_peers: bool = False
    drops_from_peers: bool = False
    drops_to_poles: bool = False
    drops_from_poles: bool = False
    drops_to_subscribers: bool = False
    link_delay_ns: int = 0
    link_loss_ppm: int = 0

    @property
    def is_isolated(self) -> bool:
        """Whether the node cannot learn its replica groups' decisions."""
        return self.is_killed or self.is_paused or self.drops_from_peers


class FaultTarget(Protocol):
    """A cluster that faults can be injected into."""

    def rank_replicas(self, sector: int) -> list[int]:
        """Return the nodes of sector: its current primary, then the others in priority order."""

    def set_faults(self, node: int, faults: NodeFaults) -> None:
        """Put node into the state faults, killing, pausing or starting it as required."""

    def snapshot_disks(self, event_index: int) -> None:
        """Copy every node's disk for the stale restart of the event at event_index."""

    def alter_disk(self, node: int, disk: DiskState, event_index: int) -> None:
        """Put the disk of node, which is killed, into the state disk."""


class _Step(NamedTuple):
    offset_ns: int
    event_index: int
    action: Literal["snapshot", "start", "end"]
    event: NodeFaultEvent


def list_node_faults(scenario: Scenario) -> list[tuple[int, NodeFaultEvent]]:
    """Return the events that act on a node, each with its index in scenario.events."""
    return [
        (index, event)
        for index, event in enumerate(scenario.events)
        if isinstance(event, NodeFaultEvent) and event.node is not None
    ]


def combine_faults(events: Iterable[NodeFaultEvent]) -> NodeFaults:
    """Return the effect of overlapping events on one node. Offsets and delays add up."""
    faults = NodeFaults()
    for event in events:
        match event:
            case KillNode():
                faults = faults._replace(is_killed=True)
            case PauseNode():
                faults = faults._replace(is_paused=True)
            case FillDisk():
                faults = faults._replace(is_disk_full=True)
            case StallDisk():
                delay_ns = faults.disk_delay_ns + round(event.delay_ms * MILLISECOND_NS)
                faults = faults._replace(disk_delay_ns=delay_ns)
            case SkewClock():
                offset_ns = faults.clock_offset_ns + round(event.offset_ms * MILLISECOND_NS)
                faults = faults._replace(clock_offset_ns=offset_ns)
            case DegradeLinks():
                delay_ns = faults.link_delay_ns + round(event.delay_ms * MILLISECOND_NS)
                loss_ppm = faults.link_loss_ppm
                loss_ppm += round(event.loss * (PARTS_PER_MILLION - loss_ppm))
                faults = faults._replace(link_delay_ns=delay_ns, link_loss_ppm=loss_ppm)
            case PartitionNode():
                faults = _add_partition(faults, event)
    return faults


def _add_partition(faults: NodeFaults, event: PartitionNode) -> NodeFaults:
    affects_peers = event.separated_from != "poles"
    affects_poles = event.separated_from != "peers"
    drops_sent, drops_received = event.one_way != "inbound", event.one_way is not True
    return faults._replace(
        drops_to_peers=faults.drops_to_peers or (affects_peers and drops_sent),
        drops_from_peers=faults.drops_from_peers or (affects_peers and drops_received),
        drops_to_poles=faults.drops_to_poles or (affects_poles and drops_sent),
        drops_from_poles=faults.drops_from_poles or (affects_poles and drops_received),
        drops_to_subscribers=faults.drops_to_subscribers
        or (event.separated_from == "all" and drops_sent),
    )


class FaultSchedule:
    """Applies the start and the end of each node event to a FaultTarget, in time order."""

    def __init__(self, scenario: Scenario, target: FaultTarget) -> None:
        self._target = target
        self._steps = deque(sorted(_list_steps(scenario), key=lambda step: step.offset_ns))
        self._active_events: dict[int, NodeFaultEvent] = {}
        self.resolved_nodes: dict[int, int] = {}  # by event index

    def list_offsets_ns(self) -> list[int]:
        """Return when to call apply_next_step, measured from the start of warm-up."""
        return [step.offset_ns for step in self._steps]

    def apply_next_step(self) -> None:
        _, event_index, action, event = self._steps.popleft()
        if action == "snapshot":
            self._target.snapshot_disks(event_index)
            return
        if action == "start":
            assert event.node is not None
            self.resolved_nodes[event_index] = self._resolve_node(event.node)
            self._active_events[event_index] = event
        else:
            del self._active_events[event_index]
        node = self.resolved_nodes[event_index]
        if action == "end" and isinstance(event, KillNode):
            self._target.alter_disk(node, event.disk, event_index)
        self._target.set_faults(node, self._get_faults(node))

    def _get_faults(self, node: int) -> NodeFaults:
        active = self._active_events.items()
        return combine_faults(
            event for index, event in active if self.resolved_nodes[index] == node
        )

    def _resolve_node(self, reference: int | str) -> int:
        if isinstance(reference, int):
            return reference
        role, _, sector = reference.partition(":")
        primary, *standbys = self._target.rank_replicas(int(sector))
        if role == "primary":
            return primary
        return min(standbys, key=lambda node: self._get_faults(node).is_killed)


def _list_steps(scenario: Scenario) -> list[_Step]:
    steps = []
    for index, event in list_node_faults(scenario):
        if isinstance(event, KillNode) and event.disk == "stale":
            steps.append(_Step(event.start_offset_ns - STALE_DISK_AGE_NS, index, "snapshot", event))
        steps.append(_Step(event.start_offset_ns, index, "start", event))
        if event.end_offset_ns is not None:
            steps.append(_Step(event.end_offset_ns, index, "end", event))
    return steps
