"""Shared helpers for the tests of calibration handover."""

import msgspec
import pytest

from tests.support.sector_cluster import start_cluster

TURNED_POLE = 1


def turn_surveyed_pole(cluster, pole_index, angle_deg):
    first, *others = cluster.settings.sector.intersections
    poles = list(first.poles)
    heading_deg = (poles[pole_index].heading_deg + angle_deg) % 360
    poles[pole_index] = msgspec.structs.replace(poles[pole_index], heading_deg=heading_deg)
    first = msgspec.structs.replace(first, poles=tuple(poles))
    cluster.change_sector(intersections=(first, *others))


@pytest.fixture
def cluster():
    cluster = start_cluster()
    turn_surveyed_pole(cluster, TURNED_POLE, 90)
    cluster.run_frames(90)
    return cluster
