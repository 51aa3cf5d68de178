"""A distant car that passes behind a standing bus, with a range_m of 150."""

from polefuse.constants import SECOND_NS
from tests.support.pole.detectors import RoadUser
from tests.support.sector.long_range import (
    WEST_APPROACH,
    list_confident,
    run_results,
    start_cluster,
)
from tests.support.sector_cluster import START_NS

POLE_M = -11 + 11j
BUS = RoadUser("bus", -90 - 1.75j)
BUS_LENGTH_M = 12
CAR_START_M, CAR_SPEED_M_S = -135 - 5.25j, 5


def is_occluded(position_m):
    """Return whether the line of sight from POLE_M crosses the axis of BUS."""
    sight_m = position_m - POLE_M
    crossing_m = POLE_M + sight_m * (BUS.position_m - POLE_M).imag / sight_m.imag
    return abs(crossing_m - BUS.position_m) < BUS_LENGTH_M / 2


def test_distant_car_keeps_its_id_behind_a_bus():
    start_s = None

    def list_visible_users(time_s):
        if start_s is None:
            return [BUS]
        position_m = CAR_START_M + CAR_SPEED_M_S * (time_s - start_s)
        car = RoadUser("car", position_m, complex(CAR_SPEED_M_S))
        return [BUS] if is_occluded(position_m) else [BUS, car]

    cluster = start_cluster(list_visible_users, WEST_APPROACH)
    start_s = (cluster.now_ns - START_NS) / SECOND_NS
    results = run_results(cluster, 85)
    ids_before, ids_after = (
        [item.id for item in list_confident(results[index]) if item.y_m < -4] for index in (25, -1)
    )
    assert len(ids_before) == len(ids_after) == 1
    assert ids_after == ids_before
