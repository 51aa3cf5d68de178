"""The interface between SectorPlanner and the policy that chooses tokens."""

from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.interface import SlotView
from polefuse.planner.observations import FrameBatch
from polefuse.planner.token_history import Summaries
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan


class PlanRequest(NamedTuple):
    """The inputs of one frame's plan."""

    frame: int
    lead_frames: int  # from the newest fused frame
    budget_bytes: int
    arrival_probabilities: NDArray[np.float64]  # [pole]; 0 for a pole that must get no grant
    pole_weights: NDArray[np.float32]  # [pole], the weight of its tokens in fusion
    slots: SlotView
    tracked_tokens: Records  # [pole, token], TRACKED_TOKEN


class Feedback(NamedTuple):
    """What one fused frame showed."""

    batch: FrameBatch
    summaries: Summaries
    slots: SlotView
    tracked_tokens: Records  # [pole, token], after this frame


class Policy(Protocol):
    """Chooses the tokens, rates and hints of a plan. SectorPlanner adds the send times."""

    def draft_plan(self, request: PlanRequest) -> tuple[Plan, NDArray[np.int64]]:
        """Return a plan within request.budget_bytes, and the bytes each pole is likely to send."""
        ...

    def observe_frame(self, feedback: Feedback) -> None:
        """Learn from a fused frame."""
        return None

    def observe_late_tokens(
        self, frame: int, is_received: NDArray[np.bool_], tracked_tokens: Records, slots: SlotView
    ) -> None:
        """Learn from the tokens is_received[pole, token] that arrived after frame closed."""
        return None
