"""One sector's replicas and poles in virtual time, on a lossless network that tests can alter."""

import functools
import heapq
import itertools
from collections import Counter, defaultdict
from datetime import UTC, datetime
from typing import NamedTuple

import msgspec
import numpy as np

from polefuse.codec.bundle import load_bundle
from polefuse.config.pole_file import PoleFile
from polefuse.config.site import HELLO_WIRE_BYTES, Node
from polefuse.config.site_builder import build_sectors, build_site
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, SECOND_NS
from polefuse.pole.agent import PoleAgent
from polefuse.pole.encoder import EncodedFrame
from polefuse.replication.interface import Instant, Permit
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.results.packing import unpack_outcome
from polefuse.sector.replica import SectorReplica
from polefuse.sector.settings import build_sector_settings
from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.simulation.pole_addresses import pack_uplink, unpack_downlink
from polefuse.simulation.recording.inspector import WireInspector
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.storage.executor import Storage
from polefuse.storage.values import Owner

START_NS = 1_800_000_000 * SECOND_NS
RADIO_DELAY_NS = 20 * MILLISECOND_NS
PEER_DELAY_NS = MILLISECOND_NS // 2
DISK_DELAY_NS = 2 * MILLISECOND_NS

get_bundle = functools.cache(load_bundle)


class Transmission(NamedTuple):
    sent_ns: int
    pole: int
    node: int
    datagram: bytes


class Cluster:
    """A pole's ID is its address. A filter returns a Transmission's delay, or None for loss."""

    def __init__(
        self,
        bundle="compact",
        budget_mbit_s=1.6,
        routing="pair",
        spare_count=0,
        world=None,
        **placement,
    ):
        """The world has spare_count more intersections than the sector, which has 2 by default."""
        self.bundle = get_bundle(bundle)
        self.bundles = {self.bundle.hash: self.bundle}
        site_values = {"intersections": 2 + spare_count}
        self.world = world or SectorWorld(parse_scenario({"site": site_values}), 0)
        [sector] = build_sectors([self.world.layout], budget_mbit_s)
        self.all_intersections = sector.intersections
        used_count = len(sector.intersections) - spare_count
        sector = msgspec.structs.replace(sector, intersections=sector.intersections[:used_count])
        nodes = [Node(index, f"node{index}", "127.0.0.1", 7400 + 100 * index) for index in range(4)]
        created_at = datetime.fromtimestamp(START_NS // SECOND_NS, UTC)
        site = build_site("test", nodes[:3], [sector], retention_days=1, created_at=created_at)
        sectors = (msgspec.structs.replace(site.sectors[0], **placement),)
        self.site = msgspec.structs.replace(
            site, nodes=tuple(nodes), sectors=sectors, routing=routing
        )
        self.settings = build_sector_settings(self.site, self.site.sectors[0])
        self.keys = {pole: bytes([pole + 1]) * 16 for pole in self.world.layout.pole_ids.tolist()}
        self.now_ns = self.boot_ns = START_NS  # boot_ns is that of the nodes' machines
        self.disks, self._read_answers = {}, []
        self.replicas, self.agents, self.pole_skews_ns = {}, {}, {}
        self.uplink, self.downlink, self.outcomes, self.latencies_ns = [], [], {}, {}
        self.filter_uplink = self.filter_downlink = lambda transmission: RADIO_DELAY_NS
        self.filter_view = lambda pole, encoded: encoded  # returns what the encoder outputs
        self.encoder_delay_ns = self.build_delay_ns = 0
        self.timer_lags_ns, self.worker_loads = Counter(), defaultdict(WorkerLoad)
        self.disk_stall_ends_ns = Counter()  # by node
        self.cut_links = set()  # (sending node, receiving node)
        self._events, self._sequence = [], itertools.count(1)
        self._storages, self._timers, self._known_nodes = {}, {}, {}
        for node in self.settings.members:
            self.start_replica(node)
        for pole in self.settings.pole_ids:
            self.boot_pole(pole)
        self.call_later(self.settings.layout.phase_ns + FRAME_PERIOD_NS, self._capture_frame)

    @property
    def frame(self):
        return self.settings.layout.get_frame(self.now_ns)

    @property
    def owner_node(self):
        return next(iter(self.replicas.values())).owner_node

    def read_clocks(self, pole=None):
        boot_ns = self.boot_ns if pole is None else START_NS
        return Instant(self.now_ns - boot_ns, self.now_ns + self.pole_skews_ns.get(pole, 0))

    def call_later(self, delay_ns, function, *arguments):
        event = (self.now_ns + delay_ns, next(self._sequence), function, arguments)
        heapq.heappush(self._events, event)

    def run_frames(self, frame_count):
        """Advance the time, and return the outcomes that were first decided meanwhile."""
        known_count = len(self.outcomes)
        self.run_until(self.now_ns + round(frame_count * FRAME_PERIOD_NS))
        return list(map(self.read_outcome, list(self.outcomes.values())[known_count:]))

    def read_outcome(self, packed):
        return unpack_outcome(packed)

    def run_until(self, end_ns):
        while self._events[0][0] <= end_ns:
            self.now_ns, _, function, arguments = heapq.heappop(self._events)
            function(*arguments)
        self.now_ns = end_ns

    def start_replica(self, node, bundle=None, disk=None):
        identity = Owner(node, next(self._sequence))
        now, worker_load = self.read_clocks(), self.worker_loads[node]
        replica = SectorReplica(
            identity,
            self.settings,
            bundle or self.bundle,
            self.keys,
            now,
            worker_load,
            self.bundles,
        )
        self.disks[node] = disk or MemoryDisk()
        self.replicas[node], self._storages[node] = replica, Storage(self.disks[node])
        if not self.outcomes:
            replica.apply_permit(now, Permit(history_id=1))
        self._drive_replica(replica, SectorReplica.handle_timer)

    def build_pole_file(self, pole):
        sector = self.settings.sector
        return PoleFile(
            pole=pole,
            name=f"pole {pole}",
            sector=sector.id,
            phase_ms=sector.phase_ms,
            bundle=self.bundle.name,
            key_hex=self.keys[pole].hex(),
            replicas=self.settings.addresses,
            hello_period=sector.hello_period,
        )

    def boot_pole(self, pole, bundle=None):
        boot_id, now = next(self._sequence), self.read_clocks(pole)
        self.agents[pole] = PoleAgent(
            self.build_pole_file(pole), bundle or self.bundle, boot_id, now
        )
        self._drive_agent(pole)

    def change_sector(self, **changes):
        sector = msgspec.structs.replace(self.settings.sector, **changes)
        revision = self.site.revision + 1
        self.site = msgspec.structs.replace(self.site, sectors=(sector,), revision=revision)
        self.settings = build_sector_settings(self.site, sector)
        for replica in self.replicas.values():
            replica.set_target(self.settings)
            if build := replica.start_pipeline_build(self.settings):
                self.call_later(self.build_delay_ns, build.run)

    def deliver_uplink(self, node, datagram, address):
        if replica := self.replicas.get(node):
            replica.receive_datagrams(
                pack_uplink(datagram, address, self.read_clocks().monotonic_ns)
            )

    def deliver_downlink(self, pole, datagram):
        if pole in self.agents:
            self.agents[pole].receive_datagram(self.read_clocks(pole), datagram)
            self._drive_agent(pole)

    def get_status(self, node=None):
        return self.replicas[self.owner_node if node is None else node].get_status(
            self.read_clocks()
        )

    def read_frames(self, frames):
        """Return the answers of all replicas for each of frames."""
        self._read_answers = []
        for replica, frame in itertools.product(self.replicas.values(), frames):
            self._drive_replica(replica, SectorReplica.read_outcomes, frame, frame)
        self.run_frames(3)
        return self._read_answers

    def count_drops(self, *reasons):
        statuses = [self.get_status(node) for node in self.replicas]
        return sum(status.counters.drop_counts[key] for status in statuses for key in reasons)

    def _capture_views(self):
        """Return the world's next view for each running pole."""
        view = self.world.advance_frame()
        arrays = (view.tokens, view.salience, view.location_xy_m)
        return {pole: EncodedFrame(*(item[pole].copy() for item in arrays)) for pole in self.agents}

    def _capture_frame(self):
        for pole, encoded in self._capture_views().items():
            if (output := self.filter_view(pole, encoded)) is not None:
                frame = self.agents[pole].get_nearest_frame(self.read_clocks(pole))
                self.call_later(self.encoder_delay_ns, self._submit_frame, pole, frame, output)
        self.call_later(FRAME_PERIOD_NS, self._capture_frame)

    def _submit_frame(self, pole, frame, output):
        self.agents[pole].submit_frame(self.read_clocks(pole), frame, output)
        self._drive_agent(pole)

    def _set_timer(self, machine, lag_ns, function, *arguments):
        def fire_timer():
            if self._timers.get(machine) == deadline_ns:
                del self._timers[machine]
                function(*arguments)

        boot_ns = START_NS if isinstance(machine, PoleAgent) else self.boot_ns
        deadline_ns = max(boot_ns + machine.get_deadline_ns() + lag_ns, self.now_ns)
        if self._timers.get(machine) != deadline_ns:
            self._timers[machine] = deadline_ns
            self.call_later(deadline_ns - self.now_ns, fire_timer)

    def _drive_agent(self, pole):
        if (agent := self.agents.get(pole)) is None:
            return
        # Like ReplicaDirectory, a pole can reach the nodes that it has ever been told of.
        known_nodes = self._known_nodes.setdefault(agent, set())
        known_nodes.update(replica.node for replica in agent.replicas)
        for node, datagram in agent.poll_datagrams(self.read_clocks(pole)):
            assert node in known_nodes
            self.uplink.append(Transmission(self.now_ns, pole, node, datagram))
            if (delay_ns := self.filter_uplink(self.uplink[-1])) is not None:
                self.call_later(delay_ns, self.deliver_uplink, node, datagram, pole)
        self._set_timer(agent, 0, self._drive_agent, pole)

    def _drive_replica(self, replica, method, *arguments):
        node = replica.identity.node
        if self.replicas.get(node) is replica:
            method(replica, self.read_clocks(), *arguments)
            self._apply_effects(
                replica, replica.take_effects(), unpack_downlink(replica.take_datagrams())
            )
            lag_ns = self.timer_lags_ns[node]
            self._set_timer(
                replica, lag_ns, self._drive_replica, replica, SectorReplica.handle_timer
            )

    def _apply_effects(self, replica, effects, datagrams):
        node, drive = replica.identity.node, self._drive_replica
        for message in effects.messages:
            if (peer := self.replicas.get(message.node)) and (
                node,
                message.node,
            ) not in self.cut_links:
                receive = SectorReplica.receive_message
                self.call_later(PEER_DELAY_NS, drive, peer, receive, node, message.payload)
        delay_ns = DISK_DELAY_NS + max(self.disk_stall_ends_ns[node] - self.now_ns, 0)
        for completion in self._storages[node].execute_requests(effects.storage_requests):
            self.call_later(delay_ns, drive, replica, SectorReplica.complete_storage, completion)
        self._read_answers += effects.read_answers
        for decision in effects.decisions:
            frame, outcome = decision.frame, decision.outcome
            assert self.outcomes.setdefault(frame, outcome) == outcome
            latency_ns = self.now_ns - self.settings.layout.get_capture_ns(frame)
            self.latencies_ns.setdefault(frame, latency_ns)
        for datagram, address in datagrams:
            self.downlink.append(Transmission(self.now_ns, address, node, datagram))
            if (delay_ns := self.filter_downlink(self.downlink[-1])) is not None:
                self.call_later(delay_ns, self.deliver_downlink, address, datagram)


def start_cluster(**options):
    """Return a cluster that serves all of its poles."""
    cluster = Cluster(**options)
    cluster.run_frames(30 if cluster.settings.sector.hello_period == 5 else 120)
    cluster.latencies_ns.clear()
    return cluster


def list_fused_poles(outcomes):
    return {pole for outcome in outcomes for pole in outcome.tokens.pole_ids.tolist()}


def inspect_traffic(cluster):
    """Return the columns of all grants and of all uplink datagrams that were sent."""
    settings = cluster.settings
    inspector = WireInspector(settings.layout, settings.sector.hello_period, cluster.keys)
    _, grants = inspector.inspect_grants([item.datagram for item in cluster.downlink])
    sent_ns = np.array([item.sent_ns for item in cluster.uplink])
    rows, uploads = inspector.inspect_uploads([item.datagram for item in cluster.uplink], sent_ns)
    assert len(rows) == len(cluster.uplink)
    return grants, uploads


def list_overruns(cluster):
    """Return each (frame, pole) that sent more than its grant, or than its standing grant."""
    grants, uploads = inspect_traffic(cluster)
    keys = zip(grants["frame"], grants["pole"], strict=True)
    limits, sent_bytes = dict(zip(keys, grants["byte_limit"], strict=True)), Counter()
    for frame, pole, size in zip(
        uploads["frame"], uploads["pole"], uploads["wire_bytes"], strict=True
    ):
        sent_bytes[frame, pole] += size
    period = cluster.settings.sector.hello_period
    return [
        key
        for key, size in sent_bytes.items()
        if size > limits.get(key, HELLO_WIRE_BYTES * (sum(key) % period == 0))
    ]
