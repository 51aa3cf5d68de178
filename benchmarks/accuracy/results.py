"""Reads the sweep's files and pools each point over its seeds."""

import json
import math
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from benchmarks.accuracy.points import Point, list_curve_points
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.evaluation.report import sum_mappings
from polefuse.evaluation.scoring import ScoreCounts, compute_accuracy, sum_counts

INTERSECTIONS_PER_SECTOR = 25


class PointResult:
    """The runs of one point. reports and counts have one entry per seed."""

    def __init__(self, directory: Path, point: Point, seeds: Sequence[int]) -> None:
        self.point, self.reports, self.counts = point, [], []
        for seed in seeds:
            with np.load(directory / point.format_file_name(seed)) as arrays:
                self.reports.append(json.loads(arrays["figures"].item()))
                self.counts.append(ScoreCounts(*(arrays[name] for name in ScoreCounts._fields)))
        self.scores = compute_accuracy(sum_counts(self.counts))
        self.accuracy = self.scores.accuracy
        self.byte_counts = sum_mappings(report["uplink_bytes"] for report in self.reports)
        self.sectors = [sector for report in self.reports for sector in report["sectors"]]
        sector_frames = self.sum_reports("expected_count") / INTERSECTIONS_PER_SECTOR
        scale = 8e-6 * FRAMES_PER_SECOND / sector_frames
        self.sent_mbit_s = scale * self.byte_counts["sent"]
        self.downlink_mbit_s = scale * self.sum_reports("downlink_bytes")
        self.total_mbit_s = self.sent_mbit_s + self.downlink_mbit_s

    def sum_reports(self, name: str) -> int:
        return sum(report[name] for report in self.reports)


Results = dict[Point, PointResult]


def collect_curves(results: Results, bundle: str) -> dict[str, list[PointResult]]:
    """Return each policy's results with bundle in ascending order of budget, `marginal` first."""
    curves: dict[str, list[PointResult]] = {}
    for point in list_curve_points():
        if point.bundle == bundle or point.policy == "confidence":
            curves.setdefault(point.policy, []).append(results[point])
    return dict(reversed(curves.items()))


def interpolate_crossing(rates: Sequence[float], accuracies: Sequence[float], goal: float) -> float:
    """Return the rate at which accuracies first reach goal, linear in log(rate), or else NaN."""
    for index, accuracy in enumerate(accuracies):
        if accuracy >= goal:
            if index == 0:
                break
            pair = slice(index - 1, index + 1)
            return math.exp(np.interp(goal, accuracies[pair], np.log(rates[pair])))
    return math.nan
