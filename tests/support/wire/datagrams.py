"""Shared helpers for the tests of datagrams."""

from polefuse.wire.crypto import PoleKey
from polefuse.wire.hello import Hello
from polefuse.wire.upload import seal_upload

KEY, BOOT_ID, FRAME, NODE = PoleKey(bytes(range(16))), 77, 18_000_000_005, 2
UPLOAD = (2047, 62, True, b"tokens")
HELLO = Hello(2**24 - 1, FRAME, BOOT_ID, b"hash", True, False)

UPLOAD_DATAGRAM = seal_upload(KEY.derive_upload_cipher(BOOT_ID), FRAME, UPLOAD, NODE, True)
