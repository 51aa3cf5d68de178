"""Predicts the slots to the planned frame, and estimates what their uncertainty costs."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S, PLAN_LEAD_FRAMES, SCORED_RADIUS_M
from polefuse.fusion.distant_areas import DistantAreas
from polefuse.fusion.interface import SlotView
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.distant_targets import describe_distant_targets
from polefuse.planner.networks import Weights, evaluate_network
from polefuse.planner.value import ACROSS, ALONG, ASPECT_COUNT, TARGET, Record, Records

# One per slot: what the planner remembers from its earlier plans.
SLOT_HISTORY: Final = np.dtype(
    [
        ("object_id", "i8"),
        ("first_frame", "i8"),
        ("frame", "i8"),  # of the newest plan
        # Expected from each plan that is not fused yet, the newest first.
        ("information", "f4", (PLAN_LEAD_FRAMES - 1, ASPECT_COUNT)),
        ("peak_forecast", "f4"),  # the decaying maximum of the hazard forecast
    ],
    align=True,
)
# The inputs of the slot network, each roughly within -2 to 2.
SLOT_FEATURES: Final = np.dtype(
    [
        *(
            (name, "f4")
            for name in ("bias", "supply", "existence", "log_absence", "class_uncertainty")
        ),
        *((name, "f4") for name in ("along_variance", "across_variance", "velocity_variance")),
        *((name, "f4") for name in ("speed", "staleness", "inverse_age")),
        *((name, "f4") for name in ("radius", "outside_distance")),
        *((name, "f4") for name in ("forecast", "log_forecast", "peak_forecast", "proximity")),
        ("pole_count", "f4"),
        ("classes", "f4", CLASS_COUNT),
        ("pending", "f4", ASPECT_COUNT),
    ],
    align=True,
)
SLOT_FEATURE_COUNT: Final = SLOT_FEATURES.itemsize // 4
_MIN_EXISTENCE: Final = 0.05  # a less probable slot is left out of the plan
_PREVIEW_S: Final = 0.5
_PEAK_DECAY: Final = 0.8  # per plan


@internal_kernel
def rotate_covariance(xx: float, xy: float, yy: float, rotation: complex) -> tuple[float, ...]:
    """Return xx, xy and yy after turning by the unit vector rotation."""
    anisotropy, mean = complex((xx - yy) / 2, xy) * rotation * rotation, (xx + yy) / 2
    return mean + anisotropy.real, anisotropy.imag, mean - anisotropy.real


@internal_kernel
def _describe_motion(
    features: Record, target: Record, slots: SlotView, centre_m: complex, lead_s: float
) -> None:
    state, covariance = slots.states[target["slot"]], slots.covariances[target["slot"]]
    velocity_m_s = complex(state[2] + 1e-6, state[3])
    speed_m_s = math.sqrt(velocity_m_s.real**2 + velocity_m_s.imag**2) + 1e-12
    target["direction"] = direction = velocity_m_s * (1 / speed_m_s)
    along_m2, _, across_m2 = rotate_covariance(
        covariance[0, 0], covariance[0, 1], covariance[1, 1], direction.conjugate()
    )
    velocity_m2_s2 = (covariance[2, 2] + covariance[3, 3]) / 2 + 1e-3
    target["variances_m2"][ALONG] = along_m2 + lead_s**2 * velocity_m2_s2
    target["variances_m2"][ACROSS] = across_m2 + lead_s**2 * velocity_m2_s2
    features["along_variance"] = 1 + math.log(np.float32(along_m2 + 1e-3)) / 2
    features["across_variance"] = 1 + math.log(np.float32(across_m2 + 1e-3)) / 2
    features["velocity_variance"] = 1 + math.log(np.float32(velocity_m2_s2)) / 2
    features["speed"] = math.sqrt(min(speed_m_s, 16.0)) / 2
    position_m = complex(state[0], state[1]) - centre_m + (lead_s + _PREVIEW_S) * velocity_m_s
    radius_m = min(math.sqrt(position_m.real**2 + position_m.imag**2), 1.5 * SCORED_RADIUS_M)
    features["radius"] = radius_m / 20 - 1
    features["outside_distance"] = max(radius_m - SCORED_RADIUS_M, 0.0) / 5


@internal_kernel
def _describe_identity(features: Record, slots: SlotView, slot: int) -> None:
    existence, best_probability = slots.existence[slot], 0.0
    for index in range(CLASS_COUNT):
        features["classes"][index] = math.sqrt(slots.class_probabilities[slot, index])
        best_probability = max(best_probability, slots.class_probabilities[slot, index])
    features["existence"] = 2 * existence - 2
    features["log_absence"] = 1 + math.log(np.float32(1.001 - existence)) / 3
    features["class_uncertainty"] = 3 * math.sqrt(max(1 - best_probability, 0.0))
    features["staleness"] = math.sqrt(min(slots.frames_since_update[slot], 36)) / 2


@internal_kernel
def _describe_history(
    features: Record, history: Record, slots: SlotView, slot: int, frame: int
) -> None:
    """Describe the hazard forecast and the earlier plans, and advance history to frame."""
    is_continued = history["object_id"] == slots.object_ids[slot]
    if not is_continued:
        history["object_id"], history["first_frame"] = slots.object_ids[slot], frame
    features["inverse_age"] = 10 / (5 + abs(frame - history["first_frame"]))
    forecast = slots.hazard_forecast[slot]
    history["peak_forecast"] = max(is_continued * _PEAK_DECAY * history["peak_forecast"], forecast)
    features["forecast"], features["proximity"] = 2 * forecast, slots.hazard_proximity[slot]
    features["log_forecast"] = math.log(np.float32(1 + 3000 * forecast)) / 3
    features["peak_forecast"] = math.log(np.float32(1 + 3000 * history["peak_forecast"])) / 3
    is_pending, information = is_continued and frame == history["frame"] + 1, history["information"]
    for aspect in range(ASPECT_COUNT):
        total = 0.0
        for age in range(PLAN_LEAD_FRAMES - 2, -1, -1):
            total += is_pending * information[age, aspect]
            information[age, aspect] = is_pending * information[age - 1, aspect] if age else 0.0
        features["pending"][aspect] = 2 * total / (1 + total)
    history["frame"] = frame


@kernel
def build_targets(
    slots: SlotView,
    pole_counts: NDArray[np.int8],
    intersection_xy_m: NDArray[np.float64],
    distant_areas: DistantAreas,
    histories: Records,
    weights: Weights,
    frames: tuple[int, int],
    token_count: float,
) -> tuple[Records, NDArray[np.float32], NDArray[np.float64]]:
    """Return the targets, their features [feature, target] and each intersection's object count.

    frames holds the newest fused and the planned frame, whose budget holds token_count tokens.
    """
    fused_frame, frame = frames
    planned_slots = np.flatnonzero(slots.is_active & (slots.existence >= _MIN_EXISTENCE))
    targets = np.zeros(len(planned_slots), TARGET)
    table = np.empty(len(planned_slots), SLOT_FEATURES)
    object_counts = np.zeros(len(intersection_xy_m))
    for position in range(len(targets)):
        slot = int(planned_slots[position])
        target, features, row = targets[position], table[position], slots.intersection_rows[slot]
        target["slot"], centre_m = slot, intersection_xy_m[row, 0] + 1j * intersection_xy_m[row, 1]
        _describe_motion(features, target, slots, centre_m, (frame - fused_frame) * FRAME_PERIOD_S)
        _describe_identity(features, slots, slot)
        _describe_history(features, histories[slot], slots, slot, frame)
        features["bias"], features["pole_count"] = 1, 3 / (1 + pole_counts[slot]) - 1
        object_counts[row] += slots.existence[slot] * (features["outside_distance"] < 1)
    factors = describe_distant_targets(distant_areas, slots, targets, table, object_counts)
    supply = math.log(min(max(token_count / (object_counts.sum() + 1), 0.1), 4.0))
    for features in table:
        features["supply"] = supply
    inputs = table.view(np.float32).reshape(-1, SLOT_FEATURE_COUNT).T.copy()
    outputs = evaluate_network(weights, inputs)
    for position, target in enumerate(targets):
        for aspect in range(ASPECT_COUNT):
            target["losses"][aspect] = factors[position] * math.exp(outputs[aspect, position])
            target["scales"][aspect] = math.exp(outputs[ASPECT_COUNT + aspect, position])
    return targets, inputs, object_counts


@kernel
def record_pending(histories: Records, targets: Records) -> None:
    """Store the information that the newest plan grants for each target."""
    for target in targets:
        for aspect in range(ASPECT_COUNT):
            histories[target["slot"]]["information"][0, aspect] = target["information"][aspect]
