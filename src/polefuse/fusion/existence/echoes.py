"""Finds a radar's weak targets that only repeat a motor vehicle.

Their scores cannot show it, since a token resolves a radar's scores from 0.6 to 0.75 as one value.
But an echo exists only with its source, whereas a road user travels beside another for a part of
its way at most.
"""

from typing import Final

from polefuse.fusion.existence.sensors import get_real_mean
from polefuse.fusion.existence.state import ModelState
from polefuse.fusion.existence.views import get_position
from polefuse.fusion.geometry import measure_length, measure_square
from polefuse.fusion.grid import find_neighbours
from polefuse.fusion.slots import SENSORS_PER_POLE, VX, VY, Record, X, Y
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel

_MAX_LOG_ODDS: Final = 1.2
_MIN_SPEED_M_S: Final = 2.0  # Slower objects keep their offsets from each other anyway.
_SEARCH_RADIUS_M: Final = 30.0
_POSITION_TOLERANCE_M: Final = 1.2
_VELOCITY_TOLERANCE: Final = 0.35  # relative to the source's speed
_REFLECTION_RANGE_M: Final = (2.0, 14.0)  # behind the source
_MIN_LOBE_COSINE: Final = 0.8
_MIN_MIRROR_OFFSET_M: Final = 4.0  # more than the width of a lane
# Many radars call a cyclist a car, so up to this speed only the velocity can show an echo, unless
# it is over this distance to the side.
_CYCLING_SPEED_M_S, _CYCLING_DISTANCE_M = 8.0, 6.0
# A slot's echo_count is its frames with a source minus those without. At the lower limit, the slot
# has moved on its own, and is not tested again. Nor is one that other sensors have followed, or
# that a previous owner has published.
_INDEPENDENT_COUNT: Final = -8
_MAX_ECHO_COUNT: Final = 8
_MAX_PARTED_COUNT: Final = 2  # consecutive frames without a source, since an alarm may be due
_INDEPENDENT_SUPPORT: Final = 5.0
# A side lobe or a second reflection has another velocity than its source, and a road user that
# keeps pace has the same. From this difference, an image gives up to 1 of evidence for either.
_MIN_DIFFERENCE_M_S: Final = 0.6
_VELOCITY_VARIANCE_M2_S2: Final = 0.5
_EVIDENCE_RETENTION: Final = 0.95  # per such image
_DECISIVE_EVIDENCE: Final = 2.0


@internal_kernel
def _get_velocity(slot: Record) -> complex:
    return complex(slot.state[VX], slot.state[VY])


@internal_kernel
def _compare_with_echo(slot: Record, source: Record, radar_m: complex) -> tuple[bool, float]:
    """Return whether slot lies and moves as an echo of source would, for a radar at radar_m.

    Also return the evidence of its velocity for that, against that of keeping pace with source.
    """
    position_m, source_m = get_position(slot) - radar_m, get_position(source) - radar_m
    range_m, source_range_m = measure_length(position_m) + 1e-6, measure_length(source_m) + 1e-6
    expected_m_s, excess_m = _get_velocity(source), range_m - source_range_m
    speed_m_s = measure_length(expected_m_s) + 1e-6
    rotation = position_m * source_m.conjugate() * (1 / (range_m * source_range_m))
    # A wall along the road mirrors the source to a greater range.
    offset_m = (position_m - source_m) * expected_m_s.conjugate() * (1 / speed_m_s)
    is_match = abs(offset_m.real) < _POSITION_TOLERANCE_M and excess_m > 0
    is_match &= abs(offset_m.imag) > _MIN_MIRROR_OFFSET_M
    if abs(excess_m) < _POSITION_TOLERANCE_M and rotation.real > _MIN_LOBE_COSINE:
        # A side lobe turns it about the radar.
        is_match, expected_m_s = True, expected_m_s * rotation
    elif abs(rotation.imag) * source_range_m < _POSITION_TOLERANCE_M and rotation.real > 0:
        # A second reflection has its bearing, and adds a constant to its range.
        is_match = _REFLECTION_RANGE_M[0] < excess_m < _REFLECTION_RANGE_M[1]
        across_m_s = (expected_m_s * source_m.conjugate()).imag / source_range_m
        expected_m_s += 1j * source_m * (across_m_s * excess_m / source_range_m**2)
    error_m_s = measure_length(_get_velocity(slot) - expected_m_s)
    evidence = measure_square(_get_velocity(slot) - _get_velocity(source)) - error_m_s**2
    evidence = min(max(evidence / (2 * _VELOCITY_VARIANCE_M2_S2), -1.0), 1.0)
    evidence *= measure_length(expected_m_s - _get_velocity(source)) > _MIN_DIFFERENCE_M_S
    return bool(is_match and error_m_s < _VELOCITY_TOLERANCE * speed_m_s), evidence


@internal_kernel
def _may_be_cyclist(slot: Record, source: Record) -> bool:
    speed_m_s = measure_length(_get_velocity(source))
    offset_m2_s = (get_position(slot) - get_position(source)) * _get_velocity(source).conjugate()
    is_near = abs(offset_m2_s.imag) < _CYCLING_DISTANCE_M * speed_m_s
    return bool(is_near and speed_m_s < _CYCLING_SPEED_M_S)


@internal_kernel
def _is_weak_radar_target(state: ModelState, index: int) -> bool:
    belief, parameters = state.beliefs[index], state.parameters[0]
    owner = state.views[index, belief.owner_index]
    if belief.corroboration > 0 or belief.category or owner.sensor_row % SENSORS_PER_POLE == 0:
        return False
    real_mean = get_real_mean(state.sensors[owner.sensor_row], belief.category, parameters)
    return bool(owner.mean_log_odds <= min(real_mean - parameters.confidence_margin, _MAX_LOG_ODDS))


@internal_kernel
def update_echo(workspace: Workspace, state: ModelState, index: int) -> None:
    """Set is_echo if slot index moves, and has always done so with a source that others confirm."""
    slots, belief = workspace.table.slots, state.beliefs[index]
    slot, was_echo, belief.is_echo = slots[index], belief.is_echo, False
    if belief.corroboration > _INDEPENDENT_SUPPORT or slot.seed_score >= 0.5:
        belief.echo_count = _INDEPENDENT_COUNT
    if belief.echo_count <= _INDEPENDENT_COUNT or not _is_weak_radar_target(state, index):
        return
    if measure_length(_get_velocity(slot)) < _MIN_SPEED_M_S:
        return
    owner, has_source, is_explained = state.views[index, belief.owner_index], False, False
    pole = workspace.poles[owner.sensor_row // SENSORS_PER_POLE]
    count = find_neighbours(workspace.grid, slot.state[X], slot.state[Y], _SEARCH_RADIUS_M, 0.5)
    is_confirmed, evidence = False, -1.0
    for other in workspace.grid.neighbours[:count]:
        if other == index or state.beliefs[other].category:
            continue
        is_match, value = _compare_with_echo(slot, slots[other], complex(pole.x_m, pole.y_m))
        if is_match:
            has_source, evidence = True, max(evidence, value)
            if state.beliefs[other].corroboration > 0:
                is_confirmed = True
                is_explained |= not _may_be_cyclist(slot, slots[other])
    if owner.hit and has_source and evidence:
        belief.echo_evidence = _EVIDENCE_RETENTION * belief.echo_evidence + evidence
    is_explained |= is_confirmed and belief.echo_evidence > _DECISIVE_EVIDENCE
    is_explained &= belief.echo_evidence > -_DECISIVE_EVIDENCE
    if owner.hit:
        belief.echo_count = min(belief.echo_count + 2 * has_source - 1, _MAX_ECHO_COUNT)
        belief.parted_count = 0 if has_source else belief.parted_count + 1
    is_explained |= not has_source and belief.parted_count <= _MAX_PARTED_COUNT and was_echo
    belief.is_echo = belief.echo_count > 0 and is_explained
