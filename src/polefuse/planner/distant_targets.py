"""Values the slots that only a range_m beyond the default publishes.

The slot network was fitted at the default range, outside which an object is worth nothing.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.detection_tokens import CLASS_SIZES_M
from polefuse.constants import CLASS_COUNT, PEDESTRIAN, SCORED_RADIUS_M
from polefuse.fusion.distant_areas import DistantAreas, is_in_area
from polefuse.fusion.interface import SlotView
from polefuse.jit import kernel
from polefuse.planner.value import Records

# The network takes such a slot for one at the default's edge, and its losses count with this
# factor. A small budget therefore still goes to the road users that can be in a hazard.
_DISTANT_WEIGHT: Final = 0.25
# A slot is valued from this far before the range, so that it enters the result confirmed.
_LEAD_M: Final = 15.0


@kernel
def describe_distant_targets(
    areas: DistantAreas,
    slots: SlotView,
    targets: Records,
    table: Records,
    object_counts: NDArray[np.float64],
) -> NDArray[np.float32]:
    """Update the features in table and object_counts, and return a factor for each target."""
    factors = np.ones(len(targets), np.float32)
    for position in range(len(targets) if len(areas) else 0):
        slot, features = targets[position]["slot"], table[position]
        x_m, y_m = slots.states[slot, 0], slots.states[slot, 1]
        if features["outside_distance"] == 0 or slots.class_probabilities[slot, PEDESTRIAN] > 0.5:
            continue
        half_length_m = 0.0  # The slots have no heading, so a vehicle may extend in any direction.
        for index in range(CLASS_COUNT):
            half_length_m += slots.class_probabilities[slot, index] * CLASS_SIZES_M[0, index] / 2
        for area in areas:
            if is_in_area(area, x_m, y_m, _LEAD_M, half_length_m):
                is_new = features["outside_distance"] >= 1
                count = _DISTANT_WEIGHT * slots.existence[slot] * is_new
                object_counts[area.intersection_row] += count
                factors[position] = max(_DISTANT_WEIGHT, 1 - features["outside_distance"])
                features["radius"], features["outside_distance"] = SCORED_RADIUS_M / 20 - 1, 0
                break
    return factors
