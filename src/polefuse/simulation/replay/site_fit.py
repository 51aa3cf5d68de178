"""Fits a bundle to a recording: each sensor's calibration, the codec, and the filter."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from polefuse.codec.bundle import (
    DETECTION_BUNDLE_NAME,
    ModelBundle,
    load_bundle,
    write_bundle,
    write_parameters,
)
from polefuse.codec.sensor_calibration import (
    SensorCalibration,
    SensorSettings,
    calibrate_detections,
    select_detections,
)
from polefuse.constants import FRAME_PERIOD_NS, FRAMES_PER_SECOND
from polefuse.errors import InputError
from polefuse.evaluation.scoring import Accuracy, compute_accuracy
from polefuse.planner.parameters import SensorPrior
from polefuse.precompilation import compile_in_background
from polefuse.sector.warm_up import compile_fusion
from polefuse.simulation.compilation import compile_pole
from polefuse.simulation.replay.files import Recording
from polefuse.simulation.replay.samples import iterate_samples
from polefuse.simulation.replay.tuning import (
    SHIPPED_VALUES,
    Excerpt,
    FusionScore,
    Values,
    apply_values,
    build_fusion_parameters,
    build_untuned_values,
    score_baseline,
    score_fusion,
    tune_baselines,
    tune_fusion,
)
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.training.detection_model import fit_detection_model
from polefuse.training.fitting import FittedModel
from polefuse.training.regression import FloatArray
from polefuse.training.sensor_fit import SensorSamples, fit_sensor
from polefuse.training.sensor_quality import (
    SensorQuality,
    check_poles,
    describe_disagreement,
    describe_misfit,
    measure_field_variances,
    measure_sensor_quality,
)

MIN_DURATION_S: Final = 12
_HELD_OUT_FRACTION: Final = 0.25
# These bound the time of tuning, which uses the intersections with the most truth.
_MAX_EXCERPT_DETECTIONS: Final = 40_000
_MIN_FRAME_COST: Final = 30  # in detections
_MIN_EXCERPT_FRAMES: Final = 100
_MIN_MEAN_AP: Final = 20.0  # on the held-out time
# By which a fit may trail the shipped bundle: in points of AP, and in errors per 100 objects.
_TOLERANCE: Final = 0.5

FittedSensors = list[tuple[SensorCalibration, SensorSamples]]
Qualities = dict[tuple[int, str], SensorQuality]  # by pole and sensor


class SiteFit(NamedTuple):
    """A bundle's content, and its figures on the held-out time."""

    model: FittedModel
    parameters: dict[str, Any]  # by section
    is_shipped: bool  # the shipped values won, so only the exclusions of calibrations apply
    calibrations: tuple[SensorCalibration, ...]
    held_out_steps: range
    qualities: Qualities
    score: FusionScore
    shipped_score: FusionScore
    baselines: dict[str, Accuracy]


class _Trial(NamedTuple):
    """The excerpts of a recording under one kind of calibration."""

    tuning: list[Excerpt]
    held_out: list[Excerpt]


def _find_annotated_steps(recording: Recording) -> range:
    if recording.truth is None:
        raise InputError(
            f"{recording.directory} has no truth.csv, so its detections cannot be labelled; "
            f"without truth, use the shipped bundle {DETECTION_BUNDLE_NAME!r}"
        )
    start_s = max(recording.truth.samples["time_s"].min(), 0)
    steps = range(math.ceil(start_s * FRAMES_PER_SECOND), recording.frame_count)
    if len(steps) < MIN_DURATION_S * FRAMES_PER_SECOND:
        raise InputError(
            f"{recording.directory}: time_s of the detections and of truth.csv overlap for "
            f"{len(steps) / FRAMES_PER_SECOND:g} s, and a fit needs at least {MIN_DURATION_S} s"
        )
    return steps


def _convert_to_times(steps: range) -> range:
    return range(steps.start * FRAME_PERIOD_NS, (steps.stop - 1) * FRAME_PERIOD_NS + 1)


def _fit_sensors(recording: Recording, steps: range) -> tuple[FittedSensors, Qualities]:
    """Return the sensors that match enough of the truth or are excluded, and all qualities."""
    sensors, qualities = [], {}
    for default, samples in iterate_samples(recording, _convert_to_times(steps)):
        calibration = fit_sensor(default, samples)
        quality = measure_sensor_quality(calibration or default, samples)
        qualities[default.pole, default.sensor] = quality
        if describe_disagreement(quality):
            calibration = replace(default, is_excluded=True)
        elif describe_misfit(quality):
            calibration = None  # the sensor works, so it keeps the shipped calibration
        if calibration:
            sensors.append((calibration, samples))
    return sensors, qualities


def _build_settings(sensors: FittedSensors) -> SensorSettings:
    return SensorSettings(calibrations=tuple(calibration for calibration, _ in sensors))


def _fit_checked_sensors(recording: Recording, steps: range) -> FittedSensors:
    sensors, qualities = _fit_sensors(recording, steps)
    check_poles(qualities, "fitted")
    if not sensors and not any(map(describe_misfit, qualities.values())):
        raise InputError(
            f"{recording.directory}: too few detections match truth.csv; check that they are "
            "pole-local and in metres, and that both files use the same time_s"
        )
    return sensors


def _build_excerpts(
    recording: Recording, bundle: ModelBundle, settings: SensorSettings, steps: range
) -> list[Excerpt]:
    assert recording.truth is not None
    intersections, counts = np.unique(recording.truth.samples["intersection"], return_counts=True)
    excerpts, remaining_count = [], _MAX_EXCERPT_DETECTIONS
    for intersection in intersections[np.argsort(-counts, kind="stable")].tolist():
        poles = recording.poles["pole"][recording.poles["intersection"] == intersection].tolist()
        count = sum(len(image.detections) + 1 for pole in poles for image in recording.images[pole])
        count_per_frame = max(count // recording.frame_count, _MIN_FRAME_COST)
        frame_count = max(remaining_count // count_per_frame, _MIN_EXCERPT_FRAMES)
        scored = range(max(steps.start, WARM_UP_FRAMES), steps.stop)[-frame_count:]
        played = range(scored.start - WARM_UP_FRAMES, scored.stop)
        excerpts.append(Excerpt(recording, bundle, settings, intersection, played, scored))
        remaining_count -= len(played) * count_per_frame
        if remaining_count <= 0:
            break
    return excerpts


def _build_trial(
    recording: Recording, bundle: ModelBundle, parts: list[tuple[SensorSettings, range]]
) -> _Trial:
    """parts has the settings and the steps of each stretch of time. The last is held out."""
    *tuning, held_out = (_build_excerpts(recording, bundle, *part) for part in parts)
    return _Trial([excerpt for excerpts in tuning for excerpt in excerpts], held_out)


def _remove_calibrations(settings: SensorSettings) -> SensorSettings:
    """Return the shipped settings, but without the sensors that settings excludes."""
    return SensorSettings(calibrations=tuple(x for x in settings.calibrations if x.is_excluded))


def _score_trial(trial: _Trial, values: Values) -> FloatArray:
    """Return the object score and the negated error rate.

    The held-out time counts for half, because its calibration is the most like the final one.
    """
    scores = [score_fusion(excerpts, values) for excerpts in trial]
    return np.asarray(np.mean([(item.object_score, -item.errors_per_100) for item in scores], 0))


def _select_values(fitted: _Trial, shipped: _Trial, candidates: list[Values]) -> Values:
    """Return the first candidate that is no worse than the shipped bundle, or SHIPPED_VALUES."""
    reference = _score_trial(shipped, SHIPPED_VALUES)
    for values in candidates:
        if (_score_trial(fitted, values) > reference - _TOLERANCE).all():
            return values
    return SHIPPED_VALUES


def _check_accuracy(accuracy: Accuracy) -> None:
    if accuracy.mean_ap is None:
        raise InputError(
            f"truth.csv has no object in the scored area during the last {_HELD_OUT_FRACTION:.0%} "
            "of the time, which is held out to check the fit"
        )
    if accuracy.mean_ap < _MIN_MEAN_AP:
        raise InputError(
            f"the fit is refused: on the held-out time, fusion has mAP {accuracy.mean_ap:.1f}; "
            f"expected at least {_MIN_MEAN_AP:g}. Check the classes, and that truth.csv is "
            "complete within area.csv"
        )


def _estimate_clock_drift(calibrations: tuple[SensorCalibration, ...]) -> float:
    """Return the standard deviation in seconds of the sensors' future clock offset.

    A positive offset looks like a latency, so the negative ones show half of the variance. Sensors
    may drift together, so averaging over them does not reduce it.
    """
    offsets_s = [min(item.latency_s, 0) for item in calibrations if not item.is_excluded]
    return math.hypot(*offsets_s) * math.sqrt(2 / max(len(offsets_s), 1))


def _fit_codec(sensors: FittedSensors, settings: SensorSettings) -> FittedModel:
    detections = np.concatenate(
        [
            calibrate_detections(item, samples.detections[:: len(sensors) // 8 + 1])
            for item, samples in sensors
        ]
    )
    detections = select_detections(settings, detections)
    return fit_detection_model(detections, measure_field_variances(sensors))


def _build_fitted_bundle(
    bundle: ModelBundle, sensors: FittedSensors, settings: SensorSettings, values: Values
) -> tuple[FittedModel, dict[str, Any]]:
    """Return the codec, and the parameters by section."""
    values = {**values, "clock_drift_s": _estimate_clock_drift(settings.calibrations)}
    settings = apply_values(settings, values)
    ranges_m = [item.range_limits_m[1] for item in settings.calibrations if not item.is_excluded]
    return _fit_codec(sensors, settings), {
        "sensors": msgspec.to_builtins(settings),
        "fusion": build_fusion_parameters(bundle, values),
        "planner": {"camera_range_m": max([SensorPrior().camera_range_m, *ranges_m])},
    }


def _copy_shipped_bundle(
    bundle: ModelBundle, settings: SensorSettings
) -> tuple[FittedModel, dict[str, Any]]:
    return FittedModel("compact", bundle.tables, bundle.rate_noise, bundle.object_log_odds), {
        "sensors": msgspec.to_builtins(settings),
        "fusion": dict(bundle.fusion_parameters),
        "planner": dict(bundle.planner_parameters),
    }


def fit_site(recording: Recording, show_stage: Callable[[str], None]) -> SiteFit:
    """Fit on the start of recording and check on its end, then calibrate on all of it.

    If the shipped bundle is better on time that the calibration was not fitted to, it is kept.
    """
    steps, bundle = _find_annotated_steps(recording), load_bundle(DETECTION_BUNDLE_NAME)
    split = round(len(steps) * (1 - _HELD_OUT_FRACTION))
    fitted_steps, held_out_steps = steps[:split], steps[split:]
    show_stage("Calibrating the sensors")
    settings, qualities = _build_settings(_fit_checked_sensors(recording, fitted_steps)), {}
    for default, samples in iterate_samples(recording, _convert_to_times(held_out_steps)):
        key = default.pole, default.sensor
        qualities[key] = measure_sensor_quality(settings.get_calibration(*key), samples)
    check_poles(qualities, "held-out")
    sensors = _fit_checked_sensors(recording, steps)

    show_stage("Tuning the filter and the baselines")
    with compile_in_background([compile_fusion, compile_pole]):
        # Each half plays with the calibration of the other, so that its errors are realistic.
        halves = fitted_steps[: split // 2], fitted_steps[split // 2 :]
        others = [_build_settings(_fit_sensors(recording, half)[0]) for half in halves[::-1]]
        parts = [*zip(others, halves, strict=True), (settings, held_out_steps)]
        fitted = _build_trial(recording, bundle, parts)
        unfitted = _remove_calibrations(settings)
        shipped = _build_trial(recording, bundle, [(unfitted, played) for _, played in parts])
        baseline_values = tune_baselines(fitted.tuning)
    has_calibration = any(not item.is_excluded for item, _ in sensors)
    candidates = [tune_fusion(fitted.tuning), build_untuned_values(bundle)] * has_calibration
    values = _select_values(fitted, shipped, candidates)
    is_shipped = values == SHIPPED_VALUES
    shipped_score = score_fusion(shipped.held_out, SHIPPED_VALUES)
    score = shipped_score if is_shipped else score_fusion(fitted.held_out, values)
    _check_accuracy(score.accuracy)
    baselines = {
        name: compute_accuracy(score_baseline(fitted.held_out, name, item))
        for name, item in baseline_values.items()
    }

    show_stage("Fitting the bundle")
    settings = _build_settings(sensors)
    calibrations = settings.calibrations
    if is_shipped:
        settings = replace(_remove_calibrations(settings), baselines=baseline_values)
        content = _copy_shipped_bundle(bundle, settings)
    else:
        # Errors persist, so one stretch of time can understate them. The largest factor applies.
        scales = [score_fusion([excerpt], values).covariance_scale for excerpt in fitted.tuning]
        scale = max(filter(math.isfinite, [*scales, score.covariance_scale]), default=1.0)
        values = {**values, "published_covariance_scale": scale}
        settings = replace(settings, baselines=baseline_values)
        content = _build_fitted_bundle(bundle, sensors, settings, values)
    return SiteFit(
        *content,
        is_shipped,
        calibrations,
        held_out_steps,
        qualities,
        score,
        shipped_score,
        baselines,
    )


def save_site_fit(fit: SiteFit, directory: Path) -> None:
    """Write fit as a bundle, replacing every file of a bundle that is already there."""
    for section, parameters in fit.parameters.items():
        write_parameters(directory, section, parameters)
    write_bundle(directory, *fit.model)
