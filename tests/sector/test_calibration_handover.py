"""Calibration in a running sector: its reports, and its survival of takeovers and site changes."""

import msgspec
import pytest

from polefuse.config.pole_edits import correct_pose
from tests.support.fusion.proposals import (
    accept_proposals,
)
from tests.support.sector import calibration_handover
from tests.support.sector.calibration_handover import TURNED_POLE, turn_surveyed_pole
from tests.support.sector_cluster import RADIO_DELAY_NS, start_cluster

cluster = calibration_handover.cluster


def test_status_gives_the_correction(cluster):
    [correction] = cluster.get_status().pose_corrections
    assert correction.pole == TURNED_POLE
    assert correction.heading_deg == pytest.approx(-90, abs=1)
    assert (correction.east_m, correction.north_m) == pytest.approx((0, 0), abs=0.5)
    description = cluster.get_status().list_pole_faults()["misaligned"][TURNED_POLE]
    assert "agrees with 3 other pole(s)" in description and description.endswith("is excluded")
    accept_proposals(cluster)


def test_status_lists_the_poles_that_were_never_verified(cluster):
    assert cluster.get_status().unverified_poles == ()
    cluster.filter_uplink = lambda item: None if item.pole == 0 else RADIO_DELAY_NS
    turn_surveyed_pole(cluster, 0, 0.1)
    cluster.run_frames(120)
    assert cluster.get_status().unverified_poles == (0,)


def test_status_reports_every_pole_of_an_intersection_whose_position_is_ambiguous():
    cluster = start_cluster()
    first, *others = cluster.settings.sector.intersections
    offsets_m = (3, 0), (0, 3), (-3, 0), (0, -3)
    poles = tuple(
        correct_pose(pole, *xy, 0) for pole, xy in zip(first.poles, offsets_m, strict=True)
    )
    cluster.change_sector(intersections=(msgspec.structs.replace(first, poles=poles), *others))
    cluster.run_frames(200)
    status = cluster.get_status()
    assert status.doubtful_poles == (0, 1, 2, 3) and len(status.pose_corrections) == 3
    assert all(correction.is_ambiguous for correction in status.pose_corrections)


def test_pole_with_the_view_of_another_intersection_is_excluded_and_no_evidence():
    cluster, views = start_cluster(), {}

    def swap_view(pole, view):
        views[pole] = view
        return views.get(6) if pole == 0 else view

    cluster.filter_view = swap_view
    cluster.run_frames(100)
    status = cluster.get_status()
    assert status.inconsistent_poles == status.excluded_poles == (0,)
    assert "is excluded" in status.list_pole_faults()["inconsistent"][0]
    cluster.filter_uplink = lambda item: None if item.pole in (1, 2, 3) else RADIO_DELAY_NS
    assert cluster.run_frames(10)[-1].abstain_reasons.astype(bool).tolist() == [True, False]

    cluster.filter_uplink = lambda item: RADIO_DELAY_NS
    cluster.filter_view = lambda pole, view: view
    cluster.run_frames(40)
    assert not any(cluster.get_status().list_pole_faults().values())


def test_status_gives_the_unreported_latency():
    cluster, views = start_cluster(), [None] * 3

    def delay_view(pole, view):
        if pole == 0:
            views.append(view)
        return views[-4] if pole == 0 else view

    cluster.filter_view = delay_view
    cluster.run_frames(150)
    status = cluster.get_status()
    assert status.stale_poles == status.excluded_poles == (0,)
    assert status.latency_corrections[0].latency_ms == pytest.approx(300, abs=60)
    accept_proposals(cluster)
    cluster.run_frames(100)
    assert not any(cluster.get_status().list_pole_faults().values())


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


def test_correction_names_its_pose_while_a_node_is_down(cluster):
    del cluster.replicas[cluster.settings.members[2]]
    turn_surveyed_pole(cluster, TURNED_POLE, 180)
    cluster.run_frames(120)
    status, pole = cluster.get_status(), cluster.settings.sector.poles[TURNED_POLE]
    assert not status.replica.is_reconfiguring
    [correction] = status.pose_corrections
    assert correction.surveyed_pose == (pole.latitude, pole.longitude, pole.heading_deg)
    assert correction.heading_deg == pytest.approx(90, abs=1)


def test_proposal_survives_a_restart_during_a_radio_outage(cluster):
    primary = cluster.owner_node
    cluster.filter_uplink = lambda transmission: None
    cluster.run_frames(12)
    del cluster.replicas[primary]
    cluster.run_frames(3)
    cluster.start_replica(primary, disk=cluster.disks[primary])
    cluster.run_frames(4)
    cluster.filter_uplink = lambda transmission: RADIO_DELAY_NS
    for _ in range(20):
        cluster.run_frames(1)
        assert cluster.get_status().misaligned_poles == (TURNED_POLE,)
        assert cluster.get_status().excluded_poles == (TURNED_POLE,)
