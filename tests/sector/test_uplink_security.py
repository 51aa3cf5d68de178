"""Copied and forged datagrams, repeated nonces, and agents of the previous protocol version."""

import copy
import itertools

import pytest

from polefuse.constants import REPLICA_COUNT
from polefuse.pole.encoder import EncodedFrame
from polefuse.sector.address_table import MAX_ADDRESSES_PER_POLE
from polefuse.sector.ingest import LONG_TAG_GUESS_COUNT, MAX_GUESS_COUNT
from polefuse.wire.address_proof import NO_ADDRESS_PROOF
from polefuse.wire.crypto import LEGACY_BOOT_FLAG, tag_boot_id
from polefuse.wire.downlink import GRANT_TYPE, parse_downlink_header
from polefuse.wire.drops import DropReason
from polefuse.wire.hello import parse_hello, read_address_proof
from polefuse.wire.sizes import UPLOAD_HEADER_BYTES
from polefuse.wire.upload import encode_destination, encode_nonce_prefix, open_upload
from tests.support.sector.ingest import ALL_POLES, OTHER_ADDRESS
from tests.support.sector_cluster import (
    RADIO_DELAY_NS,
    Cluster,
    list_fused_poles,
    list_overruns,
    start_cluster,
)

# One verification takes a replica about a microsecond.
GUESSES_PER_SECOND = 2e6
GUESSES_IN_TEN_YEARS = REPLICA_COUNT * GUESSES_PER_SECOND * 10 * 365 * 86400
RESTARTS_IN_TEN_YEARS = 400  # of each replica


def send_copies_first(cluster, address_count):
    addresses = itertools.cycle([f"copy {index}" for index in range(address_count)])

    def add_copy(item):
        cluster.deliver_uplink(item.node, item.datagram, next(addresses))
        return RADIO_DELAY_NS

    cluster.filter_uplink = add_copy


def list_grants(cluster):
    return [item for item in cluster.downlink if item.datagram[0] == GRANT_TYPE]


def open_body(agent, frame, node, datagram):
    context = encode_nonce_prefix(frame), encode_destination(node)
    return open_upload(agent._boots[0].upload_cipher, datagram, *context)


def record_next_upload(cluster):
    """Return the next frame and the Transmission of pole 0's upload in it."""
    cluster.run_frames(0.9)
    cluster.uplink.clear()
    cluster.run_frames(0.9)
    sent = (item for item in cluster.uplink if item.pole == 0 and not parse_hello(item.datagram))
    return cluster.frame, next(sent)


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.06])
@pytest.mark.parametrize("address_count", [1, 101])
def test_copied_datagram_that_arrives_first_diverts_no_grant(address_count, budget_mbit_s):
    reference, cluster = (start_cluster(budget_mbit_s=budget_mbit_s) for _ in range(2))
    for item in (reference, cluster):
        item.run_frames(60)  # Every replica has then heard every pole.
    send_copies_first(cluster, address_count)
    for item in (reference, cluster):
        item.run_frames(60)
    delivered = {(item.datagram, item.pole) for item in list_grants(cluster)}
    assert all((item, parse_downlink_header(item).pole) in delivered for item, _ in delivered)
    assert cluster.outcomes == reference.outcomes


def test_poles_attach_although_copies_arrive_first_from_the_start():
    cluster = Cluster()
    send_copies_first(cluster, 3)
    assert all(list_fused_poles([item]) == ALL_POLES for item in cluster.run_frames(80)[-40:])


def send_many_copies(cluster, trailing_count):
    """Deliver each datagram from 8 other addresses first, and from trailing_count afterwards."""

    def add_copies(item):
        for index in range(8):
            cluster.deliver_uplink(item.node, item.datagram, f"copy {index}")
        for index in range(trailing_count):
            arguments = item.node, item.datagram, f"trailing copy {index}"
            cluster.call_later(RADIO_DELAY_NS + 1000, cluster.deliver_uplink, *arguments)
        return RADIO_DELAY_NS

    cluster.filter_uplink = add_copies


@pytest.mark.parametrize("trailing_count", [0, 1, 8])
def test_poles_attach_although_copies_from_many_addresses_arrive_first(trailing_count):
    cluster = Cluster()
    send_many_copies(cluster, trailing_count)
    assert len(list_fused_poles(cluster.run_frames(80)[-1:])) == 8
    assert all(list_fused_poles([item]) == ALL_POLES for item in cluster.run_frames(100))


def test_replayed_proof_gets_other_addresses_no_more_bytes_than_they_send():
    cluster = Cluster()
    send_many_copies(cluster, 0)
    cluster.run_frames(100)
    cluster.filter_uplink = lambda item: RADIO_DELAY_NS
    hellos = [item for item in cluster.uplink if item.pole == 0 and parse_hello(item.datagram)]
    hello = hellos[-1]
    assert read_address_proof(hello.datagram) != NO_ADDRESS_PROOF
    cluster.downlink.clear()
    for index in range(100):
        cluster.deliver_uplink(hello.node, hello.datagram, f"victim {index}")
    cluster.run_frames(5)
    sent = [item for item in cluster.downlink if str(item.pole).startswith("victim")]
    assert len({item.pole for item in sent}) == 100
    amplified = {item.pole for item in sent if len(item.datagram) > len(hello.datagram)}
    assert len(amplified) <= MAX_ADDRESSES_PER_POLE


def test_grants_follow_a_new_address_at_once_and_soon_leave_the_old_one():
    cluster = start_cluster()
    cluster.filter_uplink = lambda item: cluster.call_later(
        RADIO_DELAY_NS, cluster.deliver_uplink, item.node, item.datagram, item.pole + 100
    )
    cluster.filter_downlink = lambda item: cluster.call_later(
        RADIO_DELAY_NS, cluster.deliver_downlink, item.pole - 100, item.datagram
    )
    assert all(list_fused_poles([item]) == ALL_POLES for item in cluster.run_frames(25)[8:])
    cluster.downlink.clear()
    cluster.run_frames(10)
    assert {item.pole - 100 for item in list_grants(cluster)} == ALL_POLES


def test_pole_that_resumes_a_memory_snapshot_repeats_no_keystream():
    cluster = start_cluster()
    agent = cluster.agents[0]
    shared = [*agent._boots, *agent.bundles.values()]  # These are immutable.
    snapshot = copy.deepcopy(agent, {id(item): item for item in shared})
    frame, original = record_next_upload(cluster)
    cluster.now_ns = agent.get_capture_ns(frame)
    view = cluster.world.advance_frame()
    encoded = EncodedFrame(view.tokens[0], view.salience[0], view.location_xy_m[0])
    snapshot.submit_frame(cluster.read_clocks(0), frame, encoded)
    header = original.datagram[:UPLOAD_HEADER_BYTES]
    sent = snapshot.poll_datagrams(cluster.read_clocks(0))
    cluster.now_ns = original.sent_ns
    sent += snapshot.poll_datagrams(cluster.read_clocks(0))
    [resumed] = [datagram for _, datagram in sent if datagram.startswith(header)]
    bodies, keystreams = set(), set()
    for datagram in (original.datagram, resumed):
        bodies.add(body := open_body(agent, frame, original.node, datagram))
        keystreams.add(int.from_bytes(body[:8]) ^ int.from_bytes(datagram[len(header) :][:8]))
    assert len(bodies) == 2
    assert len(keystreams) == 2


def measure_tag_bytes(cluster, cipher):
    """Return the length of the tag in pole 0's next upload, which cipher must open."""
    frame, upload = record_next_upload(cluster)
    context = encode_nonce_prefix(frame), encode_destination(upload.node)
    body = open_upload(cipher, upload.datagram, *context)
    return len(upload.datagram) - UPLOAD_HEADER_BYTES - len(body)


def test_upload_tags_withstand_ten_years_of_guesses(monkeypatch):
    cluster = start_flooded_cluster(monkeypatch)
    boot = cluster.agents[0]._boots[0]
    short_tag_bytes = measure_tag_bytes(cluster, boot.upload_cipher)
    cluster.run_frames(100.2)
    long_tag_bytes = measure_tag_bytes(cluster, boot.long_tag_cipher)
    short_guess_count = REPLICA_COUNT * RESTARTS_IN_TEN_YEARS * MAX_GUESS_COUNT
    short_probability = short_guess_count / 256**short_tag_bytes
    assert short_probability + GUESSES_IN_TEN_YEARS / 256**long_tag_bytes < 2**-29
    assert MAX_GUESS_COUNT - LONG_TAG_GUESS_COUNT > GUESSES_PER_SECOND


def start_flooded_cluster(monkeypatch, **options):
    """Return a cluster in which forgeries precede each datagram, and the guess limits are low."""
    monkeypatch.setattr("polefuse.sector.ingest.LONG_TAG_GUESS_COUNT", 100)
    monkeypatch.setattr("polefuse.sector.ingest.MAX_GUESS_COUNT", 400)
    cluster = start_cluster(**options)

    def add_forgeries(item):
        for value in range(5 * (not parse_hello(item.datagram))):
            cluster.deliver_uplink(item.node, item.datagram[:-4] + value.to_bytes(4), item.pole)
        return RADIO_DELAY_NS

    cluster.filter_uplink = add_forgeries
    return cluster


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.06, 0.014])
def test_poles_switch_to_long_tags_within_their_grants_and_lose_no_upload(
    monkeypatch, budget_mbit_s
):
    cluster = start_flooded_cluster(monkeypatch, budget_mbit_s=budget_mbit_s, routing="spread")
    cluster.uplink.clear()
    outcomes = cluster.run_frames(700)
    cluster.filter_uplink = cluster.filter_downlink
    upload_count = sum(not parse_hello(item.datagram) for item in cluster.uplink)
    cluster.run_frames(10)
    assert all(item._ingest._guess_count == 400 for item in cluster.replicas.values())
    assert cluster.count_drops(DropReason.UNAUTHENTICATED) == 5 * upload_count
    assert not any(item.abstain_reasons.any() for item in outcomes)
    assert not list_overruns(cluster)


def test_replica_verifies_no_short_tag_after_max_guess_count(monkeypatch):
    cluster = start_flooded_cluster(monkeypatch)

    def drop_replies(item):
        return RADIO_DELAY_NS if item.datagram[0] == GRANT_TYPE else None

    cluster.filter_downlink = drop_replies
    cluster.run_frames(100)
    assert not list_fused_poles(cluster.run_frames(10))
    cluster.filter_downlink = lambda item: RADIO_DELAY_NS
    assert list_fused_poles(cluster.run_frames(50)[-1:]) == ALL_POLES
    cluster.boot_pole(0)
    assert list_fused_poles(cluster.run_frames(30)[-1:]) == ALL_POLES


def test_forgeries_with_one_wrong_tag_byte_are_refused_and_silence_no_pole():
    cluster, forgeries = start_cluster(), []

    def add_forgeries(item):
        for index, bit in itertools.product(range(-10, 0), range(8 * (item.pole == 0))):
            forgeries.append(bytearray(item.datagram))
            forgeries[-1][index] ^= 1 << bit
            cluster.deliver_uplink(
                item.node, bytes(forgeries[-1]), item.pole if bit else OTHER_ADDRESS
            )
        return RADIO_DELAY_NS

    cluster.filter_uplink = add_forgeries
    assert all(list_fused_poles([item]) == ALL_POLES for item in cluster.run_frames(50))
    cluster.filter_uplink = cluster.filter_downlink
    cluster.run_frames(10)
    assert cluster.count_drops(DropReason.UNAUTHENTICATED) == len(forgeries) > 0


def test_agents_of_both_protocol_versions_are_fused_and_can_be_upgraded(monkeypatch):
    cluster = Cluster()
    with monkeypatch.context() as patch:
        patch.setattr(
            "polefuse.pole.agent.tag_boot_id",
            lambda *arguments: tag_boot_id(*arguments) ^ LEGACY_BOOT_FLAG,
        )
        for pole in (0, 1, 4):
            cluster.boot_pole(pole)
    assert list_fused_poles(cluster.run_frames(30)[-1:]) == ALL_POLES
    assert cluster.count_drops(*DropReason) == 0
    cluster.boot_pole(0)
    assert list_fused_poles(cluster.run_frames(30)[-1:]) == ALL_POLES
