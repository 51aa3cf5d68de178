"""Accumulates the evidence that a pole's latency has changed by a few frames.

Such a change displaces only the fast objects, of which one search sees too few. Each vector lane
holds the cumulative log-likelihood ratio of one change against none.
"""

from typing import Final

from polefuse.fusion.calibration.matching import (
    compute_ratio,
    compute_residual,
    measure_novelty,
    measure_speed,
)
from polefuse.fusion.calibration.priors import MIN_LATENCY_DEVIATION_S, NEGATIVE_LATENCY_COST
from polefuse.fusion.calibration.state import LATENCY
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import load_vector, store_vector
from polefuse.simd.functions import compute_log
from polefuse.simd.vectors import (
    LANE_COUNT,
    Vector,
    find_lowest_bit,
    get_lane_indices,
    pack_mask,
    sum_lanes,
)

_STEP_S: Final = 0.075
_ZERO_LANE: Final = 7
_MIN_LANE_DISTANCE: Final = 2  # least squares follows a smaller change
_MIN_SPEED_M_S: Final = 0.7
_MARGIN_M: Final = 3.0
# The poles that see one object are all compared with the same token.
_POLE_WEIGHT: Final = 0.6
_MAX_GAIN: Final = 5.0  # per comparison, so that one late image decides nothing
_RETURN_BONUS: Final = 3.0  # for a return to the prior latency


@internal_kernel
def _score_changes(scene: Record, group: Record, row: int, speed_m_s: float) -> Vector:
    """Return the log-likelihood ratio that other poles see the object of row, for each change."""
    changes_s = _STEP_S * (get_lane_indices() - _ZERO_LANE)
    reach_m = _MARGIN_M + speed_m_s * _STEP_S * LANE_COUNT
    product = 1 + 0 * changes_s
    for member in range(group.member_count):
        total = 1 + 0 * changes_s
        end = scene.starts[member + (member != scene.members[row])]
        for start in range(scene.starts[member], end, LANE_COUNT):
            offset_x = load_vector(scene.x_m, start) - scene.x_m[row]
            offset_y = load_vector(scene.y_m, start) - scene.y_m[row]
            is_near = offset_x * offset_x + offset_y * offset_y < reach_m**2
            lanes = int(pack_mask(is_near & (start + get_lane_indices() < end)))
            while lanes:
                other = start + find_lowest_bit(lanes)
                lanes &= lanes - 1
                x_m, y_m, xx, xy, yy, vx_m_s, vy_m_s = compute_residual(scene, row, other)
                moved_x, moved_y = x_m + vx_m_s * changes_s, y_m + vy_m_s * changes_s
                total += compute_ratio(moved_x, moved_y, xx, xy, yy)
        product *= total
    return compute_log(product)


@kernel
def update_latency_evidence(
    scene: Record, group: Record, monitor: Record, member: int, elapsed_s: float
) -> tuple[float, float]:
    """Add the scene to monitor.latency_evidence. Return the best change and its log-odds."""
    evidence = previous = load_vector(monitor.latency_evidence, 0)
    for row in range(scene.starts[member], scene.starts[member + 1]):
        speed_m_s = measure_speed(scene, row)
        if speed_m_s > _MIN_SPEED_M_S:
            scores = _score_changes(scene, group, row, speed_m_s)
            gains = scores - sum_lanes(scores * (get_lane_indices() == _ZERO_LANE))
            evidence += _POLE_WEIGHT * measure_novelty(speed_m_s, elapsed_s) * gains
    store_vector(monitor.latency_evidence, 0, max(min(evidence, previous + _MAX_GAIN), 0.0))
    deviation_s = group.current.errors[member, LATENCY] - group.priors[member, LATENCY]
    best_change_s = best_log_odds = 0.0
    for lane in range(LANE_COUNT):
        change_s = _STEP_S * (lane - _ZERO_LANE)
        is_negative = deviation_s + change_s < MIN_LATENCY_DEVIATION_S
        log_odds = monitor.latency_evidence[lane] - NEGATIVE_LATENCY_COST / 2 * is_negative
        log_odds += _RETURN_BONUS * (abs(deviation_s + change_s) < -MIN_LATENCY_DEVIATION_S)
        if log_odds > best_log_odds and abs(lane - _ZERO_LANE) >= _MIN_LANE_DISTANCE:
            best_change_s, best_log_odds = change_s, log_odds
    return best_change_s, best_log_odds
