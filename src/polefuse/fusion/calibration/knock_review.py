"""Keeps testing the knock of a pole that no other pole verifies, since it may be repaired.

A repair shows no jump if it is slow, or if the pole is off. But roads stay where they are. So a
knocked pole records points on the paths of its road users, and each later sighting counts for the
knocked or for the accepted pose, whichever puts it on such a path. After a silence, or once the
accepted pose leads, the pole is doubtful until its traffic has decided.
"""

import cmath
from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.agreement import get_pair
from polefuse.fusion.calibration.least_squares import reset_estimate
from polefuse.fusion.calibration.matching import (
    get_position,
    get_sighting,
    measure_length,
    measure_speed,
)
from polefuse.fusion.calibration.state import (
    HEADING,
    MAX_PATH_POINTS,
    POSE_COUNT,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel

KNOCK_SETTLING_FRAMES: Final = 50  # The other poles refine a knock, which is rough at first.
_MAX_SILENT_FRAMES: Final = round(6 / FRAME_PERIOD_S)
_MIN_SPEED_M_S: Final = 0.8
_MIN_EXISTENCE: Final = 0.9
# A point stands for a piece of a path with these half sizes.
_PATH_LENGTH_M: Final = 5.0
_PATH_WIDTH_M: Final = 1.0
_PATH_COSINE: Final = 0.95
# The gains of the two cumulative sums per independent sighting, of which a vehicle yields ten. They
# are for one that is on a path under neither pose, the knocked one, the accepted one, and both.
_REPAIR_GAINS: Final = (-0.2, -1.5, 0.5, 0.0)
_CONFIRMATION_GAINS: Final = (-0.3, 0.5, -1.5, 0.25)
_DOUBT_EVIDENCE: Final = 4.0
_REPAIR_EVIDENCE: Final = 10.0
_CONFIRMATION_EVIDENCE: Final = 4.0


@internal_kernel
def _is_on_path(review: Record, position_m: complex, direction: complex) -> bool:
    for index in range(review.point_count):
        rotation = review.directions[index].conjugate()
        offset_m = (position_m - review.positions_m[index]) * rotation
        is_near = abs(offset_m.real) < _PATH_LENGTH_M and abs(offset_m.imag) < _PATH_WIDTH_M
        if is_near and (direction * rotation).real > _PATH_COSINE:
            return True
    return False


@internal_kernel
def _add_sighting(review: Record, group: Record, member: int, scene: Record, row: int) -> None:
    """Count the sighting in row of scene, or record it as a point of a new path."""
    errors, priors = group.estimate.errors[member], group.priors[member]
    position_m = get_position(scene, row) - group.centre_m
    direction = complex(scene.vx_m_s[row], scene.vy_m_s[row])
    direction /= measure_length(direction)
    origin_m = group.origins_m[member] - group.centre_m
    rotation = cmath.rect(1.0, priors[HEADING] - errors[HEADING])
    accepted_m = (position_m - origin_m - complex(errors[X], errors[Y])) * rotation
    accepted_m += origin_m + complex(priors[X], priors[Y])
    case = int(_is_on_path(review, position_m, direction))
    case += 2 * _is_on_path(review, accepted_m, direction * rotation)
    weight = scene.novelties[row]
    review.repair_evidence = max(review.repair_evidence + weight * _REPAIR_GAINS[case], 0.0)
    evidence = review.confirmation_evidence + weight * _CONFIRMATION_GAINS[case]
    review.confirmation_evidence = max(evidence, 0.0) * review.is_doubtful
    if not (case or review.is_doubtful) and review.point_count < MAX_PATH_POINTS:
        review.positions_m[review.point_count] = position_m
        review.directions[review.point_count] = direction
        review.point_count += 1


@internal_kernel
def _has_partner(state: CalibrationState, group: Record, member: int) -> bool:
    """Return whether a verified pole has sightings in the scene, and agrees with member."""
    starts, has_partner = state.scene[0].starts, False
    for other in range(group.member_count):
        pair = get_pair(group, member, other)
        has_partner |= pair.is_verified and pair.agreement > 0 and starts[other + 1] > starts[other]
    return has_partner


@kernel
def review_knock(state: CalibrationState, group: Record, member: int) -> None:
    """Test the member's knock against the scene, after compare_members. Remove it if repaired."""
    scene, row = state.scene[0], group.pole_rows[member]
    monitor, review = state.monitors[row], state.reviews[row]
    if _has_partner(state, group, member) or monitor.has_proposal:
        review.is_doubtful, review.repair_evidence = False, 0.0
    is_settled = not 0 <= scene.frame - monitor.knock_frame < KNOCK_SETTLING_FRAMES
    for index in range(scene.starts[member], scene.starts[member + 1] * is_settled):
        is_moving = measure_speed(scene, index) > _MIN_SPEED_M_S
        is_moving &= get_sighting(scene, group, state.sightings, index).has_velocity
        if is_moving and scene.existence[index] > _MIN_EXISTENCE:
            _add_sighting(review, group, member, scene, index)
    if review.confirmation_evidence > _CONFIRMATION_EVIDENCE:
        review.repair_evidence = review.confirmation_evidence = 0.0
        review.is_doubtful = False
    review.is_doubtful |= review.repair_evidence > _DOUBT_EVIDENCE
    if review.repair_evidence > _REPAIR_EVIDENCE:
        for column in range(POSE_COUNT):
            group.estimate.errors[member, column] = group.priors[member, column]
        monitor.knock[:], monitor.log_count, monitor.track_mask = 0.0, 0, 0
        for trial in state.trials[row]:
            trial.frame = 0
        reset_estimate(group)


@internal_kernel
def check_silence(review: Record, monitor: Record, frame: int) -> bool:
    """Return whether a knocked pole becomes doubtful, because it has not been able to see."""
    is_new = not review.is_doubtful and 0 < review.heard_frame < frame - _MAX_SILENT_FRAMES
    review.is_doubtful |= is_new
    if frame in (monitor.covered_frame, monitor.received_frame):
        review.heard_frame = frame
    return bool(is_new)
