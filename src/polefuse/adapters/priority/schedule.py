"""How late the buses of GTFS-realtime feeds are, and which of them a seen bus can be."""

import cmath
import math
from collections.abc import Iterable, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from google.protobuf.message import DecodeError
from google.transit import gtfs_realtime_pb2 as gtfs

from polefuse.config.geography import LocalProjection
from polefuse.errors import InputError

_MAX_POSITION_AGE_S: Final = 90.0
_MAX_DELAY_AGE_S: Final = 300.0
_MAX_CLOCK_ERROR_S: Final = 30.0
_POSITION_ERROR_M: Final = 40.0
_MAX_SPEED_M_S: Final = 20.0
# Half the opening of the sector behind a bus that counts as its own street.
_STREET_SLOPE: Final = 0.15
_MAX_TURN_RAD: Final = math.radians(135)
_MAX_REACH_DEG: Final = 0.02  # of latitude; exceeds the distance within _MAX_POSITION_AGE_S


class Vehicle(NamedTuple):
    """A reported position. Times are Unix times, and an unknown value is NaN."""

    trip_keys: tuple[str, ...]
    latitude: float
    longitude: float
    bearing_deg: float
    time_s: float
    stop_sequence: int


class TripDelays(NamedTuple):
    """update is a TripUpdate. A large feed has 200,000 stops, so they are read only on demand."""

    time_s: float
    update: Any

    def get_delay_s(self, stop_sequence: int) -> float:
        """Return the delay at that stop: the one that propagates to it, or else the next one."""
        if self.update.HasField("delay"):  # It is the present one, and the stops' are predictions.
            return float(self.update.delay)
        selected = None
        for stop in self.update.stop_time_update:
            if stop.schedule_relationship != stop.SKIPPED:
                is_later = not stop.HasField("stop_sequence") or stop.stop_sequence > stop_sequence
                if is_later and selected is not None:
                    break
                selected = stop
        return math.nan if selected is None else _read_stop_delay_s(selected)


class Feed(NamedTuple):
    vehicles: list[Vehicle]
    trips: dict[str, TripDelays]  # by each of their keys


def _list_trip_keys(entity: Any) -> tuple[str, ...]:
    """Several vehicles can run one trip ID, so the most specific key comes first."""
    trip, vehicle = entity.trip.trip_id, entity.vehicle.id
    if not trip:
        return (f"\0{vehicle}",) if vehicle else ()
    return (f"{trip}\0{vehicle}", f"{trip}\0")


def _read_stop_delay_s(update: Any) -> float:
    for event in (update.arrival, update.departure):
        if event.HasField("delay"):
            return float(event.delay)
        if event.time and event.scheduled_time:
            return float(event.time - event.scheduled_time)
    return math.nan


def parse_feed(content: bytes) -> Feed:
    """Return the positions and the delays of a FeedMessage, or raise InputError."""
    message = gtfs.FeedMessage()
    try:
        message.ParseFromString(content)
    except DecodeError:
        message.Clear()
    if not message.header.gtfs_realtime_version:
        raise InputError(
            "expected a GTFS-realtime FeedMessage in the protocol buffer format, and not JSON or a "
            f"static GTFS archive; got {len(content)} bytes that start with {content[:4]!r}"
        )
    feed, feed_s = Feed([], {}), message.header.timestamp
    for entity in (item for item in message.entity if not item.is_deleted):
        if entity.HasField("trip_update"):
            keys = _list_trip_keys(trip := entity.trip_update)
            delays = TripDelays(trip.timestamp or feed_s, trip)
            feed.trips.update(dict.fromkeys(keys, delays))
            if trip.vehicle.id:  # for a position without a trip; the first trip is the current one
                feed.trips.setdefault(f"\0{trip.vehicle.id}", delays)
        if (report := entity.vehicle).HasField("position"):
            position = report.position
            feed.vehicles.append(
                Vehicle(
                    _list_trip_keys(report),
                    position.latitude,
                    position.longitude,
                    position.bearing or math.nan,  # Many feeds write 0 for an unknown bearing.
                    report.timestamp or feed_s,
                    report.current_stop_sequence,
                )
            )
    return feed


class ScheduleAdherence:
    """The newest content of all feeds. unreadable_count has those whose last read failed."""

    def __init__(self) -> None:
        self.unreadable_count = 0
        self.set_feeds([])

    def set_feeds(self, feeds: Sequence[Feed]) -> None:
        """Replace the content. Positions and delays may come from different feeds."""
        self._vehicles = [vehicle for feed in feeds for vehicle in feed.vehicles]
        self._latitudes = np.array([vehicle.latitude for vehicle in self._vehicles])
        self._feeds = feeds

    def count_vehicles(self, unix_s: float) -> tuple[int, int]:
        """Return how many vehicles have a recent position, and how many of those a known delay."""
        vehicles = list(_select_recent(self._vehicles, unix_s))
        return len(vehicles), sum(self._find_delay_s(item, unix_s) is not None for item in vehicles)

    def find_lateness_s(
        self, latitude: float, longitude: float, heading_rad: float, unix_s: float
    ) -> float | None:
        """Return the least lateness of the vehicles that a bus at that position can be.

        Return None if there is no such vehicle, or if the lateness of one is unknown.
        """
        project = LocalProjection(latitude, longitude).project_position
        indices = np.flatnonzero(abs(self._latitudes - latitude) < _MAX_REACH_DEG)
        on_street, elsewhere = list[Vehicle](), list[Vehicle]()
        for item in _select_recent((self._vehicles[index] for index in indices), unix_s):
            offset_m = complex(*project(item.latitude, item.longitude)) / cmath.rect(1, heading_rad)
            reach_m = _POSITION_ERROR_M + _MAX_SPEED_M_S * max(unix_s - item.time_s, 0)
            turn_rad = math.radians(90 - item.bearing_deg) - heading_rad
            is_opposed = math.cos(turn_rad % math.tau) < math.cos(_MAX_TURN_RAD)
            if abs(offset_m) <= reach_m and offset_m.real <= _POSITION_ERROR_M and not is_opposed:
                width_m = _POSITION_ERROR_M - _STREET_SLOPE * offset_m.real
                (on_street if abs(offset_m.imag) <= width_m else elsewhere).append(item)
        delays_s = [self._find_delay_s(item, unix_s) for item in on_street or elsewhere]
        known_s = [delay_s for delay_s in delays_s if delay_s is not None]
        return min(known_s) if known_s and len(known_s) == len(delays_s) else None

    def _find_delay_s(self, vehicle: Vehicle, unix_s: float) -> float | None:
        trips = (feed.trips.get(key) for key in vehicle.trip_keys for feed in self._feeds)
        if (trip := next(filter(None, trips), None)) is None:
            return None
        delay_s = trip.get_delay_s(vehicle.stop_sequence)
        return None if math.isnan(delay_s) or unix_s - trip.time_s > _MAX_DELAY_AGE_S else delay_s


def _select_recent(vehicles: Iterable[Vehicle], unix_s: float) -> Iterable[Vehicle]:
    return (
        item
        for item in vehicles
        if -_MAX_CLOCK_ERROR_S <= unix_s - item.time_s <= _MAX_POSITION_AGE_S
        and math.isfinite(item.longitude)
    )
