"""Turns a fused frame's tokens into sightings, as often as the other steps need them."""

from typing import Final

from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.calibration.field_of_view import extend_view
from polefuse.fusion.calibration.sightings import add_sightings, remove_sightings
from polefuse.fusion.calibration.standstill import detect_standstill
from polefuse.fusion.calibration.state import MAX_SIGHTING_AGE_FRAMES
from polefuse.fusion.interface import Coverage
from polefuse.fusion.slots import Record
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.reference import Reference

# Sightings reach this far beyond the intersection's centre.
_RANGE_MARGIN_M: Final = 35.0
_LARGE_UPLOAD_TOKENS: Final = 16
_MAX_GAP_FRAMES: Final = 20  # between uploads with tokens; a small budget causes nearly such gaps


@internal_kernel
def _record_summary(monitor: Record, coverage: Coverage, pole_row: int, sent_mask: int) -> None:
    """Update monitor.alive_mask from what the pole reports about its unsent tokens."""
    alive_mask = absent_mask = 0
    for index in range(TOKENS_PER_POLE):
        alive_mask |= int(coverage.is_token_alive[pole_row, index]) << index
        absent_mask |= int(coverage.absent_tokens[pole_row, index] == 1) << index
    earlier_mask = 0 if sent_mask else monitor.alive_mask & ~absent_mask
    monitor.alive_mask = (earlier_mask | alive_mask) & ~sent_mask


@kernel
def collect_sightings(
    reference: Reference, frame: int, fusion: Reference, coverage: Coverage
) -> None:
    """Set each group's is_due, and update the sightings from the Workspace fusion."""
    state, workspace = reference.value, fusion.value
    slots, poles, tokens = workspace.table.slots, workspace.poles, workspace.tokens
    reads_detections = workspace.table.parameters[0].reads_detections != 0
    state.sector[0].frame_count += 1
    for group_row, group in enumerate(state.groups):
        group.is_due = (state.sector[0].frame_count - 1 + group_row) % group.period == 0
        for row in group.pole_rows[: group.member_count]:
            pole, monitor, sightings = poles[row], state.monitors[row], state.sightings[row]
            own_tokens = tokens[pole.token_start : pole.token_end]
            _record_summary(monitor, coverage, row, pole.sent_mask)
            # A detector that has no candidates at all may send no complete upload either.
            is_empty = (
                not (len(own_tokens) or monitor.alive_mask) and monitor.covered_frame == frame
            )
            is_empty &= frame - monitor.upload_frame > _MAX_GAP_FRAMES or not monitor.sighting_count
            is_empty &= coverage.new_candidates[row] > 0 and reads_detections
            is_complete = coverage.new_candidates[row] == 1 or is_empty
            # covered_frame refers to the working sensors, and coverage to all sensors.
            if monitor.covered_frame == frame:
                monitor.is_partly_blind = coverage.new_candidates[row] == 0
            # A large upload replaces most sightings, so only those that get compared are needed.
            is_needed = group.is_due or frame - monitor.upload_frame > group.period
            is_needed |= len(own_tokens) < _LARGE_UPLOAD_TOKENS and not is_complete
            if not (is_needed and (len(own_tokens) or is_complete)):
                continue
            monitor.is_complete = is_complete
            detect_standstill(monitor, pole, own_tokens, frame)
            first_frame = frame if is_complete else frame - MAX_SIGHTING_AGE_FRAMES
            remove_sightings(monitor, sightings, own_tokens, first_frame)
            range_m = _RANGE_MARGIN_M + abs(complex(pole.x_m, pole.y_m) - group.centre_m)
            add_sightings(monitor, sightings, pole, own_tokens, slots, frame, range_m)
            extend_view(monitor, sightings)
