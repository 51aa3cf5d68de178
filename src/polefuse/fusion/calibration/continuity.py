"""Detects that a pole's view has moved as a whole, by comparing two of its own uploads.

Pairs of poles show only that they disagree. This shows which of them has changed.
"""

import math
from typing import Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.sightings import get_survey_rotation
from polefuse.fusion.calibration.state import MAX_SIGHTING_AGE_FRAMES
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel

# The log-likelihood ratio from which a pole counts as moved, and its upper limit.
MOVED_EVIDENCE: Final = 4.0
_MAX_EVIDENCE: Final = 8.0
_MIN_EXISTENCE: Final = 0.9
_GATE: Final = 2.5  # a squared Mahalanobis distance
_LOST_EVIDENCE: Final = 1.2
_KEPT_EVIDENCE: Final = -2.0
_MEMORY_S: Final = 40.0


@internal_kernel
def _has_successor(
    sighting: Record, pole: Record, tokens: RecordArray, rotation: complex, elapsed_s: float
) -> bool:
    """Return whether one of tokens is where the object of sighting should be after elapsed_s."""
    to_radial = sighting.direction.conjugate()
    expected_m = sighting.range_m + sighting.velocity_m_s * to_radial * elapsed_s
    expected_m = expected_m * pole.range_scale + pole.range_offset_m
    motion_m2 = sighting.velocity_m2_s2 * elapsed_s**2
    radial_precision = 1 / (2 * sighting.radial_m2 + motion_m2)
    tangential_precision = 1 / (2 * sighting.tangential_m2 + motion_m2)
    rotation *= to_radial
    for token in tokens:
        error_m = token.range_m * complex(token.unit_x, token.unit_y) * rotation - expected_m
        if error_m.real**2 * radial_precision + error_m.imag**2 * tangential_precision < _GATE:
            return True
    return False


@internal_kernel
def detect_movement(
    monitor: Record, sightings: RecordArray, pole: Record, tokens: RecordArray, frame: int
) -> None:
    """Update monitor.movement_evidence from a complete upload, before it replaces sightings."""
    if frame - monitor.upload_frame > 2 * MAX_SIGHTING_AGE_FRAMES:
        return
    rotation, age_s = get_survey_rotation(pole), pole.view_age_s - pole.latency_s
    kept_count = lost_count = 0
    for sighting in sightings[: monitor.sighting_count]:
        if sighting.existence > _MIN_EXISTENCE and kept_count < lost_count + 4:
            elapsed_s = (frame - sighting.frame) * FRAME_PERIOD_S + sighting.reported_age_s - age_s
            is_kept = _has_successor(sighting, pole, tokens, rotation, elapsed_s)
            kept_count, lost_count = kept_count + is_kept, lost_count + (not is_kept)
    # An obstruction loses objects too, but does not show them elsewhere.
    lost_count = min(lost_count, len(tokens) - kept_count)
    evidence = min(_LOST_EVIDENCE * lost_count + _KEPT_EVIDENCE * kept_count, _MAX_EVIDENCE)
    monitor.movement_evidence = max(monitor.movement_evidence, evidence)
    if evidence > MOVED_EVIDENCE:
        monitor.moved_excess, monitor.search_count, monitor.is_corrected = evidence, 0.0, False


@internal_kernel
def expire_movement(monitor: Record, elapsed_s: float) -> None:
    """Reduce the evidence of a pole that is consistent at its surveyed position."""
    evidence = monitor.movement_evidence * math.exp(-elapsed_s / _MEMORY_S)
    monitor.movement_evidence = evidence * (evidence > 0.1)
