"""The value of a token: the expected reduction of its slot's task-weighted uncertainty.

A slot has predicted position covariance P and loss weight G. Tokens with total position
information J reduce its loss by tr(G (P + J^-1)^-1). Each token arrives only with some
probability, so the reduction is evaluated at the mean of J given that at least one arrives.
"""

from typing import Any, Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, kernel

Record: TypeAlias = Any
Records: TypeAlias = NDArray[Any]
Symmetric: TypeAlias = tuple[float, float, float]  # a symmetric 2x2 matrix: xx, xy, yy

NOT_GRANTED: Final = -1

# One per active slot, predicted to the planned frame.
TARGET: Final = np.dtype(
    [
        ("slot", "i8"),
        ("object_id", "i8"),
        ("covariance", "f8", 3),  # P
        ("loss_weight", "f8", 3),  # G
        ("information", "f8", 3),  # expected J of the tokens granted so far
        ("miss_probability", "f8"),  # that none of those tokens arrives
        ("loss_reduction", "f8"),  # expected from those tokens
        ("identity_loss", "f8"),  # from the uncertainty about existence, heading and speed
        ("class_loss", "f8"),  # from the uncertainty about class, which only a camera removes
    ],
    align=True,
)

# One per tracked token whose slot is a target.
CANDIDATE: Final = np.dtype(
    [
        ("target", "i4"),
        ("token_index", "i2"),
        ("rate_index", "i2"),  # or NOT_GRANTED
        ("detection_probability", "f4"),
        ("has_camera", "?"),
        ("covariance", "f4", 3),  # of the unquantized measurement
        ("independence", "f4"),  # fraction of its information that earlier tokens did not carry
        ("gain", "f4"),  # when it was granted, given that the pole detects the slot
        ("gain_per_byte_bound", "f4"),  # of its next rate; gains only fall as grants accumulate
    ],
    align=True,
)


@internal_kernel
def _compute_loss_reduction(target: Record, added: Symmetric, miss_probability: float) -> float:
    arrival_probability = max(1 - miss_probability, 1e-6)
    j_xx = (target["information"][0] + added[0]) / arrival_probability
    j_xy = (target["information"][1] + added[1]) / arrival_probability
    j_yy = (target["information"][2] + added[2]) / arrival_probability
    p, g = target["covariance"], target["loss_weight"]
    j_determinant = j_xx * j_yy - j_xy * j_xy
    # (P + J^-1)^-1 = (J + det(J) adj(P)) / (1 + tr(P J) + det(P) det(J))
    numerator = g[0] * j_xx + 2 * g[1] * j_xy + g[2] * j_yy
    numerator += j_determinant * (g[0] * p[2] - 2 * g[1] * p[1] + g[2] * p[0])
    denominator = 1 + p[0] * j_xx + 2 * p[1] * j_xy + p[2] * j_yy
    denominator += j_determinant * (p[0] * p[2] - p[1] * p[1])
    return float(arrival_probability * numerator / denominator)


@internal_kernel
def _compute_information(candidate: Record, added_variance_m2: float, scale: float) -> Symmetric:
    xx = candidate["covariance"][0] + added_variance_m2
    xy = float(candidate["covariance"][1])
    yy = candidate["covariance"][2] + added_variance_m2
    factor = scale * candidate["independence"] / (xx * yy - xy * xy)
    return yy * factor, -xy * factor, xx * factor


@internal_kernel
def reset_loss_reduction(target: Record) -> None:
    """Recompute loss_reduction from the target's information and miss_probability."""
    target["loss_reduction"] = _compute_loss_reduction(
        target, (0.0, 0.0, 0.0), target["miss_probability"]
    )


@kernel
def evaluate_next_rate(
    target: Record,
    candidate: Record,
    rate_variances_m2: tuple[float, float],
    arrival_probability: float,
    identity_fraction: float,
    min_gain: float,
) -> float:
    """Return the gain of the candidate's next rate, given detection; apply it from min_gain.

    rate_variances_m2 holds the quantization variance of the current rate and of the next.
    """
    probability = arrival_probability * candidate["detection_probability"]
    added = _compute_information(candidate, rate_variances_m2[1], probability)
    miss_probability, identity_gain, class_gain = target["miss_probability"], 0.0, 0.0
    if candidate["rate_index"] == NOT_GRANTED:
        miss_probability *= 1 - probability
        fraction = identity_fraction * candidate["independence"]
        identity_gain = target["identity_loss"] * probability * fraction
        class_gain = target["class_loss"] * probability * fraction * candidate["has_camera"]
    else:
        current = _compute_information(candidate, rate_variances_m2[0], probability)
        added = added[0] - current[0], added[1] - current[1], added[2] - current[2]
    loss_reduction = _compute_loss_reduction(target, added, miss_probability)
    gain = max(loss_reduction - target["loss_reduction"], 0.0) + identity_gain + class_gain
    gain /= candidate["detection_probability"]
    if gain >= min_gain:
        for component in range(3):
            target["information"][component] += added[component]
        target["miss_probability"] = miss_probability
        target["loss_reduction"] = loss_reduction
        target["identity_loss"] -= identity_gain
        target["class_loss"] -= class_gain
    return float(gain)
