"""Tests corrections on past traffic, unless they rest on two poles that have agreed.

Other poles may have a wrong survey, or watch different lanes or pavements whose traffic moves alike
for a while. The correction of a wrong survey also matches the road users from before it was
proposed. One that joins two lanes leaves them unmatched in the views of both poles, and the tracks
that it does match diverge again. Occlusion also leaves road users unmatched, but separates none.
"""

import cmath
import math
from typing import Final, NamedTuple

from polefuse.fusion.calibration.field_of_view import is_in_view
from polefuse.fusion.calibration.matching import (
    compute_residual,
    get_category,
    get_origin,
    get_position,
    get_sighting,
    measure_speed,
)
from polefuse.fusion.calibration.priors import Errors, find_corrected_members
from polefuse.fusion.calibration.search import copy_errors
from polefuse.fusion.calibration.state import (
    CATEGORY_COUNT,
    COMMON,
    HEADING,
    HISTORY_LENGTH,
    LATENCY,
    MAX_MEMBERS,
    PEDESTRIAN_CATEGORY,
    VEHICLE_CATEGORY,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

_REFUTED, _UNDECIDED, _ACCEPTED = range(3)

ALL_CATEGORIES_MASK: Final = (1 << CATEGORY_COUNT) - 1
# Poles that share the smallest and the largest road users also share cyclists.
_AGREEMENT_MASK: Final = 1 << PEDESTRIAN_CATEGORY | 1 << VEHICLE_CATEGORY

_PERIOD_FRAMES: Final = 9
_MAX_UPLOAD_AGE_FRAMES: Final = 3
_FAILED_SENSOR_FRAMES: Final = 15  # for which sightings from its last image may remain
_MIN_VEHICLE_SPEED_M_S: Final = 0.8
_MIN_PEDESTRIAN_SPEED_M_S: Final = 0.35
# Of two slots of a road user that starts or stops, one may stand while the other has this speed.
_MIN_PASSING_SPEED_M_S: Final = 3.0
_MAX_STANDING_M2_S2: Final = 1.5  # the velocity variance of a slot that is known to stand
# Of the moving sightings in other poles' views: the matches from which the views overlap.
_MIN_OVERLAP_COUNT: Final = 6
_MIN_OVERLAP_SHARE: Final = 0.6
# Adjacent pavements reach this share by chance, so past traffic must confirm it.
_MIN_CONFIRMED_OVERLAP_SHARE: Final = 0.25
_MIN_OVERLAP_RATIO: Final = 6.0  # distant vehicles in adjacent lanes reach about 2
# A slower sighting counts less, because one coincidence of pedestrians lasts for many samples.
_FULL_WEIGHT_SPEED_M_S: Final = 5.0
_OVERLAP_RETENTION: Final = 0.998  # per sighting
# A candidate with this lead from categories on which the poles have agreed needs no history.
_MIN_OVERLAP_LEAD: Final = 1.5
_MAX_LAG_SUPPORT_AGE_FRAMES: Final = 20
_FIT_GATE_M: Final = 5.0
_MIN_TOLERANCE_M: Final = 1.5
_TOLERANCE_SIGMAS: Final = 2.0
# The error of extrapolating over a latency: a share of the travel, and half an acceleration.
_TRAVEL_ERROR_SHARE: Final = 0.1
_MANOEUVRE_M_S2: Final = 0.75
# Detectors miss objects, so only this many consecutive misses of one slot are a contradiction.
_MIN_MISS_COUNT: Final = 3
_MAX_CONTRADICTIONS_PER_MATCH: Final = 0.15
# A sample with matches adds 1 to the support if they may be of parallel lanes or pavements.
_MIN_SUPPORT: Final = 15
_DISTINCT_SAMPLE_SUPPORT: Final = 3
# Poles that are shifted together show one coincidence in many pairs, before any contradiction.
_MIN_JOINT_SAMPLE_COUNT: Final = _MIN_SUPPORT // _DISTINCT_SAMPLE_SUPPORT
_MIN_PARALLEL_COSINE: Final = math.cos(math.radians(15))
_MIN_LANE_OFFSET_M: Final = 2.0
_MIN_PAVEMENT_OFFSET_M: Final = 8.0
# One pole may see a subset of the other's road users, which takes more support and fewer
# contradictions per match.
_MAX_SUBSET_RATIO: Final = 0.04
_MIN_SUBSET_SUPPORT: Final = 30
# Occlusion causes more contradictions. The support is then that of tracks: pairs of slots that
# match in _MIN_TRACK_SAMPLES consecutive samples. A divergence ends a match of two visible slots.
_MAX_OCCLUDED_RATIO: Final = 2.0
_MIN_TRACK_SAMPLES: Final = 3
_MIN_TRACK_SUPPORT: Final = 24
_MAX_DIVERGENCES_PER_TRACK: Final = 0.3
# Poles that have agreed measure the occlusion. Pairs with at most this multiple of their
# contradiction ratio add up their support.
_MAX_OCCLUSION_FACTOR: Final = 3.0
_MIN_OCCLUDED_SUPPORT: Final = 15
# A decoy is a sighting that is moved this far along its path, so only other road users match it.
# Matches are coincidences if they are a minority, and the decoys get this share as many.
_DECOY_OFFSET_M: Final = 4.0
_MIN_DECOY_SHARE: Final = 0.5
_MIN_DECOY_COUNT: Final = 3
# A latency under the surveyed poses replaces a shift if it reaches this share of its agreement.
_MIN_AGREEMENT_SHARE: Final = 0.85
_LAG_STEP_S: Final = 0.05
_MIN_LAG_STEPS: Final = 2
_MAX_LAG_STEPS: Final = 20
# A correction of all members applies to those that gain this share of the most that one gains.
_MIN_GAIN_SHARE: Final = 0.25
# A correction that past traffic has allowed is tested again at this many samples. It is withdrawn
# if they refute it with this many contradictions per match in the views of both poles.
_RETEST_COUNT: Final = 8 * HISTORY_LENGTH
_MIN_RETEST_DELAY_SAMPLES: Final = 8  # so that new road users decide, and not the same ones
_MIN_WITHDRAWAL_RATIO: Final = 2 * _MAX_CONTRADICTIONS_PER_MATCH


class Transform(NamedTuple):
    """Maps an offset p from one pole to shift_m + rotation p from another, which is lag_s newer."""

    shift_m: complex
    rotation: complex
    lag_s: float


class _Replay(NamedTuple):
    """How the moving objects of one pole appear in the samples of another."""

    support: int
    matched_sample_count: int
    contradiction_ratio: float  # per match
    track_support: int
    divergence_ratio: float  # per track
    is_partial: bool  # most samples that the other pole uploaded are incomplete
    is_coincidental: bool
    is_two_way: bool  # vehicle tracks match in opposite directions


@internal_kernel
def _is_moving(scene: Record, row: int) -> bool:
    is_vehicle = get_category(scene, row) == VEHICLE_CATEGORY
    min_m_s = _MIN_VEHICLE_SPEED_M_S if is_vehicle else _MIN_PEDESTRIAN_SPEED_M_S
    return measure_speed(scene, row) > min_m_s


@internal_kernel
def _write_sample(state: CalibrationState, group: Record, member: int) -> None:
    scene, errors, pole_row = state.scene[0], group.current.errors, group.pole_rows[member]
    monitor = state.monitors[pole_row]
    sample = state.history[pole_row, group.sample_count % HISTORY_LENGTH]
    start, end = scene.starts[member], scene.starts[member + 1]
    is_recent = scene.frame - monitor.covered_frame <= _MAX_UPLOAD_AGE_FRAMES
    sample.is_complete = is_recent and not monitor.is_frozen
    sample.row_count = end - start
    origin_m = get_origin(group, errors, member)
    rotation = cmath.rect(1.0, -errors[member, HEADING])
    for index in range(sample.row_count):
        row = start + index
        sample.offsets_m[index] = (get_position(scene, row) - origin_m) * rotation
        velocity_m_s = complex(scene.vx_m_s[row], scene.vy_m_s[row]) * rotation
        sample.velocities_m_s[index] = velocity_m_s if _is_moving(scene, row) else 0j
        sample.ages_s[index] = scene.age_s[row] - errors[member, LATENCY]
        sample.variances_m2[index] = (scene.xx_m2[row] + scene.yy_m2[row]) / 2
        sample.categories[index] = get_category(scene, row)
        sighting = get_sighting(scene, group, state.sightings, row)
        sample.slot_indices[index] = sighting.slot_index
        is_known = sighting.has_velocity and sighting.velocity_m2_s2 < _MAX_STANDING_M2_S2
        sample.is_standing[index] = is_known and not _is_moving(scene, row)


@internal_kernel
def has_upload(sample: Record) -> bool:
    """Return False if the pole of sample was off, blind or frozen, so that it missed nothing."""
    return bool(sample.is_complete or sample.row_count > 0)


@internal_kernel
def is_passing(own: Record, index: int, other: Record, row: int) -> bool:
    """Return whether other's row stands, and row index of own is too fast to be the same object."""
    return bool(other.is_standing[row] and abs(own.velocities_m_s[index]) > _MIN_PASSING_SPEED_M_S)


@kernel
def _append_samples(state: CalibrationState, group: Record) -> None:
    for member in range(group.member_count):
        _write_sample(state, group, member)
    group.sample_frames[group.sample_count % HISTORY_LENGTH] = state.scene[0].frame
    group.sample_count, group.sample_frame = group.sample_count + 1, state.scene[0].frame


@internal_kernel
def _get_pair_overlap(group: Record, first: int, second: int, category: int) -> Record:
    pair = min(first, second) * MAX_MEMBERS + max(first, second)
    return group.pair_overlaps[pair * CATEGORY_COUNT + category]


@internal_kernel
def _count_sighting(overlap: Record, is_matched: bool, speed_m_s: float) -> None:
    weight = min(speed_m_s / _FULL_WEIGHT_SPEED_M_S, 1.0)
    overlap.shared_count = _OVERLAP_RETENTION * overlap.shared_count + weight
    overlap.matched_count = _OVERLAP_RETENTION * overlap.matched_count + weight * is_matched


@internal_kernel
def _find_agreed_categories(group: Record, first: int, second: int) -> int:
    category_mask = 0
    for category in range(CATEGORY_COUNT):
        category_mask |= _get_pair_overlap(group, first, second, category).is_proven << category
    return category_mask


@kernel
def find_agreed_members(group: Record, category_mask: int) -> int:
    """Return the mask of the members that have agreed with another within category_mask."""
    mask = 0
    for second in range(group.member_count):
        for first in range(second):
            if _find_agreed_categories(group, first, second) & category_mask:
                mask |= 1 << first | 1 << second
    return mask


@internal_kernel
def has_agreement(group: Record, first: int, second: int, category: int) -> bool:
    """Return whether two members have shown that they see the same road users of category."""
    category_mask = _find_agreed_categories(group, first, second)
    return category_mask >> category & 1 == 1 or category_mask & _AGREEMENT_MASK == _AGREEMENT_MASK


@internal_kernel
def _is_pair_changed(group: Record, member_mask: int, first: int, second: int) -> bool:
    """Return whether a change of the members in member_mask shows between first and second.

    Part of a group is shifted or delayed as one, so the matches within that part prove nothing.
    """
    is_whole_group = member_mask == (1 << group.member_count) - 1
    return bool(is_whole_group or member_mask >> first & 1 != member_mask >> second & 1)


@internal_kernel
def has_agreed_witness(scene: Record, group: Record, row: int, gain: float) -> bool:
    """Return whether the candidate's gain on row concerns two poles that have agreed.

    The scene must hold the candidate's ratio_sums, and the witness_masks of group.current.
    """
    member, category = int(scene.members[row]), get_category(scene, row)
    for other in range(group.member_count):
        # A match that the candidate loses cannot be the source of a gain.
        is_lost = gain < 0 and scene.witness_masks[row] >> other & 1 == 1
        has_match = scene.ratio_sums[row, other] > 0 or is_lost
        is_changed = has_match and _is_pair_changed(group, group.candidate_mask, member, other)
        if is_changed and has_agreement(group, member, other, category):
            return True
    return False


@internal_kernel
def has_overlap_lead(group: Record) -> bool:
    """Return whether the candidate rests on matches between poles that have agreed."""
    return bool(group.candidate_overlap_lead >= _MIN_OVERLAP_LEAD)


@internal_kernel
def compute_transform(group: Record, errors: Errors, first: int, second: int) -> Transform:
    rotation = cmath.rect(1.0, -errors[second, HEADING])
    return Transform(
        (get_origin(group, errors, first) - get_origin(group, errors, second)) * rotation,
        cmath.rect(1.0, errors[first, HEADING]) * rotation,
        errors[first, LATENCY] - errors[second, LATENCY],
    )


@internal_kernel
def _compute_residual(
    transform: Transform, own: Record, index: int, other: Record, row: int
) -> tuple[complex, float]:
    """Return the residual of other's row against row index of own, and their interval."""
    interval_s = own.ages_s[index] - other.ages_s[row] + transform.lag_s
    # These do not depend on row, so a loop over rows computes them once.
    offset_m = transform.shift_m + transform.rotation * own.offsets_m[index]
    velocity_m_s = transform.rotation * own.velocities_m_s[index]
    if velocity_m_s == 0:  # a new slot has no velocity yet
        velocity_m_s = complex(other.velocities_m_s[row])
    return other.offsets_m[row] - offset_m - velocity_m_s * interval_s, interval_s


@internal_kernel
def _find_nearest(
    transform: Transform, own: Record, index: int, other: Record
) -> tuple[int, complex]:
    """Return other's row nearest to row index of own (or -1), and its residual."""
    best_row, best_residual_m, best_m2 = -1, 0j, math.inf
    for row in range(other.row_count):
        residual_m, _ = _compute_residual(transform, own, index, other, row)
        distance_m2 = residual_m.real**2 + residual_m.imag**2
        if distance_m2 < best_m2:
            best_row, best_residual_m, best_m2 = row, residual_m, distance_m2
    return best_row, best_residual_m


@internal_kernel
def _find_slot_row(sample: Record, slot_index: int) -> int:
    """Return the row of sample that has slot_index, or -1."""
    for row in range(sample.row_count * (slot_index != NO_SLOT)):
        if sample.slot_indices[row] == slot_index:
            return row
    return -1


@internal_kernel
def _fit_shift(
    transform: Transform, own: RecordArray, other: RecordArray, gate_m: float
) -> Transform:
    """Return transform, shifted by the mean of the moving objects' residuals below gate_m."""
    total_m, count = 0j, 0
    for position, sample in enumerate(own):
        for index in range(sample.row_count * (gate_m > 0)):
            if sample.velocities_m_s[index] != 0:
                row, residual_m = _find_nearest(transform, sample, index, other[position])
                if row >= 0 and abs(residual_m) < gate_m:
                    total_m, count = total_m + residual_m, count + 1
    shift_m = transform.shift_m + total_m / max(count, 1)
    return Transform(shift_m, transform.rotation, transform.lag_s)


@internal_kernel
def _score_sighting(
    transform: Transform, survey: Transform, own: Record, index: int, other: Record, row: int
) -> int:
    """Return the support that row index of own gets from other's row, or 0 if they do not match."""
    if row < 0:
        return 0
    residual_m, interval_s = _compute_residual(transform, own, index, other, row)
    speed_m_s = abs(own.velocities_m_s[index])
    direction = own.velocities_m_s[index] / speed_m_s
    to_path = (transform.rotation * direction).conjugate()
    if (other.velocities_m_s[row] * to_path).real < 0:  # they move in opposite directions
        return 0
    residual_m *= to_path
    sigma_m = math.sqrt(own.variances_m2[index] + other.variances_m2[row])
    across_m = max(_MIN_TOLERANCE_M, _TOLERANCE_SIGMAS * sigma_m)
    along_m = across_m + _TRAVEL_ERROR_SHARE * speed_m_s * abs(interval_s)
    along_m += _MANOEUVRE_M_S2 * interval_s**2
    if (residual_m.real / along_m) ** 2 + (residual_m.imag / across_m) ** 2 > 1:
        return 0
    change_m = transform.shift_m - survey.shift_m
    change_m += (transform.rotation - survey.rotation) * own.offsets_m[index]
    offset_m = (change_m * (survey.rotation * direction).conjugate()).imag
    is_parallel = (transform.rotation * survey.rotation.conjugate()).real > _MIN_PARALLEL_COSINE
    if own.categories[index] == VEHICLE_CATEGORY:
        return 1 if is_parallel and abs(offset_m) > _MIN_LANE_OFFSET_M else _DISTINCT_SAMPLE_SUPPORT
    return 1 if abs(offset_m) > _MIN_PAVEMENT_OFFSET_M else _DISTINCT_SAMPLE_SUPPORT


@internal_kernel
def _match_decoy(transform: Transform, own: Record, index: int, other: Record, sign: int) -> bool:
    """Return whether other matches the decoy of row index of own, ahead of it if sign is 1."""
    direction = transform.rotation * own.velocities_m_s[index] / abs(own.velocities_m_s[index])
    shift_m = transform.shift_m + sign * _DECOY_OFFSET_M * direction
    decoy = Transform(shift_m, transform.rotation, transform.lag_s)
    row, _ = _find_nearest(decoy, own, index, other)
    return _score_sighting(decoy, decoy, own, index, other, row) > 0


@kernel
def _replay_history(
    state: CalibrationState,
    group: Record,
    errors: Errors,
    members: tuple[int, int],
    category_mask: int,
    gate_m: float,
) -> _Replay:
    """Look for the moving objects of members[0] in the samples of members[1], under errors.

    The errors may be imprecise, so the pair is first aligned on its residuals below gate_m.
    """
    first, second = members
    count = min(group.sample_count, HISTORY_LENGTH)
    own_samples = state.history[group.pole_rows[first], :count]
    other_samples = state.history[group.pole_rows[second], :count]
    monitor = state.monitors[group.pole_rows[second]]
    survey = compute_transform(group, group.priors, first, second)
    transform = compute_transform(group, errors, first, second)
    transform = _fit_shift(transform, own_samples, other_samples, gate_m)
    transform = _fit_shift(transform, own_samples, other_samples, gate_m / 2)
    support = match_count = contradiction_count = complete_excess = 0
    track_support = track_count = divergence_count = matched_sample_count = 0
    moving_count = decoy_count = 0
    track_velocity_m_s, is_two_way = 0j, False
    for step in range(count):
        position = (group.sample_count + step) % count
        own, other = own_samples[position], other_samples[position]
        previous, sample_support = own_samples[(position + count - 1) % count], 0
        # A pole that is off, blind or frozen has no rows. That is not a partial upload.
        complete_excess += 1 if other.is_complete else -min(other.row_count, 1)
        for index in range(own.row_count):
            own.miss_counts[index] = own.match_counts[index] = 0
            own.partner_slots[index], category = NO_SLOT, own.categories[index]
            if own.velocities_m_s[index] == 0 or not category_mask >> category & 1:
                continue
            moving_count += 1
            decoy_count += _match_decoy(transform, own, index, other, 1 - 2 * (step & 1))
            last = _find_slot_row(previous, own.slot_indices[index]) if step else -1
            row = _find_slot_row(other, previous.partner_slots[last]) if last >= 0 else -1
            score = _score_sighting(transform, survey, own, index, other, row)
            if score:
                own.match_counts[index] = previous.match_counts[last]
            else:
                divergence_count += row >= 0
                row, _ = _find_nearest(transform, own, index, other)
                score = _score_sighting(transform, survey, own, index, other, row)
            offset_m = transform.shift_m + transform.rotation * own.offsets_m[index]
            if score:
                sample_support, match_count = max(sample_support, score), match_count + 1
                own.partner_slots[index] = other.slot_indices[row]
                own.match_counts[index] += 1
                if own.match_counts[index] == _MIN_TRACK_SAMPLES:
                    track_support, track_count = track_support + score, track_count + 1
                    if category == VEHICLE_CATEGORY:
                        velocity_m_s = complex(own.velocities_m_s[index])
                        is_two_way |= (velocity_m_s * track_velocity_m_s.conjugate()).real < 0
                        track_velocity_m_s = velocity_m_s
            elif has_upload(other) and is_in_view(monitor, offset_m, category):
                own.miss_counts[index] = 1 + (previous.miss_counts[last] if last >= 0 else 0)
                contradiction_count += own.miss_counts[index] >= _MIN_MISS_COUNT
        support += sample_support
        matched_sample_count += sample_support > 0
    has_decoys = decoy_count >= max(_MIN_DECOY_SHARE * match_count, _MIN_DECOY_COUNT)
    return _Replay(
        support,
        matched_sample_count,
        contradiction_count / max(match_count, 1),
        track_support,
        divergence_count / max(track_count, 1),
        complete_excess < 0,
        has_decoys and 2 * match_count < moving_count,
        is_two_way,
    )


@kernel
def _update_overlap(
    state: CalibrationState, group: Record, first: int, second: int, category: int
) -> None:
    """Set is_proven for two members and category, if enough matches are no coincidences."""
    overlap = _get_pair_overlap(group, first, second, category)
    share = _MIN_CONFIRMED_OVERLAP_SHARE if overlap.verdict == _ACCEPTED else _MIN_OVERLAP_SHARE
    min_count = max(_MIN_OVERLAP_COUNT - 0.5, share * overlap.shared_count)
    if overlap.is_proven or overlap.matched_count < min_count:
        return
    errors = group.current.errors
    forward = _replay_history(state, group, errors, (first, second), 1 << category, 0.0)
    backward = _replay_history(state, group, errors, (second, first), 1 << category, 0.0)
    is_coincidental = forward.is_coincidental or backward.is_coincidental
    overlap.is_proven = not is_coincidental


@kernel
def record_history(state: CalibrationState, group: Record) -> None:
    """Sample the scene if it has moving objects. It must hold witness_masks and dissent_masks."""
    scene = state.scene[0]
    if scene.frame - group.sample_frame < _PERIOD_FRAMES:
        return
    moving_count = 0
    for row in range(scene.starts[group.member_count]):
        if not _is_moving(scene, row):
            continue
        moving_count, category = moving_count + 1, get_category(scene, row)
        shared_mask = scene.witness_masks[row] | scene.dissent_masks[row]
        for other in range(group.member_count):
            if shared_mask >> other & 1:
                is_matched = scene.ratio_sums[row, other] > _MIN_OVERLAP_RATIO
                overlap = _get_pair_overlap(group, scene.members[row], other, category)
                _count_sighting(overlap, is_matched, measure_speed(scene, row))
    for category in range(CATEGORY_COUNT):
        for second in range(group.member_count):
            for first in range(second):
                _update_overlap(state, group, first, second, category)
    if moving_count:
        _append_samples(state, group)


@internal_kernel
def _is_uncontradicted(forward: _Replay, backward: _Replay) -> bool:
    ratio = max(forward.contradiction_ratio, backward.contradiction_ratio)
    return ratio <= _MAX_CONTRADICTIONS_PER_MATCH


@internal_kernel
def _is_occluded(replay: _Replay) -> bool:
    """Return whether occlusion explains the contradictions of replay."""
    is_continuous = replay.divergence_ratio <= _MAX_DIVERGENCES_PER_TRACK
    return is_continuous and replay.contradiction_ratio <= _MAX_OCCLUDED_RATIO


@internal_kernel
def _check_pair(forward: _Replay, backward: _Replay) -> int:
    """Return the verdict of one pair of poles. An object that was not sent counts as occluded."""
    if forward.is_coincidental and backward.is_coincidental:
        return _REFUTED
    for replay in (forward, backward):
        is_subset = replay.contradiction_ratio <= _MAX_SUBSET_RATIO
        if is_subset and replay.support >= _MIN_SUBSET_SUPPORT:
            return _ACCEPTED
    is_occluded = _is_occluded(forward) and _is_occluded(backward)
    if is_occluded and min(forward.track_support, backward.track_support) >= _MIN_TRACK_SUPPORT:
        return _ACCEPTED
    return _UNDECIDED if is_occluded or _is_uncontradicted(forward, backward) else _REFUTED


@internal_kernel
def _check_current_pair(forward: _Replay, backward: _Replay) -> int:
    """Return the verdict of one pair under group.current.

    At a small budget, only one pole sends an object on which both agree. Partial uploads therefore
    refute nothing, and need no support unless they have contradictions.
    """
    verdict = _check_pair(forward, backward)
    if not (forward.is_partial or backward.is_partial):
        return verdict
    return _ACCEPTED if _is_uncontradicted(forward, backward) else max(verdict, _UNDECIDED)


@internal_kernel
def _measure_occlusion(state: CalibrationState, group: Record, member_mask: int) -> float:
    """Return the highest mutual contradiction ratio of agreed pairs that member_mask preserves."""
    errors, max_ratio = group.current.errors, 0.0
    for second in range(group.member_count):
        for first in range(second):
            mask = _find_agreed_categories(group, first, second)
            if not mask or _is_pair_changed(group, member_mask, first, second):
                continue
            forward = _replay_history(state, group, errors, (first, second), mask, 0.0)
            backward = _replay_history(state, group, errors, (second, first), mask, 0.0)
            if _is_occluded(forward) and _is_occluded(backward):
                ratio = max(forward.contradiction_ratio, backward.contradiction_ratio)
                max_ratio = max(max_ratio, ratio)
    return max_ratio


@internal_kernel
def _get_occluded_support(forward: _Replay, backward: _Replay, max_ratio: float) -> int:
    """Return a pair's support, or 0 unless occlusion up to max_ratio explains its misses."""
    ratio = max(forward.contradiction_ratio, backward.contradiction_ratio)
    is_explained = ratio <= max_ratio and _is_occluded(forward) and _is_occluded(backward)
    return min(forward.support, backward.support) if is_explained else 0


@kernel
def _check_history(
    state: CalibrationState,
    group: Record,
    errors: Errors,
    member_mask: int,
    gate_m: float,
    is_joint: bool,
) -> int:
    """Return _REFUTED, _UNDECIDED or _ACCEPTED for errors, which change the members in member_mask.

    Pairs of poles without contradictions add up their support. So do occluded pairs, if poles that
    have agreed show occlusion and no pair refutes errors. If is_joint, several poles are shifted
    together. They measure the occlusion, so the tracks of one pair do not suffice.
    """
    max_ratio = _MAX_OCCLUSION_FACTOR * _measure_occlusion(state, group, member_mask)
    occluded_support = 0
    total_support, is_refuted, is_supported = 0, False, False
    for second in range(group.member_count):
        for first in range(second):
            if not _is_pair_changed(group, member_mask, first, second):
                continue
            mask = ALL_CATEGORIES_MASK
            forward = _replay_history(state, group, errors, (first, second), mask, gate_m)
            backward = _replay_history(state, group, errors, (second, first), mask, gate_m)
            verdict = _check_pair(forward, backward)
            support = max(forward.support, backward.support)
            if verdict == _ACCEPTED and not is_joint:
                return _ACCEPTED
            is_refuted |= verdict == _REFUTED
            is_supported |= verdict != _REFUTED and support > 0
            sample_count = max(forward.matched_sample_count, backward.matched_sample_count)
            if sample_count >= _MIN_JOINT_SAMPLE_COUNT * is_joint and verdict != _REFUTED:
                total_support += support * _is_uncontradicted(forward, backward)
                occluded_support += _get_occluded_support(forward, backward, max_ratio)
    has_occlusion = max_ratio > _MAX_CONTRADICTIONS_PER_MATCH
    if has_occlusion and not is_refuted and occluded_support >= _MIN_OCCLUDED_SUPPORT:
        return _ACCEPTED
    if total_support >= _MIN_SUPPORT:
        return _ACCEPTED
    return _REFUTED if is_refuted and not is_supported else _UNDECIDED


@internal_kernel
def needs_history(group: Record) -> bool:
    """Return whether the candidate is a correction that rests on poles that have not agreed."""
    corrected_mask = find_corrected_members(group, group.candidate.errors) & group.candidate_mask
    return corrected_mask != 0 and not has_overlap_lead(group)


@internal_kernel
def is_joint_candidate(group: Record) -> bool:
    """Return whether the candidate changes several members, but not all."""
    mask = group.candidate_mask
    return bool(mask & mask - 1 != 0 and mask != (1 << group.member_count) - 1)


@internal_kernel
def check_candidate_history(state: CalibrationState, group: Record) -> bool:
    """Return whether past traffic allows the group's candidate. Reject it if it is refuted."""
    errors, mask = group.candidate.errors, group.candidate_mask
    if not needs_history(group):
        return True
    verdict = _check_history(state, group, errors, mask, _FIT_GATE_M, is_joint_candidate(group))
    if verdict == _REFUTED:
        group.candidate_mask = 0
    group.candidate_deferred_frame = state.scene[0].frame
    return verdict == _ACCEPTED


@internal_kernel
def check_lag_history(state: CalibrationState, group: Record, mask: int, errors: Errors) -> bool:
    """Return whether past traffic allows errors, which delay the members in mask."""
    min_frame = max(state.scene[0].frame - _MAX_LAG_SUPPORT_AGE_FRAMES, 1)
    for second in range(group.member_count):
        for first in range(second):
            is_supported = group.lag_support_frames[first, second] >= min_frame
            if is_supported and _is_pair_changed(group, mask, first, second):
                return True
    verdict = _check_history(state, group, errors, mask, 0.0, False)
    if verdict == _REFUTED:
        group.lag_evidence[:] = 0.0
    return verdict == _ACCEPTED


@internal_kernel
def _may_share_users(state: CalibrationState, group: Record, first: int, second: int) -> bool:
    """Return whether two members have agreed, or past traffic allows it under group.current."""
    if _find_agreed_categories(group, first, second):
        return True
    errors = group.current.errors
    forward = _replay_history(state, group, errors, (first, second), ALL_CATEGORIES_MASK, 0.0)
    backward = _replay_history(state, group, errors, (second, first), ALL_CATEGORIES_MASK, 0.0)
    has_match = forward.support + backward.support > 0
    return has_match and _check_current_pair(forward, backward) != _REFUTED


@internal_kernel
def find_component(state: CalibrationState, group: Record, member: int) -> int:
    """Return the mask of the members that a chain of shared road users connects with member."""
    component_mask, visited_mask = 1 << member, 0
    while visited_mask != component_mask:
        for first in range(group.member_count):
            if (component_mask & ~visited_mask) >> first & 1:
                visited_mask |= 1 << first
                for second in range(group.member_count):
                    if not component_mask >> second & 1:
                        component_mask |= _may_share_users(state, group, first, second) << second
    return component_mask


@internal_kernel
def find_min_latency(group: Record, errors: Errors, member_mask: int) -> float:
    """Return the lowest latency beyond the priors among the members in member_mask."""
    min_s = math.inf
    for member in range(group.member_count):
        if member_mask >> member & 1:
            min_s = min(min_s, errors[member, LATENCY] - group.priors[member, LATENCY])
    return min_s


@kernel
def restrict_latency_change(state: CalibrationState, group: Record, previous: Errors) -> None:
    """Undo each delay since the errors previous that all members of a component have in common.

    A latency shows only between poles that share road users, so nothing supports such a delay.
    """
    errors, visited_mask = group.current.errors, 0
    for start in range(group.member_count):
        if visited_mask >> start & 1:
            continue
        mask = find_component(state, group, start)
        visited_mask |= mask
        previous_s = max(find_min_latency(group, previous, mask), 0.0)
        excess_s = max(find_min_latency(group, errors, mask) - previous_s, 0.0)
        for member in range(group.member_count):
            errors[member, LATENCY] -= excess_s * (mask >> member & 1)


@internal_kernel
def has_shifted_member(group: Record) -> bool:
    """Return whether group.current moves a member over _MIN_TOLERANCE_M from its prior."""
    errors, is_shifted = group.current.errors, False
    for member in range(group.member_count):
        shift_m = get_origin(group, errors, member) - get_origin(group, group.priors, member)
        is_shifted |= abs(shift_m) > _MIN_TOLERANCE_M
    return is_shifted


@kernel
def _measure_pair_agreement(
    state: CalibrationState, group: Record, errors: Errors, pair: tuple[int, int], sample_count: int
) -> float:
    """Count the matches of the newest sample_count samples, each weighted by its closeness."""
    first, second = pair
    transform, agreement = compute_transform(group, errors, first, second), 0.0
    for step in range(max(group.sample_count - sample_count, 0), group.sample_count):
        own = state.history[group.pole_rows[first], step % HISTORY_LENGTH]
        other = state.history[group.pole_rows[second], step % HISTORY_LENGTH]
        for index in range(own.row_count * (other.row_count > 0)):
            _, residual_m = _find_nearest(transform, own, index, other)
            agreement += max(0.0, 1 - (abs(residual_m) / _MIN_TOLERANCE_M) ** 4)
    return agreement


@internal_kernel
def _measure_agreement(
    state: CalibrationState, group: Record, errors: Errors, mask: int, sample_count: int
) -> float:
    """Sum the agreement of the members in mask with the others."""
    agreement = 0.0
    for second in range(group.member_count):
        for first in range(second):
            if mask >> first & 1 != mask >> second & 1:
                pair = first, second
                agreement += _measure_pair_agreement(state, group, errors, pair, sample_count)
    return agreement


@internal_kernel
def _is_correction_needed(
    state: CalibrationState, group: Record, errors: Errors, mask: int
) -> bool:
    """Return whether errors separates two members that are both in mask, or both outside it."""
    current, is_needed = group.current.errors, False
    for second in range(group.member_count):
        for first in range(second):
            if mask >> first & 1 == mask >> second & 1:
                pair = first, second
                before = _measure_pair_agreement(state, group, current, pair, HISTORY_LENGTH)
                after = _measure_pair_agreement(state, group, errors, pair, HISTORY_LENGTH)
                # One lost match can be a coincidence.
                is_needed |= after + 1 < _MIN_AGREEMENT_SHARE * before
    return is_needed


@internal_kernel
def _set_surveyed_lag(group: Record, errors: Errors, mask: int, lag_s: float) -> None:
    """Set errors to the surveyed poses, with the members in mask delayed by lag_s."""
    copy_errors(errors, group.current.errors, -1)
    for member in range(len(errors)):
        for column in (X, Y, HEADING, LATENCY):
            errors[member, column] = group.priors[member, column]
        errors[member, LATENCY] += lag_s * (mask >> member & 1)


@kernel
def replace_shift_by_lag(state: CalibrationState, group: Record) -> bool:
    """Restore the surveyed poses if a latency explains the scene and the history about as well.

    On traffic in one direction, a latency equals a shift along the lane. The scene must hold the
    rows of group.current. Overwrites the bridge, and returns whether group.current has changed.
    """
    _append_samples(state, group)
    current, errors = group.current.errors, state.bridge[0].current.errors
    best_mask, best_lag_s, best_agreement = 0, 0.0, 0.0
    for member in range(group.member_count):
        mask = 1 << member
        min_agreement = _MIN_AGREEMENT_SHARE * _measure_agreement(state, group, current, mask, 1)
        for step in range(_MIN_LAG_STEPS, _MAX_LAG_STEPS + 1):
            _set_surveyed_lag(group, errors, mask, step * _LAG_STEP_S)
            agreement = _measure_agreement(state, group, errors, mask, 1)
            if agreement > max(min_agreement, best_agreement):
                best_mask, best_lag_s, best_agreement = mask, step * _LAG_STEP_S, agreement
    if not best_mask:
        return False
    # The latency must also explain the history at least as well as the plain survey does.
    _set_surveyed_lag(group, errors, best_mask, 0.0)
    min_agreement = max(
        _measure_agreement(state, group, errors, best_mask, HISTORY_LENGTH),
        _MIN_AGREEMENT_SHARE * _measure_agreement(state, group, current, best_mask, HISTORY_LENGTH),
    )
    _set_surveyed_lag(group, errors, best_mask, best_lag_s)
    if _measure_agreement(state, group, errors, best_mask, HISTORY_LENGTH) < min_agreement:
        return False
    if _is_correction_needed(state, group, errors, best_mask):
        return False
    copy_errors(current, errors, -1)
    return True


@internal_kernel
def _measure_gain(state: CalibrationState, group: Record, previous: Errors, member: int) -> float:
    mask, count = 1 << member, _MIN_TRACK_SAMPLES
    agreement = _measure_agreement(state, group, group.current.errors, mask, count)
    return agreement - _measure_agreement(state, group, previous, mask, count)


@kernel
def restrict_pose_change(state: CalibrationState, group: Record, previous: Errors) -> None:
    """Undo a correction of the whole group for each surveyed member that gains little by it."""
    max_gain, mask = 0.0, 0
    for member in range(group.member_count):
        max_gain = max(max_gain, _measure_gain(state, group, previous, member))
    for member in range(group.member_count * (max_gain > 0)):
        sample = state.history[group.pole_rows[member], (group.sample_count - 1) % HISTORY_LENGTH]
        is_partial = sample.row_count > 0 and not sample.is_complete
        is_unsupported = _measure_gain(state, group, previous, member) < _MIN_GAIN_SHARE * max_gain
        has_moved = group.movement_log_odds[member] > 0
        mask |= (is_unsupported and not (is_partial or has_moved)) << member
    copy_errors(group.current.errors, previous, mask & ~find_corrected_members(group, previous))


@internal_kernel
def schedule_retests(group: Record, monitors: RecordArray) -> None:
    """Have later samples test the candidate. An anchor may move its correction to any member."""
    corrected_mask = find_corrected_members(group, group.current.errors) & ~group.candidate_mask
    first_count = group.sample_count + _MIN_RETEST_DELAY_SAMPLES
    group.retest_sample_count = max(group.retest_sample_count, first_count)
    for member in range(group.member_count):
        if not corrected_mask >> member & 1:
            monitors[group.pole_rows[member]].retest_count = _RETEST_COUNT


@internal_kernel
def find_retested_members(group: Record, monitors: RecordArray) -> int:
    """Return the mask of the members whose correction may still be withdrawn."""
    mask = 0
    for member in range(group.member_count):
        mask |= (monitors[group.pole_rows[member]].retest_count > 0) << member
    return mask & find_corrected_members(group, group.current.errors)


@kernel
def has_distinct_support(state: CalibrationState, group: Record, member_mask: int) -> bool:
    """Return whether matches that parallel lanes cannot explain connect member_mask with the rest.

    They are matches under group.current, so they may precede a new fault.
    """
    errors, mask = group.current.errors, ALL_CATEGORIES_MASK
    for second in range(group.member_count):
        for first in range(second):
            if not _is_pair_changed(group, member_mask, first, second):
                continue
            replay = _replay_history(state, group, errors, (first, second), mask, 0.0)
            sample_count = replay.matched_sample_count
            is_distinct = 2 * replay.support > (1 + _DISTINCT_SAMPLE_SUPPORT) * sample_count
            is_distinct |= replay.is_two_way  # vehicles that drive side by side have one direction
            if is_distinct and replay.support >= _MIN_SUPPORT and not replay.is_coincidental:
                return True
    return False


@internal_kernel
def reset_overlap_counts(group: Record, member_mask: int) -> None:
    """Forget the matches and misses from before a correction of the members in member_mask."""
    for second in range(group.member_count):
        for first in range(second):
            if _is_pair_changed(group, member_mask, first, second):
                for category in range(CATEGORY_COUNT):
                    overlap = _get_pair_overlap(group, first, second, category)
                    overlap.shared_count = overlap.matched_count = 0.0


@kernel
def record_blindness(group: Record, monitor: Record, member: int, is_partly_blind: bool) -> None:
    """Update monitor for its covered_frame. A sensor failure ends all agreements of member.

    The failed sensor may be the only one that shared road users with another pole.
    """
    if is_partly_blind and not monitor.is_partly_blind:
        monitor.sensor_failure_frame = monitor.covered_frame
    elapsed_frames = monitor.covered_frame - monitor.sensor_failure_frame
    if is_partly_blind and elapsed_frames <= _FAILED_SENSOR_FRAMES:
        for other in range(group.member_count):
            for category in range(CATEGORY_COUNT):
                overlap = _get_pair_overlap(group, member, other, category)
                overlap.is_proven = overlap.shared_count = overlap.matched_count = 0
                overlap.verdict = _UNDECIDED
    monitor.is_partly_blind = is_partly_blind
    if is_partly_blind:
        monitor.partly_blind_frame = monitor.covered_frame


@internal_kernel
def _has_blind_samples(state: CalibrationState, group: Record, member: int) -> bool:
    """Return whether member has been partly blind since the oldest sample."""
    position = max(group.sample_count - HISTORY_LENGTH, 0) % HISTORY_LENGTH
    monitor = state.monitors[group.pole_rows[member]]
    return bool(monitor.partly_blind_frame > group.sample_frames[position])


@internal_kernel
def postpone_retests(group: Record) -> None:
    """Wait until the samples from before a new fault are gone, since they refute its correction."""
    group.retest_sample_count = group.sample_count + HISTORY_LENGTH


@internal_kernel
def _find_refuted_component(state: CalibrationState, group: Record, member: int) -> int:
    """Return the members that match member, if at least as many others refute them. Otherwise 0."""
    errors, mask = group.current.errors, ALL_CATEGORIES_MASK
    component_mask, refuted_excess = 1 << member, -1
    for other in range(group.member_count):
        if other == member:
            continue
        forward = _replay_history(state, group, errors, (member, other), mask, _FIT_GATE_M)
        backward = _replay_history(state, group, errors, (other, member), mask, _FIT_GATE_M)
        ratio = min(forward.contradiction_ratio, backward.contradiction_ratio)
        if ratio > _MIN_WITHDRAWAL_RATIO and _check_current_pair(forward, backward) == _REFUTED:
            # The known views include those of failed sensors, whose misses refute nothing.
            is_blind = _has_blind_samples(state, group, member)
            is_blind |= _has_blind_samples(state, group, other)
            refuted_excess += not (is_blind or state.monitors[group.pole_rows[other]].is_excluded)
        elif forward.support + backward.support:
            component_mask, refuted_excess = component_mask | 1 << other, refuted_excess - 1
    return component_mask if refuted_excess >= 0 else 0


@kernel
def withdraw_refuted_corrections(state: CalibrationState, group: Record) -> int:
    """Restore the survey of poles whose retest fails, and return their mask. Call per sample."""
    errors, tested_mask = group.current.errors, find_retested_members(group, state.monitors)
    for member in range(group.member_count):
        monitor = state.monitors[group.pole_rows[member]]
        monitor.retest_count = max(monitor.retest_count - 1, 0)
    member = group.sample_count % group.member_count
    if not tested_mask >> member & 1 or group.sample_count < group.retest_sample_count:
        return 0
    mask = _find_refuted_component(state, group, member)
    if not mask or mask & ~tested_mask:
        return 0
    for other in range(group.member_count):
        if (tested_mask & ~mask) >> other & 1:
            other_mask = _find_refuted_component(state, group, other)
            mask |= 0 if other_mask & ~tested_mask else other_mask
    if mask == find_corrected_members(group, errors):
        errors[COMMON, HEADING] = group.priors[COMMON, HEADING]
    for first in range(group.member_count):
        if mask >> first & 1:
            for column in (X, Y, HEADING, LATENCY):
                errors[first, column] = group.priors[first, column]
        for second in range(first):
            for category in range(CATEGORY_COUNT * _is_pair_changed(group, mask, first, second)):
                overlap = _get_pair_overlap(group, first, second, category)
                overlap.is_proven = overlap.matched_count = 0
    return mask


@kernel
def discard_refuted_pairs(state: CalibrationState, group: Record) -> None:
    """Zero scene.pair_ratios where past traffic shows that two poles see different road users.

    Least squares would pull such poles together, and their residuals would count as noise. While
    that is undecided, this applies to the pairs that may be in different lanes.
    """
    scene, errors = state.scene[0], group.current.errors
    for pair in range(scene.pair_count):
        row, other = scene.pair_rows[pair, 0], scene.pair_rows[pair, 1]
        first, second = int(scene.members[row]), int(scene.members[other])
        category = max(get_category(scene, row), get_category(scene, other))
        overlap = _get_pair_overlap(group, first, second, category)
        if overlap.is_proven:
            continue
        if overlap.replay_frame != scene.frame:
            mask = 1 << category
            forward = _replay_history(state, group, errors, (first, second), mask, _FIT_GATE_M)
            backward = _replay_history(state, group, errors, (second, first), mask, _FIT_GATE_M)
            overlap.verdict = _check_current_pair(forward, backward)
            overlap.replay_frame = scene.frame
        x_m, y_m, _, _, _, _, _ = compute_residual(scene, row, other)
        is_distant = x_m**2 + y_m**2 > _MIN_LANE_OFFSET_M**2
        if overlap.verdict == _REFUTED or (overlap.verdict == _UNDECIDED and is_distant):
            scene.pair_ratios[pair] = 0.0
