"""Scenes and detector zones for the tests of the unobserved area."""

from polefuse.adapters.detectors import ControllerSettings, DetectorBank, Zone
from polefuse.results.rendering import render_result
from polefuse.results.schema import parse_result
from tests.support.pole.detectors import build_cars
from tests.support.sector_cluster import RADIO_DELAY_NS

EAST_HALF_M = (-60j, 60 - 60j, 60 + 60j, 60j)
WEST_HALF_M = tuple(-point for point in EAST_HALF_M)
CARS = build_cars(spacing_m=28)
WEST_LANE, EAST_LANE, KERB = range(3)
ZONES = [
    Zone("vehicle", 1, [(-30, -3.5), (-15, -3.5), (-15, 0), (-30, 0)]),
    Zone("vehicle", 2, [(15, 0), (30, 0), (30, 3.5), (15, 3.5)]),
    Zone("pedestrian", 1, [(20, 3), (22, 3), (22, 5), (20, 5)]),
]


def list_eastern_cars(time_s):
    return [user for user in CARS(time_s) if user.position_m.real > 0]


def cut_poles(cluster, *poles):
    cluster.filter_uplink = lambda item: None if item.pole in poles else RADIO_DELAY_NS


def run_results(cluster, frame_count):
    known_count = len(cluster.outcomes)
    cluster.run_frames(frame_count)
    outcomes = list(cluster.outcomes.items())[known_count:]
    results = [parse_result(render_result(packed, frame, 0)) for frame, packed in outcomes]
    return [result for result in results if result.status == "result"]


def list_unobserved_zones(result, **settings):
    bank = DetectorBank(ControllerSettings(0, "controller", "private", ZONES, **settings))
    bank.add_result(result, result.capture_time_ms / 1000, 0)
    return bank.list_fail_safe_zones(0)
