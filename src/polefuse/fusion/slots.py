"""The record layouts of slots and of their network inputs and outputs."""

from typing import Any, Final, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT
from polefuse.jit import internal_kernel
from polefuse.simd.arrays import allocate_aligned
from polefuse.simd.vectors import LANE_COUNT, Value, convert_to_int32

# One element of a structured array. Kernels access its fields as attributes.
Record: TypeAlias = Any
RecordArray: TypeAlias = NDArray[Any]


def _list_indices(count: int) -> list[int]:
    """Return 0 to count - 1 as NumPy integers. Numba recompiles a kernel for each literal."""
    return list(np.arange(count))


# Indices of the filter state, in sector coordinates and SI units. Acceleration and yaw rate are
# means over the previous frame period.
STATE_SIZE: Final = 8
X, Y, VX, VY, AX, AY, HEADING, YAW_RATE = _list_indices(STATE_SIZE)


def _pack_symmetric_indices() -> NDArray[np.int64]:
    rows, columns = np.indices((STATE_SIZE, STATE_SIZE))
    larger = np.maximum(rows, columns)
    return np.asarray(larger * (larger + 1) // 2 + np.minimum(rows, columns))


# Only one triangle of a covariance is stored: entry i, j is covariance[ENTRY[i, j]].
ENTRY: Final = _pack_symmetric_indices()
ENTRY_COUNT: Final = STATE_SIZE * (STATE_SIZE + 1) // 2

MAX_LINKS: Final = 8
NO_LINK: Final = -1
# The class frequencies that the networks' corrections are relative to.
CLASS_PRIOR: Final = np.array([0.45, 0.06, 0.04, 0.1, 0.35])

# In all records, positions are relative to the mean of the sector's centres, which keeps float32
# precise, and frames are stored modulo 2 ** 32 (see count_frames). Fields are ordered so that each
# step loads one contiguous range.

# The newest token that one pole contributed to a slot.
LINK_DTYPE: Final = np.dtype(
    [
        *((name, np.int32) for name in ("frame", "heading_frame", "speed_frame")),
        ("alive_frame", np.int32),  # when the pole was last known to have the candidate
        *((name, np.int32) for name in ("token_index", "modality_mask")),
        ("missed_frames", np.float32),  # expected count since alive_frame
        *((name, np.float32) for name in ("x_m", "y_m", "heading_rad", "radial_speed_m_s")),
        ("position_variance_m2", np.float32),  # trace
    ]
)

# The published state: the filter state corrected by the slot network.
ESTIMATE_DTYPE: Final = np.dtype(
    [
        *((name, np.float32) for name in ("x_m", "y_m", "vx_m_s", "vy_m_s")),
        *((name, np.float32) for name in ("heading_rad", "cosine", "sine")),
        # Standard deviations along and across the heading.
        *((name, np.float32) for name in ("along_sigma_m", "across_sigma_m", "heading_sigma_rad")),
        *((name, np.float32) for name in ("along_sigma_m_s", "across_sigma_m_s")),
        ("rest_weight", np.float32),  # near 1 for a stationary object
        *((name, np.float32) for name in ("score", "existence", "length_m", "width_m")),
        ("class_probabilities", np.float32, CLASS_COUNT),
        ("class_index", np.int32),
    ]
)

# Inputs of the slot network, scaled to about unit size. Vectors are resolved along and across the
# slot's heading, so no input depends on the direction or shape of a road.
_TOKEN_FEATURE_NAMES: Final = (
    *("camera_count", "radar_count", "dual_count", "repeated_view_count", "new_link_count"),
    *("changed_index_count", "ambiguity", "objectness", "novelty", "position_surprise"),
    *("speed_surprise", "heading_surprise", "radial_speed", "heading_residual"),
    *("speed_residual_along", "speed_residual_across", "speed_weight_along"),
)
_TOKEN_FEATURE_DTYPE: Final = np.dtype(
    [
        ("token_classes", np.float32, CLASS_COUNT),
        *((name, np.float32) for name in _TOKEN_FEATURE_NAMES),
    ]
)
_CONTEXT_NAMES: Final = (
    # Poles without a token for the slot.
    *("alive_count", "absent_count", "unknown_count"),
    *("missed_near_camera", "missed_far_camera", "missed_radar"),
    # The slot's strength and its surroundings.
    *("recent_pole_count", "age", "stronger_proximity", "weaker_proximity", "body_overlap"),
    *("crowding", "shared_pole_count", "flow_heading", "flow_weight", "pole_count"),
)
CONTEXT_DTYPE: Final = np.dtype([(name, np.float32) for name in _CONTEXT_NAMES])
_OWN_FEATURE_NAMES: Final = (
    *("residual_along", "residual_across", "token_precision"),
    # The slot's history.
    *("is_new", "staleness", "silence", "skipped_frames", "seed_log_odds", "is_seeded"),
    *("total_objectness", "total_camera", "total_radar", "total_dual"),
    # The filter.
    *("has_heading", "speed", "slow_speed", "velocity_along", "velocity_across", "yaw_rate"),
    *("acceleration_along", "acceleration_across"),
    *("sigma_along", "sigma_across", "speed_sigma_along", "speed_sigma_across", "heading_sigma"),
    *("shift_along", "shift_across", "speed_shift_along", "speed_shift_across", "heading_shift"),
    *("rest_along", "rest_across", "rest_sigma"),
)
FEATURE_DTYPE: Final = np.dtype(
    [
        ("tokens", _TOKEN_FEATURE_DTYPE),
        ("context", CONTEXT_DTYPE),
        *((name, np.float32) for name in _OWN_FEATURE_NAMES),
        ("total_classes", np.float32, CLASS_COUNT),
    ]
)

# Sums over this frame's tokens. Matrices are stored as xx, xy, yy.
_SUM_DTYPE: Final = np.dtype(
    [
        ("features", _TOKEN_FEATURE_DTYPE),
        ("precision", np.float32, 3),
        ("information", np.float32, 2),  # precision times offset from rest_xy_m
    ]
)

# Nine cache lines.
SLOT_DTYPE: Final = np.dtype(
    [
        ("is_active", np.bool_),
        # The slot is almost certainly clutter, and skips the filter and the network this frame.
        ("is_dormant", np.bool_),
        ("link_count", np.int16),
        ("link_pole_rows", np.int16, LANE_COUNT),  # MAX_LINKS, padded to a vector
        ("object_id", np.uint32),
        *((name, np.int32) for name in ("intersection_row", "birth_frame", "estimate_frame")),
        ("update_frame", np.int32),  # the newest frame with a token
        ("alive_frame", np.int32),  # the newest frame with a token or a summary entry
        ("missed_detections", np.float32),  # expected camera detections since alive_frame
        ("seed_score", np.float32),  # 0 unless the slot was seeded from a decided outcome
        *((name, np.float32) for name in ("hazard_proximity", "hazard_forecast")),
        ("estimate", ESTIMATE_DTYPE),
        ("centre_distance_m", np.float32),
        ("has_heading", np.int32),
        *((name, np.float32) for name in ("cosine", "sine")),  # of the heading before the tokens
        ("state", np.float32, STATE_SIZE),
        ("covariance", np.float32, ENTRY_COUNT),
        # Sums over the slot's life, discounted for correlation in time.
        ("class_evidence", np.float32, CLASS_COUNT),
        *((name, np.float32) for name in ("objectness_evidence", "camera_weight", "radar_weight")),
        ("dual_weight", np.float32),  # tokens with both camera and radar
        ("sums", _SUM_DTYPE),
        # A second filter that assumes a stationary object.
        ("rest_xy_m", np.float32, 2),
        ("rest_covariance_m2", np.float32, 3),
        ("rest_frame", np.int32),
        ("predicted_state", np.float32, STATE_SIZE),  # before this frame's tokens
        ("padding", np.int32, 4),
    ]
)

# What the filter alone concludes. The slot network's outputs are corrections to it.
BASELINE_DTYPE: Final = np.dtype(
    [
        *((name, np.float32) for name in ("existence_log_odds", "rest_along_m", "rest_across_m")),
        *((name, np.float32) for name in ("along_m_s", "across_m_s")),
        ("sigmas", np.float32, 5),  # indexed by the *_ERROR constants
        ("class_logits", np.float32, CLASS_COUNT),
    ]
)
ERROR_COUNT: Final = 5
ALONG_ERROR, ACROSS_ERROR, SPEED_ALONG_ERROR, SPEED_ACROSS_ERROR, HEADING_ERROR = _list_indices(
    ERROR_COUNT
)

OUTPUT_DTYPE: Final = np.dtype(
    [
        ("existence_log_odds", np.float32),
        ("precise_log_odds", np.float32),  # that the position error is under 1 m
        ("rest_log_odds", np.float32),
        ("corrections", np.float32, ERROR_COUNT),  # in units of the baseline's sigmas
        ("log_sigma_ratios", np.float32, ERROR_COUNT),
        ("class_logits", np.float32, CLASS_COUNT),
    ]
)

COUNTER_DTYPE: Final = np.dtype(
    [
        ("slot_limit", np.int64),  # every active slot has a lower index
        ("first_free_slot", np.int64),  # every slot with a lower index is active
        ("next_object_id", np.int64),
        ("ids_per_frame", np.int64),  # next_object_id is at least this times the frame
        ("refused_birth_count", np.int64),
        ("frame", np.int32),
    ]
)


class SlotTable(NamedTuple):
    """All of a sector's slots."""

    slots: RecordArray  # [slot] of SLOT_DTYPE
    links: RecordArray  # [slot * MAX_LINKS + link] of LINK_DTYPE
    counters: RecordArray  # [1] of COUNTER_DTYPE
    parameters: RecordArray  # [1] of PARAMETER_DTYPE


def allocate_slot_table(slot_count: int, parameters: RecordArray) -> SlotTable:
    """Return slot_count inactive slots."""
    return SlotTable(
        allocate_aligned(slot_count, SLOT_DTYPE),
        allocate_aligned(slot_count * MAX_LINKS, LINK_DTYPE),
        np.zeros(1, COUNTER_DTYPE),
        parameters,
    )


@internal_kernel
def count_frames(earlier_frame: Value, frame: int) -> Value:
    """Return the difference of two frames that are stored modulo 2 ** 32."""
    return convert_to_int32(frame - earlier_frame)
