"""Replicas that disagree about the epoch of a frame."""

import pytest

from polefuse.simulation.schedules.__main__ import check_seed
from tests.support.known_issues import mark_known_issue
from tests.support.replication.recovery import run_cluster
from tests.support.replication.site_changes import build_cluster_that_forgets_an_epoch


@mark_known_issue("a member that knows the forgotten epoch drops the plans of the other two")
def test_replicas_deliver_one_plan_and_revision_after_a_forgotten_epoch():
    run_cluster(build_cluster_that_forgets_an_epoch())


@mark_known_issue("a member that knows the forgotten epoch drops the plans of the other two")
def test_random_schedules_keep_plans_and_revisions_after_a_forgotten_epoch():
    for seed in (27100444, 27100213, 27100877):
        assert check_seed(seed)[0] == {}, f"seed {seed}"


@mark_known_issue("the plans of joint rounds extend into the pause, and only some members use them")
def test_replicas_deliver_one_plan_for_an_epoch_that_is_learned_late_with_intact_disks():
    assert check_seed(5550720)[0] == {}


@mark_known_issue("the previous epoch's budget also plans frames of the decided one")
@pytest.mark.parametrize("seed", [27102292, 27100444])
def test_plans_follow_an_epoch_that_is_learned_late(seed):
    assert check_seed(seed)[0] == {}
