"""Which token a pole sends when two of its sensors report one road user."""

import pytest

from polefuse.codec.bundle import load_bundle
from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.pole import DetectionEncoder
from polefuse.pole.images import take_view
from polefuse.pole.tracks import NO_ROW
from polefuse.pole.views import ViewMonitor


def list_sent_tokens(images):
    """images has each sensor's age in milliseconds and its boxes: class, position and score."""
    bundle = load_bundle("detections")
    encoder, monitor = DetectionEncoder(bundle, 0), ViewMonitor(bundle)
    for sensor, (age_ms, boxes) in images.items():
        items = [
            {"class": name, "x_m": position_m.real, "y_m": position_m.imag, "score": score}
            | ({"radial_speed_m_s": 0.0} if sensor == "radar" else {})
            for name, position_m, score in boxes
        ]
        encoder.submit_image(items, SECOND_NS - age_ms * MILLISECOND_NS, sensor)
    monitor.add_output(encoder.encode_frame(10), SECOND_NS)
    _, view = take_view(monitor.newest, SECOND_NS)
    return view.tokens[view.tokens["source_row"] != NO_ROW]


@pytest.mark.parametrize(("newer_score", "expected"), [(0.55, 0.95), (0.7, 0.95), (0.85, 0.85)])
def test_newer_token_displaces_a_more_salient_one_only_if_it_suffices(newer_score, expected):
    images = {
        "visible": (10, [("pedestrian", 20 + 0j, newer_score)]),
        "thermal": (70, [("pedestrian", 20 + 0j, 0.95)]),
    }
    assert list_sent_tokens(images)["salience"].tolist() == pytest.approx([expected], abs=0.01)


@pytest.mark.parametrize("position_m", [-20 + 0j, 10 + 1.5j])
def test_second_tokens_of_cars_do_not_displace_the_only_one_of_a_pedestrian(position_m):
    cars = [("car", complex(10 + index % 6 * 6, index // 6 * 5), 0.9) for index in range(36)]
    images = {"camera": (10, [*cars, ("pedestrian", position_m, 0.8)]), "radar": (10, cars)}
    sent_m = list_sent_tokens(images)["position_m"]
    for _, expected_m, _ in images["camera"][1]:
        assert abs(sent_m - expected_m).min() < 0.3
