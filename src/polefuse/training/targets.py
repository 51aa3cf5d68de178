"""Labels as regression targets for the readout's scores."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.head import UNUSED_GROUP
from polefuse.codec.readout import (
    BEARING_COS_SCORE,
    FIRST_CLASS_SCORE,
    FIRST_FLAG_SCORE,
    FLAG_COUNT,
    HEADING_COS_SCORE,
    LENGTH_SCORE,
    OBJECTNESS_SCORE,
    SCORE_COUNT,
    SPEED_SCORE,
    X_SCORE,
    Readout,
    compute_scores,
)
from polefuse.constants import CLASS_COUNT
from polefuse.training.labels import UNLABELLED, LabelledTokens

# Scores that share a validity mask.
POSITION_SCORES: Final = slice(X_SCORE, HEADING_COS_SCORE)
HEADING_SCORES: Final = slice(HEADING_COS_SCORE, SPEED_SCORE)
SPEED_SCORES: Final = slice(SPEED_SCORE, BEARING_COS_SCORE)
BEARING_SCORES: Final = slice(BEARING_COS_SCORE, OBJECTNESS_SCORE)
OBJECTNESS_SCORES: Final = slice(OBJECTNESS_SCORE, FIRST_CLASS_SCORE)
CLASS_SCORES: Final = slice(FIRST_CLASS_SCORE, LENGTH_SCORE)
SIZE_SCORES: Final = slice(LENGTH_SCORE, FIRST_FLAG_SCORE)
MODALITY_SCORES: Final = slice(FIRST_FLAG_SCORE, SCORE_COUNT - 1)
SIZE_FLAG_SCORES: Final = slice(SCORE_COUNT - 1, SCORE_COUNT)
FLAG_SCORES: Final = slice(FIRST_FLAG_SCORE, SCORE_COUNT)
GEOMETRY_BLOCKS: Final = (POSITION_SCORES, HEADING_SCORES, SPEED_SCORES, BEARING_SCORES)
SCORE_BLOCKS: Final = (
    *GEOMETRY_BLOCKS,
    OBJECTNESS_SCORES,
    CLASS_SCORES,
    SIZE_SCORES,
    MODALITY_SCORES,
    SIZE_FLAG_SCORES,
)

# Position error grows with range, so a label at this range has half the weight of one at the pole.
_HALF_WEIGHT_RANGE_M: Final = 30.0


class ScoreTargets(NamedTuple):
    """What each score should be, and how much each label counts."""

    groups: NDArray[np.int64]  # [token]
    values: NDArray[np.float32]  # [token, score]; 0 where masked
    weights: NDArray[np.float32]  # [token, score]; 0 where masked


def build_targets(labels: LabelledTokens) -> ScoreTargets:
    """Convert labels to scores. Every label of an unused token is masked."""
    is_used = labels.modalities.max(axis=1)
    has_size = np.isfinite(labels.size_m[:, 0]) & is_used & (labels.is_object != 0)
    flags = np.column_stack([labels.modalities, has_size])
    groups = flags @ (1 << np.arange(FLAG_COUNT))
    values = np.empty((len(groups), SCORE_COUNT), np.float32)
    values[:, POSITION_SCORES] = labels.position_xy_m
    for block, angles in (HEADING_SCORES, labels.heading_rad), (BEARING_SCORES, labels.bearing_rad):
        values[:, block] = np.column_stack([np.cos(angles), np.sin(angles)])
    values[:, SPEED_SCORE] = labels.radial_speed_m_s
    values[:, OBJECTNESS_SCORE] = np.where(labels.is_object == UNLABELLED, np.nan, labels.is_object)
    values[:, CLASS_SCORES] = labels.class_index[:, None] == np.arange(CLASS_COUNT)
    values[labels.class_index == UNLABELLED, CLASS_SCORES] = np.nan
    values[:, SIZE_SCORES] = np.log(labels.size_m)
    values[:, FLAG_SCORES] = flags
    is_located = np.isfinite(labels.position_xy_m[:, 0]) | np.isfinite(labels.bearing_rad)
    values[~is_located & ~has_size, SIZE_FLAG_SCORES] = np.nan
    # A false candidate has no true geometry, class or size.
    for block in (*GEOMETRY_BLOCKS, CLASS_SCORES, SIZE_SCORES, SIZE_FLAG_SCORES):
        values[labels.is_object == 0, block] = np.nan

    is_valid = np.isfinite(values) & is_used[:, None]
    values[~is_valid] = 0
    weights = is_valid.astype(np.float32)
    squared_ranges = np.square(values[:, POSITION_SCORES]).sum(axis=1, keepdims=True)
    weights[:, POSITION_SCORES] /= 1 + squared_ranges / _HALF_WEIGHT_RANGE_M**2
    return ScoreTargets(groups, values, weights)


def infer_size_flags(
    targets: ScoreTargets, readout: Readout, tokens: NDArray[np.float32]
) -> ScoreTargets:
    """Set the size flag of false candidates and unlabelled tokens, whose labels cannot show it."""
    column = SIZE_FLAG_SCORES.start
    is_unknown = (targets.weights[:, column] == 0) & (targets.groups != UNUSED_GROUP)
    has_size = is_unknown & (compute_scores(readout, tokens)[:, column] > 0.5)
    values = targets.values.copy()
    values[has_size, column] = 1
    return ScoreTargets(targets.groups | has_size << FLAG_COUNT - 1, values, targets.weights)
