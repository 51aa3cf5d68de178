"""Acts on the large offsets that fusion finds between the surveys of neighbouring intersections.

A pole with a probable one is disputed. Both intersections are then unverified, and alarms.py allows
no alarm that depends on its tokens at the other one. Snapshots carry the offsets of such poles.
"""

from typing import Final

from polefuse.fusion.forgetting import forget_pole
from polefuse.fusion.interface import NO_SLOT
from polefuse.fusion.poles import OFFSET_BIN_COUNT
from polefuse.fusion.slots import Record, RecordArray
from polefuse.fusion.survey_offsets import get_applied_offset, is_probable_offset
from polefuse.fusion.workspace import Workspace
from polefuse.jit import internal_kernel, kernel

_DISPUTE_FRAMES: Final = 300  # after the last token that a disputed pole had at an intersection


@internal_kernel
def _extend_dispute(group: Record, frame: int) -> None:
    group.is_changed |= group.dispute_end_frame <= frame
    group.dispute_end_frame = frame + _DISPUTE_FRAMES


@kernel
def check_neighbours(groups: RecordArray, workspace: Workspace, row: int, frame: int) -> None:
    """Update is_disputed of the pole in row, and dispute_end_frame of the groups that it sees."""
    pole, applied_mask, has_offset = workspace.poles[row], 0, False
    group = groups[pole.intersection_row]
    for index in range(OFFSET_BIN_COUNT):
        applied_mask |= (get_applied_offset(pole, index) != 0) << index
        has_offset |= is_probable_offset(pole, index)
    # The slots that its uncorrected tokens have started would coast beside the real ones.
    if applied_mask & ~pole.applied_offset_mask:
        forget_pole(workspace.table, row, pole.intersection_row)
    pole.applied_offset_mask, pole.is_disputed = applied_mask, has_offset
    for token in workspace.tokens[pole.token_start : pole.token_end * pole.is_disputed]:
        other = workspace.table.slots[max(token.slot_index, 0)].intersection_row
        if token.slot_index != NO_SLOT and other != pole.intersection_row:
            _extend_dispute(group, frame)
            _extend_dispute(groups[other], frame)
