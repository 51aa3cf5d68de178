"""What a worker inherits from its supervisor."""

import ctypes
import mmap
from dataclasses import dataclass, field

from polefuse.bundles.store import BundleStore
from polefuse.config.site import Node
from polefuse.server.configuration.maps import MapFiles
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.server.network.credentials import InstalledCredentials
from polefuse.server.runtime.environment import NodeEnvironment
from polefuse.server.runtime.vote_bounds import VoteBounds
from polefuse.server.status.exchange import StatusExchange


def _create_shared_integer() -> ctypes.c_int64:
    return ctypes.c_int64.from_buffer(mmap.mmap(-1, ctypes.sizeof(ctypes.c_int64)))


@dataclass(frozen=True)
class NodeContext:
    """The settings and resources that stay the same while a node runs."""

    node: Node
    listen_host: str
    cores: tuple[int, ...]  # by worker; empty if the workers are not pinned
    data_directory: DataDirectory
    installed_credentials: InstalledCredentials
    bundles: BundleStore
    maps: MapFiles
    environment: NodeEnvironment
    status: StatusExchange
    # The access revision that peers are known to use, in memory that all workers share.
    peer_access_revision: ctypes.c_int64 = field(default_factory=_create_shared_integer)
    # The same, of the peers that serve tokens and so are no unconfirmed copies; 0 if none is known.
    served_access_revision: ctypes.c_int64 = field(default_factory=_create_shared_integer)
    # By worker, the access revision that its peers have announced over the peer links.
    announced_access_revisions: memoryview = field(init=False)
    # The monotonic time until which one worker fetches the configuration over its peer links.
    fetch_lease_expiry_ns: ctypes.c_int64 = field(default_factory=_create_shared_integer)
    # The group clock minus the monotonic clock, as run_record estimates it.
    group_offset_ns: ctypes.c_int64 = field(default_factory=_create_shared_integer)
    # The monotonic time at which a ready replica last set group_offset_ns, or 0.
    replica_clock_ns: ctypes.c_int64 = field(default_factory=_create_shared_integer)
    # 1 if group_offset_ns rests on more than this node's own wall clock.
    is_time_confirmed: ctypes.c_int64 = field(default_factory=_create_shared_integer)
    # The group time that a worker has last begun to write to the run record.
    recorded_end_ns: ctypes.c_int64 = field(default_factory=_create_shared_integer)
    vote_bounds: VoteBounds = field(default_factory=VoteBounds)

    def __post_init__(self) -> None:
        memory = mmap.mmap(-1, self.node.workers * ctypes.sizeof(ctypes.c_int64))
        object.__setattr__(self, "announced_access_revisions", memoryview(memory).cast("q"))

    def clear_peer_revisions(self) -> None:
        """Forget the access revisions that peers have reported. No worker may be running."""
        self.peer_access_revision.value = self.served_access_revision.value = 0
        for index in range(self.node.workers):
            self.announced_access_revisions[index] = 0
