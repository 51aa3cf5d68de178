import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from polefuse.cli.pole import load_encoder
from polefuse.codec.bundle import load_bundle
from polefuse.config.pole_file import PoleFile, ReplicaAddress, format_pole_file, load_pole_file
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.errors import InputError
from polefuse.pole import EncodedFrame, run_pole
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
from polefuse.wire.hello import parse_hello, verify_hello
from polefuse.wire.plan import allocate_plan
from polefuse.wire.upload import (
    encode_destination,
    encode_nonce_prefix,
    get_frame_residue,
    open_upload,
    resolve_frame,
)

KEY, POLE, TOKEN_INDEX = PoleKey(bytes(range(16))), 7, 9
TIMEOUT_S = 600  # includes compiling the kernels


class ConstantEncoder:
    def __init__(self, token_width=128):
        salience = np.arange(64) == TOKEN_INDEX
        self.encoded = EncodedFrame(np.full((64, token_width), 0.5), salience, np.ones((64, 2)))

    def encode_frame(self, frame):
        return self.encoded


class MockReplica:
    """Answers hellos on a loopback socket, and grants one float16 token in the next frames."""

    def __init__(self, node):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.socket.settimeout(TIMEOUT_S)
        self.address = ReplicaAddress(node, *self.socket.getsockname())
        self._sealer = DownlinkSealer(node)

    def answer_hello(self, bundle_hash, receiver):
        hello, datagram = None, b""
        # Another process may still send to an ephemeral port that this socket has inherited.
        while hello is None or not verify_hello(KEY, datagram, hello, self.address.node):
            datagram, address = self.socket.recvfrom(2048)
            hello = parse_hello(datagram)
        plan, now_ns = allocate_plan(1), time.time_ns()
        plan.byte_limits[0], plan.token_rates[0, TOKEN_INDEX] = 400, 256
        grant = GrantRecord(hello.frame + 1, 15, 0, (receiver.node,), pack_grants(plan, [0])[0])
        reply = HelloReply(hello.frame, now_ns, now_ns, bundle_hash, 2, (receiver,))
        for datagram_type, content in [(HELLO_REPLY_TYPE, reply), (GRANT_TYPE, [grant])]:
            body = encode_downlink_body(content)
            sealed = self._sealer.seal_datagram(KEY, datagram_type, hello.boot_id, POLE, 0, body)
            self.socket.sendto(sealed, address)
        return hello.boot_id


@pytest.fixture
def replicas():
    first, second = MockReplica(0), MockReplica(1)
    with first.socket, second.socket:
        yield first, second


@pytest.fixture
def start_pole(tmp_path, replicas):
    pole_file = PoleFile(
        pole=POLE,
        name="north",
        sector=0,
        phase_ms=0,
        bundle="compact",
        key_hex=KEY.secret.hex(),
        replicas=(replicas[0].address,),
        hello_period=5,
    )
    path, stop_event = tmp_path / "pole.toml", threading.Event()
    path.write_text(format_pole_file(pole_file))
    with ThreadPoolExecutor() as executor:
        yield lambda encoder: executor.submit(run_pole, path, encoder, stop_event=stop_event)
        stop_event.set()


def test_pole_uploads_to_announced_replica_and_saves_its_address(tmp_path, replicas, start_pole):
    start_pole(ConstantEncoder())
    boot_id = replicas[0].answer_hello(load_bundle("compact").hash, replicas[1].address)
    while parse_hello(datagram := replicas[1].socket.recv(2048, socket.MSG_PEEK)):
        replicas[1].answer_hello(load_bundle("compact").hash, replicas[1].address)
    frame = resolve_frame(get_frame_residue(datagram), time.time_ns() // FRAME_PERIOD_NS)
    cipher = KEY.derive_upload_cipher(boot_id)
    body = open_upload(cipher, datagram, encode_nonce_prefix(frame), encode_destination(1))
    assert body.startswith(bytes([1, TOKEN_INDEX]) + np.full(128, 0.5, np.float16).tobytes())
    deadline_s = time.monotonic() + 30
    while load_pole_file(tmp_path / "pole.toml").replicas != (replicas[1].address,):
        assert time.monotonic() < deadline_s
        time.sleep(0.01)
    assert (tmp_path / "pole.toml").stat().st_mode & 0o077 == 0


def test_pole_with_wrong_bundle_stops_and_names_both_hashes(replicas, start_pole):
    future = start_pole(ConstantEncoder())
    replicas[0].answer_hello("ab" * 16, replicas[0].address)
    with pytest.raises(InputError, match=f"wrong bundle.*{load_bundle('compact').hash}.*abababab"):
        future.result(TIMEOUT_S)


def test_encoder_with_wrong_token_width_is_reported(start_pole):
    with pytest.raises(InputError, match=r"\(64, 96\).*bundle compact needs \(\(64, 128\)"):
        start_pole(ConstantEncoder(token_width=96)).result(TIMEOUT_S)


@pytest.fixture
def encoder_module(tmp_path, monkeypatch):
    source = "class Camera:\n    def encode_frame(self, frame): return frame\n"
    (tmp_path / "user_encoder.py").write_text(
        f"{source}camera = Camera()\nbuild = lambda: camera\ncount = 3"
    )
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", sys.path.copy())


@pytest.mark.parametrize("attribute", ["Camera", "camera", "build"])
def test_encoder_may_be_class_instance_or_function(encoder_module, attribute):
    assert load_encoder(f"user_encoder:{attribute}").encode_frame(5) == 5


@pytest.mark.parametrize(
    ("reference", "message"),
    [
        ("user_encoder.py", "must have the form MODULE:ATTRIBUTE"),
        ("missing:Camera", "No module named 'missing'"),
        ("user_encoder:Radar", "no attribute 'Radar'"),
        ("user_encoder:count", "int has no encode_frame"),
    ],
)
def test_invalid_encoder_reference_is_explained(encoder_module, reference, message):
    with pytest.raises(InputError, match=message):
        load_encoder(reference)
