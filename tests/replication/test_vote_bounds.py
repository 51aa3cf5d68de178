"""The vote bound that a replica inherits from its previous run, in a move between workers."""

from dataclasses import replace

import pytest

from polefuse.server.runtime.vote_bounds import VoteBounds
from polefuse.simulation.schedules.checkers import find_violations
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.schedule import generate_schedule
from polefuse.storage.limits import MAX_FRAME


@pytest.mark.parametrize("seed", range(20))
def test_inherited_vote_bounds_keep_the_promises_with_any_disk(seed):
    schedule = generate_schedule(seed)
    faults = tuple(replace(fault, keeps_vote_bound=True) for fault in schedule.faults)
    assert find_violations(Cluster(replace(schedule, faults=faults)).run_schedule()) == {}


def test_bound_applies_only_to_the_next_run_of_its_sector(monkeypatch):
    monkeypatch.setattr("time.monotonic_ns", lambda: 1)
    bounds = VoteBounds()
    bounds.store_bound(3, 17)
    assert [bounds.take_bound(sector_id) for sector_id in (2, 3, 3)] == [MAX_FRAME, 17, MAX_FRAME]


def test_bound_expires(monkeypatch):
    bounds = VoteBounds()
    monkeypatch.setattr("time.monotonic_ns", lambda: 1)
    bounds.store_bound(3, 17)
    monkeypatch.setattr("time.monotonic_ns", lambda: 3 * 10**9)
    assert bounds.take_bound(3) == MAX_FRAME
