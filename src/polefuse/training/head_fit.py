"""Calibration of the readout's scores for each group of modalities."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.head import (
    BEARING_FIELD,
    CLASS_NOISE_COUNT,
    FIELD_COUNT,
    GROUP_COUNT,
    HEADING_FIELD,
    LENGTH_FIELD,
    OBJECTNESS_FIELD,
    RANGE_FIELD,
    RANGE_KNOT_COUNT,
    RANGE_KNOT_SPACING_M,
    SPEED_FIELD,
    UNUSED_GROUP,
    WIDTH_FIELD,
    TokenHead,
)
from polefuse.codec.readout import (
    GEOMETRY_SCORE_COUNT,
    MODALITY_COUNT,
    OBJECTNESS_SCORE,
    SCORE_COUNT,
    Readout,
    compute_scores,
)
from polefuse.constants import CLASS_COUNT
from polefuse.training.regression import FloatArray, fit_least_squares, fit_logistic, fit_softmax
from polefuse.training.targets import (
    BEARING_SCORES,
    CLASS_SCORES,
    GEOMETRY_BLOCKS,
    HEADING_SCORES,
    OBJECTNESS_SCORES,
    POSITION_SCORES,
    SIZE_SCORES,
    SPEED_SCORES,
    ScoreTargets,
)

# A group measures a field if at least this many of its tokens have that label.
MIN_LABEL_COUNT: Final = 50
# The prior that the shipped fusion parameters assume. Objectness is relative to it instead of the
# labels' own prior, so fusion gives more weight to an encoder that has fewer false candidates.
PRIOR_OBJECT_LOG_ODDS: Final = 1.67

_FLAT_PRIOR_VARIANCE: Final = 25.0
_CLASS_PENALTY: Final = 1e-5
_OBJECTNESS_PENALTY: Final = 0.02
_RANGE_SMOOTHNESS_PENALTY: Final = 2.0


def _calibrate_geometry(scores: FloatArray, targets: ScoreTargets, calibration: FloatArray) -> None:
    """Make the geometric scores unbiased given the truth, by inverting their regression on it.

    Least squares shrinks a score towards the labels' mean, for example a heading towards the lane
    direction at the fitted sites. Fusion would accumulate that bias instead of averaging it out.
    """
    is_valid = targets.weights[:, :GEOMETRY_SCORE_COUNT] > 0
    measured = np.flatnonzero(is_valid.sum(axis=0) >= MIN_LABEL_COUNT)
    column_sets = [measured]
    if is_valid[:, measured].all(axis=1).sum() < MIN_LABEL_COUNT:
        column_sets = [np.intersect1d(measured, np.r_[block]) for block in GEOMETRY_BLOCKS]
    for columns in filter(len, column_sets):
        row_weights = targets.weights[:, columns].min(axis=1)
        truth = targets.values[:, columns]
        # Regressing the error makes the identity the default for a label that never varies.
        errors = scores[:, columns] - truth
        deviations = truth[row_weights > 0].std(axis=0) + 1e-3
        slopes, bias = fit_least_squares(truth / deviations, errors, row_weights)
        inverse = np.linalg.pinv(np.eye(len(columns)) + slopes / deviations[:, None])
        calibration[np.ix_(columns, columns)] = inverse
        calibration[SCORE_COUNT, columns] = -bias @ inverse


def _calibrate_sizes(scores: FloatArray, targets: ScoreTargets, calibration: FloatArray) -> None:
    """Make the size scores unbiased given the true size and class.

    Least squares shrinks a size towards that of the apparent class. This step regresses the scores
    on the truth, and takes the best linear estimate under a nearly flat prior instead.
    """
    columns = np.r_[CLASS_SCORES, SIZE_SCORES]
    if np.count_nonzero(targets.weights[:, columns].min(axis=1)) < MIN_LABEL_COUNT:
        columns = np.r_[SIZE_SCORES]
    rows = np.flatnonzero(targets.weights[:, columns].min(axis=1))
    if len(rows) < MIN_LABEL_COUNT:
        return
    truth, selected = targets.values[np.ix_(rows, columns)], scores[np.ix_(rows, columns)]
    slopes, _ = fit_least_squares(truth, selected - truth, penalty=1 / len(rows))
    slopes += np.eye(len(columns))
    noise = np.cov(selected - truth @ slopes, rowvar=False)
    inverse = np.linalg.pinv(slopes.T @ slopes + noise / _FLAT_PRIOR_VARIANCE) @ slopes[-2:].T
    calibration[columns, SIZE_SCORES] = inverse
    calibration[SCORE_COUNT, SIZE_SCORES] = (truth[:, -2:] - selected @ inverse).mean(axis=0)


def _extract_evidence(
    scores: FloatArray, one_hot: FloatArray, nuisance_map: FloatArray, columns: slice
) -> FloatArray:
    """Return the map [score + 1, column] to standardized scores without the nuisance terms.

    Where the classes were and how they moved in the labels is a prior of the fitted sites. It
    repeats in every frame, so it must not enter a likelihood that fusion accumulates.
    """
    covariates = np.column_stack([scores @ nuisance_map, one_hot])
    slopes = fit_least_squares(covariates, scores[:, columns], penalty=0)[0][
        : nuisance_map.shape[1]
    ]
    evidence_map = np.eye(SCORE_COUNT + 1)[:, columns] - nuisance_map @ slopes
    evidence = scores @ evidence_map
    evidence_map[SCORE_COUNT] -= evidence.mean(axis=0)
    standardized_map: FloatArray = evidence_map / (evidence.std(axis=0) + 1e-3)
    return standardized_map


def _calibrate_classes(
    scores: FloatArray, targets: ScoreTargets, head: TokenHead, group: int
) -> None:
    """Fit class logits with balanced classes, which makes them log-likelihoods."""
    rows = targets.weights[:, CLASS_SCORES.start] > 0
    scores, one_hot = scores[rows], targets.values[rows, CLASS_SCORES]
    counts = one_hot.sum(axis=0, dtype=np.float64)
    head.class_prior[group] = (counts + 1) / (counts + 1).sum()
    if len(scores) < MIN_LABEL_COUNT:
        return
    geometry_map = head.calibration[group, :, :GEOMETRY_SCORE_COUNT]
    last_block = SIZE_SCORES if head.is_measured[group, LENGTH_FIELD] else CLASS_SCORES
    columns = slice(CLASS_SCORES.start, last_block.stop)
    evidence_map = _extract_evidence(scores, one_hot, geometry_map, columns)
    feature_map = np.column_stack([evidence_map, np.eye(SCORE_COUNT + 1)[SCORE_COUNT]])
    row_weights = one_hot @ (1 / np.maximum(counts, MIN_LABEL_COUNT))
    weights = fit_softmax(scores @ feature_map, one_hot, row_weights, _CLASS_PENALTY)
    head.calibration[group, :, CLASS_SCORES] = feature_map @ weights


def _calibrate_objectness(
    scores: FloatArray, targets: ScoreTargets, head: TokenHead, group: int
) -> None:
    """Fit the posterior log-odds of a real object, and subtract the prior log-odds."""
    rows = targets.weights[:, OBJECTNESS_SCORE] > 0
    scores, is_object = scores[rows], targets.values[rows, OBJECTNESS_SCORE]
    if len(scores) < MIN_LABEL_COUNT:
        return
    calibration = head.calibration[group]
    object_count, false_count = is_object.sum(), (1 - is_object).sum()
    if min(object_count, false_count) < MIN_LABEL_COUNT:
        log_odds = np.log((object_count + 1) / (false_count + 1))
        head.objectness_by_range[group] = log_odds - PRIOR_OBJECT_LOG_ODDS
        return
    # At this point calibration holds the geometry and the class logits.
    evidence_map = _extract_evidence(scores, is_object, calibration, OBJECTNESS_SCORES)
    ranges_m = np.linalg.norm(scores @ calibration[:, POSITION_SCORES], axis=1, keepdims=True)
    coordinates = np.minimum(ranges_m / RANGE_KNOT_SPACING_M, RANGE_KNOT_COUNT - 1)
    knot_weights = np.maximum(1 - np.abs(coordinates - np.arange(RANGE_KNOT_COUNT)), 0)
    features = np.column_stack([knot_weights, scores @ evidence_map])

    identity = np.eye(features.shape[1])
    differences = np.diff(identity[:RANGE_KNOT_COUNT], axis=0)
    penalty = (
        _OBJECTNESS_PENALTY * identity + _RANGE_SMOOTHNESS_PENALTY * differences.T @ differences
    )
    weights = fit_logistic(features, is_object > 0, penalty)
    head.objectness_by_range[group] = weights[:RANGE_KNOT_COUNT] - PRIOR_OBJECT_LOG_ODDS
    calibration[:, OBJECTNESS_SCORE] = evidence_map @ weights[RANGE_KNOT_COUNT:]


def _find_measured_fields(targets: ScoreTargets) -> NDArray[np.bool_]:
    is_labelled = np.count_nonzero(targets.weights, axis=0) >= MIN_LABEL_COUNT
    is_measured = np.zeros(FIELD_COUNT, np.bool_)
    is_measured[RANGE_FIELD] = is_labelled[POSITION_SCORES.start]
    is_measured[BEARING_FIELD] = is_measured[RANGE_FIELD] or is_labelled[BEARING_SCORES.start]
    is_measured[HEADING_FIELD] = is_labelled[HEADING_SCORES.start]
    is_measured[SPEED_FIELD] = is_labelled[SPEED_SCORES.start]
    is_measured[[LENGTH_FIELD, WIDTH_FIELD]] = is_labelled[SIZE_SCORES.start]
    is_measured[OBJECTNESS_FIELD:] = True
    return is_measured


def allocate_head(readout: Readout) -> TokenHead:
    """Return a head in which no group is in use."""
    return TokenHead(
        readout=readout,
        is_measured=np.zeros((GROUP_COUNT, FIELD_COUNT), np.bool_),
        calibration=np.zeros((GROUP_COUNT, SCORE_COUNT + 1, SCORE_COUNT), np.float32),
        objectness_by_range=np.zeros((GROUP_COUNT, RANGE_KNOT_COUNT), np.float32),
        class_prior=np.full((GROUP_COUNT, CLASS_COUNT), 1 / CLASS_COUNT, np.float32),
        range_noise=np.zeros((GROUP_COUNT, 2, 3), np.float32),
        class_noise=np.zeros((GROUP_COUNT, CLASS_COUNT, CLASS_NOISE_COUNT), np.float32),
        modality_masks=np.arange(GROUP_COUNT) % (1 << MODALITY_COUNT),
    )


def calibrate_head(
    readout: Readout, tokens: NDArray[np.float32], targets: ScoreTargets
) -> TokenHead:
    """Return a head whose fields are calibrated and whose noise tables are still zero."""
    head = allocate_head(readout)
    # The appended constant makes every calibration step a matrix product.
    scores = np.column_stack([compute_scores(readout, tokens), np.ones(len(tokens))])
    # Length and width hardly vary apart, so telling their effects apart takes all groups' labels.
    size_calibration = np.zeros_like(head.calibration[0])
    _calibrate_sizes(scores, targets, size_calibration)
    for group in range(GROUP_COUNT):
        rows = np.flatnonzero(targets.groups == group)
        if group == UNUSED_GROUP or len(rows) < MIN_LABEL_COUNT:
            continue
        selected = ScoreTargets(targets.groups[rows], targets.values[rows], targets.weights[rows])
        head.is_measured[group] = _find_measured_fields(selected)
        _calibrate_geometry(scores[rows], selected, head.calibration[group])
        head.calibration[group] += size_calibration * head.is_measured[group, LENGTH_FIELD]
        _calibrate_classes(scores[rows], selected, head, group)
        _calibrate_objectness(scores[rows], selected, head, group)
    return head
