"""The length of the queue in each lane."""

import functools
from collections import defaultdict
from collections.abc import Iterator
from typing import Final

import shapely

from polefuse.adapters.signal_log.approach_traffic import (
    find_lane,
    pair_with_approaches,
    select_vehicles,
)
from polefuse.adapters.signal_log.records import QueueLength
from polefuse.adapters.zones import compute_covered_share, measure_front_distance_m
from polefuse.maps.geometry import Approach, IntersectionMap, Lane
from polefuse.results.schema import DetectedObject, Result, UnobservedArea

_MAX_QUEUED_SPEED_M_S: Final = 2.0
# A larger gap ends the queue. One to a moving vehicle may also grow by a headway.
_MAX_GAP_M: Final = 10.0
_HEADWAY_S: Final = 2.0
# A lane with a smaller share in the unobserved area only touches it.
_MIN_UNOBSERVED_SHARE: Final = 0.1


def _measure_unobserved_share(
    approach: Approach, lane: shapely.Geometry, area: UnobservedArea, start_m: float, stop_m: float
) -> float:
    """Return the share in area of the part of lane between two distances from the stop line."""
    if not area.vehicles:
        return 0
    inner, outer = shapely.buffer(approach.stop_line, [start_m, stop_m])
    part = (lane & outer) - inner
    return compute_covered_share(part, area.vehicles) if part.area > 0 else 0


class QueueMeter:
    """Measures the lanes of the approaches with a stop line. One without lanes counts as one."""

    def __init__(self, geometry: IntersectionMap, range_m: float) -> None:
        self._map, circle = geometry, shapely.Point(0, 0).buffer(range_m)
        # With the part that results cover, and its furthest distance from the stop line.
        self._lanes: list[tuple[Approach, Lane | None, shapely.Geometry, float]] = []
        for approach in (item for item in geometry.approaches if item.stop_line is not None):
            for lane in approach.lanes or (None,):
                if (visible := (lane or approach).polygon & circle).area:
                    points = shapely.points(shapely.get_coordinates(visible))
                    end_m = float(shapely.distance(approach.stop_line, points).max())
                    self._lanes.append((approach, lane, visible, end_m))

    def measure_queues(self, result: Result) -> Iterator[QueueLength]:
        """Yield each lane's queue: to the rear of the last slow vehicle in an unbroken line."""
        lanes = defaultdict[tuple[Approach, Lane | None], list[tuple[float, DetectedObject]]](list)
        for item, approach in pair_with_approaches(select_vehicles(result, self._map), self._map):
            front_m = measure_front_distance_m(approach, item)
            lanes[approach, find_lane(approach, item)].append((front_m, item))
        time_s, area = result.capture_time_ms / 1000, result.get_unobserved_area()
        for approach, lane, visible, end_m in self._lanes:
            names = approach.name, lane.name if lane else ""
            vehicles = sorted(lanes[approach, lane], key=lambda entry: entry[0])
            # No traffic has yet been seen in a provisional area, so it may also be a blind spot.
            max_share = 0.5 if area.is_provisional else _MIN_UNOBSERVED_SHARE
            if compute_covered_share(visible, area.vehicles) > max_share:
                yield QueueLength(time_s, *names, None, None, False)
                continue
            length_m, count, rear_m, reach_m = 0.0, 0, 0.0, _MAX_GAP_M
            for front_m, item in vehicles:
                speed_m_s = abs(complex(item.vx_m_s, item.vy_m_s))
                if front_m > reach_m + _HEADWAY_S * speed_m_s:
                    break
                rear_m = front_m + item.length_m
                reach_m = max(reach_m, rear_m + _MAX_GAP_M + _HEADWAY_S * speed_m_s)
                if speed_m_s < _MAX_QUEUED_SPEED_M_S:
                    length_m, count = max(length_m, rear_m), count + 1
            measure_share = functools.partial(_measure_unobserved_share, approach, visible, area)
            # A long lane can be mostly observed, but not where its queue is or would begin.
            part_m = (0, length_m) if count else (rear_m, reach_m)
            if measure_share(*part_m) > max_share:
                yield QueueLength(time_s, *names, None, None, False)
                continue
            is_truncated = bool(count) and (
                length_m > end_m - _MAX_GAP_M / 2
                or measure_share(length_m, length_m + 2 * _MAX_GAP_M) > _MIN_UNOBSERVED_SHARE
            )
            yield QueueLength(time_s, *names, round(length_m, 1), count, is_truncated)
