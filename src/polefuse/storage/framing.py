"""The checksummed, versioned record format of all stored files."""

import struct
import zlib
from typing import Final, NamedTuple

from polefuse.errors import InputError

STORAGE_FORMAT_VERSION: Final = 4
_HEADER: Final = struct.Struct("<BII")  # format version, payload size, CRC-32
RECORD_HEADER_BYTES: Final = _HEADER.size
# The unit in which a disk fails a read or tears a write: a multiple of every common sector size.
DISK_BLOCK_BYTES: Final = 4096


class RecordFormat(NamedTuple):
    """A record is valid only with the checksum_seed of the replica that wrote it."""

    version: int
    checksum_seed: int

    def encode_record(self, payload: bytes) -> bytes:
        """Return payload with its header."""
        checksum = zlib.crc32(payload, self.checksum_seed)
        return _HEADER.pack(self.version, len(payload), checksum) + payload

    def decode_record(self, data: bytes, offset: int = 0) -> memoryview | None:
        """Return the payload of the record at offset, or None if it is torn, corrupt or foreign."""
        payload_offset = offset + RECORD_HEADER_BYTES
        if payload_offset > len(data):
            return None
        version, size, checksum = _HEADER.unpack_from(data, offset)
        payload = memoryview(data)[payload_offset : payload_offset + size]
        if version != self.version or size == 0 or len(payload) != size:
            return None
        return payload if zlib.crc32(payload, self.checksum_seed) == checksum else None

    def get_record_bytes(self, data: bytes) -> int:
        """Return the size that the first record of data declares, or 0 if it has none."""
        if len(data) < RECORD_HEADER_BYTES or data[0] != self.version:
            return 0
        return RECORD_HEADER_BYTES + int(_HEADER.unpack_from(data)[1])


HEADERLESS_FORMAT: Final = RecordFormat(1, 1)


def reject_unknown_format(data: bytes) -> None:
    """Raise InputError if the non-empty data starts with the file header of a later format."""
    version = data[0]
    if version > STORAGE_FORMAT_VERSION and RecordFormat(version, version).decode_record(data):
        raise InputError(
            f"the data directory has storage format {version}; "
            f"this release reads formats 1 to {STORAGE_FORMAT_VERSION}"
        )
