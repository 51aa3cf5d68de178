"""Conversion between WGS 84 positions and the metric coordinates of a sector."""

import math
from typing import Final

import numpy as np

from polefuse.config.layout import IntersectionRange, SectorLayout
from polefuse.config.site import DEFAULT_RANGE_M, Intersection, Pole, Sector
from polefuse.errors import InputError

_EQUATORIAL_RADIUS_M: Final = 6_378_137.0
_ECCENTRICITY_SQUARED: Final = 6.69437999014e-3
# 1e-9 degrees is 0.1 mm.
_DEGREE_DECIMALS: Final = 9
# A larger distance is a mistyped coordinate, or two intersections that share a name.
MAX_POLE_DISTANCE_M: Final = 200.0
# A sector has one projection. At this distance from its origin and 60 degrees of latitude, lengths
# are wrong by 0.4%.
MAX_SECTOR_RADIUS_M: Final = 16_000.0


class LocalProjection:
    """An equirectangular projection to metres east and north of an origin."""

    def __init__(self, latitude: float, longitude: float) -> None:
        self._latitude = latitude
        self._longitude = longitude
        scale = 1 - _ECCENTRICITY_SQUARED * math.sin(math.radians(latitude)) ** 2
        degree_m = math.radians(_EQUATORIAL_RADIUS_M) / math.sqrt(scale)
        self._east_degree_m = degree_m * math.cos(math.radians(latitude))
        self._north_degree_m = degree_m * (1 - _ECCENTRICITY_SQUARED) / scale

    def project_position(self, latitude: float, longitude: float) -> tuple[float, float]:
        """Return (x_m, y_m)."""
        east_deg = math.remainder(longitude - self._longitude, 360)
        return east_deg * self._east_degree_m, (latitude - self._latitude) * self._north_degree_m

    def unproject_position(self, x_m: float, y_m: float) -> tuple[float, float]:
        """Return (latitude, longitude)."""
        latitude = self._latitude + y_m / self._north_degree_m
        longitude = math.remainder(self._longitude + x_m / self._east_degree_m, 360)
        return round(latitude, _DEGREE_DECIMALS), round(longitude, _DEGREE_DECIMALS)


def measure_distance_m(origin: Intersection, other: Intersection | Pole) -> float:
    """Return the distance from the centre of origin to other."""
    project = LocalProjection(origin.latitude, origin.longitude).project_position
    return math.hypot(*project(other.latitude, other.longitude))


def validate_distances(intersection: Intersection, sector_origin: Intersection) -> None:
    """Raise InputError if intersection or one of its poles is implausibly far away."""
    limits: list[tuple[Intersection, Intersection | Pole, float]] = [
        (intersection, pole, MAX_POLE_DISTANCE_M) for pole in intersection.poles
    ]
    for origin, item, limit_m in [(sector_origin, intersection, MAX_SECTOR_RADIUS_M), *limits]:
        if (distance_m := measure_distance_m(origin, item)) > limit_m:
            raise InputError(
                f"{item.name!r} is {distance_m:.0f} m from the centre of {origin.name!r}, above "
                f"the limit of {limit_m:.0f} m; check latitude and longitude"
            )


def build_layout(sector: Sector, origin: Intersection | None = None) -> SectorLayout:
    """Return the layout of sector. The default origin is its first intersection."""
    origin = origin or sector.intersections[0]
    parts = [item for item in sector.radio_sectors if sector.joined_sectors and item.intersections]
    project = LocalProjection(origin.latitude, origin.longitude).project_position
    intersections, poles = sector.intersections, sector.poles
    return SectorLayout(
        sector=sector.id,
        phase_ns=sector.phase_ns,
        intersection_ids=np.array([item.id for item in intersections], np.int64),
        intersection_xy_m=np.array(
            [project(item.latitude, item.longitude) for item in intersections]
        ),
        pole_ids=np.array([pole.id for pole in poles], np.int64),
        pole_intersection_rows=np.array(
            [row for row, item in enumerate(intersections) for _ in item.poles], np.int64
        ),
        pole_xy_m=np.array([project(pole.latitude, pole.longitude) for pole in poles]),
        pole_heading_rad=np.radians([math.remainder(90 - pole.heading_deg, 360) for pole in poles]),
        pole_latency_s=np.array([pole.latency_ms / 1000 for pole in poles]),
        parts=tuple(build_layout(item, origin) for item in parts),
        ranges=tuple(
            IntersectionRange(row, item.range_m, item.approaches_m)
            for row, item in enumerate(intersections)
            if item.range_m and item.range_m > DEFAULT_RANGE_M
        ),
    )


def build_intersections(
    layout: SectorLayout, latitude: float, longitude: float
) -> tuple[Intersection, ...]:
    """Invert build_layout, with the first intersection at latitude and longitude."""
    unproject = LocalProjection(latitude, longitude).unproject_position
    origin_xy_m = layout.intersection_xy_m[0]
    poles: list[list[Pole]] = [[] for _ in range(layout.intersection_count)]
    for pole, row, xy_m, heading_rad in zip(
        layout.pole_ids.tolist(),
        layout.pole_intersection_rows.tolist(),
        (layout.pole_xy_m - origin_xy_m).tolist(),
        layout.pole_heading_rad.tolist(),
        strict=True,
    ):
        heading_deg = round((90 - math.degrees(heading_rad)) % 360, _DEGREE_DECIMALS)
        poles[row].append(Pole(pole, f"Pole {pole}", *unproject(*xy_m), heading_deg))
    return tuple(
        Intersection(intersection, f"Intersection {intersection}", *unproject(*xy_m), tuple(own))
        for intersection, xy_m, own in zip(
            layout.intersection_ids.tolist(),
            (layout.intersection_xy_m - origin_xy_m).tolist(),
            poles,
            strict=True,
        )
    )
