"""Runs an ONNX object detector with DETR-style or YOLO-style outputs."""

import os
from pathlib import Path
from typing import Any, Final, NamedTuple

import cv2
import numpy as np
import onnxruntime
from numpy.typing import NDArray

from polefuse.camera.geometry import Floats
from polefuse.camera.settings import DetectorSettings
from polefuse.constants import BUS
from polefuse.errors import InputError
from polefuse.pole.labels import Role, get_label

Image = NDArray[np.uint8]  # [row, column, RGB]

_COCO_CLASSES: Final = {
    0: "person", 1: "bicycle", 2: "car", 3: "motorcycle", 5: "bus", 6: "train", 7: "truck"
}  # fmt: skip
# By a model's number of classes. COCO's own 91 IDs start at 1, and its 80 used classes at 0.
_COCO_FIRST_INDICES: Final = {80: 0, 91: 1}
# The mean and the standard deviation of each colour.
_IMAGENET_STATISTICS: Final = [(0.485, 0.229), (0.456, 0.224), (0.406, 0.225)]
# DETR's last logit is for no object, whose loss had this weight in training. Undoing that turns
# its scores into probabilities.
_NO_OBJECT_WEIGHT: Final = 0.1
_YOLO_PADDING: Final = 114 / 255
_MAX_OVERLAP: Final = 0.6  # intersection over union, of two boxes of one kind
_MAX_BOX_COUNT: Final = 100
_MAX_RELATIVE_CENTRE, _SCORE_TOLERANCE = 2.0, 0.01
_DEFAULT_MAX_THREAD_COUNT: Final = 4  # More gain little, and on a shared machine they add delay.
_DEFAULT_MASK_SIZE: Final = 64


class Boxes(NamedTuple):
    """The road users that a detector found in one image, the likeliest first."""

    edges: Floats  # [box, 4]: left, top, right and bottom, as shares of the image's size
    scores: Floats
    names: list[str]


def _open_session(settings: DetectorSettings) -> Any:
    cv2.setNumThreads(0)  # The cores are the model's, and OpenCV's calls are too short to share.
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = settings.thread_count or min(
        len(os.sched_getaffinity(0)), _DEFAULT_MAX_THREAD_COUNT
    )
    options.add_session_config_entry("session.intra_op.allow_spinning", "0")
    if not Path(settings.model).is_file():
        raise InputError("no such file")
    providers = [name for name in onnxruntime.get_available_providers() if "Azure" not in name]
    return onnxruntime.InferenceSession(settings.model, options, providers)


def _convert_centres(boxes: NDArray[Any]) -> Floats:
    """Return the edges of boxes that are given by their centres and sizes."""
    return np.hstack(
        [boxes[:, :2] - boxes[:, 2:] / 2, boxes[:, :2] + boxes[:, 2:] / 2], dtype=float
    )


class Detector:
    """A loaded model. Its constructor runs it once, so that a wrong setting is an InputError."""

    def __init__(self, settings: DetectorSettings) -> None:
        self._settings, self._class_count = settings, 0
        try:
            self._session = _open_session(settings)
            self._prepare_inputs()
            outputs = self._session.run(None, self._inputs)
            self._select_classes(outputs)
            self._validate_units(*self._decode_outputs(outputs, slice(None)))
        except Exception as error:  # the exceptions of ONNX Runtime share no other base
            raise InputError(f"detector.model {settings.model}: {error}") from None

    @property
    def class_indices(self) -> set[int]:
        """The published classes that the model can report."""
        return {get_label(name).class_index for name in self._names}

    def get_image_size_px(self, size_px: tuple[int, int]) -> tuple[int, int]:
        """Return the width and height to which detect_boxes needs an image of size_px resized."""
        height, width = self._tensor.shape[2:]
        if self._settings.format != "yolo":
            return width, height
        scale = min(width / size_px[0], height / size_px[1])
        return round(size_px[0] * scale), round(size_px[1] * scale)

    def detect_boxes(self, image: Image) -> Boxes:
        """Return the road users in image, which has the size from get_image_size_px."""
        height, width = image.shape[:2]
        self._tensor[0, :, height:] = self._tensor[0, :, :, width:] = _YOLO_PADDING
        for plane, values, (scale, offset) in zip(
            self._tensor[0, :, :height, :width], cv2.split(image), self._normalization, strict=True
        ):
            np.multiply(values, scale, out=plane)
            plane += offset
        outputs = self._session.run(None, self._inputs)
        if not all(np.isfinite(output.sum(dtype=np.float32)) for output in outputs):
            raise FloatingPointError("the detector's output holds NaN or infinity")
        edges, scores = self._decode_outputs(outputs, self._class_indices)
        if self._settings.format == "yolo":
            edges = edges / (width, height, width, height)
        return self._select_boxes(edges, scores)

    def _prepare_inputs(self) -> None:
        image_input, *others = self._session.get_inputs()
        shape, size_px = image_input.shape, self._settings.input_size_px
        if len(shape) != 4 or (isinstance(shape[1], int) and shape[1] != 3):
            raise InputError(f"its first input has shape {shape}, expected [1, 3, height, width]")
        if size_px is None and not all(isinstance(side, int) for side in shape[2:]):
            raise InputError("its input has no fixed size, so set detector.input_size_px")
        dtype = np.float16 if "float16" in image_input.type else np.float32
        self._tensor = np.zeros((1, 3, *(size_px[::-1] if size_px else shape[2:])), dtype)
        self._inputs: dict[str, NDArray[Any]] = {image_input.name: self._tensor}
        for item in others:
            if item.name != "pixel_mask":
                raise InputError(f"it has the input {item.name!r}, expected only the image")
            sides = (
                side if isinstance(side, int) else _DEFAULT_MASK_SIZE for side in item.shape[1:]
            )
            self._inputs[item.name] = np.ones((1, *sides), np.int64)
        is_detr = self._settings.format == "detr"
        self._normalization = [
            (np.float32(1 / 255 / deviation), np.float32(-mean / deviation))
            for mean, deviation in (_IMAGENET_STATISTICS if is_detr else 3 * [(0, 1)])
        ]

    def _select_classes(self, outputs: list[NDArray[Any]]) -> None:
        class_count = self._decode_outputs(outputs, slice(None))[1].shape[1]
        if classes := self._settings.classes:
            names = {int(index): name for index, name in classes.items()}
        elif (first_index := _COCO_FIRST_INDICES.get(class_count)) is not None:
            names = {first_index + index: name for index, name in _COCO_CLASSES.items()}
        else:
            raise InputError(
                f"as format {self._settings.format!r} it has {class_count} classes, unlike COCO; "
                "check detector.format, or set detector.classes"
            )
        if max(names) >= class_count:
            raise InputError(f"it has {class_count} classes, but classes has index {max(names)}")
        names = {
            key: name for key, name in names.items() if get_label(name).role != Role.IRRELEVANT
        }
        if not names:
            raise InputError("classes names no road user")
        self._class_indices, self._names = list(names), list(names.values())

    def _validate_units(self, edges: Floats, scores: NDArray[Any]) -> None:
        """Refuse candidates that are not in the units of the format, and so would find nobody."""
        height, width = self._tensor.shape[2:]
        max_centre = (edges[:, :2] + edges[:, 2:]).max() / 2
        if self._settings.format != "yolo":
            if max_centre > _MAX_RELATIVE_CENTRE:
                raise InputError(
                    f"a box's centre is at {max_centre:.0f}, expected a share of the image's size"
                )
        # Each cell of YOLO's grid has a candidate, whatever the image shows.
        elif max_centre < min(width, height) / 2:
            raise InputError(
                f"its boxes' centres end at {max_centre:.1f}, expected pixels throughout its input "
                f"of {width}x{height}; export it with decoded boxes in pixels"
            )
        if scores.min() < -_SCORE_TOLERANCE or scores.max() > 1 + _SCORE_TOLERANCE:
            raise InputError(
                f"its scores run from {scores.min():.2f} to {scores.max():.2f}, expected 0 to 1"
            )

    def _decode_outputs(
        self, outputs: list[NDArray[Any]], classes: list[int] | slice
    ) -> tuple[Floats, NDArray[Any]]:
        """Return the edges [candidate, 4] in the model's units, and scores [candidate, class]."""
        shapes, name = [output.shape for output in outputs], self._settings.format
        if name == "yolo":
            if len(shapes) != 1 or len(shapes[0]) != 3 or min(shapes[0][1:]) < 5:
                raise InputError(f"its outputs have shapes {shapes}, expected one with three axes")
            values = outputs[0][0]
            if values.shape[0] < values.shape[1]:  # a row per value, as from YOLOv8
                return _convert_centres(values[:4].T), values[4:][classes].T
            if values.shape[1] == 6 and len(values) <= 1000:
                raise InputError("it selects its boxes itself; export it without NMS (end2end)")
            return _convert_centres(values[:, :4]), values[:, 5:][:, classes] * values[:, 4:5]
        if len(shapes) < 2 or len(shapes[0]) != 3 or shapes[0][:2] != shapes[1][:2]:
            raise InputError(f"its outputs have shapes {shapes}, expected logits and boxes")
        logits, boxes = outputs[:2] if shapes[1][-1] == 4 else outputs[1::-1]
        logits = logits[0].astype(np.float32)
        if name == "rt-detr":
            return _convert_centres(boxes[0]), 0.5 + 0.5 * np.tanh(logits[:, classes] / 2)
        odds = np.exp(logits - logits.max(axis=1, keepdims=True))
        odds[:, -1] /= _NO_OBJECT_WEIGHT
        return _convert_centres(boxes[0]), odds[:, :-1][:, classes] / odds.sum(axis=1)[:, None]

    def _select_boxes(self, edges: Floats, scores: NDArray[Any]) -> Boxes:
        """Keep the best of overlapping boxes. A car and a truck may be one vehicle."""
        (rows,) = np.nonzero(scores.max(axis=1) >= self._settings.min_score)
        edges, scores = edges[rows].clip(0, 1), scores[rows].astype(np.float64)
        names, scores = [self._names[index] for index in scores.argmax(axis=1)], scores.max(axis=1)
        kinds = [max(get_label(name).class_index, BUS) for name in names]
        rectangles = np.hstack([edges[:, :2], edges[:, 2:] - edges[:, :2]])
        kept = cv2.dnn.NMSBoxesBatched(rectangles.tolist(), scores.tolist(), kinds, 0, _MAX_OVERLAP)
        kept = [index for index in kept if rectangles[index, 2:].min() > 0][:_MAX_BOX_COUNT]
        return Boxes(edges[kept], scores[kept].clip(0, 1), [names[index] for index in kept])
