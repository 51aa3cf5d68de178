"""Several radio sectors in one register, with their poles, in virtual time."""

import pyarrow.compute as pc
import pytest

from polefuse.constants import MILLISECOND_NS, compute_budget_bytes
from polefuse.sector import settings
from polefuse.simulation.schedules.__main__ import ScheduleKind, check_seed
from polefuse.simulation.schedules.sectors import Severity, find_violations, generate_shard_scenario
from tests.support.simulation.virtual_run import compute_report, record_tables


def build_document(*events, sectors_per_shard=2, **site):
    return {
        "duration_s": 3,
        "site": {"intersections": 4, "intersections_per_sector": 2, "budget_mbit_s": 1.6} | site,
        "cluster": {"sectors_per_shard": sectors_per_shard},
        "events": list(events),
    }


def select_sector(table, sector):
    return table.filter(pc.field("sector") == sector)


@pytest.mark.parametrize("seed", range(9))
def test_random_scenario_keeps_the_promises(seed):
    assert check_seed(seed, ScheduleKind.SHARD)[0] == {}


@pytest.mark.parametrize(
    ("policy", "budget_mbit_s"),
    [("marginal", 1.6), ("marginal", 0.05), ("sector_top_k", 0.05), ("filling", 0.05)],
)
def test_shard_is_as_accurate_as_separate_sectors(policy, budget_mbit_s):
    separate, joined = (
        compute_report(
            build_document(sectors_per_shard=count, budget_mbit_s=budget_mbit_s)
            | {"planner": {"policy": policy}}
        )
        for count in (1, 2)
    )
    assert not joined.violations
    assert joined.mean_ap > separate.mean_ap - 2


@pytest.mark.parametrize("sector", [0, 1])
def test_lower_budget_binds_only_its_own_sector(tmp_path, sector):
    event = {"kind": "set_budget", "sector": sector, "budget_mbit_s": 0.05}
    grants = record_tables(build_document(event) | {"duration_s": 4}, tmp_path)["grants"]
    frame = pc.max(grants["frame"]).as_py() - 10
    limits = grants.filter(pc.field("frame") == frame).group_by(["sector", "pole", "byte_limit"])
    limits = limits.aggregate([])
    lowered, other = (
        pc.sum(select_sector(limits, key)["byte_limit"]).as_py() for key in (sector, 1 - sector)
    )
    assert 0 < lowered <= compute_budget_bytes(0.05) < other / 4


def test_shard_that_applies_the_first_budget_to_all_is_found(monkeypatch):
    event = {"kind": "set_budget", "sector": 1, "budget_mbit_s": 0.03}
    document = build_document(event) | {"duration_s": 6}
    assert not find_violations(document, Severity.ONE_NODE)
    create_budget = settings.RadioBudget

    def create_first_budget(sector, *arguments):
        return create_budget(
            settings.msgspec.structs.replace(sector, budget_mbit_s=1.6), *arguments
        )

    monkeypatch.setattr(settings, "RadioBudget", create_first_budget)
    assert "P4" in find_violations(document, Severity.ONE_NODE)


@pytest.mark.parametrize("dead_sector", [0, 1])
def test_dead_radio_neither_delays_nor_silences_the_other_sector(tmp_path, dead_sector):
    outage = {"kind": "set_radio", "sector": dead_sector, "loss": 1}
    document = build_document(outage) | {"radio": {"spike_fraction": 0}}
    tables = record_tables(document, tmp_path)
    frames = tables["frames"]
    frames = frames.filter(pc.field("frame") >= pc.min(frames["frame"]).as_py() + 12)
    columns = ["intersection", "frame", "status", "received_ns"]
    rows = frames.join(tables["deliveries"].select(columns), columns[:2])
    assert set(select_sector(rows, dead_sector)["status"].to_pylist()) == {"abstain"}
    live = select_sector(rows, 1 - dead_sector)
    assert "abstain" not in live["status"].to_pylist()
    latencies_ns = pc.subtract(live["received_ns"], live["capture_ns"])
    assert pc.approximate_median(latencies_ns).as_py() < 70 * MILLISECOND_NS


@pytest.mark.parametrize(("round_trip_ms", "sector_count"), [(20, 3), (40, 2)])
def test_takeover_of_a_large_shard_in_a_delay_spike_is_on_time(round_trip_ms, sector_count):
    document = {
        "duration_s": 1.5,
        "site": {"intersections": 25 * sector_count},
        "cluster": {
            "sectors_per_shard": sector_count,
            "zones": 3,
            "zone_round_trip_ms": round_trip_ms,
        },
        "radio": {"spike_fraction": 0.5},
        "traffic": {"mean_objects": 2},
        "events": [{"kind": "kill_node", "at_s": 0.55}],
    }
    report = compute_report(document)
    assert not report.violations and not report.deadline_miss_count


def test_sectors_with_a_long_range_do_not_see_each_other():
    document = build_document(sectors_per_shard=3, intersections=6, range_m=150, budget_mbit_s=20)
    assert not compute_report(document | {"duration_s": 10}).violations


def test_intersection_added_during_a_move_is_served_within_5_s():
    assert not find_violations(*generate_shard_scenario(151000143))
