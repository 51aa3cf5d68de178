"""Whether one body can explain two positions. It decides both duplicates and splits."""

import math
from typing import Final, NamedTuple

from polefuse.constants import BUS, PEDESTRIAN
from polefuse.fusion.existence.fields import is_in_field
from polefuse.fusion.geometry import measure_length, measure_square
from polefuse.fusion.slots import SENSORS_PER_POLE, VX, VY, Record, RecordArray
from polefuse.jit import internal_kernel

# The centres of two labels of one body are closer than its size by this much.
_LABEL_MARGIN_M: Final = 0.2
# Of two pedestrians or cyclists in disjoint fields. Pedestrians are then split from about 0.9 m.
_UNSHARED_SIGMA_M: Final = 0.1


class Body(NamedTuple):
    """A position that some detections agree on, with the box that their label implies."""

    position_m: complex
    variance_m2: float  # per axis
    class_index: int
    length_m: float
    width_m: float


@internal_kernel
def _is_faced(fields: RecordArray, poles: RecordArray, sensor_row: int, body: Body) -> bool:
    row = sensor_row // SENSORS_PER_POLE
    offset_m = body.position_m - complex(poles[row].x_m, poles[row].y_m)
    return is_in_field(fields[row], poles[row], offset_m, body.class_index == PEDESTRIAN)


@internal_kernel
def are_unshared(
    fields: RecordArray, poles: RecordArray, sensor_rows: tuple[int, int], first: Body, second: Body
) -> bool:
    """Return whether each small body lies in the declared fields of its own pole alone.

    sensor_rows report first and second. One road user could then only be on the fields' border.
    """
    return (
        min(first.class_index, second.class_index) > BUS
        and not _is_faced(fields, poles, sensor_rows[0], second)
        and not _is_faced(fields, poles, sensor_rows[1], first)
        and _is_faced(fields, poles, sensor_rows[0], first)
        and _is_faced(fields, poles, sensor_rows[1], second)
    )


@internal_kernel
def compare_bodies(
    first: Body, second: Body, slot: Record, margin_m: float, is_unshared: bool, parameters: Record
) -> float:
    """Return the log-odds of one road user against two. slot gives the axis and the velocity.

    Two points of one body are at most its size and margin_m apart, up to their errors. is_unshared
    is the result of are_unshared.
    """
    offset_m = first.position_m - second.position_m
    width_m, length_m = (first.width_m + second.width_m) / 2, (first.length_m + second.length_m) / 2
    sigma_m = parameters.body_sigma_m
    if (first.class_index == PEDESTRIAN) != (second.class_index == PEDESTRIAN):
        margin_m -= _LABEL_MARGIN_M
    elif min(first.class_index, second.class_index) > BUS:
        sigma_m = _UNSHARED_SIGMA_M if is_unshared else parameters.small_body_sigma_m
    # Poles differ in their timing, which displaces a road user along its velocity only.
    lead_m = parameters.body_timing_s * complex(slot.state[VX], slot.state[VY])
    share = (offset_m * lead_m.conjugate()).real / (measure_square(lead_m) + 1e-6)
    offset_m -= min(max(share, -1.0), 1.0) * lead_m
    gap_m = measure_length(offset_m) - width_m
    if slot.has_axis and min(first.class_index, second.class_index) <= BUS:
        offset_m *= complex(slot.cosine, -slot.sine)
        along_m = abs(offset_m.real) - parameters.body_length_share * length_m
        gap_m = max(
            abs(offset_m.imag) - width_m - parameters.axis_sigma_rad * abs(offset_m.real), along_m
        )
    gap = (gap_m - margin_m) / math.sqrt(sigma_m**2 + first.variance_m2 + second.variance_m2)
    evidence = -gap * gap / 2 if gap > 0 else min(-gap, parameters.max_overlap_evidence)
    return float(parameters.one_body_log_odds + evidence)
