"""Predicts the slots to the planned frame and weighs their uncertainty."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S, PLAN_LEAD_FRAMES
from polefuse.fusion.interface import SlotView
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.parameters import LossWeights
from polefuse.planner.value import TARGET, Record, Records, reset_loss_reduction

# [slot, frame % PLAN_LEAD_FRAMES]: what a plan that is not fused yet is expected to add to a slot.
PENDING: Final = np.dtype(
    [("frame", "i8"), ("object_id", "i8"), ("information", "f4", 3), ("miss_probability", "f4")],
    align=True,
)
_RELEVANCE_HORIZON_S: Final = 1.0


@internal_kernel
def _predict_covariance(
    target: Record,
    covariance: NDArray[np.float32],
    velocity_noise_m2_s3: float,
    lead_s: float,
    weights: LossWeights,
) -> tuple[float, float, float]:
    """Set target's covariance; return that between its position and that at the hazard horizon."""
    position_trace = covariance[0, 0] + covariance[1, 1]
    velocity_trace = covariance[2, 2] + covariance[3, 3] + 1e-9
    cross_scale_s = weights.velocity_correlation * math.sqrt(position_trace / velocity_trace)
    for component, (row, column) in enumerate(((0, 0), (0, 1), (1, 1))):
        noise = velocity_noise_m2_s3 if row == column else 0.0
        velocity = covariance[row + 2, column + 2]
        cross = cross_scale_s * velocity
        position = covariance[row, column] + lead_s * (2 * cross + lead_s * velocity)
        position += noise * lead_s**3 / 3
        cross += lead_s * velocity + noise * lead_s**2 / 2
        target["covariance"][component] = position
        target["loss_weight"][component] = position + weights.hazard_horizon_s * cross
    return target["loss_weight"][0], target["loss_weight"][1], target["loss_weight"][2]


@internal_kernel
def _add_weighted_square(target: Record, xx: float, xy: float, yy: float, weight: float) -> None:
    target["loss_weight"][0] += weight * (xx * xx + xy * xy)
    target["loss_weight"][1] += weight * xy * (xx + yy)
    target["loss_weight"][2] += weight * (yy * yy + xy * xy)


@internal_kernel
def _weigh_target(
    target: Record, slots: SlotView, relevance: float, lead_s: float, weights: LossWeights
) -> None:
    slot = target["slot"]
    classes = slots.class_probabilities[slot]
    class_weight, class_uncertainty = 0.0, 0.0
    for index in range(CLASS_COUNT):
        class_weight += weights.class_weights[index] * classes[index]
        class_uncertainty += weights.class_weights[index] * classes[index] * (1 - classes[index])
    existence = slots.existence[slot]
    conflict = weights.forecast_weight * slots.hazard_forecast[slot] ** weights.forecast_exponent
    conflict += (
        weights.proximity_weight * slots.hazard_proximity[slot] ** weights.proximity_exponent
    )

    horizon_xx, horizon_xy, horizon_yy = _predict_covariance(
        target,
        slots.covariances[slot],
        slots.velocity_noise_m2_s3[slot],
        lead_s,
        weights,
    )
    xx, xy, yy = target["covariance"][0], target["covariance"][1], target["covariance"][2]
    relevance *= existence**weights.existence_exponent
    scale = relevance / (1 + (xx + yy) / weights.saturation_variance_m2)
    position_weight = class_weight * (xx + yy) ** weights.variance_exponent
    horizon_weight = weights.velocity_weight * class_weight + weights.hazard_weight * conflict
    target["loss_weight"][:] = 0
    _add_weighted_square(target, xx, xy, yy, scale * position_weight)
    _add_weighted_square(target, horizon_xx, horizon_xy, horizon_yy, scale * horizon_weight)

    existence_uncertainty = weights.existence_weight * (1 - existence)
    existence_uncertainty += weights.staleness_weight * slots.frames_since_update[slot]
    existence_uncertainty *= class_weight + weights.hazard_identity_weight * conflict
    target["class_loss"] = relevance * weights.class_weight * class_uncertainty
    target["identity_loss"] = relevance * (
        existence_uncertainty + weights.hazard_token_value * conflict
    )


@internal_kernel
def _add_pending(target: Record, pending: Records, frame: int, discount: float) -> None:
    """Count the tokens that were granted for the frames before frame and are not fused yet."""
    target["miss_probability"] = 1
    for entry in pending:
        age = frame - entry["frame"]
        if entry["object_id"] == target["object_id"] and 0 < age < PLAN_LEAD_FRAMES:
            weight = discount**age
            for component in range(3):
                target["information"][component] += weight * entry["information"][component]
            target["miss_probability"] *= 1 - weight * (1 - entry["miss_probability"])
    target["identity_loss"] *= target["miss_probability"]
    target["class_loss"] *= target["miss_probability"]
    reset_loss_reduction(target)


@kernel
def build_targets(
    slots: SlotView,
    intersection_xy_m: NDArray[np.float64],
    pending: Records,
    frame: int,
    lead_frames: int,
    weights: LossWeights,
) -> tuple[Records, NDArray[np.float64]]:
    """Return the targets, and the expected object count of each intersection."""
    is_planned = slots.is_active & (slots.existence >= weights.min_existence)
    planned_slots = np.flatnonzero(is_planned)
    targets = np.zeros(len(planned_slots), TARGET)
    object_counts = np.zeros(len(intersection_xy_m))
    lead_s = lead_frames * FRAME_PERIOD_S
    for position, slot in enumerate(planned_slots):
        target, row, state = targets[position], slots.intersection_rows[slot], slots.states[slot]
        target["slot"], target["object_id"] = slot, slots.object_ids[slot]
        x_m = state[0] + lead_s * state[2] - intersection_xy_m[row, 0]
        y_m = state[1] + lead_s * state[3] - intersection_xy_m[row, 1]
        later_x_m = x_m + _RELEVANCE_HORIZON_S * state[2]
        later_y_m = y_m + _RELEVANCE_HORIZON_S * state[3]
        radius_m = math.sqrt(min(x_m**2 + y_m**2, later_x_m**2 + later_y_m**2))
        relevance = 1.0 if radius_m <= weights.relevant_radius_m else weights.outside_weight
        object_counts[row] += relevance * slots.existence[slot]
        _weigh_target(target, slots, relevance, lead_s, weights)
        _add_pending(target, pending[slot], frame, weights.pending_discount)
    return targets, object_counts


@kernel
def record_pending(pending: Records, before: Records, after: Records, frame: int) -> None:
    """Store what the plan of frame added to each target."""
    for index in range(len(after)):
        old, new = before[index], after[index]
        entry = pending[new["slot"], frame % PLAN_LEAD_FRAMES]
        entry["frame"], entry["object_id"] = frame, new["object_id"]
        for component in range(3):
            added = new["information"][component] - old["information"][component]
            entry["information"][component] = added
        entry["miss_probability"] = new["miss_probability"] / max(old["miss_probability"], 1e-9)
