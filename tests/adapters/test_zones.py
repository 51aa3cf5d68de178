"""The map's detector zones: what they select, their timing, and changes of the map."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from polefuse.adapters.controller_file import ControllerSettings, load_controllers
from polefuse.adapters.detectors import DetectorBank
from polefuse.adapters.events import fetch_earlier_area
from polefuse.client import RequestError, ServiceUnavailableError
from polefuse.errors import InputError
from polefuse.results.schema import UnobservedArea
from tests.support.adapters.virtual_signal import (
    START_S,
    VirtualSignal,
    build_context,
    build_frame,
    build_road_user,
    drive_north,
    join_traffic,
)
from tests.support.maps import build_feature, build_map, build_rectangle, build_south_approach

ZONE_M = build_rectangle(0, -30, 7, -10)
APPROACH_M = build_rectangle(0, -190, 7, -10)
GROUP = ("vehicle", 1)


def build_zone(points_m=ZONE_M, detector=1, **properties):
    return build_feature("detector", points_m, detector=detector, **properties)


def list_calls(features, list_objects, duration_s=20, range_m=200, **fields):
    """Return the start and the end of each call of detector 1, in the times of capture."""
    bank = DetectorBank(ControllerSettings(0, "cabinet", "private"))
    bank.set_map(build_map([*build_south_approach(), *features]), range_m)
    edges_s = []
    for time_s in (frame / 10 for frame in range(10 * duration_s)):
        bank.add_result(
            build_frame(list_objects(time_s), time_s, **fields), START_S + time_s, time_s
        )
        if bank.get_group_bits(time_s)[GROUP] != len(edges_s) % 2:
            edges_s.append(time_s)
    return edges_s


@pytest.mark.parametrize(
    ("properties", "item", "is_called"),
    [
        ({"classes": "bus"}, build_road_user("bus", -20), True),
        ({"classes": "bus"}, build_road_user("car", -20), False),
        ({"classes": "cyclist"}, build_road_user("car", -20, alternative_class="cyclist"), True),
        ({"heading_deg": 350}, build_road_user("car", -20, 5), True),
        ({"heading_deg": 0}, build_road_user("car", -20, -5), False),
        ({"heading_deg": 0}, build_road_user("car", -20, 0, vx_m_s=5), False),
        ({"heading_deg": 180}, build_road_user("car", -20, 0.3), True),  # It stands.
        ({"min_speed_m_s": 8}, build_road_user("car", -20, 7), False),
        ({"max_speed_m_s": 2}, build_road_user("car", -20, 3), False),
        ({"max_speed_m_s": 2}, build_road_user("car", -20, 1), True),
    ],
)
def test_zone_selects_by_class_direction_and_speed(properties, item, is_called):
    assert list_calls([build_zone(**properties)], lambda _: [item], 1) == [0] * is_called


@pytest.mark.parametrize("sign", [1, -1], ids=["approach", "no_approach"])
def test_waiting_vehicle_of_unknown_heading_calls_its_own_lane_only(sign):
    bus = replace(build_road_user("bus", -20 * sign), x_m=2, heading_rad=0.0, length_m=12)
    own_zone = build_zone(build_rectangle(0.5, -16 * sign, 3.5, -10 * sign))
    other_zone = build_zone(build_rectangle(5, -25 * sign, 7, -15 * sign))
    assert list_calls([own_zone], lambda _: [bus], 1) == [0]
    assert list_calls([other_zone], lambda _: [bus], 1) == []


def test_ignored_area_hides_a_parked_car():
    features = [build_zone(), build_feature("ignore", build_rectangle(5.5, -40, 9, -10))]
    assert not list_calls(features, lambda _: [build_road_user("car", -20, x_m=7)], 1)
    assert list_calls(features, lambda _: [build_road_user("car", -20, x_m=5)], 1)


def test_delay_survives_a_dropout_and_extension_follows_the_call():
    def list_objects(time_s):
        is_present = 1 <= time_s < 2 or (5 <= time_s < 10 and not 6 <= time_s < 6.3)
        return [build_road_user("car", -20)] * is_present

    edges_s = list_calls([build_zone(delay_s=3, extension_s=2)], list_objects)
    assert edges_s == pytest.approx([8, 11.9], abs=0.11)


def test_each_road_user_causes_one_pulse():
    def list_objects(time_s):
        cars = [build_road_user("car", -20, x_m=2 + 3 * key, object_id=key) for key in (0, 1)]
        copy = build_road_user("car", -21, object_id=7, duplicate_of=0, score=0.1)
        return [] if time_s < 1 or 5 < time_s < 7 else [copy, *cars]

    assert list_calls([build_zone(mode="pulse")], list_objects) == [1, 1.1, 1.2, 1.3]


@pytest.mark.parametrize("speed_m_s", [12, 20])
def test_dilemma_zone_calls_by_arrival_time_at_any_speed(speed_m_s):
    zone = build_zone(APPROACH_M, min_arrival_s=2.5, max_arrival_s=5.5, min_speed_m_s=10)
    traffic = join_traffic(
        drive_north("car", 0, speed_m_s), drive_north("car", 0, 6, -100, x_m=5, object_id=2)
    )
    arrival_s = (180 - 4.5 / 2) / speed_m_s
    expected_s = [arrival_s - 5.5, arrival_s - 2.5]
    assert list_calls([zone], traffic) == pytest.approx(expected_s, abs=0.11)


@pytest.mark.parametrize(
    "properties", [{"mode": "pulse"}, {"delay_s": 10}, {"classes": "bus", "max_arrival_s": 5}]
)
def test_every_mode_fails_safe(properties):
    features = [build_zone(**properties)]
    assert list_calls(features, lambda time_s: None if 2 < time_s < 5 else [], 8) == [3, 5]
    area = UnobservedArea([(0, -15, 2, -10)], [])
    assert list_calls(features, lambda _: [], 3, is_incomplete=True, unobserved_area_m=area) == [0]
    assert list_calls(features, lambda _: [], 3, range_m=25) == [0]


def test_new_map_places_no_false_call_and_ends_those_of_a_removed_group():
    kept = [*build_south_approach(), build_zone(mode="pulse")]
    signal = VirtualSignal([*kept, build_zone(detector=9)], lambda _: [build_road_user("car", -20)])
    session = signal.start_adapter()
    signal.run_until(2)
    assert signal.controller.bits == {GROUP: 0, ("vehicle", 2): 1}
    session.set_map(
        build_map([*kept, build_zone(build_rectangle(20, 20, 22, 22), 2)]), build_context()
    )
    for step in range(100):
        signal.run_until(2.05 + step / 100)
        assert signal.controller.bits == {GROUP: 0, ("vehicle", 2): 0}


def test_group_that_the_controller_lacks_does_not_stop_the_others():
    signal = VirtualSignal(
        [build_zone()], lambda time_s: [build_road_user("car", -20)] * (time_s > 3)
    )
    session = signal.start_adapter()
    signal.run_until(2)
    session.set_map(build_map([build_zone(), build_zone(detector=200)]), build_context())
    signal.run_until(4)
    assert signal.controller.bits == {GROUP: 1}
    assert session.lease.refusal == "noSuchName for vehicle detector group 25"


def test_file_without_zones_must_be_the_only_one_of_its_controller(tmp_path):
    for name in ("a", "b"):
        (tmp_path / f"{name}.toml").write_text(f'intersection="{name}"\nhost="h"\ncommunity="c"')
    assert load_controllers([tmp_path / "a.toml"])[0].intersection == "a"
    with pytest.raises(InputError, match="since one has no zones"):
        load_controllers([tmp_path])


@pytest.mark.parametrize("name", ["primary", "standby"])
def test_new_process_drives_the_groups_that_the_controller_has(name):
    zones = [build_zone(detector=number) for number in (190, 1, 200, 9)]
    signal = VirtualSignal(
        [build_zone(), build_zone(detector=9)],
        lambda time_s: [build_road_user("car", -20)] * (3 < time_s < 5),
    )
    session = signal.start_adapter(name)
    session.set_map(build_map(zones), build_context())
    for time_s, bits in [(2, 0), (4, 1), (6, 0)]:
        signal.run_until(time_s)
        assert signal.controller.bits == {GROUP: bits, ("vehicle", 2): bits}
        assert session.get_remaining_lease_s(signal.time_s) > 0
        assert session.refused_groups == {("vehicle", 24), ("vehicle", 25)}
    session.set_map(signal.map, build_context())
    signal.run_until(7)
    assert not session.refused_groups and not session.lease.refusal


def test_short_abstains_do_not_restart_a_delay():
    def list_objects(time_s):
        return None if time_s % 6 > 5.25 else [build_road_user("car", -20)] * (time_s >= 1)

    assert list_calls([build_zone(delay_s=8)], list_objects) == [9]


@pytest.mark.parametrize(("outage_s", "expected_s"), [((-1, 0), [0]), ((2, 5), [2.9])])
def test_road_user_of_unknown_arrival_time_is_not_delayed(outage_s, expected_s):
    def list_objects(time_s):
        if outage_s[0] <= time_s < outage_s[1]:
            return None
        return [build_road_user("car", -20)] * (time_s >= outage_s[1])

    assert list_calls([build_zone(delay_s=8)], list_objects) == pytest.approx(expected_s, abs=0.11)


class SavedResults:
    """A client whose get_result returns or raises answer."""

    def __init__(self, answer):
        self.answer, self.frames = answer, []

    async def get_result(self, intersection, frame):
        self.frames.append(frame)
        if isinstance(self.answer, Exception):
            raise self.answer
        return self.answer


UNVISITED_AREA = UnobservedArea([(0, -30, 7, -10)], [], is_provisional=True)


@pytest.mark.parametrize(
    ("answer", "is_called"),
    [
        (build_frame([], -40, unobserved_area_m=UNVISITED_AREA), True),
        (build_frame([], -40), False),
        (RequestError(410, "lost"), False),
        (ServiceUnavailableError("no replica answers"), True),
    ],
)
def test_restart_continues_the_call_of_a_zone_without_activity(answer, is_called):
    bank = DetectorBank(ControllerSettings(0, "cabinet", "private", no_activity_s=40))
    result, client = build_frame([], 0, unobserved_area_m=UNVISITED_AREA), SavedResults(answer)
    bank.earlier_area = asyncio.run(fetch_earlier_area(client, result, 40))
    assert client.frames == [result.frame - 400]
    bank.set_map(build_map([build_zone()]), 200)
    bank.add_result(result, START_S, 0)
    assert bank.get_group_bits(0)[GROUP] == is_called


@pytest.mark.parametrize(
    ("rectangles", "is_called"),
    [
        ([(0, -14, 7, -10)], True),  # at the stop line
        ([(0, -12, 7, -10), (0, -14, 7, -12)], True),
        ([(5, -30, 7, -10)], False),  # beside the lane's centre
        ([(0, -30, 7, -28)], False),
    ],
)
def test_zone_calls_if_a_car_can_stand_where_nobody_has_been_seen(rectangles, is_called):
    bank = DetectorBank(ControllerSettings(0, "cabinet", "private"))
    bank.set_map(build_map([build_zone()]), 200)
    area = UnobservedArea(rectangles, [], is_provisional=True)
    for time_s in range(10):
        bank.add_result(build_frame([], time_s, unobserved_area_m=area), START_S + time_s, time_s)
    assert bank.get_group_bits(9)[GROUP] == is_called


@pytest.mark.parametrize(
    ("width_m", "rectangle", "is_called"),
    [
        (5.2, (0, -30, 2.5, -10), False),  # beside the centre of one wide lane
        (5.2, (0, -18, 3, -10), True),
        (5.2, (0, -13, 6, -10), True),
        (7, (0, -30, 2.3, -10), True),  # the centre of one of two lanes
    ],
)
def test_zone_of_one_lane_ignores_a_strip_beside_its_centre(width_m, rectangle, is_called):
    bank = DetectorBank(ControllerSettings(0, "cabinet", "private"))
    points_m = [(0, -30), (width_m, -30), (width_m, -10), (0, -10)]
    bank.set_map(build_map([build_zone(points_m)]), 200)
    area = UnobservedArea([rectangle], [], is_provisional=True)
    for time_s in range(10):
        bank.add_result(build_frame([], time_s, unobserved_area_m=area), START_S + time_s, time_s)
    assert bank.get_group_bits(9)[GROUP] == is_called


@pytest.mark.parametrize("width_m", [7, 14])
def test_short_zone_across_several_lanes_calls_for_its_unseen_lane(width_m):
    bank = DetectorBank(ControllerSettings(0, "cabinet", "private"))
    points_m = [(0, -15.5), (width_m, -15.5), (width_m, -10), (0, -10)]
    bank.set_map(build_map([build_zone(points_m)]), 200)
    area = UnobservedArea([(0, -30, 2.55, 0)], [], is_provisional=True)
    for time_s in range(10):
        bank.add_result(build_frame([], time_s, unobserved_area_m=area), START_S + time_s, time_s)
    assert bank.get_group_bits(9)[GROUP]


def test_pulses_stay_apart_on_a_slow_link():
    traffic = join_traffic(
        *(
            drive_north("car", 2 + key // 2 * 4, 10, -35, x_m=2 + key % 2 * 3, object_id=key)
            for key in range(10)
        )
    )
    signal, states = VirtualSignal([build_zone(mode="pulse")], traffic), []
    signal.max_delay_s = 0.25
    signal.start_adapter()
    for step in range(200, 2400):
        signal.run_until(step / 100)
        states.append(signal.controller.bits[GROUP])
    assert sum(second > first for first, second in itertools.pairwise(states)) == 10


def test_edit_continues_the_call_of_a_zone_without_activity():
    bank = DetectorBank(ControllerSettings(0, "cabinet", "private", no_activity_s=15))
    for time_s, name in [(0, "a"), (20, "a"), (22, "b")]:
        bank.set_map(build_map([build_zone(name=name)]), 200)
        result = build_frame([], time_s, unobserved_area_m=UNVISITED_AREA)
        bank.add_result(result, START_S + time_s, time_s)
        assert bank.get_group_bits(time_s)[GROUP] == (time_s > 15)
