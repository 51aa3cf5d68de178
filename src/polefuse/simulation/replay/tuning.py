"""Tunes fusion and the baselines on excerpts of a recording, without radio or quantization."""

import dataclasses
import functools
import math
from collections.abc import Mapping, Sequence
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.decoding import read_measurements
from polefuse.codec.sensor_calibration import SensorSettings, read_sensor_settings
from polefuse.constants import FRAME_PERIOD_NS, FRAME_PERIOD_S, SECOND_NS, TOKENS_PER_POLE
from polefuse.evaluation.baselines import BASELINE_NAMES, compute_object_score, count_objects
from polefuse.evaluation.columns import Columns, concatenate_columns, select_rows
from polefuse.evaluation.matching import UNMATCHED, Matches
from polefuse.evaluation.object_errors import MIN_ACTING_SCORE, count_object_errors
from polefuse.evaluation.plain_tracker import TRACKER_CHOICES, TrackerParameters, search_parameters
from polefuse.evaluation.scoring import (
    HAZARD_WEIGHT,
    Accuracy,
    ScoreCounts,
    allocate_counts,
    compute_accuracy,
    count_matches,
    sum_counts,
)
from polefuse.evaluation.tracks import ELLIPSE_LIMIT, compute_squared_distances
from polefuse.fusion.interface import Coverage, FusedFrame
from polefuse.fusion.parameters import FORMAT_VERSION, FilterParameters, select_fusion_parameters
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.pole.detections import calibrate_image, encode_images
from polefuse.pole.images import take_view
from polefuse.pole.tracker import TOKEN_SOURCE
from polefuse.pole.views import ViewMonitor
from polefuse.simulation.replay.baselines import list_baseline_streams, track_stream
from polefuse.simulation.replay.files import Recording
from polefuse.simulation.replay.samples import build_intersection_layout
from polefuse.simulation.replay.world import create_true_traffic, group_images_by_step
from polefuse.simulation.world.truth import build_truth
from polefuse.training.regression import FloatArray
from polefuse.wire.view_code import AGE_STEP_NS, decode_view_code

Values = Mapping[str, float]

# Factors on the shipped filter parameters of these names.
_FILTER_FACTORS: Final = {
    "position_variance_scale": (0.25, 0.5, 1.0, 2.0, 4.0),
    "position_correlation_s": (0.1, 0.3, 1.0, 2.5),
    "position_outlier_threshold": (1.0, 2.5),
    "association_odds": (0.1, 1.0, 10.0),
}
_MOTION_NOISE_NAMES: Final = ("along_noise", "across_noise", "yaw_rate_noise", "position_noise")
_MOTION_MODELS: Final = ("pedestrian", "vehicle")
_CHOICES: Final[Mapping[str, Sequence[float]]] = {
    "has_networks": (0.0, 1.0),
    "min_probability": (0.05, 0.2, 0.5, 0.75, 0.9),
    "variance_scale": (1.0, 2.5, 6.0),
    "log_odds_scale": (0.3, 0.6, 1.0),
    **dict.fromkeys(_MOTION_MODELS, (0.1, 0.3, 1.0, 3.0, 10.0, 30.0)),
    **_FILTER_FACTORS,
}
_START: Final[Values] = {
    **dict.fromkeys((*_CHOICES, "published_covariance_scale"), 1.0),
    "min_probability": 0.5,
    "clock_drift_s": 0.0,
}
# The bundle's own parameters, unlike _START, which also sets the published covariance.
SHIPPED_VALUES: Final[Values] = {}
_MAX_PARAMETER_VALUE: Final = 1e6
_ELLIPSE_COVERAGE: Final = 0.95
_COMMON_ERROR_M: Final = 0.1  # that all poles share, and that fusion cannot average out
_MIN_GAIN: Final = 0.08  # points of accuracy; a smaller gain leaves the shipped value in place
# One object can decide a short recording's score. A gain therefore counts only beyond this many
# standard errors, which a jackknife over blocks of each excerpt's time estimates.
_GAIN_STANDARD_ERRORS: Final = 2.0
_BLOCK_COUNT: Final = 6
_MIN_HAZARD_COUNT: Final = 100  # true pair-frames; with fewer, hazard AP is too noisy to tune on
# Points of accuracy per error in 100 objects at a score of 0.5, where AP hardly sees false ones.
_ERROR_WEIGHT: Final = 0.5


class FusionCounts(NamedTuple):
    """The comparison of fusion with the truth of one excerpt."""

    scores: ScoreCounts  # by block of time
    errors: FloatArray  # [block, field of ObjectErrorCounts]
    squared_distances: FloatArray  # Mahalanobis, of the matched objects


class FusionScore(NamedTuple):
    """The figures of fusion on some excerpts."""

    accuracy: Accuracy
    object_score: float  # see compute_object_score
    errors_per_100: float  # missed, false and misclassified objects at a score of 0.5
    covariance_scale: float  # the factor that gives the ellipses _ELLIPSE_COVERAGE


def _compute_error_rate(errors: FloatArray) -> float:
    true_count, *error_counts = errors.sum(axis=0)
    return float(100 * sum(error_counts) / max(true_count, 1))


def _label_rows(table: Columns, intersection: int, step: int) -> Columns:
    count = len(next(iter(table.values())))
    return {**table, "intersection": np.full(count, intersection), "frame": np.full(count, step)}


def _tabulate_frame(fused: FusedFrame) -> tuple[Columns, Columns]:
    table = fused.objects
    objects = {"class": table.class_indices, "score": table.scores}
    names = ("x_m", "y_m", "covariance_xx_m2", "covariance_xy_m2", "covariance_yy_m2")
    values = (*table.position_xy_m.T, *table.position_covariance_m2.T)
    hazards, order = {"score": fused.hazards.scores}, table.object_ids.argsort()
    for prefix, ids in zip("ab", fused.hazards.object_ids.T, strict=True):
        rows = order[np.searchsorted(table.object_ids, ids, sorter=order)]
        hazards[f"{prefix}_x_m"], hazards[f"{prefix}_y_m"] = table.position_xy_m[rows].T
    return {**objects, **dict(zip(names, values, strict=True))}, hazards


class Excerpt:
    """Some frames of one intersection. Those before scored_steps only warm the trackers up."""

    def __init__(
        self,
        recording: Recording,
        bundle: ModelBundle,
        settings: SensorSettings,
        intersection: int,
        steps: range,
        scored_steps: range,
    ) -> None:
        self._bundle, self._intersection, self._areas = bundle, intersection, recording.areas
        self._settings, self._steps, self._scored_steps = settings, steps, scored_steps
        self._layout = layout = build_intersection_layout(recording, intersection)
        self._streams = list_baseline_streams(recording, settings, intersection, steps)
        self._images = [
            {
                step: [calibrate_image(settings, pole, image) for image in images]
                for step, images in group_images_by_step(recording.images[pole]).items()
                if step in steps
            }
            for pole in layout.pole_ids.tolist()
        ]
        traffic = create_true_traffic(recording, layout)
        self._true_objects, self._true_hazards = self._join_frames(
            [
                build_truth(layout, traffic.interpolate_objects(step * FRAME_PERIOD_S))
                for step in scored_steps
            ]
        )
        self.true_hazard_count = len(self._true_hazards["frame"])
        self._get_batches = functools.cache(self._encode_batches)

    def count_baseline(self, name: str, values: Values) -> ScoreCounts:
        """Score the baseline name with the tracker parameters values."""
        choices = []
        for stream in self._streams[name].values():
            objects = track_stream(stream, values, self._intersection, self._steps.start)
            objects = select_rows(objects, objects["frame"] >= self._scored_steps.start)
            choices.append(
                count_objects(objects, self._true_objects, self._intersection, self._areas)
            )
        return max(choices, key=compute_object_score)

    def count_fusion(self, values: Values) -> FusionCounts:
        """Play the excerpt with the tuned values, or with SHIPPED_VALUES."""
        parameters = build_fusion_parameters(self._bundle, values)
        bundle = dataclasses.replace(self._bundle, fusion_parameters=parameters)
        fusion, frames = SectorFusion(self._layout, bundle), []
        settings = apply_values(self._settings, values)
        batches = self._get_batches(settings.min_probability, settings.log_odds_scale)
        for step, batch in zip(self._steps, batches, strict=True):
            fused = fusion.fuse_frame(step, *batch)
            if step in self._scored_steps:
                frames.append(_tabulate_frame(fused))
        objects, hazards = self._join_frames(frames)
        counts = allocate_counts(_BLOCK_COUNT)
        self._count_blocks(counts, hazards, self._true_hazards)
        _, matches, _ = self._count_blocks(counts, objects, self._true_objects)
        is_matched = (matches.truth_rows != UNMATCHED) & (objects["score"] >= MIN_ACTING_SCORE)
        is_matched &= matches.is_prediction_scored
        truth = select_rows(self._true_objects, matches.truth_rows[is_matched])
        distances = compute_squared_distances(select_rows(objects, is_matched), truth)
        return FusionCounts(counts, self._count_errors(objects), distances)

    def _find_blocks(self, table: Columns) -> Any:
        steps = self._scored_steps
        return (table["frame"] - steps.start) * _BLOCK_COUNT // len(steps)

    def _count_errors(self, objects: Columns) -> FloatArray:
        tables, errors = (objects, self._true_objects), []
        for block in range(_BLOCK_COUNT):
            own, truth = (select_rows(table, self._find_blocks(table) == block) for table in tables)
            errors.append(count_object_errors(own, truth, self._areas))
        return np.array(errors, float)

    def _count_blocks(self, counts: ScoreCounts, *tables: Columns) -> list[Matches]:
        """Match the tables of predictions and truth, with each block as its own intersection."""
        blocks = np.arange(_BLOCK_COUNT)
        predictions, truth = (
            {**table, "intersection": self._find_blocks(table)} for table in tables
        )
        polygon_m = self._areas.get(self._intersection)
        areas = {} if polygon_m is None else dict.fromkeys(range(_BLOCK_COUNT), polygon_m)
        return count_matches(counts, blocks, predictions, truth, areas)

    def _join_frames(self, frames: Sequence[Sequence[Columns]]) -> list[Columns]:
        return [
            concatenate_columns(
                [
                    _label_rows(table, self._intersection, step)
                    for step, table in zip(self._scored_steps, tables, strict=True)
                ]
            )
            for tables in zip(*frames, strict=True)
        ]

    def _encode_batches(self, min_probability: float, log_odds_scale: float) -> list[Any]:
        """Return the arguments of SectorFusion.fuse_frame that follow the frame, for each step."""
        values = {"min_probability": min_probability, "log_odds_scale": log_odds_scale}
        settings, bundle = apply_values(self._settings, values), self._bundle
        monitors, batches = [ViewMonitor(bundle) for _ in self._images], []
        for step in self._steps:
            shape, frame_ns = (len(monitors), TOKENS_PER_POLE), step * FRAME_PERIOD_NS
            tokens, is_used = np.zeros((*shape, bundle.token_width), "f2"), np.zeros(shape, bool)
            has_image, ages_s = np.zeros((2, len(monitors)), np.float32)
            sources = np.zeros(shape, TOKEN_SOURCE)
            for row, monitor in enumerate(monitors):
                if images := self._images[row].get(step):
                    monitor.add_output(
                        encode_images(settings, bundle.object_log_odds, images), frame_ns
                    )
                code, view = take_view(monitor.newest, frame_ns)
                if view:
                    tokens[row], is_used[row] = (
                        view.token_bits.view(np.float16),
                        view.tokens["salience"] > 0,
                    )
                    ages_s[row] = decode_view_code(code)[1] / SECOND_NS
                    has_image[row], sources[row] = 1, view.sources
            is_held = sources["is_held"].copy()
            coverage = Coverage(has_image, has_image[:, None] * ~is_held, is_held)
            lags_s = sources["lag_steps"][is_used] * np.float32(AGE_STEP_NS / SECOND_NS)
            measurements = read_measurements(bundle, tokens[is_used])
            batches.append((*np.nonzero(is_used), measurements, coverage, ages_s, lags_s))
        return batches


def apply_values(settings: SensorSettings, values: Values) -> SensorSettings:
    """Return settings with the tuned values that the encoder applies."""
    names = values.keys() & {"min_probability", "log_odds_scale"}
    return replace(settings, **{name: values[name] for name in names})


def build_fusion_parameters(bundle: ModelBundle, values: Values) -> dict[str, Any]:
    """Return the fusion.json that applies the tuned values to the parameters of bundle."""
    if values == SHIPPED_VALUES:
        return dict(bundle.fusion_parameters)
    sections = select_fusion_parameters(bundle)
    shipped = msgspec.to_builtins(msgspec.convert(sections.get("filter", {}), FilterParameters))
    changes = {
        name: min(shipped[name] * values[name], _MAX_PARAMETER_VALUE)
        for name in (*_FILTER_FACTORS, "published_covariance_scale")
    }
    changes["min_noise_scale"] = 1.0  # bundle lacks the fitted calibrations so far
    changes["published_variance_floor_m2"] = (
        values["published_covariance_scale"] * _COMMON_ERROR_M**2
    )
    changes["published_latency_sigma_s"] = min(
        math.hypot(
            shipped["published_latency_sigma_s"] * math.sqrt(values["published_covariance_scale"]),
            values["clock_drift_s"],
        ),
        1.0,
    )
    for model in _MOTION_MODELS:
        changes[model] = shipped[model] | {
            name: [value * values[model] for value in shipped[model][name]]
            for name in _MOTION_NOISE_NAMES
        }
    # The copy of the networks keeps the bundle's behaviour when a release refits the shipped ones.
    networks = sections.get("networks") if values["has_networks"] else None
    return {
        "format_version": FORMAT_VERSION,
        "filter": shipped | changes,
        "calibration": {"default": {"variance_scale": values["variance_scale"]}},
        "networks": networks,
    }


def score_fusion(excerpts: Sequence[Excerpt], values: Values) -> FusionScore:
    """Return the pooled figures of excerpts."""
    parts, errors, distances = zip(
        *(excerpt.count_fusion(values) for excerpt in excerpts), strict=True
    )
    squares = np.concatenate(distances)
    factor = (
        float(np.quantile(squares, _ELLIPSE_COVERAGE)) / ELLIPSE_LIMIT if len(squares) else math.nan
    )
    totals, error_rate = sum_counts(parts), _compute_error_rate(np.concatenate(errors))
    return FusionScore(compute_accuracy(totals), compute_object_score(totals), error_rate, factor)


def compute_gain_bound(gains: FloatArray) -> float:
    """Return a lower confidence bound of gains[0]. gains[1:] each leave out one block of time."""
    return float(gains[0] - _GAIN_STANDARD_ERRORS * math.sqrt((len(gains) - 2) * gains[1:].var()))


def tune_fusion(excerpts: Sequence[Excerpt]) -> Values:
    """Return the values of _CHOICES with the largest reliable gain in AP and in errors at 0.5."""
    has_hazards = sum(excerpt.true_hazard_count for excerpt in excerpts) >= _MIN_HAZARD_COUNT
    weight, blocks = HAZARD_WEIGHT * has_hazards, np.arange(_BLOCK_COUNT)

    def compute_scores(values: Values) -> FloatArray:
        parts, errors, _ = zip(*(item.count_fusion(values) for item in excerpts), strict=True)
        totals, error_totals, scores = sum_counts(parts), np.sum(errors, axis=0), []
        for rows in blocks, *(np.delete(blocks, block) for block in blocks):
            counts = totals.pool_intersections(rows)
            hazard_ap = compute_accuracy(counts).hazard_ap or 0
            score = (1 - weight) * compute_object_score(counts) + weight * hazard_ap
            scores.append(score - _ERROR_WEIGHT * _compute_error_rate(error_totals[rows]))
        return np.array(scores)

    choices, start_scores = dict(_CHOICES), compute_scores(_START)
    if not has_hazards:
        # The networks suppress most false alarms, which the score cannot show without hazards.
        del choices["has_networks"]
    return search_parameters(
        _START,
        choices,
        lambda values: compute_gain_bound(compute_scores(values) - start_scores),
        _MIN_GAIN,
    )


def build_untuned_values(bundle: ModelBundle) -> Values:
    """Return the values with which a fitted calibration runs on the bundle's own filter."""
    settings = read_sensor_settings(bundle)
    return {**_START, "min_probability": settings.min_probability}


def score_baseline(excerpts: Sequence[Excerpt], name: str, values: Values) -> ScoreCounts:
    return sum_counts([excerpt.count_baseline(name, values) for excerpt in excerpts])


def tune_baselines(excerpts: Sequence[Excerpt]) -> dict[str, dict[str, float]]:
    """Return the best tracker parameters of each baseline, by the search that tunes fusion."""

    def compute_score(name: str, values: Values) -> float:
        return compute_object_score(score_baseline(excerpts, name, values))

    start = TrackerParameters()._asdict()
    return {
        name: search_parameters(
            start, TRACKER_CHOICES, functools.partial(compute_score, name), _MIN_GAIN
        )
        for name in BASELINE_NAMES
    }
