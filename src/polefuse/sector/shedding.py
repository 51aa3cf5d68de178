"""What a worker's load means for a sector's plans and outcomes: see journal/load-shedding.md.

Of every SKIP_PERIOD_FRAMES frames, served_count are fused and the others are shed. A shed frame
shares its commit and its publication with a neighbour, and poles upload nothing for it.
"""

from typing import Final

import numpy as np

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.planner.hints import SKIP_PERIOD_FRAMES, get_hint_headers
from polefuse.planner.modes import PlanMode
from polefuse.replication.interface import Decision, ReadAnswer, ReadStatus
from polefuse.replication.limits import EARLIEST_VOTE_NS, NEVER_NS
from polefuse.replication.load.worker_load import LoadLevel
from polefuse.results.packing import pack_abstain, unpack_outcome
from polefuse.results.rows import has_any_result
from polefuse.results.tables import AbstainReason
from polefuse.wire.plan import Plan

# Offsets from the capture of a shed frame. The first leaves a margin for the voters' clocks.
EARLIEST_PROPOSAL_OFFSET_NS: Final = EARLIEST_VOTE_NS + 10 * MILLISECOND_NS
# Unless the previous frame has carried it, it is due as soon as it can carry the next one.
SHED_CLOSE_OFFSET_NS: Final = EARLIEST_PROPOSAL_OFFSET_NS + FRAME_PERIOD_NS
_LATEST_RELEASE_OFFSET_NS: Final = DEADLINE_NS - 60 * MILLISECOND_NS
# For this long before that, any wake-up publishes the frame, because timers lag in an overload.
RELEASE_SLACK_NS: Final = 50 * MILLISECOND_NS
# No frame is decided this long before its capture, even among clocks that differ.
_MAX_EARLY_NS: Final = 10 * FRAME_PERIOD_NS
# Each position's rank. The lowest ranks are served, so a higher count only adds frames. From
# half of the frames, no two shed frames are adjacent.
_RANKS: Final = (0, 6, 4, 10, 2, 8, 3, 7, 1, 11, 5, 9)
assert sorted(_RANKS) == [*range(SKIP_PERIOD_FRAMES)]
# Sectors whose phases are this far apart serve alternate frames at half of the frames.
_PHASE_STEP_NS: Final = 20 * MILLISECOND_NS
_PLAN_MODES: Final = {
    LoadLevel.ECONOMY: PlanMode.ECONOMY,
    LoadLevel.SATURATED: PlanMode.MINIMAL,
    LoadLevel.OVERLOADED: PlanMode.MINIMAL,
}


def choose_plan_mode(level: LoadLevel, has_busy_peer: bool) -> PlanMode:
    """Return the mode of a plan by a worker at level. Peers pay for the uploads too."""
    return _PLAN_MODES.get(level, PlanMode.ECONOMY if has_busy_peer else PlanMode.NORMAL)


def convert_outage(outage_outcome: bytes) -> bytes:
    """Return outage_outcome with the reason `overload`."""
    outcome = unpack_outcome(outage_outcome)
    return pack_abstain(
        outcome.model_hash, outcome.phase_ns, outcome.intersection_ids, AbstainReason.OVERLOAD
    )


def compute_served_count(frame_share: float) -> int:
    """Return how many of SKIP_PERIOD_FRAMES frames make up frame_share."""
    return round(frame_share * SKIP_PERIOD_FRAMES)


def is_frame_served(frame: int, phase_ns: int, served_count: int) -> bool:
    """Select the same frames whoever owns the sector, and others for sectors of other phases."""
    position = frame + phase_ns // _PHASE_STEP_NS
    return _RANKS[position % SKIP_PERIOD_FRAMES] < served_count


def exclude_shed_frames(plan: Plan, phase_ns: int, served_count: int) -> Plan:
    """Return plan with repeatable grants that skip shed frames, and take turns in the others."""
    if served_count == SKIP_PERIOD_FRAMES:
        return plan
    hints = plan.hints.copy()
    skip_masks = get_hint_headers(hints)["skip_mask"]
    turns = skip_masks[plan.is_repeatable]
    masks = np.zeros_like(turns)
    for frame in range(SKIP_PERIOD_FRAMES):
        if is_frame_served(frame, phase_ns, served_count):
            masks |= (turns & 1) << frame
            turns >>= 1
        else:
            masks |= 1 << frame
    skip_masks[plan.is_repeatable] = masks
    return plan._replace(hints=hints)


class EarlyAbstains:
    """Holds the shed frames that were decided before they were due, to publish with the next one.

    Times are on the group clock. release_decisions is due at deadline_ns.
    """

    def __init__(self, phase_ns: int) -> None:
        self.deadline_ns = NEVER_NS
        self._phase_ns = phase_ns
        self._held: list[Decision] = []

    def hold_decision(self, decision: Decision) -> None:
        """Hold decision, which follows those already held."""
        self._held.append(decision)
        self._update_deadline()

    def advance_deadline(self, time_ns: int, timer_lag_ns: int) -> None:
        """Release at the earliest time if a timer that lags by timer_lag_ns would be too late."""
        capture_ns = self._get_capture_ns(self._held[0].frame)
        if self.deadline_ns + timer_lag_ns >= capture_ns + DEADLINE_NS:
            self.deadline_ns = min(self.deadline_ns, max(time_ns, capture_ns))

    def release_decisions(self, time_ns: int = NEVER_NS) -> list[Decision]:
        """Return the held decisions of the frames that were captured by time_ns."""
        count = sum(self._get_capture_ns(item.frame) <= time_ns for item in self._held)
        released, self._held = self._held[:count], self._held[count:]
        self._update_deadline()
        return released

    def hide_outcomes(self, answer: ReadAnswer, time_ns: int, is_synchronized: bool) -> ReadAnswer:
        """Return answer without the abstains that were decided before their capture.

        They may come from a peer, or from before a restart, so they need not be held here.
        is_synchronized says whether a peer has confirmed time_ns.
        """
        count = max((time_ns - self._phase_ns) // FRAME_PERIOD_NS + 1 - answer.first_frame, 0)
        later_outcomes = answer.outcomes[count:]
        if not later_outcomes or any(map(has_any_result, later_outcomes)):
            return answer  # With a result, this node's clock is behind.
        lead_ns = self._get_capture_ns(answer.first_frame + len(answer.outcomes) - 1) - time_ns
        if not is_synchronized and lead_ns > _MAX_EARLY_NS:
            return answer  # Likewise.
        hidden_status = ReadStatus.NOT_YET if is_synchronized else ReadStatus.UNKNOWN
        status = ReadStatus.FOUND if count else hidden_status
        return answer._replace(status=status, outcomes=answer.outcomes[:count])

    def _update_deadline(self) -> None:
        self.deadline_ns = NEVER_NS
        if self._held:
            self.deadline_ns = self._get_capture_ns(self._held[0].frame) + _LATEST_RELEASE_OFFSET_NS

    def _get_capture_ns(self, frame: int) -> int:
        return frame * FRAME_PERIOD_NS + self._phase_ns
