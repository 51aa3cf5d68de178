from pathlib import Path

import pytest

import audit
from audit.history import History, PoleFault
from audit.schedule import add_schedule, list_outages_s
from polefuse.simulation.scenario_file import load_scenario, parse_scenario

SCENARIO_PATHS = sorted((Path(audit.__file__).parent / "scenarios").glob("*.toml"))
KILL_ZONE = {"kind": "kill_zone", "zone": 0, "at_s": 2, "duration_s": 3}


def build_scenario(*events):
    cluster = {"nodes": 6, "zones": 3}
    return parse_scenario({"site": {"intersections": 2}, "cluster": cluster, "events": events})


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_only_outage_scenarios_exempt_frames_from_the_deadline(path):
    assert bool(list_outages_s(load_scenario(path))) == ("outage" in path.stem)


def test_dead_zone_with_degraded_links_is_a_single_fault():
    assert list_outages_s(build_scenario(KILL_ZONE, {"kind": "degrade_links", "loss": 0.1})) == []


def test_faults_in_two_zones_are_an_outage():
    pause = {"kind": "pause_node", "node": 1, "at_s": 4, "duration_s": 3}
    assert set(list_outages_s(build_scenario(KILL_ZONE, pause))) == {(4, 9)}


def test_pole_faults_are_shifted_to_the_audited_frames():
    event = {"kind": "degrade_poles", "mode": "blind", "fraction": 0.5, "at_s": 3, "duration_s": 2}
    add_schedule(history := History(), build_scenario(event), -1)
    assert list(history.pole_faults.values()) == [[PoleFault("blind", 2, 4)]] * 4
