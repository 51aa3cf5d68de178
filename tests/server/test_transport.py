import heapq
import itertools
from random import Random

import pytest

from polefuse.constants import IP_UDP_HEADER_BYTES, MAX_DATAGRAM_WIRE_BYTES, MILLISECOND_NS
from polefuse.native.ciphers import NativeCipher, Operation
from polefuse.server.transport.blocks import (
    COMPLETE,
    CONTENT_OFFSET,
    INCOMPLETE,
    MAX_BLOCK_BYTES,
    MAX_PACKET_BYTES,
    MIN_PACKET_BYTES,
    PACKET_HEADER,
    REPAIRED,
    add_packets,
    create_assembly,
    seal_block,
)
from polefuse.server.transport.channel import ChannelOffer
from polefuse.server.transport.endpoint import Endpoint


def split_burst(burst):
    packets, size = burst
    return [bytes(packets[start : start + size]) for start in range(0, len(packets), size)]


class Link:
    """Endpoints 0 and 1. alter_packet returns the packets that arrive instead of one."""

    def __init__(self, one_way_ms=30, jitter_ms=0, seed=0, packet_limits=(0, 0)):
        self.random = Random(seed)
        self.now_ns = 0
        self.alter_packet = lambda packet: [packet]
        self.sent_packets, self.deliveries = [], []
        self.endpoints = Endpoint(), Endpoint()
        self._delays_ms = one_way_ms, one_way_ms + jitter_ms
        self._in_flight, self._order = [], itertools.count()
        offers = [
            ChannelOffer(7 + end, self.random.randbytes(16), 1 << 20, limit)
            for end, limit in enumerate(packet_limits)
        ]
        for end, endpoint in enumerate(self.endpoints):
            endpoint.open_channel("peer", offers[end], offers[1 - end])
        self.advance_time(500)

    def send_message(self, payload, end=0):
        return self.endpoints[end].queue_message("peer", 3, payload)

    def drop_next_packets(self, indices):
        counter = itertools.count()
        self.alter_packet = lambda packet: [] if next(counter) in indices else [packet]

    def advance_time(self, duration_ms):
        end_ns = self.now_ns + duration_ms * MILLISECOND_NS
        while self.now_ns < end_ns:
            for end, endpoint in enumerate(self.endpoints):
                for _, burst in endpoint.take_bursts(self.now_ns):
                    self._send_packets(1 - end, split_burst(burst))
            times_ns = [item.deadline_ns for item in self.endpoints]
            self.now_ns = min(end_ns, *times_ns, *(item[0] for item in self._in_flight[:1]))
            while self._in_flight and self._in_flight[0][0] <= self.now_ns:
                self.deliver_packet(*heapq.heappop(self._in_flight)[2:])

    def deliver_packet(self, end, packet):
        for _, messages in self.endpoints[end].receive_packets(self.now_ns, packet):
            self.deliveries += [(self.now_ns / MILLISECOND_NS, item) for _, item in messages]

    def _send_packets(self, end, packets):
        self.sent_packets += packets
        for packet in itertools.chain.from_iterable(map(self.alter_packet, packets)):
            arrival_ns = self.now_ns + round(self.random.uniform(*self._delays_ms) * MILLISECOND_NS)
            heapq.heappush(self._in_flight, (arrival_ns, next(self._order), end, packet))


@pytest.mark.parametrize("limit", [MIN_PACKET_BYTES, 1448, MAX_PACKET_BYTES])
@pytest.mark.parametrize("has_openssl", [True, False])
@pytest.mark.parametrize("size", [1, 1135, 1136, 16_000, 36_816, 120_000, MAX_BLOCK_BYTES])
def test_any_data_count_of_the_shards_restore_a_block(monkeypatch, size, has_openssl, limit):
    random, data_count = Random(size), -(-(size + 16) // (limit - 21))
    content, key = random.randbytes(size), random.randbytes(16)
    sender = NativeCipher(key, Operation.ENCRYPT_GCM)
    if not has_openssl:
        monkeypatch.setattr("polefuse.native.ciphers._openssl", None)
    receiver = NativeCipher(key, Operation.DECRYPT_GCM)
    packets = split_burst(seal_block(sender.handle, 1, 1, content, True, limit))
    assert len(packets[0]) <= limit
    for _ in range(20):
        assembly = create_assembly(size, limit)
        results = [
            add_packets(receiver.handle, assembly, size, limit, packet, 0)[1]
            for packet in random.sample(packets, data_count)
        ]
        assert results[:-1] == [INCOMPLETE] * (data_count - 1)
        assert results[-1] in (COMPLETE, REPAIRED)
        assert assembly[CONTENT_OFFSET:][:size] == content


@pytest.mark.parametrize(
    ("limits", "expected_wire_bytes"),
    [((536, 9000), MAX_DATAGRAM_WIRE_BYTES), ((65_000, 1448), 1476), ((65_000, 65_000), 8980)],
)
def test_packets_fill_the_narrower_path_of_the_two_ends(limits, expected_wire_bytes):
    link = Link(packet_limits=limits)
    link.send_message(payload := link.random.randbytes(200_000))
    link.advance_time(1000)
    wire_bytes = max(map(len, link.sent_packets)) + IP_UDP_HEADER_BYTES
    assert 0.95 * expected_wire_bytes < wire_bytes <= expected_wire_bytes
    assert link.deliveries == [(530, payload)]


@pytest.mark.parametrize("limit", [1448, MAX_PACKET_BYTES])
def test_messages_pass_while_the_path_mtu_is_lower_and_packets_grow_afterwards(limit):
    link, payloads = Link(one_way_ms=5, packet_limits=(limit, limit)), []

    def exchange_messages(count):
        for end in [0, 1] * count:
            payloads.append(link.random.randbytes(30_000))
            assert link.send_message(payloads[-1], end)
            link.advance_time(50)

    link.alter_packet = lambda packet: [packet] * (len(packet) + IP_UDP_HEADER_BYTES <= 1280)
    exchange_messages(50)
    delays_ms = [time_ms - 500 - 50 * payloads.index(item) for time_ms, item in link.deliveries]
    assert len(delays_ms) == 100 and max(delays_ms) < 300 and set(delays_ms[6:]) == {5}
    link.alter_packet = lambda packet: [packet]
    exchange_messages(15)
    link.sent_packets.clear()
    exchange_messages(1)
    assert not any(100 < len(packet) <= 1280 for packet in link.sent_packets)
    assert sorted(item for _, item in link.deliveries) == sorted(payloads)


def test_busy_worker_without_a_peer_probes_early_only_after_a_loss():
    link = Link()
    link.endpoints[0].is_peer_missing = link.endpoints[0].is_busy = True
    for _ in range(2):
        link.drop_next_packets(range(3))
        link.send_message(b"x" * 100)
        link.advance_time(1000)
    assert [time_ms for time_ms, _ in link.deliveries] == [500 + 32 + 90, 1500 + 4 + 90]


def test_periodic_messages_of_both_ends_need_no_probe():
    link = Link()
    link.sent_packets.clear()
    for end in [0, 1] * 10:
        assert link.endpoints[end].queue_message("peer", 3, b"x" * 100, is_periodic=True)
        link.advance_time(225)
    assert len(link.deliveries) == 20
    assert len(link.sent_packets) == 2 * 20  # one data packet and its parity


def test_lost_periodic_message_is_repeated_before_the_channel_times_out():
    link = Link()
    link.drop_next_packets({0, 1})
    link.endpoints[0].queue_message("peer", 3, b"x", is_periodic=True)
    link.advance_time(2000)
    assert link.deliveries == [(500 + 500 + 3 * 30, b"x")]
    assert link.endpoints[0].channels["peer"].is_confirmed


@pytest.mark.parametrize(("size", "index"), [(50, 0), (16_000, 0), (16_000, 7), (16_000, 13)])
def test_first_lost_packet_of_a_link_costs_no_time(size, index):
    link = Link()
    link.drop_next_packets({index})
    link.send_message(payload := link.random.randbytes(size))
    link.advance_time(1000)
    assert link.deliveries == [(530, payload)]


@pytest.mark.parametrize("lost_indices", [range(16), range(3, 9)])
@pytest.mark.parametrize(("is_peer_missing", "probe_delay_ms"), [(True, 4), (False, 128)])
def test_burst_loss_costs_a_probe_and_a_round_trip(lost_indices, is_peer_missing, probe_delay_ms):
    link = Link()
    link.endpoints[0].is_peer_missing = is_peer_missing
    link.drop_next_packets(lost_indices[: 15 + is_peer_missing])
    link.send_message(payload := link.random.randbytes(16_000))
    link.advance_time(1000)
    assert link.deliveries == [(530 + probe_delay_ms + 60, payload)]


def test_loss_at_the_receiver_shortens_the_probe_delay_of_the_sender():
    link = Link()
    link.drop_next_packets({0})
    link.send_message(b"first")
    link.advance_time(1000)
    link.drop_next_packets({0, 1, 2})
    link.send_message(b"second")
    link.advance_time(1000)
    assert link.deliveries == [(530, b"first"), (1594, b"second")]


def test_lost_message_does_not_delay_the_next():
    link = Link()
    link.drop_next_packets({0, 1})
    for payload in (b"lost", b"next"):
        link.send_message(payload)
        link.advance_time(1)
    link.advance_time(1000)
    assert link.deliveries == [(531, b"next"), (591, b"lost")]


@pytest.mark.parametrize("seed", range(5))
def test_each_message_arrives_once_despite_loss_duplicates_reordering_and_corruption(seed):
    link, expected = Link(one_way_ms=1, jitter_ms=5, seed=seed), []
    random = link.random

    def alter_packet(packet):
        if random.random() < 0.003:
            position = random.randrange(len(packet))
            return [packet[:position] + random.randbytes(1) + packet[position + 1 :]]
        return [packet] * random.choices((0, 1, 2), (15, 80, 5))[0]

    link.alter_packet = alter_packet
    for _ in range(150):
        expected.append(random.randbytes(random.choice((20, 1100, 16_000, 60_000))))
        assert link.send_message(expected[-1], random.randrange(2))
        link.advance_time(random.choice((0, 1, 20, 100)))
    link.advance_time(1000)
    assert sorted(payload for _, payload in link.deliveries) == sorted(expected)


def test_packets_hide_their_content_and_cannot_be_replayed_reflected_or_renumbered():
    link = Link()
    link.send_message(b"secret vote")
    link.advance_time(1000)
    assert not any(b"secret" in packet for packet in link.sent_packets)
    for packet, end, step in itertools.product(link.sent_packets, (0, 1), (0, 1, 1 << 60)):
        _, sequence, *rest = PACKET_HEADER.unpack_from(packet)
        header = PACKET_HEADER.pack(7 + end, sequence + step, *rest)
        link.deliver_packet(end, header + packet[PACKET_HEADER.size :])
    link.send_message(b"next")
    link.advance_time(100)
    assert [payload for _, payload in link.deliveries] == [b"secret vote", b"next"]


def test_malformed_packets_deliver_nothing_and_leave_the_channel_working():
    link = Link()
    random = link.random
    for _ in range(3000):
        size = random.choice((0, 1, 16, 1135, 1984, MAX_BLOCK_BYTES, 2**32 - 1))
        header = PACKET_HEADER.pack(8, random.randrange(200), size, random.randrange(256))
        packet = header + random.randbytes(random.choice((0, 1, 16, 17, 1000, 1151)))
        link.deliver_packet(1, packet[: random.choice((5, 21, 2000, 2000))])
    link.send_message(payload := random.randbytes(5000))
    link.advance_time(1000)
    assert [item for _, item in link.deliveries] == [payload]


def test_silent_channel_refuses_messages_until_a_probe_is_answered():
    link = Link()
    link.alter_packet = lambda _: []
    assert link.send_message(b"lost")
    link.advance_time(1200)
    assert not link.send_message(b"refused")
    link.alter_packet = lambda packet: [packet]
    link.advance_time(200)
    assert link.send_message(b"delivered")
    link.advance_time(100)
    assert [payload for _, payload in link.deliveries] == [b"delivered"]


def test_unacknowledged_bytes_and_message_size_are_bounded():
    link = Link()
    assert not link.send_message(bytes(MAX_BLOCK_BYTES))
    assert sum(link.send_message(bytes(100_000)) for _ in range(100)) == 21


def test_steady_exchange_needs_no_packets_besides_its_blocks():
    link = Link(one_way_ms=1)
    link.sent_packets.clear()
    for end in (0, 1) * 20:
        link.send_message(b"vote", end)
        link.advance_time(97 if end else 3)
    assert len(link.sent_packets) == 2 * len(link.deliveries) == 80
