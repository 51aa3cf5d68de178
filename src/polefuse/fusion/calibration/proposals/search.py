"""Finds the pose or latency under which a pole's unmatched points follow another pole's tracks.

Pairs of points vote for one candidate of each kind of fault, which iterative closest point (ICP)
steps then refine. The generators yield between steps, each of which has a bounded cost.
"""

import cmath
import enum
from collections.abc import Generator, Iterator
from typing import Final, NamedTuple

import numpy as np

from polefuse.fusion.calibration.matching import measure_length, measure_square
from polefuse.fusion.calibration.proposals.point_kernels import (
    Votes,
    list_lags,
    list_votes,
    match_points,
    vote_for_shifts,
)
from polefuse.fusion.calibration.proposals.views import Pose, View, transform_points
from polefuse.fusion.slots import RecordArray
from polefuse.jit import kernel


class Fault(enum.IntEnum):
    """How a candidate differs from the pose at which its search started."""

    NONE = enum.auto()
    LATENCY = enum.auto()
    TURN = enum.auto()
    SHIFT = enum.auto()
    TURN_AND_SHIFT = enum.auto()
    RANGE_SCALE = enum.auto()
    MIRROR = enum.auto()


class Candidate(NamedTuple):
    """A pose, and a score that is about the matches that it gains, less for improbable faults."""

    fault: Fault
    pose: Pose
    score: float


# A fault with more parameters, or a rarer one, must match more points.
_SCORE_FACTORS: Final = {
    Fault.NONE: 1.25,
    Fault.LATENCY: 1.05,
    Fault.TURN: 1.0,
    Fault.SHIFT: 0.95,
    Fault.TURN_AND_SHIFT: 0.8,
    Fault.RANGE_SCALE: 0.85,
    Fault.MIRROR: 0.75,
}
_GATE_FACTORS: Final = (2.0, 1.4, 1.0)  # of the ICP steps
_MAX_POINT_COUNT: Final = 256
_LOCAL_PERIOD_S: Final = 5.0
_MIN_LOCAL_COUNT: Final = 40
_GOOD_SCORE: Final = 0.4
_MIN_GAIN: Final = 2.0
_MIN_MATCH_COUNT: Final = 4
_ROTATIONS: Final = np.exp(1j * np.radians(np.arange(-180, 180, 3)))
_ROTATION_STEP_COUNT: Final = 2
_RIGID_CANDIDATE_COUNT: Final = 3
_IDENTITY: Final = np.ones(1, np.complex128)
# Logarithms of complex factors are voted for as displacements at this range.
_LEVER_M: Final = 20.0
_LAG_BIN_S: Final = 0.1
_MIN_LAG_S: Final = 0.1
_LAG_POINT_COUNT: Final = 128


@kernel
def fit_pose(
    fault: int, pose: Pose, points: RecordArray, tracks: RecordArray
) -> tuple[Pose, float]:
    """Refine the parameters of pose that a Fault changes. Return it and its score."""
    step = len(_GATE_FACTORS) * (fault == Fault.NONE.value)
    while True:
        moved = transform_points(points, pose, False)
        gate_factor = _GATE_FACTORS[min(step, len(_GATE_FACTORS) - 1)]
        count, score, travel, speed_sum, inertia = 0, 0.0, 0.0, 0.0, 1.0
        pivot_m = shift_m = moment = 0j
        for index, match in enumerate(match_points(moved, tracks)):
            score += match.score / match.crowd_size
            if measure_square(match.residual_m) < (gate_factor * match.gate_m) ** 2:
                lever_m = moved[index].position_m - pose.origin_m
                velocity_m_s = tracks[match.row].velocity_m_s
                count, pivot_m, shift_m = count + 1, pivot_m + lever_m, shift_m + match.residual_m
                moment += lever_m.conjugate() * match.residual_m
                inertia += measure_square(lever_m)
                travel += (velocity_m_s.conjugate() * match.residual_m).real
                speed_sum += measure_square(velocity_m_s)
        if step == len(_GATE_FACTORS) or count < _MIN_MATCH_COUNT:
            return pose, score
        share = (fault == Fault.SHIFT.value or fault == Fault.TURN_AND_SHIFT.value) / count
        pivot_m, shift_m, lag_s = share * pivot_m, share * shift_m, 0.0
        moment -= count * pivot_m.conjugate() * shift_m
        factor = 1 + moment * (1 / (inertia - count * measure_square(pivot_m)))
        if fault == Fault.LATENCY.value or fault == Fault.SHIFT.value:
            factor, lag_s = 1 + 0j, travel / speed_sum * (fault == Fault.LATENCY.value)
        elif fault == Fault.RANGE_SCALE.value:
            factor = complex(measure_length(factor))
        else:
            factor *= 1 / measure_length(factor)
        origin_m, step = pose.origin_m + shift_m + (1 - factor) * pivot_m, step + 1
        pose = Pose(origin_m, factor * pose.factor, pose.latency_s + lag_s, pose.is_mirrored)


def _vote_for_lag(points: RecordArray, tracks: RecordArray) -> float:
    lags_s = list_lags(points[-_LAG_POINT_COUNT:], tracks)
    lags_s = np.sort(lags_s[abs(lags_s) > _MIN_LAG_S])
    if not len(lags_s):
        return 0.0
    ends = lags_s.searchsorted(lags_s + 2 * _LAG_BIN_S)
    start = (ends - np.arange(len(ends))).argmax()
    return float(lags_s[start : ends[start]].mean())


def _vote_for_factor(votes: Votes, fault: Fault) -> complex:
    """Return the turn or the scale about the pole's own position that most pairs need."""
    sources_m = votes.sources_m.conj() if fault is Fault.MIRROR else votes.sources_m
    ratios = (votes.targets_m + 1e-6) / (sources_m + 1e-6)
    is_scaled = fault is Fault.RANGE_SCALE
    free, fixed = np.log(abs(ratios)), np.angle(ratios)
    free, fixed = (free, fixed) if is_scaled else (fixed, free)
    weights = votes.weights * (abs(fixed * votes.targets_m) < 1.5)
    zeros = np.zeros_like(ratios)
    shifts_m, _ = vote_for_shifts(Votes(zeros, _LEVER_M * free + zeros, zeros, weights), _IDENTITY)
    return cmath.exp(shifts_m[0].real / _LEVER_M * (1 if is_scaled else 1j))


def _list_guesses(
    start: Pose, points: RecordArray, tracks: RecordArray, is_withdrawal: bool, is_local: bool
) -> Iterator[tuple[Fault, Pose] | None]:
    """Yield the pose that the votes give for each fault, and None at the end of a step."""
    moved = transform_points(points, start, False)
    if is_withdrawal:
        yield Fault.NONE, start
    yield Fault.LATENCY, start._replace(latency_s=start.latency_s + _vote_for_lag(moved, tracks))
    yield (Fault.LATENCY, start) if is_local else None  # A small one leaves no unmatched points.
    # A fixed permutation spreads the limited number of votes over the whole period.
    order = (np.arange(len(points)) * 0.618 % 1).argsort()
    votes = list_votes(moved, tracks, order)
    votes.sources_m[:] -= start.origin_m
    votes.targets_m[:] -= start.origin_m
    shift_m = complex(vote_for_shifts(votes, _IDENTITY)[0][0])
    yield Fault.SHIFT, start._replace(origin_m=start.origin_m + shift_m)
    yield Fault.TURN, start._replace(factor=_vote_for_factor(votes, Fault.TURN) * start.factor)
    if is_local:  # A turn and a shift can nearly cancel where the views overlap.
        yield Fault.TURN_AND_SHIFT, start
        return
    factor = _vote_for_factor(votes, Fault.RANGE_SCALE) * start.factor
    yield Fault.RANGE_SCALE, start._replace(factor=factor)
    factor = _vote_for_factor(votes, Fault.MIRROR) * start.factor.conjugate()
    yield Fault.MIRROR, start._replace(factor=factor, is_mirrored=True)
    results = []
    for rotations in np.split(_ROTATIONS, _ROTATION_STEP_COUNT):
        yield None
        results.append(vote_for_shifts(votes, rotations))
    shifts_m, scores = map(np.concatenate, zip(*results, strict=True))
    scores *= (scores >= np.roll(scores, 1)) & (scores > np.roll(scores, -1))
    for index in (-scores).argsort(kind="stable")[:_RIGID_CANDIDATE_COUNT]:
        origin_m, factor = start.origin_m + shifts_m[index], start.factor * _ROTATIONS[index]
        yield Fault.TURN_AND_SHIFT, start._replace(origin_m=origin_m, factor=factor)


def search_poses(
    view: View, start: Pose, tracks: RecordArray, is_local: bool
) -> Generator[None, None, list[Candidate]]:
    """Return the candidates that differ from start by one fault, and gain on view.pose.

    A local search is for a pole that still matches partly. It is fitted to all recent points
    instead of the unmatched ones, and ends before the rare faults.
    """
    points, times_s = view.points, view.points["time_s"]
    if is_local:
        count = len(points) - int(times_s.searchsorted(times_s[-1] - _LOCAL_PERIOD_S))
        points = points[-min(max(count, _MIN_LOCAL_COUNT), _MAX_POINT_COUNT) :]
    scores = match_points(transform_points(points, view.pose, False), tracks)["score"]
    unmatched = points.compress(scores <= _GOOD_SCORE)[-_MAX_POINT_COUNT:]
    fitted, candidates = points if is_local else unmatched, []
    current_score = fit_pose(int(Fault.NONE), view.pose, fitted, tracks)[1]
    for guess in _list_guesses(start, unmatched, tracks, start != view.pose, is_local):
        if not guess:
            yield
            continue
        pose, score = fit_pose(int(guess[0]), guess[1], fitted, tracks)
        if (gain := score - current_score) > _MIN_GAIN:
            candidates.append(Candidate(guess[0], pose, _SCORE_FACTORS[guess[0]] * gain))
    return candidates
