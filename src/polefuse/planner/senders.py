"""What an upload is worth apart from its predicted tokens: discovery, wildcards and the floor."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import EVIDENCE_WINDOW_FRAMES
from polefuse.jit import kernel
from polefuse.planner.allocation import DEMAND, FLOOR_UPLOAD_COUNT, SENDER
from polefuse.planner.parameters import GrantRules
from polefuse.planner.value import Records

NEVER: Final = -(2**40)  # a frame number
# The value of discovery stops growing at this many frames since a pole's last upload.
MAX_DISCOVERY_AGE: Final = 30
# A pole that fusion excludes sends about this many tokens at this period, from which fusion can
# correct it or see that it has recovered. So does any pole after MAX_DISCOVERY_AGE without a grant.
CHECK_TOKEN_COUNT: Final = 20
CHECK_TOKEN_VALUE: Final = 1.0
CHECK_PERIOD_FRAMES: Final = 10
MIN_POLE_WEIGHT: Final = 1e-6
# Objects that an intersection is assumed to have beyond its slots.
UNKNOWN_OBJECT_COUNT: Final = 3.0

POLE_HISTORY: Final = np.dtype(
    [
        ("intersection_row", "i8"),
        ("granted_frame", "i8"),
        ("earlier_granted_frame", "i8"),
        ("answered_frame", "i8"),
    ]
)
assert FLOOR_UPLOAD_COUNT <= 2, "POLE_HISTORY holds a pole's two newest grants"


def create_pole_histories(intersection_rows: NDArray[np.int64]) -> Records:
    """Return the POLE_HISTORY of poles that have had no grant."""
    return np.array([(row, NEVER, NEVER, NEVER) for row in intersection_rows], POLE_HISTORY)


@kernel
def build_senders(
    histories: Records,
    arrival_probabilities: NDArray[np.float64],
    pole_weights: NDArray[np.float32],
    candidate_offsets: NDArray[np.int64],
    object_counts: NDArray[np.float64],
    frames: tuple[int, int],
    rules: GrantRules,
) -> tuple[Records, Records]:
    """Return the SENDER and DEMAND tables. frames holds the newest fused and the planned frame."""
    fused_frame, frame = frames
    senders, demands = np.zeros(len(histories), SENDER), np.zeros(len(object_counts), DEMAND)
    for row, demand in enumerate(demands):
        demand["missing_count"], demand["granted_frame"] = FLOOR_UPLOAD_COUNT, NEVER
        demand["presence_value"] = rules.abstain_value * (object_counts[row] + UNKNOWN_OBJECT_COUNT)
    for pole, history in enumerate(histories):
        sender, row = senders[pole], history["intersection_row"]
        sender["intersection_row"], sender["is_trusted"] = row, pole_weights[pole] > 0
        sender["first_candidate"] = candidate_offsets[pole]
        sender["end_candidate"] = candidate_offsets[pole + 1]
        probability = arrival_probabilities[pole] * max(pole_weights[pole], MIN_POLE_WEIGHT)
        is_pending = history["granted_frame"] > fused_frame
        upload_frame = history["granted_frame"] if is_pending else history["answered_frame"]
        age = min(max(frame - upload_frame, 1), MAX_DISCOVERY_AGE)
        exposure = (object_counts[row] + UNKNOWN_OBJECT_COUNT) * age
        # The count of new tokens is geometric, so wildcard k is used with probability decay**k.
        decay = 1 - 1 / (1 + rules.untracked_token_rate * exposure)
        sender["arrival_probability"], sender["wildcard_decay"] = probability, decay
        sender["discovery_value"] = rules.upload_age_value * probability * exposure * age
        sender["wildcard_value"] = rules.untracked_token_value * probability * decay
        period_frames = MAX_DISCOVERY_AGE if sender["is_trusted"] else CHECK_PERIOD_FRAMES
        sender["overdue_frames"] = max(frame - history["granted_frame"] - period_frames + 1, 0)
        if sender["is_trusted"] and history["granted_frame"] > demands[row]["granted_frame"]:
            demands[row]["granted_frame"] = history["granted_frame"]
        if sender["overdue_frames"]:
            sender["wildcard_decay"] = 1 - 2 / CHECK_TOKEN_COUNT
            sender["wildcard_value"] = CHECK_TOKEN_VALUE
        for granted_frame in (history["granted_frame"], history["earlier_granted_frame"]):
            if 0 < frame - granted_frame < EVIDENCE_WINDOW_FRAMES and sender["is_trusted"]:
                demands[row]["missing_count"] = max(demands[row]["missing_count"] - 1, 0)
                demands[row]["presence_value"] *= 1 - arrival_probabilities[pole]
    # A longer gap means a new planner or too small a budget. Two uploads per intersection would
    # spend the frame on headers.
    for demand in demands:
        if frame - demand["granted_frame"] > EVIDENCE_WINDOW_FRAMES:
            demand["missing_count"] = 1
    return senders, demands


@kernel
def record_grants(histories: Records, is_granted: NDArray[np.bool_], frame: int) -> None:
    """Add the grants of frame to histories."""
    for pole, history in enumerate(histories):
        if is_granted[pole] and frame > history["granted_frame"]:
            history["earlier_granted_frame"] = history["granted_frame"]
            history["granted_frame"] = frame


@kernel
def record_answers(
    histories: Records, pole_rows: NDArray[np.int64], first_row: int, frame: int
) -> None:
    """Add the uploads of pole_rows to histories, which start at first_row."""
    for row in pole_rows:
        if 0 <= row - first_row < len(histories):
            histories[row - first_row]["answered_frame"] = frame
