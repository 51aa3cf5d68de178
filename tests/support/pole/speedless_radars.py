"""Radars that report no radial speeds, and call every bus a car."""

from tests.support.pole.coverage import run_results
from tests.support.pole.detectors import DetectorCluster, build_cars

list_cars = build_cars(8, 60)


class SpeedlessCluster(DetectorCluster):
    def _detect_user(self, pole, detector, user):
        detection = super()._detect_user(pole, detector, user)
        detection.pop("radial_speed_m_s", None)
        return detection


def list_buses(time_s):
    return [user._replace(class_name="bus") for user in list_cars(time_s)]


def list_near_classes(sensors):
    """Return each class_name and alternative_class that an object within 20 m has in 5 s."""
    return {
        (item.class_name, item.alternative_class)
        for result in run_results(SpeedlessCluster(sensors), 50)
        for item in result.objects
        if abs(item.x_m) < 20
    }
