"""The SUMO closed loop, on one signal."""

import contextlib
import json

import pytest

pytest.importorskip("traci")

from polefuse.cli.corridor import run_command
from polefuse.errors import InputError
from polefuse.simulation.corridor import experiment
from polefuse.simulation.corridor.fixed_plan import FixedPlan
from polefuse.simulation.signals.coordinator import Coordination
from polefuse.simulation.signals.timing import ActuatedSignal, Interval, TimingPlan

pytestmark = pytest.mark.wall_clock


def test_cluster_controls_the_signal_as_ideal_detectors_do(tmp_path, monkeypatch, capsys):
    plans = [FixedPlan(120, 0.85, 0), FixedPlan(46, 0.54, 0)]
    names = "Tuned fixed plan", "Ideal detectors", "polefuse with priority, node failure"
    monkeypatch.setattr(experiment, "list_candidate_plans", lambda: plans)
    monkeypatch.setattr(experiment, "VARIANTS", [v for v in experiment.VARIANTS if v.name in names])
    monkeypatch.setattr("polefuse.cli.corridor.handle_run_exit", contextlib.nullcontext)
    run_command(tmp_path, signal_count=1, seed_count=1, duration_s=300)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["plan"]["cycle_s"] == 46
    fixed, ideal, cluster = (report["runs"][name][0] for name in names)
    assert fixed["other_count"] == ideal["other_count"] == cluster["other_count"] > 20
    assert cluster["other_s"] == pytest.approx(ideal["other_s"], rel=0.25)
    assert cluster["unfinished_count"] == 0 and cluster["counts"]["result"] > 2950
    assert cluster["counts"]["priority_request"] == 4  # one for each bus
    assert cluster["bus_s"] < ideal["bus_s"] + 1 and 0 < report["free_bus_s"][0] < ideal["bus_s"]
    assert names[2] in capsys.readouterr().out
    assert sorted(path.name for path in tmp_path.iterdir()) == [
        "delays.png",
        "report.html",
        "report.json",
    ]
    with pytest.raises(InputError, match="already exists"):
        run_command(tmp_path)


@pytest.mark.parametrize(
    ("side_end_s", "request_s", "arrival_s", "expected_s"),
    [
        (999, 0, 0, [20, 45, 70, 95, 120, 145]),
        (34, 0, 0, [20, 36]),
        (999, 15, 25, [24.75, 47.25, 71, 95, 120, 145]),
        (999, 15, 33, [20, 43, 70, 95, 120, 145]),
        (999, 40, 53, [20, 44, 70, 95, 120, 145]),
        (999, 40, 60, [20, 45, 70, 95, 120, 145]),
    ],
    ids=["force-off", "gap-out", "extension", "too late to extend", "early green", "on green"],
)
def test_coordinated_signal_keeps_its_cycle(side_end_s, request_s, arrival_s, expected_s):
    """The bus keeps its request until it has arrived and its phase is green."""
    signal, ends_s = ActuatedSignal(TimingPlan(coordination=Coordination(50, 20, 0)), 0), []
    has_passed = False
    for now_s in (step / 4 for step in range(600)):
        was_green = signal.interval is Interval.GREEN
        has_passed |= now_s >= arrival_s - 0.25 and was_green and signal.stage_index == 0
        requests = {2: arrival_s} if request_s <= now_s and not has_passed else {}
        signal.advance_time([4] * (now_s <= side_end_s), [], requests, now_s)
        ends_s += [now_s] * (was_green and signal.interval is Interval.YELLOW)
    assert ends_s == expected_s


def test_extension_ends_at_its_limit_if_the_bus_never_arrives():
    signal = ActuatedSignal(TimingPlan(coordination=Coordination(50, 20, 0)), 0)
    for now_s in range(32):
        assert signal.interval is Interval.GREEN
        signal.advance_time([4], [], {2: 22}, now_s)
    assert signal.interval is Interval.YELLOW
