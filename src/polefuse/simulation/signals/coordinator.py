"""The cycle of a coordinated signal with two stages, and what priority may take from it."""

import math
from collections.abc import Collection
from typing import NamedTuple


class Coordination(NamedTuple):
    """The first stage is green at least from offset_s to offset_s + green_s in each cycle."""

    cycle_s: float
    green_s: float
    offset_s: float


class PriorityLimits(NamedTuple):
    """A coordinated priority strategy. journal/priority-policy.md has the tuning."""

    max_extension_s: float = 11.0  # of the first stage
    max_reduction_s: float = 2.0  # of the second stage's split
    queue_clearance_s: float = 4.0  # by which an early green precedes the arrival
    compensation_share: float = 0.5  # of an extension, which the second stage may add to its end
    transition_share: float = 0.2  # of an extension, by which the first stage next ends later


class Coordinator:
    """Decides when each stage ends. arrivals_s holds the requests' times of service desired."""

    def __init__(
        self,
        coordination: Coordination,
        limits: PriorityLimits,
        min_green_s: float,
        clearance_s: float,
        now_s: float,
    ) -> None:
        self._cycle_s, self._limits, self._clearance_s = coordination.cycle_s, limits, clearance_s
        self._split_s = coordination.cycle_s - coordination.green_s - 2 * clearance_s
        # The second stage can still have its minimum if the first yields this much later.
        self._permissive_s = max(self._split_s - min_green_s, 0) + 1
        self._yield_s = coordination.offset_s + coordination.green_s  # of this cycle, as planned
        self._yield_s += self._cycle_s * math.ceil(
            (now_s - self._permissive_s - self._yield_s) / self._cycle_s
        )
        self._shift_s = self._extension_s = 0.0
        self._held_s = -math.inf  # when a request last held the first stage

    def must_yield(self, arrivals_s: Collection[float], has_call: bool, now_s: float) -> bool:
        """Return whether the first stage ends. It is extended only for a bus that gets through."""
        limit_s = self._yield_s + self._limits.max_extension_s
        if now_s < limit_s and any(arrival_s <= limit_s for arrival_s in arrivals_s):
            self._held_s = now_s
            return False
        if now_s >= max(self._yield_s + self._permissive_s, self._held_s + 1):
            self._yield_s, self._shift_s = self._yield_s + self._cycle_s, 0.0
        if not has_call or now_s < self._yield_s + self._shift_s:
            return False
        self._extension_s = max(self._held_s - self._yield_s, 0)
        return True

    def must_force_off(self, arrivals_s: Collection[float], start_s: float, now_s: float) -> bool:
        """Return whether the second stage, green since start_s, ends although it has traffic."""
        limits = self._limits
        end_s = self._yield_s + self._clearance_s + self._split_s
        end_s += limits.compensation_share * self._extension_s
        if arrivals_s:
            needed_s = min(arrivals_s) - limits.queue_clearance_s - self._clearance_s
            end_s = min(end_s, max(needed_s, start_s + self._split_s - limits.max_reduction_s))
        return now_s >= end_s

    def end_cycle(self) -> None:
        """Record that the second stage has ended."""
        self._shift_s = self._limits.transition_share * self._extension_s
        self._yield_s += self._cycle_s
