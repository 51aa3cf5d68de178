"""Runs a PoleAgent with real clocks, UDP sockets and an Encoder."""

import contextlib
import logging
import secrets
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final

import numpy as np

from polefuse.codec.bundle import SHIPPED_NAMES, ModelBundle, load_bundle
from polefuse.config.pole_file import PoleFile, load_pole_file
from polefuse.constants import FRAME_PERIOD_NS, FRAME_PERIOD_S, MILLISECOND_NS, SECOND_NS
from polefuse.errors import InputError
from polefuse.pole.agent import PoleAgent
from polefuse.pole.clock import ClockReading
from polefuse.pole.encoder import EncodedFrame, Encoder, EncoderOutput, NoView
from polefuse.pole.replica_directory import ReplicaDirectory
from polefuse.pole.upload_builder import compile_pole_kernels

_RECEIVE_BUFFER_BYTES: Final = 2048
# A frame is skipped if the encoder is still busy this long after its capture time.
_MAX_CAPTURE_DELAY_NS: Final = FRAME_PERIOD_NS // 4
_MAINTENANCE_INTERVAL_S: Final = 0.2
# Exceeds three of the longest hello periods.
_CONTACT_TIMEOUT_NS: Final = 20 * SECOND_NS

logger = logging.getLogger(__name__)


def run_pole(
    pole_path: str | Path,
    encoder: Encoder,
    *,
    bundle: str | Path | None = None,
    stop_event: threading.Event | None = None,
) -> None:
    """Serve grants with the tokens of encoder until stop_event is set.

    encoder.encode_frame is called on this thread at each frame's capture time.

    Args:
        pole_path: The pole's key file. It is rewritten when the sector moves to other nodes.
        bundle: A shipped bundle's name or a bundle directory, instead of the key file's.
        stop_event: Also set by this function before it returns or raises.

    Raises:
        InputError: A file or an encoded frame is invalid, or the service uses another bundle.
    """
    path = Path(pole_path)
    pole_file = load_pole_file(path)
    if bundle is None:
        name = pole_file.bundle
        bundle = name if name in SHIPPED_NAMES else path.parent / name
    model = load_bundle(bundle)
    logger.info("pole %s: loading the kernels of bundle %s", pole_file.name, model.name)
    compile_pole_kernels(model)
    _PoleRunner(path, pole_file, model, stop_event or threading.Event()).run_threads(encoder)


def _read_clocks() -> ClockReading:
    return time.monotonic_ns(), time.time_ns()


def _copy_view(encoded: EncoderOutput) -> EncoderOutput:
    """Return a copy with the agent's dtypes, so that the encoder may reuse its arrays."""
    if isinstance(encoded, NoView):
        return encoded
    if not isinstance(encoded, EncodedFrame):
        raise InputError(f"encode_frame returned {type(encoded).__name__}, expected EncodedFrame")
    with np.errstate(over="ignore"):
        tokens = np.array(encoded.tokens, np.float16, order="C")
    salience = np.array(encoded.salience, np.float32, order="C")
    return EncodedFrame(tokens, salience, np.array(encoded.location_xy_m, np.float32, order="C"))


class _PoleRunner:
    """Three threads: the encoder's, the network's, and one for name lookups and logging."""

    def __init__(
        self, path: Path, pole_file: PoleFile, bundle: ModelBundle, stop_event: threading.Event
    ) -> None:
        self._name, self._bundle, self._stop_event = pole_file.name, bundle, stop_event
        self._directory = ReplicaDirectory(path, pole_file)
        self._agent = PoleAgent(pole_file, bundle, secrets.randbits(63) or 1, _read_clocks())
        self._agent_lock = threading.Lock()
        self._wake_reader, self._wake_writer = socket.socketpair()
        self._sockets: dict[socket.AddressFamily, socket.socket] = {}

    def run_threads(self, encoder: Encoder) -> None:
        with self._wake_reader, self._wake_writer, ThreadPoolExecutor(2, "pole") as executor:
            futures = [executor.submit(self._run_network), executor.submit(self._run_maintenance)]
            for future in futures:
                future.add_done_callback(lambda _: self._stop_event.set())
            try:
                self._run_encoder(encoder)
            finally:
                self._stop_event.set()
        for udp_socket in self._sockets.values():
            udp_socket.close()
        for future in futures:
            future.result()

    def _run_encoder(self, encoder: Encoder) -> None:
        agent, previous_frame = self._agent, None
        while not self._stop_event.is_set():
            with self._agent_lock:
                now = _read_clocks()
                frame, time_ns = agent.get_nearest_frame(now), agent.clock.read_time_ns(now)
            delay_ns = time_ns - agent.get_capture_ns(frame)
            if frame == previous_frame or not 0 <= delay_ns <= _MAX_CAPTURE_DELAY_NS:
                self._stop_event.wait(-delay_ns % FRAME_PERIOD_NS / SECOND_NS)
                continue
            encoded, previous_frame = _copy_view(encoder.encode_frame(frame)), frame
            with self._agent_lock:
                agent.submit_frame(_read_clocks(), frame, encoded)
            self._wake_writer.send(b"\0")

    def _run_network(self) -> None:
        agent = self._agent
        while not self._stop_event.is_set():
            with self._agent_lock:
                datagrams = agent.poll_datagrams(_read_clocks())
                deadline_ns = agent.get_deadline_ns()
            for node, datagram in datagrams:
                self._send_datagram(node, datagram)
            timeout_s = min(max(deadline_ns - time.monotonic_ns(), 0) / SECOND_NS, FRAME_PERIOD_S)
            sockets = [self._wake_reader, *self._sockets.values()]
            for readable in select.select(sockets, [], [], timeout_s)[0]:
                self._receive_datagram(readable)

    def _send_datagram(self, node: int, datagram: bytes) -> None:
        if (endpoint := self._directory.endpoints.get(node)) is None:
            return
        family, address = endpoint
        # While the modem has no route, datagrams are lost like any others.
        with contextlib.suppress(OSError):
            if family not in self._sockets:
                self._sockets[family] = socket.socket(family, socket.SOCK_DGRAM)
                self._sockets[family].setblocking(False)
            self._sockets[family].sendto(datagram, address)

    def _receive_datagram(self, readable: socket.socket) -> None:
        try:
            datagram = readable.recv(_RECEIVE_BUFFER_BYTES)
        except OSError:
            return
        if readable is self._wake_reader:
            return
        with self._agent_lock:
            self._agent.receive_datagram(_read_clocks(), datagram)
        if self._agent.service_bundle_hash not in (None, self._bundle.hash):
            raise InputError(
                f"pole {self._name} is refused because of a wrong bundle: {self._bundle.name} has "
                f"hash {self._bundle.hash}, but the service uses {self._agent.service_bundle_hash}"
            )

    def _run_maintenance(self) -> None:
        logged = None
        while not self._stop_event.wait(_MAINTENANCE_INTERVAL_S):
            self._directory.update_replicas(self._agent.replicas)
            if (state := self._describe_state()) != logged:
                logger.log(state[0], "pole %s: %s", self._name, state[1])
                logged = state

    def _describe_state(self) -> tuple[int, str]:
        """Return a log level and a message."""
        agent = self._agent
        with self._agent_lock:
            now = _read_clocks()
            grant_age_ns = agent.clock.read_time_ns(now) - agent.get_capture_ns(
                agent.newest_granted_frame
            )
        addresses = ", ".join(f"{replica.host}:{replica.port}" for replica in agent.replicas)
        if now[0] - agent.reply_monotonic_ns > _CONTACT_TIMEOUT_NS:
            causes = "they are down or unreachable over UDP, or this pole's key is not valid"
            return logging.WARNING, f"no reply from {addresses}: {causes}"
        if not agent.clock.is_verified:
            return logging.INFO, f"sending hellos to {addresses}"
        if abs(agent.clock.wall_error_ns) > _MAX_CAPTURE_DELAY_NS:
            error_ms = round(agent.clock.wall_error_ns // MILLISECOND_NS, -1)
            return logging.WARNING, f"system clock error is {error_ms:+} ms; using the service's"
        is_granted = grant_age_ns < _CONTACT_TIMEOUT_NS
        return logging.INFO, "receiving grants" if is_granted else "connected, without grants"
