"""Finds a pole of which one sensor has turned or is late, while its others keep it verified.

A token does not name its sensor, so the test is by bearing. A turned sensor reports a road user of
another pole at the right range but at another bearing, where nothing matches it. Each such pair
votes for its angle, in a cumulative sum per wedge of bearings. The wedges' sums for one angle add
up, so matches in the wedges of other sensors refute nothing. No single pose corrects such a pole,
so it is excluded until its sightings in those wedges match again.

A late sensor reports a vehicle behind its position, and votes for that lag in the same way. The
lags end below the headways of real traffic.

Trailers and radar ghosts cast such votes too, so an exclusion also needs the test in voters.py.
"""

import cmath
import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.calibration.agreement import get_pair
from polefuse.fusion.calibration.matching import (
    find_wedge,
    get_category,
    get_origin,
    get_position,
    get_sighting,
    measure_length,
    measure_speed,
)
from polefuse.fusion.calibration.state import (
    SENSOR_BIN_COUNT,
    TURN_BIN_COUNT,
    VEHICLE_CATEGORY,
    WEDGE_COUNT,
    CalibrationState,
)
from polefuse.fusion.calibration.voters import MIN_VOTER_EVIDENCE, record_match, record_vote
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel

_BIN_RAD: Final = 2 * math.pi / TURN_BIN_COUNT
_LAG_BIN_S: Final = 0.05
_MAX_LAG_S: Final = _LAG_BIN_S * (SENSOR_BIN_COUNT - TURN_BIN_COUNT - 1)
_TOLERANCE_M: Final = 1.0  # along and across the line of sight
_MIN_DISPLACEMENT_M: Final = 1.5  # below it, a turned sighting may still match
_MIN_EXISTENCE: Final = 0.5
_SPEED_TOLERANCE_M_S: Final = 0.5
_SPEED_TOLERANCE_SHARE: Final = 0.2
# A pair that fusion has joined abstains, since two points of one body have a steady offset too.
_ABSTENTION, _VOTE = 1, 2
_MAX_BODY_OFFSET_M: Final = 1.3  # of those points, across the direction of travel
# A vote gains 1 per independent sighting, of which a vehicle yields up to ten.
_MATCH_COST: Final = 0.5  # another sensor of the pole may see the same road users
_MISS_COST: Final = 0.05
_MAX_WEDGE_EVIDENCE: Final = 10.0
# A repair shows in all wedges, but some have little traffic. They lose this share of what one does.
_SHARED_LOSS: Final = 0.25
_PEAK_SHARE: Final = 0.9  # of the largest total, which adjacent bins reach too
_SUSPECT_EVIDENCE: Final = 2.5
_TURNED_EVIDENCE: Final = 8.0
_RECOVERED_EVIDENCE: Final = 2.0


@internal_kernel
def _has_velocity(state: CalibrationState, group: Record, row: int, expected_m_s: complex) -> bool:
    """Return whether the sighting in row moves at about expected_m_s, or has no slot to show it."""
    scene = state.scene[0]
    error_m_s = complex(scene.vx_m_s[row], scene.vy_m_s[row]) - expected_m_s
    limit_m_s = _SPEED_TOLERANCE_M_S + _SPEED_TOLERANCE_SHARE * measure_length(expected_m_s)
    is_alike = measure_length(error_m_s) < limit_m_s
    is_alike &= get_sighting(scene, group, state.sightings, row).has_velocity
    return bool(is_alike or state.monitors[group.pole_rows[scene.members[row]]].is_excluded)


@internal_kernel
def _add_votes(scene: Record, first_bin: int, vote: int, centre: float, step_m: float) -> None:
    """Vote for the bins within _TOLERANCE_M of first_bin + centre. Each spans step_m."""
    width = _TOLERANCE_M / step_m
    for index in range(math.ceil(centre - width), math.floor(centre + width) + 1):
        target = first_bin + index % TURN_BIN_COUNT
        if target < SENSOR_BIN_COUNT:
            scene.turn_votes[target] = max(scene.turn_votes[target], vote)


@internal_kernel
def _compare_rows(
    state: CalibrationState, group: Record, row: int, witness: int, origin_m: complex
) -> bool:
    """Vote for the turn about origin_m and the lag that move witness to row. Return if one does."""
    scene = state.scene[0]
    velocity_m_s = complex(scene.vx_m_s[witness], scene.vy_m_s[witness])
    expected_m = get_position(scene, witness) - origin_m
    expected_m += velocity_m_s * (scene.age_s[witness] - scene.age_s[row])
    offset_m = get_position(scene, row) - origin_m
    if measure_length(offset_m - expected_m) < _MIN_DISPLACEMENT_M:
        return False
    slot_index = get_sighting(scene, group, state.sightings, witness).slot_index
    is_joined = get_sighting(scene, group, state.sightings, row).slot_index == slot_index
    vote = _ABSTENTION if is_joined else _VOTE
    speed_m_s = measure_length(velocity_m_s)
    lag_m = (expected_m - offset_m) * velocity_m_s.conjugate() * (1 / speed_m_s)
    has_vote = False
    range_m = max(measure_length(expected_m), 1.0)
    if abs(measure_length(offset_m) - range_m) < _TOLERANCE_M:
        turn_rad = cmath.phase(offset_m * expected_m.conjugate())
        has_vote = _has_velocity(state, group, row, velocity_m_s * cmath.rect(1.0, turn_rad))
        if has_vote:
            turn_vote = _VOTE if abs(lag_m.imag) > _MAX_BODY_OFFSET_M else vote
            _add_votes(scene, 0, turn_vote, turn_rad / _BIN_RAD, _BIN_RAD * range_m)
    step_m = _LAG_BIN_S * speed_m_s
    is_behind = _TOLERANCE_M < lag_m.real < _MAX_LAG_S * speed_m_s
    is_behind &= abs(lag_m.imag) < _TOLERANCE_M
    if is_behind and _has_velocity(state, group, row, velocity_m_s):
        _add_votes(scene, TURN_BIN_COUNT, vote, lag_m.real / step_m, step_m)
        return True
    return has_vote


@internal_kernel
def _add_witness(
    state: CalibrationState, group: Record, member: int, witness: int, sums: NDArray[np.float32]
) -> None:
    """Compare the sightings of member with the row witness. sums is [wedge, bin]."""
    scene, monitor = state.scene[0], state.monitors[group.pole_rows[member]]
    origin_m = get_origin(group, group.estimate.errors, member)
    offset_m = get_position(scene, witness) - origin_m
    wedge = find_wedge(offset_m)
    votes, has_vote = scene.turn_votes, False
    for row in range(scene.starts[member], scene.starts[member + 1]):
        if not scene.witness_masks[row] and get_category(scene, row) == get_category(
            scene, witness
        ):
            has_vote |= _compare_rows(state, group, row, witness, origin_m)
    is_matched, peak = bool(scene.witness_masks[witness] >> member & 1), 0.0
    sighting = get_sighting(scene, group, state.sightings, witness)
    if has_vote and sighting.has_velocity:  # or an abstention, as most pairs of a late sensor are
        record_vote(monitor, sighting.object_id, scene.novelties[witness], is_matched)
    elif is_matched and monitor.voter_evidence and sighting.has_velocity:
        # Other road users are too slow to show a lag.
        is_vehicle = get_category(scene, witness) == VEHICLE_CATEGORY
        record_match(monitor, sighting.object_id, scene.novelties[witness] * is_vehicle)
    if not (has_vote or monitor.turn_peaks[wedge]):
        return
    turn_step_m = _BIN_RAD * measure_length(offset_m)
    lag_step_m = _LAG_BIN_S * measure_speed(scene, witness)
    for index in range(SENSOR_BIN_COUNT):
        displacement_m = min(index, TURN_BIN_COUNT - index) * turn_step_m
        if index >= TURN_BIN_COUNT:
            displacement_m = (index - TURN_BIN_COUNT) * lag_step_m
        is_testable = displacement_m > _MIN_DISPLACEMENT_M
        cost = _MATCH_COST if is_matched and is_testable else _MISS_COST
        is_counted = votes[index] == _VOTE or monitor.is_excluded  # which has no slots
        gain = 1.0 * is_counted if votes[index] else -cost
        previous = sums[wedge, index]
        total = min(max(previous + scene.novelties[witness] * gain, 0.0), _MAX_WEDGE_EVIDENCE)
        if total < previous and previous > 1 and is_matched and is_testable:
            for other in range(WEDGE_COUNT):
                sums[other, index] *= 1 - _SHARED_LOSS * (previous - total)
        sums[wedge, index], votes[index], peak = total, 0, max(peak, total)
    monitor.turn_peaks[wedge] = peak


@internal_kernel
def _measure_evidence(monitor: Record, sums: NDArray[np.float32]) -> float:
    """Return the largest total of sums for one angle, or less than _RECOVERED_EVIDENCE."""
    bound = evidence = 0.0
    for peak in monitor.turn_peaks:
        bound += peak
    for index in range(SENSOR_BIN_COUNT * (bound > _RECOVERED_EVIDENCE)):
        total = 0.0
        for wedge in range(WEDGE_COUNT):
            total += sums[wedge, index]
        evidence = max(evidence, total)
    return evidence


def estimate_turns_rad(sums: NDArray[np.float32]) -> NDArray[np.float64]:
    """Return the turn with the most evidence in sums [pole, wedge, bin], or 0 for a lag."""
    totals = sums.sum(axis=1)
    is_best = totals[:, :TURN_BIN_COUNT] >= _PEAK_SHARE * totals.max(axis=1, keepdims=True)
    return np.asarray(np.angle(is_best @ np.exp(1j * _BIN_RAD * np.arange(TURN_BIN_COUNT))))


@kernel
def check_sensors(state: CalibrationState, group: Record) -> bool:
    """Update has_turned_sensor after compare_members. Return whether a suspicion is rising."""
    is_suspect = False
    scene, rows, trusted_mask = state.scene[0], group.pole_rows[: group.member_count], 0
    for member, row in enumerate(rows):
        trusted_mask |= (not state.monitors[row].is_excluded) << member
    for member, row in enumerate(rows):
        monitor, witness_mask = state.monitors[row], 0
        for other in range(group.member_count * (scene.starts[member + 1] > scene.starts[member])):
            is_partner = get_pair(group, member, other).is_verified or monitor.has_turned_sensor
            witness_mask |= (is_partner and other != member) << other
        witness_mask &= trusted_mask
        for witness in range(scene.starts[group.member_count]):
            own_bit = 1 << scene.members[witness]
            # Of the rows of one object, the one of the first pole counts.
            is_first = not scene.witness_masks[witness] & witness_mask & own_bit - 1
            is_moving = scene.novelties[witness] > 0 and scene.existence[witness] > _MIN_EXISTENCE
            if witness_mask & own_bit and is_first and is_moving:
                _add_witness(state, group, member, witness, state.turn_sums[row])
        previous, evidence = monitor.turn_evidence, _measure_evidence(monitor, state.turn_sums[row])
        threshold = _RECOVERED_EVIDENCE if monitor.has_turned_sensor else _TURNED_EVIDENCE
        has_majority = monitor.voter_evidence >= MIN_VOTER_EVIDENCE
        may_be_turned = monitor.has_turned_sensor or (has_majority and not monitor.has_proposal)
        monitor.has_turned_sensor = may_be_turned and evidence > threshold
        monitor.turn_evidence = evidence
        is_suspect |= monitor.turn_evidence > max(previous, _SUSPECT_EVIDENCE)
    return is_suspect
