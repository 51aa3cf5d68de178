"""Compares two poses of one pole by how well the other poles' newest sightings match its own."""

import math
from typing import Final, TypeAlias

from polefuse.fusion.calibration.least_squares import reset_estimate
from polefuse.fusion.calibration.matching import (
    get_sighting,
    list_rows,
    match_sightings,
    project_sightings,
)
from polefuse.fusion.calibration.state import HEADING, LATENCY, CalibrationState, X, Y
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel

PoseErrors: TypeAlias = tuple[float, float, float, float]  # X, Y, HEADING and LATENCY

WITNESS_GAIN: Final = 3.0  # from which one pole confirms a pose, whatever the others show
_MAX_PAIR_RATIO: Final = 10.0
# The CUSUM of the gains of the accepted pose, less a drift per upload, that ends a proposal.
_REPAIR_EVIDENCE: Final = 9.0
_REPAIR_DRIFT: Final = 1.0
_MAX_REPAIR_GAIN: Final = 7.0  # so that it takes two uploads


@kernel
def measure_gain(
    state: CalibrationState, group: Record, member: int, first_frame: int, candidate: PoseErrors
) -> float:
    """Return the log-likelihood that candidate gains on the estimate, and set scene.member_gains.

    It counts the member's sightings from first_frame on.
    """
    scene, errors = state.scene[0], group.estimate.errors[member]
    current = errors[X], errors[Y], errors[HEADING], errors[LATENCY]
    gains, all_mask = scene.member_gains, (1 << group.member_count) - 1
    gains[:] = 0.0
    list_rows(scene, group, state.monitors, scene.frame)
    for values, sign in ((candidate, 1.0), (current, -1.0)):
        errors[X], errors[Y], errors[HEADING], errors[LATENCY] = values
        project_sightings(scene, group, state.sightings, group.estimate.errors, all_mask)
        match_sightings(scene, group, 1 << member)
        for row in range(scene.starts[member], scene.starts[member + 1]):
            if get_sighting(scene, group, state.sightings, row).frame >= first_frame:
                for other in range(group.member_count):
                    ratio = min(scene.ratio_sums[row, other], _MAX_PAIR_RATIO)
                    gains[other] += sign * math.log(1 + ratio)
    best = total = 0.0
    for gain in gains:
        best, total = max(best, gain), total + gain
    return total if best < WITNESS_GAIN else max(best, total)


@internal_kernel
def check_repair(state: CalibrationState, group: Record, member: int) -> None:
    """Withdraw the proposal of an excluded pole whose uploads fit its accepted values again."""
    monitor, priors = state.monitors[group.pole_rows[member]], group.priors[member]
    x_m, y_m = priors[X] + monitor.knock[X], priors[Y] + monitor.knock[Y]
    accepted = x_m, y_m, priors[HEADING] + monitor.knock[HEADING], priors[LATENCY]
    measure_gain(state, group, member, state.scene[0].frame, accepted)
    gain, errors = 0.0, group.estimate.errors[member]
    # In a crowd, a single witness confirms any pose now and then, so all fused ones count.
    for other, row in enumerate(group.pole_rows[: group.member_count]):
        gain += state.scene[0].member_gains[other] * (not state.monitors[row].is_excluded)
    evidence = max(monitor.repair_evidence + min(gain, _MAX_REPAIR_GAIN) - _REPAIR_DRIFT, 0.0)
    monitor.repair_evidence = evidence * (evidence < _REPAIR_EVIDENCE)
    if evidence >= _REPAIR_EVIDENCE:
        errors[X], errors[Y], errors[HEADING], errors[LATENCY] = accepted
        monitor.log_count = group.assessed_frame = group.resume_frame = 0
        group.is_changed = True
        reset_estimate(group)
