"""The vote bound that a replica inherits from its previous run, in a move between workers."""

from dataclasses import replace

import msgspec
import pytest

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import VoteBound
from polefuse.replication.limits import EPOCH_HORIZON_FRAMES
from polefuse.server.runtime.vote_bounds import VoteBounds
from polefuse.simulation.schedules.checkers import find_violations
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import (
    DiskState,
    FaultKind,
    Schedule,
    generate_schedule,
)
from polefuse.simulation.schedules.trace import get_frame
from polefuse.storage.values import Epoch
from tests.support.replication.recovery import build_cluster
from tests.support.replication.scripted_schedules import build_change, build_fault

BOUND = VoteBound(17, 16, 2**32)


@pytest.mark.parametrize("seed", range(20))
def test_inherited_vote_bounds_keep_the_promises_with_any_disk(seed):
    schedule = generate_schedule(seed)
    faults = tuple(replace(fault, keeps_vote_bound=True) for fault in schedule.faults)
    assert find_violations(Cluster(replace(schedule, faults=faults)).run_schedule()) == {}


@pytest.mark.parametrize("seed", range(12))
def test_move_that_forgets_an_epoch_uses_one_budget(seed):
    """Node 2 misses the epoch. An odd at_ns makes the rollback of node 1 leave no trace."""
    move = build_fault(7, 0.05, FaultKind.CRASH, 1, disk=DiskState.STALE)
    faults = (
        build_fault(2, 5, FaultKind.ISOLATE, 2),
        replace(move, at_ns=move.at_ns + 1, keeps_vote_bound=True),
        build_fault(7, 3, FaultKind.ISOLATE, 0),
    )
    schedule = Schedule(seed, faults, (build_change(4, (0, 1, 2)),), is_single_fault=False)
    assert find_violations(Cluster(schedule).run_schedule()) == {}


def test_next_run_pauses_for_an_epoch_that_the_previous_one_has_missed():
    cluster = build_cluster(build_fault(3, 5, FaultKind.ISOLATE, 1))
    cluster.environment.run_until(4 * SECOND_NS)
    replica = cluster.processes[1].replica
    frame, epoch = get_frame(4 * SECOND_NS), replica.get_epoch(get_frame(0))
    replica.inherit_vote_bound(VoteBound(frame, frame, replica.vote_bound.epoch_checksum))
    missed = Epoch(frame + 10, msgspec.structs.replace(epoch.configuration, revision=2))
    replica._epoch_log.learn_epochs([missed])
    assert replica.vote_bound.frame == frame + EPOCH_HORIZON_FRAMES


def test_bound_applies_only_to_the_next_run_of_its_sector(monkeypatch):
    monkeypatch.setattr("time.monotonic_ns", lambda: 1)
    bounds = VoteBounds()
    bounds.store_bound(3, BOUND)
    expected = [VoteBound(), BOUND, VoteBound()]
    assert [bounds.take_bound(sector_id) for sector_id in (2, 3, 3)] == expected


def test_bound_expires(monkeypatch):
    bounds = VoteBounds()
    monkeypatch.setattr("time.monotonic_ns", lambda: 1)
    bounds.store_bound(3, BOUND)
    monkeypatch.setattr("time.monotonic_ns", lambda: 3 * 10**9)
    assert bounds.take_bound(3) == VoteBound()
