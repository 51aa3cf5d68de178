"""Starts a worker's history process, and passes jobs to it without ever blocking the worker.

Each job has its own socket pair, one end of which travels over the control socket.
"""

import asyncio
import contextlib
import logging
import os
import pickle
import resource
import socket
import sys
import threading
from typing import Final

import psutil

from polefuse.config.site import Node
from polefuse.errors import InputError
from polefuse.logs import abort_worker, configure_logging, log_error, log_warning
from polefuse.server.history.jobs import JobExecutor, RequestJob, ServeJob
from polefuse.server.history.pacer import Pacer
from polefuse.server.runtime.environment import NodeEnvironment
from polefuse.storage.requests import FetchSegment, StorageCompletion

_RECEIVE_BYTES: Final = 16 << 10
_LOWEST_IO_PRIORITY: Final = 7


class HistoryProcess:
    """Forks the process, so create it before any thread. Each process ends when the other does."""

    def __init__(self, node: Node, worker: int, environment: NodeEnvironment) -> None:
        self.pacer = Pacer()
        self._control, child_control = socket.socketpair()
        if os.fork() == 0:
            try:
                configure_logging(logging.StreamHandler(), node=node.name, worker=worker)
                _run_jobs(child_control, JobExecutor(node, environment, self.pacer))
            except Exception as error:
                log_error("history_process_failed", error)
            finally:
                os._exit(0)
        child_control.close()
        self._control.setblocking(False)

    async def supervise_process(self) -> None:
        """End the worker if the process ends, so that the supervisor starts both again."""
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().sock_recv(self._control, 1)
        abort_worker(ChildProcessError("the history process has exited"))

    def serve_segment(self, job: ServeJob, stream: socket.socket) -> None:
        """Let the process answer the peer on stream, which the caller then closes."""
        self._submit_job(job, stream.fileno()).close()

    async def execute_request(self, job: RequestJob) -> StorageCompletion:
        """Return the completion of job.request. Cancelling the call ends the job."""
        loop, reply = asyncio.get_running_loop(), bytearray()
        try:
            with self._submit_job(job) as channel:
                while data := await loop.sock_recv(channel, _RECEIVE_BYTES):
                    reply += data
            completion: StorageCompletion = pickle.loads(reply)
        except (OSError, EOFError, pickle.UnpicklingError) as error:
            return StorageCompletion(job.request, repr(error))
        return completion

    def _submit_job(self, job: RequestJob | ServeJob, *descriptors: int) -> socket.socket:
        channel, child_channel = socket.socketpair()
        with child_channel, contextlib.ExitStack() as stack:
            stack.enter_context(channel).setblocking(False)
            channel.sendall(pickle.dumps(job))
            socket.send_fds(self._control, [b"\0"], [child_channel.fileno(), *descriptors])
            stack.pop_all()
        return channel


def _run_jobs(control: socket.socket, executor: JobExecutor) -> None:
    # The node's ports and lock must not wait for this process to get the CPU time to exit.
    os.closerange(3, control.fileno())
    os.closerange(control.fileno() + 1, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
    _lower_priority()
    while descriptors := socket.recv_fds(control, 1, 2)[1]:
        sockets = [socket.socket(fileno=descriptor) for descriptor in descriptors]
        threading.Thread(target=_run_job, args=(executor, *sockets), daemon=True).start()


def _lower_priority() -> None:
    os.nice(40)  # The kernel clamps it to the lowest priority.
    if sys.platform == "linux":
        with contextlib.suppress(OSError, psutil.Error):  # A sandbox may refuse either call.
            # Unlike a nice value, this policy lets a worker preempt the process at once.
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
            # It implies the idle I/O class, whose starved writes would hold up a shared journal.
            psutil.Process().ionice(psutil.IOPRIO_CLASS_BE, _LOWEST_IO_PRIORITY)


def _run_job(executor: JobExecutor, channel: socket.socket, *streams: socket.socket) -> None:
    def is_cancelled() -> bool:
        with contextlib.suppress(BlockingIOError):
            return not channel.recv(1, socket.MSG_DONTWAIT)
        return False

    with channel, channel.makefile("rb") as file:
        job: RequestJob | ServeJob = pickle.load(file)
        if isinstance(job, ServeJob):
            try:
                executor.serve_segment(job, *streams)
            except (OSError, InputError) as error:
                log_warning("segment_not_sent", error=error)
            return
        try:
            completion = executor.execute_request(job, is_cancelled)
        except (OSError, InputError) as error:
            completion = StorageCompletion(job.request, str(error))
        if completion.error and isinstance(job.request, FetchSegment):
            sector = job.replica.location.sector
            log_warning("segment_not_fetched", sector=sector, error=completion.error)
        with contextlib.suppress(OSError):
            channel.sendall(pickle.dumps(completion))
