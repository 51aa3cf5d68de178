"""The interface between UplinkPlanner and the policy that chooses tokens."""

from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.interface import SlotView
from polefuse.planner.observations import FrameBatch
from polefuse.planner.summaries import Summaries
from polefuse.planner.tracked_tokens import TrackedTokens
from polefuse.wire.plan import Plan


class PlanRequest(NamedTuple):
    """The inputs of one frame's plan."""

    frame: int
    lead_frames: int  # from the newest fused frame
    budget_bytes: int
    arrival_probabilities: NDArray[np.float64]  # [pole]; 0 for a pole that must get no grant
    pole_weights: NDArray[np.float32]  # [pole], the weight of its tokens in fusion
    slots: SlotView
    tracked_tokens: TrackedTokens
    extra_header_bytes: int  # see polefuse.wire.sizes
    # [pole], what its grant may add to budget_bytes if it has replaces_hello. None: no pole's.
    spare_hello_bytes: NDArray[np.int64] | None = None


class Feedback(NamedTuple):
    """What one fused frame showed."""

    batch: FrameBatch
    summaries: Summaries
    poles: slice  # the rows of batch and summaries that are the policy's own

    def select_rows(self, pole_rows: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the indices of those of pole_rows that are in poles."""
        return np.flatnonzero((pole_rows >= self.poles.start) & (pole_rows < self.poles.stop))


class Policy(Protocol):
    """Chooses the tokens, rates and hints of a radio sector. UplinkPlanner adds send times."""

    def draft_plan(self, request: PlanRequest) -> tuple[Plan, NDArray[np.int64]]:
        """Return a plan within request.budget_bytes, and the bytes each pole is likely to send."""
        ...

    def observe_grants(self, frame: int, is_granted: NDArray[np.bool_]) -> None:
        """Learn which poles another replica has granted for frame."""
        return None

    def observe_frame(self, feedback: Feedback) -> None:
        """Learn from a fused frame."""
        return None
