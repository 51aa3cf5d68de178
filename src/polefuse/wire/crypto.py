"""The ciphers derived from a pole's key.

Every sender run has keys of its own: a pole's depend on its boot ID, and a replica's also on its
incarnation. A nonce therefore only has to be unique within one run, which needs no stored state.
"""

import hmac
import struct
from collections.abc import Sequence
from typing import Final

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESCCM, AESGCM

from polefuse.constants import LEGACY_POLE_PROTOCOL_VERSION
from polefuse.wire.sizes import UPLOAD_TAG_BYTES

NONCE_BYTES: Final = 12
FULL_TAG_BYTES: Final = 16
_DERIVED_KEY_BYTES: Final = 16
_BOOT_RANDOM_BITS: Final = 39
# A boot ID of LEGACY_POLE_PROTOCOL_VERSION has this bit of its checksum inverted.
LEGACY_BOOT_FLAG: Final = 1 << _BOOT_RANDOM_BITS
_MAX_CACHED_CIPHERS: Final = 16
_HELLO, _UPLOAD, _DOWNLINK, _UPLOAD_MASK, _LONG_TAG_UPLOAD = range(5)
_DERIVATION_PREFIX: Final = b"polefuse wire %d" % LEGACY_POLE_PROTOCOL_VERSION
_DERIVATION_INPUT: Final = struct.Struct(">Bqq")


def tag_boot_id(secret: bytes, boot_id: int) -> int:
    """Return boot_id with its upper 24 of 63 bits replaced by a checksum that depends on secret."""
    random_part = boot_id % (1 << _BOOT_RANDOM_BITS)
    tag = hmac.digest(secret, b"polefuse boot %d" % random_part, "sha256")[:3]
    return (int.from_bytes(tag) << _BOOT_RANDOM_BITS | random_part) ^ LEGACY_BOOT_FLAG


class MaskedCcm:
    """AES-CCM whose ciphertext is encrypted again in counter mode, with the tag in that nonce.

    The tag depends on the plaintext, as the IV of a SIV mode does. So a repeated nonce, which a
    pole cannot avoid when it resumes a memory snapshot, shows only if the plaintexts are equal.
    """

    def __init__(self, key: bytes, mask_key: bytes, tag_bytes: int) -> None:
        self._cipher, self._mask_cipher = AESCCM(key, tag_bytes), AESGCM(mask_key)
        self._tag_bytes = tag_bytes

    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes) -> bytes:
        """Return the ciphertext of data, followed by the tag."""
        return self._apply_mask(nonce, self._cipher.encrypt(nonce, data, associated_data))

    def decrypt(self, nonce: bytes, sealed: bytes, associated_data: bytes) -> bytes:
        """Invert encrypt, or raise InvalidTag."""
        if len(sealed) < self._tag_bytes:
            raise InvalidTag
        return self._cipher.decrypt(nonce, self._apply_mask(nonce, sealed), associated_data)

    def _apply_mask(self, nonce: bytes, sealed: bytes) -> bytes:
        body, tag = sealed[: -self._tag_bytes], sealed[-self._tag_bytes :]
        # GCM without its tag is counter mode.
        masked = self._mask_cipher.encrypt(tag + nonce[self._tag_bytes :], body, None)
        return masked[: len(body)] + tag


UploadCipher = MaskedCcm | AESCCM


class PoleKey:
    """One pole's secret, with a cache of the ciphers derived from it.

    During a rotation, a replica also accepts previous_secrets. A boot ID shows which secret its
    boot uses, so hellos, uploads and plans need no field for that.
    """

    def __init__(self, secret: bytes, previous_secrets: Sequence[bytes] = ()) -> None:
        self.secret = secret
        self._previous_secrets = previous_secrets
        self._ciphers: dict[tuple[int, int, int], AESGCM] = {}
        self._checked_boot: tuple[int | None, bool] = None, False  # the last of is_legacy_boot

    def get_boot_secret(self, boot_id: int) -> bytes:
        """Return the previous secret that has tagged boot_id, or else the current one."""
        for secret in self._previous_secrets:
            if tag_boot_id(secret, boot_id) ^ boot_id in (0, LEGACY_BOOT_FLAG):
                return secret
        return self.secret

    def is_legacy_boot(self, boot_id: int) -> bool:
        """Return whether the agent of boot_id uses LEGACY_POLE_PROTOCOL_VERSION."""
        if (checked := self._checked_boot)[0] != boot_id:
            difference = tag_boot_id(self.get_boot_secret(boot_id), boot_id) ^ boot_id
            checked = self._checked_boot = boot_id, difference == LEGACY_BOOT_FLAG
        return checked[1]

    def get_hello_cipher(self, boot_id: int) -> AESGCM:
        """Return the cipher of the hellos of boot_id."""
        context = (_HELLO, boot_id, 0)
        return self._ciphers.get(context) or self._derive_cipher(context)

    def get_downlink_cipher(self, boot_id: int, incarnation: int) -> AESGCM:
        """Return the cipher with which the replica run incarnation sends to boot_id."""
        context = (_DOWNLINK, boot_id, incarnation)
        return self._ciphers.get(context) or self._derive_cipher(context)

    def derive_upload_cipher(self, boot_id: int, tag_bytes: int = UPLOAD_TAG_BYTES) -> UploadCipher:
        """Return the cipher of the uploads of boot_id. Unlike GCM, CCM tolerates a short tag."""
        key, mask_key = self.derive_upload_keys(boot_id, tag_bytes)
        return MaskedCcm(key, mask_key, tag_bytes) if mask_key else AESCCM(key, UPLOAD_TAG_BYTES)

    def derive_upload_keys(self, boot_id: int, tag_bytes: int) -> tuple[bytes, bytes | None]:
        """Return the keys of MaskedCcm. A legacy boot has no mask_key, and only the short tag."""
        if self.is_legacy_boot(boot_id):
            return self._derive_key((_UPLOAD, boot_id, 0)), None
        # CCM allows one tag length per key.
        purpose = _UPLOAD if tag_bytes == UPLOAD_TAG_BYTES else _LONG_TAG_UPLOAD
        return self._derive_key((purpose, boot_id, 0)), self._derive_key((_UPLOAD_MASK, boot_id, 0))

    def derive_downlink_key(self, boot_id: int, incarnation: int) -> bytes:
        """Return the key of get_downlink_cipher."""
        return self._derive_key((_DOWNLINK, boot_id, incarnation))

    def _derive_key(self, context: tuple[int, int, int]) -> bytes:
        message = _DERIVATION_PREFIX + _DERIVATION_INPUT.pack(*context)
        return hmac.digest(self.get_boot_secret(context[1]), message, "sha256")[:_DERIVED_KEY_BYTES]

    def _derive_cipher(self, context: tuple[int, int, int]) -> AESGCM:
        if len(self._ciphers) >= _MAX_CACHED_CIPHERS:
            self._ciphers.clear()
        cipher = self._ciphers[context] = AESGCM(self._derive_key(context))
        return cipher


def decrypt_full_tag(cipher: AESGCM, nonce: bytes, sealed: bytes, header: bytes) -> bytes | None:
    """Return the plaintext of sealed, or None if it or header is not authentic."""
    try:
        return cipher.decrypt(nonce, sealed, header)
    except InvalidTag:
        return None
