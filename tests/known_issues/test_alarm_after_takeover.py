"""A collision with a waiting car, shortly after the slots were seeded from a published result."""

import math

import pytest

from polefuse.constants import SECOND_NS
from polefuse.results.packing import unpack_outcome
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.pole.detectors import Detector, DetectorCluster, RoadUser
from tests.support.sector_cluster import START_NS


def count_alarm_frames(event):
    """Return the number of results with an alarm before a contact that is 2.5 s after event."""
    contact_s = math.inf

    def list_cars(time_s):
        moving = [RoadUser("car", 10 * (time_s - contact_s), 10)]
        return [RoadUser("car", 4.5 + 1.6j), *(moving if 0 < contact_s - time_s < 5 else [])]

    cluster = DetectorCluster([[Detector(list_cars, noise_m=0.05)]])
    contact_frame = cluster.frame + 60
    contact_s = (cluster.settings.layout.get_capture_ns(contact_frame) - START_NS) / SECOND_NS
    cluster.run_frames(8)
    if event == "removal":
        cluster.change_sector(intersections=cluster.all_intersections[:1])
    cluster.run_frames(27)
    if event == "failover":
        del cluster.replicas[cluster.owner_node]
    cluster.run_frames(29)
    frames = range(contact_frame - 20, contact_frame)
    outcomes = [unpack_outcome(cluster.outcomes[frame]) for frame in frames]
    return sum(item.hazards.is_alarm.any() for item in outcomes)


@mark_known_issue("collision scores with a seeded waiting car stay lower for several seconds")
@pytest.mark.parametrize("event", ["failover", "removal"])
def test_alarm_after_takeover_starts_before_a_grazing_collision(event):
    check_precondition(count_alarm_frames(None) >= 10, "the alarm starts without an event")
    assert count_alarm_frames(event) > 0
