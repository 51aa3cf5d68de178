"""Learns an intersection's legs from its traffic, and names the turn between two of them.

Angles are compass degrees, so a positive turn is to the right.
"""

from collections.abc import Collection, Iterable, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

# [entries or exits, bin]. Integers make the sum independent of its order.
LegWeights = NDArray[np.int64]
BIN_DEG: Final = 3
BIN_COUNT: Final = 360 // BIN_DEG
PASSAGE_WEIGHT: Final = 1000
_BEARINGS_DEG: Final = BIN_DEG * np.arange(BIN_COUNT) + (BIN_DEG - 1) / 2
_PEAK_RADIUS_DEG, _LEG_RADIUS_DEG = 10, 22
_MIN_LEG_SHARE: Final = 0.02  # of all weight
# A leg is one-way if less than _MIN_LEG_SHARE of at least this many passages leave by it.
_MIN_ONE_WAY_COUNT: Final = 50
_MAX_THROUGH_DEG, _MIN_U_TURN_DEG = 45, 150
# The turns that a lane of the map may call by each name, from left to right.
_DECLARED_RANGES_DEG: Final = {"left": (-150, 0), "through": (-70, 70), "right": (0, 150)}


def measure_turn_deg(first_deg: float, second_deg: float) -> float:
    """Return the angle from first_deg to second_deg, between -180 and 180."""
    return (second_deg - first_deg + 180) % 360 - 180


_OFFSETS_DEG: Final = (_BEARINGS_DEG - _BEARINGS_DEG[:, None] + 180) % 360 - 180  # [from, to]
_IS_NEAR: Final = (abs(_OFFSETS_DEG) <= _PEAK_RADIUS_DEG).astype(np.float64)


def count_directions(
    entries_deg: NDArray[np.integer], exits_deg: NDArray[np.integer]
) -> LegWeights:
    """Return the weights of passages with these directions of travel."""
    bins = ((entries_deg + 180) % 360 // BIN_DEG, exits_deg % 360 // BIN_DEG)
    return PASSAGE_WEIGHT * np.array([np.bincount(item, minlength=BIN_COUNT) for item in bins])


class Leg(NamedTuple):
    bearing_deg: float  # away from the centre
    is_exit: bool = True


def find_legs(weights: LegWeights, mapped_bearings_deg: Iterable[float] = ()) -> list[Leg]:
    """Return the peaks of weights, and those of mapped_bearings_deg that have no traffic."""
    totals, legs = weights.sum(axis=0).astype(np.float64), list[Leg]()
    min_weight = max(_MIN_LEG_SHARE * totals.sum(), PASSAGE_WEIGHT / 2)
    while (sums := _IS_NEAR @ totals).max() >= min_weight:
        peak = sums.argmax()
        offset_deg = (_IS_NEAR[peak] * _OFFSETS_DEG[peak]) @ totals / sums[peak]
        is_member = abs(_OFFSETS_DEG[peak] - offset_deg) <= _LEG_RADIUS_DEG
        entry_weight, exit_weight = weights[:, is_member].sum(axis=1).tolist()
        is_one_way = (
            entry_weight >= _MIN_ONE_WAY_COUNT * PASSAGE_WEIGHT
            and exit_weight < _MIN_LEG_SHARE * entry_weight
        )
        legs.append(Leg(float(_BEARINGS_DEG[peak] + offset_deg), not is_one_way))
        totals[is_member] = 0
    for bearing_deg in mapped_bearings_deg:
        if (leg := match_legs(legs, np.array([bearing_deg]))[0]) not in legs:
            legs.append(leg)
    return legs


def match_legs(legs: Sequence[Leg], bearings_deg: NDArray[Any]) -> list[Leg]:
    """Return for each of bearings_deg the one of legs that lies there, or else a new one."""
    known_deg = np.array([leg.bearing_deg for leg in legs])
    offsets_deg = abs((bearings_deg - known_deg[:, None] + 180) % 360 - 180)
    indices = np.vstack([offsets_deg, np.full(len(bearings_deg), _LEG_RADIUS_DEG)]).argmin(axis=0)
    return [
        legs[index] if index < len(legs) else Leg(bearing_deg)
        for index, bearing_deg in zip(indices.tolist(), bearings_deg.tolist(), strict=True)
    ]


def name_turn(
    legs: Iterable[Leg],
    entry: Leg,
    exit_: Leg,
    declared: Collection[str] = (),
    has_unmapped_lane: bool = False,
) -> str:
    """Return the movement from entry to exit_. declared are those of entry's lanes in the map.

    If has_unmapped_lane, a straight exit may be that lane's, so it takes no turn's name.
    """
    heading_deg = entry.bearing_deg + 180
    turn_deg = measure_turn_deg(heading_deg, exit_.bearing_deg)
    if abs(turn_deg) > _MIN_U_TURN_DEG:
        return "u_turn"
    others_deg = (measure_turn_deg(heading_deg, leg.bearing_deg) for leg in legs if leg.is_exit)
    turns_deg = sorted({turn_deg, *(item for item in others_deg if abs(item) <= _MIN_U_TURN_DEG)})
    ranges_deg = {name: item for name, item in _DECLARED_RANGES_DEG.items() if name in declared}
    min_turn_deg = _LEG_RADIUS_DEG * has_unmapped_lane
    if len(ranges_deg) == len(turns_deg) and all(
        low <= item <= high and (name == "through" or abs(item) >= min_turn_deg)
        for item, (name, (low, high)) in zip(turns_deg, ranges_deg.items(), strict=True)
    ):
        return list(ranges_deg)[turns_deg.index(turn_deg)]
    straightest_deg = min(turns_deg, key=abs)
    if abs(straightest_deg) >= _MAX_THROUGH_DEG:
        straightest_deg = 0
    if turn_deg == straightest_deg:
        return "through"
    return "left" if turn_deg < straightest_deg else "right"
