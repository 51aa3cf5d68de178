"""Finds the candidates that two sensors of one kind both report.

A slot takes one camera token and one radar token per pole and frame, so a second one would start
another slot.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, SECOND_NS
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records
from polefuse.pole.tracker import LIKELY_SALIENCE
from polefuse.pole.tracks import NO_ROW, is_finite
from polefuse.wire.view_code import AGE_STEP_NS

_AGE_STEP_S: Final = AGE_STEP_NS / SECOND_NS
_MAX_COST: Final = 3.0  # the squared distance, as a multiple of its expected value
# Near the pole, the stated variances do not cover the points that two sensors choose on one body.
_MIN_GATES_M: Final = (2.0, 1.0)  # for a motor vehicle, and for any other road user
# A stated variance includes a margin for bias, and a measured scatter has none.
_SCATTER_FACTOR: Final = 2.0
_SPEED_VARIANCE_M2_S2: Final = 4.0
# Fusion publishes an object from a lone sensor's tokens with this salience, even amid clutter.
_AMPLE_SALIENCE: Final = 0.8


@internal_kernel
def _find_class_group(token: Record) -> int:
    """Return the likeliest class, or BUS for any motor vehicle, since detectors confuse those."""
    probabilities, best = token.class_probabilities, 0
    for index in range(len(probabilities)):
        best = index if probabilities[index] > probabilities[best] else best
    return max(best, BUS)


@internal_kernel
def _compute_cost(first: Record, second: Record, lag_s: float, is_unshared: bool) -> float:
    """Return how far apart the tokens are, if second is lag_s older than first.

    If each lies outside the other sensor's field, as is_unshared says, they can only be parts of
    a body on the border of both.
    """
    velocity_m_s = (
        first.velocity_m_s if first.view_count > second.view_count else second.velocity_m_s
    )
    offset_m = first.position_m - second.position_m - lag_s * velocity_m_s
    variance_m2 = max(first.variance_m2, _SCATTER_FACTOR * first.scatter_m2)
    variance_m2 += max(second.variance_m2, _SCATTER_FACTOR * second.scatter_m2)
    variance_m2 *= not is_unshared
    variance_m2 += _SPEED_VARIANCE_M2_S2 * lag_s**2
    group = _find_class_group(first)
    min_variance_m2 = _MIN_GATES_M[int(group > BUS)] ** 2 / _MAX_COST
    cost = (offset_m.real**2 + offset_m.imag**2) / max(variance_m2, min_variance_m2)
    is_comparable = first.has_camera == second.has_camera and is_finite(variance_m2)
    if is_comparable and cost < _MAX_COST and group == _find_class_group(second):
        return float(cost)
    return np.inf


@internal_kernel
def _rank_token(token: Record, source: Record) -> tuple[float, float, float]:
    is_likely = token.salience >= LIKELY_SALIENCE
    return (
        is_likely * min(float(token.salience), _AMPLE_SALIENCE),
        -float(source.lag_steps),
        float(token.salience),
    )


@kernel
def find_duplicates(
    tokens: Records, sources: Records, blind_masks: NDArray[np.int64]
) -> NDArray[np.bool_]:
    """Return, per index, whether another sensor has a better token of its candidate.

    Likely tokens rank by their salience up to _AMPLE_SALIENCE. Otherwise the newer one is better.
    blind_masks has, per index, a bit for each sensor whose declared field excludes the token.
    """
    count = len(tokens)
    costs, pairs, pair_count = np.empty(count**2 // 2), np.empty(count**2 // 2, np.int64), 0
    for first in range(count):
        for second in range(first * (tokens[first].source_row != NO_ROW)):
            is_used = tokens[second].source_row != NO_ROW
            if is_used and sources[first].sensor != sources[second].sensor:
                lag_steps = float(sources[second].lag_steps) - float(sources[first].lag_steps)
                is_unshared = blind_masks[first] >> sources[second].sensor & 1
                is_unshared &= blind_masks[second] >> sources[first].sensor
                lag_s = lag_steps * _AGE_STEP_S
                cost = _compute_cost(tokens[first], tokens[second], lag_s, is_unshared > 0)
                if cost < np.inf:
                    costs[pair_count], pairs[pair_count] = cost, first * count + second
                    pair_count += 1
    # A group has at most one token of each sensor, and is named by the token that is kept.
    groups, sensor_masks = np.arange(count), np.empty(count, np.int64)
    for index in range(count):
        sensor_masks[index] = 1 << sources[index].sensor
    for position in costs[:pair_count].argsort():
        kept, other = groups[pairs[position] // count], groups[pairs[position] % count]
        if not sensor_masks[kept] & sensor_masks[other]:
            kept_rank = _rank_token(tokens[kept], sources[kept])
            if _rank_token(tokens[other], sources[other]) > kept_rank:
                kept, other = other, kept
            sensor_masks[kept] |= sensor_masks[other]
            for index in range(count):
                groups[index] = kept if groups[index] == other else groups[index]
    return np.not_equal(groups, np.arange(count))
