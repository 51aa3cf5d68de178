"""Searches one pair of poles that disagree, and changes their estimates if the evidence suffices.

An estimate is never applied beyond the limits of applied_poses.py, so this moves no pole.
"""

import cmath
import math
from collections.abc import Generator
from typing import Final

import numpy as np

from polefuse.fusion.calibration.agreement import (
    INITIAL_MATCH_RATE,
    MAX_AGREEMENT,
    MIN_SUSPECT_LAG_S,
    PROBABLE_AGREEMENT,
)
from polefuse.fusion.calibration.applied_poses import TYPICAL_RANGE_M, TYPICAL_SPEED_M_S
from polefuse.fusion.calibration.priors import MAX_DISPLACEMENT_M
from polefuse.fusion.calibration.proposals.evidence import (
    compute_log_ratio,
    count_arrivals,
    count_matches,
    count_tracks,
    is_one_way,
    measure_offset,
    merge_tracks,
    weigh_closer_tracks,
)
from polefuse.fusion.calibration.proposals.search import Candidate, Fault, search_poses
from polefuse.fusion.calibration.proposals.views import (
    Pose,
    View,
    get_accepted_pose,
    set_estimated_poses,
)
from polefuse.fusion.calibration.state import MAX_MEMBERS, CalibrationState
from polefuse.fusion.slots import Record, RecordArray

MIN_POINT_COUNT: Final = 8
_MIN_VISIBLE_COUNT: Final = 5.0
_MAX_POINT_COUNT: Final = 256
_DISTINCT_M: Final = 1.5
# The log-likelihood ratios that a change needs. A vehicle adds up to 3.9.
_WITHDRAWAL_THRESHOLD: Final = 2.8  # for a return to the accepted values
_VERIFIED_THRESHOLD: Final = 7.0  # for poles that are known to share road users
_SMALL_FAULT_THRESHOLD: Final = 4.5  # for their turn or latency, if it cannot reach a follower
_SMALL_M: Final = 7.0
_THRESHOLD: Final = 8.0
_TWO_WAY_THRESHOLD: Final = 5.5  # for a verification or a small fault, in several directions
_MAX_VERIFIED_OFFSET_M: Final = 0.7  # a wrong survey inflates the noise, and with it the gates
_REMOUNTED_THRESHOLD: Final = 13.0  # for a turn with a longer shift than _REMOUNTED_M
_REMOUNTED_M: Final = 12.0
_MIN_APPROACH_ANGLE_RAD: Final = math.radians(30)  # a smaller turn reaches no other approach
_TURNED_THRESHOLD: Final = 9.5  # for such a turn with that shift
_MIN_POLE_SPACING_M: Final = 3.0
MIN_LATENCY_S: Final = -0.08  # a view cannot be much newer than its pole reports
_RIVAL_SHARE: Final = 0.8  # of a latency's score, from which a shift explains as much
_MIN_RANGE_SCALE_ERROR: Final = 0.1


def get_pairs(group: Record) -> RecordArray:
    """Return a view of the group's pairs as [member, other]."""
    count = group["member_count"]
    pairs: RecordArray = group["pairs"].reshape(MAX_MEMBERS, MAX_MEMBERS)[:count, :count]
    return pairs


def measure_distance(first: Pose, second: Pose) -> float:
    """Return about how far apart two poses put a typical vehicle, in metres."""
    distance_m = abs(first.origin_m - second.origin_m)
    distance_m += TYPICAL_RANGE_M * abs(first.factor - second.factor)
    return distance_m + TYPICAL_SPEED_M_S * abs(first.latency_s - second.latency_s)


def verify_pair(
    view: View, reference: RecordArray, pairs: RecordArray, index: tuple[int, int]
) -> bool:
    """Mark the two members in index as verified if view follows the tracks of the other one.

    Return whether that failed although they have had enough road users in view.
    """
    visible_count, is_verified = 0.0, False
    if min(len(view.points), len(reference)) >= MIN_POINT_COUNT:
        tracks, threshold = count_tracks(view, view.pose, reference), _TWO_WAY_THRESHOLD
        visible_count = tracks["visible"].sum()
        if compute_log_ratio(tracks) > threshold and is_one_way(tracks):
            # A survey that is one lane off also joins adjacent lanes.
            tracks, threshold = count_arrivals(view, view.pose, reference, True), _THRESHOLD
        if compute_log_ratio(tracks) > threshold:
            is_verified = measure_offset(view, reference) < _MAX_VERIFIED_OFFSET_M
    for pair in (pairs[index], pairs[index[::-1]]):
        pair["is_verified"] = is_verified
        pair["agreement"] *= is_verified
        pair["failed_search_count"] *= not is_verified
    return visible_count > _MIN_VISIBLE_COUNT and not is_verified


class PairSearch:
    """The search of suspect's pose against the tracks of witness. Both are members of group."""

    def __init__(self, state: CalibrationState, group: Record, suspect: int, witness: int) -> None:
        self._state, self._group, self._suspect, self._witness = state, group, suspect, witness
        self._rows, self._pairs = group["pole_rows"][: group["member_count"]], get_pairs(group)
        self._views: dict[int, View] = {}

    def run_steps(self) -> Generator[None, None, float]:
        """Return the best candidate's share of the evidence that a change of the estimate needs."""
        change_count = self._group["change_count"]
        for member in range(len(self._rows)):
            self._views[member] = View(self._state, self._group, member)
        view, tracks = self._views[self._suspect], self._views[self._witness].tracks
        if min(len(view.points), len(tracks)) < MIN_POINT_COUNT:
            return 0.0
        # A large fault can leave some matches too, so a full search follows two local ones.
        candidates, pair = [], self._pairs[self._witness, self._suspect]
        is_local = pair["agreement"] > 0 and pair["failed_search_count"] % 3 < 2
        is_local &= not self._state.monitors["is_inconsistent"][self._rows[self._suspect]]
        for start in self._list_starts():
            found = yield from search_poses(view, start, tracks, is_local)
            candidates += [item for item in found if self._is_plausible(item, start)]
        if not candidates:
            return 0.0
        best = max(candidates, key=lambda item: item.score)
        counts, companions = yield from self._collect_evidence(best.pose)
        if self._witness not in counts:
            return 0.0
        merged = merge_tracks([*counts.values()])
        share = self._weigh_evidence(best, merged)
        if share >= 1 and change_count == self._group["change_count"]:
            has_rival = best.fault is Fault.LATENCY and any(
                item.fault is Fault.SHIFT and item.score > _RIVAL_SHARE * best.score
                for item in candidates
            )
            self._adopt_candidate(best, companions, [*counts], has_rival)
            self._record_support([self._suspect, *companions, *counts], merged)
        return share

    def _list_starts(self) -> list[Pose]:
        """Return the accepted pose relative to the witness, and the estimate if that differs."""
        monitors, group = self._state.monitors[self._rows], self._group
        own, other = (
            get_accepted_pose(group, member, monitors["knock"][member])
            for member in (self._suspect, self._witness)
        )
        accepted = own.follow_change(other, self._views[self._witness].pose)
        estimate = self._views[self._suspect].pose
        return (
            [estimate, accepted]
            if measure_distance(accepted, estimate) > _DISTINCT_M
            else [estimate]
        )

    def _is_plausible(self, candidate: Candidate, start: Pose) -> bool:
        pose = candidate.pose
        if candidate.fault is Fault.LATENCY:
            # If the witness is the late one, the search in the other direction finds it.
            accepted_s = get_accepted_pose(self._group, self._suspect).latency_s
            return pose.latency_s > min(accepted_s, 0) + MIN_LATENCY_S
        if candidate.fault is Fault.RANGE_SCALE:
            return abs(math.log(abs(pose.factor))) > _MIN_RANGE_SCALE_ERROR
        # Poles that each watch one approach see alike traffic from each other's positions.
        is_occupied = self._is_remounted(candidate) and any(
            abs(pose.origin_m - view.pose.origin_m) < _MIN_POLE_SPACING_M
            for view in self._views.values()
        )
        return abs(pose.origin_m - start.origin_m) < MAX_DISPLACEMENT_M and not is_occupied

    def _is_delayed(self, pose: Pose) -> bool:
        return abs(pose.latency_s - self._views[self._suspect].pose.latency_s) > MIN_SUSPECT_LAG_S

    def _is_remounted(self, candidate: Candidate) -> bool:
        shift_m = abs(candidate.pose.origin_m - self._views[self._suspect].pose.origin_m)
        return candidate.fault is Fault.TURN_AND_SHIFT and shift_m > _REMOUNTED_M

    def _collect_evidence(
        self, pose: Pose
    ) -> Generator[None, None, tuple[dict[int, RecordArray], list[int]]]:
        """Return the tracks of the members that support pose, and those that must move with it.

        There are none unless the witness supports it, or if a member agrees with both the suspect
        and the witness as they are.
        """
        view, witness = self._views[self._suspect], self._views[self._witness]
        supporters, companions = {}, []
        for member in sorted(self._views, key=lambda member: member != self._witness):
            if member == self._suspect or not len((other := self._views[member]).tracks):
                continue
            tracks = count_tracks(view, pose, other.tracks)
            gain = tracks["gained"].sum() - tracks["lost"].sum()
            if gain == 0 and self._is_delayed(pose):
                gain = max(weigh_closer_tracks(tracks), 0.0)
            # A pole that does not share the witness's road users also gains some by chance.
            is_related = (
                member == self._witness or self._pairs["agreement"][self._witness, member] > 0
            )
            if gain > 0 and (is_related or compute_log_ratio(tracks) > _SMALL_FAULT_THRESHOLD):
                supporters[member] = tracks
            if member == self._witness:
                if gain <= 0:
                    break
                yield
            pair = self._pairs[self._suspect, member]
            if gain > 0 or not (pair["is_verified"] and pair["agreement"] > 0):
                continue
            old_count, new_count = (
                count_matches(view, item, other.tracks, _MAX_POINT_COUNT)
                for item in (view.pose, pose)
            )
            if gain < 0 or old_count > 2 * new_count + 2:
                companions.append(member)
                moved = other.pose.follow_change(view.pose, pose)
                tracks = count_tracks(other, moved, witness.tracks)
                is_agreed = self._pairs["agreement"][self._witness, member] > 0
                if tracks["lost"].sum() > tracks["gained"].sum() or (
                    is_agreed and not tracks["gained"].any()
                ):
                    return {}, []
        return supporters, companions

    def _weigh_evidence(self, candidate: Candidate, tracks: RecordArray) -> float:
        """Return the log-likelihood ratio of candidate as a share of the one that it needs."""
        closer = weigh_closer_tracks(tracks) if self._is_delayed(candidate.pose) else 0.0
        if candidate.fault is Fault.NONE:
            return (compute_log_ratio(tracks) + closer) / _WITHDRAWAL_THRESHOLD
        view, witness = self._views[self._suspect], self._views[self._witness]
        is_small = measure_distance(candidate.pose, view.pose) < _SMALL_M
        # The remaining sensors of a partly blind pole may watch other lanes.
        rows = self._rows[[self._suspect, self._witness]]
        is_related = self._pairs["is_verified"][self._suspect, self._witness]
        is_related &= not self._state.monitors["is_partly_blind"][rows].any()
        # Under small grants, poles send different vehicles, so few tracks are followed under the
        # right pose, and a pose that is one headway off gains many. Those show nothing, unless
        # the poles have also stopped matching.
        is_matching = self._pairs["agreement"][self._suspect, self._witness] > PROBABLE_AGREEMENT
        is_complete = self._state.monitors["is_complete"][rows].all()
        may_be_headway = candidate.fault in (Fault.SHIFT, Fault.LATENCY) and not is_small
        if is_related and is_matching and may_be_headway and not is_complete:
            return compute_log_ratio(tracks.compress(tracks["is_vehicle"] == 0)) / _THRESHOLD
        if is_small and is_related and candidate.fault in (Fault.LATENCY, Fault.TURN):
            # If the estimate were right, such a candidate would lose tracks, so misses add nothing.
            tracks["visible"] = tracks["gained"]
            return (compute_log_ratio(tracks) + closer) / _SMALL_FAULT_THRESHOLD
        threshold, may_be_opposite = _VERIFIED_THRESHOLD if is_related else _THRESHOLD, False
        if self._is_remounted(candidate) and not is_related:
            turn_rad = cmath.phase(candidate.pose.factor / view.pose.factor)
            may_be_opposite = abs(turn_rad) > _MIN_APPROACH_ANGLE_RAD
            threshold = _REMOUNTED_THRESHOLD if may_be_opposite else _TURNED_THRESHOLD
        if not (may_be_opposite or is_one_way(tracks)):
            threshold = _TWO_WAY_THRESHOLD if is_small else threshold
        elif not (is_small and (is_related or candidate.fault is Fault.LATENCY)):
            # The pose may join adjacent lanes, opposite approaches that share a green, or each
            # vehicle of a queue with another.
            tracks = count_arrivals(view, candidate.pose, witness.tracks, not may_be_opposite)
        return compute_log_ratio(tracks) / threshold

    def _adopt_candidate(
        self, candidate: Candidate, companions: list[int], supporters: list[int], has_rival: bool
    ) -> None:
        monitors, pairs, moved = self._state.monitors, self._pairs, [self._suspect, *companions]
        if candidate.fault in (Fault.RANGE_SCALE, Fault.MIRROR):
            if not companions:
                monitors["is_distorted"][self._rows[self._suspect]] = True
                pairs["agreement"][self._suspect] = pairs["agreement"][:, self._suspect] = 0
            return
        old = self._views[self._suspect].pose
        poses = {item: self._views[item].pose.follow_change(old, candidate.pose) for item in moved}
        set_estimated_poses(self._group, poses)
        monitors["may_be_shifted"][self._rows[[*moved, *supporters]]] = has_rival
        monitors["knock_frame"][self._rows] = 0
        monitors["missed_counts"][self._rows[moved]] = 0
        is_moved = np.isin(np.arange(len(pairs)), moved)
        pairs[is_moved[:, None] != is_moved] = 0, 0, 0, INITIAL_MATCH_RATE, 0, False, False
        for index in ((self._suspect, supporters), (supporters, self._suspect)):
            pairs["agreement"][index], pairs["is_verified"][index] = MAX_AGREEMENT, True

    def _record_support(self, members: list[int], tracks: RecordArray) -> None:
        rows = self._rows[members]
        self._state.monitors["road_user_count"][rows] = np.count_nonzero(
            tracks["gained"] + tracks["closer"] > 0
        )
        self._group["needs_assessment"] = True
