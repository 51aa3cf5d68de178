"""Measures what single tokens add to the accuracy, by fusing with and without them.

Two branches continue from the same state of fusion. Each adds or removes one token for half of the
objects, in its first frame. The difference between the branches in an object's share of the
accuracy is the effect of its token.
"""

from unittest import mock

import numpy as np

from benchmarks.accuracy.recordings import concatenate_frames
from polefuse.codec.decoding import decode_measurements
from polefuse.codec.encoding import encode_tokens
from polefuse.codec.measurements import Measurements
from polefuse.constants import TOKENS_PER_POLE
from polefuse.evaluation.matching import UNMATCHED, mark_scored_rows, match_predictions
from polefuse.fusion.interface import Coverage, FusedFrame
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.pole.ranking import TOKEN_FEATURES
from tools.fit_planner.episodes import Episode

BRANCH_PERIOD_FRAMES, HORIZON_FRAMES = 4, 10
# Per frame. In the closed loop, later plans make up for a missing token.
DISCOUNT = 0.93
# A match relative to a car's, by class, at the benchmark's mix of traffic.
CLASS_WEIGHTS = np.array([1.0, 8.0, 13.0, 6.0, 1.3])
# A member of an uncertain hazard is rewarded for a small error in its position after HAZARD_LEAD_S.
HAZARD_LEAD_S, HAZARD_ERROR_M, TRUE_HAZARD_VARIANCE, MAX_VARIANCE = 1.0, 0.7, 0.1, 0.5
FALSE_POSITIVE_COST, MATCH_THRESHOLD_M = 0.2, 3.0
STATE_COLUMNS = "x_m", "y_m", "velocity_x_m_s", "velocity_y_m_s"
NO_ID = 2**32


def weigh_hazards(episode: Episode) -> np.ndarray:
    """Return, for each true object and frame, how much its state matters to an uncertain hazard."""
    truth, true_hazards = episode.recording.truth_objects, episode.recording.truth_hazards
    objects, hazards = map(concatenate_frames, (episode.objects, episode.hazards))
    truth_rows, weights = match_any_class(objects, truth), 0.0
    variances = hazards["score"] * (1 - hazards["score"])
    for name in ("a_id", "b_id"):
        keys, own_keys = hazards["frame"] << 32 ^ hazards[name], objects["frame"] << 32
        own_variances = sum_by_key(keys, variances, own_keys ^ objects["id"])
        weights += sum_by_key(truth_rows, own_variances, np.arange(len(truth["id"])))
        keys, own_keys = true_hazards["frame"] << 32 ^ true_hazards[name], truth["frame"] << 32
        weights += sum_by_key(
            keys, np.full(len(keys), TRUE_HAZARD_VARIANCE), own_keys ^ truth["id"]
        )
    return np.minimum(weights, MAX_VARIANCE)


def match_any_class(objects: dict, truth: dict) -> np.ndarray:
    """Return each object's row in truth, or UNMATCHED."""
    tables = (table | {"class": 0 * table["class"]} for table in (objects, truth))
    return match_predictions(*tables, (MATCH_THRESHOLD_M,))[0].truth_rows


def list_objects(episode: Episode, fusion: SectorFusion, fused: FusedFrame) -> dict:
    """Return the published objects of fused, with their class probabilities."""
    episode.record_predictions(fused, np.ones(episode.layout.intersection_count, np.bool_))
    objects, slots = episode.objects.pop(), np.flatnonzero(fusion.slots.is_active)
    slots = slots[fusion.slots.object_ids[slots].argsort()]
    slots = slots[fusion.slots.object_ids[slots].searchsorted(objects["id"])]
    objects["frame"] = np.full(len(slots), fusion.newest_frame)
    return objects | {"classes": fusion.slots.class_probabilities[slots]}


def sum_rewards(truth: dict, objects: dict, keys: np.ndarray, object_ids: np.ndarray) -> np.ndarray:
    """Return [token, 2]: the discounted object and hazard rewards of each token's object.

    They are smooth approximations of its share of the accuracy, which itself is too noisy.
    """
    frame = truth["frame"][0]
    rows, discounts = match_any_class(objects, truth), DISCOUNT ** (objects["frame"] - frame)
    matched, true_ids = select_rows(truth, rows), np.append(truth["id"], UNMATCHED)[rows]
    x_m, y_m, x_m_s, y_m_s = (objects[name] - matched[name] for name in STATE_COLUMNS)
    distances_m, certainty = (
        np.hypot(x_m, y_m),
        objects["classes"][range(len(rows)), matched["class"]],
    )
    gains = np.mean([1 / (1 + (distances_m / limit_m) ** 5) for limit_m in (1, 2)], axis=0)
    gains *= certainty**2 * (3 - 2 * certainty) * objects["score"] ** 0.15
    gains *= CLASS_WEIGHTS[matched["class"]] * mark_scored_rows(matched, {})
    losses = FALSE_POSITIVE_COST * objects["score"] ** 2 * (rows == UNMATCHED)
    losses *= CLASS_WEIGHTS[objects["class"]] * mark_scored_rows(objects, {})
    errors_m = np.hypot(x_m + HAZARD_LEAD_S * x_m_s, y_m + HAZARD_LEAD_S * y_m_s)
    hazard_gains = matched["hazard_weight"] / np.hypot(1, errors_m / HAZARD_ERROR_M)
    totals = sum_by_key(true_ids, discounts * gains, keys)
    totals -= sum_by_key(objects["id"], discounts * losses, object_ids)
    return np.column_stack([totals, sum_by_key(true_ids, discounts * hazard_gains, keys)])


def sum_by_key(keys: np.ndarray, values: np.ndarray, queries: np.ndarray) -> np.ndarray:
    """Return the sum of the values whose key equals each of queries."""
    _, rows = np.unique(np.concatenate([keys, queries]), return_inverse=True)
    return np.bincount(rows[: len(keys)], values, len(rows))[rows[len(keys) :]]


def toggle_tokens(episode: Episode, batch: tuple, tokens: dict[str, np.ndarray]) -> tuple:
    """Return batch without those of tokens that it has, and with the others."""
    frame, poles, indices, measurements, coverage = batch
    coverage, is_new = Coverage(*map(np.copy, coverage)), ~tokens["is_sent"]
    features = tokens["token_features"].astype(np.float32).view(TOKEN_FEATURES)[:, 0]
    cells = tokens["pole"], tokens["index"]
    coverage.is_token_alive[cells] = ~is_new & (
        features["has_gain"] + features["is_improbable"] > 0
    )
    coverage.absent_tokens[cells] = 0
    is_kept = ~np.isin(poles * TOKENS_PER_POLE + indices, cells[0] * TOKENS_PER_POLE + cells[1])
    new_poles, new_indices, rates = (tokens[name][is_new] for name in ("pole", "index", "rate"))
    bits = np.empty((len(rates), episode.bundle.token_width), np.uint16)
    for row, (pole, index) in enumerate(zip(new_poles, new_indices, strict=True)):
        bits[row] = episode.images[frame][pole].view.token_bits[index]
    payload = encode_tokens(episode.bundle, bits.view(np.float16), rates)
    added = decode_measurements(episode.bundle, payload, rates.cumsum() - rates, rates)
    pairs = zip((poles, indices, *measurements), (new_poles, new_indices, *added), strict=True)
    poles, indices, *columns = (np.concatenate([old[is_kept], new]) for old, new in pairs)
    return frame, poles, indices, Measurements(*columns), coverage


def select_rows(table: dict[str, np.ndarray], rows) -> dict[str, np.ndarray]:
    return {name: column[rows] for name, column in table.items()}


def concatenate_tables(tables: list[dict[str, np.ndarray]]) -> dict[str, np.ndarray]:
    """Join tables. A column that a table lacks is zero."""
    samples = {name: column for table in tables for name, column in table.items()}
    return {
        name: np.concatenate(
            [
                table.get(name, np.zeros((len(table["frame"]), *sample.shape[1:]), sample.dtype))
                for table in tables
            ]
        )
        for name, sample in samples.items()
    }


def copy_arrays(source, target) -> None:
    """Copy every array in the nested tuples source to the same position in target."""
    for old, new in zip(source, target, strict=True):
        if isinstance(old, tuple):
            copy_arrays(old, new)
        elif isinstance(old, np.ndarray) and old.shape == new.shape:
            new.view(np.uint8)[...] = old.view(np.uint8)


def measure_effects(episode: Episode, generator: np.random.Generator) -> dict[str, np.ndarray]:
    """Return a sample of episode.tokens with their object and hazard `effects`."""
    trunk, fusion = (SectorFusion(episode.layout, episode.bundle) for _ in range(2))
    # Calibration would spread a token's effect over all objects.
    fusion.calibration = mock.Mock(observe_frame=lambda *_: None, take_jumped_rows=list)
    truth, samples = episode.recording.truth_objects | {"hazard_weight": weigh_hazards(episode)}, []
    for table in episode.tokens[:-HORIZON_FRAMES:BRANCH_PERIOD_FRAMES]:
        frame = table["frame"][0]
        for batch in episode.batches[trunk.newest_frame + 1 : frame]:
            trunk.fuse_frame(*batch)
        rows = generator.permutation(len(table["key"]))
        tokens = select_rows(table, rows[np.unique(table["key"][rows], return_index=True)[1]])
        sides = generator.integers(2, size=len(tokens["key"]))  # the branch that has the token
        object_ids, branches = np.zeros_like(sides), []
        for is_included in (sides == 0, sides == 1):
            copy_arrays(vars(trunk).values(), vars(fusion).values())
            fusion.newest_frame = trunk.newest_frame
            toggled = select_rows(tokens, is_included != tokens["is_sent"])
            batch = toggle_tokens(episode, episode.batches[frame], toggled)
            fused = fusion.fuse_frame(*batch)
            ids = np.full((episode.layout.pole_count, TOKENS_PER_POLE), NO_ID)
            ids[batch[1:3]] = np.append(fusion.slots.object_ids, NO_ID)[fused.token_slots]
            object_ids += is_included * ids[tokens["pole"], tokens["index"]]
            tables = [list_objects(episode, fusion, fused)]
            for batch in episode.batches[frame + 1 : frame + HORIZON_FRAMES]:
                tables.append(list_objects(episode, fusion, fusion.fuse_frame(*batch)))
            branches.append((is_included, concatenate_tables(tables)))
        # The branches give the same new IDs to different slots.
        is_old, effects = np.isin(object_ids, trunk.slots.object_ids), 0.0
        span = slice(*truth["frame"].searchsorted([frame, frame + HORIZON_FRAMES]))
        for is_included, objects in branches:
            own_ids = np.where(is_included | is_old, object_ids, NO_ID)
            rewards = sum_rewards(select_rows(truth, span), objects, tokens["key"], own_ids)
            effects += np.where(is_included[:, None], rewards, -rewards)
        samples.append(tokens | {"effects": effects.astype(np.float32)})
    return concatenate_tables(samples)
