"""Seals decided grants and hello replies, and collects the datagrams to send to poles."""

from collections.abc import Container, Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from polefuse.constants import (
    FRAMES_PER_SECOND,
    GRANT_WINDOW_FRAMES,
    LATEST_CLOSE_NS,
)
from polefuse.native.ciphers import NativeCipher
from polefuse.replication.limits import GRANT_HORIZON_FRAMES
from polefuse.sector.bundles import SectorBundles
from polefuse.sector.collection import FrameCollection
from polefuse.sector.datagram_batch import Address, pack_entry
from polefuse.sector.frame_plan import GrantSet, decode_boots
from polefuse.sector.grant_ledger import Window
from polefuse.sector.grant_sealing import GRANT_TARGET, GrantDrafts
from polefuse.sector.sessions import PoleSession, SessionTable
from polefuse.sector.settings import SectorSettings
from polefuse.storage.values import NO_FRAME, Owner
from polefuse.wire.address_proof import Challenge, compute_address_proof, seal_challenge
from polefuse.wire.downlink import (
    GRANT_TYPE,
    HELLO_REPLY_TYPE,
    DownlinkSealer,
    GrantRecord,
    HelloReply,
    encode_downlink_body,
)
from polefuse.wire.hello import Hello

# A boot's first grant is planned for at most this many frames after its hello.
_NEW_BOOT_FRAMES: Final = GRANT_HORIZON_FRAMES + GRANT_WINDOW_FRAMES
_MAX_CACHED_TARGET_TABLES: Final = 4 * GRANT_WINDOW_FRAMES
# A request for long tags lasts this long, and is renewed every second.
_LONG_TAG_FRAMES: Final = 60 * FRAMES_PER_SECOND

# Frames, their grants, the pole rows to include (None: all), and the collection whose receivers
# apply.
_Part = tuple[range, GrantSet, Container[int] | None, FrameCollection]


class Downlink:
    """The sending side of one replica run.

    Attributes:
        may_clock_be_behind: Set by the caller. Hellos then get no reply, since a pole whose clock
            is set back stays silent for as long.
    """

    def __init__(
        self,
        identity: Owner,
        sessions: SessionTable,
        settings: SectorSettings,
        bundles: SectorBundles,
    ) -> None:
        self._node, self._sessions = identity.node, sessions
        self._settings, self._bundles = settings, bundles
        self.may_clock_be_behind = False
        self._sealer = DownlinkSealer(identity.incarnation)
        self._drafts = GrantDrafts()
        self._datagrams: list[bytes] = []  # batches, like the next
        self._repeated_replies: list[bytes] = []
        # GRANT_TARGET tables with their ciphers by encoded boots, and what they were built from.
        self._targets: dict[bytes, tuple[NDArray[np.void], list[NativeCipher]]] = {}
        self._target_pole_ids: Sequence[int] = ()
        self._target_sessions: dict[int, PoleSession] = {}
        self._request_frames: dict[int, int] = {}  # by pole row
        self._answered_frames: dict[int, int] = {}  # the requests that the previous grants served
        self._newest: FrameCollection | None = None
        self._rerouted_frame = NO_FRAME  # the newest whose plan changed the receivers
        self._long_tag_end_frame = 0

    def take_datagrams(self) -> bytes:
        """Return the batch of the datagrams queued since the previous call."""
        datagrams, self._datagrams = self._datagrams, []
        return b"".join(datagrams)

    def queue_grants(
        self, time_ns: int, collection: FrameCollection, windows: Sequence[Window]
    ) -> None:
        """Queue this replica's share of the newly decided grants of collection.

        windows are the unexpired ones, with that of its plan last. Receivers send in rotation.
        """
        frame, receivers = collection.frame, collection.plan.receivers
        previous, self._newest = self._newest, collection
        if previous and receivers != previous.plan.receivers:
            self._rerouted_frame = frame
        parts = self._list_new_boot_parts(collection, windows)
        if receivers[frame % len(receivers)] == self._node:
            parts += self._list_regular_parts(collection, previous, windows)
        if self._request_frames or self._answered_frames:
            parts += self._take_requested_parts(collection, windows)
        # After a stalled commit, only a part of a window may still lie ahead.
        first_frame = self._settings.layout.get_frame(time_ns - LATEST_CLOSE_NS) + 1
        if parts := [item for item in parts if item[0].stop > first_frame]:
            self._queue_parts(parts, collection.pole_ids, first_frame)

    def request_window(self, pole_row: int, upload_frame: int) -> None:
        """Repeat, with the next grants, the window grant that a pole lacks after upload_frame."""
        self._request_frames[pole_row] = upload_frame

    def queue_hello_reply(
        self, arrival_ns: int, time_ns: int, hello: Hello, address: Address
    ) -> None:
        """Queue the reply to hello. A pole that cannot upload until it has one gets it twice."""
        if self.may_clock_be_behind:
            return
        reply = self._seal_reply(hello.pole, hello.boot_id, hello.frame, arrival_ns, time_ns)
        self._datagrams.append(pack_entry(reply, address))
        if not hello.is_clock_verified:
            self._repeated_replies.append(self._datagrams[-1])

    def queue_challenge(self, hello: Hello, address: Address) -> None:
        """Queue the proof of address, for the pole to repeat if address is its own."""
        key = self._sessions.by_pole[hello.pole].key
        challenge = Challenge(self._node, compute_address_proof(key, hello.boot_id, address))
        self._datagrams.append(pack_entry(seal_challenge(key, hello.boot_id, challenge), address))

    def repeat_replies(self) -> None:
        """Queue the second copies of the replies since the previous call."""
        self._datagrams += self._repeated_replies
        self._repeated_replies.clear()

    def announce_addresses(self, time_ns: int, settings: SectorSettings) -> None:
        """Use settings in hello replies. Announce changed addresses or bundles, twice."""
        previous, self._settings = self._settings, settings
        has_same_bundles = settings.sector.bundle_hashes == previous.sector.bundle_hashes
        if not has_same_bundles or settings.addresses != previous.addresses:
            self._queue_announcements(time_ns)

    def request_long_tags(self, current_frame: int) -> None:
        """Ask all poles for long upload tags, in announcements and in hello replies."""
        end_frame = current_frame + _LONG_TAG_FRAMES
        if end_frame >= self._long_tag_end_frame + FRAMES_PER_SECOND:
            self._long_tag_end_frame = end_frame
            self._queue_announcements(self._settings.layout.get_capture_ns(current_frame))

    def _queue_announcements(self, time_ns: int) -> None:
        """time_ns lets a pole reject the announcements that predate a restore."""
        announcements = [
            pack_entry(self._seal_reply(pole, session.boot_id, None, 0, time_ns), address)
            for pole, session in self._sessions.by_pole.items()
            for address in self._sessions.list_addresses(session)
        ]
        self._datagrams += announcements
        self._repeated_replies += announcements

    def _list_new_boot_parts(
        self, collection: FrameCollection, windows: Sequence[Window]
    ) -> list[_Part]:
        """Return the first grants of new boots, which every replica sends, windows twice.

        Only one replica may know such a pole's address until its next hello reaches a second one,
        and the pole cannot yet report a loss.
        """
        frame, hello_period = collection.frame, self._settings.sector.hello_period
        oldest_frame = frame - max(_NEW_BOOT_FRAMES, GRANT_HORIZON_FRAMES + hello_period)
        if self._sessions.newest_boot_frame <= oldest_frame:
            return []
        grant_sets = [(range(frame, frame + 1), collection.plan.frame_grants)]
        grant_sets += [(item.frames, item.grants) for item in windows[-2:]]
        parts: list[_Part] = []
        for frames, grants in grant_sets:
            boots = decode_boots(grants.boots).items()
            rows = {row for row, boot in boots if boot.boot_frame > oldest_frame}
            parts.append((frames, grants, rows, collection))
        return parts

    def _take_requested_parts(
        self, collection: FrameCollection, windows: Sequence[Window]
    ) -> list[_Part]:
        """Return the grants of windows that poles have asked for.

        Each request is served twice, because a pole without a grant cannot ask again.
        """
        requests = self._answered_frames | self._request_frames
        self._answered_frames, self._request_frames = self._request_frames, {}
        cohorts = {row % GRANT_WINDOW_FRAMES for row in requests}  # see grant_ledger.py
        parts: list[_Part] = []
        for window in windows[:-1]:
            if window.plan_frame % GRANT_WINDOW_FRAMES not in cohorts:
                continue
            rows = requests.keys() & window.grants.pole_rows
            if rows and (rows := {row for row in rows if requests[row] < window.frames.start}):
                parts.append((window.frames, window.grants, rows, collection))
        return parts

    def _list_regular_parts(
        self,
        collection: FrameCollection,
        previous: FrameCollection | None,
        windows: Sequence[Window],
    ) -> list[_Part]:
        """Return the plan's grants, and copies of the previous frame grants and cohort's window.

        After a change of receivers, two plans repeat all windows.
        """
        frame = collection.frame
        parts = [(range(frame, frame + 1), collection.plan.frame_grants, collection)]
        if previous and previous.frame == frame - 1 and previous.pole_ids == collection.pole_ids:
            parts.append((range(frame - 1, frame), previous.plan.frame_grants, previous))
        newest = windows[-1]
        for window in windows[:-1]:
            frames = window.frames
            is_previous = window.plan_frame == frame - GRANT_WINDOW_FRAMES
            if is_previous and frames.stop == newest.frames.start and not newest.is_changed:
                newest = replace(newest, frames=range(frames.start, newest.frames.stop))
            elif is_previous or frame <= self._rerouted_frame + 1:
                parts.append((frames, window.grants, collection))
        parts.append((newest.frames, newest.grants, collection))
        return [(frames, grants, None, item) for frames, grants, item in parts if grants.pole_rows]

    def _queue_parts(self, parts: list[_Part], pole_ids: Sequence[int], first_frame: int) -> None:
        """Queue the grants of parts from first_frame, in one datagram per pole if they fit."""
        if (
            pole_ids is not self._target_pole_ids
            or self._sessions.by_pole is not self._target_sessions
            or len(self._targets) > _MAX_CACHED_TARGET_TABLES
        ):
            self._targets.clear()
            self._target_pole_ids, self._target_sessions = pole_ids, self._sessions.by_pole
        for frames, grants, rows, routed_like in parts:
            if grants.boots not in self._targets:
                self._targets[grants.boots] = self._build_targets(grants.boots, pole_ids)
            routing = routed_like.frame, routed_like.plan.receivers
            start = max(frames.start, first_frame)
            template = GrantRecord(start, frames.stop - start, *routing, b"")
            self._drafts.add_records(template, grants, rows, self._targets[grants.boots][0])
        self._datagrams.append(self._drafts.seal_batch(self._sealer, self._sessions.addresses))

    def _build_targets(
        self, encoded_boots: bytes, pole_ids: Sequence[int]
    ) -> tuple[NDArray[np.void], list[NativeCipher]]:
        targets, ciphers = np.zeros(len(pole_ids), GRANT_TARGET), []
        for row, boot in decode_boots(encoded_boots).items():
            if session := self._sessions.by_pole.get(pole_ids[row]):
                ciphers.append(session.get_downlink_cipher(boot.boot_id, self._sealer.incarnation))
                header = self._sealer.pack_header(GRANT_TYPE, boot.boot_id, pole_ids[row], row, 0)
                targets[row] = session.index, ciphers[-1].handle, np.frombuffer(header, np.uint8)
        return targets, ciphers

    def _seal_reply(
        self, pole: int, boot_id: int, hello_frame: int | None, arrival_ns: int, time_ns: int
    ) -> bytes:
        revision, addresses = self._settings.revision, self._settings.addresses
        hashes = self._bundles.list_hashes(self._settings)
        end_frame, pose = self._long_tag_end_frame, self._settings.pole_poses.get(pole)
        schedule = self._settings.sector.phase_ms, self._settings.sector.hello_period
        reply = HelloReply(
            hello_frame, arrival_ns, time_ns, hashes, revision, addresses, end_frame, pose, schedule
        )
        key, body = self._sessions.by_pole[pole].key, encode_downlink_body(reply)
        return self._sealer.seal_datagram(key, HELLO_REPLY_TYPE, boot_id, pole, 0, body)
