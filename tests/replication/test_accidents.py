"""Accidents on several disks at once change no delivered result, and lose none needlessly."""

import pytest

from polefuse.constants import SECOND_NS
from polefuse.replication.consensus import value_selection
from polefuse.replication.consensus.proofs import ProofExchange
from polefuse.replication.consensus.proposer import Proposer
from polefuse.replication.interface import ReadStatus
from polefuse.replication.membership.epochs import EpochList
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.fence import Fence
from polefuse.replication.replica import Replica
from polefuse.simulation.schedules.__main__ import ScheduleKind, check_seed
from polefuse.simulation.schedules.accidents import (
    Accident,
    AccidentCluster,
    AccidentKind,
    generate_accident,
)
from polefuse.simulation.schedules.checkers import check_agreement
from polefuse.simulation.schedules.compound_accidents import (
    PATTERNS,
    draw_brief_replacement,
    draw_slow_clocks,
    draw_traceless_rollback,
)
from polefuse.simulation.schedules.schedule import (
    DISTANT_LINK_DELAY_NS,
    INITIAL_MEMBERS,
    FaultKind,
    Schedule,
)
from polefuse.simulation.schedules.trace import get_frame
from polefuse.storage import copy_detection
from polefuse.storage.executor import Storage
from polefuse.storage.replica_directory import ReplicaDirectory
from tests.support.replication.planted_faults import PlantedFault
from tests.support.replication.recovery import read_frame
from tests.support.replication.scripted_schedules import build_fault

SEEDS_PER_KIND = 15
PLANTED_FAULTS = {
    "copies are not recognized": (
        AccidentKind.FILE_COPY,
        PlantedFault(
            copy_detection.detect_copy,
            "not fingerprints",
            "True",
            "check_agreement",
            has_witnesses=False,
            first_index=3,
        ),
    ),
    "the marker is ignored": (
        AccidentKind.SNAPSHOT,
        PlantedFault(
            copy_detection.detect_copy,
            "return True",
            "pass",
            "check_agreement",
            has_witnesses=False,
            first_index=11,
        ),
    ),
    "volume snapshots are not recognized": (
        AccidentKind.SNAPSHOT,
        PlantedFault(
            copy_detection.detect_rollback,
            "position < host_position",
            "False",
            "check_agreement",
            has_witnesses=False,
            first_index=18,
        ),
    ),
    "three returning disks ignore their host records": (
        AccidentKind.UNMOUNTED,
        PlantedFault(
            Storage._load_votes,
            "=host.confirmations",
            "=[]",
            "check_agreement",
            has_witnesses=False,
            first_index=10,
        ),
    ),
    "a returning disk ignores its replacement": (
        AccidentKind.UNMOUNTED,
        PlantedFault(
            DiskLosses.add_confirmations,
            "lost.add_range",
            "max",
            "check_agreement",
            has_witnesses=False,
            first_index=7,
        ),
    ),
    "a restore drops values that a majority accepted": (
        AccidentKind.FILE_COPY,
        PlantedFault(
            value_selection.select_values,
            "    yield Selection(frame, part_stop, value)",
            "    yield Selection(frame, part_stop, Value(LOST_OUTCOME) if is_uncertain else value)",
            "check_losses",
            first_index=66,
        ),
    ),
    "frames are declared lost without a restore": (
        AccidentKind.FILE_COPY,
        PlantedFault(
            DiskLosses.may_decide,
            "self.has_permit and stop <= self._accepted_stop",
            "True",
            "check_unaccepted_losses",
            first_index=6,
        ),
    ),
    "file headers are ignored": (
        AccidentKind.FOREIGN_FILES,
        PlantedFault(
            ReplicaDirectory.verify_file, "if cause is not None", "if False", "check_foreign_files"
        ),
    ),
    "another history takes part": (
        AccidentKind.FOREIGN_HISTORY,
        PlantedFault(
            Replica.receive_message,
            "history_ids[0] != history_ids[1]",
            "False",
            "check_agreement",
            first_index=5,
        ),
    ),
}
COMPOUND_FAULTS = {
    "one peer confirms a disk without a confirmed clock": (
        draw_slow_clocks,
        PlantedFault(
            DiskLosses._list_confirming_summaries,
            "summary.held_back_ns",
            "summary",
            "check_agreement",
        ),
    ),
    "votes do not state their losses": (
        draw_brief_replacement,
        PlantedFault(
            Proposer._count_vote,
            ", vote.losses\n    self.losses.merge_confirmations(vote.losses)",
            ", LossRecord([], [])",
            "check_agreement",
            has_witnesses=False,
            first_index=3,
        ),
    ),
    "a restarted process is a witness": (
        draw_traceless_rollback,
        PlantedFault(
            Fence.update_witness_frame, "start_ns - EARLIEST_VOTE_NS", "0", "check_agreement"
        ),
    ),
}


def list_seeds(kind, count):
    seeds = range(count * len(AccidentKind))
    return [seed for seed in seeds if kind in generate_accident(seed).kinds.values()]


@pytest.mark.parametrize("kind", AccidentKind)
def test_random_accidents_keep_the_promises(kind):
    for seed in list_seeds(kind, SEEDS_PER_KIND):
        assert check_seed(seed, ScheduleKind.ACCIDENT)[0] == {}, f"seed {seed}"


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(288, id="the witness crashes before it holds the confirmation"),
        pytest.param(50364, id="a replacement votes before its confirmed frame"),
        pytest.param(52751, id="two restore rounds compete"),
        pytest.param(53656, id="a copy accepts a proposal that had lost"),
        pytest.param(50999, id="promises arrive before the heartbeats of two copies"),
        pytest.param(50017746, id="one replacement confirms another"),
        pytest.param(50025228, id="two returning disks promise before the proposer has heard them"),
        pytest.param(50021980, id="one copy has accepted a decided value again"),
        pytest.param(50012510, id="an outage overlaps many promises"),
        pytest.param(50011806, id="the lost frames are still live at the first poll"),
    ],
)
def test_regression_accident_keeps_the_promises(seed):
    assert check_seed(seed, ScheduleKind.ACCIDENT)[0] == {}


@pytest.mark.parametrize("index", range(len(PATTERNS)), ids=[item.__name__ for item in PATTERNS])
def test_random_compound_accidents_keep_the_promises(index):
    for seed in range(index, 8 * len(PATTERNS), len(PATTERNS)):
        violations = check_seed(seed, ScheduleKind.COMPOUND)[0]
        assert violations == {}, f"seed {seed}: {violations}"


@pytest.mark.parametrize("name", COMPOUND_FAULTS)
def test_planted_fault_is_found_by_a_compound_accident(name, monkeypatch):
    pattern, fault = COMPOUND_FAULTS[name]
    fault.apply(monkeypatch)
    seeds = range(PATTERNS.index(pattern), 1000 * len(PATTERNS), len(PATTERNS))[fault.first_index :]
    assert any(fault.checker in check_seed(seed, ScheduleKind.COMPOUND)[0] for seed in seeds)


@pytest.mark.parametrize("name", PLANTED_FAULTS)
def test_planted_fault_is_found(name, monkeypatch):
    kind, fault = PLANTED_FAULTS[name]
    fault.apply(monkeypatch)
    if kind is AccidentKind.FOREIGN_HISTORY:  # The epochs' checksum would hide the fault.
        monkeypatch.setattr(EpochList, "includes_epochs", lambda *_: True)
    if fault.checker == "check_losses":  # The remaining proofs would replace the loss.
        monkeypatch.setattr(ProofExchange, "send_proofs", lambda _: None)
    seeds = list_seeds(kind, 200)[fault.first_index :]
    results = (check_seed(seed, ScheduleKind.ACCIDENT)[0] for seed in seeds)
    assert any(fault.checker in violations for violations in results)


def test_results_of_three_replacement_disks_are_not_decided_again_without_host_records():
    starts = tuple(build_fault(5 + 6 * node, 1, FaultKind.CRASH, node) for node in INITIAL_MEMBERS)
    ends = tuple(build_fault(28, 1, FaultKind.CRASH, node) for node in INITIAL_MEMBERS)
    kinds = dict.fromkeys(INITIAL_MEMBERS, AccidentKind.UNMOUNTED)
    # The last fault postpones `site restore`.
    faults = (*starts, *ends, build_fault(100, 0, FaultKind.PAUSE, 0))
    schedule, times_ns = Schedule(1, faults, is_single_fault=False), dict.fromkeys(kinds, 0)
    cluster = AccidentCluster(Accident(schedule, kinds, starts, ends, times_ns, False))
    cluster.environment.run_until(60 * SECOND_NS)
    assert read_frame(cluster, 0, get_frame(24 * SECOND_NS)).status is ReadStatus.UNKNOWN
    assert list(check_agreement(cluster.environment.trace)) == []


def play_rollback_behind_a_takeover():
    """Only an owner's losing proposals outlast the rollback of both its peers."""
    starts = tuple(build_fault(7, 1, FaultKind.CRASH, node) for node in INITIAL_MEMBERS)
    faults = (*starts, build_fault(6, 2, FaultKind.ISOLATE, 0))
    schedule = Schedule(1, faults, is_single_fault=False, link_delay_ns=DISTANT_LINK_DELAY_NS)
    kinds = dict.fromkeys((1, 2), AccidentKind.SNAPSHOT)
    times_ns = dict.fromkeys(kinds, 6 * SECOND_NS)
    accident = Accident(schedule, kinds, starts[1:], (), times_ns, False, is_traceless=True)
    return AccidentCluster(accident).find_violations()


def test_adoption_of_a_lone_vote_without_witnesses_is_found(monkeypatch):
    # The owner writes its vote first, as a fenced one does, and as distant ones did in 0.4.0.
    first_write = PlantedFault(Proposer._accept_locally, "not may_hold", "True", "")
    first_write.apply(monkeypatch, keeps_assertions=True)
    assert play_rollback_behind_a_takeover() == {}
    fault = PlantedFault(value_selection._is_proven, ">= quorum_size", ">= 0", "check_agreement")
    fault.apply(monkeypatch)
    assert fault.checker in play_rollback_behind_a_takeover()
