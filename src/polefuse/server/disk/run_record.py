"""Records until which frame a node has run, so that a backup can tell what a stopped node lacks."""

import contextlib
import os
import signal
import threading
import time
from typing import Final

from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.server.disk.data_directory import RunEnd
from polefuse.server.runtime.node_context import NodeContext

_WRITE_INTERVAL_NS: Final = 2 * FRAME_PERIOD_NS
# Killed processes hold the lock for up to this long while their memory is freed.
_EXIT_DURATION_NS: Final = SECOND_NS // 2
_REPLICA_TIME_LIFETIME_NS: Final = 10 * SECOND_NS  # A ready replica sets it every second.
# A wall clock that is this near to the end of the previous run is wrong by no more.
_MAX_RESTART_NS: Final = 600 * SECOND_NS
_MAX_CLOCK_ERROR_NS: Final = SECOND_NS


def read_group_ns(context: NodeContext) -> int:
    """Return the estimated Unix time by the group clock."""
    return time.monotonic_ns() + context.group_offset_ns.value


def initialize_group_time(context: NodeContext) -> None:
    """Start from the wall clock or, since that may be slow, from the end of the previous run."""
    group_ns = context.environment.read_wall_ns()
    with contextlib.suppress(OSError, ValueError):
        end_ns = context.data_directory.read_run_end().frame * FRAME_PERIOD_NS
        context.is_time_confirmed.value = abs(group_ns - end_ns) < _MAX_RESTART_NS
        group_ns = max(group_ns, end_ns)
    context.group_offset_ns.value = group_ns - time.monotonic_ns()


def update_group_time(context: NodeContext, group_ns: int, is_ready: bool) -> None:
    """Follow a replica's group_ns. Only a ready one sets the time back, which could hide a gap."""
    now_ns, step_ns = time.monotonic_ns(), group_ns - read_group_ns(context)
    if not is_ready and step_ns > _MAX_CLOCK_ERROR_NS:
        context.replica_clock_ns.value = context.is_time_confirmed.value = 0
    if is_ready or step_ns > 0:
        context.group_offset_ns.value = group_ns - now_ns
    if is_ready:
        context.replica_clock_ns.value, context.is_time_confirmed.value = now_ns, 1


def adopt_peer_time(context: NodeContext, group_ns: int, request_ns: int) -> None:
    """Follow a peer's answer to a request of the monotonic time request_ns, if no replica can."""
    now_ns = time.monotonic_ns()
    if not has_replica_time(context) and now_ns - request_ns < _MAX_CLOCK_ERROR_NS:
        context.group_offset_ns.value = group_ns - now_ns
        context.is_time_confirmed.value = 1


def has_replica_time(context: NodeContext) -> bool:
    """Return whether read_group_ns follows a ready replica of this node."""
    update_ns = context.replica_clock_ns.value
    return update_ns > 0 and time.monotonic_ns() - update_ns < _REPLICA_TIME_LIFETIME_NS


def record_run_end(context: NodeContext, end_ns: int, is_final: bool = False) -> None:
    """Record that the node runs until the group time end_ns. This blocks on a stalled disk."""
    with contextlib.suppress(OSError):  # A failing disk does not stop a node.
        context.data_directory.write_run_end(RunEnd(-(-end_ns // FRAME_PERIOD_NS), is_final))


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


def start_exit_recorder(context: NodeContext) -> None:
    """Start a process that outlives the node, and writes the final record if the node is killed.

    It has a session of its own, so that it is not paused or killed with the node's process group.
    """
    if process_id := os.fork():
        os.waitpid(process_id, 0)
        return
    try:
        os.setsid()
        signal.signal(signal.SIGTERM, signal.SIG_IGN)  # systemd sends it to all of a unit
        if not os.fork():
            context.data_directory.wait_for_release()
            exit_ns, recorded = read_group_ns(context), context.data_directory.read_run_end()
            if not recorded.is_final:
                recorded_ns = recorded.frame * FRAME_PERIOD_NS
                was_paused = exit_ns > recorded_ns + _EXIT_DURATION_NS
                record_run_end(context, exit_ns if was_paused else recorded_ns, is_final=True)
    finally:
        os._exit(0)
