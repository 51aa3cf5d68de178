"""Labels the scored pairs of an episode with the true hazards that they match."""

import numpy as np

from polefuse.evaluation.alarms import MIN_CONFLICT_FRAMES, label_events
from polefuse.evaluation.matching import match_predictions
from polefuse.fusion.pair_features import CONFLICT_FRAMES, FORECAST_FRAMES, IMMINENT_FRAMES
from polefuse.fusion.sector_fusion import SectorFusion
from tools.fit_fusion.episodes import Episode
from tools.fit_fusion.rare_motion import Columns

MATCH_DISTANCE_M = 2.0
# Without this limit, the few episodes with crowds and collisions would supply most hazards.
MAX_HAZARDS_PER_EPISODE = 1000


def tabulate_pairs(fusion: SectorFusion, episode: Episode) -> Columns:
    """Return the newest frame's pairs as predicted hazards, scored by their geometry."""
    pairs, rows = fusion.pairs, fusion.pairs["intersection_row"].astype(np.int64)
    columns = {"intersection": rows, "score": pairs["is_kept"] * pairs["baseline"]}
    for prefix, member in ("a", "vehicle"), ("b", "other"):
        xy_m = fusion.slots.states[pairs[f"{member}_index"], :2]
        x_m, y_m = (xy_m - episode.layout.intersection_xy_m[rows]).T
        columns |= {f"{prefix}_x_m": x_m, f"{prefix}_y_m": y_m}
        columns[f"{prefix}_id"] = pairs[f"{member}_id"].astype(np.int64)
    return columns


def _join_frames(tables: list[Columns]) -> Columns:
    frames = np.arange(len(tables)).repeat([len(table["intersection"]) for table in tables])
    columns = {name: np.concatenate([table[name] for table in tables]) for name in tables[0]}
    return columns | {"frame": frames}


def match_pairs(tables: list[Columns], truth_tables: list[Columns]) -> np.ndarray:
    """Return the truth row of each pair, or UNMATCHED. Both lists have one table per frame."""
    pairs, truth = _join_frames(tables), _join_frames(truth_tables)
    return match_predictions(pairs, truth, (MATCH_DISTANCE_M,))[0].truth_rows


def label_pairs(tables: list[Columns], episode: Episode) -> np.ndarray:
    """Return [pair, PAIR_OUTPUT_COUNT] for the tabulate_pairs of all frames.

    A later hazard counts only if the same two slots match it, as an alarm on them would have to.
    """
    pairs, events = _join_frames(tables), label_events(_join_frames(episode.truth_hazards))
    # UNMATCHED indexes the appended element.
    durations = np.append(np.bincount(events)[events], 0)
    durations = durations[match_pairs(tables, episode.truth_hazards)]
    identities = np.vstack([pairs["intersection"], np.sort([pairs["a_id"], pairs["b_id"]], axis=0)])
    keys = (np.unique(identities, axis=1, return_inverse=True)[1] << 32) + pairs["frame"]
    outputs = (
        *((offsets, 1) for offsets in (range(1), FORECAST_FRAMES, IMMINENT_FRAMES)),
        (CONFLICT_FRAMES, MIN_CONFLICT_FRAMES),
    )
    return np.column_stack(
        [
            np.isin(keys, np.subtract.outer(keys[durations >= min_duration], offsets))
            for offsets, min_duration in outputs
        ]
    )


def sample_pairs(
    labels: np.ndarray, is_kept: np.ndarray, generator: np.random.Generator
) -> np.ndarray:
    """Return a uniform sample of the kept rows with about MAX_HAZARDS_PER_EPISODE at most."""
    probability = MAX_HAZARDS_PER_EPISODE / (1 + labels[:, 0].sum())
    return np.flatnonzero(generator.random(len(labels)) < probability * is_kept)
