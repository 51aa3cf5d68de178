"""The detector calls that results place through a controller's zones. It performs no I/O."""

import math
from collections import defaultdict
from collections.abc import Container, Hashable, Iterable
from typing import Final

import shapely

from polefuse.adapters.ambiguity import exclude_ignored, has_class, infer_heading, select_objects
from polefuse.adapters.controller_file import ControllerSettings, Group, Zone, locate_detector
from polefuse.adapters.site_clock import compute_age_s
from polefuse.adapters.zones import (
    VEHICLE_CLASSES,
    ZoneState,
    build_footprint,
    compute_covered_share,
)
from polefuse.maps.geometry import DetectorZone, IntersectionMap, describe_unpublished_zone
from polefuse.maps.properties import DetectorProperties
from polefuse.results.schema import Result, UnobservedArea

GroupBits = dict[Group, int]

# A zone with more than this share in a provisional area has had no traffic of its own.
_MIN_PROVISIONAL_SHARE: Final = 0.5
# A smaller part counts if a car can stand in it. Learned coverage ends within half a lane of one.
_CAR_WIDTH_M, _CAR_AREA_M2 = 2.2, 9.0
# A narrower zone is one lane, in which a part must also be wide enough to reach the centre line.
_MIN_TWO_LANE_WIDTH_M: Final = 5.9
# A zone that is less elongated may instead be a short one across several lanes.
_MIN_LANE_ASPECT_RATIO: Final = 2.8


def _convert_zone(zone: Zone) -> DetectorZone:
    properties = DetectorProperties(detector=zone.detector)
    return DetectorZone(zone.kind, shapely.Polygon(zone.polygon_m), properties)


def _identify_zone(zone: DetectorZone) -> Hashable:
    return zone.kind, zone.polygon.wkb, zone.properties


class DetectorBank:
    """Calls the detectors whose zones are occupied, or which no recent result has observed.

    Attributes:
        earlier_area: The unobserved area of no_activity_s before the first result.
        written_bits: The calls that the controller may have from this process, or None if this
            process does not write.
    """

    def __init__(self, settings: ControllerSettings) -> None:
        self.earlier_area: UnobservedArea | None = None
        self.written_bits: GroupBits | None = None
        self._settings = settings
        self._states: list[ZoneState] = []
        self._bits: GroupBits = {}
        # When the detectors in a group's mask began to call, until a write has carried that.
        self._held_calls: dict[tuple[Group, int], float] = {}
        self._set_zones(IntersectionMap(zones=tuple(map(_convert_zone, settings.zones or ()))))

    @property
    def zones(self) -> tuple[DetectorZone, ...]:
        return self._map.zones

    def set_map(self, geometry: IntersectionMap, range_m: float) -> None:
        """Use the zones of geometry, unless the settings have their own.

        A new or changed zone calls until a result has observed it. An unpublished one always does.
        """
        if self._settings.zones is None:
            self._set_zones(geometry, range_m)

    def _set_zones(self, geometry: IntersectionMap, range_m: float = math.inf) -> None:
        previous = {_identify_zone(state.zone): state for state in self._states}
        # An edited or reprojected zone continues its detector's time without activity.
        unverified_times_s = defaultdict[tuple[str, int], list[float]](list)
        for state in self._states:
            if state.unverified_since_s is not None:
                detector = state.zone.kind, state.zone.properties.detector
                unverified_times_s[detector].append(state.unverified_since_s)
        self._map, self._states = geometry, []
        for zone in geometry.zones:
            key = _identify_zone(zone)
            if key in previous:
                state = previous.pop(key)
            else:
                state, detector = ZoneState(zone), (zone.kind, zone.properties.detector)
                state.unverified_since_s = min(unverified_times_s[detector], default=None)
            state.zone = zone  # Its approach may have changed.
            self._states.append(state)
        self._masks = [locate_detector(zone.kind, zone.properties.detector) for zone in self.zones]
        self._distant = {
            index
            for index, zone in enumerate(self.zones)
            if describe_unpublished_zone(zone, geometry.approaches, range_m)
        }
        self._bits = self._compute_bits(state.is_calling for state in self._states)
        self._held_calls = {
            call: start_s for call, start_s in self._held_calls.items() if call[0] in self._bits
        }
        self._class_sets = {state.classes for state in self._states}
        self._classes = frozenset[str]().union(*self._class_sets)
        self._min_valid_until_s = -math.inf
        self._area: UnobservedArea | None = None
        self._covered: set[int] = set()  # the indices of the zones that _area hides

    def add_result(self, result: Result, unix_s: float, monotonic_s: float) -> None:
        """Update the occupancy, which is valid until fail_safe_s after result's capture.

        A result cannot show that a zone in its unobserved area is empty, so it does not end that
        zone's call, or extend its time.
        """
        if result.status != "result" or not self._states:
            return
        unobserved = self._find_unobserved_zones(result, monotonic_s) | self._distant
        valid_until_s = monotonic_s + self._settings.fail_safe_s - compute_age_s(result, unix_s)
        objects = exclude_ignored(select_objects(result, self._settings.min_score), self._map)
        boxes = [
            build_footprint(infer_heading(item, self._map))
            for item in objects
            if has_class(item, self._classes)
        ]
        footprints = {
            classes: [box for box in boxes if has_class(box.item, classes)]
            for classes in self._class_sets
        }
        output_bits = {} if self.written_bits is None else self._add_held_calls(self.written_bits)
        for index, state in enumerate(self._states):
            group, mask = self._masks[index]
            state.is_output_set = bool(output_bits.get(group, 0) & mask)
            if is_observed := index not in unobserved:
                state.record_observation(valid_until_s, monotonic_s)
            state.add_footprints(footprints[state.classes], is_observed, monotonic_s)
        self._min_valid_until_s = min(state.valid_until_s for state in self._states)
        bits = self._compute_bits(state.is_calling for state in self._states)
        for key, previous in self._bits.items():
            if mask := bits[key] & ~previous:
                self._held_calls[key, mask] = monotonic_s
        self._bits = bits

    def release_calls(self, monotonic_s: float, kept_groups: Container[Group] = ()) -> None:
        """Stop holding the calls that began until monotonic_s, except those of kept_groups."""
        self._held_calls = {
            call: start_s
            for call, start_s in self._held_calls.items()
            if start_s > monotonic_s or call[0] in kept_groups
        }

    def get_held_bits(self, monotonic_s: float) -> GroupBits:
        """Return get_group_bits with the calls that have not been released, even if they ended."""
        return self._add_held_calls(self.get_group_bits(monotonic_s))

    def _add_held_calls(self, bits: GroupBits) -> GroupBits:
        bits = dict(bits)
        for key, mask in self._held_calls:
            bits[key] = bits.get(key, 0) | mask
        return bits

    def list_fail_safe_zones(self, monotonic_s: float) -> list[int]:
        """Return the indices of the zones that call because no recent result has observed them."""
        if monotonic_s < self._min_valid_until_s:
            return []
        return [
            index for index, item in enumerate(self._states) if monotonic_s >= item.valid_until_s
        ]

    def get_occupied_bits(self) -> GroupBits:
        """Return the calls that road users cause."""
        return self._bits

    def get_fail_safe_bits(self, monotonic_s: float) -> GroupBits:
        """Return the calls of list_fail_safe_zones."""
        if monotonic_s < self._min_valid_until_s:
            return dict.fromkeys(self._bits, 0)
        return self._compute_bits(monotonic_s >= state.valid_until_s for state in self._states)

    def get_group_bits(self, monotonic_s: float) -> GroupBits:
        """Return the bits of every group that has a configured detector."""
        if monotonic_s < self._min_valid_until_s:
            return self._bits
        fail_safe_bits = self.get_fail_safe_bits(monotonic_s)
        return {key: bits | fail_safe_bits[key] for key, bits in self._bits.items()}

    def _compute_bits(self, calls: Iterable[bool]) -> GroupBits:
        bits: GroupBits = {}
        for (group, mask), is_calling in zip(self._masks, calls, strict=True):
            bits[group] = bits.get(group, 0) | mask * is_calling
        return bits

    def _find_unobserved_zones(self, result: Result, monotonic_s: float) -> set[int]:
        """A provisional area may only lack traffic, so it counts after no_activity_s."""
        if (area := result.get_unobserved_area()) != self._area:
            self._area, self._covered = area, set()
            for index, state in enumerate(self._states):
                if not _is_unobserved(state, area, area.is_provisional):
                    state.unverified_since_s = None
                    continue
                self._covered.add(index)
                if area.is_provisional and state.unverified_since_s is None:
                    earlier = self.earlier_area
                    is_due = earlier and _is_unobserved(state, earlier, True)
                    state.unverified_since_s = -math.inf if is_due else monotonic_s
                elif not (area.is_provisional or result.is_incomplete):
                    state.unverified_since_s = -math.inf  # It holds while a pole declares anew.
            self.earlier_area = None
        if not area.is_provisional:
            return self._covered
        latest_s = monotonic_s - self._settings.no_activity_s
        times_s = ((index, self._states[index].unverified_since_s) for index in self._covered)
        return {index for index, time_s in times_s if time_s is not None and time_s <= latest_s}


def _is_unobserved(state: ZoneState, area: UnobservedArea, is_provisional: bool) -> bool:
    polygon, vehicles = state.zone.polygon, area.vehicles if state.classes & VEHICLE_CLASSES else []
    pedestrians = area.pedestrians if "pedestrian" in state.classes else []
    shares = [compute_covered_share(polygon, item) for item in (vehicles, pedestrians)]
    if max(shares) > _MIN_PROVISIONAL_SHARE * is_provisional:
        return True
    if shares[0] * polygon.area < _CAR_AREA_M2:
        return False
    part = shapely.union_all([polygon & shapely.box(*rectangle) for rectangle in vehicles])
    half_width_m = shapely.maximum_inscribed_circle(polygon).length
    is_long = polygon.area > _MIN_LANE_ASPECT_RATIO * (2 * half_width_m) ** 2
    is_one_lane = is_long and 2 * half_width_m < _MIN_TWO_LANE_WIDTH_M
    radius_m = max(_CAR_WIDTH_M, half_width_m * is_one_lane) / 2
    centres = part.buffer(-radius_m, join_style="mitre")
    pieces = shapely.get_parts(centres.buffer(radius_m, join_style="mitre"))
    return bool((shapely.area(pieces) >= _CAR_AREA_M2).any())
