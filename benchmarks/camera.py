"""Scores a camera file's first camera on a video with truth, and times all but the detector.

RECORDING directories are consecutive parts of the video. Their truth.csv has a row per image and
road user, and --pole names the camera's row of poles.csv. Every image is scored, however slow the
detector is. Control points and truth come from different surveys, so the first recording only
aligns them, by a shift and a turn, and the others are scored. The comparison projects the middle
of each box's bottom edge.
"""

import argparse
import csv
import time
from collections import Counter, defaultdict
from pathlib import Path

import av
import numpy as np
import shapely
from scipy.optimize import linear_sum_assignment

from polefuse.camera.detector import Detector
from polefuse.camera.pipeline import CalibratedCamera, load_snapshot
from polefuse.camera.settings import load_camera_file
from polefuse.codec.bundle import load_bundle
from polefuse.pole import DetectionEncoder

MATCH_DISTANCE_M = 1.0
MIN_SCORE = 0.5


def read_rows(path: Path) -> list[dict]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def read_truth(directories: list[Path], pole: str) -> tuple[list[tuple], shapely.Polygon]:
    """Return each image's recording and pole-local road users, and the truth's area."""
    (pose,) = (row for row in read_rows(directories[0] / "poles.csv") if row["pole"] == pole)

    def localize_row(row: dict) -> complex:
        x_m, y_m = (float(row[key]) - float(pose[key]) for key in ("x_m", "y_m"))
        return complex(x_m, y_m) * np.exp(-1j * float(pose["heading_rad"]))

    images = defaultdict(list)
    for index, directory in enumerate(directories):
        for row in read_rows(directory / "truth.csv"):
            images[index, float(row["time_s"])].append(localize_row(row))
    corners_m = map(localize_row, read_rows(directories[0] / "area.csv"))
    area = shapely.Polygon([(corner.real, corner.imag) for corner in corners_m])
    return [(key[0], np.array(images[key])) for key in sorted(images)], area


def fit_alignment(images: list[tuple]) -> tuple[complex, complex]:
    """Return the rotation and the shift that move found positions onto their nearest true ones."""
    rotation, shift_m = 1, 0
    for max_distance_m in (3, 2, 2, 1, 1, 1):
        pairs = []
        for found_m, true_m in (image for image in images if len(image[0])):
            distances_m = np.abs(found_m[:, None] * rotation + shift_m - true_m)
            is_near = distances_m.min(axis=0) < max_distance_m
            pairs += zip(found_m[distances_m.argmin(axis=0)][is_near], true_m[is_near], strict=True)
        found_m, true_m = np.transpose(pairs)
        rotation = np.exp(1j * np.angle(np.vdot(found_m - found_m.mean(), true_m - true_m.mean())))
        shift_m = true_m.mean() - found_m.mean() * rotation
    return rotation, shift_m


def count_errors(counts: Counter, found_m: np.ndarray, true_m: np.ndarray, area) -> None:
    distances_m = np.abs(found_m[:, None] - true_m)
    rows, columns = linear_sum_assignment(distances_m.clip(max=MATCH_DISTANCE_M))
    is_match = distances_m[rows, columns] < MATCH_DISTANCE_M
    rows, columns = rows[is_match], columns[is_match]
    counts.update(matched=len(rows), squares_m2=(distances_m[rows, columns] ** 2).sum())
    unmatched = {"missed": np.delete(true_m, columns), "false": np.delete(found_m, rows)}
    for name, points_m in {"true": true_m, **unmatched}.items():
        counts[name] += shapely.contains_xy(area, points_m.real, points_m.imag).sum()


class TimedSession:
    """Measures the CPU time of the model, to subtract it."""

    def __init__(self, session) -> None:
        self.session, self.cpu_s = session, 0.0

    def run(self, *arguments):
        start_s = time.process_time()
        outputs = self.session.run(*arguments)
        self.cpu_s += time.process_time() - start_s
        return outputs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("camera_file", type=Path)
    parser.add_argument("recordings", type=Path, nargs="+", metavar="RECORDING")
    parser.add_argument("--pole", default="0")
    parser.add_argument("--stride", type=int, default=1, help="use every nth image")
    arguments = parser.parse_args()
    file = load_camera_file(arguments.camera_file)
    settings, detector = file.cameras[0], Detector(file.detector)
    camera = CalibratedCamera(settings, load_snapshot(arguments.camera_file, settings), detector)
    model, encoder = camera.calibration.model, DetectionEncoder(load_bundle("detections"), 0)
    session = detector._session = TimedSession(detector._session)
    box_lists, locate_boxes = [], camera.locate_boxes
    camera.locate_boxes = lambda boxes, time_s: (
        box_lists.append(boxes) or locate_boxes(boxes, time_s)
    )
    truth, area = read_truth(arguments.recordings, arguments.pole)
    images, cpu_times_s = defaultdict(list), []  # by method, and whether they are scored
    frames = av.open(settings.source).decode(video=0)
    for index, (frame, (recording, true_m)) in enumerate(zip(frames, truth, strict=True)):
        if index % arguments.stride:
            continue
        enlarged = frame.reformat(1080 * frame.width // frame.height, 1080)
        start_s = time.process_time() - session.cpu_s
        if isinstance(detections := camera.process_frame(enlarged, index / 10), str):
            raise SystemExit(f"image {index}: {detections}")
        encoder.submit_image(detections, index)
        encoder.encode_frame(index)
        cpu_times_s.append(time.process_time() - session.cpu_s - start_s)
        likely = [item for item in detections if item["score"] >= MIN_SCORE]
        found_m = np.array([complex(item["x_m"], item["y_m"]) for item in likely])
        images["Footprint", recording > 0].append((found_m, true_m))
        edges = box_lists[-1].edges[box_lists[-1].scores >= MIN_SCORE]
        pixels = np.column_stack([edges[:, [0, 2]].mean(axis=1), edges[:, 3]]) * model.size_px
        bottoms_m = np.nan_to_num(model.locate_pixels(pixels)) @ [1, 1j]
        images["Bottom edge", recording > 0].append((bottoms_m, true_m))
    print("| Projection | Missed per 100 | False per 100 | Error, m |")
    for name in ("Footprint", "Bottom edge"):
        (rotation, shift_m), item = fit_alignment(images[name, False]), Counter()
        for found_m, true_m in images[name, True]:
            count_errors(item, found_m * rotation + shift_m, true_m, area)
        missed, false = (100 * item[key] / item["true"] for key in ("missed", "false"))
        error_m = np.sqrt(item["squares_m2"] / item["matched"])
        print(f"| {name} | {missed:.1f} | {false:.1f} | {error_m:.2f} |")
    print(f"model: {1000 * session.cpu_s / len(cpu_times_s):.0f} ms of CPU time per image")
    mean_ms, high_ms = 1000 * np.mean(cpu_times_s), 1000 * np.quantile(cpu_times_s, 0.95)
    print(f"the rest, from 1,080 rows: mean {mean_ms:.1f} ms, 95th percentile {high_ms:.1f} ms")


if __name__ == "__main__":
    main()
