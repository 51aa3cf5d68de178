"""Runs independent computations on all cores."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Value = TypeVar("Value")


def count_cores() -> int:
    """Return the number of cores that this process may use."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def exit_with_parent() -> None:
    """Make a pool's worker exit if its parent is killed, instead of waiting for tasks."""

    def wait_for_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=wait_for_parent, daemon=True).start()


def _prepare_worker() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent ends the pool.
    exit_with_parent()


def map_in_processes(
    function: Callable[[Item], Value], items: Sequence[Item], chunk_size: int
) -> Iterator[Value]:
    """Like map, with a process for every two chunks of items, up to one per core.

    A process takes about 0.3 s to start, so a chunk should take as long. Callers may have threads.
    """
    if (process_count := min(len(items) // (2 * chunk_size), count_cores())) < 2:
        yield from map(function, items)
        return
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(process_count, context, _prepare_worker) as executor:
        yield from executor.map(function, items, chunksize=chunk_size)
