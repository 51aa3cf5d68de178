"""Uploads of a small budget among members whose distance makes frames close early."""

from tests.support.simulation.faulty_standby import build_small_budget_document
from tests.support.simulation.virtual_run import compute_report


def test_link_with_spare_capacity_delivers_a_small_budget_before_an_early_close():
    report = compute_report(build_small_budget_document(1, capacity_mbit_s=3))
    assert all(report.promises.values())
    assert report.accuracy > 85
    assert sum(report.abstain_counts.values()) < 0.02 * report.expected_count
