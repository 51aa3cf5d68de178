"""Finds the vehicles that enter the intersection on red. It performs no I/O."""

import cmath
import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Final

from polefuse.adapters.ambiguity import exclude_unobserved
from polefuse.adapters.signal_log.approach_traffic import (
    find_lane,
    pair_with_approaches,
    select_vehicles,
)
from polefuse.adapters.signal_log.phases import MAX_UNCERTAINTY_S, RedIntervals
from polefuse.adapters.signal_log.records import RedLightEntry
from polefuse.adapters.zones import (
    MIN_MOVING_SPEED_M_S,
    measure_closing_speed_m_s,
    measure_front_distance_m,
)
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.maps.geometry import Approach, IntersectionMap, Lane
from polefuse.results.schema import DetectedObject, Result

_LOSS_TIMEOUT_S: Final = 1.0
_MIN_SPEED_M_S: Final = 0.5
# A vehicle has entered once its front is this far beyond the line, if the phase is then still red.
# One that has only stopped late has not.
_ENTRY_DEPTH_M: Final = 4.0
# At this distance from the line, a vehicle has finished its turn.
_EXIT_DISTANCE_M: Final = 35.0
_MIN_TURN_RAD: Final = math.radians(45)
# The error of a vehicle's front. It must have been this far before the line at the start of red.
_POSITION_ERROR_M: Final = 0.5


@dataclass(slots=True)
class _Track:
    approach: Approach
    item: DetectedObject  # at its last sighting before the line
    front_m: float
    seen_s: float
    entry: RedLightEntry | None = None  # once it has crossed on red
    has_entered: bool = False


class RedLightMonitor:
    """Compares the stop line crossings in results with reds. Times are Unix times."""

    def __init__(self, geometry: IntersectionMap, reds: RedIntervals) -> None:
        self._map, self._reds = geometry, reds
        self._tracks: dict[int, _Track] = {}  # by object ID
        self._pending_results = deque[Result]()

    def add_result(self, result: Result) -> Iterator[RedLightEntry]:
        """Yield the entries whose movement has become clear, or whose vehicle is lost.

        A result precedes the answer to the next poll, so it waits until that must have arrived.
        """
        (pending := self._pending_results).append(result)
        while abs(result.capture_time_ms - pending[0].capture_time_ms) >= 1000 * MAX_UNCERTAINTY_S:
            yield from self._follow_vehicles(pending.popleft())

    def _follow_vehicles(self, result: Result) -> Iterator[RedLightEntry]:
        time_s, tracks = result.capture_time_ms / 1000, self._tracks
        for key in [key for key, item in tracks.items() if time_s - item.seen_s > _LOSS_TIMEOUT_S]:
            if (track := tracks.pop(key)).entry and track.has_entered:
                yield track.entry
        vehicles = exclude_unobserved(select_vehicles(result, self._map), result)
        for item in (item for item in vehicles if item.id in tracks):
            track = tracks[item.id]
            front_m = measure_front_distance_m(track.approach, item)
            if front_m > 0 and not track.has_entered:
                del tracks[item.id]  # It is added again while it is in an approach.
            elif (entry := self._follow_crossing(track, item, front_m, time_s)) is not None:
                yield entry
        others = [
            item
            for item in vehicles
            if item.id not in tracks and math.hypot(item.vx_m_s, item.vy_m_s) > _MIN_SPEED_M_S
        ]
        for item, approach in pair_with_approaches(others, self._map):
            # Only a vehicle that can reach the line within the timeout needs a track.
            if (speed_m_s := measure_closing_speed_m_s(approach, item)) > _MIN_SPEED_M_S:
                front_m = measure_front_distance_m(approach, item)
                if 0 < front_m < _ENTRY_DEPTH_M + speed_m_s * _LOSS_TIMEOUT_S:
                    tracks[item.id] = _Track(approach, item, front_m, time_s)

    def _follow_crossing(
        self, track: _Track, item: DetectedObject, front_m: float, time_s: float
    ) -> RedLightEntry | None:
        if track.entry is None:
            share = track.front_m / (track.front_m - front_m)
            track.entry = self._build_entry(track, track.seen_s + share * (time_s - track.seen_s))
        track.seen_s, entry = time_s, track.entry
        if entry and not track.has_entered and -front_m >= _ENTRY_DEPTH_M:
            # One that has crept over the line and left on green has not entered on red.
            is_prompt = time_s - entry.time_s < _ENTRY_DEPTH_M / MIN_MOVING_SPEED_M_S / 2
            track.has_entered = is_prompt or self._reds.find_red_s(entry.phase, time_s) is not None
            entry = entry if track.has_entered else None
        if entry is None:
            del self._tracks[item.id]
            return None
        velocity = complex(item.vx_m_s, item.vy_m_s) / cmath.rect(1, track.approach.heading_rad)
        turn_rad = cmath.phase(velocity) if abs(velocity) > 2 * MIN_MOVING_SPEED_M_S else 0
        if not track.has_entered or (
            abs(turn_rad) < _MIN_TURN_RAD and abs(front_m) < _EXIT_DISTANCE_M
        ):
            return None
        del self._tracks[item.id]
        movement = "left" if turn_rad > 0 else "right"
        return entry._replace(movement=movement if abs(turn_rad) >= _MIN_TURN_RAD else "through")

    def _build_entry(self, track: _Track, time_s: float) -> RedLightEntry | None:
        item, approach = track.item, track.approach
        lane: Lane | None = find_lane(approach, item)
        if (phase := lane.phase if lane else approach.phase) is None:
            return None
        speed_m_s = abs(complex(item.vx_m_s, item.vy_m_s))
        phases = {phase, lane.permissive_phase or phase} if lane else {phase}
        times_s = time_s - min(_POSITION_ERROR_M / speed_m_s, _LOSS_TIMEOUT_S), time_s
        reds_s = [self._reds.find_red_s(key, key_s) for key_s in times_s for key in phases]
        if None in reds_s:
            return None
        red_s = min(filter(None, reds_s[len(phases) :]), default=0)
        frame = int(time_s * FRAMES_PER_SECOND)
        names = item.class_name, approach.name, lane.name if lane else "", ""
        return RedLightEntry(
            time_s, frame, item.id, *names, phase, round(red_s, 1), round(speed_m_s, 1)
        )
