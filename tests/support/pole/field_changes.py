"""Four poles whose sensors change their declared field of view."""

from tests.support.pole.coverage import run_results
from tests.support.pole.detectors import Detector, DetectorCluster, list_nothing

SQUARE_M = (-60 - 60j, 60 - 60j, 60 + 60j, -60 + 60j)


def change_field(previous_m, field_m, inject_fault=lambda cluster: None, frame_count=150):
    cluster = DetectorCluster(4 * [[Detector(list_nothing, field_of_view_m=previous_m)]])
    cluster.run_frames(100)
    inject_fault(cluster)
    cluster.detectors = 4 * [[Detector(list_nothing, field_of_view_m=field_m)]]
    return run_results(cluster, frame_count)[3:]
