"""Excludes a pole that the others single out, before any search has explained its errors.

The absence of agreement proves nothing, since the road may be empty or the budget small. A pole is
inconsistent only if its uploads keep lacking objects that two other poles agree on,
in many directions in which it should see them, and no pole agrees with most of its own.
A pole that has never agreed may watch another street, or other lanes within the same view.
"""

import cmath
from typing import Final

from polefuse.fusion.calibration.agreement import EVEN_RATIO, get_pair
from polefuse.fusion.calibration.field_of_view import add_miss, compute_visibility, is_in_view
from polefuse.fusion.calibration.knocks import is_random
from polefuse.fusion.calibration.matching import (
    get_category,
    get_origin,
    get_position,
    measure_speed,
)
from polefuse.fusion.calibration.sighting_log import is_on_path
from polefuse.fusion.calibration.state import HEADING, LOG_LENGTH, MOVED_EVIDENCE
from polefuse.fusion.poles import BEARING_BIN_COUNT, find_bearing_bin
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

_MAX_RANGE_M: Final = 36.0
_MIN_EXISTENCE: Final = 0.9
# Evidence of inconsistency per second and missed object. A bin holds at most 1, so that one
# obstruction cannot exclude a pole.
_MISS_RATE: Final = 1.5
_MATCH_RATE: Final = 3.0
_RECOVERY_RATE: Final = 2.0
_ZERO_MISS_RATE: Final = 15.0  # per second without misses, however few the objects
_INCONSISTENT_EVIDENCE: Final = 7.0
_RECOVERED_EVIDENCE: Final = 1.0
# A pole without any token is expected to see this far around the centre, if it faces that way.
_CENTRE_RADIUS_M: Final = 13.0
_FACING_COSINE: Final = 0.7
_MIN_SEPARATE_SHARE: Final = 0.25  # of a pole's sightings, outside the views of all others
# A pole with this many logged points has paths. A cumulative sum gains the seconds for which it
# lacks a moving object on them, and loses a share of those for which it lacks one elsewhere.
_MIN_PATH_POINT_COUNT: Final = 32
_OFF_PATH_SHARE: Final = 0.1
_PATH_EVIDENCE: Final = 2.0
INITIAL_DETECTION_RATE: Final = 0.6
_RATE_GAIN: Final = 0.0002
_FULL_EXPOSURE_ROWS: Final = 16


@internal_kernel
def _classify_rows(scene: Record, member: int) -> tuple[int, int, int]:
    """Count member's sightings: matched, unmatched in another's view, and outside all views."""
    matched_count = contradicted_count = 0
    for row in range(scene.starts[member], scene.starts[member + 1]):
        matched_count += scene.witness_masks[row] != 0
        contradicted_count += scene.witness_masks[row] == 0 and scene.dissent_masks[row] != 0
    row_count = scene.starts[member + 1] - scene.starts[member]
    return matched_count, contradicted_count, row_count - matched_count - contradicted_count


@internal_kernel
def _find_verified_members(group: Record, member: int) -> int:
    mask = 0
    for other in range(group.member_count):
        mask |= int(get_pair(group, member, other).is_verified) << other
    return mask


@internal_kernel
def _count_misses(
    scene: Record,
    group: Record,
    sector: Record,
    monitor: Record,
    points: RecordArray,
    member: int,
    trusted_mask: int,
    elapsed_s: float,
) -> tuple[float, float]:
    """Count the objects of two other poles that member lacks, for a time of elapsed_s.

    points is its sighting log. Return the numbers that it has and lacks.
    """
    origin_m = get_origin(group, group.estimate.errors, member)
    rotation = cmath.rect(1.0, -group.estimate.errors[member, HEADING])
    witness_mask = trusted_mask & ~(1 << member)
    # Without two trusted witnesses, excluded poles must be able to confirm each other.
    if monitor.is_inconsistent and not witness_mask & witness_mask - 1:
        witness_mask = ~(1 << member)
    match_count = miss_count = 0.0
    row_count = scene.starts[member + 1] - scene.starts[member]
    matched_count, contradicted_count, separate_count = _classify_rows(scene, member)
    is_empty, is_contradicted = row_count == 0, 2 * contradicted_count > row_count
    verified_mask, is_matched = _find_verified_members(group, member), 2 * matched_count > row_count
    is_unrelated = not verified_mask and group.movement_log_odds[member] <= MOVED_EVIDENCE
    is_unrelated &= not (is_matched or monitor.is_inconsistent or is_random(monitor))
    # Views by bearing and range cannot resolve a detector that is masked to some lanes.
    has_other_lanes = (
        len(points) >= _MIN_PATH_POINT_COUNT and monitor.path_evidence < _PATH_EVIDENCE
    )
    is_exempt = is_unrelated and (
        has_other_lanes or separate_count > _MIN_SEPARATE_SHARE * row_count
    )
    is_exempt |= is_matched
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
            log_odds > MOVED_EVIDENCE and trusted_mask & own_bit and verified_mask & own_bit
        ):
            continue
        ratio = scene.ratio_sums[row, member]
        match = ratio / (ratio + EVEN_RATIO)
        match_count += match
        # Two poles' clutter coincides now and then, but the filter does not confirm it.
        is_unconfirmed = scene.existence[row] < _MIN_EXISTENCE and trusted_mask & own_bit
        if is_unconfirmed or offset_m.real**2 + offset_m.imag**2 > _MAX_RANGE_M**2:
            continue
        if is_unrelated and measure_speed(scene, row) > 0:
            velocity_m_s = complex(scene.vx_m_s[row], scene.vy_m_s[row]) * rotation
            gain = (
                (1 - match) * is_on_path(points, offset_m, velocity_m_s) - _OFF_PATH_SHARE - match
            )
            evidence = monitor.path_evidence + gain * elapsed_s
            monitor.path_evidence = min(max(evidence, 0.0), 2 * _PATH_EVIDENCE)
        index = find_bearing_bin(offset_m.real, offset_m.imag)
        is_expected = compute_visibility(monitor, index) > 0.6
        is_in_range = is_in_view(monitor, offset_m, get_category(scene, row))
        if is_empty and abs(get_position(scene, row) - group.centre_m) < _CENTRE_RADIUS_M:
            ahead_m = (offset_m * monitor.axis.conjugate()).real
            is_expected |= ahead_m > _FACING_COSINE * abs(offset_m)
            is_expected, is_in_range = is_expected or is_in_range, True
        if is_expected:
            miss_count += 1 - match
            if not monitor.is_excluded:
                sector.detection_rate += _RATE_GAIN * (match - sector.detection_rate)
            # A miss means little where all poles miss much, as at night or at a small budget.
            surprise = max(0.0, 2.5 * sector.detection_rate - 0.5) * (1 - match)
            # Beyond its range, a pole may face another street. A contradicted range may be wrong.
            surprise *= (is_in_range or is_contradicted) and not is_exempt
            # A pole that shares road users with some poles may be masked against the others.
            surprise *= not verified_mask or verified_mask & (witnesses | own_bit) != 0
            evidence = monitor.miss_evidence[index] + _MISS_RATE * elapsed_s * surprise
            monitor.miss_evidence[index] = min(evidence, 1.0)
        add_miss(monitor, index, 10 * elapsed_s * (1 - match) * (trusted_mask >> member & 1))
    return match_count, miss_count


@internal_kernel
def _update_consistency(
    monitor: Record, match_count: float, miss_count: float, elapsed_s: float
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
    threshold = _RECOVERED_EVIDENCE if monitor.is_inconsistent else _INCONSISTENT_EVIDENCE
    monitor.is_inconsistent = remaining > threshold or monitor.has_turned_sensor


@kernel
def check_members(
    scene: Record,
    group: Record,
    sector: Record,
    monitors: RecordArray,
    logs: RecordArray,
    trusted_mask: int,
    elapsed_s: float,
) -> None:
    """Update the monitor of each member that has uploaded since group.compared_frame."""
    full_count = _FULL_EXPOSURE_ROWS
    for member in range(group.member_count):
        full_count = max(full_count, scene.starts[member + 1] - scene.starts[member])
    for member in range(group.member_count):
        monitor = monitors[group.pole_rows[member]]
        if monitor.upload_frame <= group.compared_frame or monitor.is_frozen:
            continue
        row_count = scene.starts[member + 1] - scene.starts[member]
        matched_row_count = _classify_rows(scene, member)[0]
        # A partial upload lacks objects by design. It counts as far as its own tokens are wrong.
        exposure = 1.0 if monitor.is_complete else (row_count - matched_row_count) / full_count
        points = logs[group.pole_rows[member], : min(monitor.log_count, LOG_LENGTH)]
        match_count, miss_count = _count_misses(
            scene, group, sector, monitor, points, member, trusted_mask, exposure * elapsed_s
        )
        match_count = match_count if monitor.is_complete else matched_row_count
        _update_consistency(monitor, match_count, miss_count, elapsed_s)
