"""Vehicles that merge although their lanes have the standard width of 3.5 m."""

from polefuse.constants import BUS
from tests.fusion.detection_site import Case
from tests.fusion.signal_traffic import RoadUser
from tests.fusion.test_ambiguous_detections import create_path
from tests.fusion.test_detection_sweep import DisagreeingSite
from tests.known_issues.marks import mark_known_issue


def count_adjacent_buses(seed, is_view_shared):
    """Return the object count after 10 s. Unless is_view_shared, each pole reports one bus."""

    def select_bus(is_first, detections):
        return detections if is_view_shared else detections[:1] if is_first else detections[1:]

    buses = [RoadUser(BUS, 1j, 0, create_path(x_m - 25j, 0)) for x_m in (1.75, -1.75)]
    site = DisagreeingSite(Case(seed, pole_count=2, fields=("heading", "size")), buses, select_bus)
    return (site.run_frames(100)[-1].objects.scores >= 0.5).sum()


@mark_known_issue("they look like the opposite sides of one bus")
def test_buses_in_standard_lanes_that_hide_each_other_are_both_published():
    for seed in range(4):
        assert count_adjacent_buses(seed, is_view_shared=False) == 2, f"seed {seed}"
