"""What a replica knows about each pole: its key, its boot and its address."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Final, NamedTuple

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESCCM
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.server.logs import log_warning
from polefuse.server.sector.frame_plan import Boot, decode_boots, encode_plan_part
from polefuse.wire.crypto import PoleKey
from polefuse.wire.drops import DropReason
from polefuse.wire.hello import BUNDLE_FINGERPRINT_BYTES, Hello

# Whatever the runtime uses to identify a datagram's source.
Address = Any

NO_BOOT_ID: Final = 0
# Ages, in frames, at which a hello is current.
_CURRENT_HELLO_AGES: Final = range(-1, 6)


@dataclass(slots=True)
class PoleSession:
    """The state of one pole that has a key."""

    key: PoleKey
    boot_id: int = NO_BOOT_ID
    boot_frame: int = 0
    upload_cipher: AESCCM | None = None  # of boot_id
    address: Address = None
    heard_frame: int = 0  # of the newest hello, received directly or through a peer
    has_wrong_bundle: bool = False
    # The newest accepted hello, and the newest of all authentic hellos with an unverified clock.
    hello_frame: int = 0
    unverified_hello_frame: int = 0
    reply_frame: int = 0

    @property
    def boot_secret(self) -> bytes:
        return self.key.get_boot_secret(self.boot_id)


class Roster(NamedTuple):
    """The boots of a layout's poles that can be granted."""

    pole_ids: Sequence[int]
    is_booted: NDArray[np.bool_]  # [pole]
    boots: dict[int, Boot]  # by pole row
    encoded_boots: bytes
    is_bundle_unused: bool  # poles have been heard, and every one of them has another bundle


def is_current_hello(hello: Hello, current_frame: int) -> bool:
    """Return whether hello was sent moments ago by a pole with a plausible clock."""
    return current_frame - hello.frame in _CURRENT_HELLO_AGES


class SessionTable:
    """The sessions of a sector's poles, by pole ID."""

    def __init__(self, bundle: ModelBundle) -> None:
        self.by_pole: dict[int, PoleSession] = {}
        self.newest_boot_frame = 0
        self._bundle = bundle
        self._fingerprint = bundle.hash_bytes[:BUNDLE_FINGERPRINT_BYTES]
        self._hello_poles: set[int] = set()
        self._roster: Roster | None = None
        self._row_sessions: tuple[Sequence[int], list[PoleSession | None]] | None = None
        self._merged_boots = b""

    def set_keys(
        self, pole_keys: Mapping[int, bytes], previous_keys: Mapping[int, Sequence[bytes]] = {}
    ) -> None:
        """Replace the valid keys. A pole whose key in use stays valid keeps its session."""
        self._roster, self._row_sessions, self._merged_boots = None, None, b""
        sessions, self.by_pole = self.by_pole, {}
        for pole, secret in pole_keys.items():
            key, session = PoleKey(secret, previous_keys.get(pole, ())), sessions.get(pole)
            if not session or session.boot_secret != key.get_boot_secret(session.boot_id):
                session = PoleSession(key)
            session.key, self.by_pole[pole] = key, session

    def list_previous_key_poles(self) -> tuple[int, ...]:
        """Return the poles whose newest boot uses a key that is being replaced."""
        sessions = self.by_pole.items()
        return tuple(pole for pole, item in sessions if item.boot_secret != item.key.secret)

    def accept_hello(self, hello: Hello, address: Address, current_frame: int) -> DropReason | None:
        """Apply an authentic hello from address, or return why it has no effect."""
        session = self.by_pole[hello.pole]
        is_replay = hello.frame <= session.hello_frame
        if not hello.is_clock_verified:
            # A hello from a fast clock would otherwise be accepted if replayed at its own frame.
            is_replay |= hello.frame <= session.unverified_hello_frame
            session.unverified_hello_frame = max(session.unverified_hello_frame, hello.frame)
        if is_replay:
            return DropReason.REPLAYED
        if not is_current_hello(hello, current_frame):
            return DropReason.WRONG_CLOCK
        if hello.frame < session.boot_frame:
            return DropReason.REPLAYED
        session.hello_frame, session.address = hello.frame, address
        self.apply_hello(hello)
        return None

    def apply_hello(self, hello: Hello) -> None:
        """Record the boot and bundle of a current hello that this replica or a peer accepted."""
        session = self.by_pole.get(hello.pole)
        if session is None or hello.frame <= session.boot_frame:
            return
        session.heard_frame = hello.frame
        self._hello_poles.add(hello.pole)
        has_wrong_bundle = hello.bundle_fingerprint != self._fingerprint
        if has_wrong_bundle and not session.has_wrong_bundle:
            self._roster = None
            log_warning(
                "pole_refused",
                pole=hello.pole,
                reason="the pole's model bundle differs from the site's",
                pole_bundle_hash_prefix=hello.bundle_fingerprint.hex(),
                site_bundle=self._bundle.name,
                site_bundle_hash=self._bundle.hash,
            )
        session.has_wrong_bundle = has_wrong_bundle
        boot_id = NO_BOOT_ID if has_wrong_bundle else hello.boot_id
        if boot_id != session.boot_id:
            self._set_boot(session, boot_id, hello.frame)

    def take_hello_poles(self) -> set[int]:
        """Return the poles whose hellos were applied since the previous call."""
        poles, self._hello_poles = self._hello_poles, set()
        return poles

    def get_roster(self, pole_ids: Sequence[int]) -> Roster:
        """Return the roster of pole_ids: the same object until a boot changes."""
        if self._roster is None or self._roster.pole_ids is not pole_ids:
            boots = {
                row: Boot(session.boot_id, session.boot_frame)
                for row, session in enumerate(map(self.by_pole.get, pole_ids))
                if session and session.boot_id != NO_BOOT_ID
            }
            is_booted = np.array([row in boots for row in range(len(pole_ids))], np.bool_)
            is_unused = not boots and any(item.has_wrong_bundle for item in self.by_pole.values())
            self._roster = Roster(pole_ids, is_booted, boots, encode_plan_part(boots), is_unused)
        return self._roster

    def get_row_sessions(self, pole_ids: Sequence[int]) -> list[PoleSession | None]:
        """Return the session of each of pole_ids, or None for a pole without a key."""
        if self._row_sessions is None or self._row_sessions[0] is not pole_ids:
            self._row_sessions = pole_ids, list(map(self.by_pole.get, pole_ids))
        return self._row_sessions[1]

    def merge_boots(self, pole_ids: Sequence[int], encoded_boots: bytes) -> None:
        """Adopt the boots of decided grants, unless newer ones are known."""
        if encoded_boots == self._merged_boots:
            return
        self._merged_boots = encoded_boots
        for row, boot in decode_boots(encoded_boots).items():
            session = self.by_pole.get(pole_ids[row])
            if (
                session
                and boot.boot_id != session.boot_id
                and boot.boot_frame >= session.boot_frame
            ):
                session.has_wrong_bundle = False
                self._set_boot(session, boot.boot_id, boot.boot_frame)

    def _set_boot(self, session: PoleSession, boot_id: int, boot_frame: int) -> None:
        session.boot_id, session.boot_frame, self._roster = boot_id, boot_frame, None
        self.newest_boot_frame = max(self.newest_boot_frame, boot_frame)
        has_boot = boot_id != NO_BOOT_ID
        session.upload_cipher = session.key.derive_upload_cipher(boot_id) if has_boot else None
