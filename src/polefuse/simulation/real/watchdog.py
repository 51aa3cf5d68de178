"""A process that kills the registered process groups when the launcher exits for any reason.

It reads "+ID" and "-ID" lines from a pipe. The kernel closes the pipe even if the launcher
receives SIGKILL, and SIGKILL also ends a process group that is paused.
"""

import contextlib
import gc
import multiprocessing
import os
import signal
import subprocess
import sys
from collections.abc import Callable
from multiprocessing.process import BaseProcess
from typing import TypeVarTuple

Arguments = TypeVarTuple("Arguments")


def signal_group(group_id: int, signal_number: int) -> None:
    """Send signal_number to the process group group_id if it still exists."""
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(group_id, signal_number)


class Watchdog:
    """The launcher's handle to the watchdog process."""

    def __init__(self) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-I", "-S", __file__],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            bufsize=0,
            start_new_session=True,
        )
        assert self._process.stdin is not None
        self._pipe = self._process.stdin

    def fork_process(
        self, name: str, function: Callable[[*Arguments], None], *arguments: *Arguments
    ) -> BaseProcess:
        """Call function in a forked child that leads a registered process group."""

        def run_child() -> None:
            os.setpgrp()
            self.register_group(os.getpid())
            self._pipe.close()
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            # The collector would otherwise traverse, and thereby copy, the inherited objects.
            gc.freeze()
            function(*arguments)

        process = multiprocessing.get_context("fork").Process(target=run_child, name=name)
        process.start()
        return process

    def join_process(self, process: BaseProcess) -> None:
        """Wait for a child from fork_process, and unregister it."""
        assert process.pid is not None
        process.join()
        self.unregister_group(process.pid)

    def register_group(self, group_id: int) -> None:
        self._pipe.write(b"+%d\n" % group_id)

    def unregister_group(self, group_id: int) -> None:
        """Forget group_id, which the system may reuse."""
        with contextlib.suppress(BrokenPipeError):
            self._pipe.write(b"-%d\n" % group_id)

    def close(self) -> None:
        self._pipe.close()
        self._process.wait()


def _watch_launcher() -> None:
    group_ids = set()
    for signed_id in map(int, sys.stdin):
        if signed_id > 0:
            group_ids.add(signed_id)
        else:
            group_ids.discard(-signed_id)
    for group_id in group_ids:
        signal_group(group_id, signal.SIGKILL)


if __name__ == "__main__":
    _watch_launcher()
