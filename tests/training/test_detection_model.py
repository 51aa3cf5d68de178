"""The rates at which a bundle that is fitted to detections is granted."""

import dataclasses

import numpy as np

from polefuse.codec.bundle import load_bundle, write_bundle
from polefuse.codec.detection_tokens import build_detection_tokens
from polefuse.training.detection_model import FieldVariances, draw_detections, fit_detection_model
from polefuse.training.quality import measure_rate_noise
from tests.support.pole.detectors import Detector, DetectorCluster, list_pedestrians


def measure_granted_rates(bundle, monkeypatch):
    monkeypatch.setattr("tests.support.sector_cluster.get_bundle", lambda _: bundle)
    outcomes = DetectorCluster([[Detector(list_pedestrians)]]).run_frames(10)
    return {rate for outcome in outcomes for rate in outcome.tokens.rates.tolist()}


def test_rate_of_a_bundle_for_one_lane_is_precise_elsewhere(tmp_path, monkeypatch):
    anywhere = draw_detections(20_000)
    lane = np.repeat(anywhere[anywhere["class_index"] == 0][:1], len(anywhere))
    lane["position_m"] = np.linspace(10, 30, len(lane)) + 5j
    write_bundle(tmp_path, *fit_detection_model(lane, FieldVariances()))
    shipped = load_bundle("detections")
    bundle = dataclasses.replace(
        load_bundle(str(tmp_path)), sensor_parameters=shipped.sensor_parameters
    )
    [rate] = measure_granted_rates(bundle, monkeypatch)
    tokens = build_detection_tokens(anywhere, bundle.object_log_odds)
    variances_m2 = measure_rate_noise(bundle.tables, tokens).position_variance_m2
    assert variances_m2[bundle.rates == rate] < 0.25**2


def test_rate_that_understates_variances_is_not_taken_for_lossless(monkeypatch):
    bundle = load_bundle("detections")
    retained = np.append(1.1, bundle.rate_noise.retained_information[1:])
    noise = bundle.rate_noise._replace(retained_information=retained)
    rates = measure_granted_rates(dataclasses.replace(bundle, rate_noise=noise), monkeypatch)
    assert min(rates) > bundle.rates[0]
