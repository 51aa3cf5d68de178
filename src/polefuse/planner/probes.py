"""Minimal grants for silent poles, which show when a pole is back."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import kernel
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan

# Hellos are rare at small budgets, so a pole is probed at these ages of its silence.
EARLY_PROBE_AGES: Final = (4, 15)
MAX_EARLY_PROBE_BUDGET_FRACTION: Final = 0.1
# It is also probed at this period, from spare budget and a reserved fraction.
PROBE_PERIOD_FRAMES: Final = 4
MAX_PERIODIC_PROBE_BUDGET_FRACTION: Final = 0.03


@kernel
def select_probes(
    links: Records, is_reachable: NDArray[np.bool_], frame: int, first_pole: int
) -> tuple[NDArray[np.int64], int]:
    """Return the poles to probe in frame, and how many of the first are early probes.

    The periodic probes follow in cyclic order from first_pole.
    """
    poles, count = np.empty(len(links), np.int64), 0
    early_count = 0
    for is_early_pass in (True, False):
        early_count = count
        for offset in range(len(links)):
            pole = (first_pole + offset) % len(links)
            age = frame - links[pole]["silent_since_frame"]
            is_early = age == EARLY_PROBE_AGES[0] or age == EARLY_PROBE_AGES[1]
            if is_early == is_early_pass and links[pole]["is_silent"] and is_reachable[pole]:
                poles[count], count = pole, count + 1
    periodic_count = (count - early_count + frame % PROBE_PERIOD_FRAMES) // PROBE_PERIOD_FRAMES
    return poles[: early_count + periodic_count], early_count


def count_reserved_probes(count: int, early_count: int, affordable_count: int) -> int:
    """Return how many of count probes precede all tokens, in a budget of affordable_count."""
    early_count = min(early_count, int(MAX_EARLY_PROBE_BUDGET_FRACTION * affordable_count))
    return min(count, early_count + int(MAX_PERIODIC_PROBE_BUDGET_FRACTION * affordable_count))


def add_probes(plan: Plan, poles: NDArray[np.int64], rate: int, wire_bytes: int) -> None:
    """Grant each of poles one token of rate, without a hint."""
    plan.byte_limits[poles], plan.send_offsets_ns[poles] = wire_bytes, 0
    plan.wildcard_counts[poles], plan.wildcard_rates[poles] = 1, rate
    plan.hints[poles], plan.hint_lengths[poles] = 0, 0
