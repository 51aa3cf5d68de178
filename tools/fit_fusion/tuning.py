"""Tunes the filter parameters with an evolution strategy."""

from concurrent.futures import Executor
from functools import partial

import numpy as np
from scipy.special import expit, logit

from polefuse.evaluation.matching import UNMATCHED
from polefuse.fusion.networks import decode_networks, encode_networks
from polefuse.fusion.parameters import PARAMETER_DTYPE, read_filter_parameters
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.fusion.slots import OUTPUT_DTYPE
from polefuse.simulation.scenario import WARM_UP_FRAMES
from tools.fit_fusion.episodes import Episode
from tools.fit_fusion.examples import LABELLED_RADIUS_M, label_slots
from tools.fit_fusion.pair_examples import match_pairs, tabulate_pairs
from tools.fit_fusion.workspace import Workspace

POPULATION_SIZE = 32
SEARCH_SIGMA = 0.3  # in log or logit units
STEP_SIZE = 3.0
FRAME_STRIDE = 4
FRAME_COUNT = 240
# Cost per metre, m/s and radian of filter error, relative to one missed or false object.
ERROR_COSTS = np.array([0.25, 0.35, 0.3, 0.45, 0.05])
MAX_ERROR = 2.5
HAZARD_ERROR_WEIGHT = 15
HAZARD_COST_WEIGHT = 0.5

# The cost ignores publication and CPU time. The last would only rescale the network's inputs.
UNTUNED_PREFIXES = ("published_", "clutter_", "resting_", "steady_", "evidence_correlation_s")
# These depend on the bundle.
UNTUNED_PREFIXES += ("object_log_odds", "objectness_offset")
FRACTION_SUFFIXES = ("_probability", "_retention", "bias_share", "bias_gain")


def _mark_fractions(dtype: np.dtype) -> list[bool]:
    """Return whether each float32 of a parameter record lies in [0, 1)."""
    marks = []
    for name in dtype.names:
        is_fraction = [name.endswith(FRACTION_SUFFIXES)] * (dtype[name].itemsize // 4)
        marks += _mark_fractions(dtype[name]) if dtype[name].names else is_fraction
    return marks


IS_FRACTION = np.array(_mark_fractions(PARAMETER_DTYPE))


def _convert_record(value: np.ndarray) -> dict | list | float:
    if value.dtype.names:
        return {name: _convert_record(value[name]) for name in value.dtype.names}
    return list(map(_convert_record, value)) if value.ndim else float(f"{value:.3g}")


def decode_point(point: np.ndarray) -> dict:
    """Return the parameters at point, which holds their logarithms or logits."""
    values = np.where(IS_FRACTION, np.minimum(expit(point), 0.999), np.minimum(np.exp(point), 1e6))
    parameters = _convert_record(values.astype(np.float32).view(PARAMETER_DTYPE)[0])
    return {
        name: value for name, value in parameters.items() if not name.startswith(UNTUNED_PREFIXES)
    }


def _keep_classifier(encoded_networks: dict | None) -> dict:
    """Return networks that decide existence and class, and leave the rest to the filter."""
    networks = decode_networks(encoded_networks)
    outputs = networks.slot_output.view(OUTPUT_DTYPE)
    outputs["corrections"] = outputs["log_sigma_ratios"] = networks.pair_output[:] = 0
    return encode_networks(networks)


def _compute_object_cost(fusion: SectorFusion, episode: Episode, frame: int) -> tuple[float, int]:
    """Return false objects minus found ones plus weighted filter errors, and the true count."""
    indices, slots, labels, truth_ids = label_slots(fusion, episode, frame)
    errors = np.minimum(abs(labels["errors"]), MAX_ERROR) @ ERROR_COSTS
    hazards = episode.truth_hazards[frame - 3 : frame + 4]
    hazard_ids = np.concatenate([table[name] for table in hazards for name in ("a_id", "b_id")])
    cost = HAZARD_ERROR_WEIGHT * (errors - 1) @ np.isin(truth_ids[indices], hazard_ids)
    slot_costs = np.where(labels["exists"], errors / (1 + errors) - 1, 1)
    cost += slot_costs @ (labels["weight"] * slots["estimate"]["existence"])
    truth = episode.truth_objects[frame]
    return cost, (np.hypot(truth["x_m"], truth["y_m"]) < LABELLED_RADIUS_M).sum()


def _compute_hazard_cost(fusion: SectorFusion, episode: Episode, frame: int) -> tuple[float, int]:
    """Return the Brier score of the hazards, and their true count."""
    scores, truth = fusion.pairs["score"], episode.truth_hazards[frame]
    is_matched = match_pairs([tabulate_pairs(fusion, episode)], [truth]) != UNMATCHED
    return len(truth["a_id"]) + scores @ (scores - 2 * is_matched), len(truth["a_id"])


def compute_cost(workspace: Workspace, episode_index: int, point: np.ndarray) -> float:
    """Return the cost per true object plus the weighted cost per true hazard."""
    episode = workspace.load_episode(episode_index)
    networks = _keep_classifier(workspace.read_parameters().get("networks"))
    bundle = workspace.load_bundle(filter=decode_point(point), networks=networks)
    fusion, totals = SectorFusion(episode.layout, bundle, is_recorded=True), np.zeros((2, 2))
    for frame, batch in enumerate(episode.batches[:FRAME_COUNT]):
        fusion.fuse_frame(*batch)
        if frame >= WARM_UP_FRAMES and frame % FRAME_STRIDE == 0:
            totals[0] += _compute_object_cost(fusion, episode, frame)
        if frame >= WARM_UP_FRAMES:
            totals[1] += _compute_hazard_cost(fusion, episode, frame)
    return totals[:, 0] / (totals[:, 1] + 50) @ (1, HAZARD_COST_WEIGHT)


def tune_filter(
    workspace: Workspace, executor: Executor, episode_count: int, generation_count: int
) -> None:
    """Improve workspace's filter parameters. Each pair of opposite steps meets on one episode."""
    values = read_filter_parameters(workspace.read_parameters().get("filter", {})).view(np.float32)
    values, generator = values.astype(np.float64), np.random.default_rng(generation_count)
    point = np.where(IS_FRACTION, logit(values), np.log(values + 1e-12))
    for generation in range(generation_count):
        steps = generator.normal(0, SEARCH_SIGMA, (POPULATION_SIZE // 2, len(point)))
        indices = np.tile(generator.integers(episode_count, size=len(steps)), 2)
        points = point + np.vstack([steps, -steps])
        costs = np.fromiter(executor.map(partial(compute_cost, workspace), indices, points), float)
        gains = costs[len(steps) :] - costs[: len(steps)]
        utilities = np.tanh(gains / (2 * np.median(abs(gains)) + 1e-9)) / len(steps)
        point += STEP_SIZE * (1.1 - generation / generation_count) * utilities @ steps
        workspace.update_parameters(filter=decode_point(point))
