"""A fitted variance includes a sensor's lasting error, which the learned noise scale cannot see."""

import dataclasses

import msgspec
import numpy as np

from polefuse.codec.bundle import load_bundle
from polefuse.codec.sensor_calibration import SensorCalibration, SensorSettings
from polefuse.constants import PEDESTRIAN
from tests.support import sector_cluster
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import RoadUser


class DriftedSite(DetectionSite):
    """The first pole is smooth but 0.4 m off. The second is unbiased, with 0.25 m of scatter."""

    def _detect_users(self, sensor, *arguments):
        detections = super()._detect_users(sensor, *arguments)
        for item in detections:
            offsets_m = (0.4, 0) if sensor is self.sensors[0] else self._random.normal(0, 0.25, 2)
            item["x_m"], item["y_m"] = item["x_m"] + offsets_m[0], item["y_m"] + offsets_m[1]
        return detections


def test_smooth_sensor_does_not_outweigh_one_with_an_equal_fitted_variance(monkeypatch):
    settings = SensorSettings(calibrations=[SensorCalibration(pole, "camera") for pole in (0, 1)])
    bundle = load_bundle("detections")
    bundle = dataclasses.replace(bundle, sensor_parameters=msgspec.to_builtins(settings))
    monkeypatch.setattr(sector_cluster, "get_bundle", lambda _: bundle)
    users = [RoadUser(PEDESTRIAN, 1, 0, create_path(0j, 0))]
    outcomes = DriftedSite(Case(pole_count=2, noise_m=0.02), [users]).run_frames(150)[50:]
    positions_m = np.concatenate([item.objects.position_xy_m for item in outcomes]) @ [1, 1j]
    assert len(positions_m) == len(outcomes) and abs(positions_m.mean()) < 0.28
