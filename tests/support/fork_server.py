"""Starts `python -m polefuse` by forking a process that has loaded its modules and kernels.

Each command is still a real process, with its own process group, descriptors and environment.
Any other command line starts a new interpreter, so a script can patch a module before its import.
"""

import atexit
import contextlib
import gc
import importlib
import json
import os
import pkgutil
import runpy
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

COMMAND = [sys.executable, "-m", "polefuse"]
# The interpreter and the libraries read these variables at start, so a fork would ignore a change.
_START_VARIABLE_PREFIXES = ("PYTHON", "NUMBA_", "XDG_", "LD_", "LC_", "LANG", "TZ", "SSL_", "HOME")
_MAX_REQUEST_BYTES = 2**20


class ForkedProcess:
    """A process of the fork server, with the waiting and signalling methods of subprocess.Popen."""

    def __init__(self, arguments, connection):
        self.args, self.returncode, self._connection = arguments, None, connection
        self.pid = self._receive_number()

    def poll(self):
        with contextlib.suppress(subprocess.TimeoutExpired):
            return self.wait(0)

    def wait(self, timeout=None):
        if self.returncode is None:
            poller = select.poll()
            poller.register(self._connection, select.POLLIN)
            if not poller.poll(None if timeout is None else 1000 * timeout):
                raise subprocess.TimeoutExpired(self.args, timeout)
            self.returncode = self._receive_number()
            self._connection.close()
        return self.returncode

    def send_signal(self, signal_number):
        if self.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)

    def terminate(self):
        self.send_signal(signal.SIGTERM)

    def kill(self):
        self.send_signal(signal.SIGKILL)

    def _receive_number(self):
        message = self._connection.recv(32)
        assert message, f"the fork server exited while it ran {self.args}"
        return int(message)


class _ForkServer:
    """The test process's end. The server is launched by the first request."""

    def __init__(self):
        self.start_variables = _select_start_variables(os.environ)
        self._lock, self._connection = threading.Lock(), None

    def fork_process(self, arguments, environment, descriptors):
        with self._lock:
            self._connection = self._connection or self._launch_server()
        request = json.dumps([arguments[len(COMMAND) :], dict(environment), str(Path.cwd())])
        connection, remote = _create_socket_pair()
        with remote:
            socket.send_fds(self._connection, [request.encode()], [remote.fileno(), *descriptors])
        return ForkedProcess(arguments, connection)

    def _launch_server(self):
        connection, remote = _create_socket_pair()
        # Threads do not survive a fork, and polefuse.cli.main would set this variable too late.
        environment = self.start_variables | {"OPENBLAS_NUM_THREADS": "1"}
        with remote:
            self._process = subprocess.Popen(
                [sys.executable, "-P", __file__],
                stdin=remote,
                stdout=subprocess.DEVNULL,
                env=environment,
            )
        return connection


def _select_start_variables(environment):
    items = environment.items()
    return {name: value for name, value in items if name.startswith(_START_VARIABLE_PREFIXES)}


def _create_socket_pair():
    return socket.socketpair(type=socket.SOCK_SEQPACKET)


_SERVER = _ForkServer()


def record_start_variables():
    """Make the current variables those of forked commands. Call it before the first command."""
    _SERVER.start_variables = _select_start_variables(os.environ)


def start_process(arguments, environment=os.environ, stdout=None, stderr=None):
    """Start arguments with an empty standard input. stdout and stderr are files, or inherited."""
    arguments = list(map(str, arguments))
    has_same_variables = _select_start_variables(environment) == _SERVER.start_variables
    with Path(os.devnull).open() as stdin:
        if arguments[: len(COMMAND)] == COMMAND and has_same_variables:
            files = enumerate((stdin, stdout, stderr))
            descriptors = [file.fileno() if file else inherited for inherited, file in files]
            return _SERVER.fork_process(arguments, environment, descriptors)
        return subprocess.Popen(
            arguments, env=environment, stdin=stdin, stdout=stdout, stderr=stderr, process_group=0
        )


def run_process(arguments, environment=os.environ):
    """Run arguments, and return a CompletedProcess with their output as text."""
    with tempfile.TemporaryFile("a+") as stdout, tempfile.TemporaryFile("a+") as stderr:
        process = start_process(arguments, environment, stdout, stderr)
        try:
            status = process.wait()
        finally:
            process.kill()
        stdout.seek(0)
        stderr.seek(0)
        return subprocess.CompletedProcess(process.args, status, stdout.read(), stderr.read())


def _preload_package():
    import polefuse.cli
    from polefuse.codec.bundle import load_bundle
    from polefuse.server.runtime.compilation import load_node_kernels

    for module in pkgutil.iter_modules(polefuse.cli.__path__, "polefuse.cli."):
        importlib.import_module(module.name)
    load_node_kernels(load_bundle("compact"), "marginal", report_progress=lambda _: None)
    gc.freeze()


def _serve_requests():
    """Fork a monitor for each request. Return the request in the monitor's child."""
    server = socket.socket(fileno=os.dup(0))
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # reaps the monitors
    while True:
        request, descriptors, _, _ = socket.recv_fds(server, _MAX_REQUEST_BYTES, 4)
        if not request:
            os._exit(0)
        if os.fork() == 0:
            break
        for descriptor in descriptors:
            os.close(descriptor)
    os.setpgid(0, 0)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    connection = socket.socket(fileno=descriptors[0])
    if process_id := os.fork():
        _monitor_process(process_id, server, connection)
    os.setpgid(0, 0)
    connection.send(b"%d" % os.getpid())
    connection.close()
    server.close()
    for target, descriptor in enumerate(descriptors[1:]):
        os.dup2(descriptor, target)
        os.close(descriptor)
    return json.loads(request)


def _monitor_process(process_id, server, connection):
    """Send the exit status of process_id, or kill its group if the test process exits first."""

    def kill_orphans():
        poller = select.poll()
        poller.register(server, select.POLLHUP)
        poller.poll()
        os.killpg(process_id, signal.SIGKILL)

    try:
        threading.Thread(target=kill_orphans, daemon=True).start()
        connection.send(b"%d" % os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
    finally:
        os._exit(0)


def _run_command(arguments, environment, working_directory):
    os.environ.clear()
    os.environ.update(environment)
    os.chdir(working_directory)
    # These streams have cached whether the server's own descriptors are seekable.
    sys.stdin = open(0, closefd=False)  # noqa: SIM115
    sys.stdout = open(1, "w", closefd=False)  # noqa: SIM115
    sys.stderr = open(2, "w", 1, errors="backslashreplace", closefd=False)  # noqa: SIM115
    sys.argv[1:] = arguments
    try:
        runpy.run_module("polefuse", run_name="__main__", alter_sys=True)
    except SystemExit as request:
        # Finalizing the interpreter would copy the preloaded heap, which takes 0.4 s.
        if isinstance(request.code, int) and threading.active_count() == 1:
            atexit._run_exitfuncs()
            sys.stdout.flush()
            sys.stderr.flush()
            os._exit(request.code)
        raise


if __name__ == "__main__":
    _preload_package()
    _run_command(*_serve_requests())
