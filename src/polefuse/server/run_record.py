"""Records until which frame a node has run, so that a backup can tell what a stopped node lacks."""

import contextlib
import threading
import time
from typing import Final

from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.server.node_context import NodeContext

_WRITE_INTERVAL_NS: Final = 2 * FRAME_PERIOD_NS


def read_group_ns(context: NodeContext) -> int:
    """Return the estimated Unix time by the group clock."""
    return time.monotonic_ns() + context.group_offset_ns.value


def initialize_group_time(context: NodeContext) -> None:
    """Start from the wall clock or, since that may be slow, from the end of the previous run."""
    group_ns = context.environment.read_wall_ns()
    with contextlib.suppress(OSError, ValueError):
        group_ns = max(group_ns, context.data_directory.read_run_end_frame() * FRAME_PERIOD_NS)
    context.group_offset_ns.value = group_ns - time.monotonic_ns()


def update_group_time(context: NodeContext, group_ns: int, is_ready: bool) -> None:
    """Follow a replica's group_ns. Only a ready one sets the time back, which could hide a gap."""
    if is_ready or group_ns > read_group_ns(context):
        context.group_offset_ns.value = group_ns - time.monotonic_ns()


def record_run_end(context: NodeContext, end_ns: int) -> None:
    """Record that the node runs until the group time end_ns. This blocks on a stalled disk."""
    with contextlib.suppress(OSError):  # A failing disk does not stop a node.
        context.data_directory.write_run_end_frame(-(-end_ns // FRAME_PERIOD_NS))


def start_run_recorder(context: NodeContext) -> None:
    """Start a thread that records the time of its next write, which bounds that of a crash.

    Every worker has one, since the others may hang. The first to wake up writes.
    """

    def record_forever() -> None:
        while True:
            end_ns = (read_group_ns(context) // _WRITE_INTERVAL_NS + 1) * _WRITE_INTERVAL_NS
            if context.recorded_end_ns.value != end_ns:
                context.recorded_end_ns.value = end_ns
                record_run_end(context, end_ns)
            delay_ns = min(max(end_ns - read_group_ns(context), 0), _WRITE_INTERVAL_NS)
            time.sleep(delay_ns / SECOND_NS)

    threading.Thread(target=record_forever, name="RUN_RECORD", daemon=True).start()
