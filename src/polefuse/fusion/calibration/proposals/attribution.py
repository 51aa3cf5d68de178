"""Decides which poles a disagreement is attributed to, and whether they are excluded or doubtful.

Traffic shows only how poles stand relative to each other. Among the rigid motions and delays of a
set of verified poles, the one that needs the fewest faults is chosen. If another needs about as
few, the attribution is ambiguous.
"""

import cmath
import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.calibration.agreement import INITIAL_MATCH_RATE, MAX_CONTRADICTION
from polefuse.fusion.calibration.applied_poses import (
    LIMIT_RANGE_M,
    MAX_CORRECTION_M,
    MAX_LATENCY_CORRECTION_S,
    TYPICAL_RANGE_M,
    TYPICAL_SPEED_M_S,
)
from polefuse.fusion.calibration.proposals.reconciliation import MIN_LATENCY_S, get_pairs
from polefuse.fusion.calibration.proposals.views import (
    IDENTITY,
    Pose,
    get_accepted_pose,
    get_estimated_pose,
    set_estimated_poses,
)
from polefuse.fusion.calibration.state import MOVED_EVIDENCE
from polefuse.fusion.slots import Record, RecordArray

# A deviation costs half its square in these units, up to the cost of a fault.
_POSITION_SIGMA_M: Final = 0.5
_HEADING_SIGMA_RAD: Final = math.radians(1.0)
_FAULT_COST: Final = 6.0
_MOVED_FAULT_COST: Final = 2.0  # for a pole whose own view has jumped
_COMMON_HEADING_COST: Final = 7.0  # as from a compass that points to magnetic north
_AMBIGUITY_MARGIN: Final = 3.0
_DISTINCT_M: Final = 1.2
# A proposal opens if a limited correction leaves a typical vehicle this far off, and closes below
# the second value.
_OPENING_RESIDUAL_M: Final = 0.6
_CLOSING_RESIDUAL_M: Final = 0.3


def _list_components(is_linked: NDArray[np.bool_]) -> list[list[int]]:
    """Return the connected components with more than one member."""
    reach = np.linalg.matrix_power(is_linked | np.eye(len(is_linked), dtype=bool), len(is_linked))
    components = {tuple(np.flatnonzero(row).tolist()) for row in reach}
    return [list(members) for members in sorted(components) if len(members) > 1]


def _choose_motion(
    estimates: list[Pose], accepted: list[Pose], knocked: list[Pose], has_moved: NDArray[np.bool_]
) -> tuple[complex, complex, bool]:
    """Return the rotation and the shift of all estimates that need the fewest faults.

    The third value is whether a distinct motion needs about as few.
    """
    origins_m, factors = np.array([pose[:2] for pose in estimates]).T
    targets_m, target_factors = np.array(
        [[pose[:2] for pose in knocked], [pose[:2] for pose in accepted]]
    ).transpose(2, 0, 1)
    # The motions are: none, that which keeps all positions best, and each that keeps one pose.
    fitted = np.vdot(origins_m - origins_m.mean(), targets_m[0] - targets_m[0].mean())
    rotations = np.append([1, cmath.rect(1, cmath.phase(fitted))], target_factors / factors)
    pivots_m = np.concatenate([[0, origins_m.mean()], origins_m, origins_m])
    shifts_m = np.append([0, targets_m[0].mean()], targets_m) - rotations * pivots_m
    moved_m = rotations[:, None] * origins_m + shifts_m[:, None]  # [motion, member]
    turns = (rotations[:, None] * factors)[:, None] / target_factors  # [motion, target, member]
    limits = np.where(has_moved, _MOVED_FAULT_COST, _FAULT_COST)

    def compute_costs(deviations: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.asarray(np.minimum(deviations**2 / 2, limits))

    position_costs = compute_costs(abs(moved_m[:, None] - targets_m) / _POSITION_SIGMA_M)
    costs = position_costs + compute_costs(np.angle(turns) / _HEADING_SIGMA_RAD)
    spreads_rad = np.angle(turns[:, 0] * turns[:, 0].sum(axis=1, keepdims=True).conj())
    common_costs = position_costs[:, 0] + compute_costs(spreads_rad / _HEADING_SIGMA_RAD)
    totals = np.minimum(
        costs.min(axis=1).sum(axis=1), common_costs.sum(axis=1) + _COMMON_HEADING_COST
    )
    best = totals.argmin()
    distances_m = abs(moved_m - moved_m[best]).mean(axis=1)
    is_distinct = distances_m + TYPICAL_RANGE_M * abs(rotations - rotations[best]) > _DISTINCT_M
    is_ambiguous = bool((totals[is_distinct] < totals[best] + _AMBIGUITY_MARGIN).any())
    if totals[0] < totals[best] + 1:
        return 1 + 0j, 0j, is_ambiguous
    return complex(rotations[best]), complex(shifts_m[best]), is_ambiguous


def _choose_delay(estimates: list[Pose], accepted: list[Pose]) -> float:
    """Return the change of all latencies that needs the fewest faults, and then the least."""
    latencies_s, accepted_s = (
        np.array([pose.latency_s for pose in poses]) for poses in (estimates, accepted)
    )
    delays_s = np.sort(accepted_s - latencies_s)
    moved_s = delays_s[:, None] + latencies_s
    costs = (abs(moved_s - accepted_s) > MAX_LATENCY_CORRECTION_S).sum(axis=1)
    costs += len(costs) * (moved_s < np.minimum(accepted_s, 0) + MIN_LATENCY_S).any(axis=1)
    delay_s = float(delays_s[costs.argmin()])
    return delay_s if abs(delay_s) > MAX_LATENCY_CORRECTION_S else 0.0


def _measure_residuals(estimate: Pose, applied: Pose) -> tuple[float, float]:
    """Return how far limited corrections of the pose and of the latency leave a typical vehicle."""
    shift_m = abs(estimate.origin_m - applied.origin_m)
    turn_rad = abs(cmath.phase(estimate.factor / applied.factor))
    share = 1 - MAX_CORRECTION_M / max(shift_m + LIMIT_RANGE_M * turn_rad, MAX_CORRECTION_M)
    lag_s = max(abs(estimate.latency_s - applied.latency_s) - MAX_LATENCY_CORRECTION_S, 0)
    return share * (shift_m + TYPICAL_RANGE_M * turn_rad), TYPICAL_SPEED_M_S * lag_s


def _assess_component(group: Record, monitors: RecordArray, members: list[int]) -> None:
    rows = group["pole_rows"][members]
    estimates = [get_estimated_pose(group, member) for member in members]
    accepted = [get_accepted_pose(group, member) for member in members]
    knocked = [
        get_accepted_pose(group, member, knock)
        for member, knock in zip(members, monitors["knock"][rows], strict=True)
    ]
    has_moved = group["movement_log_odds"][members] > MOVED_EVIDENCE
    rotation, shift_m, is_ambiguous = _choose_motion(estimates, accepted, knocked, has_moved)
    # A jump that was too weak to be applied may raise a doubt, but not settle one.
    is_knocked = monitors["knock"][rows].any(axis=1)
    if (has_moved & ~is_knocked).any():
        is_ambiguous |= _choose_motion(estimates, accepted, knocked, has_moved & is_knocked)[2]
    change = Pose(shift_m, rotation, _choose_delay(estimates, accepted), False)
    if change != IDENTITY:
        estimates = [pose.follow_change(IDENTITY, change) for pose in estimates]
        set_estimated_poses(group, dict(zip(members, estimates, strict=True)))
        monitors["knock_frame"][rows] = 0
    # A knock that the accepted pose refutes is removed when the estimates are applied.
    residuals_m = np.minimum(
        [*map(_measure_residuals, estimates, knocked)],
        [*map(_measure_residuals, estimates, accepted)],
    )
    limits_m = np.where(monitors["has_proposal"][rows], _CLOSING_RESIDUAL_M, _OPENING_RESIDUAL_M)
    is_displaced, is_late = limits_m < residuals_m.T
    has_proposal = is_displaced | is_late
    is_ambiguous &= bool(residuals_m[:, 0].any())
    if is_late.any() and monitors["may_be_shifted"][rows].any():
        is_ambiguous |= 2 * is_late.sum() >= len(members)
    is_undecided = has_proposal.all() or (is_ambiguous and has_proposal.any())
    if is_ambiguous and not (is_displaced.any() or monitors["may_be_shifted"][rows].any()):
        is_undecided = has_proposal.all()
    monitors["has_proposal"][rows], monitors["is_ambiguous"][rows] = has_proposal, is_ambiguous
    monitors["is_rejected"][rows] = has_proposal & (not is_undecided)
    monitors["is_doubtful"][rows] = is_undecided


def _withdraw_proposals(
    group: Record, monitors: RecordArray, is_withdrawn: NDArray[np.bool_]
) -> None:
    members = np.flatnonzero(is_withdrawn).tolist()
    rows = group["pole_rows"][members]
    poses = {
        member: get_accepted_pose(group, member, knock)
        for member, knock in zip(members, monitors["knock"][rows], strict=True)
    }
    set_estimated_poses(group, poses)
    for name in ("has_proposal", "is_rejected", "is_ambiguous", "is_doubtful"):
        monitors[name][rows] = False
    monitors["log_count"][rows] = 0  # The old sightings would support the proposal again.
    get_pairs(group)[is_withdrawn[:, None] | is_withdrawn] = (
        0,
        0,
        0,
        INITIAL_MATCH_RATE,
        0,
        False,
        False,
    )


def assess_group(group: Record, monitors: RecordArray) -> None:
    """Attribute the group's estimates, and set the flags of its members' proposals."""
    pairs, rows = get_pairs(group), group["pole_rows"][: group["member_count"]]
    is_excluded = monitors["is_excluded"][rows]
    # The tokens of an excluded pole have no velocities, so they contradict nothing.
    is_contradicted = pairs["contradiction"] > MAX_CONTRADICTION
    is_lost = (is_contradicted | is_excluded[:, None]) & (is_contradicted.T | is_excluded)
    is_lost &= is_contradicted | is_contradicted.T
    link_counts = (pairs["is_verified"] & ~is_lost).sum(axis=1)
    is_withdrawn = monitors["has_proposal"][rows] & is_lost.any(axis=1) & (link_counts == 0)
    if is_withdrawn.any():
        _withdraw_proposals(group, monitors, is_withdrawn)
    is_usable = ~(monitors["is_frozen"][rows] | monitors["is_distorted"][rows])
    is_usable &= ~monitors["is_inconsistent"][rows] | (pairs["agreement"].max(axis=1) > 0)
    is_linked = pairs["is_verified"] & ~is_lost & is_usable & is_usable[:, None]
    for name in ("is_doubtful", "is_ambiguous"):
        monitors[name][rows] &= monitors["has_proposal"][rows]
    for members in _list_components(is_linked):
        _assess_component(group, monitors, members)
    # Two poles that have agreed now lack each other's road users, and no search has explained it.
    is_unexplained = pairs["is_verified"] & is_lost & ~is_excluded
    monitors["is_doubtful"][rows] |= (is_unexplained & (link_counts[:, None] <= link_counts)).any(
        axis=1
    )
    # A pole reports nothing, although the road users of a verified partner cross its view.
    is_empty = monitors["sighting_count"][rows] == 0
    monitors["is_doubtful"][rows] |= is_empty & (pairs["is_verified"] & is_contradicted).any(axis=0)
