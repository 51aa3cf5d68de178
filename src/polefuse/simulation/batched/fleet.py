"""The poles of one sector, whose uploads are built a frame at a time. It performs no I/O."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.tables import TablesReference
from polefuse.config.pole_file import PoleFile
from polefuse.constants import TOKENS_PER_POLE
from polefuse.native.ciphers import Operation
from polefuse.native.uploads import BootCiphers
from polefuse.planner.networks import load_networks
from polefuse.pole.agent import PoleAgent
from polefuse.pole.clock import ClockReading
from polefuse.pole.selection import TOKEN_STATE, build_default_hint
from polefuse.simulation.batched.uploads import (
    GRANT_STATE,
    POLE_STATE,
    SPENT_NS,
    Selectors,
    Views,
    accept_grants,
    build_uploads,
)
from polefuse.simulation.pole_fleet import AgentFleet
from polefuse.simulation.radio.datagrams import (
    LOST_NS,
    Datagram,
    Datagrams,
    concatenate_datagrams,
    pack_datagrams,
)
from polefuse.simulation.recording.grants import GRANT, read_grants
from polefuse.simulation.scheduler import Scheduler
from polefuse.simulation.sector_context import SectorContext
from polefuse.wire.crypto import PoleKey
from polefuse.wire.downlink import GRANT_TYPE
from polefuse.wire.hello import compute_bundle_tag
from polefuse.wire.long_range import derive_long_range_bundle
from polefuse.wire.upload import FRAME_WINDOW

# By node ID: the newest frame that each pole row has uploaded to it.
_UploadFrames = dict[int, NDArray[np.int64]]


class _Encoder(NamedTuple):
    """The arguments of build_uploads for one bundle."""

    bundle_tag: int
    selectors: Selectors
    tables: TablesReference
    long_range_tables: TablesReference


def _create_encoder(bundle: ModelBundle, pole_count: int) -> _Encoder:
    states = np.zeros((pole_count, TOKENS_PER_POLE), TOKEN_STATE)
    selectors = states, load_networks().token, build_default_hint()
    references = bundle.reference, derive_long_range_bundle(bundle).reference
    return _Encoder(compute_bundle_tag(bundle.hash), selectors, *references)


class _HelloAgent(PoleAgent):
    """An agent that gets no grants. It shares its state with the kernels that spend them."""

    def __init__(
        self,
        pole_file: PoleFile,
        bundle: ModelBundle,
        boot_id: int,
        now: ClockReading,
        shared: tuple[NDArray[np.void], int, _UploadFrames],
    ) -> None:
        """shared is the sector's POLE_STATE table, this pole's row, and the upload frames."""
        super().__init__(pole_file, bundle, boot_id, now)
        poles, self._row, self._upload_frames = shared
        self._state, boot = poles[self._row], self._boots[0]
        self._ciphers = BootCiphers(boot.key, boot.boot_id, Operation.ENCRYPT_CCM)
        self._state["boot_id"], self._state["ciphers"] = boot.boot_id, self._ciphers.handles
        self._state["extra_header_bytes"] = self.extra_header_bytes

    def receive_datagram(self, now: ClockReading, datagram: bytes) -> int | None:
        self._load_state()
        node = super().receive_datagram(now, datagram)
        if not self._state["is_clock_verified"]:
            self._state["verified_ns"] = now[0]
        self._state["is_clock_verified"] = self.clock.is_verified
        self._state["long_tag_end_frame"] = self._long_tag_end_frame
        return node

    def _poll_hello(self, time_ns: int) -> list[tuple[int, bytes]]:
        self._load_state()
        if datagrams := super()._poll_hello(time_ns):
            self._state["hello_frame"] = self._get_frame(time_ns)
        return datagrams

    def _load_state(self) -> None:
        state, hellos = self._state, self._hellos
        if (frame := int(state["newest_granted_frame"])) > self.newest_granted_frame:
            self.newest_granted_frame, self._is_acknowledged = frame, False
        if frame := int(state["replaced_hello_frame"]):
            hellos.mark_slot_used(frame)
        if state["needs_hello"]:
            state["needs_hello"] = False
            hellos.request_hello()
        for node, frames in self._upload_frames.items():
            hellos.upload_frames[node] = frames.item(self._row)


class BatchedFleet(AgentFleet):
    """Production agents send the hellos. read_views returns the views of a step of the world."""

    def __init__(
        self, context: SectorContext, now_ns: int, read_views: Callable[[int], Views]
    ) -> None:
        super().__init__(context, Scheduler(now_ns), self._queue_hello)
        pole_count = context.layout.pole_count
        self._read_views = read_views
        self._keys = {pole: PoleKey(secret) for pole, secret in context.pole_keys.items()}
        self._poles = np.zeros(pole_count, POLE_STATE)
        self._grants = np.zeros((FRAME_WINDOW, pole_count), GRANT)
        self._grant_states = np.zeros((FRAME_WINDOW, pole_count), GRANT_STATE)
        self._due_ns = self._grant_states["due_ns"]
        self._due_ns[:] = SPENT_NS
        self._upload_frames: _UploadFrames = {}
        bundles = [context.bundle, *(bundle for _, bundle in context.rollouts)]
        self._encoders = {item.hash: _create_encoder(item, pole_count) for item in bundles}.values()
        self._hellos: list[Datagram] = []
        self._unsent: list[Datagrams] = []  # each sorted by sent_ns

    def receive_datagrams(self, downlink: Datagrams) -> None:
        """Take datagrams, each of which counts from its delivered_ns."""
        payloads, table = downlink.list_payloads(), downlink.table
        for index, payload in enumerate(payloads):
            if payload and payload[0] != GRANT_TYPE:
                row, _, _, delivered_ns, _, _ = table.item(index)
                self._scheduler.call_at(delivered_ns, self.receive_datagram, row, payload)
        if len(grants := read_grants(self._keys, payloads)[0]):
            self._accept_grants(grants, downlink)

    def take_datagrams(self, end_ns: int) -> Datagrams | None:
        """Advance to end_ns, by at most one frame period, and return what the poles have sent."""
        self._scheduler.run_until(end_ns)
        newest_frame = self._context.layout.get_frame(end_ns - 1)
        for frame in (newest_frame - 1, newest_frame):
            if self._due_ns[frame % FRAME_WINDOW].min() < end_ns:
                self._build_uploads(frame, end_ns)
        sent = [pack_datagrams(self._hellos)] if self._hellos else []
        batches, self._unsent, self._hellos = self._unsent, [], []
        for batch in batches:
            if sent_count := batch.table["sent_ns"].searchsorted(end_ns):
                sent.append(batch.select_rows(slice(sent_count)))
            if sent_count < len(batch.table):
                self._unsent.append(batch.select_rows(slice(sent_count, None)))
        if len(sent) > 1:
            return concatenate_datagrams(sent).sort_by("sent_ns")
        return sent[0] if sent else None

    def compile_kernels(self) -> None:
        """Call the kernels without any effect."""
        empty = pack_datagrams([])
        self._accept_grants(read_grants(self._keys, [])[0], empty)
        self._build_uploads(self._context.warm_up_frame - 1, 0)

    def _accept_grants(self, grants: NDArray[np.void], downlink: Datagrams) -> None:
        rings, phase_ns = (self._grant_states, self._grants), self._context.layout.phase_ns
        accept_grants(self._poles, *rings, grants, downlink.table, phase_ns)

    def _build_uploads(self, frame: int, end_ns: int) -> None:
        context = self._context
        views = self._read_views(frame - context.warm_up_frame)
        rings, capture_ns = (self._grant_states, self._grants), context.layout.get_capture_ns(frame)
        for bundle_tag, selectors, tables, long_range_tables in self._encoders:
            table, content = build_uploads(
                self._poles,
                *rings,
                frame,
                capture_ns,
                end_ns,
                views,
                bundle_tag,
                selectors,
                tables,
                long_range_tables,
            )
            self._unsent.append(Datagrams(table, content.tobytes()).sort_by("sent_ns"))
            for node in set(table["node"].tolist()):
                if node not in self._upload_frames:
                    self._upload_frames[node] = np.zeros(len(self._poles), np.int64)
                self._upload_frames[node][table["pole_row"][table["node"] == node]] = frame

    def _queue_hello(self, row: int, node: int, payload: bytes) -> None:
        self._hellos.append((row, node, self._scheduler.now_ns, LOST_NS, payload))

    def _create_agent(self, row: int, boot_id: int) -> PoleAgent:
        arguments = self._pole_files[row], self._context.bundle, boot_id, self._read_clock(row)
        return _HelloAgent(*arguments, (self._poles, row, self._upload_frames))

    def _power_off(self, rows: list[int]) -> None:
        super()._power_off(rows)
        for table in (self._poles, *(item.selectors[0] for item in self._encoders)):
            table[rows] = np.zeros((), table.dtype)
        self._grant_states[:, rows] = 0, 0, SPENT_NS
        for frames in self._upload_frames.values():
            frames[rows] = 0
