import json
from dataclasses import replace

import pytest
from typer.testing import CliRunner

from polefuse.constants import SECOND_NS
from polefuse.replication.consensus.outages import OutageFiller
from polefuse.replication.consensus.proposer import Proposer
from polefuse.replication.interface import ReadAnswer, ReadStatus
from polefuse.replication.invariants import InvariantError
from polefuse.simulation.schedules.__main__ import application, check_seed
from polefuse.simulation.schedules.checkers import CHECKERS, find_violations
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import DiskState, FaultKind, Schedule
from polefuse.simulation.schedules.trace import OUTAGE_OUTCOME, get_frame
from tests.support.replication.planted_faults import PLANTED_FAULTS
from tests.support.replication.scripted_schedules import (
    LOSSY_NETWORK,
    build_fault,
    build_split_during_change,
)

SEEDS_PER_TEST = 50


def check_schedule(schedule):
    return find_violations(Cluster(schedule).run_schedule())


@pytest.mark.parametrize("first_seed", range(0, 300, SEEDS_PER_TEST))
def test_random_schedules_keep_the_promises(first_seed):
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        violations, _ = check_seed(seed)
        assert violations == {}, f"python -m polefuse.simulation.schedules replay {seed}"


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(554000831, id="a saturated member fills a sealed frame beside failing rounds"),
        pytest.param(9107800, id="standby bootstraps just before a capture"),
        pytest.param(50014093, id="a vote file and the identity file have corrupt headers"),
        *(
            pytest.param(seed, id=f"an epoch is learned late: {seed}")
            for seed in (27100444, 27100213, 27100877, 5550720, 27102292)
        ),
        pytest.param(42001570, id="only the own votes of two proposers outlive a lost disk"),
        pytest.param(9121123, id="corrupt frame has expired only on the peers"),
        *(
            pytest.param(seed, id=f"only the voters learn a frame before a new member owns: {seed}")
            for seed in (70008281, 70022993, 70028378, 60002726, 50023189)
        ),
    ],
)
def test_regression_schedule_keeps_the_promises(seed):
    violations, _ = check_seed(seed)
    assert violations == {}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "schedule",
    [
        replace(LOSSY_NETWORK, loss_probability=0.4, delay_probability=0.3),
        build_split_during_change(isolation_s=2.5),
    ],
    ids=["heavy loss and reordering", "partition during a change"],
)
def test_scripted_schedule_keeps_the_promises(schedule, seed):
    assert check_schedule(replace(schedule, seed=schedule.seed + seed)) == {}


def test_frame_that_is_undecided_and_live_at_convergence_must_become_an_outage(monkeypatch):
    frame, start_round = get_frame(11 * SECOND_NS) - 3, Proposer._start_round

    def skip_live_round(self, round_, nodes):
        if round_.start != frame or frame < self._timeline.get_first_live_frame():
            start_round(self, round_, nodes)

    def start_cluster():
        cluster = Cluster(Schedule(0, is_single_fault=False))
        cluster.environment.run_until(10 * SECOND_NS)
        return cluster

    monkeypatch.setattr(Proposer, "_start_round", skip_live_round)
    trace = start_cluster().run_schedule()
    assert (trace.converged_ns, find_violations(trace)) == (11 * SECOND_NS, {})
    outcomes = {
        item.node: item.answer.outcomes[frame - item.answer.first_frame]
        for item in trace.rereads
        if item.is_final and 0 <= frame - item.answer.first_frame < len(item.answer.outcomes)
    }
    assert outcomes == dict.fromkeys(range(3), OUTAGE_OUTCOME)
    cluster = start_cluster()
    monkeypatch.setattr(OutageFiller, "fill_outages", lambda *_: None)
    assert "check_convergence" in find_violations(cluster.run_schedule())


@pytest.mark.parametrize("name", PLANTED_FAULTS)
def test_planted_fault_is_found(name, monkeypatch):
    fault = PLANTED_FAULTS[name]
    with monkeypatch.context() as patch:
        fault.apply(patch)
        schedules = map(fault.get_schedule, range(fault.first_index, 500))
        schedule = next(item for item in schedules if fault.checker in check_schedule(item))
    assert check_schedule(schedule) == {}


@pytest.mark.parametrize("name", ["promises are ignored", "vote after decision"])
def test_replica_asserts_agreement(name, monkeypatch):
    fault = PLANTED_FAULTS[name]
    fault.apply(monkeypatch, keeps_assertions=True)
    with pytest.raises(InvariantError, match=r"decided twice|two values"):
        list(map(check_schedule, map(fault.get_schedule, range(500))))


@pytest.mark.parametrize(("node", "disk"), [(1, DiskState.EMPTY), (2, DiskState.POWER_LOSS)])
@pytest.mark.parametrize("time_s", [3, 4.9, 15])
def test_lost_result_after_consecutive_single_faults_is_found(node, disk, time_s):
    faults = (
        build_fault(5, 1, FaultKind.CRASH, 0, disk=DiskState.EMPTY),
        build_fault(25, 1, FaultKind.CRASH, node, disk=disk),
        build_fault(35, 1, FaultKind.CRASH, 0, disk=DiskState.EMPTY),
    )
    trace = Cluster(Schedule(1, faults)).run_schedule()
    assert find_violations(trace) == {}
    answer = ReadAnswer(0, get_frame(round(time_s * SECOND_NS)), ReadStatus.LOST, [])
    trace.rereads.append(trace.rereads[-1]._replace(answer=answer))
    assert find_violations(trace).keys() == {"check_lost_frames"}


def test_every_checker_has_a_planted_fault():
    assert {fault.checker for fault in PLANTED_FAULTS.values()} == {
        checker.__name__ for checker in CHECKERS
    }


def test_replay_is_deterministic():
    first, second = (CliRunner().invoke(application, ["replay", "17"]) for _ in range(2))
    assert first.exit_code == 0
    assert "Accept(" in first.output
    assert first.output == second.output


def test_shard_writes_its_summary(tmp_path):
    arguments = ["run", "--count", "7", "--output", str(tmp_path), "--shard"]
    assert CliRunner().invoke(application, [*arguments, "3/3"]).exit_code == 2
    assert CliRunner().invoke(application, [*arguments, "1/3"]).exit_code == 0
    summary = json.loads((tmp_path / "schedules-1.json").read_text())
    assert (summary["schedules"], summary["failed"]) == (2, 0)
