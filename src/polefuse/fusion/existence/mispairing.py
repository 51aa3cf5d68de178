"""The odds that a new vehicle's first steps join the detections of different vehicles.

That happens in a queue with missed detections, and gives a velocity that no neighbour has.
"""

from typing import Final

from polefuse.fusion.existence.state import ModelState
from polefuse.fusion.geometry import measure_length
from polefuse.fusion.grid import find_neighbours
from polefuse.fusion.slots import NO_CLASS, VX, VY, X, Y, count_frames
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel

# Later tokens have shown whether the first step continues.
_MAX_MISPAIRED_COUNT: Final = 2
_MAX_MISPAIRED_FRAMES: Final = 8
_MIN_MISPAIRED_SPEED_M_S: Final = 8.0
_QUEUE_RADIUS_M: Final = 10.0


@internal_kernel
def _contradicts_traffic(workspace: Workspace, state: ModelState, index: int) -> bool:
    """Return whether a slot is fast, and the vehicles around it are not."""
    slots, grid, has_neighbour = workspace.table.slots, workspace.grid, False
    slot = slots[index]
    velocity_m_s = complex(slot.state[VX], slot.state[VY])
    if measure_length(velocity_m_s) < _MIN_MISPAIRED_SPEED_M_S:
        return False
    count = find_neighbours(grid, slot.state[X], slot.state[Y], _QUEUE_RADIUS_M, 0.0)
    for neighbour in range(count):
        other_index = grid.neighbours[neighbour]
        other, other_belief = slots[other_index], state.beliefs[other_index]
        if other_index == index or other_belief.token_count < 2 or other_belief.category > 0:
            continue
        other_m_s = complex(other.state[VX], other.state[VY])
        difference_m_s = min(abs(velocity_m_s - other_m_s), abs(velocity_m_s + other_m_s))
        is_confirmed = other_belief.token_count > 2 and other.estimate.score >= 0.5
        if difference_m_s < measure_length(velocity_m_s) / 2 and is_confirmed:
            return False
        has_neighbour |= abs(other_m_s) < _MIN_MISPAIRED_SPEED_M_S / 2
    return has_neighbour


@internal_kernel
def compute_mispairing_odds(workspace: Workspace, state: ModelState, index: int) -> float:
    """Return those odds for slot index."""
    belief = state.beliefs[index]
    age_frames = count_frames(belief.birth_frame, belief.hit_frame)
    is_new = belief.token_count <= _MAX_MISPAIRED_COUNT or age_frames < _MAX_MISPAIRED_FRAMES
    if not is_new or belief.corroboration > 0 or belief.seed_class_index != NO_CLASS:
        return 0.0
    if belief.token_count > 1 and not belief.contradicts_traffic:
        belief.contradicts_traffic = _contradicts_traffic(workspace, state, index)
    return float(belief.contradicts_traffic * state.parameters[0].mispairing_odds)
