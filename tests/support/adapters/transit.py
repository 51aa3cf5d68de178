"""GTFS-realtime feeds."""

from google.transit import gtfs_realtime_pb2 as gtfs

from polefuse.config.geography import LocalProjection
from tests.support.maps import CENTRE


def build_feed(unix_s):
    return gtfs.FeedMessage(header={"gtfs_realtime_version": "2.0", "timestamp": int(unix_s)})


def add_position(feed, trip, x_m, y_m, bearing=None, **fields):
    unproject = LocalProjection(CENTRE.latitude, CENTRE.longitude).unproject_position
    position = dict(zip(("latitude", "longitude"), unproject(x_m, y_m), strict=True))
    vehicle = {"trip": {"trip_id": trip}, "position": position | {"bearing": bearing}} | fields
    feed.entity.add(id=f"position {trip}", vehicle=vehicle)


def add_trip_update(feed, trip, **fields):
    feed.entity.add(id=f"update {trip}", trip_update={"trip": {"trip_id": trip}} | fields)
