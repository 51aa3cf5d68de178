"""One-token grants, which show when a silent pole is back and leave no pole without a grant."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAMES_PER_SECOND
from polefuse.jit import kernel
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan

# Hellos are rare at small budgets, so a pole is probed at these ages of its silence.
EARLY_PROBE_AGES: Final = (4, 15)
MAX_EARLY_PROBE_BUDGET_FRACTION: Final = 0.1
# From spare budget and a reserved fraction, a pole is also probed this long after its last grant.
SILENT_PERIOD_FRAMES: Final = 4
LIVE_PERIOD_FRAMES: Final = 5 * FRAMES_PER_SECOND
MAX_PERIODIC_PROBE_BUDGET_FRACTION: Final = 0.02


@kernel
def select_probes(
    links: Records, is_reachable: NDArray[np.bool_], frame: int, affordable_count: int
) -> tuple[NDArray[np.int64], int]:
    """Return the poles to probe in frame, and how many of the first precede all tokens.

    Early probes come first, and then the oldest grants. The budget holds affordable_count probes.
    """
    poles, count, early_count = np.empty(len(links), np.int64), 0, 0
    keys = np.empty(len(links), np.int64)
    for pole, link in enumerate(links):
        link["granted_frame"] = link["granted_frame"] or frame
        is_early = link["is_silent"] and frame - link["silent_since_frame"] in EARLY_PROBE_AGES
        period_frames = SILENT_PERIOD_FRAMES if link["is_silent"] else LIVE_PERIOD_FRAMES
        if is_reachable[pole] and (is_early or frame - link["granted_frame"] >= period_frames):
            key, position = (0 if is_early else link["granted_frame"]), count
            while position and keys[position - 1] > key:
                poles[position], keys[position] = poles[position - 1], keys[position - 1]
                position -= 1
            poles[position], keys[position] = pole, key
            count, early_count = count + 1, early_count + is_early
    early_count = min(early_count, math.ceil(MAX_EARLY_PROBE_BUDGET_FRACTION * affordable_count))
    # A fraction of a probe per frame becomes one probe in that fraction of the frames.
    mean_count = MAX_PERIODIC_PROBE_BUDGET_FRACTION * affordable_count
    periodic_count = int(mean_count * (frame + 1)) - int(mean_count * frame)
    return poles[:count], min(count, early_count + periodic_count, affordable_count)


@kernel
def add_probes(
    plan: Plan,
    links: Records,
    poles: NDArray[np.int64],
    frame: int,
    probe: tuple[int, int],
    budget_bytes: int,
) -> None:
    """Give those of poles without a grant a probe while budget_bytes allows; record all grants.

    probe holds the rate and the wire bytes of a probe.
    """
    rate, wire_bytes = probe
    for byte_limit in plan.byte_limits:
        budget_bytes -= byte_limit
    for pole in poles:
        if not plan.byte_limits[pole] and wire_bytes <= budget_bytes:
            budget_bytes -= wire_bytes
            plan.byte_limits[pole], plan.send_offsets_ns[pole] = wire_bytes, 0
            plan.wildcard_counts[pole], plan.wildcard_rates[pole] = 1, rate
            plan.hints[pole], plan.hint_lengths[pole] = 0, 0
    for pole, link in enumerate(links):
        if plan.byte_limits[pole]:
            link["granted_frame"] = frame
