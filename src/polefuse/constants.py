"""Limits and timings that poles, servers and checkers must agree on."""

from typing import Final

# Programs that differ in one of these cannot work together; tests/test_formats.py guards them.
POLE_PROTOCOL_VERSION: Final = 7
# Accepted too. They ignore challenges, and 4 and 5 also the end of a HelloReply.
PREVIOUS_POLE_PROTOCOL_VERSIONS: Final = (4, 5, 6)
LEGACY_POLE_PROTOCOL_VERSION: Final = 3  # nodes accept it too; it differs in the upload cipher
PEER_PROTOCOL_VERSION: Final = 7  # also covers the configuration and the admin endpoints

MILLISECOND_NS: Final = 1_000_000
SECOND_NS: Final = 1_000_000_000

FRAME_PERIOD_NS: Final = 100 * MILLISECOND_NS
FRAMES_PER_SECOND: Final = SECOND_NS // FRAME_PERIOD_NS
FRAME_PERIOD_S: Final = FRAME_PERIOD_NS / SECOND_NS

# Offsets from a frame's capture time.
LATEST_CLOSE_NS: Final = 120 * MILLISECOND_NS
DEADLINE_NS: Final = 250 * MILLISECOND_NS
assert LATEST_CLOSE_NS < DEADLINE_NS

# The register of frame f holds the plan and the owner of frame f + PLAN_LEAD_FRAMES.
PLAN_LEAD_FRAMES: Final = 3
# That plan may also grant some poles this many frames after it, up to f + PLAN_HORIZON_FRAMES.
GRANT_WINDOW_FRAMES: Final = 5
PLAN_HORIZON_FRAMES: Final = PLAN_LEAD_FRAMES + GRANT_WINDOW_FRAMES
# An intersection abstains unless one of its own poles was fused within this many frames.
EVIDENCE_WINDOW_FRAMES: Final = 3
REPLICA_COUNT: Final = 3

TOKENS_PER_POLE: Final = 64
MAX_POLES_PER_INTERSECTION: Final = 8

IP_UDP_HEADER_BYTES: Final = 28
IPV6_EXTRA_HEADER_BYTES: Final = 20
# Wire bytes include IP_UDP_HEADER_BYTES.
MAX_DATAGRAM_WIRE_BYTES: Final = 1200
MAX_HELLO_WIRE_BYTES: Final = 96

CLASS_NAMES: Final = ("car", "truck", "bus", "cyclist", "pedestrian")
CLASS_COUNT: Final = len(CLASS_NAMES)
CAR, TRUCK, BUS, CYCLIST, PEDESTRIAN = range(CLASS_COUNT)

# Accuracy counts the objects within this distance of an intersection's centre.
SCORED_RADIUS_M: Final = 40.0
# An object with this score is counted, and by default may request priority.
CONFIDENT_OBJECT_SCORE: Final = 0.7

MODALITY_NAMES: Final = ("camera", "radar", "microphone")
CAMERA, RADAR, MICROPHONE = range(len(MODALITY_NAMES))


def compute_budget_bytes(budget_mbit_s: float) -> int:
    """Return the wire bytes per frame that budget_mbit_s allows."""
    return round(budget_mbit_s * 1_000_000) // (8 * FRAMES_PER_SECOND)
