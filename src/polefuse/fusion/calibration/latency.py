"""Finds abrupt changes of latency, which are too large for least squares.

A hypothesis is that a subset of a group's poles lags the others by one of _LAGS_S more than is
estimated. Poles with the same latency agree with each other, so they are tested together. Each
vector lane holds the cumulative sum (CUSUM) of one lag's log-likelihood ratio against no change.
"""

import math
from typing import Final

import numpy as np

from polefuse.fusion.calibration.health import is_confirmed
from polefuse.fusion.calibration.history import has_agreement
from polefuse.fusion.calibration.matching import (
    compute_ratio,
    compute_residual,
    get_category,
    measure_novelty,
    measure_speed,
)
from polefuse.fusion.calibration.state import LATENCY, MAX_MEMBERS
from polefuse.fusion.slots import Record, RecordArray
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

_LAGS_S: Final = np.array([0, 0.15, 0.225, 0.3, *np.geomspace(0.375, 2.05, 12)], np.float32)
_LAG_RESOLUTION: Final = 0.07  # the standard deviation of a lag, relative to its lane's value
_MIN_LATE_S: Final = 0.09  # a pole with a smaller latency counts as punctual
_MIN_SPEED_M_S: Final = 0.35
# Part of a sensor's error changes with time, as if the object were this much faster.
_ERROR_DRIFT_M_S: Final = 2.0
_MARGIN_M: Final = 3.0
# Per axis: how much a velocity may differ from its mean over the lag.
_MANOEUVRE_M2_S2: Final = 0.15
# Poles disagree about the centre of a long vehicle by this share of its length beyond a car's.
_LENGTH_ERROR_SHARE: Final = 0.2
_CAR_LENGTH_M: Final = 5.0
# A lag must explain this much per sighting and pole if it moves the object by _COINCIDENCE_M. A
# misaligned pole would otherwise collect evidence from the other vehicles in a lane.
_COINCIDENCE_SCORE: Final = 0.5
_COINCIDENCE_M: Final = 6.0
_MAX_GAIN: Final = 7.0  # per comparison, so that one late image decides nothing
_MIN_SUPPORT_GAIN: Final = 0.5  # from which a lag explains a sighting
_DEFERRED_RETENTION: Final = 0.8
_UNSETTLED_EVIDENCE: Final = 3.0
# The negative prior log-odds of a change by each lag, of each late pole, and of a late majority.
# A small lag costs more because a sensor's persistent error resembles it.
_CHANGE_COSTS: Final = 7.5 + 0.75 / np.maximum(_LAGS_S, 0.01)
_LATE_POLE_COST: Final = 1.5
_LATE_MAJORITY_COST: Final = 4.0
# A lag that other groups have just adopted may have a common cause, and costs up to this much less.
_MAX_SHARED_LOG_ODDS: Final = 5.5


@internal_kernel
def _sum_ratios(scene: Record, row: int, member: int, speed_m_s: float) -> tuple[Vector, Vector]:
    """Return by lag the likelihood ratio that member sees row's object: earlier, and later."""
    lags_s, end = load_vector(_LAGS_S, 0), scene.starts[member + 1]
    earlier = later = 1 + 0 * lags_s
    own_vx, own_vy = scene.vx_m_s[row], scene.vy_m_s[row]
    spread_m2 = (_LENGTH_ERROR_SHARE * max(0.0, scene.length_m[row] - _CAR_LENGTH_M)) ** 2
    spreads_m2 = spread_m2 + _MANOEUVRE_M2_S2 * lags_s * lags_s
    for start in range(scene.starts[member], end, LANE_COUNT):
        offset_x = load_vector(scene.x_m, start) - scene.x_m[row]
        offset_y = load_vector(scene.y_m, start) - scene.y_m[row]
        along_m = abs(offset_x * own_vx + offset_y * own_vy) / speed_m_s
        across_m = abs(offset_x * own_vy - offset_y * own_vx) / speed_m_s
        is_near = max(along_m - speed_m_s * _LAGS_S[-1], across_m - along_m / 4) < _MARGIN_M
        lanes = int(pack_mask(is_near & (start + get_lane_indices() < end)))
        while lanes:
            other = start + find_lowest_bit(lanes)
            lanes &= lanes - 1
            x_m, y_m, xx, xy, yy, _, _ = compute_residual(scene, row, other)
            # The mean of two known velocities is exact under a constant acceleration.
            own_m2_s2, other_m2_s2 = scene.velocity_m2_s2[row], scene.velocity_m2_s2[other]
            gain = (own_m2_s2 + 1) ** 2 / ((own_m2_s2 + 1) ** 2 + (other_m2_s2 + 1) ** 2)
            travel_x = lags_s * (own_vx + gain * (scene.vx_m_s[other] - own_vx))
            travel_y = lags_s * (own_vy + gain * (scene.vy_m_s[other] - own_vy))
            covariance = (
                xx + _LAG_RESOLUTION**2 * travel_x * travel_x + spreads_m2,
                xy + _LAG_RESOLUTION**2 * travel_x * travel_y,
                yy + _LAG_RESOLUTION**2 * travel_y * travel_y + spreads_m2,
            )
            earlier += compute_ratio(x_m + travel_x, y_m + travel_y, *covariance)
            later += compute_ratio(x_m - travel_x, y_m - travel_y, *covariance)
    return earlier, later


@internal_kernel
def _get_gain_offset(late_member: int, punctual_member: int) -> int:
    return (late_member * MAX_MEMBERS + punctual_member) * LANE_COUNT


@internal_kernel
def _compare_members(
    scene: Record, group: Record, member: int, other: int, elapsed_s: float
) -> None:
    """Write scene.lag_gains for both orders of two members, from the moving objects of member."""
    lags_s = load_vector(_LAGS_S, 0)
    own_gains = other_gains = 0 * lags_s
    for row in range(scene.starts[member], scene.starts[member + (elapsed_s > 0)]):
        speed_m_s = measure_speed(scene, row)
        # Outside the other's view, a vehicle and its follower would look like one delayed vehicle.
        is_shared = (scene.witness_masks[row] | scene.dissent_masks[row]) >> other & 1
        if speed_m_s > _MIN_SPEED_M_S and is_shared:
            earlier, later = _sum_ratios(scene, row, other, speed_m_s)
            earlier, later = compute_log(earlier), compute_log(later)
            shift = min(speed_m_s * lags_s / _COINCIDENCE_M, 1.0) ** 2
            baseline = max(_COINCIDENCE_SCORE * shift, sum_lanes(later * (lags_s == 0)))
            # No persistent sensor error resembles a large shift, so its repetitions count more.
            novelty = measure_novelty(speed_m_s + _ERROR_DRIFT_M_S, elapsed_s) * (1 + 1.5 * shift)
            own_gains += novelty * (earlier - baseline)
            other_gains += novelty * (later - baseline)
            is_explained = pack_mask(max(earlier, later) > baseline + _MIN_SUPPORT_GAIN) != 0
            if is_explained and has_agreement(group, member, other, get_category(scene, row)):
                group.lag_support_frames[member, other] = scene.frame
                group.lag_support_frames[other, member] = scene.frame
    store_vector(scene.lag_gains, _get_gain_offset(member, other), own_gains)
    store_vector(scene.lag_gains, _get_gain_offset(other, member), other_gains)


@internal_kernel
def _update_evidence(scene: Record, group: Record, mask: int) -> Vector:
    """Add the scene to the evidence that the members in mask lag the others, and return it."""
    previous = load_vector(group.lag_evidence, mask * LANE_COUNT)
    gains = 0 * previous
    for member in range(group.member_count):
        for other in range(group.member_count):
            if mask >> member & ~mask >> other & 1:
                gains += load_vector(scene.lag_gains, _get_gain_offset(member, other))
    # Pairs share tokens. With this factor, their sum compares the mean positions of both subsets.
    gains *= 2 / group.member_count
    gains /= 1 + max(gains, 0.0) / (2 * _MAX_GAIN)
    evidence = max(previous + gains, 0.0)
    store_vector(group.lag_evidence, mask * LANE_COUNT, evidence)
    return evidence


@internal_kernel
def _get_latency(group: Record, member: int) -> float:
    return float(group.current.errors[member, LATENCY] - group.priors[member, LATENCY])


@internal_kernel
def _find_least_latency(group: Record, mask: int, lag_s: float) -> float:
    """Return the lowest latency beyond the priors, if the members in mask had lag_s more."""
    least_s = math.inf
    for member in range(group.member_count):
        least_s = min(least_s, _get_latency(group, member) + lag_s * (mask >> member & 1))
    return least_s


@internal_kernel
def _compute_lag_cost(group: Record, monitors: RecordArray, mask: int, lag_s: float) -> float:
    """Return the negative prior log-odds of the latencies if the members in mask had lag_s more."""
    limit_s = _find_least_latency(group, mask, lag_s) + _MIN_LATE_S
    late_count, has_reference = 0, mask == 0
    for member in range(group.member_count):
        is_late = _get_latency(group, member) + lag_s * (mask >> member & 1) > limit_s
        late_count += is_late
        has_reference |= not is_late and is_confirmed(monitors[group.pole_rows[member]])
    majority_cost = _LATE_MAJORITY_COST * (2 * late_count > group.member_count)
    return float(_LATE_POLE_COST * late_count + majority_cost) if has_reference else math.inf


@kernel
def detect_lag(
    scene: Record, sector: Record, group: Record, monitors: RecordArray, elapsed_s: float
) -> tuple[int, float]:
    """Add the scene to group.lag_evidence. Return the mask and the lag to adopt, or zeros."""
    for second in range(group.member_count):
        for first in range(second):
            pair = monitors[group.pole_rows[first]], monitors[group.pole_rows[second]]
            is_new = max(pair[0].upload_frame, pair[1].upload_frame) > group.compared_frame
            # The tokens of an excluded pole have no slots, and therefore no velocities.
            members = (second, first) if pair[0].is_excluded else (first, second)
            _compare_members(scene, group, members[0], members[1], elapsed_s * is_new)
    best_mask, best_lag_s, group.has_lag_evidence = 0, 0.0, False
    best_log_odds = -_compute_lag_cost(group, monitors, 0, 0.0) / 2
    for mask in range(1, (1 << group.member_count) - 1):
        lanes = int(pack_mask(_update_evidence(scene, group, mask) > _UNSETTLED_EVIDENCE))
        while lanes:
            lane, group.has_lag_evidence = find_lowest_bit(lanes), True
            lanes &= lanes - 1
            log_odds = group.lag_evidence[mask * LANE_COUNT + lane] - _CHANGE_COSTS[lane]
            log_odds += min(2.5 * math.log(1 + sector.lag_counts[lane]), _MAX_SHARED_LOG_ODDS)
            log_odds -= _compute_lag_cost(group, monitors, mask, _LAGS_S[lane])
            if log_odds > best_log_odds:
                best_mask, best_lag_s, best_log_odds = mask, _LAGS_S[lane], log_odds
    return best_mask, best_lag_s


@internal_kernel
def defer_lag(group: Record, mask: int) -> None:
    """Reduce the evidence of a lag that is not confirmed, so that it hides no other one.

    Each superset of mask holds the same evidence, and would otherwise lead with a punctual member.
    """
    for superset in range(mask, (1 << group.member_count) - 1):
        if superset & mask == mask:
            evidence = load_vector(group.lag_evidence, superset * LANE_COUNT)
            store_vector(group.lag_evidence, superset * LANE_COUNT, _DEFERRED_RETENTION * evidence)


@internal_kernel
def adopt_lag(sector: Record, group: Record, mask: int, lag_s: float) -> None:
    """Delay the members in mask by lag_s against the others. The earliest gets its prior."""
    for lane in range(LANE_COUNT):
        sector.lag_counts[lane] += abs(_LAGS_S[lane] - lag_s) < 3 * _LAG_RESOLUTION * lag_s
    least_s = _find_least_latency(group, mask, lag_s)
    for member in range(group.member_count):
        group.current.errors[member, LATENCY] += lag_s * (mask >> member & 1) - least_s
