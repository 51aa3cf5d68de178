"""Compiles the kernels that handle datagrams, or loads them, before any deadline applies."""

import numpy as np

from polefuse.native.ciphers import NativeCipher, Operation
from polefuse.sector.address_table import create_address_table, record_address
from polefuse.sector.datagram_batch import ADDRESS_BYTES
from polefuse.sector.frame_plan import NO_GRANTS
from polefuse.sector.grant_sealing import GRANT_TARGET, GrantDrafts
from polefuse.sector.upload_opening import UPLOAD_KEY, BatchOpener
from polefuse.server.network.pole_socket import compile_socket_kernels
from polefuse.server.transport.blocks import (
    MIN_PACKET_BYTES,
    add_packets,
    create_assembly,
    seal_block,
)
from polefuse.wire.downlink import DownlinkSealer, GrantRecord


def compile_network_kernels() -> None:
    """Call each kernel with empty arguments of the types that a worker passes."""
    cipher = NativeCipher(bytes(16), Operation.ENCRYPT_GCM)
    seal_block(cipher.handle, 0, 0, b"", False)
    add_packets(0, create_assembly(0), 0, MIN_PACKET_BYTES, b"", 0)
    compile_socket_kernels()
    addresses = create_address_table(1)
    record_address(addresses[0], bytes(ADDRESS_BYTES))
    opener = BatchOpener()
    opener.index_batch(b"", 0)
    opener.open_uploads(0, 0, 0, np.empty(0, UPLOAD_KEY), addresses, bytearray(), 0)
    drafts = GrantDrafts()
    drafts.add_records(GrantRecord(0, 0, 0, (), b""), NO_GRANTS, None, np.empty(0, GRANT_TARGET))
    drafts.seal_batch(DownlinkSealer(0), addresses)
