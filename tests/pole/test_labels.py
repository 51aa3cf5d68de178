"""The class names of COCO, KITTI and nuScenes, and people's boxes on vehicles."""

import numpy as np
import pytest

from polefuse.codec.bundle import load_bundle
from polefuse.constants import CLASS_NAMES
from polefuse.pole import DetectionEncoder
from polefuse.pole.labels import Role, get_label
from polefuse.simulation.replay.files import load_recording
from tests.support.pole.labels import build_box, count_pedestrians, list_classes
from tests.support.simulation.recordings import write_rows


@pytest.mark.parametrize(
    ("expected", "names"),
    [
        ("car", ["Car", "Van", "motorcycle", "motorbike", "vehicle.emergency.police"]),
        ("truck", ["Truck", "trailer", "construction_vehicle", "vehicle.construction"]),
        ("bus", ["bus", "Tram", "train", "vehicle.bus.bendy"]),
        ("cyclist", ["Cyclist", "bicycle", "vehicle.bicycle"]),
        ("pedestrian", ["person", "Person_sitting", "human.pedestrian.wheelchair"]),
    ],
)
def test_road_user_has_its_published_class(expected, names):
    assert [list_classes(build_box(name)) for name in names] == [[expected]] * len(names)


@pytest.mark.parametrize(
    "name", ["dog", "traffic light", "pottedplant", "DontCare", "Misc", "traffic_cone", "other"]
)
def test_irrelevant_label_is_dropped_alone(name):
    encoder = DetectionEncoder(load_bundle("detections"), 0)
    encoder.submit_image([build_box(name), build_box("person")], 0)
    view = encoder.encode_frame(0)
    assert np.count_nonzero(view.salience) == 1 and not view.is_truncated


@pytest.mark.parametrize(("score", "is_truncated"), [(0.9, True), (0.3, False)])
def test_unknown_label_is_logged_and_is_no_empty_road(score, is_truncated, caplog):
    encoder = DetectionEncoder(load_bundle("detections"), 0)
    encoder.submit_image([build_box("Lastwagen", 9j, score), build_box("person")], 0)
    view = encoder.encode_frame(0)
    assert np.count_nonzero(view.salience) == 1 and view.is_truncated == is_truncated
    assert "'Lastwagen' is unknown" in caplog.text


@pytest.mark.parametrize(
    ("boxes", "expected"),
    [
        ([build_box("cyclist", score=0.6), build_box("pedestrian", 0.3j)], ["cyclist"]),
        ([build_box("cyclist"), build_box("pedestrian", 0.5j)], ["cyclist"]),
        ([build_box("bicycle"), build_box("person", 1.5 + 0.3j)], ["cyclist"]),
        ([build_box("motorcycle", score=0.6), build_box("person", 1.5)], ["car"]),
        ([build_box("car"), build_box("person", 0.5 + 0.4j, 0.6)], ["car"]),
        ([build_box("bus", heading_rad=np.pi / 2), build_box("person", 5j)], ["bus"]),
    ],
)
def test_person_on_a_vehicle_is_no_pedestrian(boxes, expected):
    assert list_classes(*boxes) == expected


@pytest.mark.parametrize(
    "boxes",
    [
        [build_box("cyclist"), build_box("pedestrian", 0.7)],
        [build_box("bicycle"), build_box("person", 1j)],
        [build_box("bicycle"), build_box("person", -1)],
        [build_box("bicycle"), build_box("person", 0.2), build_box("person", 1.2)],
        [build_box("bicycle", score=0.3), build_box("person")],
        [build_box("car"), build_box("person", 1.3)],
        [build_box("car", score=0.55), build_box("person")],
        [build_box("bus", heading_rad=0), build_box("person", 5j)],
    ],
)
def test_person_beside_a_vehicle_or_on_a_doubtful_one_is_a_pedestrian(boxes):
    assert list_classes(*boxes).count("pedestrian") == 1


@pytest.mark.parametrize("rate_hz", [2, 10, 30])
@pytest.mark.parametrize(("speed_m_s", "count"), [(0, 1), (1.5, 1), (8, 1), (4, 3), (5, 5)])
def test_person_behind_a_bicycle_rides_it_only_if_it_moves(speed_m_s, count, rate_hz):
    def list_boxes(time_s):
        positions_m = [20 + (speed_m_s * (time_s - 2) - 3.2 * index) * 1j for index in range(count)]
        return [
            build_box(name, position_m * factor - 20)
            for position_m in positions_m
            for name, factor in (("bicycle", 1), ("person", 1.06))
        ]

    times_s, counts = count_pedestrians(list_boxes, rate_hz, 4)
    assert set(counts[times_s > 2]) == {int(speed_m_s == 0)}


@pytest.mark.parametrize("rate_hz", [5, 10, 30])
@pytest.mark.parametrize(("name", "offset_m"), [("bus", 4.8), ("truck", 3.3)])
@pytest.mark.parametrize("is_driver", [True, False])
def test_person_at_the_end_of_a_stopped_vehicle_is_its_driver_only_if_it_has_carried_them(
    name, offset_m, is_driver, rate_hz
):
    def list_boxes(time_s):
        position_m = -(max(4 - time_s, 0) ** 2)  # It brakes at 2 m/s2.
        person = build_box("person", offset_m + position_m * is_driver + 0j)
        return [build_box(name, position_m + 0j, heading_rad=0), person]

    times_s, counts = count_pedestrians(list_boxes, rate_hz)
    assert set(counts if is_driver else counts[times_s > 1.3]) == {int(not is_driver)}


@pytest.mark.parametrize(("rate_hz", "noise_m"), [(5, 0.3), (10, 0.3)])
def test_noise_does_not_make_a_person_before_a_minibus_its_driver(rate_hz, noise_m):
    boxes = [build_box("bus", heading_rad=0), build_box("person", 4.8)]
    times_s, counts = count_pedestrians(lambda _: boxes, rate_hz, 60, noise_m)
    assert set(counts[times_s > 1.3]) == {1}


def test_every_occupant_stays_in_a_bus_that_has_stopped():
    def list_boxes(time_s):
        position_m = -(max(4 - time_s, 0) ** 2) + 0j
        people = [build_box("person", position_m + offset_m) for offset_m in (5, -4.5)]
        return [build_box("bus", position_m, heading_rad=0), *people]

    assert not count_pedestrians(list_boxes, 10, 20)[1].any()


@pytest.mark.parametrize(("hidden_s", "hidden_count"), [(1, 1), (4, 2)])
def test_waiting_rider_stays_one_after_a_gap_in_the_detections(hidden_s, hidden_count):
    def list_boxes(time_s):
        position_m = -1j * max(3 - time_s, 0) ** 2
        boxes = [build_box("bicycle", position_m), build_box("person", 1.2 + 1.06 * position_m)]
        return boxes[hidden_count * (5 <= time_s < 5 + hidden_s) :]

    times_s, counts = count_pedestrians(list_boxes, 10, 15)
    assert not counts[times_s >= 5 + hidden_s].any()


def test_person_who_walks_behind_a_row_of_parked_motorcycles_is_kept():
    def list_boxes(time_s):
        person = build_box("person", 1.3 + 1j * min(1.4 * time_s - 4, 4))
        return [*(build_box("motorcycle", 1j * index) for index in range(6)), person]

    assert set(count_pedestrians(list_boxes, 10, 10, noise_m=0)[1]) == {1}


@pytest.mark.parametrize("rate_hz", [2, 10, 30])
def test_rider_who_parks_and_walks_along_a_row_becomes_a_pedestrian(rate_hz):
    def list_boxes(time_s):
        ridden_m, walked_m = -1j * max(4 - time_s, 0) ** 2, 1.3j * np.clip(time_s - 10, 0, 4)
        row = [build_box("bicycle", 1j * index) for index in range(1, 7)]
        person = build_box("person", 1.2 + 1.06 * ridden_m + walked_m)
        return [*row, build_box("bicycle", ridden_m), person]

    times_s, counts = count_pedestrians(list_boxes, rate_hz, 20)
    assert not counts[(times_s > 3) & (times_s < 10)].any() and counts[times_s > 13].all()


@pytest.mark.parametrize("is_other_parked", [False, True])
def test_rider_whose_box_projects_onto_another_bicycle_is_no_pedestrian(is_other_parked):
    def list_boxes(time_s):
        position_m = 20 + 3j * (time_s - 5)
        ridden_m = [position_m] if is_other_parked else [position_m, position_m + 1.1]
        ridden_m = ridden_m if time_s > 3 else []
        parked_m = [21.1 + 1j * index for index in range(-9, 9)] * is_other_parked
        people = [build_box("person", 1.055 * item - 20) for item in ridden_m]
        return [*(build_box("bicycle", item - 20) for item in ridden_m + parked_m), *people]

    assert not count_pedestrians(list_boxes, 10)[1].any()


def test_encoder_remembers_the_people_of_a_sensor():
    encoder = DetectionEncoder(load_bundle("detections"), 0)
    for index in range(20):
        encoder.submit_image([build_box("bicycle"), build_box("person", 1.5)], index * 10**8)
    assert np.count_nonzero(encoder.encode_frame(0).salience) == 2


def test_recording_has_the_labels_of_live_input(tmp_path, caplog):
    write_rows(tmp_path / "poles.csv", "pole intersection x_m y_m heading_rad", [[0] * 5])
    names = [(0, "Bicycle"), (0, "person"), (0, "dog"), (1, "motorcycle"), (2, "Lastwagen")]
    rows = [(time_s, 0, 20, 0, 0.9, name) for time_s, name in names]
    write_rows(tmp_path / "detections.csv", "time_s pole x_m y_m score class", rows)
    rider, motorcycle, unknown = load_recording(tmp_path).images[0]
    assert rider.detections["class_index"].tolist() == [CLASS_NAMES.index("cyclist")]
    assert motorcycle.detections[["length_m", "width_m"]].tolist() == [(2.1, 0.8)]
    assert unknown.has_unknown_label and not rider.has_unknown_label
    assert "'Lastwagen' is unknown" in caplog.text and get_label("").role is Role.UNKNOWN


def test_dense_file_of_riders_has_no_pedestrian():
    def list_boxes(time_s):
        positions_m = [20 + (3 * (time_s - 3) - 2.3 * index) * 1j for index in range(12)]
        return [
            build_box(name, position_m * factor - 20)
            for position_m in positions_m
            for name, factor in (("bicycle", 1), ("person", 1.06))
        ]

    times_s, counts = count_pedestrians(list_boxes, 10, 14)
    assert not counts[times_s > 3].any()
