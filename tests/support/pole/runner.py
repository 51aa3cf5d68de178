"""Shared helpers for the tests of runner."""

import socket
import time

from polefuse.codec.bundle import load_bundle
from polefuse.config.pole_file import ReplicaAddress
from polefuse.wire.crypto import PoleKey
from polefuse.wire.downlink import (
    GRANT_TYPE,
    HELLO_REPLY_TYPE,
    DownlinkSealer,
    GrantRecord,
    HelloReply,
    encode_downlink_body,
)
from polefuse.wire.grant import pack_grants
from polefuse.wire.hello import compute_bundle_tag, parse_hello, verify_hello
from polefuse.wire.plan import allocate_plan
from polefuse.wire.upload import UPLOAD_HEADER

KEY, POLE = PoleKey(bytes(range(16))), 7
TIMEOUT_S = 600  # includes compiling the kernels


class MockReplica:
    """Answers hellos on a loopback socket, and grants one float16 token in the next frames."""

    def __init__(self, node):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.socket.settimeout(TIMEOUT_S)
        self.address = ReplicaAddress(node, *self.socket.getsockname())
        self._sealer = DownlinkSealer(node)

    def answer_hello(self, bundle_hash, receiver, rate=256):
        hello, datagram = None, b""
        # Another process may still send to an ephemeral port that this socket has inherited.
        while hello is None or not verify_hello(KEY, datagram, hello, self.address.node):
            datagram, address = self.socket.recvfrom(2048)
            hello = parse_hello(datagram)
        plan, now_ns = allocate_plan(1), time.time_ns()
        plan.byte_limits[0], plan.wildcard_counts[0], plan.wildcard_rates[0] = 400, 1, rate
        plan.bundle_tags[0] = compute_bundle_tag(bundle_hash)
        grant = GrantRecord(hello.frame + 1, 15, 0, (receiver.node,), pack_grants(plan, [0])[0])
        reply = HelloReply(hello.frame, now_ns, now_ns, (bundle_hash,), 2, (receiver,))
        for datagram_type, content in [(HELLO_REPLY_TYPE, reply), (GRANT_TYPE, [grant])]:
            body = encode_downlink_body(content)
            sealed = self._sealer.seal_datagram(KEY, datagram_type, hello.boot_id, POLE, 0, body)
            self.socket.sendto(sealed, address)
        return hello.boot_id

    def receive_upload(self, bundle="compact", rate=256):
        """Grant the pole, and return its next upload."""
        while parse_hello(self.socket.recv(2048, socket.MSG_PEEK)):
            self.answer_hello(load_bundle(bundle).hash, self.address, rate)
        return self.socket.recv(2048)

    def receive_view_code(self, bundle="compact", rate=256):
        return get_view_code(self.receive_upload(bundle, rate))


def get_view_code(datagram):
    return UPLOAD_HEADER.unpack_from(datagram)[-1]
