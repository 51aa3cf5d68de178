"""Refines all errors of a group together, by recursive Gauss-Newton steps on its pairs.

With J the derivative of a pair's residual r by the errors, each pair adds w J' S^-1 J to the
information H and -w J' S^-1 r to the gradient g. A step solves (H + P + D) step = g - P deviation,
where P is the precision of the prior and D is damping. Pairs cannot show a motion of the whole
group, so the prior alone decides it.
"""

import math
from typing import Final

from polefuse.fusion.calibration.matching import (
    INDEPENDENT_REST_S,
    compute_residual,
    get_origin,
    get_position,
    get_sighting,
    measure_novelty,
    measure_speed,
)
from polefuse.fusion.calibration.priors import (
    MAX_DEVIATIONS,
    USUAL_SIGMAS,
    evaluate_prior,
    measure_deviation,
)
from polefuse.fusion.calibration.state import (
    COMMON,
    ERROR_COUNT,
    HEADING,
    LATENCY,
    RANGE_OFFSET,
    RANGE_SCALE,
    SURFACE_SHARE,
    VEHICLE_CATEGORY,
    X,
    Y,
)
from polefuse.fusion.geometry import clip_magnitude, invert_covariance
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

_BIAS_PRIOR_COUNT: Final = 0.2  # the weight of zero in a mean over groups
# The memory of the estimate, in independent pairs per pole. An empty road makes it forget nothing.
_MEMORY_PAIR_COUNT: Final = 150.0
# Two labels may be one detector's error, but a runner can also keep pace with a cyclist.
_MIXED_PAIR_WEIGHT: Final = 0.02
_DAMPING: Final = 0.2  # in units of the usual prior precision
# The survey of a pole that is displaced by more than this means little, and damps its steps less.
_REMOUNTED_M: Final = 1.8
_MIN_DAMPING_SHARE: Final = 0.2
_MIN_LATENCY_DAMPING_SHARE: Final = 0.02  # for a gross latency, which pedestrians show only weakly
_SURFACE_DAMPING_SHARE: Final = 0.1  # Otherwise the range offset would explain a surface at first.
# Beyond this, a heading error is gross. The wide prior would turn the whole group against it.
_TURNED_RAD: Final = math.radians(3.5)
_TURNED_LOG_ODDS: Final = 4.0
_HALVING_LOG_ODDS: Final = 8.0  # the evidence of a movement that halves _REMOUNTED_M
# After a longer step, the past pairs were probably mismatched, so the initial updates are repeated.
_MAX_SETTLED_STEP_M: Final = 0.2
_RESTART_UPDATE_COUNT: Final = 2
# The first updates give each object in view about two measurements in total, whether it moves or
# not, and the oldest of them are forgotten quickly because their pairs were the least reliable.
_INITIAL_WEIGHT: Final = 0.5
_INITIAL_DECAY: Final = 0.8


@internal_kernel
def reset_estimate(group: Record) -> None:
    """Forget the past pairs after an abrupt change of the errors."""
    size, estimate = group.member_count * ERROR_COUNT, group.estimate
    group.change_count += 1
    estimate.information[: size * size] = 0.0
    estimate.gradient[:] = 0.0
    estimate.update_count = 0


@internal_kernel
def compute_pair_probability(scene: Record, pair: int) -> float:
    """Return the probability that a pair is one object, given the other pairs of its two poles."""
    row, other, ratio = scene.pair_rows[pair, 0], scene.pair_rows[pair, 1], scene.pair_ratios[pair]
    ratio_sum = scene.ratio_sums[row, scene.members[other]]
    ratio_sum += scene.ratio_sums[other, scene.members[row]]
    return float(ratio / (1 + ratio_sum - ratio))


@internal_kernel
def _differentiate_row(
    jacobian: Record, lever_m: complex, sighting: Record, velocity_m_s: complex, sign: float
) -> None:
    direction = sign * lever_m * (1 / math.sqrt(lever_m.real**2 + lever_m.imag**2 + 1e-6))
    jacobian[X], jacobian[Y], jacobian[HEADING] = sign, sign * 1j, sign * 1j * lever_m
    jacobian[LATENCY] = sign * velocity_m_s
    jacobian[RANGE_SCALE], jacobian[RANGE_OFFSET] = sign * lever_m, direction
    jacobian[SURFACE_SHARE] = direction * sighting.surface_m


@internal_kernel
def _add_pair(
    scene: Record, group: Record, sightings: RecordArray, estimate: Record, pair: int, weight: float
) -> None:
    rows, jacobian = scene.pair_rows[pair], scene.jacobian
    x_m, y_m, xx, xy, yy, vx_m_s, vy_m_s = compute_residual(scene, rows[0], rows[1])
    xx, xy, yy = invert_covariance(xx, xy, yy)
    pull = complex(xx * x_m + xy * y_m, xy * x_m + yy * y_m)
    for side in range(2):
        row, sign = rows[side], 1.0 - 2 * side
        # The derivatives are taken at the pair's weighted mean. A measured position would
        # correlate with the residual, which biases the range scale.
        noise_m = sign * complex(
            scene.xx_m2[row] * pull.real + scene.xy_m2[row] * pull.imag,
            scene.xy_m2[row] * pull.real + scene.yy_m2[row] * pull.imag,
        )
        origin_m = get_origin(group, estimate.errors, scene.members[row])
        lever_m = get_position(scene, row) - noise_m - origin_m
        sighting, columns = get_sighting(scene, group, sightings, row), side * ERROR_COUNT
        _differentiate_row(jacobian[columns:], lever_m, sighting, complex(vx_m_s, vy_m_s), sign)
        # The velocity turns with the poles. Without this, their common rotation would seem to show.
        interval_s = scene.age_s[rows[0]] - scene.age_s[rows[1]]
        jacobian[columns + HEADING] += 0.5j * interval_s * complex(vx_m_s, vy_m_s)
    size = group.member_count * ERROR_COUNT
    for side in range(2):
        for column in range(ERROR_COUNT):
            term = jacobian[side * ERROR_COUNT + column]
            term_x = weight * (xx * term.real + xy * term.imag)
            term_y = weight * (xy * term.real + yy * term.imag)
            unknown = scene.members[rows[side]] * ERROR_COUNT + column
            estimate.gradient[unknown] -= term_x * x_m + term_y * y_m
            for other_side in range(side, 2):
                start = unknown * size + scene.members[rows[other_side]] * ERROR_COUNT
                entries = estimate.information[start : start + ERROR_COUNT]
                for index in range(ERROR_COUNT):
                    other = jacobian[other_side * ERROR_COUNT + index]
                    entries[index] += term_x * other.real + term_y * other.imag


@internal_kernel
def _add_prior(system: Record, group: Record, estimate: Record, column: int) -> None:
    """Add the prior of one column to system, eliminating and updating the COMMON row."""
    size, errors = group.member_count * ERROR_COUNT, estimate.errors
    is_shared, total, moment = column >= RANGE_SCALE, 1.0, 0.0
    if is_shared:
        deviation = measure_deviation(group, errors, COMMON, column)
        total = evaluate_prior(deviation, COMMON, column, 0.0)[1]
        moment = -total * deviation
    for member in range(group.member_count):
        deviation = measure_deviation(group, errors, member, column)
        # A pole that has only turned keeps the prior of its position.
        log_odds = max(
            group.movement_log_odds[member], _TURNED_LOG_ODDS * (abs(deviation) > _TURNED_RAD)
        )
        log_odds *= column == HEADING
        precision = evaluate_prior(deviation, member, column, log_odds)[1]
        damping = _DAMPING / USUAL_SIGMAS[column] ** 2
        if column == LATENCY:
            damping *= max(precision * USUAL_SIGMAS[column] ** 2, _MIN_LATENCY_DAMPING_SHARE)
        if column == SURFACE_SHARE:
            damping *= _SURFACE_DAMPING_SHARE
        if column <= HEADING:
            offset_m = get_origin(group, errors, member) - get_origin(group, group.priors, member)
            tolerance_m = _REMOUNTED_M / (1 + group.movement_log_odds[member] / _HALVING_LOG_ODDS)
            survey_weight = math.exp(-((abs(offset_m) / tolerance_m) ** 4))
            precision *= survey_weight
            damping *= max(survey_weight, _MIN_DAMPING_SHARE)
        unknown = member * ERROR_COUNT + column
        # A pole without pairs keeps the pose and the latency that a knock or a search gave it.
        precision *= is_shared or estimate.information[unknown * size + unknown] > 0
        coupling = precision * is_shared
        total, moment = total + coupling, moment + coupling * deviation
        system[unknown, unknown] += precision + damping
        system[unknown, size] -= precision * deviation
        system[size, member] = coupling
    errors[COMMON, column] += moment / total
    for member in range(group.member_count):
        unknown, share = member * ERROR_COUNT + column, system[size, member] / total
        system[unknown, size] += share * moment
        for other in range(member, group.member_count):
            system[unknown, other * ERROR_COUNT + column] -= share * system[size, other]


@internal_kernel
def _solve_system(system: Record, size: int, free_mask: int) -> None:
    """Replace column size by the solution, from the upper triangle. Other members' steps are 0."""
    for pivot in range(size):
        if free_mask >> pivot // ERROR_COUNT & 1:
            for row in range(pivot + 1, size):
                factor = system[pivot, row] / system[pivot, pivot]
                source, target = system[pivot, row : size + 1], system[row, row : size + 1]
                for index in range(len(source)):
                    target[index] -= factor * source[index]
    for row in range(size - 1, -1, -1):
        value = system[row, size]
        for column in range(row + 1, size):
            value -= system[row, column] * system[column, size]
        is_free = free_mask >> row // ERROR_COUNT & 1
        system[row, size] = value / system[row, row] if is_free else 0.0


@internal_kernel
def _take_step(system: Record, group: Record, estimate: Record, free_mask: int) -> None:
    size = group.member_count * ERROR_COUNT
    for row in range(size):
        system[row, size] = estimate.gradient[row]
        for column in range(row, size):
            system[row, column] = estimate.information[row * size + column]
    for column in range(ERROR_COUNT):
        _add_prior(system, group, estimate, column)
    _solve_system(system, size, free_mask)
    for row in range(size):
        index = row // ERROR_COUNT, row % ERROR_COUNT
        deviation = estimate.errors[index] - group.priors[index]
        limited = clip_magnitude(deviation + system[row, size], MAX_DEVIATIONS[index[1]])
        system[row, size] = limited - deviation
        estimate.errors[index] += system[row, size]
        if index[1] <= Y and abs(system[row, size]) > _MAX_SETTLED_STEP_M:
            estimate.update_count = min(estimate.update_count, _RESTART_UPDATE_COUNT)
    for row in range(size):
        change = estimate.information[row * size + row] * system[row, size]
        for column in range(row + 1, size):
            entry = estimate.information[row * size + column]
            change += entry * system[column, size]
            estimate.gradient[column] -= entry * system[row, size]
        estimate.gradient[row] -= change


@kernel
def refine_estimate(
    scene: Record, group: Record, sightings: RecordArray, used_mask: int, elapsed_s: float
) -> None:
    """Add the pairs among the members in used_mask to the estimate, and move their errors.

    The scene must be matched for all members. elapsed_s is the time since the previous call.
    """
    estimate = group.estimate
    initial_weight = _INITIAL_WEIGHT * _INITIAL_DECAY ** min(estimate.update_count, 100)
    total_weight = 0.0
    for pair in range(scene.pair_count):
        row, other = scene.pair_rows[pair, 0], scene.pair_rows[pair, 1]
        probability = compute_pair_probability(scene, pair)
        is_used = used_mask >> scene.members[row] & used_mask >> scene.members[other] & 1
        if is_used and probability > 0.2:
            speed_m_s = max(measure_speed(scene, row), measure_speed(scene, other))
            novelty = measure_novelty(speed_m_s, elapsed_s) + elapsed_s / INDEPENDENT_REST_S
            weight = probability * max(novelty, initial_weight)
            categories = scene.categories[row], scene.categories[other]
            is_mixed = categories[0] != categories[1] and max(categories) < VEHICLE_CATEGORY
            if is_mixed and get_sighting(scene, group, sightings, row).has_label:
                weight *= _MIXED_PAIR_WEIGHT
            _add_pair(scene, group, sightings, estimate, pair, weight)
            total_weight += weight
    if total_weight == 0:
        return
    _take_step(scene.system, group, estimate, used_mask)
    retention = math.exp(-total_weight / (_MEMORY_PAIR_COUNT * group.member_count))
    retention *= 1 - initial_weight
    size = group.member_count * ERROR_COUNT
    for index in range(size * size):
        estimate.information[index] *= retention
    for index in range(size):
        estimate.gradient[index] *= retention
    estimate.update_count += 1


@internal_kernel
def pool_biases(groups: RecordArray) -> None:
    """Pull the biases that the encoder causes at every pole to their mean over the groups."""
    for column in (RANGE_OFFSET, SURFACE_SHARE):
        total = count = 0.0
        for group in groups:
            if group.estimate.errors[COMMON, column]:
                total, count = total + group.estimate.errors[COMMON, column], count + 1
        for group in groups:
            group.priors[COMMON, column] = total / (count + _BIAS_PRIOR_COUNT)
