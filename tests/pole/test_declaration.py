"""What results say while a changed field of view is on its way to the replicas."""

import pytest

from polefuse.constants import SECOND_NS
from polefuse.wire.field_of_view import parse_fragment
from tests.support.pole.coverage import (
    EAST_HALF_M,
    WEST_LANE,
    list_unobserved_zones,
)
from tests.support.pole.field_changes import SQUARE_M, change_field
from tests.support.sector_cluster import RADIO_DELAY_NS

# Its declaration needs two fragments.
EASTERN_POLYGON_M = (-60j, 20 - 61j, 40 - 61j, 60 - 60j, 60 + 60j, 40 + 61j, 20 + 61j, 60j)


def test_ground_that_a_sensor_gives_up_is_unobserved_at_once():
    results = change_field(SQUARE_M, EAST_HALF_M)
    assert all(WEST_LANE in list_unobserved_zones(item) for item in results)
    assert not results[-1].is_incomplete and list_unobserved_zones(results[-1]) == [WEST_LANE]


@pytest.mark.parametrize("node", range(3))
def test_ground_that_a_sensor_gives_up_is_unobserved_while_a_node_is_down(node):
    def stop_node(cluster):
        del cluster.replicas[node]
        cluster.run_frames(60)

    results = change_field(SQUARE_M, EASTERN_POLYGON_M, stop_node)
    assert all(WEST_LANE in list_unobserved_zones(item) for item in results)
    assert not results[-1].is_incomplete and list_unobserved_zones(results[-1]) == [WEST_LANE]


@pytest.mark.parametrize("node", range(3))
def test_ground_that_a_sensor_gives_up_is_unobserved_if_a_node_gets_no_fragments(node):
    def drop_fragments(cluster):
        cluster.filter_uplink = lambda item: (
            None if item.node == node and parse_fragment(item.datagram) else RADIO_DELAY_NS
        )

    results = change_field(SQUARE_M, EASTERN_POLYGON_M, drop_fragments)
    assert all(WEST_LANE in list_unobserved_zones(item) for item in results)


@pytest.mark.parametrize("outage_s", [15, 17])
def test_ground_that_a_sensor_gives_up_during_an_uplink_outage_stays_unobserved(outage_s):
    def cut_uplink(cluster):
        end_ns = cluster.now_ns + outage_s * SECOND_NS
        cluster.filter_uplink = lambda item: (
            None if item.pole == 0 and cluster.now_ns < end_ns else RADIO_DELAY_NS
        )
        cluster.run_frames(20)

    results = change_field(SQUARE_M, EAST_HALF_M, cut_uplink, frame_count=250)
    assert results and all(WEST_LANE in list_unobserved_zones(item) for item in results)


def test_larger_field_leaves_results_complete():
    results = change_field(EAST_HALF_M, SQUARE_M)
    assert not any(item.is_incomplete for item in results)
    assert not list_unobserved_zones(results[-1])
