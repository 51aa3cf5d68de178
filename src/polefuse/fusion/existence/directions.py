"""Learns which sensors confuse the front and the back of vehicles.

The motion of their vehicles then decides the direction from a walking speed. A new owner learns
this again, from the first vehicles that drive.
"""

import math
from typing import Final

from polefuse.constants import PEDESTRIAN
from polefuse.fusion.existence.sensors import add_sample
from polefuse.fusion.slots import VX, VY, Record
from polefuse.fusion.tokens import MAX_VARIANCE
from polefuse.jit import internal_kernel

_MIN_SPEED_M_S: Final = 3.0  # at which no vehicle reverses
_MAX_SAMPLE_S: Final = 300.0
_PRIOR_SAMPLE_S: Final = 2.0  # without a reversed heading
_MAX_REVERSED_SHARE: Final = 0.2


@internal_kernel
def check_direction(sensor: Record, slot: Record, token: Record) -> None:
    """Learn from the token's heading, if it has one, and set the slot's has_doubtful_direction."""
    if token.heading_variance >= MAX_VARIANCE or slot.estimate.class_index == PEDESTRIAN:
        return
    vx_m_s, vy_m_s, counts = slot.state[VX], slot.state[VY], sensor.reversal_counts
    along_m_s = vx_m_s * math.cos(token.heading_rad) + vy_m_s * math.sin(token.heading_rad)
    if abs(along_m_s) > _MIN_SPEED_M_S + 2 * slot.estimate.along_sigma_m_s:
        add_sample(counts, 1.0 * (along_m_s < 0), sensor.period_s, _MAX_SAMPLE_S)
    slot.has_doubtful_direction = counts[1] > _MAX_REVERSED_SHARE * (counts[0] + _PRIOR_SAMPLE_S)
