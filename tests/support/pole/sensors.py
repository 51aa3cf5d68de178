"""Shared helpers for the tests of sensors."""

from tests.support.pole.detectors import RoadUser


def assert_correct(counts, max_error_share=0.01):
    assert counts["road_users"] and not counts["abstains"] + counts["incomplete"], counts
    assert counts["missed"] + counts["false"] <= max_error_share * counts["road_users"], counts
    assert not counts["alarms"], counts


WAITING_USERS = [
    RoadUser("pedestrian", -9 - 9j),
    RoadUser("pedestrian", 9 + 2j),
    RoadUser("car", -15 - 2j),
    RoadUser("cyclist", -30 - 4j),
]
