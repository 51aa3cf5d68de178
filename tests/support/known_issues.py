"""The tests in this directory assert promised behaviour, and fail until their bug is fixed.

docs/known-issues.md has a row for each of them. `pytest tests/known_issues --runxfail` shows the
failures. A fix moves its test to the package that it concerns, without the mark.
"""

import pytest


def mark_known_issue(reason, is_deterministic=True):
    """Return a mark that expects an AssertionError. If is_deterministic, a pass is an error too."""
    return pytest.mark.xfail(strict=is_deterministic, raises=AssertionError, reason=reason)


def check_precondition(is_met, description):
    """Fail in spite of mark_known_issue if a test has not reached the state that it examines."""
    if not is_met:
        pytest.fail(f"precondition is not met: {description}")
