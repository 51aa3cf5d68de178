"""What a plan expects of each pole, in the form that the radio estimates read."""

import math
from typing import Final

import numpy as np

from polefuse.jit import kernel
from polefuse.planner.hints import HINT_HEADER, HINT_HEADER_BYTES, decode_priority
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan

# One per pole.
UPLOAD: Final = np.dtype(
    [
        ("send_offset_ns", "i8"),
        ("value", "f4"),  # 0 for a pole without a grant, and for the probe of a silent pole
        ("is_granted", "?"),
        ("has_arrived", "?"),  # any of its datagrams
    ],
    align=True,
)


@kernel
def describe_uploads(plan: Plan, uploads: Records) -> None:
    """Fill uploads, the UPLOAD of each pole, from plan."""
    for pole, upload in enumerate(uploads):
        priority = plan.hints[pole, :HINT_HEADER_BYTES].view(HINT_HEADER)[0]["upload_priority"]
        upload["send_offset_ns"], upload["has_arrived"] = plan.send_offsets_ns[pole], False
        upload["is_granted"] = plan.byte_limits[pole] > 0
        # The greedy order credits a slot's first token with a gain that others can replace.
        has_value = priority > 0 and upload["is_granted"]
        upload["value"] = math.sqrt(decode_priority(priority)) if has_value else 0.0
