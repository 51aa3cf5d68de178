"""Calibration in a running sector: its reports, and its survival of takeovers and site changes."""

import msgspec
import pytest

from tests.sector.cluster import start_cluster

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


def test_standby_takes_over_with_the_correction(cluster):
    assert cluster.get_status().misaligned_poles == (TURNED_POLE,)
    cluster.filter_uplink = lambda transmission: None
    previous_owner = cluster.owner_node
    del cluster.replicas[previous_owner]
    cluster.run_frames(5)
    assert cluster.owner_node != previous_owner
    assert cluster.get_status().misaligned_poles == (TURNED_POLE,)


def test_correction_survives_the_survey_of_another_pole(cluster):
    cluster.filter_view = lambda pole, view: None
    turn_surveyed_pole(cluster, 0, 0.1)
    cluster.run_frames(40)
    assert cluster.get_status().misaligned_poles == (TURNED_POLE,)


def test_correction_ends_with_a_right_survey(cluster):
    cluster.filter_view = lambda pole, view: None
    turn_surveyed_pole(cluster, TURNED_POLE, -90)
    cluster.run_frames(40)
    assert cluster.get_status().misaligned_poles == ()
