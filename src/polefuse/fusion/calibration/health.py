"""Decides which poles to search for large errors, and which cannot be reconciled at all.

The absence of agreement proves nothing, since the road may be empty or the budget small. A pole is
inconsistent only if its uploads keep lacking objects that two other poles agree on,
in many directions in which it should see them.
"""

import cmath
from typing import Final

from polefuse.fusion.calibration.continuity import MOVED_EVIDENCE, expire_movement
from polefuse.fusion.calibration.field_of_view import add_miss, compute_visibility, is_in_view
from polefuse.fusion.calibration.history import (
    ALL_CATEGORIES_MASK,
    find_agreed_members,
    has_agreement,
)
from polefuse.fusion.calibration.matching import (
    get_category,
    get_origin,
    get_position,
    measure_speed,
)
from polefuse.fusion.calibration.priors import find_corrected_members
from polefuse.fusion.calibration.state import HEADING
from polefuse.fusion.poles import BEARING_BIN_COUNT, find_bearing_bin
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

_EVEN_RATIO: Final = 2.0  # the likelihood ratio at which a match counts half
_MAX_RANGE_M: Final = 36.0
_MIN_EXISTENCE: Final = 0.9
_FAST_SPEED_M_S: Final = 4.0
# Evidence of inconsistency per second and missed object. A bin holds at most 1, so that one
# obstruction cannot exclude a pole.
_MISS_RATE: Final = 1.5
_MATCH_RATE: Final = 3.0
_RECOVERY_RATE: Final = 2.0
_ZERO_MISS_RATE: Final = 15.0  # per second without misses, however few the objects
_INCONSISTENT_EVIDENCE: Final = 7.0
# A correction this large is often a fit to coincidences, so less evidence excludes its pole.
_DISPLACED_M: Final = 6.0
_DISPLACED_EVIDENCE: Final = 4.0
_RECOVERED_EVIDENCE: Final = 1.0
# A pole without any token is expected to see this far around the centre, if it faces that way.
_CENTRE_RADIUS_M: Final = 13.0
_FACING_COSINE: Final = 0.7
# A pole is expected to match at most this many sightings for each in another's known view.
_MAX_SHARED_RATIO: Final = 4
_MIN_SEPARATE_SHARE: Final = 0.25  # of a pole's sightings, outside the views of all others
# A pole becomes suspect below this share of the sector's rates.
_TOLERATED_SHARE: Final = 0.75
INITIAL_MATCH_RATE: Final = 0.85
INITIAL_DETECTION_RATE: Final = 0.6
_MIN_MATCH_RATE: Final = 0.6
_RATE_GAIN: Final = 0.0002
_FULL_EXPOSURE_ROWS: Final = 16
_MAX_EXCESS: Final = 50.0
_SEARCH_BACKOFF: Final = 1.4
_SURVEY_TOLERANCE_M: Final = 1.0
_MOVED_RATE: Final = 3.0  # suspicion per second of a pole that has moved and is not corrected


@internal_kernel
def _find_witnesses(scene: Record, group: Record, monitors: RecordArray) -> None:
    """Set each row's witness_masks and dissent_masks."""
    row_count, errors = scene.starts[group.member_count], group.current.errors
    scene.witness_masks[:row_count] = 0
    scene.dissent_masks[:row_count] = 0
    for member in range(group.member_count):
        monitor, origin_m = monitors[group.pole_rows[member]], get_origin(group, errors, member)
        rotation = cmath.rect(1.0, -errors[member, HEADING])
        for row in range(row_count):
            if scene.ratio_sums[row, member] > _EVEN_RATIO:
                scene.witness_masks[row] |= 1 << member
            elif scene.members[row] != member:
                offset_m = (get_position(scene, row) - origin_m) * rotation
                is_dissent = is_in_view(monitor, offset_m, get_category(scene, row))
                scene.dissent_masks[row] |= is_dissent << member


@internal_kernel
def _count_matched_rows(
    scene: Record, sector: Record, member: int, rate_gain: float
) -> tuple[int, int]:
    """Return how many of member's sightings another pole has too, and how many it could have."""
    count = shared_count = 0
    for row in range(scene.starts[member], scene.starts[member + 1]):
        is_matched = scene.witness_masks[row] != 0
        count += is_matched
        shared_count += is_matched or scene.dissent_masks[row] != 0
        sector.match_rate += rate_gain * (is_matched - sector.match_rate)
    row_count = scene.starts[member + 1] - scene.starts[member]
    return count, min(row_count, _MAX_SHARED_RATIO * shared_count)


@internal_kernel
def _is_contradicted(scene: Record, member: int) -> bool:
    """Return whether most of member's sightings are unmatched, although in another pole's view."""
    count = 0
    for row in range(scene.starts[member], scene.starts[member + 1]):
        count += scene.witness_masks[row] == 0 and scene.dissent_masks[row] != 0
    return bool(2 * count > scene.starts[member + 1] - scene.starts[member])


@internal_kernel
def _may_watch_another_street(scene: Record, group: Record, member: int) -> bool:
    """Return whether member has never agreed or moved, and sees much that no other pole can."""
    count = 0
    for row in range(scene.starts[member], scene.starts[member + 1]):
        count += scene.witness_masks[row] | scene.dissent_masks[row] == 0
    if count <= _MIN_SEPARATE_SHARE * (scene.starts[member + 1] - scene.starts[member]):
        return False
    has_moved = group.movement_log_odds[member] > MOVED_EVIDENCE
    return not (has_moved or find_agreed_members(group, ALL_CATEGORIES_MASK) >> member & 1)


@internal_kernel
def _count_misses(
    scene: Record,
    group: Record,
    sector: Record,
    monitor: Record,
    member: int,
    trusted_mask: int,
    elapsed_s: float,
) -> tuple[float, float, float]:
    """Count the objects of two other poles that member lacks, for a time of elapsed_s.

    Return the numbers that it has and lacks, and how many more fast ones it lacks than is usual.
    """
    origin_m = get_origin(group, group.current.errors, member)
    rotation = cmath.rect(1.0, -group.current.errors[member, HEADING])
    witness_mask = trusted_mask & ~(1 << member)
    # Without two trusted witnesses, excluded poles must be able to confirm each other.
    if monitor.is_inconsistent and not witness_mask & witness_mask - 1:
        witness_mask = ~(1 << member)
    match_count = miss_count = excess = 0.0
    is_empty = scene.starts[member] == scene.starts[member + 1]
    is_contradicted = _is_contradicted(scene, member)
    is_separate = _may_watch_another_street(scene, group, member)
    for row in range(scene.starts[group.member_count]):
        offset_m = (get_position(scene, row) - origin_m) * rotation
        witnesses = scene.witness_masks[row] & witness_mask
        # Of the rows of one object, the one of the first pole counts.
        own_bit = 1 << scene.members[row]
        if not witness_mask & own_bit or witnesses & own_bit - 1:
            continue
        # Against a pole whose view has moved, one that has not moved and has agreed is enough.
        log_odds = group.movement_log_odds[member] - group.movement_log_odds[scene.members[row]]
        if not witnesses and not (
            log_odds > MOVED_EVIDENCE
            and trusted_mask & own_bit
            and has_agreement(group, member, int(scene.members[row]), get_category(scene, row))
        ):
            continue
        ratio = scene.ratio_sums[row, member]
        match = ratio / (ratio + _EVEN_RATIO)
        match_count += match
        # Two poles' clutter coincides now and then, but the filter does not confirm it.
        is_unconfirmed = scene.existence[row] < _MIN_EXISTENCE and trusted_mask & own_bit
        if is_unconfirmed or offset_m.real**2 + offset_m.imag**2 > _MAX_RANGE_M**2:
            continue
        index = find_bearing_bin(offset_m.real, offset_m.imag)
        is_expected = compute_visibility(monitor, index) > 0.6
        is_in_range = is_in_view(monitor, offset_m, get_category(scene, row))
        if is_empty and abs(get_position(scene, row) - group.centre_m) < _CENTRE_RADIUS_M:
            ahead_m = (offset_m * monitor.axis.conjugate()).real
            is_expected |= ahead_m > _FACING_COSINE * abs(offset_m)
            is_expected, is_in_range = is_expected or is_in_range, True
        if is_expected:
            miss_count += 1 - match
            # A latency displaces only the fast objects.
            speed_weight = min(measure_speed(scene, row) / _FAST_SPEED_M_S, 2.0) ** 2
            excess += (_TOLERATED_SHARE * sector.detection_rate - match) * speed_weight
            if not monitor.is_excluded:
                sector.detection_rate += _RATE_GAIN * (match - sector.detection_rate)
            # A miss means little where all poles miss much, as at night or at a small budget.
            surprise = max(0.0, 2.5 * sector.detection_rate - 0.5) * (1 - match)
            # Beyond its range, a pole may face another street. A contradicted range may be wrong.
            surprise *= (is_in_range or is_contradicted) and not is_separate
            evidence = monitor.miss_evidence[index] + _MISS_RATE * elapsed_s * surprise
            monitor.miss_evidence[index] = min(evidence, 1.0)
        add_miss(monitor, index, 10 * elapsed_s * (1 - match) * (trusted_mask >> member & 1))
    return match_count, miss_count, excess


@internal_kernel
def _update_consistency(
    monitor: Record, match_count: float, miss_count: float, offset_m: float, elapsed_s: float
) -> None:
    """Remove the evidence that the matches refute, and set is_inconsistent."""
    total = 0.0
    for index in range(BEARING_BIN_COUNT):
        total += monitor.miss_evidence[index]
    rate = match_count * (_RECOVERY_RATE if monitor.is_inconsistent else _MATCH_RATE)
    rate += _ZERO_MISS_RATE * (match_count / (match_count + miss_count + 0.1)) ** 6
    remaining = min(max(0.0, total - rate * elapsed_s), 1.5 * _INCONSISTENT_EVIDENCE)
    for index in range(BEARING_BIN_COUNT):
        evidence = monitor.miss_evidence[index] * remaining / (total + 1e-6)
        monitor.miss_evidence[index] = evidence * (evidence > 1e-4)
    threshold = _DISPLACED_EVIDENCE if offset_m > _DISPLACED_M else _INCONSISTENT_EVIDENCE
    threshold = _RECOVERED_EVIDENCE if monitor.is_inconsistent else threshold
    monitor.is_inconsistent = remaining > threshold


@kernel
def check_members(
    scene: Record,
    group: Record,
    sector: Record,
    monitors: RecordArray,
    trusted_mask: int,
    elapsed_s: float,
) -> None:
    """Update the monitor of each member that has uploaded since group.compared_frame."""
    _find_witnesses(scene, group, monitors)
    corrected_mask = find_corrected_members(group, group.current.errors)
    full_count = _FULL_EXPOSURE_ROWS
    for member in range(group.member_count):
        full_count = max(full_count, scene.starts[member + 1] - scene.starts[member])
    for member in range(group.member_count):
        monitor = monitors[group.pole_rows[member]]
        if monitor.upload_frame <= group.compared_frame or monitor.is_frozen:
            continue
        row_count = scene.starts[member + 1] - scene.starts[member]
        rate_gain = _RATE_GAIN * (not monitor.is_excluded)
        matched_row_count, shared_count = _count_matched_rows(scene, sector, member, rate_gain)
        # A wrong correction can turn a view away from all others, so it must keep its matches.
        shared_count = row_count if corrected_mask >> member & 1 else shared_count
        # A partial upload lacks objects by design. It counts as far as its own tokens are wrong.
        exposure = 1.0 if monitor.is_complete else (row_count - matched_row_count) / full_count
        match_count, miss_count, excess = _count_misses(
            scene, group, sector, monitor, member, trusted_mask, exposure * elapsed_s
        )
        match_count = match_count if monitor.is_complete else matched_row_count
        offset_m = get_origin(group, group.current.errors, member)
        offset_m -= get_origin(group, group.priors, member)
        _update_consistency(monitor, match_count, miss_count, abs(offset_m), elapsed_s)
        excess = monitor.missed_excess + elapsed_s * excess
        monitor.missed_excess = min(max(0.0, excess), _MAX_EXCESS)
        tolerated_count = _TOLERATED_SHARE * max(sector.match_rate, _MIN_MATCH_RATE) * shared_count
        excess = elapsed_s * (tolerated_count - matched_row_count)
        monitor.unmatched_excess = min(max(0.0, monitor.unmatched_excess + excess), _MAX_EXCESS)
        if not monitor.is_inconsistent and abs(offset_m) < _SURVEY_TOLERANCE_M:
            expire_movement(monitor, elapsed_s)
        # Two poles that have moved alike match each other, which must not end the suspicion.
        if group.movement_log_odds[member] > MOVED_EVIDENCE and not monitor.is_corrected:
            monitor.moved_excess = min(monitor.moved_excess + _MOVED_RATE * elapsed_s, _MAX_EXCESS)
        if compute_suspicion(monitor) == 0:
            monitor.search_count = max(0.0, monitor.search_count - elapsed_s)


@internal_kernel
def mark_inconsistent(monitor: Record) -> None:
    """Exclude the pole until its matches have removed the maximum evidence."""
    monitor.miss_evidence[:] = 1.0
    monitor.is_inconsistent = True


@internal_kernel
def is_confirmed(monitor: Record) -> bool:
    """Return whether the pole agrees so well that the others may be corrected to match it."""
    return bool(not monitor.is_excluded and monitor.miss_evidence.sum() < _RECOVERED_EVIDENCE)


@internal_kernel
def compute_suspicion(monitor: Record) -> float:
    """Return the disagreement since the pole's last search, less after each fruitless search."""
    excess = monitor.missed_excess + monitor.unmatched_excess + monitor.moved_excess
    return float(excess / _SEARCH_BACKOFF**monitor.search_count) if excess > 0 else 0.0


@internal_kernel
def record_search(monitor: Record, frame: int) -> None:
    """Start counting the pole's disagreement again."""
    monitor.missed_excess = monitor.unmatched_excess = monitor.moved_excess = 0.0
    monitor.search_frame, monitor.search_count = frame, min(monitor.search_count + 1, 12.0)


@internal_kernel
def clear_evidence(monitor: Record) -> None:
    """Forget what a pole's replaced errors caused. Only matches end its inconsistency."""
    monitor.missed_counts[:] = 0.0
    monitor.missed_excess = monitor.unmatched_excess = monitor.moved_excess = 0.0
    monitor.is_corrected = True
    monitor.log_variance = monitor.variance_information = 0.0
