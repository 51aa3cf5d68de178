"""Abstains although evidence had arrived, and abstains with a false reason."""

from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.sector.cluster import start_cluster
from tests.simulation.test_virtual_run import compute_report


@mark_known_issue("an intersection with few grants can lose all of three frames' uploads")
def test_small_budget_causes_no_abstain_without_a_fault():
    site = {"intersections": 25, "budget_mbit_s": 0.25}
    assert compute_report({"duration_s": 6, "site": site}).abstain_counts == {}


@mark_known_issue("hello_period is fixed when a sector is created, so hellos keep their bytes")
def test_lowered_budget_serves_as_many_intersections_as_an_initial_one():
    def count_abstains(cluster):
        return sum(item.abstain_reasons.sum() for item in cluster.run_frames(100)[50:])

    check_precondition(not count_abstains(start_cluster(budget_mbit_s=0.014)), "no abstain")
    cluster = start_cluster()
    cluster.change_sector(budget_mbit_s=0.014)
    assert not count_abstains(cluster)
