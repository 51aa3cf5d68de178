"""Measures how much each sensor's positions scatter from image to image.

A detection states no variance, so a bundle that is not fitted only assumes one. Calibration scales
it, but needs two poles with common objects, and cannot change how it depends on the range. The
scatter needs neither, and is a lower bound on the variance.
"""

from typing import Final

from polefuse.fusion.geometry import project_covariance, rotate_covariance, rotate_vector
from polefuse.fusion.innovations import compute_past_position, get_track_age
from polefuse.fusion.motion import project_variance
from polefuse.fusion.slots import VX, Record, SlotTable
from polefuse.fusion.tokens import NO_TRACK
from polefuse.jit import internal_kernel

_MAX_INTERVAL_S: Final = 0.7
# A sample's weight is a quarter at this range, so that a distant object's larger scatter does not
# become the floor of a near one; or if the slot's velocity adds this variance to the step.
_WEIGHT_RANGE_M: Final = 20.0
_WEIGHT_MOTION_M2: Final = 0.1
_PRIOR_SCATTER_M2: Final = 0.2  # per axis
_PRIOR_WEIGHT: Final = 0.25
_MAX_SCATTER_M2: Final = 1.0
_WEIGHT_RETENTION: Final = 0.99  # per sample
_MAX_SAMPLE_RATIO: Final = 9.0  # to the token's variance; a wrong association can exceed it


@internal_kernel
def _compute_scatter(pole: Record, token: Record, axis: int, prior_m2: float) -> float:
    """Return the mean sample of the token's sensor, which is prior_m2 before the first."""
    total_m2 = pole.scatter_sums_m2[token.sensor_index, axis] + _PRIOR_WEIGHT * prior_m2
    weight = pole.scatter_weights[token.sensor_index, axis] + _PRIOR_WEIGHT
    return float(min(total_m2 / weight, _MAX_SCATTER_M2))


@internal_kernel
def apply_noise_floor(pole: Record, token: Record) -> None:
    """Raise the token's variances along and across its line of sight to its sensor's scatter."""
    covariance, total_m2 = (token.xx_m2, token.xy_m2, token.yy_m2), token.xx_m2 + token.yy_m2
    radial_m2 = project_covariance(*covariance, token.unit_x, token.unit_y)
    along_m2 = max(0.0, _compute_scatter(pole, token, 0, _PRIOR_SCATTER_M2) - radial_m2)
    across_m2 = max(0.0, _compute_scatter(pole, token, 1, _PRIOR_SCATTER_M2) - total_m2 + radial_m2)
    xx, xy, yy = rotate_covariance(along_m2, 0.0, across_m2, token.unit_x, token.unit_y)
    token.xx_m2, token.xy_m2, token.yy_m2 = token.xx_m2 + xx, token.xy_m2 + xy, token.yy_m2 + yy
    # The added variance is not correlated in time.
    token.position_share *= total_m2 / (total_m2 + along_m2 + across_m2)
    token.scatter_m2 = _compute_scatter(pole, token, 0, 0.0) + _compute_scatter(pole, token, 1, 0.0)


@internal_kernel
def update_noise_floor(table: SlotTable, pole: Record, token: Record) -> None:
    """Learn from the step between an assigned token and its sensor's previous one for the slot."""
    if token.track_row == NO_TRACK:
        return
    slot, track = table.slots[token.slot_index], table.sensor_tracks[token.track_row]
    track_age_s = get_track_age(track, token, table.counters[0].frame)
    interval_s = track_age_s - token.age_s
    if interval_s > _MAX_INTERVAL_S or slot.estimate.existence < 0.5:
        return
    x_m, y_m = compute_past_position(slot, token.age_s)
    past_x_m, past_y_m = compute_past_position(slot, track_age_s)
    x_m, y_m = token.x_m - x_m - (track.x_m - past_x_m), token.y_m - y_m - (track.y_m - past_y_m)
    sums_m2 = pole.scatter_sums_m2[token.sensor_index]
    weights = pole.scatter_weights[token.sensor_index]
    unit_x, unit_y = token.unit_x, token.unit_y
    for axis in range(2):
        motion_m2 = interval_s**2 * project_variance(slot, VX, unit_x, unit_y)
        variance_m2 = project_covariance(token.xx_m2, token.xy_m2, token.yy_m2, unit_x, unit_y)
        sample_m2 = max(0.0, rotate_vector(x_m, y_m, unit_x, -unit_y)[0] ** 2 - motion_m2) / 2
        sample_m2 = min(sample_m2, _MAX_SAMPLE_RATIO * variance_m2)
        weight = (1 + (token.range_m / _WEIGHT_RANGE_M) ** 2 + motion_m2 / _WEIGHT_MOTION_M2) ** -2
        weights[axis] = _WEIGHT_RETENTION * weights[axis] + weight
        sums_m2[axis] = _WEIGHT_RETENTION * sums_m2[axis] + weight * sample_m2
        unit_x, unit_y = -unit_y, unit_x
