"""Which road users one detector zone selects, and when they make it call."""

import cmath
import math
from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np
import shapely

from polefuse.constants import CONFIDENT_OBJECT_SCORE
from polefuse.maps.geometry import Approach, DetectorZone
from polefuse.results.coverage import Rectangle
from polefuse.results.schema import DetectedObject

VEHICLE_CLASSES: Final = frozenset(("car", "truck", "bus", "cyclist"))
# Below this speed, the direction of the velocity is noise.
MIN_MOVING_SPEED_M_S: Final = 1.0
# A delay restarts after this many results have observed an empty zone. Abstains show no absence.
_MIN_EMPTY_RESULT_COUNT: Final = 5
# A pulse, and the pause after it, end with the first result after this time, so after about 0.1 s.
_MIN_PULSE_S: Final = 0.07
# An object that returns to a zone within this time causes no second pulse.
_PULSE_MEMORY_S: Final = 10.0
# A pulse counts a road user, so it needs more certainty than a call that only must not miss one.
_MIN_PULSE_SCORE: Final = CONFIDENT_OBJECT_SCORE
_MAX_PENDING_PULSE_COUNT: Final = 5
# A pulse waits at most this long for the controller to accept the end of the previous one.
_MAX_PAUSE_S: Final = 2.0


class Footprint(NamedTuple):
    """The bounding box of an object's rectangle."""

    west_m: float
    south_m: float
    east_m: float
    north_m: float
    item: DetectedObject


def build_footprint(item: DetectedObject) -> Footprint:
    """Return the footprint of item."""
    cosine, sine = abs(math.cos(item.heading_rad)), abs(math.sin(item.heading_rad))
    reach_x_m = (item.length_m * cosine + item.width_m * sine) / 2
    reach_y_m = (item.length_m * sine + item.width_m * cosine) / 2
    x_m, y_m = item.x_m, item.y_m
    return Footprint(x_m - reach_x_m, y_m - reach_y_m, x_m + reach_x_m, y_m + reach_y_m, item)


def _build_rectangle(item: DetectedObject) -> shapely.Polygon:
    centre, axis = complex(item.x_m, item.y_m), cmath.rect(0.5, item.heading_rad)
    along, across = item.length_m * axis, item.width_m * 1j * axis
    front, rear = centre + along, centre - along
    corners = np.array([front + across, rear + across, rear - across, front - across])
    return shapely.polygons(corners.view(np.float64).reshape(-1, 2))


def compute_covered_share(polygon: shapely.Geometry, rectangles: Iterable[Rectangle]) -> float:
    """Return the share of polygon's area in rectangles, which do not overlap."""
    west_m, south_m, east_m, north_m = polygon.bounds
    area_m2 = sum(
        shapely.clip_by_rect(polygon, west, south, east, north).area
        for west, south, east, north in rectangles
        if west < east_m and east > west_m and south < north_m and north > south_m
    )
    return float(area_m2 / polygon.area)


def measure_front_distance_m(approach: Approach, item: DetectedObject) -> float:
    """Return the distance from the front of item to the stop line, which is negative beyond it."""
    return approach.measure_distance_m(item.x_m, item.y_m) - item.length_m / 2


def measure_closing_speed_m_s(approach: Approach, item: DetectedObject) -> float:
    """Return the speed of item, which is negative unless it moves in the approach's direction."""
    velocity = complex(item.vx_m_s, item.vy_m_s) / cmath.rect(1, approach.heading_rad)
    return abs(velocity) if velocity.real > abs(velocity.imag) / 2 else -abs(velocity)


class ZoneState:
    """The call of one zone. Times are monotonic.

    Attributes:
        is_calling: Whether road users make it call.
        is_output_set: Whether the controller may still have its detector's call.
        valid_until_s: When it must call because no recent result has observed it.
        unverified_since_s: When the results began to show that no sensor is known to face it.
    """

    def __init__(self, zone: DetectorZone) -> None:
        self.zone, self._properties = zone, zone.properties
        default_classes = VEHICLE_CLASSES if zone.kind == "vehicle" else {"pedestrian"}
        self.classes = frozenset(zone.properties.classes or default_classes)
        self.is_calling, self.valid_until_s = False, -math.inf
        self.is_output_set = False
        self.unverified_since_s: float | None = None
        self._bounds_m = zone.polygon.bounds
        shapely.prepare(zone.polygon)
        self._first_occupied_s = self._last_occupied_s = self._pulse_edge_s = -math.inf
        # By object ID, its first and its last time in the zone. The first is inf after its pulse.
        self._visits: dict[int, tuple[float, float]] = {}
        self._pending_pulse_count = self._empty_result_count = 0

    def record_observation(self, valid_until_s: float, now_s: float) -> None:
        """Call this before add_footprints with each result that observes the zone."""
        if now_s >= self.valid_until_s:  # A road user may have arrived at any earlier time.
            self._first_occupied_s, self._empty_result_count = -math.inf, 0
        self.valid_until_s = valid_until_s

    def add_footprints(
        self, footprints: Iterable[Footprint], is_observed: bool, now_s: float
    ) -> None:
        """Update is_calling with the road users of classes. Unless is_observed, more may exist."""
        west_m, south_m, east_m, north_m = self._bounds_m
        nearby = [
            item
            for west, south, east, north, item in footprints
            if west <= east_m and east >= west_m and south <= north_m and north >= south_m
        ]
        if not (nearby or self.is_calling or self._visits or self._pending_pulse_count):
            self._empty_result_count += is_observed
            return
        occupants = filter(self._is_occupant, nearby)
        if self._properties.mode == "pulse":
            self._update_pulses(occupants, now_s)
        else:
            self._update_presence(next(occupants, None) is not None, is_observed, now_s)

    def _update_presence(self, is_occupied: bool, is_observed: bool, now_s: float) -> None:
        if is_occupied:
            if self._empty_result_count >= _MIN_EMPTY_RESULT_COUNT:
                self._first_occupied_s = now_s
            self._last_occupied_s, self._empty_result_count = now_s, 0
            self.is_calling |= now_s - self._first_occupied_s >= self._properties.delay_s
        elif is_observed:
            self._empty_result_count += 1
            self.is_calling &= now_s - self._last_occupied_s < self._properties.extension_s

    def _update_pulses(self, occupants: Iterable[DetectedObject], now_s: float) -> None:
        visits = self._visits = {
            key: visit for key, visit in self._visits.items() if now_s - visit[1] < _PULSE_MEMORY_S
        }
        for item in occupants:
            if item.score < _MIN_PULSE_SCORE and item.id not in visits:
                continue
            key = item.id if item.duplicate_of is None or item.id in visits else item.duplicate_of
            first_s = visits.get(key, (now_s,))[0]
            if now_s - first_s >= self._properties.delay_s:
                first_s, self._pending_pulse_count = math.inf, self._pending_pulse_count + 1
            visits[key] = visits[item.id] = first_s, now_s
        is_pause_unwritten = self.is_output_set and not self.is_calling
        is_due = now_s - self._pulse_edge_s >= (
            _MAX_PAUSE_S if is_pause_unwritten else _MIN_PULSE_S
        )
        if is_due and (self.is_calling or self._pending_pulse_count):
            self.is_calling, self._pulse_edge_s = not self.is_calling, now_s
            count = self._pending_pulse_count - self.is_calling
            self._pending_pulse_count = min(count, _MAX_PENDING_PULSE_COUNT)

    def _is_occupant(self, item: DetectedObject) -> bool:
        """Cheap tests come first."""
        polygon = self.zone.polygon
        return (
            self._has_selected_velocity(item)
            and (
                shapely.intersects_xy(polygon, item.x_m, item.y_m)
                or polygon.intersects(_build_rectangle(item))
            )
            and self._has_selected_arrival(item)
        )

    def _has_selected_velocity(self, item: DetectedObject) -> bool:
        """A road user that stands has no certain direction, so it passes that test."""
        rule, (speed_m_s, course_rad) = (
            self._properties,
            cmath.polar(item.vx_m_s + 1j * item.vy_m_s),
        )
        if not (rule.min_speed_m_s or 0) <= speed_m_s <= (rule.max_speed_m_s or math.inf):
            return False
        if rule.heading_deg is None or speed_m_s < MIN_MOVING_SPEED_M_S:
            return True
        error_deg = math.remainder(90 - math.degrees(course_rad) - rule.heading_deg, 360)
        return abs(error_deg) <= rule.heading_tolerance_deg

    def _has_selected_arrival(self, item: DetectedObject) -> bool:
        rule, approach = self._properties, self.zone.approach
        if approach is None or not rule.needs_stop_line:
            return True
        if (speed_m_s := measure_closing_speed_m_s(approach, item)) <= 0:
            return False
        arrival_s = max(measure_front_distance_m(approach, item), 0) / speed_m_s
        return (rule.min_arrival_s or 0) <= arrival_s <= (rule.max_arrival_s or math.inf)
