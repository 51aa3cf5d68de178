"""Schedules searches and assessments in short steps, which the caller runs between frames.

The steps are counted and not timed, so a run in virtual time is deterministic.
"""

from collections.abc import Callable, Iterator
from typing import Final

import numpy as np

from polefuse.fusion.calibration.agreement import PROBABLE_AGREEMENT, SEARCH_THRESHOLDS
from polefuse.fusion.calibration.proposals.attribution import assess_group
from polefuse.fusion.calibration.proposals.reconciliation import PairSearch, get_pairs, verify_pair
from polefuse.fusion.calibration.state import MAX_MEMBERS, CalibrationState

_MAX_STEPS_PER_FRAME: Final = 10
# Steps are paid from a credit, which bounds their mean CPU time but allows a burst. A search has 10
# to 25. The less credit is left, the more suspicion a search needs, which saves it for real faults.
_CREDIT_PER_FRAME: Final = 0.5
_MAX_CREDIT: Final = 3000.0
_RESERVED_SHARE: Final = 0.7  # of the credit, which pairs that were searched in vain leave
_VERIFICATION_SHARE: Final = 0.25
_VERIFICATION_RANK: Final = 0.5  # among the numbers of failed searches
_MAX_URGENT_RANK: Final = 1


class ProposalMonitor:
    """apply_groups(group_rows) must pass the groups' changed estimates and flags on to fusion."""

    def __init__(self, state: CalibrationState, apply_groups: Callable[[list[int]], None]) -> None:
        self._state, self._apply_groups = state, apply_groups
        self._credit, self._step_count, self._frame = _MAX_CREDIT, 0, 0
        self._search: Iterator[None] | None = None

    @property
    def has_step(self) -> bool:
        """Whether run_step should be called again before the next frame."""
        return self._step_count > 0

    def start_frame(self, frame: int, has_work: bool) -> None:
        """Allow the steps that follow frame. has_work is what apply_estimates has returned."""
        self._frame, self._credit = frame, min(self._credit + _CREDIT_PER_FRAME, _MAX_CREDIT)
        self._step_count = _MAX_STEPS_PER_FRAME if has_work or self._search else 0

    def run_step(self) -> None:
        """Assess one group, or else advance a search."""
        groups = self._state.groups
        self._step_count -= 1
        if groups["needs_assessment"].any():
            self._assess_group(int(groups["needs_assessment"].argmax()))
            return
        if self._credit >= 1:
            self._search = self._search or self._select_search()
        if self._credit < 1 or not self._search:
            self._step_count = 0
            return
        self._credit -= 1
        if next(self._search, True):
            self._search = None

    def run_steps(self) -> None:
        """Run all steps that follow the newest frame, for a caller without deadlines."""
        while self.has_step:
            self.run_step()

    def _assess_group(self, group_row: int) -> None:
        group = self._state.groups[group_row]
        group["assessed_frame"], group["needs_assessment"] = self._frame, False
        assess_group(group, self._state.monitors)
        self._apply_groups([group_row])

    def _select_search(self) -> Iterator[None] | None:
        """Return the steps for the due pair with the fewest failed searches."""
        groups, credit_share = self._state.groups, self._credit / _MAX_CREDIT
        group_rows = np.flatnonzero(groups["needs_search"])
        pairs = groups["pairs"].reshape(-1, MAX_MEMBERS, MAX_MEMBERS)  # [group, witness, suspect]
        suspicions, ranks = (
            pairs["suspicions"][group_rows],
            pairs["failed_search_count"][group_rows],
        )
        priorities = np.maximum(suspicions[..., 0], suspicions[..., 1]) / SEARCH_THRESHOLDS[ranks]
        is_due = priorities * credit_share > 1
        is_due &= (ranks <= _MAX_URGENT_RANK) | (credit_share > _RESERVED_SHARE)
        is_probable = pairs["agreement"][group_rows] > PROBABLE_AGREEMENT
        is_probable &= ~pairs["is_verified"][group_rows]
        is_due = np.where(is_probable, credit_share > _VERIFICATION_SHARE, is_due)
        is_due[self._state.monitors["is_excluded"][groups["pole_rows"][group_rows]]] = False
        groups["needs_search"][group_rows] = is_due.any(axis=(1, 2))
        if not is_due.any():
            return None
        ranks = np.where(is_probable, _VERIFICATION_RANK, ranks)
        # A faulty pole disagrees with all others, so its column has the largest sum.
        totals = priorities.sum(axis=1, keepdims=True) + priorities
        best = np.lexsort((-totals[is_due], ranks[is_due]))[0]
        index, witness, suspect = np.argwhere(is_due)[best].tolist()
        run_steps = self._verify_pair if is_probable[index, witness, suspect] else self._search_pair
        return run_steps(int(group_rows[index]), suspect, witness)

    def _verify_pair(self, group_row: int, suspect: int, witness: int) -> Iterator[None]:
        is_refuted = verify_pair(self._state, self._state.groups[group_row], suspect, witness)
        if is_refuted and self._credit > _RESERVED_SHARE * _MAX_CREDIT:
            yield
            yield from self._search_pair(group_row, suspect, witness)

    def _search_pair(self, group_row: int, suspect: int, witness: int) -> Iterator[None]:
        group = self._state.groups[group_row]
        is_promising = yield from PairSearch(self._state, group, suspect, witness).run_steps()
        pair = get_pairs(group)[witness, suspect]
        failure_count = pair["failed_search_count"] + (not is_promising)
        pair["suspicions"] = 0
        pair["failed_search_count"] = min(failure_count, len(SEARCH_THRESHOLDS) - 1)
        if group["needs_assessment"]:  # so that no frame or status sees an unattributed estimate
            self._assess_group(group_row)
