"""The output formats of ONNX detectors."""

import cv2
import numpy as np
import pytest

from polefuse.camera.detector import Detector
from polefuse.camera.settings import DetectorSettings
from polefuse.errors import InputError
from tests.support.camera import SIZE_PX, draw_background, write_detector

FORMATS = {"detr": "detr", "rt-detr": "rt-detr", "yolov8": "yolo", "yolov5": "yolo"}


def detect_boxes(detector, has_box=True):
    image = draw_background()
    if has_box:
        image[90:180, 160:320] = (255, 0, 0)
    return detector.detect_boxes(cv2.resize(image, detector.get_image_size_px(SIZE_PX)))


@pytest.mark.parametrize("style", FORMATS)
def test_each_format_yields_the_box_once(style, tmp_path):
    detector = Detector(DetectorSettings(write_detector(tmp_path / "m", style), FORMATS[style]))
    boxes = detect_boxes(detector)
    assert boxes.names == ["person"] and 0.9 < boxes.scores[0] <= 1
    assert np.abs(boxes.edges - [0.25, 0.25, 0.5, 0.5]).max() < 0.01
    assert detect_boxes(detector, has_box=False).names == []


def test_classes_are_mapped_and_the_others_dropped(tmp_path):
    model = write_detector(tmp_path / "m", "yolov8", class_index=2, class_count=3)
    for classes, expected in [({"2": "Van"}, ["Van"]), ({"0": "car", "2": "dog"}, [])]:
        detector = Detector(DetectorSettings(model, "yolo", classes=classes))
        assert detect_boxes(detector).names == expected


@pytest.mark.parametrize(
    ("style", "settings", "message"),
    [
        ("detr", {"format": "rt-detr"}, "92 classes"),
        ("rt-detr", {"format": "detr"}, "79 classes"),
        ("detr", {"format": "yolo"}, "expected one"),
        ("yolov8", {"format": "detr"}, "expected logits"),
        ("detr", {"format": "detr", "classes": {"91": "car"}}, "index 91"),
        ("detr", {"format": "detr", "input_size_px": (64, 64)}, "invalid dimensions"),
    ],
)
def test_wrong_settings_are_refused(style, settings, message, tmp_path):
    with pytest.raises(InputError, match=message):
        Detector(DetectorSettings(write_detector(tmp_path / "m", style), **settings))


def test_missing_and_damaged_models_are_refused(tmp_path):
    with pytest.raises(InputError, match="no such file"):
        Detector(DetectorSettings(str(tmp_path / "m"), "detr"))
    (tmp_path / "m").write_text("<html>")
    with pytest.raises(InputError, match=r"detector\.model"):
        Detector(DetectorSettings(str(tmp_path / "m"), "detr"))


@pytest.mark.parametrize(
    ("style", "box_unit", "message"),
    [("yolov5", 160, "decoded boxes"), ("yolov8", 320, "decoded boxes"), ("rt-detr", 1, "a share")],
)
def test_boxes_in_other_units_are_refused(style, box_unit, message, tmp_path):
    model = write_detector(tmp_path / "m", style, box_unit=box_unit)
    with pytest.raises(InputError, match=message):
        Detector(DetectorSettings(model, FORMATS[style]))
