"""Seals decided grants and hello replies, and collects the datagrams to send to poles."""

from collections.abc import Container, Sequence
from typing import Final

from polefuse.constants import GRANT_WINDOW_FRAMES, LATEST_CLOSE_NS, PLAN_HORIZON_FRAMES
from polefuse.replication.values import NO_FRAME, Owner
from polefuse.server.sector.bundles import SectorBundles
from polefuse.server.sector.collection import FrameCollection
from polefuse.server.sector.frame_plan import GrantSet, decode_boots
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

# A boot's first grant is planned for at most this many frames after its hello.
_NEW_BOOT_FRAMES: Final = PLAN_HORIZON_FRAMES + GRANT_WINDOW_FRAMES

Datagrams = list[tuple[bytes, Address]]
# Frames, their grants, the pole rows to include, and the collection whose receivers apply.
_Part = tuple[range, GrantSet, Container[int], FrameCollection]


def _collect_records(parts: list[_Part]) -> dict[tuple[int, int], list[GrantRecord]]:
    """Return the records of parts by pole row and boot ID."""
    records: dict[tuple[int, int], list[GrantRecord]] = {}
    for frames, grants, pole_rows, routed_like in parts:
        boots, first_frame, frame_count = decode_boots(grants.boots), frames.start, len(frames)
        receivers_frame, receivers = routed_like.frame, routed_like.plan.receivers
        for row, body in grants.select_grants(pole_rows):
            record = GrantRecord(first_frame, frame_count, receivers_frame, receivers, body)
            records.setdefault((row, boots[row].boot_id), []).append(record)
    return records


class Downlink:
    """The sending side of one replica run."""

    def __init__(
        self,
        identity: Owner,
        sessions: SessionTable,
        ledger: GrantLedger,
        settings: SectorSettings,
        bundles: SectorBundles,
    ) -> None:
        self._node, self._sessions, self._ledger = identity.node, sessions, ledger
        self._settings, self._bundles = settings, bundles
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
        """Queue this replica's share of the newly decided grants of collection.

        windows are those that cover its frame, then that of its plan. Receivers send in rotation.
        """
        frame, receivers = collection.frame, collection.plan.receivers
        previous, self._newest = self._newest, collection
        if previous and receivers != previous.plan.receivers:
            self._rerouted_frame = frame
        parts = self._list_new_boot_parts(collection, windows)
        if receivers[frame % len(receivers)] == self._node:
            parts += self._list_regular_parts(collection, previous, windows)
        if parts and time_ns < collection.capture_ns + LATEST_CLOSE_NS:
            self._queue_parts(parts, collection.pole_ids)

    def repeat_window(self, pole_row: int, upload_frame: int) -> None:
        """Queue the window grant after upload_frame, which the pole reports as missing."""
        window, newest = self._ledger.get_newest_window(pole_row), self._newest
        if not (window and newest):
            return
        if upload_frame < window.frames.start and newest.frame < window.frames.stop:
            self._queue_parts([(window.frames, window.grants, {pole_row}, newest)], newest.pole_ids)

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
        """Use settings in hello replies. Announce changed addresses or bundles, twice."""
        previous, self._settings = self._settings, settings
        has_same_bundles = settings.sector.bundle_hashes == previous.sector.bundle_hashes
        if has_same_bundles and settings.addresses == previous.addresses:
            return
        announcements = [
            (self._seal_reply(pole, session.boot_id, None, 0, 0), session.address)
            for pole, session in self._sessions.by_pole.items()
            if session.address is not None
        ]
        self._datagrams += announcements
        self._repeated_replies += announcements

    def _list_new_boot_parts(
        self, collection: FrameCollection, windows: Sequence[Window]
    ) -> list[_Part]:
        """Return the first grants of new boots, which every replica sends, windows twice.

        Only one replica may know such a pole's address, and the pole cannot yet report a loss.
        """
        frame, oldest_frame = collection.frame, collection.frame - _NEW_BOOT_FRAMES
        if self._sessions.newest_boot_frame <= oldest_frame:
            return []
        grant_sets = [(range(frame, frame + 1), collection.plan.frame_grants)]
        grant_sets += [(item.frames, item.grants) for item in windows if item.frames.start >= frame]
        parts: list[_Part] = []
        for frames, grants in grant_sets:
            boots = decode_boots(grants.boots).items()
            rows = {row for row, boot in boots if boot.boot_frame > oldest_frame}
            parts.append((frames, grants, rows, collection))
        return parts

    def _list_regular_parts(
        self,
        collection: FrameCollection,
        previous: FrameCollection | None,
        windows: Sequence[Window],
    ) -> list[_Part]:
        """Return the plan's grants and a copy of the previous frame grants.

        After a change of receivers, two plans also repeat the windows that are in effect.
        """
        frame, all_rows = collection.frame, range(len(collection.pole_ids))
        parts = [(range(frame, frame + 1), collection.plan.frame_grants, collection)]
        if previous and previous.frame == frame - 1 and previous.pole_ids == collection.pole_ids:
            parts.append((range(frame - 1, frame), previous.plan.frame_grants, previous))
        for window in windows if frame <= self._rerouted_frame + 1 else windows[-1:]:
            frames = range(max(window.frames.start, frame), window.frames.stop)
            parts.append((frames, window.grants, collection))
        return [
            (frames, grants, all_rows, item) for frames, grants, item in parts if grants.pole_rows
        ]

    def _queue_parts(self, parts: list[_Part], pole_ids: Sequence[int]) -> None:
        """Queue one datagram per pole with grants in parts; more if they do not fit."""
        sessions = self._sessions.get_row_sessions(pole_ids)
        for (row, boot_id), records in _collect_records(parts).items():
            if (session := sessions[row]) is None or session.address is None:
                continue
            bodies = [encode_downlink_body(records)]
            if len(bodies[0]) > MAX_DOWNLINK_BODY_BYTES:
                bodies = [encode_downlink_body([record]) for record in records]
            for body in bodies:
                datagram = self._sealer.seal_datagram(
                    session.key, GRANT_TYPE, boot_id, pole_ids[row], row, body
                )
                self._datagrams.append((datagram, session.address))

    def _seal_reply(
        self, pole: int, boot_id: int, hello_frame: int | None, arrival_ns: int, time_ns: int
    ) -> bytes:
        revision, addresses = self._settings.revision, self._settings.addresses
        hashes = self._bundles.list_hashes(self._settings)
        reply = HelloReply(hello_frame, arrival_ns, time_ns, hashes, revision, addresses)
        key, body = self._sessions.by_pole[pole].key, encode_downlink_body(reply)
        return self._sealer.seal_datagram(key, HELLO_REPLY_TYPE, boot_id, pole, 0, body)
