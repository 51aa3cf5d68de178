"""Which bus needs priority on each strategy, and when it arrives. It performs no I/O."""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Final, NamedTuple

from polefuse.adapters.ambiguity import exclude_ignored, exclude_unobserved
from polefuse.adapters.controller_file import PrioritySettings
from polefuse.adapters.zones import MIN_MOVING_SPEED_M_S, measure_closing_speed_m_s
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.maps.geometry import Approach, IntersectionMap
from polefuse.results.schema import DetectedObject, Result

# A bus counts once this many results have shown it on its approach.
_MIN_SIGHTING_COUNT: Final = 5
_LOSS_TIMEOUT_S: Final = 1.0
_MARGIN_SIGMAS, _MAX_MARGIN_M = 2.0, 5.0
# A slower bus is expected to speed up, or to be let through by the priority.
_MIN_EXPECTED_SPEED_M_S: Final = 4.0
# A bus with this speed at the stop line does not stop there.
_MIN_COMMITTED_SPEED_M_S: Final = 6.0
_RESULT_LATENCY_S: Final = 0.25
_DEPARTURE_MARGIN_S: Final = 2.0
_LATENESS_CHECK_INTERVAL_S: Final = 1.0
# A new process needs this many results to find the bus for which another process has a request.
_STARTUP_RESULT_COUNT: Final = 12
_STARTUP_TIMEOUT_S: Final = 5.0  # for those results, and for the first content of the feeds
# This many earlier results show since when a bus has stood within _MAX_STANDING_DRIFT_M.
_EARLIER_RESULT_COUNT, _MAX_STANDING_DRIFT_M = 6, 1.5

# Returns the seconds by which a bus on an approach is behind its schedule, or None if unknown.
LatenessSource = Callable[[Approach, DetectedObject], float | None]


class Demand(NamedTuple):
    """A bus that needs priority. Times are monotonic. sequence grows when a bus has been served."""

    sequence: int
    object_id: int
    arrival_s: float
    departure_s: float


@dataclass(slots=True)
class _Bus:
    strategy: int
    approach: Approach
    seen_s: float = -math.inf
    moved_s: float = -math.inf
    checked_s: float = -math.inf
    arrival_s: float = math.inf
    departure_s: float = math.inf
    sighting_count: int = 0
    is_admitted: bool = False  # it has been near and late enough, which is not checked again


def _is_on_approach(item: DetectedObject, approach: Approach) -> bool:
    """From 100 m, the error of a bearing can exceed the distance to the approach's edge."""
    xx, _, yy = item.covariance_m2
    margin_m = min(_MARGIN_SIGMAS * math.sqrt(xx + yy), _MAX_MARGIN_M)
    return approach.contains_point(item.x_m, item.y_m, margin_m)


def _has_reached_line(item: DetectedObject, approach: Approach) -> bool:
    """A fast bus checks out with its front, since each further second is the side street's."""
    distance_m = approach.measure_distance_m(item.x_m, item.y_m)
    if (speed_m_s := measure_closing_speed_m_s(approach, item)) >= _MIN_COMMITTED_SPEED_M_S:
        distance_m -= item.length_m / 2 + _RESULT_LATENCY_S * speed_m_s
    return distance_m <= 0


class BusTracker:
    """Follows the buses on the approaches that have a strategy. Without get_lateness_s, all ask."""

    def __init__(
        self, settings: PrioritySettings, get_lateness_s: LatenessSource | None, now_s: float
    ) -> None:
        self._settings, self._get_lateness_s = settings, get_lateness_s
        self._map = IntersectionMap()
        self._approaches: list[tuple[int, Approach]] = []  # with their strategies
        self._buses: dict[int, _Bus] = {}  # by object ID
        self._passed_ids: set[int] = set()  # of the listed buses that have checked out
        self._served_ids: dict[int, int] = {}  # by strategy
        self._sequences = Counter[int]()  # by strategy
        self.begin_startup(now_s)

    @property
    def strategies(self) -> set[int]:
        return {strategy for strategy, _ in self._approaches}

    def begin_startup(self, now_s: float) -> None:
        """Record that this process may have missed the results before now_s."""
        self._startup_s, self._result_count = now_s, 0
        self._standing_times_s: dict[int, float] = {}  # by object ID, up to the startup

    def list_earlier_frames(self, result: Result) -> list[int]:
        """Return the frames for add_earlier_results, newest first. result is the first one."""
        if not any(item.class_name == "bus" for item in result.objects):
            return []
        step = math.ceil(self._settings.max_standing_s * FRAMES_PER_SECOND / _EARLIER_RESULT_COUNT)
        return [result.frame - step * (index + 1) for index in range(_EARLIER_RESULT_COUNT)]

    def add_earlier_results(self, result: Result, earlier_results: Sequence[Result]) -> None:
        """Record for how long the objects of result have stood, up to their first absence."""
        positions_m = {item.id: complex(item.x_m, item.y_m) for item in result.objects}
        for earlier in earlier_results:
            positions_m = {
                item.id: positions_m[item.id]
                for item in earlier.objects
                if abs(positions_m.get(item.id, math.inf) - complex(item.x_m, item.y_m))
                <= _MAX_STANDING_DRIFT_M
            }
            age_s = (result.frame - earlier.frame) / FRAMES_PER_SECOND
            self._standing_times_s |= dict.fromkeys(positions_m, age_s)

    def is_demand_unknown(self, strategy: int, now_s: float) -> bool:
        """Return whether a process that has followed the results for longer may have a demand."""
        elapsed_s = now_s - self._startup_s
        is_starting = elapsed_s < _STARTUP_TIMEOUT_S
        if is_starting and self._result_count < _STARTUP_RESULT_COUNT:
            return True
        # A bus that has stood since the startup is not admitted here, but may have been before.
        remaining_s = self._settings.max_standing_s - elapsed_s
        return (is_starting or remaining_s > 0) and any(
            bus.strategy == strategy
            and not bus.is_admitted
            and (
                is_starting
                or (bus.checked_s == -math.inf and self._standing_times_s.get(key, 0) < remaining_s)
            )
            and now_s - bus.seen_s < _LOSS_TIMEOUT_S
            for key, bus in self._buses.items()
        )

    def set_map(self, geometry: IntersectionMap) -> None:
        """Use the approaches of geometry."""
        self._map = geometry
        self._approaches = [
            (item.priority_strategy, item) for item in geometry.approaches if item.priority_strategy
        ]

    def add_result(self, result: Result, capture_s: float) -> None:
        """Follow the buses of result, whose capture was at that monotonic time."""
        self._result_count += capture_s >= self._startup_s
        self._buses = {
            key: bus for key, bus in self._buses.items() if capture_s - bus.seen_s < _LOSS_TIMEOUT_S
        }
        buses = [
            item
            for item in result.objects
            if item.class_name == "bus"
            and item.score >= self._settings.min_score
            and item.duplicate_of is None
            and item.alternative_class is None
        ]
        self._passed_ids.intersection_update(item.id for item in result.objects)
        for item in exclude_ignored(exclude_unobserved(buses, result), self._map):
            if item.id in self._passed_ids:
                continue
            for strategy, approach in self._approaches:
                if _is_on_approach(item, approach) and self._add_sighting(
                    item, strategy, approach, capture_s
                ):
                    break
            else:
                self._remove_passed_bus(item)

    def list_demands(self, now_s: float) -> dict[int, Demand]:
        """Return the demand of each strategy that has one. A bus keeps it until it is gone."""
        demands = {}
        for key, bus in sorted(
            self._buses.items(),
            key=lambda entry: (
                self._served_ids.get(entry[1].strategy) != entry[0],
                entry[1].arrival_s,
            ),
        ):
            if (
                bus.is_admitted
                and bus.strategy not in demands
                and now_s - bus.seen_s < _LOSS_TIMEOUT_S
                and bus.seen_s - bus.moved_s <= self._settings.max_standing_s
            ):
                sequence, self._served_ids[bus.strategy] = self._sequences[bus.strategy], key
                demands[bus.strategy] = Demand(sequence, key, bus.arrival_s, bus.departure_s)
        return demands

    def _add_sighting(
        self, item: DetectedObject, strategy: int, approach: Approach, capture_s: float
    ) -> bool:
        """Return whether item approaches the stop line, or stands before it."""
        distance_m = approach.measure_distance_m(item.x_m, item.y_m)
        speed_m_s = measure_closing_speed_m_s(approach, item)
        if _has_reached_line(item, approach) or speed_m_s <= -MIN_MOVING_SPEED_M_S:
            return False
        if (bus := self._buses.get(item.id)) is None or bus.strategy != strategy:
            bus = self._buses[item.id] = _Bus(strategy, approach)
        bus.seen_s, bus.sighting_count = capture_s, bus.sighting_count + 1
        if is_moving := speed_m_s >= MIN_MOVING_SPEED_M_S:
            bus.moved_s = capture_s
        speed_m_s = max(speed_m_s, _MIN_EXPECTED_SPEED_M_S)
        bus.arrival_s = capture_s + max(distance_m - item.length_m / 2, 0) / speed_m_s
        bus.departure_s = bus.arrival_s + item.length_m / speed_m_s + _DEPARTURE_MARGIN_S
        if (
            not bus.is_admitted
            and is_moving
            and bus.sighting_count >= _MIN_SIGHTING_COUNT
            and bus.arrival_s - capture_s <= self._settings.max_arrival_s
            and capture_s - bus.checked_s >= _LATENESS_CHECK_INTERVAL_S
        ):
            bus.checked_s, bus.is_admitted = capture_s, self._is_late(approach, item)
        return True

    def _is_late(self, approach: Approach, item: DetectedObject) -> bool:
        lateness_s = self._get_lateness_s(approach, item) if self._get_lateness_s else math.inf
        return lateness_s is not None and lateness_s >= self._settings.min_lateness_s

    def _remove_passed_bus(self, item: DetectedObject) -> None:
        """One that has only left its approach's polygon may return until it counts as lost."""
        bus = self._buses.get(item.id)
        if bus and _has_reached_line(item, bus.approach):
            del self._buses[item.id]
            self._passed_ids.add(item.id)
            self._sequences[bus.strategy] += self._served_ids.get(bus.strategy) == item.id
