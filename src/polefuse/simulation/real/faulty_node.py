"""A production node whose clock, disk and peer network obey a FaultBoard.

The process loads its kernels and then reads its node ID from standard input. The launcher starts
it ahead of time, so that a restart takes effect when the scenario says.
"""

import asyncio
import os
import sys
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random

from polefuse.codec.bundle import load_bundle
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import SECOND_NS
from polefuse.server.runtime.compilation import warm_up_node
from polefuse.server.runtime.environment import NodeEnvironment
from polefuse.server.runtime.supervisor import run_node
from polefuse.server.transport.blocks import MIN_PACKET_BYTES
from polefuse.server.transport.channel import Burst
from polefuse.simulation.real.cluster_directory import ClusterDirectory
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.faulty_disk import FaultyFileSystem
from polefuse.storage.file_system import LocalFileSystem


class FaultyEnvironment(NodeEnvironment):
    max_packet_bytes = MIN_PACKET_BYTES  # With the large packets of loopback, fewer would be lost.

    def __init__(self, board: FaultBoard, node: int) -> None:
        self._get_faults = partial(board.get_faults, node)
        self._get_link = partial(board.get_link, node)

    def read_wall_ns(self) -> int:
        return super().read_wall_ns() + self._get_faults().clock_offset_ns

    def open_file_system(self, directory: Path, has_host_record: bool = True) -> LocalFileSystem:
        return FaultyFileSystem(directory, self._get_faults)

    def wrap_datagrams(self, node: int, send: Callable[[Burst], None]) -> Callable[[Burst], None]:
        loop, random = asyncio.get_running_loop(), Random()

        def send_over_link(burst: Burst) -> None:
            link = self._get_link(node)
            burst = link.drop_packets(random, burst), burst[1]
            if link.delay_ns:
                loop.call_later(link.delay_ns / SECOND_NS, send, burst)
            else:
                send(burst)

        return send_over_link

    def wrap_stream(self, node: int, write: Callable[[bytes], None]) -> Callable[[bytes], None]:
        loop, random, queue, end_s = asyncio.get_running_loop(), Random(), deque[bytes](), 0.0

        def write_over_link(data: bytes) -> None:
            nonlocal end_s
            link = self._get_link(node)
            if (recovery_ns := link.draw_recovery_ns(random, len(data), 2 * link.delay_ns)) is None:
                return
            if queue or link.delay_ns or recovery_ns:
                end_s = max(end_s, loop.time() + (link.delay_ns + recovery_ns) / SECOND_NS)
                queue.append(data)
                loop.call_at(end_s, lambda: write(queue.popleft()))
            else:
                write(data)

        return write_over_link

    def can_send_to_peer(self, node: int) -> bool:
        return not self._get_faults().drops_to_peers

    def can_receive_from_peer(self, node: int) -> bool:
        return not self._get_faults().drops_from_peers


def _run_faulty_node(directory: ClusterDirectory) -> None:
    site = SiteDirectory(directory.site_path).load_site()

    warm_up_node(load_bundle(site.bundle), site.policy)
    if not (line := sys.stdin.readline()):
        return
    node = int(line)
    with directory.get_log_path(node).open("ab") as log:
        os.dup2(log.fileno(), sys.stderr.fileno())
    environment = FaultyEnvironment(FaultBoard(directory.fault_board_path), node)
    run_node(directory.site_path, node, directory.get_data_path(node), environment)


if __name__ == "__main__":
    _run_faulty_node(ClusterDirectory(Path(sys.argv[1])))
