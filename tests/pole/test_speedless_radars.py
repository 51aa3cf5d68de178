"""The labels of a radar without radial speeds, beside a camera of the same pole."""

import pytest

from polefuse.constants import BUS, CAR
from polefuse.simulation.replay.files import load_recording
from tests.support.pole.detectors import Detector, RoadUser
from tests.support.pole.speedless_radars import list_buses, list_cars, list_near_classes


def test_radar_without_speeds_leaves_a_bus_the_class_from_its_poles_camera():
    camera = Detector(list_buses, score=0.7)
    radar = Detector(list_cars, "radar", score=0.95)
    assert list_near_classes([[camera, radar]]) == {("bus", None)}


def test_radars_without_speeds_do_not_hide_a_pedestrian_in_a_car():
    camera = Detector(lambda _: [RoadUser("pedestrian", 9 + 8j)], score=0.95)
    radar = Detector(lambda _: [RoadUser("car", 9 + 8j)], "radar")
    labels = list_near_classes([[camera, radar], [radar]])
    assert labels and all("pedestrian" in pair for pair in labels)


@pytest.mark.parametrize(("class_name", "gap_m"), [("cyclist", 2.0), ("truck", 3.3)])
def test_car_of_a_radar_keeps_its_class_beside_a_road_user_of_a_late_camera(class_name, gap_m):
    camera = Detector(lambda _: [RoadUser(class_name, complex(9, 2 + gap_m))], delay_s=0.25)
    radar = Detector(lambda _: [RoadUser("car", 9 + 2j)], "radar", rate_hz=15)
    assert "car" in {name for name, _ in list_near_classes([[camera, radar]])}


def test_only_the_nearest_speedless_car_of_a_recording_takes_a_recent_label(tmp_path):
    (tmp_path / "poles.csv").write_text(
        "pole,intersection,x_m,y_m,heading_rad\n0,0,0,0,0\n1,0,0,0,0\n"
    )
    (tmp_path / "detections.csv").write_text(
        "time_s,pole,sensor,class,score,x_m,y_m,radial_speed_m_s\n"
        "0,0,camera,bus,0.7,20,0,\n"
        "0.3,0,radar,car,0.9,21,0,\n"
        "0.3,0,radar,car,0.8,20,3.5,\n"  # in the next lane
        "0.4,0,radar,car,0.9,21,0,8\n"  # fusion discounts this label itself
        "1,0,radar,car,0.9,20,0,\n"  # the camera's image is too old
        "0.3,1,radar,car,0.9,21,0,\n"
    )
    classes = {
        pole: [image.detections["class_index"].tolist() for image in images]
        for pole, images in load_recording(tmp_path).images.items()
    }
    assert classes == {0: [[BUS], [BUS, CAR], [CAR], [CAR]], 1: [[CAR]]}
