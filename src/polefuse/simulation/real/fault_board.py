"""A memory-mapped file through which the launcher publishes each node's faults."""

import functools
import mmap
import struct
from pathlib import Path

from polefuse.simulation.faults import NodeFaults
from polefuse.simulation.links import LinkState
from polefuse.simulation.scenario import MAX_NODE_COUNT

_ENTRY = struct.Struct(f"{len(NodeFaults._fields)}q")
_LINK = struct.Struct("qd")


@functools.lru_cache
def _parse_entry(entry: bytes) -> NodeFaults:
    return NodeFaults._make(_ENTRY.unpack(entry))


def _get_link_offset(source: int, destination: int) -> int:
    return MAX_NODE_COUNT * _ENTRY.size + (source * MAX_NODE_COUNT + destination) * _LINK.size


class FaultBoard:
    """One writer and any number of readers. Without a path, only forked children share it."""

    def __init__(self, path: Path | None = None) -> None:
        size = _get_link_offset(MAX_NODE_COUNT, 0)
        if path is None:
            self._memory = mmap.mmap(-1, size)
            return
        with path.open("a+b") as file:
            file.truncate(size)
            self._memory = mmap.mmap(file.fileno(), size)

    def get_faults(self, node: int) -> NodeFaults:
        return _parse_entry(self._memory[node * _ENTRY.size : (node + 1) * _ENTRY.size])

    def get_link(self, source: int, destination: int) -> LinkState:
        return LinkState(*_LINK.unpack_from(self._memory, _get_link_offset(source, destination)))

    def set_link(self, source: int, destination: int, link: LinkState) -> None:
        offset = _get_link_offset(source, destination)
        self._memory[offset : offset + _LINK.size] = _LINK.pack(*link)

    def set_faults(self, node: int, faults: NodeFaults) -> None:
        # Struct.pack_into would zero the entry before filling it, which a reader could observe.
        self._memory[node * _ENTRY.size : (node + 1) * _ENTRY.size] = _ENTRY.pack(*faults)
