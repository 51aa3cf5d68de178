"""Turns a detector's labelled boxes into road users of the five published classes.

The labels are those of COCO, KITTI and nuScenes. Live input and recordings both pass through here.
"""

import functools
import math
from collections.abc import Sequence
from enum import Enum, auto
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.detection_tokens import CLASS_SIZES_M, Detections
from polefuse.constants import BUS, CAR, CYCLIST, PEDESTRIAN, TRUCK
from polefuse.pole.person_history import PersonHistory

UNKNOWN_LABEL_WARNING: Final = (
    "%s: class %.60r is unknown. Its boxes are dropped, and from a score of 0.5 they make the "
    "results incomplete; rename it to a road user's class, or to 'other'"
)
_LIKELY_SCORE: Final = 0.5
# Of one image, the likeliest are kept. The work on them grows with the square of their number.
_MAX_BOX_COUNT: Final = 512
_MOTORCYCLE_SIZE_M: Final = (2.1, 0.8)
# A pedestrian's centre cannot be nearer than this to that of a two-wheeler.
_TWO_WHEELER_RADIUS_M: Final = 0.6
# A rider's box ends above the ground, so a camera projects it beyond the two-wheeler. The limits
# are across the line of sight, and along it as a share of the range.
_MAX_RIDER_OFFSET_M: Final = 0.7
_MAX_RIDER_RANGE_SHARE: Final = 0.08
# Added to a pair's distance, since a rider passes parked two-wheelers on one that is not parked.
_PARKED_COST_M: Final = 100.0
# By class, the length that a body of unknown size surely covers. A pickup is a truck to a detector.
_MIN_LENGTHS_M: Final = np.array([3.5, 5.0, 6.0, 1.8, 0.6])
# A vehicle box with a score this far below a pedestrian's may itself be the false one.
_MAX_SCORE_DEFICIT: Final = 0.2


class Role(Enum):
    """What a label says beyond its class."""

    ROAD_USER = auto()
    PERSON = auto()  # who may be riding a two-wheeler that has its own box
    BICYCLE = auto()  # with or without its rider, like the next
    MOTORCYCLE = auto()
    IRRELEVANT = auto()
    UNKNOWN = auto()  # it may be a road user


class Label(NamedTuple):
    """The meaning of a detector's class name. class_index is undefined without a road user."""

    role: Role
    class_index: int = 0


_NAMES: Final = {
    Label(Role.ROAD_USER, CAR): "car van vehicle.car vehicle.emergency.police",
    Label(Role.MOTORCYCLE, CAR): "motorcycle motorbike vehicle.motorcycle",
    Label(Role.ROAD_USER, TRUCK): """truck trailer construction_vehicle vehicle.truck
        vehicle.trailer vehicle.construction vehicle.emergency.ambulance""",
    Label(Role.ROAD_USER, BUS): "bus tram train vehicle.bus.bendy vehicle.bus.rigid",
    Label(Role.ROAD_USER, CYCLIST): "cyclist vehicle.bicycle",
    Label(Role.BICYCLE, CYCLIST): "bicycle",
    Label(Role.PERSON, PEDESTRIAN): "person",
    Label(Role.ROAD_USER, PEDESTRIAN): """pedestrian person_sitting human.pedestrian.adult
        human.pedestrian.child human.pedestrian.construction_worker human.pedestrian.police_officer
        human.pedestrian.wheelchair human.pedestrian.stroller human.pedestrian.personal_mobility""",
    Label(Role.IRRELEVANT): """
        misc dontcare barrier traffic_cone animal movable_object.barrier movable_object.debris
        movable_object.pushable_pullable movable_object.trafficcone static_object.bicycle_rack
        airplane boat traffic_light fire_hydrant stop_sign parking_meter bench bird cat dog horse
        sheep cow elephant bear zebra giraffe backpack umbrella handbag tie suitcase frisbee skis
        snowboard sports_ball kite baseball_bat baseball_glove skateboard surfboard tennis_racket
        bottle wine_glass cup fork knife spoon bowl banana apple sandwich orange broccoli carrot
        hot_dog pizza donut cake chair couch potted_plant bed dining_table toilet tv laptop mouse
        remote keyboard cell_phone microwave oven toaster sink refrigerator book clock vase scissors
        teddy_bear hair_drier toothbrush aeroplane sofa tvmonitor background unknown other""",
}


def _normalize_name(name: str) -> str:
    return "".join(filter(str.isalnum, name.lower()))


_LABELS: Final = {
    _normalize_name(name): label for label, names in _NAMES.items() for name in names.split()
}


@functools.lru_cache(256)
def get_label(name: str) -> Label:
    """Return the meaning of a class name, ignoring its case, spaces and punctuation."""
    return _LABELS.get(_normalize_name(name), Label(Role.UNKNOWN))


def _mark_role(labels: Sequence[Label], *roles: Role) -> NDArray[np.bool_]:
    return np.array([label.role in roles for label in labels], np.bool_)


def _mark_covered(
    pedestrians: Detections, vehicles: Detections, class_lengths_m: NDArray[np.float64]
) -> NDArray[np.bool_]:
    """Return [pedestrian, vehicle]: whether the pedestrian's centre lies on the vehicle's body."""
    assumed_m = np.array([class_lengths_m, CLASS_SIZES_M[1]])[:, vehicles["class_index"]]
    sizes_m = np.array([vehicles["length_m"], vehicles["width_m"]])
    lengths_m, widths_m = np.where(np.isnan(sizes_m), assumed_m, sizes_m)
    offsets_m = pedestrians["position_m"][:, None] - vehicles["position_m"]
    # Without a heading, only the box's inscribed circle is known to be covered.
    is_covered = np.abs(offsets_m) < np.maximum(widths_m / 2, _TWO_WHEELER_RADIUS_M)
    offsets_m = offsets_m * np.exp(-1j * np.nan_to_num(vehicles["heading_rad"]))
    is_in_box = (np.abs(offsets_m.real) < lengths_m / 2) & (np.abs(offsets_m.imag) < widths_m / 2)
    is_covered |= is_in_box & np.isfinite(vehicles["heading_rad"])
    is_credible = vehicles["score"] >= pedestrians["score"][:, None] - _MAX_SCORE_DEFICIT
    is_credible |= widths_m < 2 * _TWO_WHEELER_RADIUS_M  # a rider often has the higher score
    return np.asarray(is_covered & is_credible)


def _mark_possible_riders(people: Detections, two_wheelers: Detections) -> NDArray[np.bool_]:
    """Return [person, two-wheeler]: whether a rider's box can project to where the person is."""
    positions_m = two_wheelers["position_m"]
    offsets_m = (people["position_m"][:, None] - positions_m) * np.exp(-1j * np.angle(positions_m))
    along_m = offsets_m.real - offsets_m.real.clip(0, _MAX_RIDER_RANGE_SHARE * np.abs(positions_m))
    return np.asarray(np.hypot(along_m, offsets_m.imag) < _MAX_RIDER_OFFSET_M)


def _pair_riders(is_possible: NDArray[np.bool_], costs_m: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Return [person, two-wheeler]: the most pairs of is_possible, preferring low costs_m.

    Of two cyclists abreast, the nearer one's box can project onto the other's bicycle, so greedy
    pairs are completed by augmenting paths. The pole's distribution has no SciPy for that.
    """
    options: dict[int, list[int]] = {}  # by person, the two-wheelers by ascending cost
    riders: dict[int, int] = {}  # by two-wheeler
    paired: set[int] = set()
    visited: set[int] = set()
    pairs = np.argwhere(is_possible)[np.argsort(costs_m[is_possible], kind="stable")]
    for person, two_wheeler in pairs.tolist():
        options.setdefault(person, []).append(two_wheeler)
        if person not in paired and two_wheeler not in riders:
            riders[two_wheeler] = person
            paired.add(person)

    def assign_two_wheeler(person: int) -> bool:
        for two_wheeler in options[person]:
            if two_wheeler not in visited:
                visited.add(two_wheeler)
                if two_wheeler not in riders or assign_two_wheeler(riders[two_wheeler]):
                    riders[two_wheeler] = person
                    return True
        return False

    for person in options:
        if person not in paired and assign_two_wheeler(person):
            visited.clear()
    is_rider = np.zeros_like(is_possible)
    is_rider[list(riders.values()), list(riders)] = True
    return is_rider


def _mark_occupants(
    people: Detections,
    vehicles: Detections,
    may_ride: tuple[NDArray[np.bool_], NDArray[np.bool_]],
    capture_ns: int,
    history: PersonHistory,
) -> NDArray[np.bool_]:
    """Return which people are on a vehicle. may_ride marks the possible riders and two-wheelers.

    One image cannot tell a driver from a person before a shorter vehicle, nor a rider from a person
    behind a parked two-wheeler, so history decides those.
    """
    offsets_m = people["position_m"][:, None] - vehicles["position_m"]
    is_possible = _mark_possible_riders(people, vehicles) & np.outer(*may_ride)
    is_near = _mark_covered(people, vehicles, CLASS_SIZES_M[0])
    is_parked = (is_possible | is_near).any(axis=0) & may_ride[1]
    is_parked[is_parked] = history.mark_parked(vehicles["position_m"][is_parked])
    is_rider = _pair_riders(is_possible, np.abs(offsets_m) + _PARKED_COST_M * is_parked)
    is_certain = _mark_covered(people, vehicles, _MIN_LENGTHS_M)
    is_certain |= is_rider & (np.abs(offsets_m) < _MAX_RIDER_OFFSET_M)
    vehicles_m = np.full(len(people), math.nan, np.complex128)
    is_at_parked = np.zeros(len(people), np.bool_)
    for is_selected in (is_parked, ~is_parked):  # The later one takes precedence.
        rows, columns = np.nonzero((is_near | is_rider) & is_selected)
        vehicles_m[rows], is_at_parked[rows] = vehicles["position_m"][columns], is_parked[columns]
    is_walking = history.add_image(capture_ns, people["position_m"], vehicles_m, is_at_parked)
    return np.asarray(is_certain.any(axis=1) | np.isfinite(vehicles_m) & ~is_walking)


def select_road_users(
    boxes: Detections, labels: Sequence[Label], capture_ns: int, history: PersonHistory
) -> tuple[Detections, bool]:
    """Return the road users among one image's boxes, and whether a likely one may be missing.

    That is so for an unknown label, and beyond _MAX_BOX_COUNT. labels has one entry per box. A
    person on a likely vehicle is part of that vehicle. The image is added to its sensor's history.
    """
    boxes = boxes.copy()
    boxes["class_index"] = [label.class_index for label in labels]
    is_motorcycle = _mark_role(labels, Role.MOTORCYCLE)
    for name, size_m in zip(("length_m", "width_m"), _MOTORCYCLE_SIZE_M, strict=True):
        boxes[name][is_motorcycle & np.isnan(boxes[name])] = size_m
    is_unknown, is_likely = _mark_role(labels, Role.UNKNOWN), boxes["score"] >= _LIKELY_SCORE
    is_kept = ~is_unknown & ~_mark_role(labels, Role.IRRELEVANT)
    is_missing = is_unknown
    if len(rows := np.flatnonzero(is_kept)) > _MAX_BOX_COUNT:
        excess_rows = rows[np.argsort(-boxes["score"][rows], kind="stable")[_MAX_BOX_COUNT:]]
        is_kept[excess_rows], is_missing[excess_rows] = False, True
    is_likely_missing, is_likely = is_likely & is_missing, is_likely & is_kept
    is_pedestrian = is_kept & (boxes["class_index"] == PEDESTRIAN)
    is_vehicle = is_kept & is_likely & ~is_pedestrian
    is_two_wheeler = _mark_role(labels, Role.BICYCLE, Role.MOTORCYCLE)
    history.add_two_wheelers(capture_ns, boxes["position_m"][is_two_wheeler])
    if is_pedestrian.any():
        may_ride = _mark_role(labels, Role.PERSON)[is_pedestrian], is_two_wheeler[is_vehicle]
        is_kept[is_pedestrian] = ~_mark_occupants(
            boxes[is_pedestrian], boxes[is_vehicle], may_ride, capture_ns, history
        )
    return boxes[is_kept], bool(is_likely_missing.any())
