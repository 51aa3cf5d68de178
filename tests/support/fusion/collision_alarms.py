"""Shared helpers for the tests of collision alarms."""

import math

import numpy as np

from polefuse.constants import CAR, SECOND_NS
from polefuse.fusion.sizes import CLASS_SIZES_M
from polefuse.results.packing import unpack_outcome
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import STEP_S, RoadUser
from tests.support.pole import detectors
from tests.support.sector_cluster import START_NS

CONTACT_S = 12


def create_colliding_cars(kind):
    """Return two cars that touch at CONTACT_S. Unless kind is head_on, the first has stopped."""
    times_s = np.arange(0, CONTACT_S + 1, STEP_S)
    remaining_s, stopping_m = CONTACT_S - times_s, -0.75 * np.maximum(5 - times_s, 0) ** 2
    length_m, width_m = CLASS_SIZES_M[:, CAR]
    paths = {
        "rear_end": [(1, stopping_m), (1, -length_m - 5 * remaining_s)],
        "crossing": [(1, stopping_m), (1j, -1j * ((length_m + width_m) / 2 + 5 * remaining_s))],
        "head_on": [(1, -9.6 * remaining_s), (-1, length_m + 0.9j + 12 * remaining_s)],
    }
    return [RoadUser(CAR, direction, 0, list(path_m + 0j)) for direction, path_m in paths[kind]]


def has_alarm_for_noisy_head_on_collision(seed, noise_m):
    case = Case(seed, pole_count=1, noise_m=noise_m, scores=(0.5, 0.55))
    site = DetectionSite(case, [create_colliding_cars("head_on")])
    site.run_until(site.convert_time(CONTACT_S - 2))
    return any(item.hazards.is_alarm.any() for item in site.run_frames(20))


def count_alarm_frames(event, lead_frame_count=25):
    """Count the results with an alarm before a graze, lead_frame_count after a failover.

    A removal of the other intersection takes effect 25 frames before the graze.
    """
    contact_s = math.inf

    def list_cars(time_s):
        moving = [detectors.RoadUser("car", 10 * (time_s - contact_s), 10)]
        return [
            detectors.RoadUser("car", 4.5 + 1.6j),
            *(moving if 0 < contact_s - time_s < 5 else []),
        ]

    cluster = detectors.DetectorCluster([[detectors.Detector(list_cars, noise_m=0.05)]])
    contact_frame = cluster.frame + 60
    contact_s = (cluster.settings.layout.get_capture_ns(contact_frame) - START_NS) / SECOND_NS
    cluster.run_frames(8)
    if event == "removal":
        cluster.change_sector(intersections=cluster.all_intersections[:1])
    cluster.run_frames(52 - lead_frame_count)
    if event == "failover":
        del cluster.replicas[cluster.owner_node]
    cluster.run_frames(lead_frame_count + 4)
    frames = range(contact_frame - 20, contact_frame)
    outcomes = [unpack_outcome(cluster.outcomes[frame]) for frame in frames]
    return sum(item.hazards.is_alarm.any() for item in outcomes)


def count_one_pole_alarm_frames(path_m, seed, failover_s=None):
    """Count the results with an alarm before a car on path_m hits one that waits at the centre."""
    users = [RoadUser(CAR, 1, 0, [0j] * len(path_m)), RoadUser(CAR, 1, 0, list(path_m + 0j))]
    site = DetectionSite(Case(seed, pole_count=1), [users])
    if failover_s:
        site.run_until(site.convert_time(failover_s))
        del site.replicas[site.owner_node]
    site.run_until(site.convert_time(CONTACT_S + 0.5))
    frames = [frame for frame in site.outcomes if -2 < site.get_time_s(frame) - CONTACT_S < 0]
    return sum(unpack_outcome(site.outcomes[frame]).hazards.is_alarm.any() for frame in frames)
