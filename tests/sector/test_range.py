"""A range_m beyond 40 m, with the detections of a camera that faces the west leg."""

import dataclasses

import pytest
from msgspec.structs import replace

from polefuse.sector.layout_changes import adopt_fusion_inputs
from tests.support.pole.detectors import RoadUser, list_nothing
from tests.support.sector.long_range import (
    WEST_APPROACH,
    list_confident,
    run_results,
    start_cluster,
)
from tests.support.sector_cluster import RADIO_DELAY_NS, Cluster, list_overruns

SPEED_M_S, SPACING_M = 12, 48


def list_inbound_cars(time_s, limit_m=190):
    first_m = SPEED_M_S * time_s % SPACING_M - 4 * SPACING_M
    positions_m = (complex(first_m + index * SPACING_M, -3) for index in range(5))
    return [RoadUser("car", item, SPEED_M_S + 0j) for item in positions_m if abs(item) < limit_m]


def is_unobserved(result, x_m, y_m):
    rectangles = result.get_unobserved_area().vehicles
    return any(w <= x_m < e and s <= y_m < n for w, s, e, n in rectangles)


@pytest.mark.parametrize("budget_mbit_s", [0.05, 1.6])
def test_car_keeps_its_id_from_the_range_to_the_exit_also_across_a_failover(budget_mbit_s):
    cluster = start_cluster(list_inbound_cars, WEST_APPROACH, budget_mbit_s=budget_mbit_s)
    results = run_results(cluster, 100)
    del cluster.replicas[cluster.owner_node]
    results += run_results(cluster, 120)
    paths_m = {}
    for result in results:
        for item in list_confident(result):
            paths_m.setdefault(item.id, []).append(item.x_m)
    first_ids, last_ids = ({item.id for item in results[index].objects} for index in (0, -1))
    for key, path_m in paths_m.items():
        assert key in first_ids or -153 < path_m[0] < -145
        assert key in last_ids or path_m[-1] > 38
    assert len(paths_m.keys() - first_ids - last_ids) >= 1 and len(paths_m) <= 10
    assert not list_overruns(cluster)


@pytest.mark.parametrize(
    ("range_m", "approaches_m", "expected_names"),
    [
        (None, (), {"near"}),
        (100.0, (), {"near", "cyclist", "outbound"}),
        (200.0, (), {"near", "cyclist", "outbound", "far"}),
        (200.0, WEST_APPROACH, {"near", "cyclist", "far"}),
    ],
)
def test_only_vehicles_and_cyclists_in_the_range_and_the_approaches_are_listed(
    range_m, approaches_m, expected_names
):
    users = {
        "near": RoadUser("car", 25 + 2j),
        "cyclist": RoadUser("cyclist", -70 - 5j),
        "pedestrian": RoadUser("pedestrian", -55 - 3j),
        "outbound": RoadUser("car", -90 + 9j),
        "far": RoadUser("truck", -180 - 3j),
    }
    cluster = start_cluster(lambda _: list(users.values()), approaches_m, range_m)
    for result in run_results(cluster, 20):
        positions_m = [complex(item.x_m, item.y_m) for item in list_confident(result)]
        names = [min(users, key=lambda key: abs(users[key].position_m - p)) for p in positions_m]
        assert sorted(names) == sorted(expected_names) and not result.is_incomplete


@pytest.mark.parametrize("approaches_m", [(), WEST_APPROACH])
def test_area_beyond_the_sensors_or_of_a_silent_pole_is_unobserved(approaches_m):
    cluster = start_cluster(lambda time_s: list_inbound_cars(time_s, 100), approaches_m)
    result = run_results(cluster, 150)[-1]
    assert result.unobserved_area_m.is_provisional and not result.is_incomplete
    assert [is_unobserved(result, x_m, -3) for x_m in (-140, -110, -85, -50)] == [1, 1, 0, 0]
    assert approaches_m or is_unobserved(result, 100, 3)
    cluster.filter_uplink = lambda item: None if item.pole == 1 else RADIO_DELAY_NS
    cluster.run_frames(30)
    del cluster.replicas[cluster.owner_node]
    for result in run_results(cluster, 60)[40:]:
        assert result.is_incomplete and not result.unobserved_area_m.is_provisional
        assert [is_unobserved(result, x_m, -3) for x_m in (-140, -85, -50, -15)] == [1, 1, 1, 0]


def test_declared_field_of_view_vouches_for_a_distant_lane_without_traffic():
    field_m = (-120 - 20j, 20 - 20j, 20 + 20j, -120 + 20j)
    result = run_results(start_cluster(list_nothing, WEST_APPROACH, field_m=field_m), 60)[-1]
    assert not result.unobserved_area_m.is_provisional
    assert [is_unobserved(result, x_m, -3) for x_m in (-145, -125, -115, -50)] == [1, 1, 0, 0]


@pytest.mark.parametrize("field_m", [None, (-160 - 6j, 20 - 6j, 20 + 3.2j, -160 + 3.2j)])
def test_distant_lane_beside_the_view_is_unobserved(field_m):
    cluster = start_cluster(list_inbound_cars, (), field_m=field_m)
    result = run_results(cluster, 150)[-1]
    assert [is_unobserved(result, -100, y_m) for y_m in (-11, -3, 5.5)] == [1, 0, 1]


def test_range_that_the_bundle_cannot_code_leaves_only_the_far_cells_unobserved():
    cluster = Cluster("dense")
    first, second = cluster.settings.sector.intersections
    cluster.change_sector(intersections=(replace(first, range_m=150.0), second))
    cluster.run_frames(60)
    for result in run_results(cluster, 10):
        assert not result.is_incomplete and not result.impaired_poles


def test_declared_field_vouches_for_nothing_beyond_the_range_of_the_code(monkeypatch):
    monkeypatch.setattr("polefuse.planner.ranges.has_long_range_code", lambda _: False)
    field_m = (-220 - 20j, 20 - 20j, 20 + 20j, -220 + 20j)
    result = run_results(start_cluster(list_nothing, WEST_APPROACH, 200.0, field_m), 60)[-1]
    assert [is_unobserved(result, x_m, -3) for x_m in (-185, -165, -120, -20)] == [1, 1, 0, 0]


@pytest.mark.parametrize("velocity_m_s", [-1.5 + 0j, 1.5 + 0j])
def test_bus_whose_end_overlaps_the_end_of_an_approach_is_listed(velocity_m_s):
    def list_bus(time_s):
        remaining_s = max(12 - time_s, 0)
        return [RoadUser("bus", -74 - 3j - velocity_m_s * remaining_s)]

    cluster = start_cluster(list_bus, (((-70, -7), (-10, -7), (-10, 0), (-70, 0)),))
    assert all(len(list_confident(result)) == 1 for result in run_results(cluster, 100)[70:])


def test_distant_vehicles_form_no_hazard():
    def list_cars(time_s):
        gap_m = 30 - 10 * (time_s % 2.4)
        return [RoadUser("car", -100 - 3j), RoadUser("car", -100 - gap_m - 3j, 10 + 0j)]

    results = run_results(start_cluster(list_cars), 50)
    assert any(len(list_confident(result)) == 2 for result in results)
    assert not any(result.hazards for result in results)


def test_blocked_change_of_the_centre_does_not_keep_an_old_range():
    settings = Cluster().settings
    first, second = settings.sector.intersections
    moved = replace(first, latitude=first.latitude + 1e-5, range_m=100.0, approaches_m=(((0, 0),),))
    sector = replace(settings.sector, intersections=(moved, second))
    target = dataclasses.replace(settings, sector=sector, revision=settings.revision + 1)
    adopted, _ = adopt_fusion_inputs(settings, target).sector.intersections
    assert adopted == replace(first, range_m=100.0)
