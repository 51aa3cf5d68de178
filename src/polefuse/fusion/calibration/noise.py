"""Estimates the factor between each pole's true and declared position variance.

With the right factor, half the squared Mahalanobis distance of a pair averages 1. The factor is the
product of one for the sector, which converges within a second, and one for the pole.
"""

import math
from typing import Final

from polefuse.fusion.calibration.least_squares import compute_pair_probability
from polefuse.fusion.calibration.matching import compute_residual, get_sighting
from polefuse.fusion.geometry import clip_magnitude, invert_covariance, project_covariance
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import kernel

# In pairs per update. The priors are the initial information, and the limits are the memories.
_POLE_PRIOR: Final = 150.0
_POLE_LIMIT: Final = 600.0
_SECTOR_PRIOR: Final = 60.0
_SECTOR_LIMIT: Final = 1500.0
_SECTOR_GROWTH: Final = 0.25
_MAX_POLE_LOG_VARIANCE: Final = math.log(9.0)
_MIN_SECTOR_LOG_VARIANCE: Final = math.log(0.4)
_MAX_SECTOR_LOG_VARIANCE: Final = math.log(9.0)
# The mean of half the squared distance under the right variance. It is below 1 because a distant
# pair is less probable, and because S includes RESIDUAL_ERROR_M2.
_EXPECTED_DISTANCE: Final = 0.8


@kernel
def update_noise(
    scene: Record,
    group: Record,
    sightings: RecordArray,
    monitors: RecordArray,
    sector: Record,
    used_mask: int,
) -> None:
    """Take one stochastic gradient step on the log-variances, from the pairs among used_mask."""
    for pair in range(scene.pair_count):
        row, other = scene.pair_rows[pair, 0], scene.pair_rows[pair, 1]
        probability = compute_pair_probability(scene, pair)
        # Coincidences of clutter would widen the variance, which would admit more of them.
        for own_row in (row, other):
            probability *= get_sighting(scene, group, sightings, own_row).existence
        is_used = used_mask >> scene.members[row] & used_mask >> scene.members[other] & 1
        if not is_used or probability < 0.2:
            continue
        x_m, y_m, xx, xy, yy, _, _ = compute_residual(scene, row, other)
        distance = project_covariance(*invert_covariance(xx, xy, yy), x_m, y_m) / 2
        excess = distance / _EXPECTED_DISTANCE - 1
        for own_row in (row, other):
            sighting = get_sighting(scene, group, sightings, own_row)
            sensor_m2 = sighting.sensor_share * (sighting.radial_m2 + sighting.tangential_m2)
            weight = probability * sensor_m2 / (xx + yy)
            monitor = monitors[group.pole_rows[scene.members[own_row]]]
            monitor.variance_information = min(monitor.variance_information + weight, _POLE_LIMIT)
            gain = weight / (_POLE_PRIOR + monitor.variance_information)
            step = gain * (excess - monitor.log_variance * _POLE_PRIOR / _POLE_LIMIT / 2)
            monitor.log_variance = clip_magnitude(
                monitor.log_variance + step, _MAX_POLE_LOG_VARIANCE
            )
            information = sector.variance_information + _SECTOR_GROWTH * weight
            sector.variance_information = min(information, _SECTOR_LIMIT)
            sector.log_variance += weight * excess / (_SECTOR_PRIOR + sector.variance_information)
    sector.log_variance = max(sector.log_variance, _MIN_SECTOR_LOG_VARIANCE)
    sector.log_variance = min(sector.log_variance, _MAX_SECTOR_LOG_VARIANCE)
