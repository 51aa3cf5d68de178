"""Finds that only some sensors of a knocked pole without partners have turned.

Such a pole has one alternative to its applied pose: the accepted pose while it is knocked, and the
knock for a while after that has ended. A vehicle that is on an earlier path under only one of the
two poses adds to that pose's evidence, in the wedge of bearings of the path. It refutes the other
pose there, unless a second sensor reports the same vehicle under that pose. The pole is doubtful
while the alternative has evidence, whatever the wedges of its other sensors show.
"""

import cmath
from typing import Final

from polefuse.fusion.calibration.matching import (
    find_wedge,
    get_origin,
    get_position,
    measure_length,
    measure_speed,
)
from polefuse.fusion.calibration.paths import (
    SAME_PATH,
    SIMILAR_PATH,
    compute_min_cosine,
    find_path,
    resolve_provisional_points,
)
from polefuse.fusion.calibration.state import HEADING, POSE_COUNT, WEDGE_COUNT, X, Y
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel

_APPLIED, _ALTERNATIVE = range(2)  # the rows of review.wedge_evidence
_MIN_SPEED_M_S: Final = 3.0  # Pedestrians keep no lanes.
# Evidence is in independent sightings, of which a vehicle yields about six in one sensor's view.
_REFUTATION_COST: Final = 2.0
_MAX_WEDGE_EVIDENCE: Final = 6.0
# A repair shows in all wedges, but some have little traffic. They lose this share per sighting.
_SHARED_LOSS: Final = 0.25
_DOUBT_EVIDENCE: Final = 8.0
_RECOVERED_EVIDENCE: Final = 1.0
_COPY_DISTANCE_M: Final = 2.0


@internal_kernel
def get_direction(scene: Record, row: int) -> complex:
    """Return the direction of travel of row, with unit length."""
    velocity_m_s = complex(scene.vx_m_s[row], scene.vy_m_s[row])
    return complex(velocity_m_s / measure_length(velocity_m_s))


@internal_kernel
def _compute_change(review: Record, group: Record, member: int) -> tuple[complex, complex]:
    """Return the rotation and the shift from the estimated pose to the alternative one."""
    errors, priors, offsets = (
        group.estimate.errors[member],
        group.priors[member],
        review.alternative,
    )
    rotation = cmath.rect(1.0, priors[HEADING] + offsets[HEADING] - errors[HEADING])
    target_m = get_origin(group, group.priors, member) + complex(offsets[X], offsets[Y])
    return rotation, target_m - rotation * get_origin(group, group.estimate.errors, member)


@internal_kernel
def _has_copy(scene: Record, member: int, row: int, rotation: complex, shift_m: complex) -> bool:
    """Return whether member also has a sighting where rotation and shift_m move that of row."""
    velocity_m_s = complex(scene.vx_m_s[row], scene.vy_m_s[row])
    for other in range(scene.starts[member], scene.starts[member + 1]):
        position_m = get_position(scene, row)
        position_m += velocity_m_s * (scene.age_s[row] - scene.age_s[other])
        offset_m = shift_m + rotation * position_m - get_position(scene, other)
        if other != row and measure_length(offset_m) < _COPY_DISTANCE_M:
            return True
    return False


@internal_kernel
def _refute_pose(review: Record, pose: int, wedge: int, weight: float) -> None:
    evidence = review.wedge_evidence[pose]
    if evidence[wedge] > 1:
        for other in range(WEDGE_COUNT):
            evidence[other] *= 1 - _SHARED_LOSS * weight
    evidence[wedge] = max(evidence[wedge] - _REFUTATION_COST * weight, 0.0)


@kernel
def compare_paths(
    review: Record, group: Record, member: int, scene: Record, row: int
) -> tuple[int, int]:
    """Count the sighting in row. Return its find_path under the applied pose and the other one."""
    rotation, shift_m = _compute_change(review, group, member)
    position_m, direction = get_position(scene, row), get_direction(scene, row)
    other_m, weight = shift_m + rotation * position_m, scene.novelties[row]
    cosine = compute_min_cosine(cmath.phase(rotation))
    applied = find_path(review, position_m - group.centre_m, direction, cosine)
    other = find_path(review, other_m - group.centre_m, direction * rotation, cosine)
    is_fast = measure_speed(scene, row) > _MIN_SPEED_M_S
    if is_fast and (applied >= SIMILAR_PATH) != (other >= SIMILAR_PATH):
        pose, path_m = (_APPLIED, position_m) if applied > other else (_ALTERNATIVE, other_m)
        wedge = find_wedge(path_m - group.origins_m[member])
        evidence = review.wedge_evidence[pose, wedge] + weight * (max(applied, other) == SAME_PATH)
        if pose == _ALTERNATIVE and other < SAME_PATH:
            is_parallel = (
                find_path(review, other_m - group.centre_m, direction, cosine) == SAME_PATH
            )
            evidence = max(evidence - weight * is_parallel, 0.0)
        review.wedge_evidence[pose, wedge] = min(evidence, _MAX_WEDGE_EVIDENCE)
        if pose == _APPLIED:
            rotation, shift_m = rotation.conjugate(), -shift_m * rotation.conjugate()
        if not _has_copy(scene, member, row, rotation, shift_m):
            _refute_pose(review, 1 - pose, wedge, weight)
    return applied, other


@internal_kernel
def _sum_evidence(review: Record) -> float:
    total = 0.0
    for evidence in review.wedge_evidence[_ALTERNATIVE]:
        total += evidence
    return total


@internal_kernel
def remove_alternative(review: Record) -> None:
    """End the test. After a doubt, any of the newer paths may be those of a turned sensor."""
    resolve_provisional_points(review, True)
    review.point_count *= not review.has_turned_paths
    review.alternative[:], review.wedge_evidence[:], review.has_turned_paths = 0.0, 0.0, False


@internal_kernel
def update_doubt(review: Record) -> None:
    """Set has_turned_paths, and end the test of a turn that the traffic has refuted."""
    evidence = _sum_evidence(review)
    if evidence < _RECOVERED_EVIDENCE and review.alternative.any():
        remove_alternative(review)
    threshold = _RECOVERED_EVIDENCE if review.has_turned_paths else _DOUBT_EVIDENCE
    review.has_turned_paths = evidence >= threshold


@internal_kernel
def start_knock_test(review: Record) -> None:
    """Make the accepted pose the alternative to a new knock. A doubt lasts until it is refuted."""
    resolve_provisional_points(review, False)
    review.alternative[:], review.wedge_evidence[_APPLIED] = 0.0, 0.0


@internal_kernel
def exchange_poses(review: Record, monitor: Record) -> None:
    """Make the pole's knock the alternative, which some of its sensors may still need."""
    resolve_provisional_points(review, False)
    for column in range(POSE_COUNT):
        review.alternative[column], monitor.knock[column] = monitor.knock[column], 0.0
    evidence = review.wedge_evidence
    for wedge in range(WEDGE_COUNT):
        evidence[0, wedge], evidence[1, wedge] = evidence[1, wedge], evidence[0, wedge]
    update_doubt(review)
