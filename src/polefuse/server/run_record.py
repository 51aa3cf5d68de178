"""Records until which frame a node has run, so that a backup can tell what a stopped node lacks."""

import contextlib
import threading
import time
from typing import Final

from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.server.node_context import NodeContext

_WRITE_INTERVAL_NS: Final = 2 * FRAME_PERIOD_NS


def read_group_ns(context: NodeContext) -> int:
    """Return the Unix time by the group clock, or by the wall clock until a replica has run."""
    if offset_ns := context.group_offset_ns.value:
        return time.monotonic_ns() + offset_ns
    return context.environment.read_wall_ns()


def record_run_end(context: NodeContext, end_ns: int) -> None:
    """Record that the node runs until the group time end_ns. This blocks on a stalled disk."""
    with contextlib.suppress(OSError):  # A failing disk does not stop a node.
        context.data_directory.write_run_end_frame(-(-end_ns // FRAME_PERIOD_NS))


def start_run_recorder(context: NodeContext) -> None:
    """Start a thread that records the time of its next write, which bounds that of a crash."""

    def record_forever() -> None:
        while True:
            end_ns = (read_group_ns(context) // _WRITE_INTERVAL_NS + 1) * _WRITE_INTERVAL_NS
            record_run_end(context, end_ns)
            delay_ns = min(max(end_ns - read_group_ns(context), 0), _WRITE_INTERVAL_NS)
            time.sleep(delay_ns / SECOND_NS)

    threading.Thread(target=record_forever, name="RUN_RECORD", daemon=True).start()
