"""Standing road users whose class differs between the camera and the radar of one pole."""

from tests.fusion.test_radar_labels import count_burst_errors, count_offset_errors
from tests.known_issues.marks import check_precondition, mark_known_issue


@mark_known_issue("a camera's first labels overrule a radar after about 0.5 s")
def test_first_long_label_burst_changes_no_class():
    check_precondition(count_burst_errors(10)["misclassified"] == 0, "later bursts are ignored")
    counts = count_burst_errors(10, start_s=3)
    assert counts["misclassified"] == 0, counts


@mark_known_issue("a pedestrian beside a cyclist in disjoint sensors gives the same input")
def test_offset_radar_beyond_the_bicycle_duplicates_no_cyclist():
    check_precondition(count_offset_errors(0.9)["false"] == 0, "0.9 m duplicates no cyclist")
    counts = count_offset_errors(1.2)
    assert counts["false"] == counts["missed"] == 0, counts
