"""Chooses the owner of future frames: the healthy member of highest priority."""

from collections import defaultdict
from dataclasses import dataclass
from typing import Final

from polefuse.constants import FRAMES_PER_SECOND, PLAN_LEAD_FRAMES
from polefuse.replication.group import Group
from polefuse.replication.interface import Decision, ProposalRequest
from polefuse.replication.values import NO_FRAME, Owner

_FIRST_BACKOFF_FRAMES: Final = 5 * FRAMES_PER_SECOND
_MAX_BACKOFF_FRAMES: Final = 320 * FRAMES_PER_SECOND
# Failures this close to the start of a penalty belong to the same incident.
_INCIDENT_FRAMES: Final = 2 * FRAMES_PER_SECOND
# A node that fails within this time after its back-off ends gets twice the back-off.
_PROBATION_FRAMES: Final = 10 * FRAMES_PER_SECOND


@dataclass(slots=True)
class _Penalty:
    """The back-off of a node that missed a frame or received no uploads as its owner."""

    start_frame: int = NO_FRAME
    frame_count: int = 0

    def add_failure(self, frame: int) -> None:
        if frame < self.start_frame + _INCIDENT_FRAMES:
            return
        is_repeat = frame < self.start_frame + self.frame_count + _PROBATION_FRAMES
        doubled_count = min(2 * self.frame_count, _MAX_BACKOFF_FRAMES) if is_repeat else 0
        self.start_frame, self.frame_count = frame, max(doubled_count, _FIRST_BACKOFF_FRAMES)

    def get_active_start(self, frame: int) -> int:
        return self.start_frame if frame < self.start_frame + self.frame_count else NO_FRAME


class Ownership:
    """owner_node is the owner that the newest streamed decision names."""

    def __init__(self, group: Group) -> None:
        self.owner_node: int | None = None
        self.takeover_count = 0
        self._group = group
        self._owners: dict[int, Owner] = {}  # of the frames that the stream has not reached
        self._unproposed_frames: set[int] = set()
        self._penalties: defaultdict[int, _Penalty] = defaultdict(_Penalty)

    def observe_decision(self, decision: Decision) -> None:
        """Penalize an owner whose frame was taken over, and request a proposal if named."""
        group = self._group
        owner = self._owners.pop(decision.frame, None)
        self._unproposed_frames.discard(decision.frame)
        if owner is not None and decision.author != owner and decision.author is not None:
            self._penalties[owner.node].add_failure(decision.frame)
            self.takeover_count += decision.author == group.identity
        if len(self._owners) > PLAN_LEAD_FRAMES:  # The stream has skipped frames.
            self._owners = {key: item for key, item in self._owners.items() if key > decision.frame}
            self._unproposed_frames &= self._owners.keys()
        self.owner_node = decision.next_owner.node if decision.next_owner else None
        if decision.next_owner is not None:
            frame = decision.frame + PLAN_LEAD_FRAMES
            self._owners[frame] = decision.next_owner
            if decision.next_owner == group.identity and frame >= group.get_first_live_frame():
                self._unproposed_frames.add(frame)
                group.effects.proposal_requests.append(ProposalRequest(frame, is_takeover=False))

    def awaits_proposal(self, frame: int) -> bool:
        """Return whether the application owes a proposal for frame as its owner."""
        return frame in self._unproposed_frames

    def claim_owner_ballot(self, frame: int) -> bool:
        """Safeguard "owner ballot": only the named incarnation skips phase 1, and only once."""
        is_owner = frame in self._unproposed_frames
        self._unproposed_frames.discard(frame)
        return is_owner

    def report_starvation(self, frame: int) -> None:
        """Penalize this replica, which received no granted upload for frame."""
        self._penalties[self._group.node].add_failure(frame)

    def get_penalty_frame(self) -> int:
        """Return the start of this replica's back-off, or NO_FRAME."""
        return self._penalties[self._group.node].get_active_start(self._group.get_current_frame())

    def choose_next_owner(self, frame: int, can_own: bool) -> Owner:
        """Return the owner that frame names. If all are penalized, the oldest penalty wins."""
        group = self._group
        if (owner := self._owners.get(frame, group.identity)) != group.identity:
            self._penalties[owner.node].add_failure(frame)
        candidates = []
        for priority, node in enumerate(group.epochs.get_members(frame + PLAN_LEAD_FRAMES)):
            penalty_frame = self._penalties[node].get_active_start(frame)
            if node == group.node:
                owner, is_ready = group.identity, can_own
            elif group.is_reachable(node):
                summary = group.peers[node].summary
                penalty_frame = max(penalty_frame, summary.penalty_frame)
                owner, is_ready = Owner(node, summary.incarnation), summary.can_own
            else:
                continue
            if is_ready and penalty_frame == NO_FRAME:
                return owner
            candidates.append((not is_ready, penalty_frame, priority, owner))
        return min(candidates)[-1] if candidates else group.identity
