"""Copied and forged datagrams, repeated nonces, and agents of the previous protocol version."""

import copy
import itertools

import pytest

from polefuse.constants import REPLICA_COUNT
from polefuse.pole.encoder import EncodedFrame
from polefuse.wire.crypto import LEGACY_BOOT_FLAG, tag_boot_id
from polefuse.wire.downlink import GRANT_TYPE, parse_downlink_header
from polefuse.wire.drops import DropReason
from polefuse.wire.hello import parse_hello
from polefuse.wire.sizes import UPLOAD_HEADER_BYTES
from polefuse.wire.upload import encode_destination, encode_nonce_prefix, open_upload
from tests.sector.cluster import RADIO_DELAY_NS, Cluster, list_fused_poles, start_cluster
from tests.sector.test_ingest import ALL_POLES, OTHER_ADDRESS

# One verification takes a replica about a microsecond.
GUESSES_IN_TEN_YEARS = REPLICA_COUNT * 2e6 * 10 * 365 * 86400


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


def test_upload_tag_withstands_ten_years_of_guesses():
    cluster = start_cluster()
    frame, upload = record_next_upload(cluster)
    body = open_body(cluster.agents[0], frame, upload.node, upload.datagram)
    tag_bytes = len(upload.datagram) - UPLOAD_HEADER_BYTES - len(body)
    assert GUESSES_IN_TEN_YEARS / 256**tag_bytes < 2**-29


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
