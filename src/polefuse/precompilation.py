"""Fills the kernel cache from parallel processes."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Final, NamedTuple

from polefuse.jit import KernelNotCachedError, is_cache_writable, require_cached_kernels

_POLL_INTERVAL_S: Final = 0.05
_REPORT_INTERVAL_S: Final = 10.0


class CompilationJob(NamedTuple):
    """A module-level function that calls some kernels, and about how long they take to compile."""

    function: Callable[[], None]
    duration_s: float


def load_kernels(
    warm_up: Callable[[], None],
    jobs: Sequence[CompilationJob],
    report_progress: Callable[[float], None],
) -> None:
    """Call warm_up. If it needs a kernel that is not cached, run jobs and then call it again.

    The jobs only save time, since warm_up compiles whatever they omit or fail to store.
    """
    with contextlib.suppress(KernelNotCachedError), require_cached_kernels():
        warm_up()
        return
    report_progress(0.0)
    if is_cache_writable():
        _run_jobs(jobs, report_progress)
    warm_up()


@contextlib.contextmanager
def compile_in_background(functions: Sequence[Callable[[], None]]) -> Iterator[None]:
    """Call each of functions in a child process, which has finished when the block exits."""
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(_start_process(function)) for function in functions]
        yield
        for process in processes:
            process.wait()


def _run_jobs(jobs: Sequence[CompilationJob], report_progress: Callable[[float], None]) -> None:
    """Run one job per core at a time, in their order."""
    pending = list(reversed(jobs))
    total_s, finished_s = sum(job.duration_s for job in jobs), 0.0
    running: dict[subprocess.Popen[bytes], tuple[CompilationJob, float]] = {}
    next_report_s = time.monotonic() + _REPORT_INTERVAL_S
    with contextlib.ExitStack() as stack:
        while pending or running:
            while pending and len(running) < len(os.sched_getaffinity(0)):
                job = pending.pop()
                running[stack.enter_context(_start_process(job.function))] = job, time.monotonic()
            time.sleep(_POLL_INTERVAL_S)
            for process in [process for process in running if process.poll() is not None]:
                finished_s += running.pop(process)[0].duration_s
            if (now_s := time.monotonic()) >= next_report_s:
                next_report_s = now_s + _REPORT_INTERVAL_S
                running_s = sum(
                    min(now_s - start_s, 0.9 * job.duration_s) for job, start_s in running.values()
                )
                report_progress((finished_s + running_s) / total_s)


@contextlib.contextmanager
def _start_process(function: Callable[[], None]) -> Iterator[subprocess.Popen[bytes]]:
    # A forked child would inherit a node's sockets and the lock on its data directory.
    # A regular exit would spend seconds on freeing the compiler's objects.
    program = f"import os, {function.__module__} as job; job.{function.__name__}(); os._exit(0)"
    with subprocess.Popen(
        [sys.executable, "-P", "-c", program], stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as process:
        try:
            yield process
        finally:
            process.kill()
