"""Finds an offset of a neighbour's tokens that is too large for their first offer to match.

Such tokens start slots of their own, each of which moves in lockstep with one that the own poles
report. Real vehicles do that too, but not several pairs at one offset, while the pole matches no
vehicle directly. Each pole has one candidate per bearing, with a cumulative sum of its evidence.

Where two fields of view meet, each vehicle of a platoon pairs with the next one, but only within
one headway of that border. So the pairs must also span a longer distance than their offset.
"""

from typing import Final

from polefuse.fusion.geometry import measure_length
from polefuse.fusion.poles import OFFSET_VOTER_COUNT
from polefuse.fusion.slots import VX, VY, Record
from polefuse.jit import internal_kernel

MAX_OFFSET_M: Final = 22.0
_MIN_OFFSET_M: Final = 4.0  # The first offer matches a smaller one.
# Across the line of sight, the offset of a heading error grows with the range.
_TOLERANCE_M, _TOLERANCE_SHARE = 1.2, 0.35
_OFFSET_GAIN: Final = 0.1
_MIN_SPEED_M_S: Final = 2.0  # Queues keep their offsets anyway.
_SPEED_TOLERANCE_M_S, _SPEED_TOLERANCE_SHARE = 0.5, 0.1
_MISMATCH_COST: Final = 2.0  # A sample that fits the candidate gains 1.
_MIN_EVIDENCE, _MAX_EVIDENCE = 6.0, 20.0
_SPAN_MARGIN_M: Final = 12.0  # for oblique borders, uneven headways and slots that coast


@internal_kernel
def is_moving(slot: Record) -> bool:
    return bool(slot.state[VX] ** 2 + slot.state[VY] ** 2 > _MIN_SPEED_M_S**2)


@internal_kernel
def is_in_lockstep(slot: Record, other: Record) -> bool:
    velocity_m_s = complex(slot.state[VX], slot.state[VY])
    error_m_s = measure_length(complex(other.state[VX], other.state[VY]) - velocity_m_s)
    limit_m_s = _SPEED_TOLERANCE_M_S + _SPEED_TOLERANCE_SHARE * measure_length(velocity_m_s)
    return bool(error_m_s < limit_m_s)


@internal_kernel
def is_probable_offset(pole: Record, index: int) -> bool:
    """Return whether the candidate in bin index lacks at most half of its evidence."""
    if pole.offset_evidence[index] < _MIN_EVIDENCE / 2:
        return False
    offset_m, ranges_m = complex(pole.large_offsets_m[index]), pole.offset_ranges_m[index]
    has_span = ranges_m[1] - ranges_m[0] > measure_length(offset_m) + _SPAN_MARGIN_M
    return bool(has_span and pole.offset_voter_counts[index] == OFFSET_VOTER_COUNT)


@internal_kernel
def get_applied_offset(pole: Record, index: int) -> complex:
    """Return the offset of the pole's tokens in bin index, or 0 unless it is established."""
    if pole.offset_evidence[index] < _MIN_EVIDENCE or not is_probable_offset(pole, index):
        return 0j
    return complex(pole.large_offsets_m[index])


@internal_kernel
def is_expected_offset(pole: Record, index: int, token: Record, offset_m: complex) -> bool:
    """Return whether the token's offset_m fits the candidate in bin index."""
    error_m = (offset_m - pole.large_offsets_m[index]) * complex(token.unit_x, -token.unit_y)
    limit_m = max(_TOLERANCE_M, _TOLERANCE_SHARE * measure_length(pole.large_offsets_m[index]))
    along_limit_m = limit_m if get_applied_offset(pole, index) else _TOLERANCE_M
    is_near = abs(error_m.real) < along_limit_m and abs(error_m.imag) < limit_m
    return bool(pole.offset_evidence[index] > 0 and is_near)


@internal_kernel
def record_sample(
    pole: Record, index: int, token: Record, offset_m: complex, object_id: int
) -> None:
    """Record that token, in bin index, is reported at offset_m from the moving object_id."""
    evidence, count = pole.offset_evidence[index], pole.offset_voter_counts[index]
    ranges_m = pole.offset_ranges_m[index]
    if evidence == 0 and measure_length(offset_m) > _MIN_OFFSET_M:
        pole.large_offsets_m[index], count = offset_m, 0
        ranges_m[0] = ranges_m[1] = token.range_m
    elif not is_expected_offset(pole, index, token, offset_m):
        pole.offset_evidence[index] = max(evidence - _MISMATCH_COST, 0)
        return
    pole.offset_evidence[index] = min(evidence + 1, _MAX_EVIDENCE)
    pole.large_offsets_m[index] += _OFFSET_GAIN * (offset_m - pole.large_offsets_m[index])
    ranges_m[0], ranges_m[1] = min(ranges_m[0], token.range_m), max(ranges_m[1], token.range_m)
    is_new = count < OFFSET_VOTER_COUNT
    for voter in range(count):
        is_new &= pole.offset_voter_ids[index, voter] != object_id
    if is_new:
        pole.offset_voter_ids[index, count] = object_id
    pole.offset_voter_counts[index] = count + is_new
