"""Chooses the owner of future frames: the healthy member of highest priority."""

from collections import defaultdict
from dataclasses import dataclass
from itertools import permutations
from typing import Final, NamedTuple

from polefuse.constants import DEADLINE_NS, FRAMES_PER_SECOND, MILLISECOND_NS, PLAN_LEAD_FRAMES
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.clock.timing import DISTANT_ROUND_TRIP_NS, FrameTiming
from polefuse.replication.interface import Decision, ProposalRequest
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import OwnerHealth
from polefuse.replication.outbox import Outbox
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import NO_FRAME, Owner

_FIRST_BACKOFF_FRAMES: Final = 5 * FRAMES_PER_SECOND
_MAX_BACKOFF_FRAMES: Final = 320 * FRAMES_PER_SECOND
# Failures this close to the start of a penalty belong to the same incident.
_INCIDENT_FRAMES: Final = 2 * FRAMES_PER_SECOND
# A node that fails within this time after its back-off ends gets twice the back-off.
_PROBATION_FRAMES: Final = 10 * FRAMES_PER_SECOND
# While no member receives uploads, the members try in turn at this interval.
_POLE_OUTAGE_PROBE_FRAMES: Final = 10 * FRAMES_PER_SECOND
# A node that starts, resumes or reconnects is saturated for up to 2 s: see journal/node-return.md.
_WARM_UP_FRAMES: Final = 3 * FRAMES_PER_SECOND
# Warm-up grows by one frame per this much of the phase, so a worker gets its sectors one by one.
_PHASE_PER_WARM_UP_FRAME_NS: Final = 4 * MILLISECOND_NS
# A member still lacks CPU time this long after the start of a brief burst of steal time.
_STEAL_BURST_FRAMES: Final = 3 * FRAMES_PER_SECOND
# Only an owner starts an epoch, so one whose target is older than a peer's for this long yields.
_TARGET_TIMEOUT_FRAMES: Final = 2 * FRAMES_PER_SECOND


@dataclass(slots=True)
class _Penalty:
    """The back-off of a node that failed as the owner."""

    start_frame: int = NO_FRAME
    frame_count: int = 0

    def add_failure(self, frame: int) -> None:
        if frame < self.start_frame + _INCIDENT_FRAMES:
            return
        is_repeat = frame < self.start_frame + self.frame_count + _PROBATION_FRAMES
        doubled_count = min(2 * self.frame_count, _MAX_BACKOFF_FRAMES) if is_repeat else 0
        self.start_frame, self.frame_count = frame, max(doubled_count, _FIRST_BACKOFF_FRAMES)

    def is_active(self, frame: int) -> bool:
        return frame < self.start_frame + self.frame_count


class _Candidate(NamedTuple):
    """A reachable member. The lowest tuple becomes the owner."""

    is_unready: bool
    failure_frame: int  # of a failure that load does not explain, or NO_FRAME
    is_cold: bool  # it is warming up, or has sent nothing for a frame
    is_last_resort: bool  # it has long needed relief, and would fuse hardly any frame in time
    is_cpu_bound: bool
    priority: int
    owner: Owner


class Ownership:
    """owner_node is the owner that the newest streamed decision names.

    A slow owner is passed over only for a member that is not busy. Otherwise the sectors of a busy
    cluster would collect on whichever node was the last to be late. Only a member whose CPU time is
    being taken is passed over for any other.
    """

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        timing: FrameTiming,
        load: WorkerLoad,
    ) -> None:
        self.owner_node: int | None = None
        self.takeover_count = 0
        self.can_own = self.can_write = True
        self.priorities: tuple[int, ...] = ()  # the members as ordered by load, if they are
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._timing = timing
        self._load = load
        self._poor_standbys: list[int] = []
        self._slow_member: int | None = None  # unlike slow_node, even if a quorum needs it
        self._newest_slow_member = -1, NO_FRAME  # and the frame in which it last was
        self._lasting_frame = MAX_FRAME  # from which that is no longer due to a burst
        self._distant_nodes: set[int] = set()
        self._owners: dict[int, Owner] = {}  # of the frames that the stream has not reached
        self._unproposed_frames: set[int] = set()
        self._starvation = _Penalty()
        self._slowness: defaultdict[int, _Penalty] = defaultdict(_Penalty)  # by node
        self._missed_frames: dict[int, int] = {}  # each node's newest frame that was taken over
        self._warm_up_frame_count = (
            _WARM_UP_FRAMES + self._timeline.phase_ns // _PHASE_PER_WARM_UP_FRAME_NS
        )
        self._streamed_frame = NO_FRAME
        self._late_frame = NO_FRAME  # in which a slow member's group last decided a late frame
        self._warm_frame = MAX_FRAME
        self._outdated_frame = MAX_FRAME  # since which a reachable peer has a later target

    @property
    def avoided_nodes(self) -> list[int]:
        """The members that would be poor standbys. The more often one is listed, the poorer."""
        if (node := self._slow_member) is not None:
            return [*self._poor_standbys, *[node] * 4]
        return self._poor_standbys or [*self.priorities[-1:]]

    @property
    def has_slow_member(self) -> bool:
        return self._slow_member is not None

    @property
    def _is_streaming(self) -> bool:
        return self._streamed_frame >= self._timeline.get_first_live_frame()

    def observe_decision(self, decision: Decision) -> None:
        """Penalize an owner whose frame was taken over, and request a proposal if named."""
        if decision.frame <= self._streamed_frame:  # It would grant the owner's ballot again.
            fail_invariant(f"frame {decision.frame} is streamed after {self._streamed_frame}")
        if not self._is_streaming:
            self._warm_frame = self._timeline.get_current_frame() + self._warm_up_frame_count
        self._streamed_frame = decision.frame
        if (
            self._slow_member is not None
            and self._timeline.get_age_ns(decision.frame) > DEADLINE_NS
        ):
            self._late_frame = self._timeline.get_current_frame()
        owner = self._owners.pop(decision.frame, None)
        self._unproposed_frames.discard(decision.frame)
        if owner is not None and decision.author != owner and decision.author is not None:
            self._record_miss(owner.node, decision.frame)
            self.takeover_count += decision.author == self._membership.identity
        if len(self._owners) > PLAN_LEAD_FRAMES:  # The stream has skipped frames.
            self._owners = {key: item for key, item in self._owners.items() if key > decision.frame}
            self._unproposed_frames &= self._owners.keys()
        self.owner_node = decision.next_owner.node if decision.next_owner else None
        if decision.next_owner is not None:
            frame = decision.frame + PLAN_LEAD_FRAMES
            self._owners[frame] = decision.next_owner
            if (
                decision.next_owner == self._membership.identity
                and frame >= self._timeline.get_first_live_frame()
            ):
                self._unproposed_frames.add(frame)
                self._outbox.effects.proposal_requests.append(
                    ProposalRequest(frame, is_takeover=False)
                )

    def claim_owner_ballot(self, frame: int) -> bool:
        """Only the named incarnation skips phase 1, and only once."""
        is_owner = frame in self._unproposed_frames
        self._unproposed_frames.discard(frame)
        return is_owner

    def report_starvation(self, frame: int) -> None:
        """Penalize this replica, which received no granted upload for frame."""
        has_slow_peer = self._slow_member not in (None, self._membership.node)
        if has_slow_peer and frame < self._late_frame + _INCIDENT_FRAMES:
            return  # That peer's votes have delayed the grants.
        summaries = self._membership.get_current_summaries().values()
        if any(summary.health.starved_frame == NO_FRAME for summary in summaries):
            self._starvation.add_failure(frame)
        elif frame >= self._starvation.start_frame + _POLE_OUTAGE_PROBE_FRAMES:
            # The poles are down, so a growing back-off would only delay the primary's return.
            self._starvation = _Penalty(frame, 2 * _POLE_OUTAGE_PROBE_FRAMES)

    def report_overload(self, frame: int) -> bool:
        """Penalize this replica, whose worker lags at frame. Return whether a back-off starts."""
        penalty = self._slowness[self._membership.node]
        is_new = not penalty.is_active(frame)
        penalty.add_failure(frame)
        return is_new

    def assess_members(self) -> None:
        """Find the members that are warming up, or much further away than the others are apart."""
        frame = self._timeline.get_current_frame()
        peers, revision = self._membership.peers, self._membership.target.revision
        is_outdated = any(
            peers[node].summary.target_revision > revision
            for node in self._membership.list_reachable_peers()
        )
        self._outdated_frame = min(self._outdated_frame, frame) if is_outdated else MAX_FRAME
        warm_frames = {self._membership.node: self._warm_frame}
        round_trips_ns = {self._membership.node: self._timing.nearest_round_trip_ns}
        for node, summary in self._membership.get_current_summaries().items():
            warm_frames[node] = summary.health.warm_frame
            if summary.health.is_ready and summary.health.are_peers_ready:
                round_trips_ns[node] = min(summary.health.round_trips_ns, default=0)
        limit_ns = min(round_trips_ns.values()) + DISTANT_ROUND_TRIP_NS
        self._distant_nodes = {node for node, item in round_trips_ns.items() if item > limit_ns}
        cold_nodes = [node for node, warm_frame in warm_frames.items() if frame < warm_frame]
        # The standby learns a takeover half a round trip before the third member. Across a long
        # link, frames can close later if it is one of the first two, which subscribers follow.
        last_nodes = self._membership.epochs.get_members(frame)[-1:]
        nodes = last_nodes if self._timing.are_peers_distant else self._distant_nodes
        self._poor_standbys = [*nodes, *cold_nodes, *cold_nodes]
        self.update_slow_node()

    def update_slow_node(self) -> None:
        """Avoid a member that lacks CPU time, if the other two are ready and lack none."""
        membership, frame = self._membership, self._timeline.get_current_frame()
        nodes = [node for node, peer in membership.peers.items() if peer.summary.health.lacks_cpu]
        nodes += [membership.node] * self._load.lacks_cpu
        if nodes:
            nodes = [node for node in membership.epochs.get_members(frame) if node in nodes]
        membership.slow_node = nodes[0] if len(nodes) == 1 and self.are_peers_ready(frame) else None
        self._slow_member = node = self.find_slow_member(frame)
        if node is not None:  # During a stall, no member is ready, and so none is the slow one.
            previous_node, previous_frame = self._newest_slow_member
            if node != previous_node or frame > previous_frame + _STEAL_BURST_FRAMES:
                self._lasting_frame = frame + _STEAL_BURST_FRAMES
            self._newest_slow_member = node, frame

    def find_slow_member(self, frame: int) -> int | None:
        """Return the member of frame that is shorter of CPU time than every other ready one."""
        membership, load = self._membership, self._load
        shortages = {
            node: (peer.summary.health.lacks_cpu, peer.summary.health.needs_relief)
            for node, peer in membership.peers.items()
            if peer.summary.health.is_ready
        }
        if self._is_streaming:
            shortages[membership.node] = load.lacks_cpu, load.needs_relief
        if not any(map(any, shortages.values())):
            return None
        members = filter(membership.is_reachable, membership.epochs.get_members(frame))
        nodes = sorted(filter(shortages.__contains__, members), key=shortages.__getitem__)
        return nodes[-1] if len(nodes) > 1 and shortages[nodes[-2]] < shortages[nodes[-1]] else None

    def are_peers_ready(self, frame: int) -> bool:
        """Return whether every other member of frame is reachable and votes on current frames."""
        return all(
            self._membership.is_reachable(node)
            and self._membership.peers[node].summary.health.is_ready
            for node in self._membership.epochs.get_members(frame)
            if node != self._membership.node
        )

    def build_health(self, frame: int, is_ready: bool) -> OwnerHealth:
        """Return how well this replica can own frames, as of frame."""
        has_target = frame - _TARGET_TIMEOUT_FRAMES < self._outdated_frame
        can_own = self.can_own and self.can_write and has_target
        # The newest failure is the last choice, so one at MAX_FRAME follows every real one.
        starvation = self._starvation if can_own else _Penalty(MAX_FRAME)
        return OwnerHealth(
            is_ready,
            are_peers_ready=self.are_peers_ready(frame),
            warm_frame=self._warm_frame if self._is_streaming else MAX_FRAME,
            starved_frame=starvation.start_frame if starvation.is_active(frame) else NO_FRAME,
            is_slow=self._slowness[self._membership.node].is_active(frame),
            is_busy=self._load.is_busy,
            round_trips_ns=[*self._timing.round_trips_ns.values()],
            lacks_cpu=self._load.lacks_cpu,
            needs_relief=self._load.needs_relief,
        )

    def choose_next_owner(self, frame: int, is_ready: bool) -> Owner:
        """Return the owner that frame names. If all have failed, the oldest failure wins."""
        late_node = self._owners.get(frame, self._membership.identity).node
        if late_node != self._membership.node:  # The decision may come after the next proposals.
            self._record_miss(late_node, frame)
        self.update_slow_node()
        candidates: list[_Candidate] = []
        has_slow_candidate = False
        slow_member = self._slow_member
        for priority, node in enumerate(self._sort_members(frame + PLAN_LEAD_FRAMES)):
            if node == self._membership.node:
                owner, health = self._membership.identity, self.build_health(frame, is_ready)
                failure_frame, is_slow = health.starved_frame, health.is_slow
            elif self._membership.is_reachable(node):
                summary = self._membership.peers[node].summary
                owner, health = Owner(node, summary.incarnation), summary.health
                failure_frame = max(health.starved_frame, self._get_open_miss(node, frame))
                is_slow = health.is_slow or self._slowness[node].is_active(frame)
            else:
                continue
            if node == self._membership.slow_node:  # It is still better than one that has failed.
                failure_frame = max(failure_frame, NO_FRAME + 1)
            is_slow |= node in self._distant_nodes or node == slow_member
            is_relieved = node == slow_member and health.needs_relief
            is_last_resort = is_relieved and health.lacks_cpu and frame >= self._lasting_frame
            is_cpu_bound = is_slow or (health.is_busy and has_slow_candidate)
            is_unready, is_cold = not health.is_ready, frame < health.warm_frame
            if not (is_unready or is_cold) and failure_frame == NO_FRAME:
                # A node that has just died looks healthy and idle until its heartbeats time out.
                is_cold = node not in (self._membership.node, self.owner_node) and (
                    not self._membership.has_sent_since(
                        node, self._timeline.get_capture_ns(frame - 1)
                    )
                )
                if not (is_cpu_bound or is_cold):
                    return owner
                has_slow_candidate |= is_cpu_bound and not is_relieved
            candidates.append(
                _Candidate(
                    is_unready,
                    failure_frame,
                    is_cold,
                    is_last_resort,
                    is_cpu_bound,
                    priority,
                    owner,
                )
            )
        return min(candidates).owner if candidates else self._membership.identity

    def list_role_orders(self) -> list[tuple[int, ...]]:
        """Return the reachable members as (owner, standby, third), and then the alternatives.

        An alternative is an order that would take effect as priorities. The list is empty while
        this replica knows no reachable owner.
        """
        membership, frame = self._membership, self._timeline.get_current_frame()
        nodes = [*filter(membership.is_reachable, self._sort_members(frame))]
        if self.owner_node not in nodes or not self._is_streaming:
            return []
        current = sorted(
            nodes, key=lambda node: (node != self.owner_node, self.avoided_nodes.count(node))
        )
        healths = {node: item.health for node, item in membership.get_current_summaries().items()}
        healths[membership.node] = self.build_health(frame, is_ready=True)
        owners = {
            node
            for node, health in healths.items()
            if health.is_ready
            and health.warm_frame <= frame
            and health.starved_frame == NO_FRAME
            and node not in (self._slow_member, *self._distant_nodes)
        }
        count = self._poor_standbys.count
        return [
            tuple(current),
            *(
                order
                for order in [*permutations(current)][1:]
                if order[0] in owners and count(order[1]) <= count(order[-1])
            ),
        ]

    def _sort_members(self, frame: int) -> tuple[int, ...]:
        """Return the members of frame by priority. An order of other members does not apply."""
        members = self._membership.epochs.get_members(frame)
        return self.priorities if self.priorities and {*members} == {*self.priorities} else members

    def _record_miss(self, node: int, frame: int) -> None:
        """Count two close takeovers as a failure. A single one is a brief stall."""
        previous_frame = self._missed_frames.get(node, NO_FRAME)
        if 0 < abs(frame - previous_frame) < PLAN_LEAD_FRAMES:
            self._slowness[node].add_failure(frame)
        self._missed_frames[node] = max(previous_frame, frame)

    def _get_open_miss(self, node: int, frame: int) -> int:
        """Return the missed frame since which the peer node may receive nothing, or NO_FRAME."""
        missed_frame = self._missed_frames.get(node, NO_FRAME)
        known_stop = max(self._membership.peers[node].summary.known_bounds, default=0)
        is_suspect = frame == missed_frame or self._slowness[node].is_active(frame)
        return missed_frame if is_suspect and known_stop <= missed_frame else NO_FRAME
