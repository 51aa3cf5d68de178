"""What a replica knows about each pole: its key, its boot and its addresses."""

from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.site import MAX_HELLO_PERIOD
from polefuse.constants import (
    GRANT_WINDOW_FRAMES,
    IPV6_EXTRA_HEADER_BYTES,
    POLE_PROTOCOL_VERSION,
)
from polefuse.logs import log_warning
from polefuse.native.ciphers import NativeCipher, Operation
from polefuse.native.uploads import BootCiphers
from polefuse.replication.limits import GRANT_HORIZON_FRAMES
from polefuse.sector.address_table import (
    LIFETIME_WORD,
    MAX_ADDRESSES_PER_POLE,
    create_address_table,
    list_addresses,
    promote_address,
    record_address,
)
from polefuse.sector.datagram_batch import Address
from polefuse.sector.frame_plan import Boot, decode_boots, encode_plan_part
from polefuse.sector.upload_opening import MAX_UPLOAD_CIPHERS, NO_SESSION, UPLOAD_KEY
from polefuse.wire.crypto import PoleKey
from polefuse.wire.drops import DropReason
from polefuse.wire.hello import Hello, compute_bundle_tag
from polefuse.wire.sizes import UPLOAD_TAG_LENGTHS

NO_BOOT_ID: Final = 0
# Ages, in frames, at which a hello is current.
_CURRENT_HELLO_AGES: Final = range(-1, 6)
_PREVIOUS_BOOT_FRAMES: Final = GRANT_HORIZON_FRAMES + _CURRENT_HELLO_AGES.stop
# Three of the longest hello periods.
_CONFLICT_FRAMES: Final = 3 * MAX_HELLO_PERIOD
# Each window repeats its own table of boots, and so do the frame grants.
_MERGED_TABLE_COUNT: Final = 2 * GRANT_WINDOW_FRAMES
_MAX_FRAME: Final = 2**63 - 1


@dataclass(slots=True)
class PoleSession:
    """The state of one pole that has a key."""

    key: PoleKey
    index: int = 0  # in SessionTable.addresses
    boot_id: int = NO_BOOT_ID
    boot_frame: int = 0
    previous_boot_id: int = NO_BOOT_ID
    # Of boot_id, then of previous_boot_id, whose grants a pole spends after a change of key.
    upload_ciphers: tuple[BootCiphers, ...] = ()
    downlink_ciphers: dict[int, NativeCipher] = field(default_factory=dict)  # by boot ID
    bundle_tag: int = 0
    heard_frame: int = 0  # of the newest hello, received directly or through a peer
    has_wrong_bundle: bool = False
    # The newest accepted hello, and the newest of all authentic hellos with an unverified clock.
    hello_frame: int = 0
    unverified_hello_frame: int = 0
    reply_frame: int = 0
    reply_addresses: tuple[Address, ...] = ()  # those answered in reply_frame

    def get_downlink_cipher(self, boot_id: int, incarnation: int) -> NativeCipher:
        """Return the cipher for boot_id. incarnation must be the same in every call."""
        if boot_id not in self.downlink_ciphers:
            cipher = NativeCipher(
                self.key.derive_downlink_key(boot_id, incarnation), Operation.ENCRYPT_GCM
            )
            self.downlink_ciphers = dict([*self.downlink_ciphers.items(), (boot_id, cipher)][-2:])
        return self.downlink_ciphers[boot_id]

    def has_same_secret(self, key: PoleKey, boot_id: int) -> bool:
        """Return whether key leaves the ciphers of boot_id as they are."""
        return key.get_boot_secret(boot_id) == self.key.get_boot_secret(boot_id)

    def build_upload_key(self) -> tuple[object, ...]:
        """Return this session's UPLOAD_KEY."""
        last_frames = _MAX_FRAME, self.boot_frame + _PREVIOUS_BOOT_FRAMES
        rows = [
            (handle, boot.handles[-1], tag_bytes, last_frame)
            for boot, last_frame in zip(self.upload_ciphers, last_frames, strict=False)
            for handle, tag_bytes in zip(boot.handles, UPLOAD_TAG_LENGTHS, strict=False)
            if handle
        ]
        padding = [(0, 0, 0, 0)] * (MAX_UPLOAD_CIPHERS - len(rows))
        return self.index, len(rows), *zip(*rows, *padding, strict=True)

    @property
    def is_legacy(self) -> bool:
        return not self.upload_ciphers[0].handles[-1]

    @property
    def boot_secret(self) -> bytes:
        return self.key.get_boot_secret(self.boot_id)


class Roster(NamedTuple):
    """The boots of a layout's poles that can be granted."""

    pole_ids: Sequence[int]
    is_booted: NDArray[np.bool_]  # [pole]
    is_legacy: NDArray[np.bool_]  # [pole], its boot uses LEGACY_POLE_PROTOCOL_VERSION
    boots: dict[int, Boot]  # by pole row
    encoded_boots: bytes
    bundle_users: dict[int, NDArray[np.bool_]]  # by bundle tag, [pole]
    is_bundle_unused: bool  # poles have been heard, and every one of them has another bundle


def is_current_hello(hello: Hello, current_frame: int) -> bool:
    """Return whether hello was sent moments ago by a pole with a plausible clock."""
    return current_frame - hello.frame in _CURRENT_HELLO_AGES


class SessionTable:
    """The sessions of a sector's poles, by pole ID. set_keys replaces by_pole and addresses.

    addresses is the table of polefuse.sector.address_table.
    """

    def __init__(self) -> None:
        self.by_pole: dict[int, PoleSession] = {}
        self.foreign_versions: dict[int, int] = {}  # by pole ID
        self.addresses = create_address_table(0)
        self.newest_boot_frame = 0
        self._accepted_tags: set[int] = set()
        self._conflict_frames: dict[int, int] = {}  # by pole ID: when an earlier boot returned
        self._hello_poles: set[int] = set()
        self._ipv6_poles: set[int] = set()
        self._roster: Roster | None = None
        self._upload_keys: tuple[Sequence[int], NDArray[np.void]] | None = None
        self._merged_boots = deque[bytes](maxlen=_MERGED_TABLE_COUNT)

    def set_keys(
        self, pole_keys: Mapping[int, bytes], previous_keys: Mapping[int, Sequence[bytes]] = {}
    ) -> None:
        """Replace the valid keys. A pole whose key in use stays valid keeps its session."""
        self._roster, self._upload_keys = None, None
        self._merged_boots.clear()
        sessions, self.by_pole = self.by_pole, {}
        addresses = create_address_table(len(pole_keys))
        for index, (pole, secret) in enumerate(pole_keys.items()):
            key, session = PoleKey(secret, previous_keys.get(pole, ())), sessions.get(pole)
            if session and session.has_same_secret(key, session.boot_id):
                addresses[index] = self.addresses[session.index]
                if not session.has_same_secret(key, session.previous_boot_id):
                    session.upload_ciphers = session.upload_ciphers[:1]
                session.downlink_ciphers = {}
            else:
                session = PoleSession(key)
            session.key, session.index, self.by_pole[pole] = key, index, session
        self.addresses = addresses

    def list_addresses(self, session: PoleSession) -> list[Address]:
        """Return the addresses to which the grants of session go."""
        return list_addresses(self.addresses[session.index])

    def claim_reply(
        self, session: PoleSession, address: Address, current_frame: int, is_proven: bool
    ) -> bool:
        """Return whether a hello from address may be answered, and if so record that.

        Replies per frame are limited, so that replays are not amplified. Copies from other
        addresses cannot use up the reply to a known or proven one.
        """
        if session.reply_frame != current_frame:
            session.reply_frame, session.reply_addresses = current_frame, ()
        answered = session.reply_addresses
        is_full = len(answered) >= MAX_ADDRESSES_PER_POLE and not is_proven
        if address in answered or (is_full and address not in self.list_addresses(session)):
            return False
        session.reply_addresses = *answered, address
        return True

    def is_contested(self, session: PoleSession) -> bool:
        """Return whether so many addresses claim session that its own may be left out."""
        is_table_full = self.addresses[session.index, -1, LIFETIME_WORD] > 0
        return bool(is_table_full) or len(session.reply_addresses) >= MAX_ADDRESSES_PER_POLE

    def set_bundle_hashes(self, bundle_hashes: Iterable[str]) -> None:
        """Grant only the poles that use one of bundle_hashes."""
        self._accepted_tags, self._roster = set(map(compute_bundle_tag, bundle_hashes)), None
        for pole, session in self.by_pole.items():
            if session.boot_id != NO_BOOT_ID:
                self._check_bundle(pole, session)

    def record_foreign_version(self, pole: int, version: int) -> None:
        """Note an unauthenticated hello of another protocol version, which explains a silence."""
        if pole not in self.by_pole:
            return
        if pole not in self.foreign_versions:
            log_warning(
                "pole_incompatible",
                pole=pole,
                pole_protocol=version,
                protocol=POLE_PROTOCOL_VERSION,
            )
        self.foreign_versions[pole] = version

    def list_previous_key_poles(self) -> tuple[int, ...]:
        """Return the poles whose newest boot uses a key that is being replaced."""
        sessions = self.by_pole.items()
        return tuple(pole for pole, item in sessions if item.boot_secret != item.key.secret)

    def list_duplicate_poles(self, frame: int) -> list[int]:
        """Return the poles whose key two running agents have used shortly before frame."""
        conflicts = self._conflict_frames.items()
        return [pole for pole, last_frame in conflicts if frame - last_frame < _CONFLICT_FRAMES]

    def accept_hello(
        self, hello: Hello, address: Address, current_frame: int, is_proven: bool
    ) -> DropReason | None:
        """Apply an authentic hello from address, or return why it is dropped.

        is_proven: hello has the proof of address; see polefuse.wire.address_proof.
        """
        session = self.by_pole[hello.pole]
        is_replay = hello.frame <= session.hello_frame
        if not hello.is_clock_verified:
            # A hello from a fast clock would otherwise be accepted if replayed at its own frame.
            is_replay |= hello.frame <= session.unverified_hello_frame
            session.unverified_hello_frame = max(session.unverified_hello_frame, hello.frame)
        is_current = is_current_hello(hello, current_frame)
        if is_current and hello.frame >= session.boot_frame:
            # The duplicate may be the original, of a pole whose grants all go to a copier.
            may_add = not (is_replay and hello.is_uploading)
            record_address(self.addresses[session.index], address, not is_replay, may_add)
            if is_proven:
                promote_address(self.addresses[session.index], address)
        if is_replay:
            return DropReason.REPLAYED
        if not is_current:
            return DropReason.WRONG_CLOCK
        if hello.frame < session.boot_frame:
            return DropReason.REPLAYED
        session.hello_frame = hello.frame
        self.apply_hello(hello)
        return None

    def apply_hello(self, hello: Hello) -> None:
        """Record the boot and bundle of a current hello that this replica or a peer accepted."""
        session = self.by_pole.get(hello.pole)
        if session is None or hello.frame <= session.boot_frame:
            return
        session.heard_frame = hello.frame
        self.foreign_versions.pop(hello.pole, None)
        self._hello_poles.add(hello.pole)
        (self._ipv6_poles.add if hello.uses_ipv6 else self._ipv6_poles.discard)(hello.pole)
        boot = Boot(hello.boot_id, hello.frame, int.from_bytes(hello.bundle_fingerprint))
        self._set_boot(hello.pole, session, boot)

    @property
    def extra_header_bytes(self) -> int:
        """The highest of any pole, by their newest hellos. See polefuse.wire.sizes."""
        return IPV6_EXTRA_HEADER_BYTES * any(map(self.by_pole.__contains__, self._ipv6_poles))

    def take_hello_poles(self) -> set[int]:
        """Return the poles whose hellos were applied since the previous call."""
        poles, self._hello_poles = self._hello_poles, set()
        return poles

    def get_roster(self, pole_ids: Sequence[int]) -> Roster:
        """Return the roster of pole_ids: the same object until a boot changes."""
        if self._roster is None or self._roster.pole_ids is not pole_ids:
            boots = {
                row: Boot(session.boot_id, session.boot_frame, session.bundle_tag)
                for row, session in enumerate(map(self.by_pole.get, pole_ids))
                if session and session.boot_id != NO_BOOT_ID and not session.has_wrong_bundle
            }
            is_booted = np.array([row in boots for row in range(len(pole_ids))], np.bool_)
            is_legacy = is_booted.copy()
            is_legacy[is_booted] = [self.by_pole[pole_ids[row]].is_legacy for row in boots]
            tags = np.full(len(pole_ids), -1)
            tags[is_booted] = [boot.bundle_tag for boot in boots.values()]
            users = {tag: tags == tag for tag in sorted(set(tags[is_booted].tolist()))}
            is_unused = not boots and any(item.has_wrong_bundle for item in self.by_pole.values())
            self._roster = Roster(
                pole_ids, is_booted, is_legacy, boots, encode_plan_part(boots), users, is_unused
            )
        return self._roster

    def get_upload_keys(self, pole_ids: Sequence[int]) -> NDArray[np.void]:
        """Return the UPLOAD_KEY of each of pole_ids. Any change of a boot or key invalidates it."""
        if self._upload_keys is None or self._upload_keys[0] is not pole_ids:
            rows = [
                session.build_upload_key() if session else (NO_SESSION, 0, 0, 0, 0, 0)
                for session in map(self.by_pole.get, pole_ids)
            ]
            self._upload_keys = pole_ids, np.array(rows, UPLOAD_KEY)
        return self._upload_keys[1]

    def merge_boots(self, pole_ids: Sequence[int], encoded_boots: bytes) -> None:
        """Adopt the boots of decided grants, unless newer ones are known."""
        if encoded_boots in self._merged_boots:
            return
        self._merged_boots.append(encoded_boots)
        for row, boot in decode_boots(encoded_boots).items():
            session = self.by_pole.get(pole_ids[row])
            if session and boot.boot_frame >= session.boot_frame:
                self._set_boot(pole_ids[row], session, boot)

    def _set_boot(self, pole: int, session: PoleSession, boot: Boot) -> None:
        if (boot.boot_id, boot.bundle_tag) == (session.boot_id, session.bundle_tag):
            return
        if boot.boot_id != session.boot_id:
            if boot.boot_id == session.previous_boot_id:
                self._conflict_frames[pole] = boot.boot_frame
            session.previous_boot_id, session.boot_id = session.boot_id, boot.boot_id
            ciphers = BootCiphers(session.key, boot.boot_id, Operation.DECRYPT_CCM)
            session.upload_ciphers = ciphers, *session.upload_ciphers[:1]
        self._upload_keys = None
        session.boot_frame, session.bundle_tag = boot.boot_frame, boot.bundle_tag
        self.newest_boot_frame, self._roster = max(self.newest_boot_frame, boot.boot_frame), None
        self._check_bundle(pole, session)

    def _check_bundle(self, pole: int, session: PoleSession) -> None:
        has_wrong_bundle = session.bundle_tag not in self._accepted_tags
        if has_wrong_bundle and not session.has_wrong_bundle:
            log_warning(
                "pole_refused",
                pole=pole,
                reason="the pole's model bundle differs from this node's",
                pole_bundle_hash_prefix=f"{session.bundle_tag:08x}",
                accepted_hash_prefixes=[f"{tag:08x}" for tag in self._accepted_tags],
            )
        session.has_wrong_bundle = has_wrong_bundle
