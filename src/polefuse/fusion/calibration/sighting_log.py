"""Keeps each pole's recent sightings of moving road users, as the evidence for proposals."""

from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.matching import measure_length, measure_square
from polefuse.fusion.calibration.state import LOG_LENGTH, CalibrationState
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel

# Queues and waiting crowds match each other under many poses, so they are no evidence.
_MIN_SPEED_M_S: Final = 0.5
_PATH_RADIUS_M: Final = 2.0  # less than the distance between two lanes
_PATH_COSINE: Final = 0.7


@internal_kernel
def log_sightings(state: CalibrationState, group: Record, frame: int) -> None:
    """Append the members' sightings since the previous call, unless they are known to stand."""
    for row in group.pole_rows[: group.member_count * (group.member_count > 1)]:
        monitor = state.monitors[row]
        for sighting in state.sightings[row, : monitor.sighting_count]:
            is_standing = (
                sighting.has_velocity and measure_square(sighting.velocity_m_s) < _MIN_SPEED_M_S**2
            )
            if is_standing or sighting.frame <= group.logged_frame:
                continue
            point = state.logs[row, monitor.log_count % LOG_LENGTH]
            point.time_s = sighting.frame * FRAME_PERIOD_S - sighting.reported_age_s
            point.position_m = sighting.range_m * sighting.direction
            point.velocity_m_s, point.has_velocity = sighting.velocity_m_s, sighting.has_velocity
            point.variance_m2 = (sighting.radial_m2 + sighting.tangential_m2) / 2
            point.velocity_m2_s2, point.surface_m = sighting.velocity_m2_s2, sighting.surface_m
            point.object_id, point.category = sighting.object_id, sighting.category
            monitor.log_count += 1
    group.logged_frame = frame


@internal_kernel
def is_on_path(points: RecordArray, position_m: complex, velocity_m_s: complex) -> bool:
    """Return whether one of points is near position_m, and has the direction of velocity_m_s."""
    for point in points:
        if measure_square(point.position_m - position_m) < _PATH_RADIUS_M**2 and point.has_velocity:
            product = point.velocity_m_s * velocity_m_s.conjugate()
            if product.real > _PATH_COSINE * measure_length(product):
                return True
    return False
