"""Compares explanations of one pole's past sightings, by the road users that each of them matches.

One vehicle fits a shift, a latency, and a latency that pairs it with its follower. Only the true
error fits nearly all road users since it began. It may have begun at any sample, so every test here
starts at the newest sample, and passes as soon as the samples so far suffice.
"""

import cmath
import math
from typing import Final, NamedTuple

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.continuity import MOVED_EVIDENCE
from polefuse.fusion.calibration.field_of_view import is_in_view
from polefuse.fusion.calibration.history import (
    ALL_CATEGORIES_MASK,
    Transform,
    compute_transform,
    find_agreed_members,
    find_component,
    find_min_latency,
    find_retested_members,
    has_distinct_support,
    has_upload,
    is_joint_candidate,
    is_passing,
    needs_history,
)
from polefuse.fusion.calibration.priors import (
    MAX_DEVIATIONS,
    MAX_LATENCY_S,
    Errors,
    find_corrected_members,
)
from polefuse.fusion.calibration.search import copy_errors, search_shift
from polefuse.fusion.calibration.state import (
    HEADING,
    HISTORY_LENGTH,
    LATENCY,
    PEDESTRIAN_CATEGORY,
    RANGE_SCALE,
    VOTE_BIN_COUNT,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.geometry import wrap_angle
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

_LAG_AT_SURVEY, _LAG, _SHIFT, _TURN = range(4)
_TOLERANCE_M: Final = 1.5
# A match is unique if the other pole has no second sighting within this radius. At any density of
# randomly placed road users, under 27% of the sightings that are unique or unmatched are matched.
_UNIQUE_RADIUS_M: Final = 2 * _TOLERANCE_M
_MAX_INTERVAL_S: Final = 1.5  # over which a sighting is extrapolated
_MAX_VELOCITY_DIFFERENCE_M_S: Final = 4.0
# Matches are of one road user if they are this close in time, and its velocity connects them.
_MAX_GAP_S: Final = 8.0
_TRAVEL_ERROR_SHARE: Final = 0.25
_SAMPLE_PERIOD_S: Final = 1.0  # nominal
_SHORT_TRAVEL_M: Final = 1.0
_LONG_TRAVEL_M: Final = 12.0  # one sample adds at most half
_MAX_LOST_RATIO: Final = 0.15  # of the current matches that a proposal loses, to its own
_MIN_DELAY_S: Final = 0.1
_MAX_LAG_S: Final = float(MAX_DEVIATIONS[LATENCY])
_MAX_VOTER_COUNT: Final = 48  # sightings, which bounds the time of a vote
_RECENT_SAMPLE_COUNT: Final = 4
# Of a pole's ranges. Least squares corrects a smaller error.
_MIN_LOG_SCALE: Final = math.log(1.15)
_MAX_LOG_SCALE: Final = math.log(4.0)


class _Requirement(NamedTuple):
    """The evidence that proposed errors need."""

    user_count: int
    travel_m: float  # over which each of those road users is matched
    share: float  # of the moving sightings in the other poles' views that are matched
    is_gain_required: bool  # only the travel that the current errors leave unmatched counts
    is_unique_required: bool = False  # other matches are ignored, since a crowd matches any shift


_REPLACE_SURVEY: Final = _Requirement(5, _LONG_TRAVEL_M, 0.75, True)
_REPLACE_CORRECTION: Final = _Requirement(3, _LONG_TRAVEL_M, 0.75, True)
_JOIN_STREETS: Final = _Requirement(10, _LONG_TRAVEL_M, 0.75, True, True)
_CONFIRM_MOTION: Final = _Requirement(5, _LONG_TRAVEL_M, 0.75, True, True)
_CONNECT_POLES: Final = _Requirement(1, _SHORT_TRAVEL_M, 0.3, False)
_CONFIRM_REFLECTION: Final = _Requirement(5, _LONG_TRAVEL_M, 0.75, False)
_COUNT_WITNESS: Final = _Requirement(2, _LONG_TRAVEL_M, 0.3, False)
# These apply to proposals that have passed other tests.
_CONFIRM_FAULT: Final = _Requirement(3, _SHORT_TRAVEL_M, 0.7, False)
_CONFIRM_SECOND_FAULT: Final = _Requirement(5, _LONG_TRAVEL_M, 0.75, False)
_CONFIRM_JOINT_SHIFT: Final = _Requirement(5, _SHORT_TRAVEL_M, 0.7, False)
# Of an adopted correction. Its share includes the samples since a second fault.
_CONFIRM_FIRST_FAULT: Final = _Requirement(8, _LONG_TRAVEL_M, 0.5, False)


@internal_kernel
def _get_sample(state: CalibrationState, group: Record, member: int, step: int) -> Record:
    return state.history[group.pole_rows[member], step % HISTORY_LENGTH]


@internal_kernel
def _may_move(sample: Record, index: int) -> bool:
    """Return whether the object of row index moves, or has no slot that would show it."""
    return bool(sample.velocities_m_s[index] != 0 or sample.slot_indices[index] == NO_SLOT)


@internal_kernel
def _measure_interval(group: Record, step: int, later_step: int) -> float:
    frames = group.sample_frames
    frame_count = frames[later_step % HISTORY_LENGTH] - frames[step % HISTORY_LENGTH]
    return float(frame_count * FRAME_PERIOD_S)


@internal_kernel
def _list_steps(group: Record, count: int) -> range:
    """Return the numbers of the newest count samples, in descending order."""
    return range(group.sample_count - 1, max(group.sample_count - count, 0) - 1, -1)


@internal_kernel
def _find_step(group: Record, step: int, lag_s: float) -> int:
    """Return the number of the sample that is nearest to lag_s before sample step."""
    best_step, best_s = step, abs(lag_s)
    for other_step in _list_steps(group, HISTORY_LENGTH):
        error_s = abs(_measure_interval(group, other_step, step) - lag_s)
        if error_s < best_s:
            best_step, best_s = other_step, error_s
    return best_step


@kernel
def _match_sample(
    state: CalibrationState,
    group: Record,
    errors: Errors,
    member: int,
    other_mask: int,
    step: int,
    matches: RecordArray,
) -> None:
    """Fill matches with what other_mask saw of each row of member's sample, under errors."""
    own = _get_sample(state, group, member, step)
    # The samples include the current RANGE_SCALE. The difference is read as a logarithm.
    scale = math.exp(errors[member, RANGE_SCALE] - group.current.errors[member, RANGE_SCALE])
    for index in range(own.row_count):
        match = matches[index]
        match.is_matched = match.is_in_view = False
        match.offset_m = own.offsets_m[index]
    for second in range(group.member_count):
        if not other_mask >> second & 1:
            continue
        shift_m, rotation, lag_s = compute_transform(group, errors, member, second)
        rotation *= scale
        other_step = _find_step(group, step, lag_s)
        other = _get_sample(state, group, second, other_step)
        lag_s -= _measure_interval(group, other_step, step)
        if abs(lag_s) > _MAX_INTERVAL_S:
            continue
        monitor = state.monitors[group.pole_rows[second]]
        for index in range(own.row_count):
            match, offset_m = matches[index], shift_m + rotation * own.offsets_m[index]
            if has_upload(other):
                match.is_in_view |= is_in_view(monitor, offset_m, own.categories[index])
            if match.is_matched:
                continue
            own_m_s, nearby_count = rotation * own.velocities_m_s[index], 0
            for row in range(other.row_count):
                # The tokens of an excluded pole have no slots, and therefore no velocities.
                other_m_s = complex(other.velocities_m_s[row])
                velocity_m_s = other_m_s if other_m_s != 0 else own_m_s
                interval_s = own.ages_s[index] - other.ages_s[row] + lag_s
                residual_m = other.offsets_m[row] - offset_m - velocity_m_s * interval_s
                distance_m2 = residual_m.real**2 + residual_m.imag**2
                nearby_count += distance_m2 <= _UNIQUE_RADIUS_M**2
                if distance_m2 > _TOLERANCE_M**2:
                    continue
                if is_passing(own, index, other, row) or is_passing(other, row, own, index):
                    continue
                max_difference_m_s = min(_MAX_VELOCITY_DIFFERENCE_M_S, 1.5 * abs(velocity_m_s))
                if own_m_s == 0 or abs(own_m_s - velocity_m_s) < max_difference_m_s:
                    match.is_matched = True
                    match.velocity_m_s = velocity_m_s * rotation.conjugate() / scale**2
            match.is_unique = nearby_count == 1


@internal_kernel
def _follow_user(review: Record, match: Record, age_s: float, step: int) -> Record:
    """Return the road user that match continues into the past, or a new one."""
    index = review.user_count % len(review.users)
    for known_index, user in enumerate(review.users[: review.user_count]):
        travel_m = match.velocity_m_s * (age_s - user.age_s)
        error_m = abs(match.offset_m + travel_m - user.offset_m)
        is_recent = age_s - user.age_s < _MAX_GAP_S
        if is_recent and error_m < _TOLERANCE_M + _TRAVEL_ERROR_SHARE * abs(travel_m):
            index = known_index
            break
    else:
        review.user_count += 1
        review.users[index].travel_m, review.users[index].step = 0.0, -1
    user = review.users[index]
    user.previous_travel_m = user.travel_m
    sample_travel_m = min(abs(match.velocity_m_s) * _SAMPLE_PERIOD_S, _LONG_TRAVEL_M / 2)
    user.travel_m += sample_travel_m * (user.step != step)
    user.offset_m, user.age_s, user.step = match.offset_m, age_s, step
    return user


@kernel
def _has_support(
    state: CalibrationState,
    group: Record,
    errors: Errors,
    member: int,
    other_mask: int,
    requirement: _Requirement,
) -> bool:
    """Return whether member's matches with other_mask under errors meet requirement."""
    review = state.review[0]
    current, proposed = review.current_matches, review.proposed_matches
    review.user_count = user_count = matched_count = unmatched_count = lost_count = 0
    compared_mask = other_mask * requirement.is_gain_required
    for step in _list_steps(group, HISTORY_LENGTH):
        _match_sample(state, group, group.current.errors, member, compared_mask, step, current)
        _match_sample(state, group, errors, member, other_mask, step, proposed)
        sample = _get_sample(state, group, member, step)
        age_s = _measure_interval(group, step, group.sample_count - 1)
        for index in range(sample.row_count):
            old, new = current[index], proposed[index]
            if not new.is_matched:
                unmatched_count += new.is_in_view and _may_move(sample, index)
                lost_count += old.is_matched
            elif new.velocity_m_s != 0 and (new.is_unique or not requirement.is_unique_required):
                matched_count += 1
                if not old.is_matched:
                    user = _follow_user(review, new, age_s + sample.ages_s[index], step)
                    user_count += user.previous_travel_m < requirement.travel_m <= user.travel_m
        if lost_count > 1 + _MAX_LOST_RATIO * matched_count:
            return False
        is_explained = matched_count >= requirement.share * (matched_count + unmatched_count)
        if is_explained and user_count >= requirement.user_count:
            return True
    return False


@internal_kernel
def _get_latency(group: Record, errors: Errors, member: int) -> float:
    return float(errors[member, LATENCY] - group.priors[member, LATENCY])


@internal_kernel
def _find_active_members(state: CalibrationState, group: Record) -> int:
    """Return the mask of the members that have a sighting in a recent sample."""
    mask = 0
    for step in _list_steps(group, _RECENT_SAMPLE_COUNT):
        for member in range(group.member_count):
            mask |= (_get_sample(state, group, member, step).row_count > 0) << member
    return mask


@internal_kernel
def _is_unexplained(state: CalibrationState, group: Record, member: int) -> bool:
    """Return whether group.current leaves many of member's recent moving objects unmatched."""
    matches, matched_count, unmatched_count = state.review[0].current_matches, 0, 0
    for step in _list_steps(group, _RECENT_SAMPLE_COUNT):
        _match_sample(state, group, group.current.errors, member, ~(1 << member), step, matches)
        sample = _get_sample(state, group, member, step)
        for index in range(sample.row_count):
            if _may_move(sample, index):
                matched_count += matches[index].is_matched
                unmatched_count += not matches[index].is_matched
    return unmatched_count > matched_count / 2


@internal_kernel
def _vote(review: Record, voter: int, share: float, width: float) -> None:
    """Vote for the bins within width of share. Both are shares of a circular range."""
    centre, radius = share * VOTE_BIN_COUNT, width * VOTE_BIN_COUNT
    for position in range(math.ceil(centre - radius), math.floor(centre + radius) + 1):
        index = position % VOTE_BIN_COUNT
        if review.voters[index] != voter:
            review.voters[index] = voter
            review.votes[index] += 1 - ((position - centre) / radius) ** 2


@internal_kernel
def _vote_for_lags(
    review: Record, voter: int, transform: Transform, own: Record, index: int, other: Record
) -> None:
    """Vote for each further latency at which an object of other passes row index of own."""
    offset_m = transform.shift_m + transform.rotation * own.offsets_m[index]
    for row in range(other.row_count):
        velocity_m_s = complex(other.velocities_m_s[row])
        if other.slot_indices[row] == NO_SLOT:
            velocity_m_s = transform.rotation * own.velocities_m_s[index]
        speed_m2_s2 = velocity_m_s.real**2 + velocity_m_s.imag**2
        travel_m2_s = (other.offsets_m[row] - offset_m) * velocity_m_s.conjugate()
        is_in_lane = travel_m2_s.imag**2 < _TOLERANCE_M**2 * speed_m2_s2
        if is_in_lane and abs(travel_m2_s.real) < _MAX_INTERVAL_S / 2 * speed_m2_s2:
            lag_s = travel_m2_s.real / speed_m2_s2
            lag_s -= own.ages_s[index] - other.ages_s[row] + transform.lag_s
            if abs(lag_s) < _MAX_LAG_S:
                width_s = _TOLERANCE_M / math.sqrt(speed_m2_s2)
                _vote(review, voter, lag_s / (2 * _MAX_LAG_S), width_s / (2 * _MAX_LAG_S))


@internal_kernel
def _vote_for_turns(
    review: Record, voter: int, transform: Transform, own: Record, index: int, other: Record
) -> None:
    """Vote for each further turn that puts row index of own on an object of other."""
    for row in range(other.row_count):
        interval_s = own.ages_s[index] - other.ages_s[row] + transform.lag_s
        source_m = own.offsets_m[index] + own.velocities_m_s[index] * interval_s
        target_m = other.offsets_m[row] - transform.shift_m
        if abs(abs(target_m) - abs(source_m)) < _TOLERANCE_M < abs(source_m):
            turn_rad = cmath.phase(target_m * (transform.rotation * source_m).conjugate())
            _vote(review, voter, turn_rad / math.tau, _TOLERANCE_M / abs(source_m) / math.tau)


@internal_kernel
def _vote_for_scales(
    review: Record, voter: int, transform: Transform, own: Record, index: int, other: Record
) -> None:
    """Vote for each further range scale that puts row index of own on an object of other."""
    for row in range(other.row_count):
        interval_s = own.ages_s[index] - other.ages_s[row] + transform.lag_s
        source_m = transform.rotation * own.offsets_m[index]
        target_m = other.offsets_m[row] - other.velocities_m_s[row] * interval_s - transform.shift_m
        product_m2, range_m = target_m * source_m.conjugate(), abs(source_m)
        if abs(product_m2.imag) < _TOLERANCE_M * range_m < product_m2.real:
            share = math.log(abs(target_m) / range_m) / (2 * _MAX_LOG_SCALE)
            if abs(share) < 0.5:
                _vote(review, voter, share, _TOLERANCE_M / abs(target_m) / (2 * _MAX_LOG_SCALE))


@kernel
def _fit_column(
    state: CalibrationState, group: Record, errors: Errors, member: int, column: int
) -> None:
    """Change member's HEADING, LATENCY or RANGE_SCALE as its newest unmatched sightings vote."""
    review, voter = state.review[0], 0
    review.votes[:], review.voters[:] = 0.0, 0
    for step in _list_steps(group, HISTORY_LENGTH):
        if voter >= _MAX_VOTER_COUNT:
            break
        own, matches = _get_sample(state, group, member, step), review.proposed_matches
        _match_sample(state, group, errors, member, ~(1 << member), step, matches)
        for index in range(own.row_count):
            if matches[index].is_matched or not _may_move(own, index):
                continue
            voter += 1
            for second in range(group.member_count):
                shift_m, rotation, lag_s = compute_transform(group, errors, member, second)
                for other_step in _list_steps(group, HISTORY_LENGTH * (second != member)):
                    remaining_s = lag_s - _measure_interval(group, other_step, step)
                    transform = Transform(shift_m, rotation, remaining_s)
                    other = _get_sample(state, group, second, other_step)
                    if column == LATENCY and abs(remaining_s) < _MAX_LAG_S:
                        _vote_for_lags(review, voter, transform, own, index, other)
                    elif column == HEADING and other_step == step:
                        _vote_for_turns(review, voter, transform, own, index, other)
                    elif column == RANGE_SCALE and other_step == step:
                        _vote_for_scales(review, voter, transform, own, index, other)
    angle_rad = wrap_angle(review.votes.argmax() * math.tau / VOTE_BIN_COUNT)
    limit = _MAX_LAG_S if column == LATENCY else math.pi if column == HEADING else _MAX_LOG_SCALE
    errors[member, column] += angle_rad * (limit / math.pi)


@internal_kernel
def _convert_lag_to_shift(
    state: CalibrationState, group: Record, errors: Errors, member: int
) -> bool:
    """Shift member by as much as the latency that errors remove has moved its newest matches.

    Return False if there is no such latency or match.
    """
    current, matches = group.current.errors, state.review[0].current_matches
    lag_s = current[member, LATENCY] - errors[member, LATENCY]
    for step in _list_steps(group, _RECENT_SAMPLE_COUNT * (abs(lag_s) > _MIN_DELAY_S)):
        _match_sample(state, group, current, member, ~(1 << member), step, matches)
        shift_m = 0j
        for match in matches[: _get_sample(state, group, member, step).row_count]:
            if match.is_matched and abs(match.velocity_m_s * lag_s) > abs(shift_m):
                shift_m = match.velocity_m_s * cmath.rect(lag_s, current[member, HEADING])
        if abs(shift_m) > _TOLERANCE_M:
            errors[member, X] += shift_m.real
            errors[member, Y] += shift_m.imag
            return True
    return False


@internal_kernel
def _restore_survey(group: Record, errors: Errors, member: int, other_mask: int) -> None:
    """Set errors to group.current, with member at its survey and as punctual as other_mask."""
    copy_errors(errors, group.current.errors, -1)
    for column in (X, Y, HEADING, LATENCY):
        errors[member, column] = group.priors[member, column]
    errors[member, LATENCY] += find_min_latency(group, errors, other_mask)


@kernel
def review_member(state: CalibrationState, group: Record, member: int) -> bool:
    """Give member the one latency, shift or turn that explains its past sightings, if there is one.

    Overwrites the bridge, and returns whether group.current has changed.
    """
    current, errors = group.current.errors, state.bridge[0].current.errors
    active_mask = _find_active_members(state, group)
    other_mask = active_mask & ~(1 << member)
    if other_mask in (0, active_mask):
        return False
    latency_s = group.priors[member, LATENCY] + find_min_latency(group, current, other_mask)
    has_lag = abs(current[member, LATENCY] - latency_s) > _MIN_DELAY_S
    is_corrected = has_lag or find_corrected_members(group, current) >> member & 1 == 1
    is_unexplained = _is_unexplained(state, group, member)
    for kind in range(_TURN + 1):
        _restore_survey(group, errors, member, other_mask)
        if kind in (_LAG, _SHIFT):
            for column in (X, Y, HEADING):
                errors[member, column] = current[member, column]
        is_moved = find_corrected_members(group, errors) >> member & 1 == 1
        if kind == _SHIFT:
            if not _convert_lag_to_shift(state, group, errors, member):
                continue
        elif is_unexplained and (kind != _LAG or is_moved):
            _fit_column(state, group, errors, member, HEADING if kind == _TURN else LATENCY)
        else:
            continue
        # A proposal that delays the other poles or excludes member is a fault of its own.
        lag_s = errors[member, LATENCY] - latency_s
        is_replacement = is_corrected and -_MIN_DELAY_S < lag_s < MAX_LATENCY_S
        requirement = _REPLACE_CORRECTION if is_replacement else _REPLACE_SURVEY
        if _has_support(state, group, errors, member, other_mask, requirement):
            copy_errors(current, errors, 1 << member)
            # Only differences show, so the earliest of the connected poles gets its prior.
            mask = 1 << member
            for other in range(group.member_count):
                bit = 1 << other
                if bit & ~mask and _has_support(state, group, errors, member, bit, _CONNECT_POLES):
                    mask |= find_component(state, group, other)
            least_s = find_min_latency(group, current, mask)
            for other in range(group.member_count):
                current[other, LATENCY] -= least_s * (mask >> other & 1)
            return True
    return False


@kernel
def review_shift(state: CalibrationState, group: Record, member: int) -> bool:
    """Give member the shift that the scene votes for, if it explains member's past sightings.

    A survey that puts a view beside all others causes no contradiction, which a candidate needs.
    The scene must hold the rows of group.current. Returns whether group.current has changed.
    """
    search, mask = state.search[0], 1 << member
    if not search_shift(search, state.scene[0], group, member):
        return False
    if not _has_support(state, group, search.errors, member, ~mask, _JOIN_STREETS):
        return False
    copy_errors(group.current.errors, search.errors, mask)
    return True


@internal_kernel
def _mirror_samples(state: CalibrationState, group: Record, member: int) -> None:
    """Reflect member's samples about its origin. A second call restores them exactly."""
    for step in _list_steps(group, HISTORY_LENGTH):
        sample = _get_sample(state, group, member, step)
        for index in range(sample.row_count):
            sample.offsets_m[index] = sample.offsets_m[index].conjugate()
            sample.velocities_m_s[index] = sample.velocities_m_s[index].conjugate()


@kernel
def _has_two_witnesses(
    state: CalibrationState, group: Record, errors: Errors, member: int, requirement: _Requirement
) -> bool:
    """Return whether member's matches under errors meet requirement, and involve two other poles.

    One is not enough: a reflection about the line between two poles fits either of them.
    """
    if not _has_support(state, group, errors, member, ~(1 << member), requirement):
        return False
    witness_count = 0
    for other in range(group.member_count):
        if other != member and not state.monitors[group.pole_rows[other]].is_excluded:
            witness_count += _has_support(state, group, errors, member, 1 << other, _COUNT_WITNESS)
    return witness_count >= 2


@kernel
def is_distorted(state: CalibrationState, group: Record, member: int) -> bool:
    """Return whether a large range scale or a mirrored axis explains member's past sightings.

    Overwrites the bridge.
    """
    errors, active_mask = state.bridge[0].current.errors, _find_active_members(state, group)
    other_mask = active_mask & ~(1 << member)
    if other_mask in (0, active_mask) or not _is_unexplained(state, group, member):
        return False
    _restore_survey(group, errors, member, other_mask)
    _fit_column(state, group, errors, member, RANGE_SCALE)
    log_scale = errors[member, RANGE_SCALE] - group.current.errors[member, RANGE_SCALE]
    is_scaled = abs(log_scale) > _MIN_LOG_SCALE
    if is_scaled and _has_two_witnesses(state, group, errors, member, _REPLACE_SURVEY):
        return True
    _restore_survey(group, errors, member, other_mask)
    # A reflection about the path of a road user preserves its matches.
    if _has_support(state, group, group.current.errors, member, other_mask, _CONFIRM_FAULT):
        return False
    _mirror_samples(state, group, member)
    is_mirrored = _has_two_witnesses(state, group, errors, member, _CONFIRM_REFLECTION)
    if not is_mirrored:
        _fit_column(state, group, errors, member, HEADING)
        is_mirrored = _has_two_witnesses(state, group, errors, member, _CONFIRM_REFLECTION)
    _mirror_samples(state, group, member)
    return is_mirrored


@internal_kernel
def _may_be_late(state: CalibrationState, group: Record, member: int, other_mask: int) -> bool:
    """Return whether a latency of member at its surveyed pose matches it with other_mask."""
    errors = state.search[0].errors
    _restore_survey(group, errors, member, other_mask)
    latency_s = errors[member, LATENCY]
    _fit_column(state, group, errors, member, LATENCY)
    is_late = errors[member, LATENCY] > latency_s + MAX_LATENCY_S
    return is_late and _has_support(state, group, errors, member, other_mask, _CONFIRM_FAULT)


@kernel
def _has_any_support(
    state: CalibrationState, group: Record, errors: Errors, mask: int, requirement: _Requirement
) -> bool:
    """Return whether the matches of a member in mask with the others meet requirement."""
    is_whole_group = mask == (1 << group.member_count) - 1
    for member in range(group.member_count):
        other_mask = ~(1 << member if is_whole_group else mask)
        if mask >> member & 1 and _has_support(
            state, group, errors, member, other_mask, requirement
        ):
            return True
    return False


@internal_kernel
def _rests_on_retested_members(state: CalibrationState, group: Record, mask: int) -> bool:
    """Return whether only corrections that may be withdrawn connect mask with the other members.

    Once a wrong correction has joined two lanes, further errors fit their next vehicles in turn.
    """
    active_mask = _find_active_members(state, group)
    proven_mask = active_mask & ~find_retested_members(group, state.monitors)
    if not active_mask & ~mask:
        return proven_mask != active_mask and proven_mask & proven_mask - 1 == 0
    return proven_mask != active_mask and not (proven_mask & mask and proven_mask & ~mask)


@internal_kernel
def _may_join_lanes(state: CalibrationState, group: Record, mask: int) -> bool:
    """Return whether parallel lanes can explain mask's past matches under group.current."""
    if has_distinct_support(state, group, mask):
        return False
    return not _has_any_support(state, group, group.current.errors, mask, _CONFIRM_FIRST_FAULT)


@kernel
def check_delays(state: CalibrationState, group: Record, errors: Errors) -> bool:
    """Return False if errors exclude a pole or delay most poles, perhaps on a coincidence.

    Overwrites search.errors.
    """
    current, active_mask = group.current.errors, _find_active_members(state, group)
    least_s = find_min_latency(group, errors, active_mask)
    delayed_mask = delayed_excess = excluded_mask = 0
    for member in range(group.member_count):
        if active_mask >> member & 1:
            latency_s = _get_latency(group, errors, member) - least_s
            is_delayed = latency_s > _get_latency(group, current, member) + _MIN_DELAY_S
            delayed_mask |= is_delayed << member
            delayed_excess += 1 if is_delayed else -1
            excluded_mask |= (is_delayed and latency_s > MAX_LATENCY_S) << member
    if not delayed_mask:
        return True
    is_retested = _rests_on_retested_members(state, group, delayed_mask)
    is_retested = is_retested and _may_join_lanes(state, group, delayed_mask)
    if not (delayed_excess > 0 or excluded_mask or is_retested):
        return True
    requirement = _CONFIRM_SECOND_FAULT if is_retested else _CONFIRM_FAULT
    if not _has_any_support(state, group, errors, delayed_mask, requirement):
        return False
    # The matches of one pole do not show that the others are late too.
    for member in range(group.member_count):
        bit = 1 << member
        is_tested = excluded_mask & bit != 0 and delayed_mask != bit
        if is_tested and not _has_support(state, group, errors, member, ~bit, _CONFIRM_FAULT):
            return False
    # A pole that is late by almost a headway seems to be early.
    for member in range(group.member_count * (delayed_excess > 0)):
        is_reference = (active_mask & ~delayed_mask) >> member & 1
        if is_reference and _may_be_late(state, group, member, delayed_mask):
            return False
    return True


@kernel
def is_motion_confirmed(state: CalibrationState, group: Record) -> bool:
    """Return whether the candidate corrects one member that was seen to move, on newer samples.

    The samples from before the motion contradict its correction, so not all samples can match.
    """
    errors, mask = group.candidate.errors, group.candidate_mask
    for member in range(group.member_count):
        if mask == 1 << member and group.movement_log_odds[member] > MOVED_EVIDENCE:
            return _has_support(state, group, errors, member, ~mask, _CONFIRM_MOTION)
    return False


@kernel
def check_candidate_users(state: CalibrationState, group: Record) -> bool:
    """Return False if the candidate may join two lanes, and matches too few road users."""
    errors, mask = group.candidate.errors, group.candidate_mask
    if not find_corrected_members(group, errors) & mask:
        return True
    if needs_history(group):
        # Poles that agree show the same road users, so their pairs' summed support overrates them.
        agreed_mask = find_agreed_members(group, ALL_CATEGORIES_MASK)
        has_partner = mask & mask - 1 == 0 and agreed_mask & mask != 0
        is_tested, requirement = has_partner or is_joint_candidate(group), _CONFIRM_JOINT_SHIFT
    elif _rests_on_retested_members(state, group, mask) and (
        # A shift along the lane must not preempt a latency that waits for its confirmation.
        group.has_lag_evidence > 0 or _may_join_lanes(state, group, mask)
    ):
        is_tested, requirement = True, _CONFIRM_SECOND_FAULT
    else:  # Poles on adjacent pavements can agree on pedestrians by chance.
        agreed_mask = find_agreed_members(group, ALL_CATEGORIES_MASK & ~(1 << PEDESTRIAN_CATEGORY))
        is_tested, requirement = agreed_mask & mask == 0, _CONFIRM_FAULT
    return not is_tested or _has_any_support(state, group, errors, mask, requirement)
