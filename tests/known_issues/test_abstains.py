"""Abstains although evidence had arrived, and abstains with a false reason."""

from tests.support.known_issues import mark_known_issue
from tests.support.simulation.virtual_run import compute_report


@mark_known_issue("an intersection with few grants can lose all of three frames' uploads")
def test_small_budget_causes_no_abstain_without_a_fault():
    site = {"intersections": 25, "budget_mbit_s": 0.25}
    assert compute_report({"duration_s": 6, "site": site}).abstain_counts == {}
