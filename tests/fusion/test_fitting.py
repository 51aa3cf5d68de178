"""The fitting tool: its gradients, and its agreement with the networks that the service runs."""

import numba
import numpy as np
import pytest

from polefuse.fusion.networks import (
    FEATURE_COUNT,
    MEMORY_WIDTH,
    OUTPUT_COUNT,
    apply_slot_network,
    decode_networks,
    tile_networks,
)
from polefuse.simd.arrays import get_block_rows
from polefuse.simd.blocks import allocate_rows, load_rows, store_block, view_columns
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.scenes import BUNDLE
from tools.fit_fusion.episodes import record_episode
from tools.fit_fusion.examples import extract_examples
from tools.fit_fusion.gradients import SlotPass, differentiate_pair_loss, differentiate_slot_loss
from tools.fit_fusion.training import fit_pair_network, fit_slot_network, initialize_networks

NETWORKS = decode_networks(BUNDLE.fusion_parameters["networks"])


@pytest.fixture(scope="module")
def examples():
    scenario = parse_scenario({"seed": 1_000_000, "duration_s": 4, "site": {"intersections": 4}})
    return extract_examples(record_episode(scenario, BUNDLE), BUNDLE, 0)


def differentiate_loss(networks, examples, prefix):
    if prefix == "pair":
        return differentiate_pair_loss(networks, examples.pair_features, examples.pair_labels)
    features, baselines, labels = (
        column[np.arange(640).reshape(-1, 8).T] for column in examples[:3]
    )
    memory = np.zeros((labels.shape[1], MEMORY_WIDTH), np.float32)
    return differentiate_slot_loss(networks, memory, features.astype("f"), baselines, labels)


@pytest.mark.parametrize("name", NETWORKS._fields)
def test_gradient_matches_finite_differences(examples, name):
    gradient = differentiate_loss(NETWORKS, examples, name[:4])[1][name]
    step = np.sign(gradient) * np.random.default_rng(0).random(gradient.shape, np.float32) * 1e-4
    lower, upper = (
        differentiate_loss(NETWORKS._replace(**{name: layer}), examples, name[:4])[0].sum()
        for layer in (getattr(NETWORKS, name) - step, getattr(NETWORKS, name) + step)
    )
    assert upper - lower == pytest.approx(2 * (gradient * step).sum(), rel=0.02)


@numba.njit
def run_slot_network(networks, features, outputs, is_first):
    memory = allocate_rows(MEMORY_WIDTH)
    for row in range(len(features)):
        rows, output = get_block_rows(row, row + 1), allocate_rows(OUTPUT_COUNT)
        for column in range(MEMORY_WIDTH):
            memory[column] *= 1 - is_first[row]
        inputs = view_columns(load_rows(features, rows, FEATURE_COUNT))
        apply_slot_network(networks, inputs, memory, view_columns(output))
        store_block(outputs, rows, output)


def test_service_and_training_compute_the_same_outputs(examples):
    features = examples.features[:400].astype(np.float32)
    is_first = examples.labels["is_first"][:400]
    memory = np.zeros((1, MEMORY_WIDTH), np.float32)
    expected = SlotPass(NETWORKS, memory, features[:, None], is_first[:, None]).outputs
    actual = np.zeros_like(expected)
    run_slot_network(tile_networks(NETWORKS), features, actual, is_first)
    # The service rounds inputs to steps of 0.001 and weights to about half of that.
    assert np.sqrt(np.mean((actual - expected) ** 2)) < 3e-3
    np.testing.assert_allclose(actual, expected, atol=0.05)


@pytest.mark.parametrize(
    ("prefix", "fit"), [("slot", fit_slot_network), ("pair", fit_pair_network)]
)
def test_training_lowers_the_loss(examples, prefix, fit):
    networks = initialize_networks(0)
    fit(networks, examples, 30)
    before = differentiate_loss(initialize_networks(0), examples, prefix)[0]
    assert differentiate_loss(networks, examples, prefix)[0].sum() < before.sum() - 0.05
