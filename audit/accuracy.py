"""A second implementation of on-time accuracy, in plain Python."""

import json
import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import groupby
from pathlib import Path
from statistics import mean

import pyarrow.dataset as ds

from audit.history import DEADLINE_NS, History, ResultKey, Violation
from audit.radio_checks import RowsByKey, load_rows

SCORED_RADIUS_M = 40
OBJECT_THRESHOLDS_M = (1, 2)
HAZARD_THRESHOLD_M = 2
HAZARD = "hazard"
MAX_SAMPLE_SIZE = 15_000
REPORT_TOLERANCE = 0.05


def get_points(row: dict) -> list[tuple[float, float]]:
    prefixes = ("",) if "x_m" in row else ("a_", "b_")
    return [(row[f"{prefix}x_m"], row[f"{prefix}y_m"]) for prefix in prefixes]


def is_scored(row: dict) -> bool:
    return all(math.hypot(*point) <= SCORED_RADIUS_M for point in get_points(row))


def compute_distance(first: list, second: list) -> float:
    """Return the larger distance between paired points, for the better of the two pairings."""
    return min(max(map(math.dist, first, order)) for order in (second, second[::-1]))


class Scorer:
    def __init__(self) -> None:
        self.truth_counts: Counter = Counter()
        self.matches: dict[object, list[tuple[float, bool]]] = defaultdict(list)

    def match_rows(self, curve: object, predictions: list, truth: list, threshold_m: float) -> None:
        self.truth_counts[curve] += sum(map(is_scored, truth))
        unmatched = [(get_points(row), is_scored(row)) for row in truth]
        for prediction in sorted(predictions, key=lambda row: -row["score"]):
            points = get_points(prediction)
            distances = [compute_distance(points, candidate) for candidate, _ in unmatched]
            if distances and min(distances) <= threshold_m:
                if unmatched.pop(distances.index(min(distances)))[1]:
                    self.matches[curve].append((prediction["score"], True))
            elif is_scored(prediction):
                self.matches[curve].append((prediction["score"], False))

    def add_frame(self, objects: list, hazards: list, truth: list, truth_hazards: list) -> None:
        for name in {row["class"] for row in objects + truth}:
            predicted = [row for row in objects if row["class"] == name]
            expected = [row for row in truth if row["class"] == name]
            for threshold_m in OBJECT_THRESHOLDS_M:
                self.match_rows((name, threshold_m), predicted, expected, threshold_m)
        self.match_rows(HAZARD, hazards, truth_hazards, HAZARD_THRESHOLD_M)

    def compute_average_precision(self, curve: object) -> float:
        steps, match_count, prediction_count = [], 0, 0
        for _, group in groupby(sorted(self.matches[curve], reverse=True), lambda item: item[0]):
            flags = [is_match for _, is_match in group]
            match_count, prediction_count = match_count + sum(flags), prediction_count + len(flags)
            steps.append((sum(flags), match_count / prediction_count))
        area, best_precision = 0.0, 0.0
        for step_count, precision in reversed(steps):
            best_precision = max(best_precision, precision)
            area += step_count * best_precision
        return area / self.truth_counts[curve]

    def compute_accuracy(self) -> float:
        values = {curve: self.compute_average_precision(curve) for curve in +self.truth_counts}
        object_map = mean([value for curve, value in values.items() if curve != HAZARD] or [0])
        return 100 * (0.7 * object_map + 0.3 * values.get(HAZARD, object_map))


def load_sample(run_directory: Path, name: str, keys: list[ResultKey]) -> RowsByKey:
    intersections, frames = map(set, zip(*keys, strict=True))
    condition = ds.field("intersection").isin(intersections) & ds.field("frame").isin(frames)
    return load_rows(run_directory, name, "intersection", condition)


def score_keys(run_directory: Path, keys: list[ResultKey], get_predictions: Callable) -> float:
    truth = load_sample(run_directory, "truth_objects", keys)
    truth_hazards = load_sample(run_directory, "truth_hazards", keys)
    scorer = Scorer()
    for key in keys:
        scorer.add_frame(*get_predictions(key), truth.get(key, []), truth_hazards.get(key, []))
    return scorer.compute_accuracy()


def score_received_results(history: History, run_directory: Path) -> float:
    """Return the accuracy of a sample of what the audit's own clients received on time."""

    def get_predictions(key: ResultKey) -> tuple[list, list]:
        if history.first_receipt_ns.get(key, math.inf) > history.get_capture_ns(*key) + DEADLINE_NS:
            return [], []
        body = history.parse_body(key)
        objects = {item["id"]: item for item in body["objects"]}
        for hazard in body["hazards"]:
            for member in "ab":
                for axis in ("x_m", "y_m"):
                    hazard[f"{member}_{axis}"] = objects[hazard[f"{member}_id"]][axis]
        return body["objects"], body["hazards"]

    recorded_keys = load_sample(run_directory, "frames", history.list_expected_keys())
    keys = sorted(filter(history.is_expected, recorded_keys))
    keys = random.Random(0).sample(keys, min(len(keys), MAX_SAMPLE_SIZE))
    return score_keys(run_directory, keys, get_predictions)


def score_recorded_results(run_directory: Path) -> float | None:
    """Return the accuracy of the whole run's records, or None above MAX_SAMPLE_SIZE results."""
    if ds.dataset(run_directory / "records" / "frames").count_rows() > MAX_SAMPLE_SIZE:
        return None
    frames, deliveries, objects, hazards = (
        load_rows(run_directory, name, "intersection")
        for name in ("frames", "deliveries", "objects", "hazards")
    )

    def get_predictions(key: ResultKey) -> tuple[list, list]:
        deadline_ns = frames[key][0]["capture_ns"] + DEADLINE_NS
        if any(row["received_ns"] <= deadline_ns for row in deliveries.get(key, [])):
            return objects.get(key, []), hazards.get(key, [])
        return [], []

    return score_keys(run_directory, list(frames), get_predictions)


def check_reported_accuracy(run_directory: Path) -> tuple[dict, list[Violation]]:
    """Return the reported and the recomputed accuracy, and a violation if they differ."""
    reported = json.loads((run_directory / "report.json").read_text())["accuracy"]
    recomputed = score_recorded_results(run_directory)
    figures = {"reported": reported, "recomputed": recomputed}
    if recomputed is not None and abs(reported - recomputed) > REPORT_TOLERANCE:
        return figures, [Violation("reported accuracy", str(figures))]
    return figures, []
