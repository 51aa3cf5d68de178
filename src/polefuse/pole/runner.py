"""Runs a PoleAgent with real clocks, UDP sockets and an Encoder."""

import logging
import secrets
import select
import socket
import threading
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final

import numpy as np

from polefuse.codec.bundle import BUILT_IN_NAMES, ModelBundle, load_bundle
from polefuse.config.pole_file import PoleFile, load_pole_file
from polefuse.constants import (
    FRAME_PERIOD_NS,
    FRAME_PERIOD_S,
    MILLISECOND_NS,
    SECOND_NS,
    TOKENS_PER_POLE,
)
from polefuse.errors import InputError
from polefuse.pole.agent import ENCODER_TIMEOUT_NS, PoleAgent
from polefuse.pole.clock import ClockReading
from polefuse.pole.declaration import convert_field_of_view
from polefuse.pole.encoder import (
    EncodedFrame,
    Encoder,
    EncoderOutput,
    NoView,
    SensorOutput,
    ServiceState,
)
from polefuse.pole.installation import Installation
from polefuse.pole.replica_directory import Endpoint, ReplicaDirectory
from polefuse.pole.upload_builder import compile_pole_kernels
from polefuse.pole.views import EncoderFailure
from polefuse.wire.hello import parse_hello

_RECEIVE_BUFFER_BYTES: Final = 2048
# A frame is skipped if the encoder is still busy this long after its capture time.
_MAX_CAPTURE_DELAY_NS: Final = FRAME_PERIOD_NS // 4
_MAINTENANCE_INTERVAL_S: Final = 0.2
# Exceeds three of the longest hello periods.
_CONTACT_TIMEOUT_NS: Final = 20 * SECOND_NS
# An encoder's traceback or slowness is logged at most once in this time.
_ENCODER_LOG_INTERVAL_NS: Final = 60 * SECOND_NS

logger = logging.getLogger(__name__)


def run_pole(
    pole_path: str | Path,
    encoder: Encoder,
    *,
    bundle: str | Path | None = None,
    stop_event: threading.Event | None = None,
) -> None:
    """Serve grants with the tokens of encoder until stop_event is set.

    encoder.encode_frame is called on this thread at each frame's capture time. If it raises an
    Exception, the pole is blind for that frame.

    Args:
        pole_path: The pole's key file. It is rewritten when the sector moves to other nodes,
            and a new key in it takes effect without a restart.
        bundle: A shipped bundle's name or a bundle directory, instead of the key file's.
        stop_event: Also set by this function before it returns or raises.

    Raises:
        InputError: A file or the encoder's first output is invalid, or every replica has answered
            with another bundle since the start.
    """
    path = Path(pole_path)
    pole_file = load_pole_file(path)
    model = load_pole_bundle(path, pole_file, bundle)
    logger.info("pole %s: loading the kernels of bundle %s", pole_file.name, model.name)
    compile_pole_kernels(model)
    _PoleRunner(path, pole_file, model, stop_event or threading.Event()).run_threads(encoder)


def load_pole_bundle(path: Path, pole_file: PoleFile, bundle: str | Path | None) -> ModelBundle:
    """Load bundle, or else the bundle that pole_file, which was read from path, names."""
    if bundle is None:
        name = pole_file.bundle
        bundle = name if name in BUILT_IN_NAMES else path.parent / name
    return load_bundle(bundle)


def _read_clocks() -> ClockReading:
    return time.monotonic_ns(), time.time_ns()


def _draw_boot_id() -> int:
    return secrets.randbits(63) or 1


def _convert_output(output: EncoderOutput, bundle: ModelBundle) -> EncoderOutput:
    """Return output with the agent's dtypes, or raise an InputError that says what is invalid."""
    if isinstance(output, Mapping):
        return {sensor: _convert_view(view, bundle) for sensor, view in output.items()}
    return _convert_view(output, bundle)


def _convert_view(output: SensorOutput, bundle: ModelBundle) -> SensorOutput:
    if isinstance(output, NoView):
        return output
    if not isinstance(output, EncodedFrame):
        name = type(output).__name__
        raise InputError(f"encode_frame returned {name}, expected EncodedFrame or NoView")
    field = output.field_of_view_m
    field = None if field is None else convert_field_of_view(field)
    try:
        with np.errstate(over="ignore"):
            encoded = EncodedFrame(
                np.array(output.tokens, np.float16, order="C"),
                np.array(output.salience, np.float32, order="C"),
                np.array(output.location_xy_m, np.float32, order="C"),
                None if output.capture_ns is None else int(output.capture_ns),
                bool(output.is_truncated),
                bool(output.is_clock_unknown),
                field,
            )
    except (TypeError, ValueError, OverflowError) as error:
        raise InputError(f"encode_frame returned a field of the wrong type: {error}") from None
    shapes = (encoded.tokens.shape, encoded.salience.shape, encoded.location_xy_m.shape)
    expected = ((TOKENS_PER_POLE, bundle.token_width), (TOKENS_PER_POLE,), (TOKENS_PER_POLE, 2))
    if shapes != expected:
        raise InputError(
            f"the encoder's tokens, salience and location_xy_m have shapes {shapes}, "
            f"but bundle {bundle.name} needs {expected}"
        )
    return encoded


class _PoleRunner:
    """Three threads: the encoder's, the network's, and one for name lookups and logging."""

    def __init__(
        self, path: Path, pole_file: PoleFile, bundle: ModelBundle, stop_event: threading.Event
    ) -> None:
        self._name, self._bundle, self._stop_event = pole_file.name, bundle, stop_event
        self._directory = ReplicaDirectory(path, pole_file)
        self._installation = Installation(path, pole_file, bundle.token_width)
        self._agent = PoleAgent(pole_file, bundle, _draw_boot_id(), _read_clocks())
        self._agent_lock = threading.Lock()
        self._wake_reader, self._wake_writer = socket.socketpair()
        self._sockets: dict[socket.AddressFamily, socket.socket] = {}
        self._is_first_output = True
        self._is_bundle_confirmed = False  # a replica has answered with this pole's bundle
        self._log_times_ns: dict[str, int] = {}  # by message format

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
        agent, previous_frame, encoder_hash = self._agent, None, None
        set_bundle = getattr(encoder, "set_bundle", None)
        set_service_state = getattr(encoder, "set_service_state", None)
        while not self._stop_event.is_set():
            if set_bundle and encoder_hash != agent.bundle_hash:
                set_bundle(agent.bundles[encoder_hash := agent.bundle_hash])
            with self._agent_lock:
                now = _read_clocks()
                frame, time_ns = agent.get_nearest_frame(now), agent.clock.read_time_ns(now)
            delay_ns = time_ns - agent.get_capture_ns(frame)
            if frame == previous_frame or not 0 <= delay_ns <= _MAX_CAPTURE_DELAY_NS:
                self._stop_event.wait(-delay_ns % FRAME_PERIOD_NS / SECOND_NS)
                continue
            if set_service_state:
                set_service_state(ServiceState(agent.clock.wall_error_ns, agent.pose))
            output, previous_frame = self._call_encoder(encoder, frame), frame
            with self._agent_lock:
                agent.submit_frame(_read_clocks(), frame, output)
            self._wake_writer.send(b"\0")

    def _call_encoder(self, encoder: Encoder, frame: int) -> EncoderOutput | EncoderFailure:
        start_ns = time.monotonic_ns()
        try:
            output = encoder.encode_frame(frame)
        except Exception as error:
            self._log_encoder_warning("encode_frame raised an exception", error=error)
            return EncoderFailure(f"encode_frame raises {type(error).__name__}")
        if (duration_ns := time.monotonic_ns() - start_ns) > ENCODER_TIMEOUT_NS:
            self._log_encoder_warning(
                "encode_frame took %d ms; above %d ms, a view is sent with a later frame",
                duration_ns // MILLISECOND_NS,
                ENCODER_TIMEOUT_NS // MILLISECOND_NS,
            )
        is_first, self._is_first_output = self._is_first_output, False
        try:
            return _convert_output(output, self._bundle)
        except InputError as error:
            if is_first:
                raise  # an installation error, which no retry repairs
            return EncoderFailure(str(error))

    def _log_encoder_warning(
        self, message: str, *arguments: int, error: Exception | None = None
    ) -> None:
        if time.monotonic_ns() >= self._log_times_ns.get(message, 0):
            self._log_times_ns[message] = time.monotonic_ns() + _ENCODER_LOG_INTERVAL_NS
            logger.warning("pole %s: %s", self._name, message % arguments, exc_info=error)

    def _run_network(self) -> None:
        agent = self._agent
        while not self._stop_event.is_set():
            routes = list(self._directory.routes.values())
            with self._agent_lock:
                agent.extra_header_bytes = max(
                    (route.extra_header_bytes for route in routes), default=0
                )
                datagrams = agent.poll_datagrams(_read_clocks())
                deadline_ns = agent.get_deadline_ns()
            for node, datagram in datagrams:
                self._send_datagram(node, datagram)
            timeout_s = min(max(deadline_ns - time.monotonic_ns(), 0) / SECOND_NS, FRAME_PERIOD_S)
            sockets = [self._wake_reader, *self._sockets.values()]
            for readable in select.select(sockets, [], [], timeout_s)[0]:
                self._receive_datagram(readable)

    def _send_datagram(self, node: int, datagram: bytes) -> None:
        if (route := self._directory.routes.get(node)) is None:
            return
        if parse_hello(datagram) is None:
            self._transmit_datagram(route.upload_endpoint, datagram)
            return
        for _ in route.endpoints:
            if self._transmit_datagram(route.select_hello_endpoint(), datagram):
                return

    def _transmit_datagram(self, endpoint: Endpoint, datagram: bytes) -> bool:
        """Return whether datagram left. Without a route, it is lost like any other."""
        family, address = endpoint
        try:
            if family not in self._sockets:
                self._sockets[family] = socket.socket(family, socket.SOCK_DGRAM)
                self._sockets[family].setblocking(False)
            self._sockets[family].sendto(datagram, address)
        except OSError:
            return False
        return True

    def _receive_datagram(self, readable: socket.socket) -> None:
        try:
            datagram = readable.recv(_RECEIVE_BUFFER_BYTES)
        except OSError:
            return
        if readable is self._wake_reader:
            return
        with self._agent_lock:
            node = self._agent.receive_datagram(_read_clocks(), datagram)
        if node is not None:
            self._directory.routes[node].confirm_endpoint()

    def _apply_installed_files(self) -> None:
        agent, installation = self._agent, self._installation
        if key := installation.read_new_key():
            logger.info("pole %s: switching to the new key", self._name)
            with self._agent_lock:
                agent.set_key(key, _draw_boot_id())
        with self._agent_lock:
            hashes = {item for items in agent.accepted_hashes.values() for item in items}
            has_all_replies = all(item.node in agent.accepted_hashes for item in agent.replicas)
        for bundle in installation.load_new_bundles(hashes - agent.bundles.keys()):
            logger.info("pole %s: loaded bundle %s", self._name, bundle.hash)
            with self._agent_lock:
                agent.add_bundle(bundle)
        # Only a newly started pole exits. Later, it is more likely that a node is wrong.
        self._is_bundle_confirmed |= not hashes.isdisjoint(agent.bundles)
        if has_all_replies and not self._is_bundle_confirmed:
            raise InputError(
                f"pole {self._name} is refused because of a wrong bundle: {self._bundle.name} has "
                f"hash {self._bundle.hash}, but the service uses {', '.join(sorted(hashes))}"
            )

    def _run_maintenance(self) -> None:
        logged = None
        while not self._stop_event.wait(_MAINTENANCE_INTERVAL_S):
            self._directory.update_replicas(self._agent.replicas)
            self._apply_installed_files()
            if (state := self._describe_state()) != logged:
                logger.log(state[0], "pole %s: %s", self._name, state[1])
                logged = state

    def _describe_state(self) -> tuple[int, str]:
        """Return a log level and a message."""
        agent = self._agent
        with self._agent_lock:
            now = _read_clocks()
            time_ns = agent.clock.read_time_ns(now)
            grant_age_ns = time_ns - agent.get_capture_ns(agent.newest_granted_frame)
            fault = agent.views.describe_fault(time_ns)
        addresses = ", ".join(f"{replica.host}:{replica.port}" for replica in agent.replicas)
        if now[0] - agent.reply_monotonic_ns > _CONTACT_TIMEOUT_NS:
            causes = "they are down or unreachable over UDP, or this pole's key is not valid"
            return logging.WARNING, f"no reply from {addresses}: {causes}"
        if not agent.clock.is_verified:
            return logging.INFO, f"sending hellos to {addresses}"
        if fault:
            return logging.WARNING, f"cannot see: {fault}"
        for replica in agent.replicas:
            hashes = agent.accepted_hashes.get(replica.node, (agent.bundle_hash,))
            if agent.bundle_hash not in hashes:
                return logging.WARNING, f"{replica.host}:{replica.port} uses another bundle"
            if hashes[0] not in agent.bundles:
                path = self._installation.get_archive_path(hashes[0])
                return logging.WARNING, f"using the previous bundle until {path} is installed"
        if abs(agent.clock.wall_error_ns) > _MAX_CAPTURE_DELAY_NS:
            error_ms = round(agent.clock.wall_error_ns // MILLISECOND_NS, -1)
            return logging.WARNING, f"system clock error is {error_ms:+} ms; using the service's"
        is_granted = grant_age_ns < _CONTACT_TIMEOUT_NS
        return logging.INFO, "receiving grants" if is_granted else "connected, without grants"
