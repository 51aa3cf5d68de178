"""Shared helpers for the tests of placement."""

from polefuse.config.migration import plan_next_step
from polefuse.config.site_validation import validate_site


def list_steps(current, target):
    steps = [current]
    while (step := plan_next_step(steps[-1], target)) is not None:
        validate_site(step)
        steps.append(step)
        assert len(steps) < 10
    return steps
