import contextlib
import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.errors import InputError
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import CutPoles, DegradePoles, Scenario
from polefuse.simulation.scenario_file import (
    MAX_SCENARIO_FILE_BYTES,
    list_built_in_names,
    load_scenario,
    parse_scenario,
)

KEYS = st.sampled_from(
    ["seed", "site", "radio", "loss", "events", "kind", "node", "from", "sector", "0", "a\nb"]
)
SCALARS = st.one_of(
    st.integers(),
    st.floats(),
    st.booleans(),
    st.text(max_size=5),
    st.sampled_from(["kill_node", "skew_clock", "partition_node", "primary:9"]),
)
VALUES = st.recursive(
    SCALARS, lambda inner: st.lists(inner) | st.dictionaries(KEYS, inner), max_leaves=6
)


def test_built_in_scenarios_load():
    scenarios = {name: load_scenario(name) for name in list_built_in_names()}
    assert {"bolinas", "herd", "failover"} <= scenarios.keys()
    assert scenarios["bolinas"] == Scenario()


def test_default_scenario_is_one_sector_for_20_seconds():
    scenario = load_scenario()
    assert (scenario.sector_count, scenario.recorded_frame_count) == (1, 200)


def test_overrides_accept_numbers_bare_strings_and_event_indices():
    overrides = ["site.budget_mbit_s=0.5", "model.bundle=dense", "events[1].node=standby:0"]
    scenario = load_scenario("failover", overrides)
    assert scenario.site.budget_mbit_s == 0.5
    assert scenario.model.bundle == "dense"
    assert scenario.events[1].node == "standby:0"


@pytest.mark.parametrize(
    ("override", "expected_message"),
    [
        ("site.budget=1", "site.budget: unknown key (did you mean budget_mbit_s?)"),
        ("site.block_length_m=59", "site.block_length_m = 59: expected float >= 60"),
        ("site.intersections=10_000_000", "site.intersections = 10000000: expected int <="),
        ("radio.loss=nan", "radio.loss = nan"),
        ("cluster.nodes=2", "cluster.nodes = 2"),
        ("traffic.condition=fog", "traffic.condition = 'fog': expected one of clear, night, rain"),
        ("sensors.token_order=x", "sensors.token_order = 'x': expected one of stable, sorted"),
        ("sensors.latency_ms=[9, 1]", "sensors.latency_ms = [9.0, 1.0]: expected [minimum,"),
        ("sensors.latency_ms=[-1, 1]", "sensors.latency_ms[0] = -1: expected float >= 0"),
        ("events=[{kind='degrade_poles', delay_ms=9}]", "events[0].delay_ms: requires mode"),
        ("events.0.kind=flood", "events[0].kind = 'flood': expected one of bus_herd"),
        ("events.0.sector=1", "events[0].sector = 1: expected a sector from 0 to 0"),
        ("events.1.node=3", "events[1].node = 3: expected a node from 0 to 2"),
        ("events.1.node=primary:1", "events[1].node = 'primary:1': expected a sector"),
        ("events.1.node=leader", "events[1].node = 'leader': expected a node index"),
        ("events.9.at_s=1", "'events.9.at_s': unknown key"),
        ('events=[{kind="skew_clock", offset_ms=5}]', "events[0]: skew_clock requires"),
        ("seed", "expected KEY=VALUE"),
    ],
)
def test_error_names_the_key(override, expected_message):
    with pytest.raises(InputError, match=re.escape(expected_message)):
        load_scenario("failover", [override])


def test_paths_are_relative_to_the_scenario_file(tmp_path):
    (tmp_path / "tracks.csv").touch()
    path = tmp_path / "scenario.toml"
    path.write_bytes(b'\xef\xbb\xbf[traffic]\r\ntrajectories = "tracks.csv"\r\n')
    assert load_scenario(path).traffic.trajectories == str(tmp_path / "tracks.csv")


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (b"seed = \n", "line 1"),
        (b"\xff\xfe", "UTF-8"),
        (b"#" * (MAX_SCENARIO_FILE_BYTES + 1), "limit"),
    ],
    ids=["syntax", "encoding", "size"],
)
def test_unreadable_file_is_refused(tmp_path, content, expected_message):
    path = tmp_path / "scenario.toml"
    path.write_bytes(content)
    with pytest.raises(InputError, match=expected_message):
        load_scenario(path)


@settings(derandomize=True, deadline=None)
@given(st.dictionaries(KEYS, VALUES))
def test_any_document_parses_or_raises_a_single_line(document):
    try:
        assert isinstance(parse_scenario(document), Scenario)
    except InputError as error:
        assert "\n" not in str(error)


@settings(derandomize=True, deadline=None)
@given(st.lists(KEYS, max_size=3), st.text(max_size=8))
def test_any_override_applies_or_raises_input_error(keys, text):
    with contextlib.suppress(InputError):
        assert isinstance(load_scenario("failover", [f"{'.'.join(keys)}={text}"]), Scenario)


@pytest.mark.parametrize(
    ("pattern", "expected_counts"),
    [("one_per_intersection", {1}), ("whole_intersections", {0, 4}), ("random", {0, 1, 2, 3, 4})],
)
def test_cut_pattern_selects_a_quarter_of_the_poles(pattern, expected_counts):
    scenario = parse_scenario({"site": {"intersections": 5_000}})
    mask = select_poles(scenario, CutPoles(fraction=0.25, pattern=pattern))
    assert mask.sum() == 5_000
    assert set(mask.reshape(-1, 4).sum(axis=1)) == expected_counts


def test_degrade_and_cut_select_the_same_poles():
    cut_mask = select_poles(Scenario(), CutPoles(fraction=0.1))
    assert (cut_mask == select_poles(Scenario(), DegradePoles(fraction=0.1))).all()
