"""The body of GET /v1/status."""

from datetime import datetime
from typing import Final

import msgspec

from polefuse.replication.interface import ReplicaStatus
from polefuse.sector.status import SectorStatus

LATENCY_BOUNDS_S: Final = (0.05, 0.075, 0.1, 0.125, 0.15, 0.175, 0.2, 0.225, 0.25, 0.5, 1.0)
# The deadline survives a wrong clock only if the other two agree this well.
MAX_CLOCK_OFFSET_MS: Final = 20


class ServingStatus(msgspec.Struct, frozen=True):
    """A replica's subscribers, and totals since it started.

    Latency runs from capture to publication. latency_counts has one frame count per bound of
    polefuse_publish_latency_seconds, not cumulative, and a last one for the later frames.
    """

    subscriber_count: int
    skipped_event_count: int  # not sent because the subscriber was too slow
    failed_datagram_count: int  # refused by the local network stack
    busy_seconds: float  # of the worker's event loop
    busy_share: float  # of the last 10 s
    latency_counts: list[int]
    latency_sum_seconds: float
    outcome_bytes: int  # the stored size of the frames in latency_counts


class ReplicaWork(msgspec.Struct, frozen=True):
    """The share of a core that a replica has recently needed, on a worker of slowness 1."""

    current: float = 0.0
    failovers: dict[int, float] = {}  # what the loss of each other member would add, by node ID


class HostedSectorStatus(msgspec.Struct, frozen=True):
    """The replica of sector id on one of the node's workers."""

    id: int
    worker: int
    state: SectorStatus
    serving: ServingStatus
    work: ReplicaWork = ReplicaWork()

    @property
    def replication(self) -> ReplicaStatus:
        return self.state.replica


class ProcessUsage(msgspec.Struct, frozen=True):
    """User plus system time, and peak resident memory."""

    cpu_seconds: float
    peak_memory_bytes: int


class WorkerStatus(msgspec.Struct, frozen=True):
    """A running worker process."""

    index: int
    pid: int
    is_ready: bool
    usage: ProcessUsage
    cpu_share: float  # of one core in the last 10 s; if pinned, with all other work on that core
    peer_sent_bytes: int
    peer_dropped_message_count: int
    peer_loss_count: int = 0
    stream_only_nodes: tuple[int, ...] = ()  # connected peers that answer no UDP datagram
    problems: tuple[str, ...] = ()  # with the configuration, for operators
    replica_failure_count: int = 0  # each restarts one replica
    # By node ID, the CredentialStatus.public_key of the nodes that have contacted this one.
    peer_public_keys: dict[int, bytes] = msgspec.field(default_factory=dict)
    fetched_history_bytes: int = 0  # It shows progress within a segment, which the lag does not.
    # The sectors that this machine has hosted since their addition to the site.
    added_sector_ids: tuple[int, ...] = ()
    # The time that it needs for a unit of ReplicaWork, with and without its waits for a core.
    slowness: float = 0.0
    cpu_slowness: float = 0.0


class DiskUsage(msgspec.Struct, frozen=True):
    """The file system of the data directory. free_bytes is what history may still take."""

    capacity_bytes: int
    free_bytes: int

    @property
    def used_percent(self) -> int:
        return round(100 * (1 - self.free_bytes / max(1, self.capacity_bytes)))


class CredentialStatus(msgspec.Struct, frozen=True):
    """A node's certificate and keys. Rotated secrets are encrypted to public_key."""

    public_key: bytes
    expires_at: datetime  # the certificate or its authority, whichever is first
    error: str | None


class VolumeStatus(msgspec.Struct, frozen=True):
    """What the data directory held when the node started, or last changed its generation."""

    generations: frozenset[str] = frozenset()  # of the replicas that had a history
    # Of the site file in its configuration.json; 0 without one.
    site_revision: int = 0
    site_checksum: str = ""


class ConfigurationStatus(msgspec.Struct, frozen=True):
    """The facts about a node's configuration that need no admin token."""

    generation: str = ""
    volume: VolumeStatus = VolumeStatus()
    removed_key_holder_ids: tuple[int, ...] = ()  # the removed nodes that may hold a root key
    token_expiry_times_s: tuple[float, ...] = ()  # Unix times

    @property
    def is_volume_refused(self) -> bool:
        """Whether the node runs no replica, because its data is of another generation."""
        return bool(self.volume.generations - {self.generation})


class NodeStatus(msgspec.Struct, frozen=True):
    """A whole node. The answering worker's part is current; the others are up to 1 s old.

    peak_memory_bytes is a sum over processes, so it counts the pages that they share repeatedly.
    """

    node: int
    name: str
    is_ready: bool
    site_revision: int
    access_revision: int
    configuration_checksum: str  # empty while the node has only an edited site file
    version: str
    credentials: CredentialStatus
    disk: DiskUsage
    model_hash: str
    uptime_seconds: float
    cpu_seconds: float
    peak_memory_bytes: int
    worker_restart_count: int
    workers: list[WorkerStatus]
    sectors: list[HostedSectorStatus]
    # By sector ID, the history on the disk at the last site revision, also without a replica.
    stored_histories: dict[int, str] = {}
    configuration: ConfigurationStatus = ConfigurationStatus()
    # The Unix time at which the last complete `polefuse backup` of the node began; 0 without one.
    last_backup_s: float = 0
    core_count: int = 1  # on which the node may run
