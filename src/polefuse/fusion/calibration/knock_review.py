"""Keeps testing the knock of a pole that no other pole verifies, since it may be repaired.

A repair shows no jump if it is slow, or if the pole is off. But roads stay where they are. So a
pole without partners records points on the paths of its road users. After a knock, each sighting
counts for the knocked or for the accepted pose, whichever puts it on such a path. After a silence,
or once the accepted pose leads, the pole is doubtful until its traffic has decided.
"""

from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.agreement import get_pair
from polefuse.fusion.calibration.least_squares import reset_estimate
from polefuse.fusion.calibration.matching import get_position, get_sighting, measure_speed
from polefuse.fusion.calibration.paths import NO_PATH, SAME_PATH, add_point, find_path
from polefuse.fusion.calibration.state import MAX_PATH_POINTS, POSE_COUNT, CalibrationState
from polefuse.fusion.calibration.turned_paths import (
    compare_paths,
    exchange_poses,
    get_direction,
    remove_alternative,
    update_doubt,
)
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel

KNOCK_SETTLING_FRAMES: Final = 50  # The other poles refine a knock, which is rough at first.
_MAX_SILENT_FRAMES: Final = round(6 / FRAME_PERIOD_S)
PARTNER_TIMEOUT_FRAMES: Final = round(60 / FRAME_PERIOD_S)
_MIN_SPEED_M_S: Final = 0.8
_MIN_EXISTENCE: Final = 0.9
# The gains of the two cumulative sums per independent sighting, of which a vehicle yields ten. They
# are for one that is on a path under neither pose, the knocked one, the accepted one, and both.
_REPAIR_GAINS: Final = (-0.2, -1.5, 0.5, 0.0)
_CONFIRMATION_GAINS: Final = (-0.6, 0.5, -1.5, 0.25)
_DOUBT_EVIDENCE: Final = 4.0
_REPAIR_EVIDENCE: Final = 10.0
_CONFIRMATION_EVIDENCE: Final = 5.0


@internal_kernel
def _is_moving_user(state: CalibrationState, group: Record, row: int) -> bool:
    scene = state.scene[0]
    is_moving = scene.existence[row] > _MIN_EXISTENCE and measure_speed(scene, row) > _MIN_SPEED_M_S
    return bool(is_moving and get_sighting(scene, group, state.sightings, row).has_velocity)


@internal_kernel
def _add_sighting(review: Record, group: Record, member: int, scene: Record, row: int) -> None:
    """Count the sighting in row of scene, or record it as a point of a new path."""
    knocked, accepted = compare_paths(review, group, member, scene, row)
    case = (knocked != NO_PATH) + 2 * (accepted != NO_PATH)
    weight = scene.novelties[row]
    review.repair_evidence = max(review.repair_evidence + weight * _REPAIR_GAINS[case], 0.0)
    evidence = review.confirmation_evidence + weight * _CONFIRMATION_GAINS[case]
    review.confirmation_evidence = max(evidence, 0.0) * review.is_doubtful
    if not (case or review.is_doubtful) and review.point_count < MAX_PATH_POINTS:
        position_m = get_position(scene, row) - group.centre_m
        add_point(review, position_m, get_direction(scene, row), scene.frame, True)


@internal_kernel
def _has_partner(state: CalibrationState, group: Record, member: int) -> bool:
    """Return whether a verified pole has sightings in the scene, and agrees with member."""
    starts, has_partner = state.scene[0].starts, False
    for other in range(group.member_count):
        pair = get_pair(group, member, other)
        has_partner |= pair.is_verified and pair.agreement > 0 and starts[other + 1] > starts[other]
    return has_partner


@kernel
def _record_paths(state: CalibrationState, group: Record, member: int) -> None:
    """Record the sightings that are on no path, and test a knock that has ended."""
    scene, review = state.scene[0], state.reviews[group.pole_rows[member]]
    for row in range(scene.starts[member], scene.starts[member + 1]):
        if not _is_moving_user(state, group, row):
            continue
        position_m, direction = get_position(scene, row) - group.centre_m, get_direction(scene, row)
        if review.alternative.any():
            applied, other = compare_paths(review, group, member, scene, row)
        else:
            applied, other = find_path(review, position_m, direction, 0.0), NO_PATH
        if applied == NO_PATH and not review.has_turned_paths:
            add_point(review, position_m, direction, scene.frame, other == SAME_PATH)
    update_doubt(review)


@kernel
def _review_knock(state: CalibrationState, group: Record, member: int) -> None:
    """Test the member's knock against the scene, and remove it if the pole has been repaired."""
    scene, row = state.scene[0], group.pole_rows[member]
    monitor, review = state.monitors[row], state.reviews[row]
    if review.partner_frame == scene.frame or monitor.has_proposal:
        review.is_doubtful, review.repair_evidence = False, 0.0
        review.wedge_evidence[:] = 0.0
    is_settled = not 0 <= scene.frame - monitor.knock_frame < KNOCK_SETTLING_FRAMES
    for index in range(scene.starts[member], scene.starts[member + 1] * is_settled):
        if _is_moving_user(state, group, index):
            _add_sighting(review, group, member, scene, index)
    update_doubt(review)
    if review.confirmation_evidence > _CONFIRMATION_EVIDENCE:
        review.repair_evidence = review.confirmation_evidence = 0.0
        review.is_doubtful = False
    review.is_doubtful |= review.repair_evidence > _DOUBT_EVIDENCE
    if review.repair_evidence > _REPAIR_EVIDENCE:
        for column in range(POSE_COUNT):
            group.estimate.errors[member, column] = group.priors[member, column]
        exchange_poses(review, monitor)
        monitor.log_count = monitor.track_mask = 0
        for trial in state.trials[row]:
            trial.frame = 0
        reset_estimate(group)


@internal_kernel
def review_members(state: CalibrationState, group: Record) -> None:
    """Test the group's knocks, and record the paths of its poles without partners.

    Call it after compare_members.
    """
    frame = state.scene[0].frame
    for member, row in enumerate(group.pole_rows[: group.member_count]):
        monitor, review = state.monitors[row], state.reviews[row]
        if _has_partner(state, group, member):
            review.partner_frame = frame
        if monitor.is_faulty and monitor.knock.any():
            _review_knock(state, group, member)
        elif frame - review.partner_frame <= PARTNER_TIMEOUT_FRAMES:
            if review.alternative.any():
                remove_alternative(review)
        elif not monitor.is_faulty or review.has_turned_paths:
            _record_paths(state, group, member)


@internal_kernel
def check_silence(review: Record, monitor: Record, frame: int) -> bool:
    """Return whether a knocked pole becomes doubtful, because it has not been able to see."""
    is_new = not review.is_doubtful and 0 < review.heard_frame < frame - _MAX_SILENT_FRAMES
    review.is_doubtful |= is_new
    if frame in (monitor.covered_frame, monitor.received_frame):
        review.heard_frame = frame
    return bool(is_new)
