"""Calibration's findings survive a restart of all replicas."""

import math

import numpy as np
import pytest

from polefuse.results.coverage import ImpairmentReason
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.sector_cluster import RADIO_DELAY_NS


def restart_replicas(site, run_frame_count):
    site.replicas.clear()
    site.run_frames(70)
    for node, disk in list(site.disks.items()):
        site.start_replica(node, disk=disk)
    return site.run_frames(run_frame_count)


def test_pole_stays_doubtful_after_a_restart_while_the_other_is_silent():
    site = DetectionSite(Case(2, duration_s=60, pole_count=2))
    site.sensors[1] = site.sensors[1]._replace(position_m=site.sensors[1].position_m - 2.6 + 3j)
    site.run_until(site.convert_time(15))
    site.filter_uplink = lambda item: None if item.pole == 0 else RADIO_DELAY_NS
    assert ImpairmentReason.DOUBTFUL in site.run_frames(30)[-1].impairments.reasons
    outcome = restart_replicas(site, 150)[-1]
    assert not outcome.abstain_reasons[0]
    assert ImpairmentReason.DOUBTFUL in outcome.impairments.reasons


@pytest.mark.parametrize("first_run_frame_count", [2, 60])
def test_knock_of_a_lone_pole_survives_two_restarts(first_run_frame_count):
    """A run of 2 frames decides no plan, but writes a checkpoint that prunes the votes."""
    site = DetectionSite(Case(5, duration_s=60, pole_count=1))
    site.run_until(site.convert_time(20))
    heading_rad = site.sensors[0].heading_rad + math.radians(10)
    site.sensors[0] = site.sensors[0]._replace(heading_rad=heading_rad)
    site.run_frames(30)
    assert site.get_fusion().pole_health.is_knocked[0]
    restart_replicas(site, first_run_frame_count)
    restart_replicas(site, 60)
    health = site.get_fusion().pole_health
    assert health.is_knocked[0]
    np.testing.assert_allclose(np.degrees(health.heading_error_rad), 10, atol=1.5)
