import pytest

from audit.history import SECOND_NS, History
from audit.retention import check_expiry

DAY_S = 86_400


def build_history():
    """Return a history whose retention is 20 s from 1,000 s to 1,100 s, and otherwise one day."""
    history = History()
    history.add_event("watched", 0, 0, 0, 0, 0)
    history.add_event("connected", 0, 0, 0)
    for time_s in range(900, 1200):
        retention_s = 20 if 1000 <= time_s < 1100 else DAY_S
        history.add_event("settings", time_s * SECOND_NS, "url", retention_s / DAY_S, [])
    return history


@pytest.mark.parametrize(
    ("capture_s", "reread_s", "status", "expected_checks"),
    [
        (910, 990, 200, []),
        (910, 990, 410, ["P3 expired early"]),
        (910, 1050, 410, []),
        (910, 1050, 200, ["expired frame is readable"]),
        (1031, 1050, 410, ["P3 expired early"]),
        (1070, 1190, 410, []),
        (1070, 1190, 200, ["expired frame is readable"]),
        (1090, 1190, 200, []),
        (1090, 1190, 410, ["P3 expired early"]),
    ],
)
def test_expiry_follows_the_retention_in_effect(capture_s, reread_s, status, expected_checks):
    history = build_history()
    history.add_event("copy", reread_s * SECOND_NS, 0, reread_s * 10 - 1, 0, "digest")
    history.add_event("reread", reread_s * SECOND_NS, 0, capture_s * 10, 0, status, None)
    assert [violation.check for violation in check_expiry(history)] == expected_checks
