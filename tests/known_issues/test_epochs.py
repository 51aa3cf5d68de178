"""Replicas that disagree about the epoch of a frame."""

from tests.known_issues.marks import mark_known_issue
from tests.replication.test_recovery import run_cluster
from tests.replication.test_site_changes import build_cluster_that_forgets_an_epoch


@mark_known_issue("two members that lack a decided epoch continue with the previous one")
def test_replicas_deliver_one_plan_and_revision_after_a_forgotten_epoch():
    run_cluster(build_cluster_that_forgets_an_epoch())
