"""What the limits of two online estimates cost, against references that know the truth."""

import dataclasses

import numpy as np

from tests.support.fusion.calibration import (
    estimate_visibilities,
    fuse_batches,
    shift_to_surfaces,
    simulate_world,
)
from tests.support.fusion.scenes import BUNDLE


def list_positions(objects, row):
    rows = slice(*objects.offsets[row : row + 2])
    return objects.position_xy_m[rows][objects.scores[rows] >= 0.5] @ [1, 1j]


def test_estimated_surface_bias_gives_the_positions_of_a_filter_that_knows_it():
    layout, batches, frames = simulate_world()
    batches = shift_to_surfaces(batches, frames, 0.4)
    parameters = {**BUNDLE.fusion_parameters, "calibration": {"default": {"surface_share": 0.4}}}
    bundles = BUNDLE, dataclasses.replace(BUNDLE, fusion_parameters=parameters)
    results, errors_m = [fuse_batches(layout, batches, item)[1][-50:] for item in bundles], []
    for pair in zip(*results, strict=True):
        for row in range(layout.intersection_count):
            estimated_m, expected_m = (list_positions(item.objects, row) for item in pair)
            errors_m.extend(np.abs(expected_m[:, None] - estimated_m).min(axis=1))
    assert np.median(errors_m) < 0.06 and np.quantile(errors_m, 0.95) < 0.2


def test_bearings_behind_a_camera_are_invisible_once_traffic_has_crossed_them():
    """Without traffic, a bearing gives the same tokens whether or not a camera faces it."""
    layout, _, frames = simulate_world(sensors={"camera_field_deg": 100})
    visibilities, angles_deg = estimate_visibilities()
    counts, centres_m = np.zeros(visibilities.shape), layout.intersection_xy_m @ [1, 1j]
    for truth in (frame.truth_objects for frame in frames):
        positions_m = truth["x_m"] + 1j * truth["y_m"] + centres_m[truth["intersection"]]
        offsets_m = positions_m - (layout.pole_xy_m @ [1, 1j])[:, None]
        is_near = np.abs(offsets_m) < 25
        bins = np.angle(offsets_m[is_near]) / (2 * np.pi) % 1 * visibilities.shape[1]
        np.add.at(counts, (np.nonzero(is_near)[0], bins.astype(int)), 1)
    assert np.mean(visibilities[(angles_deg > 70) & (counts > 30)] < 0.3) > 0.85
