"""Finds the pose or latency under which a pole's unmatched points follow another pole's tracks.

Pairs of points vote for one candidate of each kind of fault, which iterative closest point (ICP)
steps then refine. The generators yield between steps, each of which has a bounded cost.
"""

import cmath
import enum
from collections.abc import Generator, Iterator
from typing import Final, NamedTuple

import numpy as np

from polefuse.fusion.calibration.proposals.point_kernels import (
    Votes,
    list_lags,
    list_votes,
    match_points,
    vote_for_shifts,
)
from polefuse.fusion.calibration.proposals.views import Pose, View
from polefuse.fusion.slots import RecordArray


class Fault(enum.Enum):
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
_ROTATION_STEP_COUNT: Final = 4
_RIGID_CANDIDATE_COUNT: Final = 3
_IDENTITY: Final = np.ones(1, np.complex128)
# Logarithms of complex factors are voted for as displacements at this range.
_LEVER_M: Final = 20.0
_LAG_BIN_S: Final = 0.1
_MIN_LAG_S: Final = 0.1
_LAG_POINT_COUNT: Final = 128


def _score_pose(pose: Pose, points: RecordArray, tracks: RecordArray) -> float:
    matches = match_points(pose.transform_points(points), tracks)
    return float((matches.scores / matches.crowd_sizes).sum())


def _fit_pose(fault: Fault, pose: Pose, points: RecordArray, tracks: RecordArray) -> Pose:
    """Refine the parameters of pose that fault changes."""
    for gate_factor in _GATE_FACTORS * (fault is not Fault.NONE):
        moved = pose.transform_points(points)
        matches = match_points(moved, tracks)
        rows = np.flatnonzero(abs(matches.residuals_m) < gate_factor * matches.gates_m)
        if len(rows) < _MIN_MATCH_COUNT:
            break
        residuals_m, levers_m = matches.residuals_m[rows], moved["position_m"][rows] - pose.origin_m
        if fault is Fault.LATENCY:
            velocities_m_s = tracks["velocity_m_s"][matches.rows[rows]]
            lag_s = np.vdot(velocities_m_s, residuals_m) / np.vdot(velocities_m_s, velocities_m_s)
            pose = pose._replace(latency_s=pose.latency_s + float(lag_s.real))
            continue
        is_shifted = fault in (Fault.SHIFT, Fault.TURN_AND_SHIFT)
        pivot_m, shift_m = is_shifted * levers_m.mean(), is_shifted * residuals_m.mean()
        levers_m -= pivot_m
        factor = 1 + np.vdot(levers_m, residuals_m - shift_m) / (np.vdot(levers_m, levers_m) + 1)
        factor = abs(factor) if fault is Fault.RANGE_SCALE else factor / abs(factor)
        factor = 1 if fault is Fault.SHIFT else factor
        origin_m = complex(pose.origin_m + shift_m + (1 - factor) * pivot_m)
        pose = pose._replace(origin_m=origin_m, factor=complex(factor * pose.factor))
    return pose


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
    start: Pose, points: RecordArray, tracks: RecordArray, is_withdrawal: bool
) -> Iterator[tuple[Fault, Pose] | None]:
    """Yield the pose that the votes give for each fault, and None after a step without one."""
    moved = start.transform_points(points)
    if is_withdrawal:
        yield Fault.NONE, start
    yield Fault.LATENCY, start._replace(latency_s=start.latency_s + _vote_for_lag(moved, tracks))
    # A fixed permutation spreads the limited number of votes over the whole period.
    order = (np.arange(len(points)) * 0.618 % 1).argsort()
    votes = list_votes(moved, tracks, order)
    votes.sources_m[:] -= start.origin_m
    votes.targets_m[:] -= start.origin_m
    shift_m = complex(vote_for_shifts(votes, _IDENTITY)[0][0])
    yield Fault.SHIFT, start._replace(origin_m=start.origin_m + shift_m)
    for fault in (Fault.TURN, Fault.RANGE_SCALE):
        yield fault, start._replace(factor=_vote_for_factor(votes, fault) * start.factor)
    factor = _vote_for_factor(votes, Fault.MIRROR) * start.factor.conjugate()
    yield Fault.MIRROR, start._replace(factor=factor, is_mirrored=True)
    results = []
    for rotations in np.split(_ROTATIONS, _ROTATION_STEP_COUNT):
        results.append(vote_for_shifts(votes, rotations))
        yield None
    shifts_m, scores = map(np.concatenate, zip(*results, strict=True))
    scores *= (scores >= np.roll(scores, 1)) & (scores > np.roll(scores, -1))
    for index in (-scores).argsort(kind="stable")[:_RIGID_CANDIDATE_COUNT]:
        origin_m, factor = start.origin_m + shifts_m[index], start.factor * _ROTATIONS[index]
        yield Fault.TURN_AND_SHIFT, Pose(complex(origin_m), complex(factor), start.latency_s)


def search_poses(
    view: View, start: Pose, tracks: RecordArray, is_local: bool
) -> Generator[None, None, list[Candidate]]:
    """Return the candidates that differ from start by one fault, and gain on view.pose.

    A local search is for a pole that still matches partly. It is fitted to all recent points
    instead of the unmatched ones, and ends before the rare faults.
    """
    is_matched = match_points(view.pose.transform_points(view.points), tracks).scores > _GOOD_SCORE
    fitted = unmatched = view.points.compress(~is_matched)[-_MAX_POINT_COUNT:]
    if is_local:
        times_s = view.points["time_s"]
        count = int(np.count_nonzero(times_s > times_s[-1] - _LOCAL_PERIOD_S))
        fitted = view.points[-min(max(count, _MIN_LOCAL_COUNT), _MAX_POINT_COUNT) :]
        unmatched = unmatched.compress(unmatched["time_s"] >= fitted["time_s"][0])
    candidates, current_score = [], _score_pose(view.pose, fitted, tracks)
    for guess in _list_guesses(start, unmatched, tracks, start != view.pose):
        if guess:
            if is_local and guess[0] is Fault.RANGE_SCALE:
                break
            pose = _fit_pose(*guess, fitted, tracks)
            gain = _score_pose(pose, fitted, tracks) - current_score
            if gain > _MIN_GAIN:
                candidates.append(Candidate(guess[0], pose, _SCORE_FACTORS[guess[0]] * gain))
        yield
    return candidates
