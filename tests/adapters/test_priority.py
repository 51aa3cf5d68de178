"""Bus priority against a simulated controller, in virtual time."""

import asyncio
import struct
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from polefuse.adapters.controller_file import PrioritySettings
from polefuse.adapters.events import read_standing_times
from polefuse.adapters.signal_log.records import Event
from polefuse.results.schema import UnobservedArea
from polefuse.simulation.signals.timing import Interval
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

FEATURES = build_south_approach(phase=4, priority_strategy=4)
# It appears at 3 s. Its front reaches the stop line at 20.4 s, and its centre at 21 s.
BUS = drive_north("bus", 3)
KEY = b"\x04POLEFUSE-PRIORITY\x03\x01\x04"


def run_signal(list_objects, end_s=30, **options):
    signal = VirtualSignal(FEATURES, list_objects, **options)
    signal.start_adapter()
    signal.run_until(end_s)
    return signal


@pytest.mark.parametrize("version", [1, 2])
def test_bus_requests_updates_and_clears_at_the_stop_line(version):
    signal = run_signal(BUS, priority=PrioritySettings(version=version))
    ((request_s, _, value),) = (item for item in signal.messages if item[1] == "request")
    assert request_s < 4 and value[:21] == KEY and len(value) == (25, 29)[version - 1]
    arrival, departure = struct.unpack_from(">HH", value, 21)
    origin_s = int.from_bytes(value[25:]) - START_S if version == 2 else request_s
    assert origin_s + arrival == pytest.approx(20.4, abs=0.6) and 3 <= departure - arrival <= 5
    assert len(signal.list_message_times("update")) == 5
    ends = [item for item in signal.messages if item[0] > 20]
    assert [item[1:] for item in ends] == [("cancel", KEY), ("clear", KEY)]
    assert 20.3 < ends[0][0] < 20.7 and not signal.controller.priority.rows


def test_slow_bus_keeps_its_request_until_its_centre_has_passed_the_line():
    signal = run_signal(drive_north("bus", 3, 2, -30), 16)
    assert 13 < signal.list_message_times("cancel")[-1] < 13.4


def test_distant_bus_asks_although_its_position_error_puts_it_beside_the_approach():
    def list_objects(time_s):
        bus = drive_north("bus", 3, x_m=-3)(time_s)
        return [replace(item, covariance_m2=(4, 0, 0.1)) for item in bus]

    assert run_signal(list_objects, 5).list_open_strategies() == [4]


def test_update_follows_a_bus_that_slows_down():
    slower = drive_north("bus", 8, 5, -140)
    signal = run_signal(lambda time_s: BUS(time_s) if time_s < 8 else slower(time_s), 10)
    assert signal.controller.priority.rows[0].arrival_s - START_S == pytest.approx(32.8, abs=0.6)


def test_priority_gives_the_bus_a_green_that_cross_traffic_would_have_kept():
    features = [
        *FEATURES,
        build_feature("detector", build_rectangle(0, -30, 7, -10), detector=1),
        build_feature("detector", build_rectangle(20, 0, 30, 7), detector=2, phase=2),
    ]
    traffic = join_traffic(BUS, lambda _: [build_road_user("car", 3, x_m=25, object_id=2)])
    phases = []
    for max_arrival_s in (30, 0.01):
        signal = VirtualSignal(features, traffic, PrioritySettings(max_arrival_s=max_arrival_s))
        signal.start_adapter()
        signal.run_until(20)
        assert signal.controller.signal.interval is Interval.GREEN
        phases.append(signal.controller.signal.phases)
    assert phases == [(4, 8), (2, 6)]


@pytest.mark.parametrize(
    "list_objects",
    [
        drive_north("car", 3),
        drive_north("bus", 3, score=0.4),
        drive_north("bus", 3, duplicate_of=9),
        drive_north("bus", 3, x_m=-3),
        lambda time_s: BUS(time_s) if 5 < time_s < 5.4 else [],
        lambda _: [build_road_user("bus", -50)],
        lambda time_s: [build_road_user("bus", -20 - 5 * time_s, -5)],
    ],
    ids=["car", "low score", "duplicate", "other lane", "brief", "parked", "wrong way"],
)
def test_doubt_places_no_request(list_objects):
    assert not run_signal(list_objects, 12).list_message_times("request")


@pytest.mark.parametrize("later_objects", [[], None], ids=["lost", "abstains"])
def test_request_ends_a_second_after_the_last_sighting(later_objects):
    signal = run_signal(lambda time_s: BUS(time_s) if time_s < 8 else later_objects, 8.8)
    assert signal.list_open_strategies() == [4]
    signal.run_until(9.1)
    assert not signal.controller.priority.rows


def test_standing_bus_loses_its_request_until_it_moves_again():
    def list_objects(time_s):
        if 8 < time_s < 20:
            return [build_road_user("bus", -140)]
        return BUS(time_s - 12 * (time_s >= 20))

    signal = run_signal(list_objects, 22, priority=PrioritySettings(max_standing_s=5))
    assert signal.list_message_times("request") == pytest.approx([3.6, 20.2], abs=0.2)
    assert signal.list_message_times("cancel")[-1] == pytest.approx(13.2, abs=0.2)


def test_following_bus_gets_its_own_request_after_the_first_has_passed():
    signal = run_signal(join_traffic(BUS, drive_north("bus", 8, object_id=2)))
    assert signal.list_message_times("request") == pytest.approx([3.6, 20.4], abs=0.2)
    assert signal.max_open_count == 1 and not signal.controller.priority.rows


def test_request_returns_after_the_controller_has_lost_it():
    signal = run_signal(BUS, 8)
    signal.controller.priority.rows.clear()
    signal.run_until(13)
    assert signal.list_open_strategies() == [4]


@pytest.mark.parametrize("cause", ["stop", "map"])
def test_stop_or_a_changed_map_withdraws_the_request(cause):
    signal = run_signal(BUS, 8)
    session = signal.sessions["primary"]
    session.begin_stop() if cause == "stop" else session.set_map(build_map([]), build_context())
    signal.run_until(9.2)
    assert session.has_stopped and not signal.controller.priority.rows


def apply_fault(signal, fault, duration_s):
    if fault == "restart":
        del signal.sessions["primary"]
    elif fault == "pause":
        signal.paused.add("primary")
    elif fault == "partition":
        signal.are_adapters_connected = False
    signal.run_until(signal.time_s + duration_s)
    signal.paused, signal.are_adapters_connected = set(), True
    if fault == "restart":
        signal.start_adapter()


@pytest.mark.parametrize("fault", ["restart", "pause", "partition"])
@pytest.mark.parametrize("loss", [0, 0.15])
def test_no_failover_leaves_a_request_duplicated_or_standing(fault, loss):
    """The fault begins before, at and after the request, and at the stop line."""
    bus = drive_north("bus", 3, start_m=-110)  # Its centre is at the stop line at 13 s.
    for seed, (start_s, duration_s) in enumerate(
        [(1, 2.6), (2, 30), (3.55, 0.7), (3.6, 2), (6, 3), (6, 30), (12.9, 0.4), (13.15, 30)]
    ):
        signal = VirtualSignal(FEATURES, bus, seed=seed)
        signal.loss, signal.max_delay_s = loss, 0.05
        for name in ("primary", "standby"):
            signal.start_adapter(name)
        signal.run_until(start_s)
        apply_fault(signal, fault, min(duration_s, 20 - start_s))
        if duration_s < 30:
            signal.run_until(20)
        assert signal.max_open_count == 1 and not signal.controller.priority.rows, seed


@pytest.mark.parametrize("start_s", [5 + step / 10 for step in range(20)])
def test_standby_requests_within_its_first_turn_at_every_phase_of_the_clock(start_s):
    times_s = []
    for name in ("primary", "standby"):
        signal = VirtualSignal(FEATURES, drive_north("bus", start_s))
        signal.start_adapter(name)
        signal.run_until(start_s + 4)
        times_s += signal.list_message_times("request")
    primary_s, standby_s = times_s
    assert primary_s < start_s + 1 and standby_s < primary_s + 2.5


def test_standby_continues_the_request_of_a_dead_primary():
    signal = run_signal(BUS, 0)
    signal.start_adapter("standby")
    signal.run_until(8)
    del signal.sessions["primary"]
    signal.run_until(20)
    assert len(signal.list_message_times("request")) == 1
    assert (
        max(signal.list_message_times("cancel")) < 3 < 17 < signal.list_message_times("update")[-1]
    )


def test_only_adapter_withdraws_its_predecessor_s_request_at_its_start():
    signal = run_signal(BUS, 8)
    del signal.sessions["primary"]
    signal.run_until(25)
    signal.start_adapter()
    signal.run_until(26.6)
    assert not signal.controller.priority.rows


@pytest.mark.parametrize("fault", ["restart", "pause"])
@pytest.mark.parametrize(("result_delay_s", "is_standing"), [(1.4, False), (4, False), (0, True)])
def test_returning_primary_continues_the_standby_s_request(fault, result_delay_s, is_standing):
    """The primary returns at 10 s. The bus may stand from 8 s to 16 s."""

    def list_objects(time_s):
        if is_standing and 8 < time_s < 16:
            return [build_road_user("bus", -140)]
        return BUS(time_s - 8 * (is_standing and time_s >= 16))

    signal = run_signal(list_objects, 0)
    signal.start_adapter("standby")
    signal.run_until(1)
    apply_fault(signal, fault, 9)
    assert signal.list_open_strategies() == [4]
    signal.messages.clear()
    signal.unsubscribed = {"primary"}
    signal.run_until(10 + result_delay_s)
    signal.unsubscribed = set()
    signal.run_until(20)
    assert not signal.list_message_times("cancel") and not signal.list_message_times("request")
    assert signal.list_message_times("update")[-1] > 16
    signal.run_until(30)
    assert not signal.controller.priority.rows


@pytest.mark.parametrize(
    ("later_objects", "timeout_s"),
    [(None, 5), ([build_road_user("bus", -50, object_id=2)], 30)],
    ids=["abstains", "parked bus"],
)
def test_new_adapter_keeps_its_predecessor_s_request_only_until_a_timeout(later_objects, timeout_s):
    signal = run_signal(lambda time_s: BUS(time_s) if time_s < 8 else later_objects, 8)
    apply_fault(signal, "restart", 1)
    signal.run_until(9.2 + timeout_s)
    assert not signal.controller.priority.rows


def read_history(signal, first_saved_s=-60):
    """Let the primary read the saved results, as it does at its first result."""

    def build_result(time_s):
        return build_frame(signal.list_objects(time_s), time_s)

    async def get_result(intersection, frame):
        if (time_s := signal.time_s + (frame - result.frame) / 10) < first_saved_s:
            raise TimeoutError
        return build_result(time_s)

    result, client = build_result(signal.time_s), SimpleNamespace(get_result=get_result)
    asyncio.run(read_standing_times(client, signal.sessions["primary"].buses, result))


def test_dead_adapter_s_request_ends_promptly_beside_a_parked_bus():
    parked = [build_road_user("bus", -50, object_id=2)]
    signal = run_signal(lambda time_s: parked + BUS(time_s) * (time_s < 8), 8)
    apply_fault(signal, "restart", 1)
    read_history(signal)
    signal.run_until(15)
    assert not signal.controller.priority.rows


@pytest.mark.parametrize(
    ("stop_s", "first_saved_s", "end_s"), [(8, -60, 39), (-7, -60, 24), (-60, -2, 29), (-60, 9, 39)]
)
def test_predecessor_s_request_stays_until_its_bus_has_stood_for_the_limit(
    stop_s, first_saved_s, end_s
):
    def list_objects(time_s):
        waiting = build_road_user("bus", -50 - 5 * max(stop_s - time_s, 0), object_id=2)
        return [waiting] + BUS(time_s) * (time_s < 8)

    signal = run_signal(list_objects, 8)
    apply_fault(signal, "restart", 1)
    read_history(signal, first_saved_s)
    signal.run_until(end_s - 0.5)
    assert signal.list_open_strategies() == [4]
    signal.run_until(end_s + 0.5)
    assert not signal.controller.priority.rows


@pytest.mark.parametrize("seed", [110, 122, *range(8)])
def test_random_faults_leave_no_request_duplicated_or_standing(seed):
    """In the first two, a late attempt of the primary coincides with one of the standby."""
    choices, signal = (
        Random(seed),
        VirtualSignal(FEATURES, drive_north("bus", 3, start_m=-110), seed=seed),
    )
    signal.loss = choices.choice([0, 0.05, 0.2, 0.35])
    signal.max_delay_s = choices.choice([0.01, 0.1, 0.25])
    for name in ("primary", "standby"):
        signal.start_adapter(name)
    signal.run_until(choices.choice([choices.uniform(0, 5), choices.uniform(0, 14)]))
    for _ in range(choices.choice([1, 1, 2])):
        fault = choices.choice(["restart", "pause", "partition"])
        apply_fault(signal, fault, choices.uniform(0.1, 5))
        signal.run_until(signal.time_s + choices.uniform(0, 2))
    signal.run_until(max(signal.time_s, 13) + 8)
    assert signal.max_open_count <= 1 and not signal.list_open_strategies()


@pytest.mark.parametrize("fault", ["restart", "pause"])
@pytest.mark.parametrize(("start_s", "duration_s"), [(1, 8), (6, 8), (6, 20)])
def test_log_has_one_check_in_and_one_check_out_across_a_handover(fault, start_s, duration_s):
    signal = run_signal(BUS, 0)
    signal.start_adapter("standby")
    signal.run_until(start_s)
    apply_fault(signal, fault, duration_s)
    signal.run_until(32)
    codes = [item.code for item in signal.records if isinstance(item, Event) and item.code > 100]
    assert codes == [112, 115]


def test_bus_that_brakes_across_the_line_does_not_ask_again():
    def list_objects(time_s):
        if time_s < 20.3:
            return BUS(time_s)
        return [build_road_user("bus", -17 + 3 * (time_s - 20.3), 3)]

    assert len(run_signal(list_objects, 25).list_message_times("request")) == 1


def test_request_ends_while_its_bus_is_only_predicted():
    signal = run_signal(BUS, 8)
    assert signal.list_open_strategies() == [4]
    signal.result_fields = {"unobserved_area_m": UnobservedArea([(0, -200, 7, -10)], [])}
    signal.run_until(9.5)
    assert signal.list_open_strategies() == []


@pytest.mark.parametrize("result_delay_s", [0.1, 0.4, 1, 3, 6])
def test_primary_that_yields_until_it_has_results_continues_the_request(result_delay_s):
    signal = run_signal(BUS, 0)
    signal.start_adapter("standby")
    signal.run_until(1)
    apply_fault(signal, "restart", 5)
    signal.messages.clear()
    signal.unsubscribed = {"primary"}
    signal.run_until(6.05)
    signal.sessions["primary"].resume_s = 6.5 + result_delay_s
    signal.run_until(6 + result_delay_s)
    signal.unsubscribed = set()
    signal.run_until(20)
    assert not signal.list_message_times("cancel") and not signal.list_message_times("request")
    assert signal.list_open_strategies() == [4]


def close_request(status):
    """Return the signal and its adapter, 10 s after the controller has closed BUS's request."""
    signal = VirtualSignal(FEATURES, BUS)
    session = signal.start_adapter()
    signal.run_until(5)
    (row,) = signal.controller.priority.rows
    row.is_open, row.closed_status = False, status
    signal.run_until(15)
    return signal, session


@pytest.mark.parametrize(("status", "name"), [(9, "reserviceError"), (15, "closedFlash"), (13, "")])
def test_request_closed_by_the_controller_is_reported_and_checks_out_once(status, name):
    signal, session = close_request(status)
    assert session.list_refusals() == [f"{name} for a priority request"] * bool(name)
    signal.run_until(30)
    events = [item for item in signal.records if isinstance(item, Event) and item.code > 100]
    assert [item.code for item in events] == [112, 115] and events[1][0] < START_S + 6.5
    assert signal.controller.priority.request_count == 1 and not signal.controller.priority.rows


def test_next_bus_gets_a_request_when_that_of_a_lost_bus_was_closed():
    signal, _ = close_request(11)
    second = drive_north("bus", 15, start_m=-120, object_id=2)
    signal.list_objects = lambda time_s: second(time_s) + BUS(time_s) * (time_s < 16)
    signal.run_until(20)
    assert signal.list_open_strategies() == [4] and signal.controller.priority.request_count == 2


def test_request_that_another_process_has_cancelled_returns():
    assert close_request(8)[0].list_open_strategies() == [4]
