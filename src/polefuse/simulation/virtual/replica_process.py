"""One run of a production SectorReplica in virtual time, from its start until it is killed."""

from collections import deque
from collections.abc import Callable
from random import Random
from typing import Any, Protocol, TypeVarTuple

from polefuse.constants import MILLISECOND_NS
from polefuse.replication.interface import Effects, Instant
from polefuse.sector.replica import SectorReplica
from polefuse.sector.settings import SectorSettings
from polefuse.simulation.faults import NodeFaults
from polefuse.simulation.pole_addresses import pack_uplink, unpack_downlink
from polefuse.simulation.scheduler import NEVER_NS, Scheduler
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.virtual.disk import InterruptibleDisk, StorageQueues
from polefuse.storage.requests import StorageCompletion
from polefuse.storage.values import Owner

Arguments = TypeVarTuple("Arguments")
Datagrams = list[tuple[bytes, Any]]  # payload, pole row in the shard

# The time for which decoding, fusing, planning and packing one frame occupy a worker.
_FUSION_NS = 8 * MILLISECOND_NS
_JOINED_POLE_FUSION_NS = _FUSION_NS // 100  # for each pole of a shard's further radio sectors
_SOCKET_BUFFER_DATAGRAMS = 3_000
_MIN_TIMER_INTERVAL_NS = 50_000


class OutputHandler(Protocol):
    def __call__(self, source: "ReplicaProcess", effects: Effects, datagrams: Datagrams) -> None:
        """Carry what source sends to its peers, poles and subscribers."""


class ReplicaProcess:
    """Inputs wait in order while the process is paused or computing."""

    def __init__(
        self,
        node: int,
        context: SectorContext,
        settings: SectorSettings,
        scheduler: Scheduler,
        disk: InterruptibleDisk,
        faults: NodeFaults,
        random: Random,
        send_output: OutputHandler,
    ) -> None:
        self.node = node
        self.start_ns = scheduler.now_ns
        self.faults = faults
        self._scheduler = scheduler
        self._send_output = send_output
        self._boot_ns = scheduler.now_ns - random.randrange(1 << 40, 1 << 50)
        self._storage = StorageQueues(scheduler, disk, self._complete_storage)
        self._inputs: deque[tuple[Callable[..., None], tuple[Any, ...]]] = deque()
        self._datagrams: list[bytes] = []
        joined_count = sum(len(sector.poles) for sector in context.shard.radio_sectors[1:])
        self._busy_until_ns, self._fusion_ns = 0, _FUSION_NS + joined_count * _JOINED_POLE_FUSION_NS
        self._timer_ns = NEVER_NS
        identity = Owner(node, random.getrandbits(63))
        bundles = {bundle.hash: bundle for _, bundle in context.rollouts}
        self.replica = SectorReplica(
            identity,
            settings,
            context.bundle,
            context.shard_pole_keys,
            self.read_clock(),
            bundles=bundles,
        )
        self.set_faults(faults)

    def read_clock(self) -> Instant:
        now_ns = self._scheduler.now_ns
        return Instant(now_ns - self._boot_ns, now_ns + self.faults.clock_offset_ns)

    def set_faults(self, faults: NodeFaults) -> None:
        self.faults = faults
        if faults.is_killed:
            self._storage.interrupt()
        else:
            self._storage.set_stall(faults.disk_delay_ns)
            self._scheduler.call_at(self._scheduler.now_ns, self._resume)

    def set_target(self, settings: SectorSettings) -> None:
        self.submit_input(lambda _: self.replica.set_target(settings))
        if build := self.replica.start_pipeline_build(settings):
            build.run()

    def submit_input(
        self, handle_input: Callable[[Instant, *Arguments], None], *arguments: *Arguments
    ) -> None:
        """Call handle_input, a method of the replica, as soon as the process can run."""
        self._inputs.append((handle_input, arguments))
        self._process_inputs()

    def receive_datagram(self, payload: bytes, pole_row: int) -> None:
        if len(self._datagrams) < _SOCKET_BUFFER_DATAGRAMS:
            self._datagrams.append(
                pack_uplink(payload, pole_row, self._scheduler.now_ns - self._boot_ns)
            )

    def receive_message(self, node: int, payload: bytes) -> None:
        if not self.faults.drops_from_peers:
            self.submit_input(self.replica.receive_message, node, payload)

    def _complete_storage(self, completion: StorageCompletion) -> None:
        self.submit_input(self.replica.complete_storage, completion)

    def _fire_timer(self, timer_ns: int) -> None:
        if timer_ns == self._timer_ns:
            self._timer_ns = NEVER_NS
            self.submit_input(self._handle_timer)

    def _handle_timer(self, now: Instant) -> None:
        self.replica.receive_datagrams(b"".join(self._datagrams))
        self._datagrams.clear()
        self.replica.handle_timer(now)

    def _is_blocked(self) -> bool:
        faults = self.faults
        return faults.is_killed or faults.is_paused or self._scheduler.now_ns < self._busy_until_ns

    def _process_inputs(self) -> None:
        while self._inputs and not self._is_blocked():
            handle_input, arguments = self._inputs.popleft()
            previous_count = self.replica.fused_frame_count
            handle_input(self.read_clock(), *arguments)
            if fused_count := self.replica.fused_frame_count - previous_count:
                self._busy_until_ns = self._scheduler.now_ns + fused_count * self._fusion_ns
                self._scheduler.call_at(self._busy_until_ns, self._resume)
            else:
                self._flush_output()

    def _resume(self) -> None:
        if not self._is_blocked():
            self._flush_output()
            self._process_inputs()

    def _flush_output(self) -> None:
        effects = self.replica.take_effects()
        for request in effects.storage_requests:
            self._storage.submit_request(request)
        self._send_output(self, effects, unpack_downlink(self.replica.take_datagrams()))
        timer_ns = max(
            self.replica.get_deadline_ns() + self._boot_ns,
            self._scheduler.now_ns + _MIN_TIMER_INTERVAL_NS,
        )
        if timer_ns < self._timer_ns:
            self._timer_ns = timer_ns
            self._scheduler.call_at(timer_ns, self._fire_timer, timer_ns)
