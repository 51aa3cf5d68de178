"""A camera with known truth, its videos, and tiny ONNX detectors that find one red box."""

import math
from fractions import Fraction

import av
import cv2
import numpy as np
import onnx
import onnx.parser

from polefuse.camera.calibration import calibrate_camera
from polefuse.camera.detector import Detector
from polefuse.camera.freeze_detection import FreezeDetector
from polefuse.camera.image_checks import FROZEN_FAULT, ImageMonitor
from polefuse.camera.pipeline import CalibratedCamera
from polefuse.camera.settings import CameraSettings, ControlPoint, DetectorSettings, Lens
from polefuse.wire.field_of_view import find_inner_points

SIZE_PX = (640, 360)
POINTS_M = [(12, -4), (13, 5), (22, -9), (24, 10), (35, 0), (18, 1)]
PERSON_SIZE_M = (0.5, 0.5, 1.75)


def project_points(points_m, height_m=7, pitch_deg=20, focal_px=500, distortion=()):
    """Return the pixels of a camera at the pole that looks along its x axis."""
    sine, cosine = math.sin(math.radians(pitch_deg)), math.cos(math.radians(pitch_deg))
    rotation = np.array([[0, -1, 0], [-sine, 0, -cosine], [cosine, 0, -sine]])
    matrix = np.array([[focal_px, 0, SIZE_PX[0] / 2], [0, focal_px, SIZE_PX[1] / 2], [0, 0, 1]])
    pose = cv2.Rodrigues(rotation)[0], -rotation @ [0, 0, height_m]
    coefficients = np.array([*distortion, 0, 0, 0, 0, 0][:5], float)
    return cv2.projectPoints(np.array(points_m, float), *pose, matrix, coefficients)[0][:, 0]


def build_settings(points_m=POINTS_M, lens=None, **camera):
    pixels = project_points([(*point, 0) for point in points_m], **camera).round()
    points = map(ControlPoint, map(tuple, pixels.tolist()), points_m)
    return CameraSettings("north", "rtsp://127.0.0.1", tuple(points), lens or Lens())


def build_model(**options):
    return calibrate_camera(build_settings(**options), SIZE_PX).model


def project_body(centre_m, size_m, heading_rad=0.0, **camera):
    """Return the edges of the box around a cuboid, which the image's border does not cut."""
    corners_m = [
        (point.real, point.imag, z_m)
        for x in (-0.5, 0.5)
        for y in (-0.5, 0.5)
        for point in [centre_m + complex(x * size_m[0], y * size_m[1]) * np.exp(1j * heading_rad)]
        for z_m in (0, size_m[2])
    ]
    pixels = project_points(corners_m, **camera)
    return np.array([*pixels.min(axis=0), *pixels.max(axis=0)])


def draw_background(seed=0):
    """Return an RGB image of grey rectangles."""
    random, image = np.random.default_rng(seed), np.full((*SIZE_PX[::-1], 3), 110, np.uint8)
    for _ in range(300):
        (left, top), (width, height) = random.integers(0, SIZE_PX), random.integers(5, 60, 2)
        image[top : top + height, left : left + width] = random.integers(40, 200)
    return image


def add_noise(image, seed):
    noise = np.random.default_rng(seed).integers(-4, 5, image.shape[:2])
    return (image + noise[..., None]).clip(0, 255).astype(np.uint8)


def draw_scene(index, person_m):
    image = add_noise(draw_background(), index)
    left, top, right, bottom = project_body(person_m, PERSON_SIZE_M).round().astype(int)
    image[top:bottom, left:right] = (255, 0, 0)
    return image


def open_video_output(destination, **options):
    container = av.open(str(destination), "w", **options)
    stream = container.add_stream("libx264", 10, {"tune": "zerolatency", "preset": "ultrafast"})
    context = stream.codec_context
    (context.width, context.height), context.gop_size = SIZE_PX, 5
    return container, stream


def write_video(path, images):
    container, stream = open_video_output(path)
    with container:
        for image in images:
            container.mux(stream.encode(av.VideoFrame.from_ndarray(image)))
        container.mux(stream.encode())


CONSTANT_BIT_RATE = dict.fromkeys(("b", "maxrate", "bufsize"), "150k")


def list_encoded_faults(images, rate_options, has_clock, rate_hz=5, clock_row=22, **settings):
    """Return the fault of each image of an H.264 stream with a key frame every 2 s."""
    encoder, decoder = av.CodecContext.create("libx264", "w"), av.CodecContext.create("h264", "r")
    (encoder.width, encoder.height), encoder.pix_fmt = SIZE_PX, "yuv420p"
    encoder.time_base, encoder.framerate = Fraction(1, rate_hz), rate_hz
    encoder.gop_size, encoder.thread_count = 2 * rate_hz, 1
    encoder.options = {"tune": "zerolatency", "preset": "veryfast", **rate_options}
    monitor, faults = ImageMonitor(draw_background(), build_model(), freeze_timeout_s=5), []
    detector = FreezeDetector(CameraSettings("north", "", **settings).still_timeout_s)
    for index, image in enumerate(map(np.copy, images)):
        if has_clock:
            text = f"12:00:{index // rate_hz:02}"
            cv2.putText(image, text, (10, clock_row), 0, 0.7, (255, 255, 255), 2)
        frame = av.VideoFrame.from_ndarray(image)
        frame.pts = index
        (packet,) = encoder.encode(frame)
        (decoded,) = decoder.decode(packet)
        if detector.detect_freeze(decoded, index / rate_hz):
            faults.append(FROZEN_FAULT)
        else:
            faults.append(monitor.find_fault(decoded.to_ndarray(format="rgb24"), index / rate_hz))
    return faults


_FIND_RED_BOX = """
    red, green, blue = Split <axis = 1, num_outputs = 3> (image)
    redness = Sub(red, green)
    is_red = Greater(redness, threshold)
    mask = Cast <to = 1> (is_red)
    columns = ReduceMax <keepdims = 0> (mask, column_axes)
    rows = ReduceMax <keepdims = 0> (mask, row_axes)
    width = ReduceSum(columns)
    height = ReduceSum(rows)
    left_index = ArgMax(columns)
    top_index = ArgMax(rows)
    corner_indices = Concat <axis = 0> (left_index, top_index)
    corner = Cast <to = 1> (corner_indices)
    size = Concat <axis = 0> (width, height)
    half_size = Mul(size, half)
    centre = Add(corner, half_size)
    box_px = Concat <axis = 0> (centre, size)
    is_found = ReduceMax(columns)
    box = Div(box_px, box_unit)
"""


def write_detector(path, style, class_index=None, class_count=None, box_unit=None):
    """Write a model of 320 x 320 whose first two candidates are the red box, as a person."""
    is_detr, box_unit = style == "detr", box_unit or (320 if "detr" in style else 1)
    class_index = int(is_detr) if class_index is None else class_index
    weights = np.zeros((1, 100, class_count or (92 if is_detr else 80)))
    weights[0, :2, class_index] = (8, 7) if "detr" in style else (0.95, 0.9)
    biases = np.full_like(weights, -5 if style == "rt-detr" else 0)
    biases[..., -1] += 5 * is_detr
    constants = {
        "threshold": [2.0 if is_detr else 0.45],
        "half": [0.5],
        "box_unit": [box_unit],
        "weights": weights + 4 * is_detr * (weights > 0),
        "biases": biases,
        "ones": np.ones((1, 100, 1)),
        # Like a real model's, the other candidates lie throughout the image.
        "is_box": (np.arange(100) < 2).reshape(1, 100, 1),
        "other_boxes": [[[0] * 4] * 2 + [[index, index, 5, 5] for index in range(2, 100)]],
    }
    constants["other_boxes"] = np.multiply(constants["other_boxes"], 3.2 / box_unit)
    outputs, tail = {
        "yolov8": ("float[1,A,B] output", "rows_first = Concat <axis = 2> (boxes, scores)\n"
                   "output = Transpose <perm = [0, 2, 1]> (rows_first)"),
        "yolov5": ("float[1,A,B] output", "output = Concat <axis = 2> (boxes, ones, scores)"),
    }.get(style, ("float[1,A,B] scores, float[1,A,4] boxes", ""))  # fmt: skip
    model = onnx.parser.parse_model(
        f"""<ir_version: 8, opset_import: ["" : 18]>
        detector (float[1,3,320,320] image) => ({outputs})
        <int64[3] column_axes = {{0, 1, 2}}, int64[3] row_axes = {{0, 1, 3}}> {{
            {_FIND_RED_BOX}
            found_boxes = Mul(is_box, box)
            boxes = Add(found_boxes, other_boxes)
            evidence = Mul(weights, is_found)
            scores = Add(evidence, biases)
            {tail}
        }}"""
    )
    for name, values in constants.items():
        model.graph.initializer.append(onnx.numpy_helper.from_array(np.float32(values), name))
    onnx.save(model, path)
    return str(path)


def build_camera(directory, snapshot=None, settings=None, classes=None):
    model = write_detector(directory / "model.onnx", "rt-detr")
    detector = Detector(DetectorSettings(model, "rt-detr", classes=classes, thread_count=1))
    snapshot = draw_background() if snapshot is None else snapshot
    return CalibratedCamera(settings or build_settings(), snapshot, detector)


def is_declared(polygon_m, position_m):
    return bool(polygon_m) and find_inner_points(polygon_m, np.array([position_m], complex))[0]


def write_camera_file(directory, source, has_points=True):
    write_detector(directory / "model.onnx", "rt-detr")
    points = ", ".join(
        f"{{ pixel = {list(point.pixel)}, position_m = {list(point.position_m)} }}"
        for point in build_settings().points * has_points
    )
    (directory / "cameras.toml").write_text(
        '[detector]\nmodel = "model.onnx"\nformat = "rt-detr"\nthread_count = 1\n'
        f'[[cameras]]\nname = "north"\nsource = "{source}"\npoints = [{points}]\n'
    )
    return directory / "cameras.toml"
