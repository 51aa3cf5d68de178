"""Turns a fused frame's tokens into sightings, as often as the other steps need them."""

from typing import Final

from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.calibration.knocks import prefetch_trials
from polefuse.fusion.calibration.matching import measure_length
from polefuse.fusion.calibration.sightings import add_sightings, remove_sightings
from polefuse.fusion.calibration.standstill import detect_standstill
from polefuse.fusion.calibration.state import MAX_SIGHTING_AGE_FRAMES, CalibrationState
from polefuse.fusion.interface import Coverage
from polefuse.fusion.slots import Record
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import prefetch_rows

MIN_COVERAGE: Final = 0.9
# Sightings reach this far beyond the intersection's centre.
_RANGE_MARGIN_M: Final = 35.0
_LARGE_UPLOAD_TOKENS: Final = 16
_LARGE_RATE_TOKENS: Final = 4  # per frame, above which a dormant group's uploads are sampled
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


@internal_kernel
def collect_sightings(
    state: CalibrationState,
    group: Record,
    row: int,
    workspace: Workspace,
    coverage: Coverage,
    is_due: bool,
) -> None:
    """Update the sightings of the pole in row from its upload of scene.frame, if that is needed."""
    pole, monitor, frame = workspace.poles[row], state.monitors[row], state.scene[0].frame
    tokens, slots = workspace.tokens[pole.token_start : pole.token_end], workspace.table.slots
    _record_summary(monitor, coverage, row, pole.sent_mask)
    new_candidates, gap_frames = coverage.new_candidates[row], frame - monitor.received_frame
    if len(tokens):
        monitor.received_frame = frame
    if new_candidates > MIN_COVERAGE:
        monitor.covered_frame = frame
    # covered_frame refers to the working sensors, and coverage to all sensors.
    if monitor.covered_frame == frame:
        monitor.is_partly_blind = new_candidates == 0
    # A detector that has no candidates at all may send no complete upload either.
    is_empty = not (len(tokens) or monitor.alive_mask) and monitor.covered_frame == frame
    is_empty &= frame - monitor.upload_frame > _MAX_GAP_FRAMES or not monitor.sighting_count
    reads_detections = workspace.table.parameters[0].reads_detections != 0
    is_empty &= new_candidates > 0 and reads_detections
    is_complete = new_candidates == 1 or is_empty
    # A large upload replaces most sightings, so only those that get compared are needed.
    is_small = len(tokens) < _LARGE_UPLOAD_TOKENS and not is_complete
    is_small &= not group.is_dormant or len(tokens) <= _LARGE_RATE_TOKENS * gap_frames
    is_needed = is_due or is_small or frame - monitor.upload_frame > group.period
    # The images of a slow sensor beside a fast one may all fall between the due frames.
    is_awaited = pole.sent_mask & monitor.awaited_mask != 0
    if not ((is_needed or is_awaited) and (len(tokens) or is_complete)):
        return
    unsent_mask = monitor.alive_mask * reads_detections
    if is_due or is_awaited:
        monitor.awaited_mask = unsent_mask * is_due
    prefetch_rows(state.monitors, row, 1)
    prefetch_rows(state.sightings[row], 0, len(tokens))
    for token in tokens:
        prefetch_rows(slots, token.slot_index, 1)
    monitor.is_complete, sightings = is_complete, state.sightings[row]
    detect_standstill(monitor, tokens, frame)
    first_frame = frame if is_complete else frame - MAX_SIGHTING_AGE_FRAMES
    remove_sightings(monitor, sightings, tokens, first_frame, unsent_mask)
    range_m = _RANGE_MARGIN_M + measure_length(complex(pole.x_m, pole.y_m) - group.centre_m)
    add_sightings(monitor, sightings, pole, tokens, slots, frame, range_m)
    prefetch_trials(state, row, len(tokens))
