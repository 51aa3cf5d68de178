"""The floor of two grants in any three frames."""

import numpy as np

from polefuse.constants import EVIDENCE_WINDOW_FRAMES
from polefuse.planner.allocation import FLOOR_UPLOAD_COUNT
from tests.support.planner.sectors import run_replay


def count_least_grants(budget_mbit_s):
    """Return the fewest grants of any intersection in any evidence window after the start."""
    replay, _ = run_replay(budget_mbit_s, radio={"loss": 0, "spike_fraction": 0})
    is_granted = replay.get_byte_limits()[20:] > 0
    counts = is_granted.reshape(len(is_granted), 9, -1).sum(axis=2)
    windows = np.lib.stride_tricks.sliding_window_view(counts, EVIDENCE_WINDOW_FRAMES, axis=0)
    return windows.sum(axis=2).min()


def test_grant_floor_holds_at_small_budgets():
    assert min(map(count_least_grants, (0.05, 0.06, 0.07, 0.08))) >= FLOOR_UPLOAD_COUNT
