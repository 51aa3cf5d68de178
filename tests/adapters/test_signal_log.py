"""Phase events, red-light entries, queues, and their files."""

import asyncio
import csv

import pytest

from polefuse.adapters.object_ids import PHASE_RING_COLUMN, PhaseColumn
from polefuse.adapters.signal_log.files import SignalLog
from polefuse.adapters.signal_log.queues import QueueMeter
from polefuse.adapters.signal_log.records import Event, EventCode, QueueLength, RedLightEntry
from polefuse.adapters.snmp import GET_RESPONSE, NO_SUCH_NAME, encode_message, parse_message
from polefuse.results.schema import UnobservedArea
from tests.support.adapters.virtual_signal import (
    START_S,
    VirtualSignal,
    build_frame,
    build_road_user,
    drive_north,
    join_traffic,
)
from tests.support.maps import build_feature, build_map, build_rectangle, build_south_approach

# The start's fail-safe call ends the green of phase 2 at 8 s. It is red from 11.5 s, and phase 4
# is green from 13 s.
FEATURES = [
    *build_south_approach(phase=2),
    build_feature("detector", build_rectangle(20, 0, 30, 7), detector=10, phase=4),
    build_feature("pedestrian_detector", build_rectangle(9, 9, 12, 12), detector=1, phase=4),
]


def run_signal(list_objects, end_s, features=FEATURES):
    signal = VirtualSignal(features, list_objects)
    signal.start_adapter()
    signal.run_until(end_s)
    return signal


def list_events(signal, parameter):
    events = (item for item in signal.records if isinstance(item, Event))
    return [(item.code, item.time_s - START_S) for item in events if item.parameter == parameter]


def assert_events(signal, parameter, expected):
    actual = list_events(signal, parameter)
    assert [code for code, _ in actual] == [code for code, _ in expected]
    assert [time_s for _, time_s in actual] == pytest.approx(
        [item[1] for item in expected], abs=0.1
    )


def test_phase_events_have_the_times_of_the_controller():
    signal = run_signal(lambda _: [], 26)
    assert_events(signal, 2, [(4, 8), (7, 8), (8, 8), (9, 11.5), (10, 11.5), (11, 13), (12, 13)])
    expected = [(43, 0.1), (45, 0.1), (0, 13), (1, 13), (21, 13), (44, 13.1), (22, 17), (23, 24)]
    assert_events(signal, 4, expected)


def test_change_during_an_outage_of_the_controller_is_not_dated():
    signal = run_signal(lambda _: [], 7)
    signal.loss = 1
    signal.run_until(12)
    signal.loss = 0
    signal.run_until(14)
    assert_events(signal, 2, [(11, 13), (12, 13)])


def test_controller_with_only_the_three_colours_is_logged():
    signal = VirtualSignal(FEATURES, lambda _: [])
    absent = {column.get_object_id(1) for column in PhaseColumn if column > PhaseColumn.GREENS}
    get_value = signal.controller.get_value
    signal.controller.get_value = lambda key: (
        None if key in absent or key[:-1] == PHASE_RING_COLUMN else get_value(key)
    )
    signal.start_adapter()
    signal.run_until(14)
    assert_events(signal, 2, [(7, 8), (8, 8), (9, 11.5), (10, 11.5)])


def test_detector_events_have_capture_times_and_a_fail_safe_call_is_a_fault():
    def list_objects(time_s):
        return (
            None
            if 5 < time_s < 7.95
            else [build_road_user("car", 3, x_m=25)] * (2.95 < time_s < 3.95)
        )

    assert_events(run_signal(list_objects, 10), 10, [(82, 3), (81, 4), (84, 6), (83, 8.15)])


def cross_stop_line(time_s, object_id=1):
    return drive_north("car", time_s - 4, start_m=-52.25, object_id=object_id)


def list_entries(signal):
    return [item for item in signal.records if isinstance(item, RedLightEntry)]


def test_only_the_vehicles_that_cross_on_red_are_entries():
    traffic = join_traffic(*(cross_stop_line(key / 10, key) for key in (60, 110, 118, 150)))
    entries = list_entries(run_signal(traffic, 21))
    assert [item[2:8] for item in entries] == [
        (key, "car", "south", "", "through", 2) for key in (118, 150)
    ]
    assert [item.time_s - START_S for item in entries] == pytest.approx([11.8, 15], abs=0.02)
    assert [item.red_s for item in entries] == pytest.approx([0.3, 3.5], abs=0.11)


@pytest.mark.parametrize("max_delay_s", [0.05, 0.1, 0.2])
def test_entries_are_logged_when_results_precede_the_controller_s_answers(max_delay_s):
    keys = [110, *range(130, 180, 7)]
    signal = run_signal(join_traffic(*(cross_stop_line(key / 10, key) for key in keys)), 5)
    signal.max_delay_s = max_delay_s
    signal.run_until(23)
    assert [item.object_id for item in list_entries(signal)] == keys[1:]


def test_vehicle_that_stops_just_beyond_the_line_is_no_entry():
    moving = cross_stop_line(15)
    signal = run_signal(lambda t: moving(t) if t < 15.15 else [build_road_user("car", -11)], 21)
    assert not list_entries(signal)


def test_right_turn_on_red_is_marked():
    def list_objects(time_s):
        turned = build_road_user("car", -4, x_m=2 + 6 * (time_s - 15.8), vx_m_s=6, heading_rad=0)
        return cross_stop_line(15)(time_s) if time_s < 15.8 else [turned]

    assert [item.movement for item in list_entries(run_signal(list_objects, 18))] == ["right"]


@pytest.mark.parametrize(("permissive_phase", "count"), [(None, 1), (4, 0)])
def test_lane_may_go_during_its_permissive_phase(permissive_phase, count):
    lane_m = build_rectangle(0, -200, 3.5, -10)
    lane = build_feature(
        "lane", lane_m, **{"permissive_phase": permissive_phase} if count == 0 else {}
    )
    assert len(list_entries(run_signal(cross_stop_line(15), 21, [*FEATURES, lane]))) == count


def measure_queues(objects, range_m=200, **fields):
    lanes = [build_feature("lane", build_rectangle(x_m, -200, x_m + 3.5, -10)) for x_m in (0, 3.5)]
    meter = QueueMeter(build_map([*build_south_approach(), *lanes]), range_m)
    return [item[3:] for item in meter.measure_queues(build_frame(objects, 0, **fields))]


def test_queue_reaches_the_last_slow_vehicle_of_an_unbroken_line():
    cars = [build_road_user("car", -13.25 - 7 * index) for index in range(10)]
    parked = build_road_user("car", -150)
    assert measure_queues([*cars, parked]) == [(68.5, 10, False), (0, 0, False)]
    leaving = [build_road_user("car", -15, 6), build_road_user("car", -30, 3)]
    assert measure_queues(leaving + cars[4:])[0] == (68.5, 6, False)
    assert measure_queues(cars[:4], range_m=40)[0] == (26.5, 4, True)
    area = UnobservedArea([(0, -100, 3, -50)], [])
    assert measure_queues(cars, unobserved_area_m=area) == [(None, None, False), (0, 0, False)]
    assert measure_queues(None) == [(None, None, False)] * 2


def test_files_survive_a_partial_row_and_a_refusing_disk(tmp_path, caplog):
    async def write_records():
        log = SignalLog(tmp_path)
        log.set_zones(7, "file", build_map(FEATURES).zones)
        log.add_record(7, Event(START_S + 0.26, EventCode.BEGIN_GREEN, 2))
        await log.flush_records()
        with events_path.open("a") as file:
            file.write("2027-01-15T08:0")
        (tmp_path / "queues").write_text("not a directory")
        log.add_record(7, Event(START_S + 1, EventCode.DETECTOR_ON, 10))
        log.add_record(7, QueueLength(START_S + 2, "=1+1, east", "", None, None, False))
        await log.flush_records()
        (tmp_path / "queues").unlink()
        await log.flush_records()

    events_path = tmp_path / "events/2027-01-15T08.csv"
    asyncio.run(write_records())
    assert events_path.read_text().splitlines() == [
        "TimeStamp,DeviceId,EventId,Parameter",
        "2027-01-15T08:00:00.300,7,1,2",
        "2027-01-15T08:00:01.000,7,82,10",
    ]
    rows = list(csv.reader((tmp_path / "queues/2027-01-15T08.csv").read_text().splitlines()))
    assert rows[1:] == [["2027-01-15T08:00:02.000Z", "7", "'=1+1, east", "", "", "", "0"]]
    assert (tmp_path / "detectors/7.csv").read_text().splitlines()[1:] == ["7,4,10,Presence"]
    assert "is not written" in caplog.text and "is written again" in caplog.text


def test_predicted_vehicle_in_the_unobserved_area_is_no_entry():
    signal = run_signal(cross_stop_line(15), 14)
    signal.result_fields = {"unobserved_area_m": UnobservedArea([(0, -200, 7, 0)], [])}
    signal.run_until(21)
    assert not list_entries(signal)


def test_queue_that_reaches_the_unobserved_area_is_truncated():
    cars = [build_road_user("car", -13.25 - 7 * index) for index in range(16)]
    area = UnobservedArea([(0, -200, 7, -126)], [], is_provisional=True)
    assert measure_queues(cars, unobserved_area_m=area)[0] == (110.5, 16, True)
    assert measure_queues(cars[:10], unobserved_area_m=area)[0] == (68.5, 10, False)


@pytest.mark.parametrize(
    ("hidden_m", "is_provisional", "expected"),
    [
        (12, False, (None, None, False)),
        (12, True, (None, None, False)),
        (1, False, (82.5, 12, False)),
    ],
)
def test_queue_behind_an_unobserved_stop_line_is_unknown(hidden_m, is_provisional, expected):
    cars = [build_road_user("car", -13.25 - 7 * index) for index in range(12)]
    area = UnobservedArea([(-2, -10 - hidden_m, 3, 0)], [], is_provisional)
    listed = [item for item in cars if item.y_m < -10 - hidden_m]
    assert measure_queues(listed, unobserved_area_m=area) == [expected, (0, 0, False)]


def test_long_tail_of_zeros_is_removed_and_a_carriage_return_is_quoted(tmp_path):
    async def write_record(name):
        log = SignalLog(tmp_path)
        log.add_record(7, QueueLength(START_S, name, "", 1.5, 1, False))
        await log.flush_records()

    path = tmp_path / "queues/2027-01-15T08.csv"
    asyncio.run(write_record("east"))
    path.write_bytes(path.read_bytes() + bytes(20_000))
    asyncio.run(write_record("west\r=1+1"))
    with path.open(newline="") as file:
        rows = list(csv.reader(file))[1:]
    assert rows == [
        ["2027-01-15T08:00:00.000Z", "7", name, "", "1.5", "1", "0"]
        for name in ("east", "west\r=1+1")
    ]


def test_actuation_ends_when_the_fail_safe_call_begins():
    def list_objects(time_s):
        return None if 5 < time_s < 7.95 else [build_road_user("car", 3, x_m=25)] * (time_s > 2.95)

    expected = [(82, 3), (81, 6), (84, 6), (82, 8.15), (83, 8.15)]
    assert_events(run_signal(list_objects, 10), 10, expected)


def start_pair_with_waiting_car():
    signal = VirtualSignal(
        FEATURES, lambda time_s: [build_road_user("car", 3, x_m=25)] * (time_s > 2.95)
    )
    sessions = signal.start_adapter(), signal.start_adapter("standby")
    signal.run_until(5)
    return signal, *sessions


def test_primary_that_resumes_after_a_pause_logs_no_fault():
    signal, primary, _ = start_pair_with_waiting_car()
    signal.paused.add("primary")
    signal.run_until(12.06)
    signal.paused.clear()
    signal.run_until(12.1)
    primary.resume_s, signal.are_adapters_connected = 20, False  # It yields to the standby.
    signal.run_until(16)
    assert_events(signal, 10, [(82, 3)])


def test_standby_ends_the_faults_of_a_primary_without_results():
    signal, primary, standby = start_pair_with_waiting_car()
    signal.unsubscribed.add("primary")
    signal.run_until(6)
    signal.are_adapters_connected = False
    standby.resume_s, standby.release_s = 6.5, 6.4
    signal.run_until(6.6)
    primary.resume_s = 20
    signal.run_until(10)
    assert_events(signal, 10, [(82, 3), (81, 5.85), (84, 5.85), (82, 6.5), (83, 6.5)])


def test_terminations_are_logged_after_a_late_start_of_the_snmp_subagent():
    def answer_datagram(data, unix_s):
        if unix_s > START_S + 2:
            return answer_normally(data, unix_s)
        fields = {"pdu_type": GET_RESPONSE, "error": NO_SUCH_NAME, "error_index": 1}
        return encode_message(parse_message(data)._replace(**fields))

    signal = VirtualSignal(FEATURES, lambda _: [build_road_user("car", 3, x_m=25)])
    answer_normally = signal.controller.answer_datagram
    signal.controller.answer_datagram = answer_datagram
    signal.start_adapter()
    signal.run_until(12)
    assert [code for code, _ in list_events(signal, 2)][:2] == [4, 7]


def test_only_a_pulse_zone_counts_arrivals(tmp_path):
    rules = [{"mode": "pulse"}, {"max_arrival_s": 8}, {}]
    features = [
        build_feature("detector", build_rectangle(0, -38, 7, -10), detector=number, **rule)
        for number, rule in enumerate(rules, 1)
    ]
    log = SignalLog(tmp_path)
    log.set_zones(0, None, build_map([*build_south_approach(phase=2), *features]).zones)
    asyncio.run(log.flush_records())
    (path,) = tmp_path.glob("detectors/*.csv")
    assert path.read_text().split()[1:] == ["0,2,1,Advance", "0,2,2,Advance_Call", "0,2,3,Presence"]
