"""Proposes errors that are too large for least squares, whose pairs would never be matched.

Each hypothesis moves one or two of a pole's sightings exactly onto sightings of other poles, and is
scored on all of them (random sample consensus). No heading measurement is needed.
"""

import cmath
import math
from typing import Final

import numpy as np

from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.calibration.matching import (
    compute_residual,
    get_origin,
    get_position,
    match_sightings,
    measure_speed,
    project_sightings,
    score_row,
)
from polefuse.fusion.calibration.pooling import compute_heading_log_odds
from polefuse.fusion.calibration.priors import MAX_DISPLACEMENT_M, Errors, compute_prior_cost
from polefuse.fusion.calibration.state import (
    COMMON,
    ERROR_COUNT,
    ERRORS_SHAPE,
    HEADING,
    LATENCY,
    MAX_SCENE_ROWS,
    X,
    Y,
)
from polefuse.fusion.geometry import wrap_angle
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

_MAX_OFFSET_M: Final = 12.0
# A pole with a smaller share of matched sightings is also tried further away, but barely turned.
_MAX_DISTANT_MATCH_SHARE: Final = 0.45
_MAX_DISTANT_TURN_RAD: Final = math.radians(10)
_MAX_DISTANT_OFFSET_M: Final = 40.0
# In a crowd, random draws rarely pair the same objects, so all pairs also vote for one shift.
# Each votes for the four grid points around its own shift.
_GRID_STEP_M: Final = 1.0
_GRID_SIZE: Final = 2 * round(MAX_DISPLACEMENT_M / _GRID_STEP_M) + 2
_MIN_VOTE_COUNT: Final = 10  # of the pole's sightings
_MAX_LATENCY_S: Final = 2.5
_TOLERANCE_M: Final = 1.5
_MIN_BASELINE_M: Final = 8.0
_MIN_SPEED_M_S: Final = 0.8
# A match that a hypothesis loses counts this much more than one that it gains.
LOSS_WEIGHT: Final = 1.5
# A hypothesis starts with log-odds of minus this times its cost.
COST_WEIGHT: Final = 0.5

_ROTATION, _TRANSLATION, _DELAY, _COMMON_ROTATION, _RIGID_MOTION, _MEAN_TRANSLATION = range(6)
_DISTANT_MOTION: Final = 6
# By kind: how many hypotheses are scored at most, and from how many draws.
_HYPOTHESIS_COUNTS: Final = np.array([40, 12, 16, 10, 40, 16, 40])
_DRAW_COUNTS: Final = np.array([300, 300, 600, 400, 3000, 3000, 10_000])
# A larger scene gets fewer hypotheses, so that the time of a search is bounded.
_FULL_SEARCH_PAIR_COUNT: Final = 2500

SEARCH_DTYPE: Final = np.dtype(
    [
        *((name, np.float64, ERRORS_SHAPE) for name in ("errors", "best_errors")),
        *((name, np.int64) for name in ("best_mask", "random_state", "partner")),
        *((name, np.float64) for name in ("best_gain", "best_cost")),
        ("log_odds", np.float64),  # of errors, if other groups suggest them; otherwise 0
        # Under the current errors, for each of the pole's rows and each row of another pole:
        # that pole, where each puts the object at the time of the first, and its velocity.
        ("other_members", np.int32, TOKENS_PER_POLE * MAX_SCENE_ROWS),
        ("vectors", np.complex64, (TOKENS_PER_POLE * MAX_SCENE_ROWS, 3)),
        # By grid point: the number of sightings that voted for it, and the last of them.
        *((name, np.int8, _GRID_SIZE**2) for name in ("vote_counts", "voters")),
    ]
)


@internal_kernel
def copy_errors(target: Errors, source: Errors, member_mask: int) -> None:
    """Copy the rows of member_mask. Bit COMMON selects the COMMON row."""
    for member in range(COMMON + 1):
        for column in range(ERROR_COUNT * (member_mask >> member & 1)):
            target[member, column] = source[member, column]


@internal_kernel
def move_pole(group: Record, errors: Errors, member: int, origin_m: complex, turn: float) -> None:
    """Put member at origin_m, and turn it by turn radians."""
    offset_m = origin_m - group.origins_m[member]
    errors[member, X], errors[member, Y] = offset_m.real, offset_m.imag
    errors[member, HEADING] = wrap_angle(errors[member, HEADING] + turn)


@internal_kernel
def _restore_pole(group: Record, errors: Errors, member: int) -> None:
    for column in range(ERROR_COUNT):
        errors[member, column] = group.priors[member, column] + errors[COMMON, column]


@internal_kernel
def _restore_group(group: Record, errors: Errors, common_heading_rad: float) -> int:
    copy_errors(errors, group.priors, 1 << COMMON)
    errors[COMMON, HEADING] = common_heading_rad
    for member in range(group.member_count):
        _restore_pole(group, errors, member)
    return int((1 << group.member_count) - 1)


@internal_kernel
def _measure_length(vector: complex) -> float:
    return math.sqrt(vector.real**2 + vector.imag**2)


@internal_kernel
def _find_turn(source: complex, target: complex) -> float:
    """Return the angle that turns source onto target, or NaN if their lengths do not allow it."""
    length_m = _measure_length(source)
    is_possible = length_m > _MIN_BASELINE_M
    is_possible &= abs(length_m - _measure_length(target)) < _TOLERANCE_M
    return cmath.phase(target * source.conjugate()) if is_possible else math.nan


@internal_kernel
def _draw_index(search: Record, count: int) -> int:
    """Return a pseudorandom index below count, from Knuth's 64-bit congruential generator."""
    search.random_state = search.random_state * 6364136223846793005 + 1442695040888963407
    return int((search.random_state >> 33 & 0x7FFFFFFF) * count >> 31)


@internal_kernel
def _list_correspondences(
    search: Record, scene: Record, group: Record, member: int, max_gap_m: float
) -> int:
    """Fill search.vectors with the pairs whose ranges differ by under max_gap_m, and count them."""
    origin_m, count = get_origin(group, group.current.errors, member), 0
    for row in range(scene.starts[member], scene.starts[member + 1]):
        source_m = get_position(scene, row)
        for other in range(scene.starts[group.member_count]):
            x_m, y_m, _, _, _, vx_m_s, vy_m_s = compute_residual(scene, row, other)
            target_m = source_m - complex(x_m, y_m)
            search.other_members[count] = scene.members[other]
            vectors = search.vectors[count]
            vectors[0], vectors[1], vectors[2] = source_m, target_m, complex(vx_m_s, vy_m_s)
            gap_m = _measure_length(target_m - origin_m) - _measure_length(source_m - origin_m)
            count += (scene.members[other] != member) & (abs(gap_m) < max_gap_m)
    return count


@internal_kernel
def _find_partner(scene: Record, group: Record, member: int) -> int:
    """Return the member that agrees best with member, mainly on fast objects."""
    partner, best_agreement = member, 1.0
    for other in range(group.member_count):
        agreement = 0.0
        for row in range(scene.starts[member], scene.starts[member + 1]):
            agreement += (scene.ratio_sums[row, other] > 2) * (0.5 + measure_speed(scene, row))
        if agreement > best_agreement:
            partner, best_agreement = other, agreement
    return partner


@internal_kernel
def _select_movers(search: Record, member: int, index: int) -> int:
    """Return the mask of member, in one of three draws together with its partner.

    Two poles with the same error agree with each other, so neither gains by moving alone.
    """
    is_joint = _draw_index(search, 3) == 0 and search.partner != search.other_members[index]
    return int(1 << member | is_joint << search.partner)


@internal_kernel
def _propose_delay(search: Record, group: Record, member: int, index: int) -> int:
    source_m, target_m, velocity_m_s = search.vectors[index]
    speed_m_s = _measure_length(velocity_m_s)
    travel_m2_s = (target_m - source_m) * velocity_m_s.conjugate()
    is_possible = (speed_m_s > _MIN_SPEED_M_S) & (abs(travel_m2_s.imag) < _TOLERANCE_M * speed_m_s)
    if not is_possible or abs(travel_m2_s.real) > _MAX_LATENCY_S * speed_m_s**2:
        return 0
    mask = _select_movers(search, member, index)
    for moved in range(group.member_count):
        search.errors[moved, LATENCY] += (mask >> moved & 1) * travel_m2_s.real / speed_m_s**2
    return int(mask)


@internal_kernel
def _propose_errors(search: Record, group: Record, member: int, kind: int, count: int) -> int:
    """Change search.errors by a hypothesis from count correspondences. Return its members, or 0."""
    index, errors = _draw_index(search, count), search.errors
    source_m, target_m = complex(search.vectors[index, 0]), complex(search.vectors[index, 1])
    origin_m = get_origin(group, errors, member)
    surveyed_m = get_origin(group, group.priors, member)
    if kind == _DELAY:
        return _propose_delay(search, group, member, index)
    if kind == _COMMON_ROTATION:
        other = search.other_members[index]
        own_rad = group.priors[member, HEADING] - errors[member, HEADING]
        other_rad = group.priors[other, HEADING] - errors[other, HEADING]
        span_m = (source_m - origin_m) * cmath.rect(1.0, own_rad)
        span_m -= (target_m - get_origin(group, errors, other)) * cmath.rect(1.0, other_rad)
        turn = _find_turn(span_m, get_origin(group, group.priors, other) - surveyed_m)
        return 0 if math.isnan(turn) else _restore_group(group, errors, turn)
    turn = 0.0
    if kind == _ROTATION:
        turn = _find_turn(source_m - origin_m, target_m - surveyed_m)
    elif kind >= _RIGID_MOTION:  # these kinds take a second correspondence
        second = search.vectors[_draw_index(search, count)]
        source_span_m, target_span_m = second[0] - source_m, second[1] - target_m
        rotation = target_span_m * source_span_m.conjugate()
        if kind == _DISTANT_MOTION and abs(rotation.imag) > _MAX_DISTANT_TURN_RAD * rotation.real:
            return 0
        if kind != _MEAN_TRANSLATION:
            turn = _find_turn(source_span_m, target_span_m)
        elif source_span_m == 0 or _measure_length(target_span_m - source_span_m) > _TOLERANCE_M:
            return 0
        source_m, target_m = (source_m + second[0]) / 2, (target_m + second[1]) / 2
    if math.isnan(turn):
        return 0
    new_origin_m = target_m - (source_m - origin_m) * cmath.rect(1.0, turn)
    max_offset_m = _MAX_DISTANT_OFFSET_M if kind == _DISTANT_MOTION else _MAX_OFFSET_M
    if _measure_length(new_origin_m - surveyed_m) > max_offset_m:
        return 0
    shift_m = (surveyed_m if kind == _ROTATION else new_origin_m) - origin_m
    is_translation = kind in (_TRANSLATION, _MEAN_TRANSLATION)
    mask = _select_movers(search, member, index) if is_translation else 1 << member
    for moved in range(group.member_count):
        if mask >> moved & 1:
            move_pole(group, errors, moved, get_origin(group, errors, moved) + shift_m, turn)
    # While all traffic flows one way, a latency may have been adopted for what is an offset.
    if _draw_index(search, 2):
        errors[member, LATENCY] = group.priors[member, LATENCY]
    return mask


@internal_kernel
def _propose_voted_shift(search: Record, scene: Record, group: Record, member: int) -> bool:
    """Give member the shift that matches most of its sightings, if it matches _MIN_VOTE_COUNT."""
    surveyed_m = get_origin(group, group.priors, member)
    current_m = get_origin(group, group.current.errors, member) - surveyed_m
    search.vote_counts[:], search.voters[:] = 0, -1
    for row in range(scene.starts[member], scene.starts[member + 1]):
        voter = row - scene.starts[member]
        for other in range(scene.starts[group.member_count]):
            x_m, y_m, _, _, _, _, _ = compute_residual(scene, row, other)
            offset_m = current_m - complex(x_m, y_m)
            if scene.members[other] != member and _measure_length(offset_m) < MAX_DISPLACEMENT_M:
                first = int((offset_m.real + MAX_DISPLACEMENT_M) / _GRID_STEP_M) * _GRID_SIZE
                first += int((offset_m.imag + MAX_DISPLACEMENT_M) / _GRID_STEP_M)
                for index in (first, first + 1, first + _GRID_SIZE, first + _GRID_SIZE + 1):
                    search.vote_counts[index] += search.voters[index] != voter
                    search.voters[index] = voter
    index = search.vote_counts.argmax()
    offset_m = _GRID_STEP_M * complex(index // _GRID_SIZE, index % _GRID_SIZE)
    offset_m -= complex(MAX_DISPLACEMENT_M, MAX_DISPLACEMENT_M)
    if search.vote_counts[index] < _MIN_VOTE_COUNT:
        return False
    move_pole(group, search.errors, member, surveyed_m + offset_m, 0.0)
    return True


@internal_kernel
def measure_row_gain(scene: Record, group: Record, row: int, member_mask: int) -> float:
    """Return what row contributes to the log-likelihood ratio of a hypothesis on member_mask."""
    gain = score_row(scene, group, row) - scene.current_scores[row]
    moved_count = 0
    for member in range(group.member_count):
        moved_count += member_mask >> member & 1
    # The rows of several poles show partly the same objects.
    return float(min(gain, LOSS_WEIGHT * gain) / math.sqrt(moved_count))


@kernel
def _score_hypothesis(
    search: Record, scene: Record, group: Record, sightings: RecordArray, member: int, mask: int
) -> None:
    """Keep search.errors if it is the best so far, and reset it to the current errors.

    The scene's rows are reset too, except those of member, which the next hypothesis overwrites.
    """
    current = group.current.errors
    project_sightings(scene, group, sightings, search.errors, mask)
    match_sightings(scene, group, mask)
    gain = 0.0
    for row in range(scene.starts[group.member_count]):
        if mask >> scene.members[row] & 1:
            gain += measure_row_gain(scene, group, row, mask)
    if gain > max(1.0, 0.7 * search.best_gain):
        cost = compute_prior_cost(group, search.errors, mask)
        cost = max(0.0, cost - compute_prior_cost(group, current, mask))
        cost = -search.log_odds / COST_WEIGHT if search.log_odds else cost
        if gain - cost / 4 > search.best_gain - search.best_cost / 4:
            search.best_gain, search.best_cost, search.best_mask = gain, cost, mask
            copy_errors(search.best_errors, search.errors, -1)
    project_sightings(scene, group, sightings, current, mask & ~(1 << member))
    copy_errors(search.errors, current, -1)
    search.log_odds = 0.0


@kernel
def search_survey(
    search: Record, scene: Record, group: Record, sightings: RecordArray, member_mask: int
) -> None:
    """Set search.best_* to the best return to the survey: of one member in member_mask, or of all.

    The scene must hold the rows and current_scores of group.current. Its pairs are overwritten.
    """
    search.best_gain, search.best_cost, search.best_mask = 0.0, 0.0, 0
    copy_errors(search.errors, group.current.errors, -1)
    for member in range(group.member_count):
        if member_mask >> member & 1:
            _restore_pole(group, search.errors, member)
            _score_hypothesis(search, scene, group, sightings, group.member_count, 1 << member)
    mask = _restore_group(group, search.errors, 0.0)
    _score_hypothesis(search, scene, group, sightings, group.member_count, mask)


@kernel
def search_shift(search: Record, scene: Record, group: Record, member: int) -> bool:
    """Set search.errors to group.current with a voted shift of member. Return False without one.

    The scene must hold the rows of group.current.
    """
    copy_errors(search.errors, group.current.errors, -1)
    row_count = scene.starts[member + 1] - scene.starts[member]
    return bool(row_count >= _MIN_VOTE_COUNT and _propose_voted_shift(search, scene, group, member))


@kernel
def search_errors(
    search: Record,
    scene: Record,
    sector: Record,
    group: Record,
    sightings: RecordArray,
    member: int,
) -> None:
    """Set search.best_* to the best hypothesis that moves member. best_mask is 0 without one.

    The scene must hold the rows and current_scores of group.current, and is overwritten.
    """
    search.partner = _find_partner(scene, group, member)
    search_survey(search, scene, group, sightings, 1 << member)
    count = _list_correspondences(search, scene, group, member, _MAX_OFFSET_M)
    if not count:
        return
    search.log_odds = compute_heading_log_odds(sector, group)
    if search.log_odds:
        mask = _restore_group(group, search.errors, sector.heading_rad)
        _score_hypothesis(search, scene, group, sightings, member, mask)
    row_count = scene.starts[member + 1] - scene.starts[member]
    hypothesis_share = min(
        1.0, _FULL_SEARCH_PAIR_COUNT / (row_count * scene.starts[group.member_count])
    )
    matched_count = 0
    for score in scene.current_scores[scene.starts[member] : scene.starts[member + 1]]:
        matched_count += score > 1
    for kind in range(_DISTANT_MOTION + (matched_count < _MAX_DISTANT_MATCH_SHARE * row_count)):
        if kind == _DISTANT_MOTION:
            project_sightings(scene, group, sightings, group.current.errors, 1 << member)
            count = _list_correspondences(search, scene, group, member, _MAX_DISTANT_OFFSET_M)
        remaining = hypothesis_share * _HYPOTHESIS_COUNTS[kind]
        for _ in range(min(_DRAW_COUNTS[kind], count ** (1 + (kind >= _RIGID_MOTION)) * 2)):
            mask = _propose_errors(search, group, member, kind, count)
            if mask:
                _score_hypothesis(search, scene, group, sightings, member, mask)
                remaining -= 1
                if remaining <= 0:
                    break
    project_sightings(scene, group, sightings, group.current.errors, 1 << member)
    if search_shift(search, scene, group, member):
        _score_hypothesis(search, scene, group, sightings, member, 1 << member)
    # A rotation that fits most poles need not apply to the others.
    all_mask = (1 << group.member_count) - 1
    for kept in range(group.member_count * (search.best_mask == all_mask)):
        copy_errors(search.errors, search.best_errors, ~(1 << kept))
        _score_hypothesis(search, scene, group, sightings, member, all_mask)
