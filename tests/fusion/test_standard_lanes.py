"""Wide vehicles in adjacent lanes are two objects, and the two sides of one are not."""

import pytest

from polefuse.constants import BUS
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case
from tests.support.fusion.detection_sweep import DisagreeingSite
from tests.support.fusion.signal_traffic import RoadUser


def count_adjacent_buses(seed, is_view_shared, spacing_m=3.5, noise_m=0.1):
    """Return the object count after 10 s. Unless is_view_shared, each pole reports one bus."""

    def select_bus(is_first, detections):
        return detections if is_view_shared else detections[:1] if is_first else detections[1:]

    buses = [RoadUser(BUS, 1j, 0, create_path(side * spacing_m / 2 - 25j, 0)) for side in (1, -1)]
    case = Case(seed, pole_count=2, noise_m=noise_m, fields=("heading", "size"))
    site = DisagreeingSite(case, buses, select_bus)
    return (site.run_frames(100)[-1].objects.scores >= 0.5).sum()


def test_buses_in_standard_lanes_that_hide_each_other_are_both_published():
    for seed in range(4):
        assert count_adjacent_buses(seed, is_view_shared=False) == 2, f"seed {seed}"


@pytest.mark.parametrize(
    ("spacing_m", "noise_m", "expected_count"),
    [(3.0, 0.1, 2), (3.5, 0.4, 2), (2.5, 0.1, 1), (2.5, 0.4, 1)],
)
def test_buses_are_split_only_beyond_their_width(spacing_m, noise_m, expected_count):
    for seed in range(4):
        assert count_adjacent_buses(seed, False, spacing_m, noise_m) == expected_count
