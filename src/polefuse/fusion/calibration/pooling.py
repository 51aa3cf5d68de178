"""Shares what one group has learned with the others, for errors that have a common cause."""

import math
from typing import Final

from polefuse.fusion.calibration.state import COMMON, HEADING, RANGE_OFFSET, SURFACE_SHARE
from polefuse.fusion.geometry import wrap_angle
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel

_PRIOR_COUNT: Final = 0.2  # the weight of zero in a mean over groups
# Two common heading errors this close to each other count as the same.
_HEADING_TOLERANCE_RAD: Final = math.radians(1.75)
_LOG_ODDS_PER_GROUP: Final = 1.5
_MAX_HEADING_LOG_ODDS: Final = 7.5
_MAX_FAULT_LOG_ODDS: Final = 3.5
_FAULT_RETENTION: Final = 0.998  # per frame
_LAG_RETENTION: Final = 0.99


@internal_kernel
def _pool_biases(groups: RecordArray) -> None:
    """Pull the biases that the encoder causes at every pole to their mean over the groups."""
    for column in (RANGE_OFFSET, SURFACE_SHARE):
        total = count = 0.0
        for group in groups:
            if group.current.errors[COMMON, column]:
                total, count = total + group.current.errors[COMMON, column], count + 1
        for group in groups:
            group.priors[COMMON, column] = total / (count + _PRIOR_COUNT)


@internal_kernel
def _measure_common_heading(group: Record) -> float:
    """Return the mean heading error if every member has about the same, or else the COMMON row."""
    errors, total_rad = group.current.errors, 0.0
    first_rad = errors[0, HEADING] - group.priors[0, HEADING]
    for member in range(group.member_count):
        own_rad = errors[member, HEADING] - group.priors[member, HEADING]
        if abs(own_rad) < _HEADING_TOLERANCE_RAD or abs(own_rad - first_rad) > abs(first_rad) / 2:
            return float(errors[COMMON, HEADING])
        total_rad += own_rad
    return float(total_rad / max(group.member_count, 1))


@internal_kernel
def _pool_headings(sector: Record, groups: RecordArray) -> None:
    """Track the most frequent nonzero common heading error. Each call tries one group's value."""
    proposed_rad = _measure_common_heading(groups[sector.frame_count % len(groups)])
    sector.turned_group_count = 0
    for heading_rad in (sector.heading_rad, proposed_rad):
        total_rad, count = 0.0, 0
        for group in groups:
            own_rad = _measure_common_heading(group)
            difference_rad = wrap_angle(own_rad - heading_rad)
            if abs(difference_rad) < _HEADING_TOLERANCE_RAD < abs(own_rad):
                total_rad, count = total_rad + difference_rad, count + 1
        if count > sector.turned_group_count:
            sector.heading_rad, sector.turned_group_count = heading_rad + total_rad / count, count


@internal_kernel
def pool_errors(sector: Record, groups: RecordArray) -> None:
    """Update the sector's shared errors. Call once per frame."""
    if len(groups):
        _pool_biases(groups)
        _pool_headings(sector, groups)
    sector.pose_fault_count *= _FAULT_RETENTION * (sector.pose_fault_count > 0.1)
    for lane, count in enumerate(sector.lag_counts):
        sector.lag_counts[lane] *= _LAG_RETENTION * (count > 0.1)


@internal_kernel
def score_heading(sector: Record, heading_rad: float) -> float:
    """Return the log-odds that the other groups give a common heading error of heading_rad."""
    tolerance_rad = max(_HEADING_TOLERANCE_RAD, abs(sector.heading_rad) / 2)
    is_shared = abs(wrap_angle(heading_rad - sector.heading_rad)) < tolerance_rad
    if sector.turned_group_count < 2 or not is_shared:
        return 0.0
    return float(min(_LOG_ODDS_PER_GROUP * sector.turned_group_count, _MAX_HEADING_LOG_ODDS))


@internal_kernel
def compute_heading_log_odds(sector: Record, group: Record) -> float:
    """Return what other groups add to the log-odds that group should adopt sector.heading_rad."""
    own_score = score_heading(sector, _measure_common_heading(group))
    return score_heading(sector, sector.heading_rad) - own_score


@internal_kernel
def compute_fault_log_odds(fault_count: float) -> float:
    """Return what fault_count recent faults in the sector add to the log-odds of one more."""
    return min(math.log(max(1.0, fault_count**2)), _MAX_FAULT_LOG_ODDS)
