"""Accidents on several disks at once change no delivered result, and lose none needlessly."""

import pytest

from polefuse.constants import SECOND_NS
from polefuse.replication.consensus import proposer
from polefuse.replication.consensus.proposer import Proposer
from polefuse.replication.interface import ReadStatus
from polefuse.replication.membership.epochs import EpochList
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.witnesses import OutageWitnesses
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
)
from polefuse.simulation.schedules.schedule import INITIAL_MEMBERS, FaultKind, Schedule
from polefuse.simulation.schedules.trace import get_frame
from polefuse.storage import copy_detection
from polefuse.storage.executor import Storage
from polefuse.storage.replica_directory import ReplicaDirectory
from tests.support.replication.planted_faults import PlantedFault
from tests.support.replication.recovery import read_frame
from tests.support.replication.scripted_schedules import build_fault

SEEDS_PER_KIND = 15
# tests/known_issues/test_saved_results.py shows these violations.
KNOWN_ISSUE_CHECKERS = {"check_erased_results", "check_newest_losses"}
PLANTED_FAULTS = {
    "copies are not recognized": (
        AccidentKind.FILE_COPY,
        PlantedFault(copy_detection.detect_copy, "not fingerprints", "True", "check_agreement"),
    ),
    "the marker is ignored": (
        AccidentKind.SNAPSHOT,
        PlantedFault(
            copy_detection.detect_copy,
            "return True",
            "pass",
            "check_agreement",
            has_witnesses=False,
        ),
    ),
    "volume snapshots are not recognized": (
        AccidentKind.SNAPSHOT,
        PlantedFault(
            copy_detection.detect_rollback, "position < host_position", "False", "check_agreement"
        ),
    ),
    "three returning disks ignore their host records": (
        AccidentKind.UNMOUNTED,
        PlantedFault(Storage._load_votes, "=host.confirmations", "=[]", "check_agreement"),
    ),
    "a returning disk ignores its replacement": (
        AccidentKind.UNMOUNTED,
        PlantedFault(DiskLosses.add_confirmations, "lost.add_range", "max", "check_agreement"),
    ),
    "a restore drops values that a majority accepted": (
        AccidentKind.FILE_COPY,
        PlantedFault(proposer._select_values, "REPLICA_COUNT // 2", "3", "check_losses"),
    ),
    "frames are declared lost without a restore": (
        AccidentKind.FILE_COPY,
        PlantedFault(
            DiskLosses.may_decide,
            "self.has_permit and stop <= self._accepted_stop",
            "True",
            "check_read_statuses",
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
            Replica.receive_message, "history_ids[0] != history_ids[1]", "False", "check_agreement"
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
        assert violations.keys() <= KNOWN_ISSUE_CHECKERS, f"seed {seed}: {violations}"


@pytest.mark.parametrize(
    ("pattern", "function", "old_text", "new_text"),
    [
        (draw_slow_clocks, DiskLosses._list_witness_summaries, "summary.held_back_ns", "summary"),
        (
            draw_brief_replacement,
            Proposer._count_vote,
            ", vote.losses\n    self.losses.merge_confirmations(vote.losses)",
            ", LossRecord([], [])",
        ),
    ],
)
def test_planted_fault_is_found_by_a_compound_accident(
    pattern, function, old_text, new_text, monkeypatch
):
    PlantedFault(function, old_text, new_text, "check_agreement").apply(monkeypatch)
    seeds = range(PATTERNS.index(pattern), 300 * len(PATTERNS), len(PATTERNS))
    assert any("check_agreement" in check_seed(seed, ScheduleKind.COMPOUND)[0] for seed in seeds)


@pytest.mark.parametrize("name", PLANTED_FAULTS)
def test_planted_fault_is_found(name, monkeypatch):
    kind, fault = PLANTED_FAULTS[name]
    fault.apply(monkeypatch)
    if kind is AccidentKind.FOREIGN_HISTORY:  # The epochs' checksum would hide the fault.
        monkeypatch.setattr(EpochList, "includes_epochs", lambda *_: True)
    # A peer that remembers a later write would hide this fault in all 200 schedules.
    if name == "copies are not recognized":
        monkeypatch.setattr(OutageWitnesses, "has_majority_rollback", lambda *_: False)
    results = (check_seed(seed, ScheduleKind.ACCIDENT)[0] for seed in list_seeds(kind, 200))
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
