from collections import defaultdict
from random import Random

import pytest

from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from polefuse.simulation.faults import NodeFaults, combine_faults
from polefuse.simulation.links import compute_link_state
from polefuse.simulation.real.node_api import NodeApi
from polefuse.simulation.scenario import WARM_UP_NS, KillNode
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.commands import SMALL_SITE, start_command, wait_for_cluster, wait_until
from tests.support.simulation.virtual_run import ONE_INTERSECTION, compute_report

CLUSTER = {"nodes": 6, "zones": 3, "zone_round_trip_ms": 10}
KILL_ZONE = {"kind": "kill_zone", "zone": 1, "at_s": 1, "duration_s": 1, "disk": "power_loss"}


def test_kill_zone_kills_each_of_its_nodes():
    scenario = parse_scenario({"cluster": CLUSTER, "events": [KILL_ZONE]})
    expected = [KillNode(node=node, at_s=1, duration_s=1, disk="power_loss") for node in (1, 4)]
    assert list(scenario.events) == expected
    with pytest.raises(InputError, match=r"events\[0\].zone = 1: expected a zone from 0 to 0"):
        parse_scenario({"events": [KILL_ZONE]})


def test_link_state_combines_zones_and_events():
    event = {"kind": "degrade_links", "delay_ms": 20, "loss": 0.5}
    scenario = parse_scenario({"cluster": CLUSTER, "events": [event, event | {"node": 0}]})
    faults = defaultdict(NodeFaults, {0: combine_faults(scenario.events[1:])})
    assert compute_link_state(scenario, 1, 4, 0, faults) == (0, 0)
    assert compute_link_state(scenario, 1, 2, 0, faults) == (5_000_000, 0)
    assert compute_link_state(scenario, 1, 0, WARM_UP_NS, faults) == (25_000_000, 0.75)
    assert compute_link_state(scenario, 0, 1, WARM_UP_NS, faults) == (45_000_000, 0.75)


def test_three_round_trips_apply_to_their_pairs_of_zones():
    scenario = parse_scenario({"cluster": CLUSTER | {"zone_round_trip_ms": [10, 30, 60]}})
    faults = defaultdict(NodeFaults)
    states = [compute_link_state(scenario, *pair, 0, faults) for pair in [(1, 0), (0, 5), (2, 4)]]
    assert [state.delay_ns for state in states] == [5_000_000, 15_000_000, 30_000_000]


@pytest.mark.parametrize("zone", range(3))
def test_loss_of_a_zone_breaks_no_promise(zone):
    document = {"cluster": CLUSTER, "events": [KILL_ZONE | {"zone": zone}]}
    report = compute_report(ONE_INTERSECTION | document)
    assert (report.violations, report.deadline_miss_count, report.multiple_fault_count) == (
        [],
        0,
        0,
    )


@pytest.mark.parametrize("loss", [0.01, 0.05])
def test_packet_loss_between_the_survivors_makes_nothing_late(loss):
    events = [{"kind": "kill_node", "node": 2, "at_s": 0}, {"kind": "degrade_links", "loss": loss}]
    report = compute_report(ONE_INTERSECTION | {"duration_s": 20, "events": events})
    assert (report.violations, report.deadline_miss_count) == ([], 0)


@pytest.mark.parametrize(
    ("round_trips_ms", "node"), [([58, 40, 19], 2), ([45, 64, 15], 1), ([40, 62, 10], 1)]
)
def test_abstains_are_on_time_while_a_distant_standby_is_paused(round_trips_ms, node):
    pause = {"kind": "pause_node", "node": node, "at_s": 6, "duration_s": 1.5}
    document = {
        "duration_s": 9,
        "site": {"intersections": 2},
        "cluster": {"zones": 3, "zone_round_trip_ms": round_trips_ms},
        "events": [{"kind": "cut_poles", "fraction": 1, "at_s": 2}, pause],
    }
    assert compute_report(document).deadline_miss_count == 0


@pytest.mark.processes
@pytest.mark.realtime
def test_real_nodes_experience_the_round_trip_and_the_loss(tmp_path):
    settings = ["cluster.zones=3", "cluster.zone_round_trip_ms=40", "duration_s=600"]
    settings.append('events=[{kind="degrade_links", loss=0.05}]')
    options = [*SMALL_SITE, *(f"--set={item}" for item in settings), "--output", tmp_path]
    with start_command("up", *options) as launcher:
        url = wait_for_cluster(launcher, tmp_path)["sectors"][0]["replicas"][0]["url"]
        api = NodeApi(SiteDirectory(tmp_path / "site"))

        def is_link_degraded():
            status = api.fetch_status(url)
            peers = status.sectors[0].replication.peers if status else ()
            is_delayed = [(peer.round_trip_ns or 0) > 35_000_000 for peer in peers] == [True, True]
            return is_delayed and any(worker.peer_loss_count for worker in status.workers)

        wait_until(is_link_degraded, timeout_s=60)


# The budget binds, so every frame closes as late as its plan allows.
DISTANT_SITE = {
    "model": {"bundle": "dense"},
    "site": {"intersections": 8, "budget_mbit_s": 2},
    "cluster": {"zones": 3, "zone_round_trip_ms": 60},
}


def build_pause(node, at_s, duration_s=1):
    return {"kind": "pause_node", "node": node, "at_s": at_s, "duration_s": duration_s}


def test_pause_of_a_distant_primary_soon_after_a_return_is_on_time():
    restart = {"kind": "kill_node", "node": 2, "at_s": 2, "duration_s": 0.5}
    for at_s in (5, 5.05):
        report = compute_report(
            DISTANT_SITE | {"duration_s": 7, "events": [restart, build_pause(0, at_s)]}
        )
        assert report.deadline_miss_count == 0


def test_pause_of_a_distant_primary_after_a_receiver_was_excluded_is_on_time():
    cut = {"kind": "partition_node", "node": 2, "from": "poles", "at_s": 1, "duration_s": 0.5}
    for at_s in (2.5, 2.55):
        report = compute_report(
            DISTANT_SITE | {"duration_s": 4, "events": [cut, build_pause(0, at_s)]}
        )
        assert report.deadline_miss_count == 0


@pytest.mark.parametrize("at_s", [8, 8.05])
def test_handover_from_a_distant_primary_to_one_that_cannot_receive_is_on_time(at_s):
    fault = {"kind": "partition_node", "node": 0, "from": "peers", "one_way": "inbound"}
    document = {
        "duration_s": 10,
        "cluster": {"zones": 3, "zone_round_trip_ms": [4, 60, 60]},
        "events": [fault | {"at_s": at_s, "duration_s": 1.2}],
    }
    assert compute_report(DISTANT_SITE | document).deadline_miss_count == 0


def build_distant_run(seed, round_trips_ms, *events):
    return {
        "seed": seed,
        "duration_s": 10,
        "site": {"intersections": 2},
        "cluster": {"zones": 3, "zone_round_trip_ms": round_trips_ms},
        "radio": {"spike_fraction": 0.25 * (seed % 2)},
        "events": list(events),
    }


@pytest.mark.parametrize(("seed", "round_trips_ms"), [(550, [4, 60, 60]), (550, 60), (555, 60)])
def test_primary_that_cannot_receive_beside_a_distant_member_is_on_time(seed, round_trips_ms):
    fault = {"kind": "partition_node", "node": "primary:0", "from": "peers", "one_way": "inbound"}
    fault |= {"at_s": 8 + Random(seed).random() / 10, "duration_s": 1.2}
    assert compute_report(build_distant_run(seed, round_trips_ms, fault)).deadline_miss_count == 0


@pytest.mark.parametrize(("seed", "round_trips_ms"), [(552, [4, 60, 60]), (553, 60)])
def test_pause_of_the_primary_is_on_time_with_the_last_member_as_standby(seed, round_trips_ms):
    random = Random(seed)
    at_s = 8 + random.random() / 10
    pauses = (
        build_pause(1, at_s - 4.3 - 2 * random.random(), 1.2),
        build_pause("primary:0", at_s, 1.2),
    )
    document = build_distant_run(seed, round_trips_ms, *pauses) | {"duration_s": 11}
    assert compute_report(document).deadline_miss_count == 0


@pytest.mark.parametrize("node", range(3))
def test_member_whose_messages_take_110_ms_makes_nothing_late(node):
    fault = {"kind": "degrade_links", "node": node, "delay_ms": 110, "at_s": 1.03, "duration_s": 3}
    report = compute_report(ONE_INTERSECTION | {"duration_s": 5, "events": [fault]})
    assert (report.violations, report.deadline_miss_count) == ([], 0)
