"""Checks of calibration's proposals in a running DetectionSite, and their acceptance."""

import numpy as np
from msgspec.structs import replace

from polefuse.config.pole_edits import correct_pose
from polefuse.fusion.calibration.applied_poses import LIMIT_RANGE_M, MAX_CORRECTION_M

_CARS_M = np.array([-15 - 2j, 15 + 2j])


def find_faulty_poles(health):
    return health.is_misaligned | health.is_stale | health.is_doubtful | (health.weights == 0)


def measure_displacements(fusion, layout):
    """Return by pole how far its applied pose moves a point within LIMIT_RANGE_M, at most."""
    positions_m, headings_rad = fusion.compute_pole_poses()
    turns = abs(np.exp(1j * (headings_rad - layout.pole_heading_rad)) - 1)
    return abs(positions_m - layout.pole_xy_m @ [1, 1j]) + LIMIT_RANGE_M * turns


def watch_site(site, end_s):
    """Run until end_s, and yield the health twice a second. Only a knock may move a pole far."""
    while site.now_ns < site.convert_time(end_s):
        site.run_frames(5)
        health = site.get_fusion().pole_health
        displacements_m = measure_displacements(site.get_fusion(), site.settings.layout)
        assert (displacements_m[~health.is_knocked] < MAX_CORRECTION_M + 0.01).all()
        yield health


def assert_no_faults(site, end_s, rows=slice(None)):
    """Run until end_s, while no pole in rows is reported, doubtful or excluded."""
    for health in watch_site(site, end_s):
        assert not find_faulty_poles(health)[rows].any(), f"at {site.get_time_s(site.frame):.1f} s"


def measure_applied_disagreement(site, pole):
    """Return the largest distance between the fused positions of a car for pole 0 and for pole."""
    origins_m, headings_rad = site.get_fusion().compute_pole_poses()
    first_m, second_m = (
        origins_m[row]
        + (_CARS_M - site.sensors[row].position_m)
        * np.exp(1j * (headings_rad[row] - site.sensors[row].heading_rad))
        for row in (0, pole)
    )
    return abs(first_m - second_m).max()


def accept_proposals(cluster):
    """Write all corrections in the status to the site. Then no pole may have a fault."""
    status, poles = cluster.get_status(), {pole.id: pole for pole in cluster.settings.sector.poles}
    for item in status.pose_corrections:
        offsets = item.east_m, item.north_m, item.heading_deg
        poles[item.pole] = correct_pose(poles[item.pole], *offsets)
    for item in status.latency_corrections:
        poles[item.pole] = replace(poles[item.pole], latency_ms=item.latency_ms)
    cluster.change_sector(
        intersections=tuple(
            replace(item, poles=tuple(poles[pole.id] for pole in item.poles))
            for item in cluster.settings.sector.intersections
        )
    )
    cluster.run_frames(40)
    assert not any(cluster.get_status().list_pole_faults()[name] for name in _CALIBRATION_FAULTS)


_CALIBRATION_FAULTS = "misaligned", "stale", "inconsistent", "doubtful"


def check_reconciliation(site, pole, end_s):
    """Check that by end_s the fault of pole is handled, and that its acceptance reconciles it.

    No other pole may be excluded. Return the health before the acceptance.
    """
    for health in watch_site(site, end_s):
        assert np.delete(health.weights, pole).all()
    is_handled = health.is_knocked | health.is_doubtful | (health.weights == 0)
    assert is_handled[pole]
    accept_proposals(site)
    assert measure_applied_disagreement(site, pole) < 0.6
    return health
