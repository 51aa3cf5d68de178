"""Keeps running statistics of whether two poles of a group see the same moving road users.

All are in units of independent sightings, of which a road user yields one for each 8 m of travel.

- agreement is a bounded log-likelihood ratio. Above PROBABLE_AGREEMENT, the pair is verified by
  its tracks, because single sightings also match by chance.
- suspicion is the cumulative sum (CUSUM) of the matches that are missing, relative to the pair's
  usual match rate. It decides when the pair is searched for a large error.
- contradiction is the CUSUM of the first pole's sightings that the second lacks within its view.
"""

import cmath
from typing import Final

import numpy as np

from polefuse.fusion.calibration.field_of_view import is_in_view
from polefuse.fusion.calibration.matching import (
    compute_residual,
    get_category,
    get_origin,
    get_position,
    measure_length,
    measure_novelty,
    measure_speed,
)
from polefuse.fusion.calibration.state import (
    ERROR_COUNT,
    HEADING,
    LATENCY,
    MAX_MEMBERS,
    MAX_SIGHTING_AGE_FRAMES,
    VEHICLE_CATEGORY,
)
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

EVEN_RATIO: Final = 2.0  # the likelihood ratio at which a match counts half
PROBABLE_AGREEMENT: Final = 6.0
MAX_AGREEMENT: Final = 8.0
_MIN_AGREEMENT: Final = -20.0
_MIN_EXCLUDED_AGREEMENT: Final = -2.0  # so a repaired pole returns soon
_UNRELATED_AGREEMENT: Final = -1.0
_MISS_COST: Final = 0.35  # so agreement grows if over a quarter of the shared sightings match
_CROWD_MISS_COST: Final = 1.5  # on a busy pavement, a third of the sightings match by chance
_PARTIAL_UPLOAD_WEIGHT: Final = 0.3  # of a miss, if the pole may not have sent the object
MAX_CONTRADICTION: Final = 60.0  # about eight vehicles
_MATCH_REFUTATION: Final = 8.0
INITIAL_MATCH_RATE: Final = 0.6
_RATE_GAIN: Final = 0.01
_TOLERATED_SHARE: Final = 0.7  # of the match rate
_MIN_EXPECTED_RATE: Final = 0.2  # so poles that never match are searched again, as traffic passes
# The suspicion from which a pair is searched, by its number of failed searches.
SEARCH_THRESHOLDS: Final = 2.0 * 1.4 ** np.arange(6)
NEW_POLE_SHARE: Final = 0.4  # of those, for the first searches of a pole that agrees with no other
_MAX_ELAPSED_S: Final = 2.0
# A small turn or latency keeps many matches, but leaves unmatched sightings close together.
_NEAR_MISS_SUSPICION: Final = 1.2
_NEAR_MISS_M: Final = 3.0
_NEAR_MISS_S: Final = 0.7  # of travel, in addition
_PROPOSAL_SUSPICION: Final = 0.25  # a pole with a proposal may be repaired at any time
MIN_SUSPECT_LAG_S: Final = 0.12
_MIN_LAG_SIGMAS: Final = 2.5
_LAG_SUSPICION: Final = 7.0  # enough for a search of a dormant group
_MIN_LANE_OFFSET_M: Final = 1.5


@internal_kernel
def get_pair(group: Record, member: int, other: int) -> Record:
    """Return the record that compares the sightings of member with those of other."""
    return group.pairs[member * MAX_MEMBERS + other]


@internal_kernel
def measure_priority(pair: Record, kind: int) -> float:
    """Return a suspicion as a share of the one from which the pair is searched."""
    is_urgent = kind and pair.is_verified  # Searches for a repair must not delay a second fault.
    index = min(pair.failed_search_count, 1) if is_urgent else pair.failed_search_count
    return float(pair.suspicions[kind] / SEARCH_THRESHOLDS[index])


@internal_kernel
def _find_witnesses(scene: Record, group: Record, monitors: RecordArray) -> None:
    """Set each row's witness_masks and dissent_masks."""
    row_count, errors = scene.starts[group.member_count], group.estimate.errors
    scene.witness_masks[:row_count] = 0
    scene.dissent_masks[:row_count] = 0
    for member in range(group.member_count):
        monitor, origin_m = monitors[group.pole_rows[member]], get_origin(group, errors, member)
        rotation = cmath.rect(1.0, -errors[member, HEADING])
        for row in range(row_count):
            if scene.ratio_sums[row, member] > EVEN_RATIO:
                scene.witness_masks[row] |= 1 << member
            elif scene.members[row] != member:
                offset_m = (get_position(scene, row) - origin_m) * rotation
                is_dissent = is_in_view(monitor, offset_m, get_category(scene, row))
                scene.dissent_masks[row] |= is_dissent << member


@internal_kernel
def _is_near_miss(scene: Record, row: int, other: int) -> bool:
    """Return whether row and a sighting of other are close and move alike, but match nothing."""
    if scene.witness_masks[row] >> other & 1:
        return False
    velocity_m_s = complex(scene.vx_m_s[row], scene.vy_m_s[row])
    speed_m_s, member = measure_length(velocity_m_s), scene.members[row]
    for candidate in range(scene.starts[other], scene.starts[other + 1]):
        if not scene.witness_masks[candidate] >> member & 1:
            change_m_s = complex(scene.vx_m_s[candidate], scene.vy_m_s[candidate]) - velocity_m_s
            offset_m = get_position(scene, candidate) - get_position(scene, row)
            offset_m *= velocity_m_s.conjugate() * (1 / speed_m_s)
            is_near = abs(offset_m.real) < _NEAR_MISS_M + _NEAR_MISS_S * speed_m_s
            is_near &= abs(offset_m.imag) < _NEAR_MISS_M
            if is_near and measure_length(change_m_s) < speed_m_s / 2:
                return True
    return False


@internal_kernel
def _compare_pair(scene: Record, group: Record, member: int, other: int, monitor: Record) -> None:
    """Compare the sightings of member with those of other, whose monitor is given."""
    is_complete = monitor.is_complete
    pair, reverse = get_pair(group, member, other), get_pair(group, other, member)
    agreement, contradiction = float(pair.agreement), float(pair.contradiction)
    for kind in range(2):
        total = matched = missed = near = 0.0
        for row in range(scene.starts[member], scene.starts[member + 1]):
            if (get_category(scene, row) == VEHICLE_CATEGORY) == kind and scene.novelties[row]:
                weight = scene.novelties[row]
                total += weight
                matched += weight * (scene.witness_masks[row] >> other & 1)
                near += weight * _is_near_miss(scene, row, other)
                missed += weight * (scene.dissent_masks[row] >> other & 1)
        miss_cost = _MISS_COST if kind or pair.is_verified else _CROWD_MISS_COST
        agreement += matched - miss_cost * missed * (1.0 if is_complete else _PARTIAL_UPLOAD_WEIGHT)
        contradiction += missed * is_complete - _MATCH_REFUTATION * matched
        expected = total * max(_TOLERATED_SHARE * pair.match_rates[kind], _MIN_EXPECTED_RATE)
        expected += _NEAR_MISS_SUSPICION * near + _PROPOSAL_SUSPICION * monitor.has_proposal * total
        if monitor.has_proposal and not kind:  # Slow road users match after a repair too.
            expected = max(expected, matched + _PROPOSAL_SUSPICION * total)
        pair.suspicions[kind] = max(pair.suspicions[kind] + expected - matched, 0.0)
        pair.is_rising = expected > matched  # The value for vehicles remains.
        pair.match_rates[kind] += _RATE_GAIN * (matched - total * pair.match_rates[kind])
    lowest = _MIN_EXCLUDED_AGREEMENT if monitor.is_excluded else _MIN_AGREEMENT
    pair.agreement = reverse.agreement = min(max(agreement, lowest), MAX_AGREEMENT)
    group.needs_search |= agreement > PROBABLE_AGREEMENT and not pair.is_verified
    pair.contradiction = min(max(contradiction, 0.0), 1.5 * MAX_CONTRADICTION)
    suspicion = max(pair.suspicions[0], pair.suspicions[1])
    pair.failed_search_count *= suspicion > 0 or agreement <= MAX_AGREEMENT or monitor.has_proposal
    share = 1.0 if pair.is_verified or agreement > 0 else NEW_POLE_SHARE
    group.needs_search |= max(measure_priority(pair, 0), measure_priority(pair, 1)) > share
    group.needs_assessment |= pair.is_verified and pair.contradiction > MAX_CONTRADICTION


@kernel
def compare_members(scene: Record, group: Record, monitors: RecordArray, elapsed_s: float) -> None:
    """Add the scene to the group's pairs, and set its witness_masks and dissent_masks."""
    _find_witnesses(scene, group, monitors)
    elapsed_s = min(elapsed_s, _MAX_ELAPSED_S)
    for row in range(scene.starts[group.member_count]):
        scene.novelties[row] = measure_novelty(measure_speed(scene, row), elapsed_s)
    for other, row in enumerate(group.pole_rows[: group.member_count]):
        monitor = monitors[row]
        if scene.frame - monitor.upload_frame > MAX_SIGHTING_AGE_FRAMES or monitor.is_frozen:
            continue
        for member in range(group.member_count):
            if member != other:
                _compare_pair(scene, group, member, other, monitor)
                # A distortion ends when the pole matches another one again.
                monitor.is_distorted &= (
                    get_pair(group, member, other).agreement < PROBABLE_AGREEMENT
                )


@internal_kernel
def is_corroborated(group: Record, suspect: int, must_rise: bool) -> bool:
    """Return whether two verified partners, or the only one, lack their usual matches with suspect.

    A fault affects all of its pairs, and an occlusion usually one. With must_rise, only vehicles
    count, and only if the last comparison lacked some.
    """
    partner_count = suspicion_count = 0
    for witness in range(group.member_count):
        pair = get_pair(group, witness, suspect)
        suspicion = max(pair.suspicions[0], pair.suspicions[1])
        suspicion = pair.suspicions[1] * pair.is_rising if must_rise else suspicion
        partner_count += pair.is_verified
        suspicion_count += pair.is_verified and suspicion > SEARCH_THRESHOLDS[0] / 2
    return suspicion_count >= max(min(partner_count, 2), 1)


@internal_kernel
def suspect_latencies(group: Record) -> None:
    """Add suspicion where the past pairs show a latency that the narrow prior does not admit.

    Slow road users keep their matches under such a latency, so this score test must find it.
    """
    estimate, size = group.estimate, group.member_count * ERROR_COUNT
    for suspect in range(group.member_count):
        unknown = suspect * ERROR_COUNT + LATENCY
        information, gradient = (
            estimate.information[unknown * (size + 1)],
            estimate.gradient[unknown],
        )
        if gradient > max(MIN_SUSPECT_LAG_S * information, _MIN_LAG_SIGMAS * information**0.5):
            for witness in range(group.member_count):
                pair = get_pair(group, witness, suspect)
                pair.suspicions[0] += pair.is_verified * _LAG_SUSPICION
            group.needs_search = True


@internal_kernel
def discard_unrelated_pairs(scene: Record, group: Record) -> None:
    """Zero scene.pair_ratios where two poles see different road users, or may see adjacent lanes.

    Least squares would pull such poles together, and their residuals would count as noise.
    """
    for index in range(scene.pair_count):
        row, other = scene.pair_rows[index, 0], scene.pair_rows[index, 1]
        pair = get_pair(group, int(scene.members[row]), int(scene.members[other]))
        is_unrelated = pair.agreement < _UNRELATED_AGREEMENT
        if not (is_unrelated or pair.is_verified or pair.agreement > PROBABLE_AGREEMENT / 2):
            x_m, y_m, _, _, _, _, _ = compute_residual(scene, row, other)
            is_unrelated = x_m**2 + y_m**2 > _MIN_LANE_OFFSET_M**2
        scene.pair_ratios[index] *= not is_unrelated
