"""How late the buses of GTFS-realtime feeds are, and which of them a seen bus can be."""

import cmath
import math
from collections.abc import Iterable, Sequence
from typing import Final, NamedTuple

import numpy as np
from google.protobuf.message import DecodeError
from google.transit import gtfs_realtime_pb2 as gtfs

from polefuse.adapters.priority.trips import Progress, TripDelays, TripIndex, find_delay, read_run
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
_MIN_INWARD_SHARE: Final = 0.5  # of the speed of a vehicle that heads for the bus's street
_MAX_REACH_DEG: Final = 0.02  # of latitude; exceeds the distance within _MAX_POSITION_AGE_S


class Vehicle(NamedTuple):
    """A reported position, with its delay of the Unix time delay_time_s. NaN means unknown."""

    progress: Progress
    latitude: float
    longitude: float
    bearing_deg: float
    delay_s: float = math.nan
    delay_time_s: float = 0.0

    def get_delay_s(self, unix_s: float) -> float | None:
        is_old = unix_s - self.delay_time_s > _MAX_DELAY_AGE_S
        return None if math.isnan(self.delay_s) or is_old else self.delay_s


class Feed(NamedTuple):
    vehicles: list[Vehicle]
    trips: list[TripDelays]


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
    feed, feed_s = Feed([], []), message.header.timestamp
    for entity in (item for item in message.entity if not item.is_deleted):
        if entity.HasField("trip_update"):
            feed.trips.append(TripDelays(update := entity.trip_update, update.timestamp or feed_s))
        if (report := entity.vehicle).HasField("position"):
            has_sequence, position = report.HasField("current_stop_sequence"), report.position
            sequence = report.current_stop_sequence if has_sequence else None
            progress = Progress(
                read_run(report), sequence, report.stop_id, report.timestamp or feed_s
            )
            bearing_deg = position.bearing or math.nan  # Many feeds write 0 for an unknown one.
            feed.vehicles.append(
                Vehicle(progress, position.latitude, position.longitude, bearing_deg)
            )
    return feed


class ScheduleAdherence:
    """The newest content of all feeds. unreadable_count has those whose last read failed."""

    def __init__(self) -> None:
        self.unreadable_count = 0
        self.set_feeds([])

    def set_feeds(self, feeds: Sequence[Feed]) -> None:
        """Replace the content. Positions and delays may come from different feeds.

        This reads every vehicle's stops, so call it in a thread. The other methods read none.
        """
        indexes, vehicles = [TripIndex(feed.trips) for feed in feeds], list[Vehicle]()
        for feed, own_index in zip(feeds, indexes, strict=True):
            trip_ids = {item.progress.run.trip_id for item in feed.vehicles} - {""}
            similarities = [
                math.inf if index is own_index else index.measure_similarity(trip_ids)
                for index in indexes
            ]
            for item in feed.vehicles:
                delay_s, time_s = find_delay(item.progress, indexes, similarities)
                vehicles.append(item._replace(delay_s=delay_s, delay_time_s=time_s))
        self._content = vehicles, np.array([item.latitude for item in vehicles])

    def count_vehicles(self, unix_s: float) -> tuple[int, int]:
        """Return how many vehicles have a recent position, and how many of those a known delay."""
        vehicles = list(_select_recent(self._content[0], unix_s))
        return len(vehicles), sum(item.get_delay_s(unix_s) is not None for item in vehicles)

    def find_lateness_s(
        self, latitude: float, longitude: float, heading_rad: float, unix_s: float
    ) -> float | None:
        """Return the least lateness of the vehicles that a bus at that position can be.

        Return None if there is no such vehicle, or if the lateness of one is unknown.
        """
        project = LocalProjection(latitude, longitude).project_position
        vehicles, latitudes = self._content
        indices = np.flatnonzero(abs(latitudes - latitude) < _MAX_REACH_DEG)
        on_street, elsewhere = list[Vehicle](), list[Vehicle]()
        # The speeds that they need to have got here: the least on the street, and each one's that
        # may have turned into it.
        street_speed_m_s, turning = math.inf, list[tuple[float, Vehicle]]()
        for item in _select_recent((vehicles[index] for index in indices), unix_s):
            offset_m = complex(*project(item.latitude, item.longitude)) / cmath.rect(1, heading_rad)
            age_s = max(unix_s - item.progress.time_s, 0)
            reach_m = _POSITION_ERROR_M + _MAX_SPEED_M_S * age_s
            turn_rad = math.radians(90 - item.bearing_deg) - heading_rad
            is_opposed = math.cos(turn_rad % math.tau) < math.cos(_MAX_TURN_RAD)
            if abs(offset_m) <= reach_m and offset_m.real <= _POSITION_ERROR_M and not is_opposed:
                path_m = max(abs(offset_m.real) + abs(offset_m.imag) - _POSITION_ERROR_M, 0)
                speed_m_s = path_m / max(age_s, 1)
                if abs(offset_m.imag) <= _POSITION_ERROR_M - _STREET_SLOPE * offset_m.real:
                    on_street.append(item)
                    street_speed_m_s = min(street_speed_m_s, speed_m_s)
                    continue
                elsewhere.append(item)
                share = -math.sin(turn_rad % math.tau) * math.copysign(1, offset_m.imag)
                if math.isnan(share) or share >= _MIN_INWARD_SHARE:
                    turning.append((speed_m_s, item))
        if on_street:
            elsewhere = [item for speed_m_s, item in turning if speed_m_s < street_speed_m_s]
        delays_s = [item.get_delay_s(unix_s) for item in on_street + elsewhere]
        known_s = [delay_s for delay_s in delays_s if delay_s is not None]
        return min(known_s) if known_s and len(known_s) == len(delays_s) else None


def _select_recent(vehicles: Iterable[Vehicle], unix_s: float) -> Iterable[Vehicle]:
    return (
        item
        for item in vehicles
        if -_MAX_CLOCK_ERROR_S <= unix_s - item.progress.time_s <= _MAX_POSITION_AGE_S
        and math.isfinite(item.longitude)
    )
