"""The boundary between a node and its machine."""

import hashlib
import os
import time
from collections.abc import Callable
from pathlib import Path

import platformdirs

from polefuse.errors import InputError
from polefuse.server.transport.blocks import MAX_PACKET_BYTES
from polefuse.server.transport.channel import Burst
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.host_record import HostRecordFile


def get_host_directory() -> Path:
    """Return the directory for the state that must outlive the data volume.

    Raise InputError if the user has none.
    """
    # The unit files up to version 0.3.0 let a node write only to systemd's CACHE_DIRECTORY.
    path = os.environ.get("POLEFUSE_HOST_DIRECTORY") or os.environ.get("CACHE_DIRECTORY")
    try:
        return Path(path or platformdirs.user_state_dir("polefuse"))
    except RuntimeError:
        raise InputError(
            "the user has no home directory; set HOME, or set POLEFUSE_HOST_DIRECTORY to a "
            "directory outside the data volume"
        ) from None


class NodeEnvironment:
    """The real wall clock, disk and network. Workers inherit the object by fork.

    Fault injection overrides these methods; a node has no other way to simulate a fault.
    """

    max_packet_bytes = MAX_PACKET_BYTES  # of UDP payload to a peer, if the path carries it

    def read_wall_ns(self) -> int:
        """Return the machine's Unix time."""
        return time.time_ns()

    def open_file_system(self, directory: Path, has_host_record: bool = True) -> LocalFileSystem:
        """Return the files of one sector replica, blocking. Only its worker has the host record."""
        if not has_host_record:
            return LocalFileSystem(directory)
        name = hashlib.sha256(bytes(directory.absolute())).hexdigest()
        return LocalFileSystem(directory, HostRecordFile(get_host_directory() / "replicas" / name))

    def wrap_datagrams(self, node: int, send: Callable[[Burst], None]) -> Callable[[Burst], None]:
        """Return the function through which packets go to node, given that of the socket."""
        return send

    def wrap_stream(self, node: int, write: Callable[[bytes], None]) -> Callable[[bytes], None]:
        """Return the function that writes to a connection to node, given that of the socket."""
        return write

    def can_send_to_peer(self, node: int) -> bool:
        """Return whether the network carries a message to node now."""
        return True

    def can_receive_from_peer(self, node: int) -> bool:
        """Return whether the network carries a message from node now."""
        return True
