"""The parts that connect the real-time load processes."""

import multiprocessing
from contextlib import closing

import pytest

from polefuse.constants import FRAME_PERIOD_NS, LATEST_CLOSE_NS, MILLISECOND_NS
from polefuse.simulation.real.pole_link import PoleLink, compute_batch_interval_ns
from polefuse.simulation.real.view_ring import ViewRing
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import WorldFrame


def test_views_arrive_in_order_and_stay_intact_until_their_frame_closes():
    ring, frame_count = ViewRing(pole_count=2, token_width=4, sector=3), 2_000
    zero_frame = WorldFrame._make([0] * len(WorldFrame._fields))

    def write_frames():
        for step in range(frame_count):
            ring.write_frame(zero_frame._replace(step=step, tokens=step))

    writer = multiprocessing.get_context("fork").Process(target=write_frames, daemon=True)
    writer.start()
    views = []
    for step in range(frame_count):
        views.append(ring.read_views()[1])
        for open_step in range(max(step - LATEST_CLOSE_NS // FRAME_PERIOD_NS - 1, 0), step + 1):
            assert (views[open_step].tokens == open_step).all()
    writer.join()


def test_pole_link_carries_more_than_one_udp_datagram_holds():
    datagrams = [(row, 1, 2**62 + row, bytes([row]) * 1_200) for row in range(70)]
    with closing(PoleLink()) as sender, closing(PoleLink()) as receiver:
        sender.connect_end(receiver)
        sender.send_datagrams(datagrams)
        assert receiver.receive_datagrams() == datagrams
        assert receiver.receive_datagrams() == []


@pytest.mark.parametrize(
    ("document", "expected_ms"),
    [
        ({"radio": {"delay_ms": 100}}, 5),
        ({"events": [{"kind": "set_radio", "delay_ms": 8}]}, 2),
        ({"radio": {"delay_ms": 0}}, 1),
    ],
)
def test_batch_interval_follows_the_least_radio_delay(document, expected_ms):
    assert compute_batch_interval_ns(parse_scenario(document)) == expected_ms * MILLISECOND_NS
