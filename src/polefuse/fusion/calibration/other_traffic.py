"""Finds a pole that reports other road users in the lanes of its intersection.

That happens if it has the key file of another intersection's pole. Under one signal timing its
queues match, so only moving road users count here. The pole must lack those on which two others
agree, on its own paths, and they must lack its road users on theirs. An occlusion shows only the
first, and a detector that is masked to other lanes shows neither. If that leaves no two
poles that agree, attribution.py makes them doubtful instead.
"""

import cmath
from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.matching import get_origin, get_position, measure_square
from polefuse.fusion.calibration.sighting_log import is_on_path
from polefuse.fusion.calibration.state import HEADING, LOG_LENGTH, CalibrationState
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel

_LACKED, _UNSHARED = range(2)  # the elements of monitor.traffic_evidence
_MIN_EXISTENCE: Final = 0.9
_MIN_SPEED_M_S: Final = 2.0
# Evidence is in independent sightings, of which a vehicle yields up to ten.
_MATCH_COST: Final = 3.0  # so it grows if under a quarter of them match
_PATH_TEST_EVIDENCE: Final = 4.0  # from which a miss counts only on a path, which is costly to find
_OFF_PATH_COST: Final = 0.2
_PATH_LIFETIME_S: Final = 40.0  # A sensor may stop seeing some lanes, as at night.
_RECOVERED_EVIDENCE: Final = 6.0
_EXCLUSION_EVIDENCE: Final = 22.0
_MAX_EVIDENCE: Final = 36.0


@internal_kernel
def _is_on_paths(state: CalibrationState, group: Record, member: int, row: int) -> bool:
    """Return whether member has recently logged a road user where that of row travels."""
    scene, errors, pole_row = state.scene[0], group.estimate.errors, group.pole_rows[member]
    monitor, rotation = state.monitors[pole_row], cmath.rect(1.0, -errors[member, HEADING])
    # The remaining sensors of a partly blind pole may watch other lanes.
    return not monitor.is_partly_blind and is_on_path(
        state.logs[pole_row, : min(monitor.log_count, LOG_LENGTH)],
        (get_position(scene, row) - get_origin(group, errors, member)) * rotation,
        complex(scene.vx_m_s[row], scene.vy_m_s[row]) * rotation,
        scene.frame * FRAME_PERIOD_S - _PATH_LIFETIME_S,
        not monitor.is_excluded,  # which has no slots, and so no velocities
    )


@internal_kernel
def _add_row(
    state: CalibrationState, group: Record, member: int, row: int, other_mask: int
) -> None:
    """Count a moving road user of member, or one of two members in other_mask."""
    scene, evidence = state.scene[0], state.monitors[group.pole_rows[member]].traffic_evidence
    own_bit, witnesses = 1 << scene.members[row], scene.witness_masks[row] & other_mask
    if scene.members[row] == member:
        side, is_matched, tested_mask = _UNSHARED, witnesses != 0, other_mask
    elif other_mask & own_bit and witnesses and not witnesses & own_bit - 1:
        side, tested_mask = _LACKED, 1 << member
        is_matched = scene.witness_masks[row] & tested_mask != 0
    else:
        return
    tested_mask &= scene.dissent_masks[row] * (not is_matched)
    is_missed = tested_mask != 0 and evidence[side] < _PATH_TEST_EVIDENCE
    for other in range(group.member_count):
        if tested_mask >> other & 1 and not is_missed:
            is_missed = _is_on_paths(state, group, other, row)
    cost = _MATCH_COST if is_matched else _OFF_PATH_COST * (tested_mask != 0)
    gain = scene.novelties[row] * (1.0 if is_missed else -cost)
    evidence[side] = min(max(evidence[side] + gain, 0.0), _MAX_EVIDENCE)


@kernel
def check_traffic(state: CalibrationState, group: Record, trusted_mask: int) -> None:
    """Update each member's is_unshared and has_other_traffic, after compare_members."""
    scene = state.scene[0]
    for member, pole_row in enumerate(group.pole_rows[: group.member_count]):
        monitor, other_mask = state.monitors[pole_row], trusted_mask & ~(1 << member)
        if scene.starts[member + 1] == scene.starts[member]:
            continue
        for row in range(scene.starts[group.member_count]):
            square_m2_s2 = measure_square(complex(scene.vx_m_s[row], scene.vy_m_s[row]))
            if square_m2_s2 > _MIN_SPEED_M_S**2 and scene.existence[row] > _MIN_EXISTENCE:
                _add_row(state, group, member, row, other_mask)
        lacked, unshared = monitor.traffic_evidence[_LACKED], monitor.traffic_evidence[_UNSHARED]
        if monitor.has_other_traffic:
            monitor.has_other_traffic = lacked > _RECOVERED_EVIDENCE
            monitor.traffic_evidence[_UNSHARED] *= monitor.has_other_traffic
        else:
            monitor.has_other_traffic = min(lacked, unshared) > _EXCLUSION_EVIDENCE
        threshold = _RECOVERED_EVIDENCE if monitor.is_unshared else _EXCLUSION_EVIDENCE
        monitor.is_unshared = monitor.traffic_evidence[_UNSHARED] > threshold
        group.needs_assessment |= monitor.is_unshared
