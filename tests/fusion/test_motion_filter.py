"""The vector kernels of the motion filter against the NumPy reference."""

import numpy as np
import pytest

from polefuse.fusion.gaussians import COVARIANCE, add_measurement
from polefuse.fusion.motion import predict_modes, update_modes
from polefuse.fusion.parameters import FilterParameters, read_filter_parameters
from polefuse.fusion.slots import (
    GAUSSIAN_WIDTH,
    HEADING,
    MODE_COUNT,
    MODE_ROW_WIDTH,
    PROBABILITY_COLUMN,
    STATE_SIZE,
    SUM_DTYPE,
)
from polefuse.jit import kernel
from polefuse.simd.arrays import get_block_rows
from polefuse.simd.blocks import allocate_records, load_rows, store_block, view_columns
from polefuse.simd.vectors import convert_to_floats
from tests.support.fusion.reference_filter import Gaussian, filter_frame


@kernel
def run_kernels(row, parameters, share, has_heading, reference, matrix, innovations, variances):
    first = get_block_rows(0, 1)
    modes, sums = load_rows(row, first, MODE_ROW_WIDTH), allocate_records(SUM_DTYPE)
    is_known = (first == 0) & has_heading
    predict_modes(view_columns(modes), convert_to_floats(share), is_known, parameters[0])
    for index in range(len(matrix)):
        weights = load_rows(matrix, first + index, STATE_SIZE)
        add_measurement(sums, weights, 0, STATE_SIZE, innovations[index], 1 / variances[index])
    update_modes(view_columns(modes), sums, load_rows(reference, first, STATE_SIZE), parameters[0])
    store_block(row, first, modes)


def draw_modes(state, generator):
    factors = generator.normal(0, 0.06, (MODE_COUNT, STATE_SIZE, 2 * STATE_SIZE))
    return [Gaussian(generator.normal(state, 0.1), factor @ factor.T) for factor in factors]


@pytest.mark.parametrize("is_pedestrian", [False, True])
@pytest.mark.parametrize("has_heading", [False, True])
@pytest.mark.parametrize("measurement_count", [0, 3, 16])
@pytest.mark.parametrize("speed_m_s", [0.3, -3, 12])
def test_kernels_match_the_reference(is_pedestrian, has_heading, measurement_count, speed_m_s):
    generator = np.random.default_rng(measurement_count)
    state = np.array([20, -7, speed_m_s * np.cos(1), speed_m_s * np.sin(1), 0.5, -1, 1, 0.2])
    modes, probabilities = draw_modes(state, generator), generator.dirichlet(np.ones(MODE_COUNT))
    matrix = generator.normal(0, 0.5, (measurement_count, STATE_SIZE)).astype(np.float32)
    matrix[::3, :HEADING] = matrix[1::3, HEADING:] = matrix[2::3, HEADING:] = 0
    innovations, variances = generator.uniform([-0.5, 0.05], 0.5, (measurement_count, 2)).T.copy()
    row = np.zeros((1, MODE_ROW_WIDTH), np.float32)
    gaussians = row[0, :PROBABILITY_COLUMN].reshape(MODE_COUNT, GAUSSIAN_WIDTH)
    actual_probabilities = row[0, PROBABILITY_COLUMN:][:MODE_COUNT]
    gaussians[:, :STATE_SIZE], gaussians[:, COVARIANCE] = zip(*modes, strict=True)
    actual_probabilities[:] = probabilities

    settings = read_filter_parameters({}), float(is_pedestrian), has_heading
    run_kernels(row, *settings, np.float32([state]), matrix, innovations, variances)

    measurements = matrix, matrix @ state + innovations, variances
    expected, expected_probabilities = filter_frame(
        modes, probabilities, FilterParameters(), is_pedestrian, has_heading, measurements
    )
    means, covariances = zip(*expected, strict=True)
    # A mode without probability has no defined moments.
    rows = expected_probabilities > 1e-6
    np.testing.assert_allclose(actual_probabilities, expected_probabilities, atol=1e-3)
    np.testing.assert_allclose(gaussians[rows, :STATE_SIZE], np.array(means)[rows], atol=5e-3)
    np.testing.assert_allclose(
        gaussians[:, COVARIANCE][rows], np.array(covariances)[rows], rtol=0.02, atol=2e-3
    )
