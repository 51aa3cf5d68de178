"""generator = "batched" against the production agents, and on a real cluster."""

import json
import time
from unittest.mock import Mock

import psutil
import pyarrow.parquet as pq
import pytest

from polefuse.codec.bundle import load_bundle
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, SECOND_NS
from polefuse.errors import InputError
from polefuse.evaluation.records import RecordBuffer
from polefuse.pole.views import ViewMonitor
from polefuse.simulation import pole_fleet
from polefuse.simulation.batched import host
from polefuse.simulation.batched.fleet import BatchedFleet
from polefuse.simulation.batched.shared_world import TrackedViewRing, group_sectors
from polefuse.simulation.preparation import create_world
from polefuse.simulation.radio.datagrams import LOST_NS, concatenate_datagrams
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.recording.datagrams import DatagramRecorder
from polefuse.simulation.scenario import RebootPoles
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.virtual.contexts import build_virtual_contexts
from polefuse.simulation.virtual.sector_simulation import SectorSimulation
from polefuse.wire.hello import parse_hello
from tests.support.commands import (
    SMALL_SITE,
    assert_safety_promises,
    is_running,
    run_command,
    start_command,
    wait_for_cluster,
    wait_until,
)

STEP_NS = 20 * MILLISECOND_NS


def play_production_agents(context, monkeypatch):
    """Return the downlink and the uplink of a virtual run."""
    logs = []
    # As on real poles, the views are ready at their capture time.
    monkeypatch.setattr(pole_fleet, "_SUBMIT_LEAD_NS", 0)
    monkeypatch.setattr(pole_fleet, "_SUBMIT_WINDOW_NS", 0)
    monkeypatch.setattr(DatagramRecorder, "record_datagrams", lambda _, *log: logs.append(log))
    world = create_world(context.scenario, 0)
    SectorSimulation(context, world, RecordBuffer()).run_until(context.end_ns)
    monkeypatch.undo()
    return [concatenate_datagrams(batches) for batches in zip(*logs, strict=True)]


def play_batched_poles(context, downlink, end_ns):
    """Return the uplink with which the batched poles answer downlink."""
    world, pole_count = create_world(context.scenario, 0), context.layout.pole_count
    ring = TrackedViewRing(pole_count, context.bundle.token_width)
    parts = [{row: ViewMonitor(context.bundle) for row in range(i, pole_count, 2)} for i in (0, 1)]
    fleet, uplink = BatchedFleet(context, context.power_on_ns, ring.read_views), []
    arrivals_ns = downlink.table["delivered_ns"]
    for time_ns in range(context.power_on_ns + 1, end_ns, STEP_NS):
        if time_ns > context.start_ns - FRAME_PERIOD_NS and time_ns % FRAME_PERIOD_NS == 1:
            views = world.advance_frame().list_views()
            for monitors in parts:
                ring.write_frame(monitors, views)
        is_due = (time_ns - STEP_NS <= arrivals_ns) & (arrivals_ns < time_ns)
        fleet.receive_datagrams(downlink.select_rows(is_due.nonzero()[0]))
        uplink.append(fleet.take_datagrams(time_ns))
    return concatenate_datagrams(list(filter(None, uplink)))


def list_sent(uplink, end_ns):
    rows = zip(uplink.table.tolist(), uplink.list_payloads(), strict=True)
    return {(*row[:3], payload) for row, payload in rows if row[2] < end_ns}


@pytest.mark.parametrize(
    "document",
    [
        {},
        {"site": {"budget_mbit_s": 0.16}, "sensors": {"profile": "field"}},
        {"model": {"bundle": "dense"}, "site": {"budget_mbit_s": 1}},
        {"planner": {"policy": "sector_top_k"}, "site": {"budget_mbit_s": 0.3}},
        {
            "events": [
                {"kind": "degrade_poles", "mode": "blind", "at_s": 0.5},
                {"kind": "set_budget", "budget_mbit_s": 0.3, "at_s": 0.3},
            ]
        },
        {"events": [{"kind": "reboot_poles", "at_s": 0.21}]},
    ],
    ids=["default", "small budget", "dense", "named tokens", "events", "reboot"],
)
def test_poles_send_the_datagrams_of_the_production_agents(document, monkeypatch):
    site = {"intersections": 4, **document.get("site", {})}
    scenario = parse_scenario(document | {"site": site, "duration_s": 3})
    (context,) = build_virtual_contexts(scenario, load_bundle(scenario.model.bundle))
    downlink, expected_uplink = play_production_agents(context, monkeypatch)
    assert (downlink.table["delivered_ns"] == LOST_NS).any()
    end_ns = expected_uplink.table["sent_ns"].max() - FRAME_PERIOD_NS
    expected = list_sent(expected_uplink, end_ns)
    actual = list_sent(play_batched_poles(context, downlink, end_ns + STEP_NS), end_ns)
    assert 0 < sum(parse_hello(item[-1]) is not None for item in expected) < len(expected) / 2
    if scenario.has_event(RebootPoles):  # The shared tracker keeps its token indices.
        actual, expected = ({item[:3] for item in sent} for sent in (actual, expected))
    assert actual == expected


def test_only_sectors_with_equal_size_and_traffic_share_a_world():
    scenario = parse_scenario(
        {
            "site": {"intersections": 15, "intersections_per_sector": 2},
            "traffic": {"sector_mean_objects": [40, 5]},
            "events": [{"kind": "bus_herd", "sector": 2}],
        }
    )
    assert group_sectors(scenario, range(8)) == [[0, 4, 6], [1, 3, 5], [2], [7]]
    counts = [
        len(create_world(scenario, key).advance_frame().truth_objects["id"]) for key in (0, 1)
    ]
    assert counts[0] > 3 * counts[1]


def test_writing_the_records_after_the_run_is_no_lag(monkeypatch):
    scenario = parse_scenario({"site": {"intersections": 2, "intersections_per_sector": 1}})
    contexts = build_virtual_contexts(scenario, load_bundle(scenario.model.bundle))
    clock = Mock(return_value=max(context.end_ns for context in contexts))
    monkeypatch.setattr(SectorContext, "read_time_ns", clock)

    def take_one_second():
        clock.return_value += SECOND_NS

    records, queue = RecordBuffer(), Mock(finish_producer=take_one_second)
    rings = dict.fromkeys((0, 1), Mock())
    host.run_batched_poles(contexts, rings, FaultBoard(), queue, dict.fromkeys((0, 1), records))
    assert records.get_table("generator_lag")["lag_ns"].to_pylist() == [0, 0]


def test_poles_without_further_work_wake_at_the_end_of_the_run(monkeypatch):
    scenario = parse_scenario({"site": {"intersections": 1}})
    (context,) = build_virtual_contexts(scenario, load_bundle(scenario.model.bundle))
    clock = Mock(return_value=context.end_ns - 10 * MILLISECOND_NS)
    monkeypatch.setattr(SectorContext, "read_time_ns", clock)
    monkeypatch.setattr(BatchedFleet, "take_datagrams", lambda *_: None)

    def advance_clock(duration_s):
        clock.return_value += round(duration_s * SECOND_NS)

    monkeypatch.setattr(host, "time", Mock(monotonic_ns=clock, sleep=advance_clock))
    records = RecordBuffer()
    host.run_batched_poles([context], {0: Mock()}, FaultBoard(), Mock(), {0: records})
    assert max(records.get_table("generator_lag")["lag_ns"].to_pylist()) <= STEP_NS


def test_slow_sensors_are_refused():
    with pytest.raises(InputError, match="frame_rate_hz"):
        parse_scenario({"generator": "batched", "sensors": {"frame_rate_hz": 5}})


@pytest.mark.processes
@pytest.mark.realtime
def test_promises_hold_through_faults_and_every_sector_is_scored(tmp_path):
    events = [
        '{kind="partition_node", node=0, at_s=0.5, duration_s=1}',
        '{kind="stall_subscribers", at_s=1, duration_s=0.5}',
        '{kind="set_budget", budget_mbit_s=0.1, at_s=2}',
    ]
    settings = ["generator=batched", "duration_s=4", f"events=[{','.join(events)}]"]
    settings += ["site.intersections=5", "site.intersections_per_sector=2"]
    run_command("run", *(f"--set={item}" for item in settings), "--output", tmp_path)
    assert_safety_promises(tmp_path, expected_count=200)
    for name in ("objects", "truth_objects"):
        intersections = pq.read_table(tmp_path / "records" / name)["intersection"]
        assert sorted(intersections.unique().to_pylist()) == list(range(5))
    assert json.loads((tmp_path / "report.json").read_text())["object_errors"]["false_per_100"] < 10


@pytest.mark.processes
def test_poles_that_lag_past_the_end_make_the_run_invalid(tmp_path):
    settings = [*SMALL_SITE, "--set=generator=batched", "--set=duration_s=1"]
    with start_command("run", *settings, "--output", tmp_path) as launcher:
        wait_for_cluster(launcher, tmp_path)
        processes = {child.name(): child for child in psutil.Process(launcher.pid).children()}
        processes["poles-0"].suspend()
        wait_until(lambda: not is_running(processes["subscribers-0"]))
        time.sleep(1.5)  # beyond the world's last batch of frames
        processes["poles-0"].resume()
        assert launcher.wait(60) == 3
