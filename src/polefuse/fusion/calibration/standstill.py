"""Detects a frozen view whose tokens still vary, which the pole's agent cannot recognize.

Its tokens report a radial speed but stay where they are. The test needs no second pole, so a
healthy pole is never outvoted by frozen neighbours.
"""

from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.matching import measure_length
from polefuse.fusion.calibration.state import MAX_FAST_TOKENS
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel

# The interval exceeds the image period of a slow camera whose repeated views are uploaded.
_MIN_INTERVAL_FRAMES: Final = 5
_MAX_INTERVAL_FRAMES: Final = 50
_MIN_SPEED_M_S: Final = 2.0
_MIN_TRAVEL_M: Final = 1.5
_MAX_DISTANCE_M: Final = 0.5
_MAX_SPEED_CHANGE_M_S: Final = 0.5
# A cumulative sum gains 1 per token that stayed, and loses _MOVED_EVIDENCE per token that did not.
_MOVED_EVIDENCE: Final = 2.0
_FROZEN_EVIDENCE: Final = 8.0
_RECOVERED_EVIDENCE: Final = 3.0
# The test has no data in a scene without motion, so its evidence expires.
_RETENTION: Final = 0.95


@internal_kernel
def _is_stationary(monitor: Record, offset_m: complex, speed_m_s: float) -> bool:
    for index in range(monitor.fast_count):
        is_same_speed = abs(monitor.fast_speeds_m_s[index] - speed_m_s) < _MAX_SPEED_CHANGE_M_S
        if (
            is_same_speed
            and measure_length(monitor.fast_offsets_m[index] - offset_m) < _MAX_DISTANCE_M
        ):
            return True
    return False


@internal_kernel
def detect_standstill(monitor: Record, tokens: RecordArray, frame: int) -> None:
    """Update monitor.is_frozen from the pole's tokens of frame."""
    interval = frame - monitor.fast_frame
    if interval < _MIN_INTERVAL_FRAMES:
        return
    rotation, evidence, count = monitor.survey_rotation, 0.0, 0
    for token in tokens:
        speed_m_s = token.radial_speed_m_s
        count += abs(speed_m_s) > _MIN_SPEED_M_S
        is_tested = abs(speed_m_s) > max(_MIN_SPEED_M_S, _MIN_TRAVEL_M / interval / FRAME_PERIOD_S)
        if is_tested and count <= MAX_FAST_TOKENS and interval <= _MAX_INTERVAL_FRAMES:
            offset_m = token.range_m * complex(token.unit_x, token.unit_y) * rotation
            evidence += 1.0 if _is_stationary(monitor, offset_m, speed_m_s) else -_MOVED_EVIDENCE
    monitor.fast_frame, monitor.fast_count = frame, 0
    for token in tokens:
        if abs(token.radial_speed_m_s) > _MIN_SPEED_M_S and monitor.fast_count < MAX_FAST_TOKENS:
            offset_m = token.range_m * complex(token.unit_x, token.unit_y) * rotation
            monitor.fast_offsets_m[monitor.fast_count] = offset_m
            monitor.fast_speeds_m_s[monitor.fast_count] = token.radial_speed_m_s
            monitor.fast_count += 1
    evidence += _RETENTION * monitor.standstill_evidence
    monitor.standstill_evidence = min(evidence, 1.25 * _FROZEN_EVIDENCE) * (evidence > 0.1)
    threshold = _RECOVERED_EVIDENCE if monitor.is_frozen else _FROZEN_EVIDENCE
    monitor.is_frozen = monitor.standstill_evidence > threshold
