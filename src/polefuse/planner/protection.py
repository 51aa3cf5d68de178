"""Spends budget that no token needs on protection against loss."""

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MAX_DATAGRAM_WIRE_BYTES
from polefuse.jit import kernel
from polefuse.wire.plan import Plan
from polefuse.wire.sizes import PROTECTION_REPEAT


@kernel
def add_repeats(plan: Plan, poles: NDArray[np.int64], budget_bytes: int) -> None:
    """Repeat the first datagram of poles, in their order, while budget_bytes allows."""
    for byte_limit in plan.byte_limits:
        budget_bytes -= byte_limit
    for pole in poles:
        repeat_bytes = min(plan.byte_limits[pole], MAX_DATAGRAM_WIRE_BYTES)
        budget_bytes -= repeat_bytes
        if budget_bytes < 0:
            break
        plan.byte_limits[pole] += repeat_bytes
        plan.protections[pole] = PROTECTION_REPEAT
