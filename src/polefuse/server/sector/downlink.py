"""Seals decided grants and hello replies, and collects the datagrams to send to poles."""

from collections.abc import Sequence

from polefuse.constants import GRANT_WINDOW_FRAMES, LATEST_CLOSE_NS, PLAN_HORIZON_FRAMES
from polefuse.replication.values import NO_FRAME, Owner
from polefuse.server.sector.collection import FrameCollection
from polefuse.server.sector.frame_plan import PoleGrant
from polefuse.server.sector.grant_ledger import GrantLedger, Window
from polefuse.server.sector.sessions import Address, SessionTable
from polefuse.server.sector.settings import SectorSettings
from polefuse.wire.downlink import (
    GRANT_TYPE,
    HELLO_REPLY_TYPE,
    MAX_DOWNLINK_BODY_BYTES,
    DownlinkSealer,
    GrantRecord,
    HelloReply,
    encode_downlink_body,
)
from polefuse.wire.hello import Hello

Datagrams = list[tuple[bytes, Address]]
_Records = dict[tuple[int, int], list[GrantRecord]]  # by pole row and boot ID


def _add_records(
    records: _Records, frames: range, grants: dict[int, PoleGrant], routed_like: FrameCollection
) -> None:
    """Add grants for frames to records, with the receivers of routed_like."""
    first_frame, frame_count = frames.start, len(frames)
    receivers_frame, receivers = routed_like.frame, routed_like.plan.receivers
    for row, grant in grants.items():
        record = GrantRecord(first_frame, frame_count, receivers_frame, receivers, grant.body)
        records.setdefault((row, grant.boot_id), []).append(record)


def _select_new_boots(window: Window) -> dict[int, PoleGrant]:
    """Return the grants that may be a boot's first, whose loss the pole cannot report."""
    oldest_frame = window.frames.start - PLAN_HORIZON_FRAMES - GRANT_WINDOW_FRAMES
    grants = window.grants.by_row.items()
    return {row: grant for row, grant in grants if grant.boot_frame > oldest_frame}


class Downlink:
    """The sending side of one replica run."""

    def __init__(
        self,
        identity: Owner,
        sessions: SessionTable,
        ledger: GrantLedger,
        settings: SectorSettings,
        bundle_hash: str,
    ) -> None:
        self._node, self._sessions, self._ledger = identity.node, sessions, ledger
        self._settings, self._bundle_hash = settings, bundle_hash
        self._sealer = DownlinkSealer(identity.incarnation)
        self._datagrams: Datagrams = []
        self._repeated_replies: Datagrams = []
        self._newest: FrameCollection | None = None
        self._rerouted_frame = NO_FRAME  # the newest whose plan changed the receivers

    def take_datagrams(self) -> Datagrams:
        """Return the datagrams queued since the previous call."""
        datagrams, self._datagrams = self._datagrams, []
        return datagrams

    def queue_grants(
        self, time_ns: int, collection: FrameCollection, windows: Sequence[Window]
    ) -> None:
        """Queue the grants in the plan of collection, and a copy of the previous frame grants.

        windows are those that cover its frame, then that of its plan. After a change of receivers,
        all are sent with two plans. Receivers send in rotation, so copies leave different nodes.
        """
        frame, receivers = collection.frame, collection.plan.receivers
        previous, self._newest = self._newest, collection
        if previous and receivers != previous.plan.receivers:
            self._rerouted_frame = frame
        is_sender = receivers[frame % len(receivers)] == self._node
        if not is_sender or time_ns >= collection.capture_ns + LATEST_CLOSE_NS:
            return
        records: _Records = {}
        if previous and previous.frame == frame - 1 and previous.pole_ids == collection.pole_ids:
            copies = previous.plan.frame_grants.by_row
            _add_records(records, range(frame - 1, frame), copies, previous)
        grants = collection.plan.frame_grants.by_row
        _add_records(records, range(frame, frame + 1), grants, collection)
        for window in windows if frame <= self._rerouted_frame + 1 else windows[-1:]:
            frames = range(max(window.frames.start, frame), window.frames.stop)
            _add_records(records, frames, window.grants.by_row, collection)
        for window in windows:
            if window.frames.start == frame and window.is_changed:
                _add_records(records, window.frames, _select_new_boots(window), collection)
        self._queue_records(records, collection.pole_ids)

    def repeat_window(self, pole_row: int, upload_frame: int) -> None:
        """Queue the window grant after upload_frame, which the pole reports as missing."""
        window, newest = self._ledger.get_newest_window(pole_row), self._newest
        if not (window and newest and upload_frame < window.frames.start):
            return
        if (grant := window.grants.by_row.get(pole_row)) and newest.frame < window.frames.stop:
            records: _Records = {}
            _add_records(records, window.frames, {pole_row: grant}, newest)
            self._queue_records(records, newest.pole_ids)

    def queue_hello_reply(
        self, arrival_ns: int, time_ns: int, hello: Hello, address: Address
    ) -> None:
        """Queue the reply to hello. A pole that cannot upload until it has one gets it twice."""
        reply = self._seal_reply(hello.pole, hello.boot_id, hello.frame, arrival_ns, time_ns)
        self._datagrams.append((reply, address))
        if not hello.is_clock_verified:
            self._repeated_replies.append((reply, address))

    def repeat_replies(self) -> None:
        """Queue the second copies of the replies since the previous call."""
        self._datagrams += self._repeated_replies
        self._repeated_replies.clear()

    def announce_addresses(self, settings: SectorSettings) -> None:
        """Use settings in hello replies, and send every pole two now if the addresses differ."""
        previous, self._settings = self._settings, settings
        if settings is previous or settings.addresses == previous.addresses:
            return
        announcements = [
            (self._seal_reply(pole, session.boot_id, None, 0, 0), session.address)
            for pole, session in self._sessions.by_pole.items()
            if session.address is not None
        ]
        self._datagrams += announcements
        self._repeated_replies += announcements

    def _queue_records(self, records: _Records, pole_ids: Sequence[int]) -> None:
        """Queue one datagram per entry of records, or one per record if they do not fit."""
        sessions, seal_datagram = self._sessions.by_pole, self._sealer.seal_datagram
        for (row, boot_id), pole_records in records.items():
            session = sessions.get(pole := pole_ids[row])
            if session is None or session.address is None:
                continue
            bodies = [encode_downlink_body(pole_records)]
            if len(bodies[0]) > MAX_DOWNLINK_BODY_BYTES:
                bodies = [encode_downlink_body([record]) for record in pole_records]
            for body in bodies:
                datagram = seal_datagram(session.key, GRANT_TYPE, boot_id, pole, row, body)
                self._datagrams.append((datagram, session.address))

    def _seal_reply(
        self, pole: int, boot_id: int, hello_frame: int | None, arrival_ns: int, time_ns: int
    ) -> bytes:
        revision, addresses = self._settings.revision, self._settings.addresses
        reply = HelloReply(hello_frame, arrival_ns, time_ns, self._bundle_hash, revision, addresses)
        key, body = self._sessions.by_pole[pole].key, encode_downlink_body(reply)
        return self._sealer.seal_datagram(key, HELLO_REPLY_TYPE, boot_id, pole, 0, body)
