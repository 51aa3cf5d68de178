"""Shared helpers for the tests of maintenance."""

from msgspec.structs import replace

from polefuse.config.geography import LocalProjection
from tests.support.pole.detectors import (
    RoadUser,
)


def shift_north(item, distance_m):
    project = LocalProjection(item.latitude, item.longitude).unproject_position
    return replace(item, latitude=project(0, distance_m)[0])


def list_waiting_users(time_s):
    return [RoadUser("car", -12 - 2j), RoadUser("pedestrian", -9 - 14j)]
