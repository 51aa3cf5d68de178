import itertools
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from polefuse.cli.pole import load_encoder
from polefuse.codec.bundle import load_bundle
from polefuse.codec.bundle_archive import pack_bundle
from polefuse.config.pole_file import PoleFile, format_pole_file, load_pole_file
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.errors import InputError
from polefuse.pole import EncodedFrame, NoView, run_pole
from polefuse.pole.replica_directory import NodeRoute
from polefuse.wire.crypto import PoleKey
from polefuse.wire.hello import parse_hello, verify_hello
from polefuse.wire.upload import (
    encode_destination,
    encode_nonce_prefix,
    get_frame_residue,
    open_upload,
    resolve_frame,
)
from polefuse.wire.view_code import ViewState
from tests.support.pole.runner import KEY, POLE, TIMEOUT_S, MockReplica, get_view_code

pytestmark = pytest.mark.wall_clock


class OneTokenEncoder:
    def __init__(self, token_width=128):
        self.token_width = token_width

    def encode_frame(self, frame):
        tokens = np.full((64, self.token_width), 0.5)
        tokens[:, -1] = frame % 100
        return EncodedFrame(tokens, 0.4 * (np.arange(64) == 9), np.ones((64, 2)))


class FailingEncoder(OneTokenEncoder):
    """Returns one view, and then the result of fail()."""

    def __init__(self, fail):
        super().__init__()
        self._fail, self._call_count = fail, 0

    def encode_frame(self, frame):
        self._call_count += 1
        return self._fail() if self._call_count > 1 else super().encode_frame(frame)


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
    start_pole(OneTokenEncoder())
    boot_id = replicas[0].answer_hello(load_bundle("compact").hash, replicas[1].address)
    # An encoder thread that wakes over 25 ms late skips the frame, so a grant can precede any view.
    uploads = (replicas[1].receive_upload() for _ in range(10))
    datagram = next(item for item in uploads if get_view_code(item) != ViewState.OUTDATED)
    frame = resolve_frame(get_frame_residue(datagram), time.time_ns() // FRAME_PERIOD_NS)
    cipher = KEY.derive_upload_cipher(boot_id)
    body = open_upload(cipher, datagram, encode_nonce_prefix(frame), encode_destination(1))
    assert body[0] == 1
    assert body[2:].startswith(np.full(127, 0.5, np.float16).tobytes())
    deadline_s = time.monotonic() + 30
    while load_pole_file(tmp_path / "pole.toml").replicas != (replicas[1].address,):
        assert time.monotonic() < deadline_s
        time.sleep(0.01)
    assert (tmp_path / "pole.toml").stat().st_mode & 0o077 == 0


def test_pole_with_wrong_bundle_stops_and_names_both_hashes(replicas, start_pole):
    future = start_pole(OneTokenEncoder())
    replicas[0].answer_hello("ab" * 16, replicas[0].address)
    with pytest.raises(InputError, match=f"wrong bundle.*{load_bundle('compact').hash}.*abababab"):
        future.result(TIMEOUT_S)


def test_pole_outlives_a_node_with_another_bundle(replicas, start_pole):
    future = start_pole(OneTokenEncoder())
    replicas[0].receive_view_code()
    replicas[0].socket.settimeout(30)
    for bundle_hash in ("ab" * 16, load_bundle("compact").hash):
        replicas[0].answer_hello(bundle_hash, replicas[0].address)
    assert not future.done()


@pytest.mark.parametrize("fail", [lambda: 1 / 0, lambda: None], ids=["exception", "wrong type"])
def test_failing_encoder_makes_the_pole_blind_and_the_agent_continues(replicas, start_pole, fail):
    future = start_pole(FailingEncoder(fail))
    replicas[0].receive_view_code()
    assert [replicas[0].receive_view_code() for _ in range(3)] == [ViewState.ENCODER_ERROR] * 3
    assert not future.done()


def test_pole_finds_the_address_of_a_name_that_answers(replicas, start_pole, monkeypatch):
    # The second mock replica stands for an address that does not answer.
    results = [(socket.AF_INET, 0, 0, "", item.socket.getsockname()) for item in replicas[::-1]]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *arguments, **options: results)
    start_pole(FailingEncoder(lambda: NoView.BLIND))
    replicas[0].receive_view_code()
    assert replicas[0].receive_view_code() == ViewState.BLIND


def test_running_pole_adopts_a_new_key_and_ignores_a_damaged_file(tmp_path, replicas, start_pole):
    future, path = start_pole(OneTokenEncoder()), tmp_path / "pole.toml"
    replicas[0].receive_view_code()
    text, new_key = path.read_text(), PoleKey(bytes(range(1, 17)))
    path.write_text(text[:100])
    for _ in range(5):
        replicas[0].receive_view_code()
    path.write_text(text.replace(KEY.secret.hex(), new_key.secret.hex()))
    datagrams = iter(lambda: replicas[0].socket.recv(2048), None)
    hellos = itertools.islice(filter(parse_hello, datagrams), 3)
    assert any(verify_hello(new_key, item, parse_hello(item), 0) for item in hellos)
    assert not future.done()


def test_pole_loads_the_archive_of_the_bundle_that_the_service_names(
    tmp_path, replicas, start_pole
):
    dense = load_bundle("dense")
    (tmp_path / "bundles").mkdir()
    (tmp_path / "bundles" / f"{dense.hash}.zip").write_bytes(pack_bundle("dense"))
    future = start_pole(OneTokenEncoder())
    replicas[0].answer_hello(dense.hash, replicas[0].address)
    hellos = filter(None, map(parse_hello, iter(lambda: replicas[0].socket.recv(2048), None)))
    fingerprints = (hello.bundle_fingerprint for hello in itertools.islice(hellos, 60))
    assert bytes.fromhex(dense.hash)[:4] in fingerprints
    assert not future.done()


def test_lost_hello_does_not_move_uploads_to_another_address():
    route = NodeRoute(["unreachable", "reachable"])
    assert [route.select_hello_endpoint() for _ in range(2)] == ["unreachable", "reachable"]
    route.confirm_endpoint()
    assert [route.select_hello_endpoint() for _ in range(2)] == ["reachable", "unreachable"]
    assert route.upload_endpoint == "reachable"


def test_encoder_with_wrong_token_width_is_reported(start_pole):
    with pytest.raises(InputError, match=r"\(64, 96\).*bundle compact needs \(\(64, 128\)"):
        start_pole(OneTokenEncoder(token_width=96)).result(TIMEOUT_S)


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
