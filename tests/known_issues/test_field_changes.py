"""A smaller field of view that does not reach the replicas."""

from polefuse.wire.field_of_view import parse_fragment
from tests.support.known_issues import mark_known_issue
from tests.support.pole.coverage import EAST_HALF_M, WEST_LANE, list_unobserved_zones
from tests.support.pole.field_changes import SQUARE_M, change_field
from tests.support.sector_cluster import RADIO_DELAY_NS


@mark_known_issue("no replica acknowledges the fragments of a field")
def test_ground_that_is_given_up_in_lost_fragments_is_unobserved():
    def drop_fragments(cluster):
        cluster.filter_uplink = lambda item: (
            None if parse_fragment(item.datagram) else RADIO_DELAY_NS
        )

    results = change_field(SQUARE_M, EAST_HALF_M, drop_fragments, frame_count=250)
    assert all(WEST_LANE in list_unobserved_zones(item) for item in results)
