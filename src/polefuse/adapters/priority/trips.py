"""The delay that the trip updates of GTFS-realtime feeds give a vehicle."""

import bisect
import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import Any, Final, NamedTuple

from google.transit import gtfs_realtime_pb2 as gtfs

_NOT_RUNNING: Final = (gtfs.TripDescriptor.CANCELED, gtfs.TripDescriptor.DELETED)
# With more updates for one trip ID or vehicle, the delay is unknown. This bounds a feed's cost.
_MAX_RUN_COUNT: Final = 256
_MIN_SIMILARITY_SHARE: Final = 0.5


class Run(NamedTuple):
    """What identifies one run of a trip. A feed may omit any field, which is then empty."""

    trip_id: str
    start_date: str
    start_time: str
    vehicle_id: str

    def may_equal(self, other: "Run") -> bool:
        return all(not (a and b) or a == b for a, b in zip(self[:3], other[:3], strict=True))


class Progress(NamedTuple):
    """Where a vehicle is on its run. time_s is the Unix time of its position."""

    run: Run
    stop_sequence: int | None
    stop_id: str
    time_s: float


class _Stops(NamedTuple):
    """The stops that a run serves, in order. sequences and times_s are empty unless complete."""

    delays_s: list[float]
    sequences: list[int]
    times_s: list[int]
    indices: dict[str, int | None]  # by stop ID; None if it is served twice
    min_delay_s: float


def read_run(entity: Any) -> Run:
    """Return the run of a VehiclePosition or a TripUpdate."""
    trip = entity.trip
    if isinstance(entity, gtfs.TripUpdate) and trip.schedule_relationship == trip.DUPLICATED:
        trip = entity.trip_properties  # entity.trip names the original.
    return Run(trip.trip_id, trip.start_date, trip.start_time, entity.vehicle.id)


def _read_stop_delay_s(update: Any) -> float:
    for event in (update.arrival, update.departure):
        if event.HasField("delay"):
            return float(event.delay)
        if event.time and event.scheduled_time:
            return float(event.time - event.scheduled_time)
    return math.nan


def _select_least_delay_s(delays_s: Sequence[float]) -> float:
    return math.nan if any(map(math.isnan, delays_s)) else min(delays_s, default=math.nan)


class TripDelays:
    """A TripUpdate of the Unix time time_s. A large feed has 200,000 stops, so they load lazily."""

    def __init__(self, update: Any, time_s: float) -> None:
        self.run, self.time_s, self._update = read_run(update), time_s, update
        self.is_running = update.trip.schedule_relationship not in _NOT_RUNNING

    @functools.cached_property
    def _stops(self) -> _Stops:
        updates = self._update.stop_time_update
        stops = [item for item in updates if item.schedule_relationship != item.SKIPPED]
        delays_s = list(map(_read_stop_delay_s, stops))
        sequences = [item.stop_sequence for item in stops if item.HasField("stop_sequence")]
        times_s = [item.departure.time or item.arrival.time for item in stops]
        indices: dict[str, int | None] = {}
        for index, item in enumerate(stops):
            indices[item.stop_id] = None if item.stop_id in indices else index
        return _Stops(
            delays_s,
            sequences if len(sequences) == len(stops) else [],
            list(itertools.accumulate(times_s, max)) if all(times_s) else [],
            indices,
            _select_least_delay_s(delays_s),
        )

    def find_next_stop_s(self, unix_s: float) -> float:
        """Return the first predicted time from unix_s; infinity if none, NaN without times."""
        if not (times_s := self._stops.times_s):
            return math.nan
        index = bisect.bisect_left(times_s, unix_s)
        return times_s[index] if index < len(times_s) else math.inf

    def find_delay_s(self, progress: Progress) -> float:
        """Return the delay at the vehicle's stop, or the least one if its stop is unknown."""
        if self._update.HasField("delay"):  # It is the present one, and the stops' are predictions.
            return float(self._update.delay)
        if (sequence := progress.stop_sequence) is not None:  # The usual case reads few stops.
            updates = self._update.stop_time_update
            start = max(bisect.bisect(updates, sequence, key=attrgetter("stop_sequence")) - 1, 0)
            for stop in updates[start : start + 1]:
                if stop.HasField("stop_sequence") and stop.schedule_relationship != stop.SKIPPED:
                    return _read_stop_delay_s(stop)
        stops = self._stops
        if stops.sequences and progress.stop_sequence is not None:  # A delay propagates onwards.
            return stops.delays_s[
                max(bisect.bisect(stops.sequences, progress.stop_sequence) - 1, 0)
            ]
        if progress.stop_id and (index := stops.indices.get(progress.stop_id)) is not None:
            return stops.delays_s[index]
        if stops.times_s:
            index = bisect.bisect_left(stops.times_s, progress.time_s)
            return stops.delays_s[min(index, len(stops.times_s) - 1)]
        return stops.min_delay_s


class TripIndex:
    """The trip updates of one feed, or of several."""

    def __init__(self, trips: Iterable[TripDelays]) -> None:
        self._by_trip, self._by_vehicle = (defaultdict[str, list[TripDelays]](list) for _ in "tv")
        for trip in (item for item in trips if item.is_running):
            self._by_trip[trip.run.trip_id].append(trip)
            self._by_vehicle[trip.run.vehicle_id].append(trip)

    def measure_similarity(self, trip_ids: set[str]) -> float:
        """Return the Jaccard index of trip_ids and the IDs of these trips."""
        shared_count = len(self._by_trip.keys() & trip_ids)
        return shared_count / max(len(self._by_trip) + len(trip_ids) - shared_count, 1)

    def list_trips(self, progress: Progress) -> list[TripDelays]:
        """Return the runs that can be the vehicle's."""
        run = progress.run
        if run.trip_id:
            trips = self._by_trip.get(run.trip_id, [])
        else:
            trips = self._by_vehicle.get(run.vehicle_id, []) if run.vehicle_id else []
        if len(trips) > _MAX_RUN_COUNT:
            return []
        trips = [item for item in trips if item.run.may_equal(run)]
        trips = [item for item in trips if item.run.vehicle_id == run.vehicle_id] or trips
        if run.trip_id or len(trips) < 2:
            return trips
        # A feed lists the trips of a vehicle's block in any order.
        times_s = [item.find_next_stop_s(progress.time_s) for item in trips]
        return trips if any(map(math.isnan, times_s)) else [trips[times_s.index(min(times_s))]]


def find_delay(
    progress: Progress, indexes: Sequence[TripIndex], similarities: Sequence[float]
) -> tuple[float, float]:
    """Return the least delay among the runs that can be the vehicle's, or NaN, and its time.

    Agencies choose their IDs independently. similarities says how well each of indexes fits the
    vehicle's feed, and one that fits far worse than another with the run is ignored.
    """
    matches = [
        (similarity, trip)
        for index, similarity in zip(indexes, similarities, strict=True)
        for trip in index.list_trips(progress)
    ]
    limit = _MIN_SIMILARITY_SHARE * max((similarity for similarity, _ in matches), default=0)
    trips = TripIndex(trip for similarity, trip in matches if similarity >= limit).list_trips(
        progress
    )
    delay_s = _select_least_delay_s([item.find_delay_s(progress) for item in trips])
    return delay_s, min((item.time_s for item in trips), default=0)
