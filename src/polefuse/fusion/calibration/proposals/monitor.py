"""Schedules searches and assessments in short steps, which the caller runs between frames.

The steps are counted and not timed, so a run in virtual time is deterministic.
"""

import functools
import math
from collections.abc import Callable, Iterator
from typing import Final

import numpy as np

from polefuse.fusion.calibration.agreement import (
    NEW_POLE_SHARE,
    PROBABLE_AGREEMENT,
    SEARCH_THRESHOLDS,
    get_pair,
    is_corroborated,
    measure_priority,
)
from polefuse.fusion.calibration.proposals.attribution import assess_group
from polefuse.fusion.calibration.proposals.evidence import (
    compare_poses,
    compute_log_ratio,
    is_one_way,
    select_arrivals,
)
from polefuse.fusion.calibration.proposals.point_kernels import (
    list_lags,
    list_votes,
    match_points,
    vote_for_shifts,
)
from polefuse.fusion.calibration.proposals.reconciliation import (
    MIN_POINT_COUNT,
    PairSearch,
    get_pairs,
    verify_pair,
)
from polefuse.fusion.calibration.proposals.search import fit_pose
from polefuse.fusion.calibration.proposals.views import IDENTITY, View, transform_points
from polefuse.fusion.calibration.state import CalibrationState
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.reference import Reference

_MAX_STEPS_PER_FRAME: Final = 10
# Steps are paid from a credit, which bounds their mean CPU time but allows a burst. A search has 1
# to 10. The less credit is left, the more suspicion a search needs, which saves it for real faults.
# Each pair is for the sector, and in addition for each of its intersections.
_CREDITS_PER_FRAME: Final = 0.05, 0.002
_MAX_CREDITS: Final = 1000.0, 10.0
_RESERVED_SHARE: Final = 0.7  # of the credit, which searches that are not urgent leave
_VERIFICATION_SHARE: Final = 0.25
_VERIFICATION_RANK: Final = 0.5  # among the numbers of failed searches
_VERIFICATION_PERIOD_FRAMES: Final = 12  # of one group
_MAX_URGENT_RANK: Final = 1
_PROMISING_SHARE: Final = 0.4  # of the needed evidence, above which a search has not failed
_RETRY_FRAMES: Final = 12
_MIN_FAILURE_POINT_COUNT: Final = 32  # nor has one with fewer logged points
_UNCORROBORATED_PRIORITY: Final = 3.0


@internal_kernel
def _measure_priority(pair: Record) -> float:
    return max(measure_priority(pair, 0), measure_priority(pair, 1))


@internal_kernel
def _has_partner(group: Record, member: int) -> bool:
    has_partner = False
    for other in range(group.member_count):
        has_partner |= get_pair(group, member, other).agreement > 0
    return has_partner


@internal_kernel
def _rank_pair(
    group: Record, monitors: RecordArray, witness: int, suspect: int, credit_share: float
) -> float:
    """Return the order in which the pair is searched or verified, or infinity if it is not due."""
    pair, rows = get_pair(group, witness, suspect), group.pole_rows
    point_count = min(monitors[rows[witness]].log_count, monitors[rows[suspect]].log_count)
    if monitors[rows[witness]].is_excluded or point_count < MIN_POINT_COUNT:
        return math.inf
    if pair.agreement > PROBABLE_AGREEMENT and not pair.is_verified:
        is_due = group.compared_frame - group.verified_frame >= _VERIFICATION_PERIOD_FRAMES
        return _VERIFICATION_RANK if is_due and credit_share > _VERIFICATION_SHARE else math.inf
    # A pole that agrees with no other is the more probable suspect.
    rank = pair.failed_search_count + (_has_partner(group, suspect) > _has_partner(group, witness))
    is_weak = group.is_dormant or not is_corroborated(group, suspect, False)
    is_weak &= pair.is_verified and pair.agreement > 0 and not monitors[rows[suspect]].has_proposal
    for row in rows[: group.member_count]:  # One fault makes another at that intersection probable.
        is_weak &= not monitors[row].is_faulty
    min_priority = _UNCORROBORATED_PRIORITY if is_weak else 1.0
    if rank <= _MAX_URGENT_RANK and not (pair.is_verified or _has_partner(group, suspect)):
        min_priority = NEW_POLE_SHARE
    is_due = _measure_priority(pair) * credit_share > min_priority
    is_urgent = not monitors[rows[suspect]].has_proposal or measure_priority(pair, 1) > 1
    is_urgent = rank <= _MAX_URGENT_RANK or (pair.is_verified and is_urgent)
    is_due &= is_urgent or credit_share > _RESERVED_SHARE
    return float(rank) if is_due else math.inf


@kernel
def _select_work(reference: Reference, credit_share: float) -> tuple[int, int, int]:
    """Return the group row, the suspect and the witness of the most urgent pair.

    The suspect is -1 for a group that needs an assessment, and the row is -1 if nothing is due.
    """
    state, best, best_rank, best_total = reference.value, (-1, -1, -1), math.inf, 0.0
    for group_row, group in enumerate(state.groups):
        if group.needs_assessment:
            return group_row, -1, -1
        member_count, group.needs_search = group.member_count * group.needs_search, False
        for suspect in range(member_count):
            column_total = 0.0  # A faulty pole disagrees with all others.
            for witness in range(member_count):
                column_total += _measure_priority(get_pair(group, witness, suspect))
            for witness in range(member_count):
                rank = _rank_pair(group, state.monitors, witness, suspect, credit_share)
                total = column_total + _measure_priority(get_pair(group, witness, suspect))
                group.needs_search |= rank < math.inf
                if rank < best_rank or (rank == best_rank < math.inf and total > best_total):
                    best, best_rank, best_total = (group_row, suspect, witness), rank, total
    return best


def _load_kernels(state: CalibrationState, reference: Reference) -> None:
    """Compile or load the kernels, which would otherwise delay a frame at their first step."""
    view, rotations = View(state, state.groups[0], 0), np.zeros(0, np.complex128)
    points = transform_points(view.points, IDENTITY, False)
    match_points(points, points)
    list_lags(points, points)
    vote_for_shifts(list_votes(points, points, np.zeros(0, np.int64)), rotations)
    fit_pose(0, IDENTITY, points, points)
    tracks = compare_poses(points, IDENTITY, IDENTITY, view.seen_ranges_m, select_arrivals(points))
    compute_log_ratio(tracks)
    is_one_way(tracks)
    _select_work(reference, 0.0)


class ProposalMonitor:
    """apply_groups(group_rows) must pass the groups' changed estimates and flags on to fusion."""

    def __init__(
        self,
        state: CalibrationState,
        reference: Reference,
        apply_groups: Callable[[list[int]], None],
    ) -> None:
        self._state, self._reference, self._apply_groups = state, reference, apply_groups
        self._frame_credit, self._max_credit = (
            base + len(state.groups) * share for base, share in (_CREDITS_PER_FRAME, _MAX_CREDITS)
        )
        self._credit, self._step_count, self._frame = self._max_credit, 0, 0
        self._steps: Iterator[None] | None = None
        self._retry_frames: dict[tuple[int, int, int], int] = {}  # by the result of _select_work
        _load_kernels(state, reference)

    @property
    def has_step(self) -> bool:
        """Whether run_step should be called again before the next frame."""
        return self._step_count > 0

    def start_frame(self, frame: int, has_work: bool) -> None:
        """Allow the steps that follow frame. has_work is whether a group may need one."""
        self._frame, self._credit = frame, min(self._credit + self._frame_credit, self._max_credit)
        if (has_work or self._retry_frames) and not self._steps:
            self._steps = self._select_steps()
        self._step_count = _MAX_STEPS_PER_FRAME if self._steps else 0

    def run_step(self) -> None:
        """Assess or verify one group, or advance a search."""
        self._step_count -= 1
        if self._steps and next(self._steps, True):
            self._steps = self._select_steps()
        self._step_count *= self._steps is not None

    def run_steps(self) -> None:
        """Run all steps that follow the newest frame, for a caller without deadlines."""
        while self.has_step:
            self.run_step()

    def _select_steps(self) -> Iterator[None] | None:
        for work, frame in self._retry_frames.items():
            if frame <= self._frame and self._credit > _VERIFICATION_SHARE * self._max_credit:
                del self._retry_frames[work]
                return self._run_work(*work)
        group_row, suspect, witness = _select_work(self._reference, self._credit / self._max_credit)
        return self._run_work(group_row, suspect, witness) if group_row >= 0 else None

    def _run_work(self, group_row: int, suspect: int, witness: int) -> Iterator[None]:
        group = self._state.groups[group_row]
        if suspect >= 0:
            self._credit -= 1
            pair, pairs = get_pairs(group)[witness, suspect], [(suspect, witness)]
            if pair["agreement"] > PROBABLE_AGREEMENT and not pair["is_verified"]:
                pairs = self._verify_pairs(group, suspect)
            for index in pairs:
                for _ in self._search_pair(group_row, *index):
                    self._credit -= 1
                    yield
        if group["needs_assessment"]:  # at once, so that no frame sees an unattributed estimate
            group["assessed_frame"], group["needs_assessment"] = self._frame, False
            assess_group(group, self._state.monitors)
            group["assessed_errors"] = group["estimate"]["errors"]
            self._apply_groups([group_row])

    def _verify_pairs(self, group: Record, first: int) -> list[tuple[int, int]]:
        """Verify the pairs that probably agree. Return at most one that needs a search instead."""
        pairs, refuted = get_pairs(group), []
        is_fused = ~self._state.monitors["is_excluded"][group["pole_rows"][: len(pairs)]]
        get_view = functools.cache(functools.partial(View, self._state, group))
        is_due = (pairs["agreement"] > PROBABLE_AGREEMENT) & ~pairs["is_verified"] & is_fused
        indices = [(member, other) for member, other in np.argwhere(is_due).tolist()]
        for index in sorted(indices, key=lambda index: index[0] != first):
            if is_due[index] and verify_pair(
                get_view(index[0]), get_view(index[1]).tracks, pairs, index
            ):
                refuted.append(index)
            is_due[index[::-1]] = False
        group["verified_frame"] = group["compared_frame"]
        group["assessed_errors"] = np.inf  # The components may have changed.
        return refuted[: self._credit > _RESERVED_SHARE * self._max_credit]

    def _search_pair(self, group_row: int, suspect: int, witness: int) -> Iterator[None]:
        group = self._state.groups[group_row]
        share = yield from PairSearch(self._state, group, suspect, witness).run_steps()
        pair, rows = get_pairs(group)[witness, suspect], group["pole_rows"][[witness, suspect]]
        # The more evidence a candidate has, the less new traffic is awaited for the next search.
        is_promising = share > _PROMISING_SHARE
        # Matches erode the suspicion of a promising pair, and rare traffic adds little to that of
        # a pair whose proposal no longer fits.
        is_outdated = self._state.monitors["has_proposal"][rows].any()
        is_outdated &= pair["agreement"] < PROBABLE_AGREEMENT + 1
        is_outdated &= self._credit > _RESERVED_SHARE * self._max_credit
        if share < 1 and pair["is_verified"] and (is_promising or is_outdated):
            self._retry_frames[group_row, suspect, witness] = self._frame + _RETRY_FRAMES
        limit = NEW_POLE_SHARE * SEARCH_THRESHOLDS[pair["failed_search_count"]]
        limit = SEARCH_THRESHOLDS[0] if pair["is_verified"] else limit
        pair["suspicions"] = (
            np.minimum(pair["suspicions"], limit) * share * (is_promising and share < 1)
        )
        if (
            not is_promising
            and self._state.monitors["log_count"][rows].min() >= _MIN_FAILURE_POINT_COUNT
        ):
            pair["failed_search_count"] = min(
                pair["failed_search_count"] + 1, len(SEARCH_THRESHOLDS) - 1
            )
