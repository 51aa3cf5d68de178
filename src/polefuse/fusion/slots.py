"""The record layouts of slots and of their network inputs and outputs."""

import mmap
from typing import Any, Final, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import DTypeLike, NDArray

from polefuse.constants import CLASS_COUNT
from polefuse.jit import internal_kernel
from polefuse.simd.lanes import prefetch_record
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

# The entries of position and velocity come first.
KINEMATIC_ENTRY_COUNT: Final = 10
# No measurement involves both the components before HEADING and the others, so an information
# matrix stores the triangles of two diagonal blocks.
INFORMATION_ENTRY: Final = ENTRY.copy()
INFORMATION_ENTRY[HEADING:, HEADING:] = ENTRY[HEADING, 0] + ENTRY[:2, :2]
INFORMATION_ENTRY_COUNT: Final = int(INFORMATION_ENTRY[-1, -1]) + 1

MODE_COUNT: Final = 5
REST_MODE, STEADY_MODE, ACCELERATING_MODE, TURNING_MODE, FREE_MODE = _list_indices(MODE_COUNT)
# A row of SlotTable.modes holds each mode's state and covariance, then the mode probabilities.
GAUSSIAN_WIDTH: Final = STATE_SIZE + ENTRY_COUNT
PROBABILITY_COLUMN: Final = MODE_COUNT * GAUSSIAN_WIDTH
MODE_ROW_WIDTH: Final = 15 * LANE_COUNT
assert PROBABILITY_COLUMN + MODE_COUNT <= MODE_ROW_WIDTH

MAX_LINKS: Final = 8
NO_LINK: Final = -1
NO_CLASS: Final = -1
# A pole may report an object once with its camera, alone or merged with radar, and once with its
# radar alone.
SENSORS_PER_POLE: Final = 2
# A token from these log-odds is likelier real than false, with a margin for quantization.
LIKELY_LOG_ODDS: Final = -0.2
# The class frequencies that the networks' corrections are relative to.
CLASS_PRIOR: Final = np.array([0.45, 0.06, 0.04, 0.1, 0.35])

# In all records, positions are relative to the mean of the sector's centres, which keeps float32
# precise, and frames are stored modulo 2 ** 32 (see count_frames). Fields are ordered so that each
# step loads one contiguous range.

# One pole's support of a slot.
LINK_DTYPE: Final = np.dtype(
    [
        ("first_frame", np.int32),  # of the oldest token
        ("frame", np.int32),  # of the newest token
        ("alive_frame", np.int32),  # when the pole was last known to have the candidate
        ("missed_frames", np.float32),  # expected count since alive_frame
        ("token_index", np.int16),  # of the newest token; used only to read a Coverage
        ("modality_mask", np.int8),  # of all its tokens
        ("sensor_mask", np.int8),  # bit i is set if sensor_index i had a token in `frame`
    ]
)

# What one sensor of one pole last measured of a slot, and its persistent errors for that slot.
SENSOR_TRACK_DTYPE: Final = np.dtype(
    [
        *((name, np.int32) for name in ("frame", "modality_mask")),
        *((name, np.float32) for name in ("age_s", "x_m", "y_m")),
        ("position_variance_m2", np.float32),  # trace
        *((name, np.float32) for name in ("heading_rad", "radial_speed_m_s")),
        *((name, np.float32) for name in ("range_bias_m", "bearing_bias_m")),
        ("size_counts", np.float32, 2),  # independent measurements
        ("log_sizes", np.float32, 2),  # their mean: length, width
        ("size_precisions", np.float32, 2),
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
        ("rest_probability", np.float32),
        ("length_sigma", np.float32),  # relative to length_m
        *((name, np.float32) for name in ("score", "existence", "length_m", "width_m")),
        ("class_probabilities", np.float32, CLASS_COUNT),
        ("class_index", np.int32),
    ]
)

# Inputs of the slot network, scaled to about unit size. Vectors are resolved along and across the
# slot's heading, so no input depends on the direction or shape of a road.
_TOKEN_FEATURE_NAMES: Final = (
    *("camera_count", "radar_count", "dual_count", "repeated_view_count", "new_link_count"),
    *("ambiguity", "objectness", "novelty", "position_surprise", "position_scatter"),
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
    *("missed_near_camera", "missed_far_camera", "missed_radar", "radar_exposure"),
    # The slot's strength and its surroundings.
    *("recent_pole_count", "age", "stronger_proximity", "weaker_proximity", "body_overlap"),
    *("crowding", "shared_pole_count", "flow_heading", "flow_weight", "pole_count"),
    "duplicate_evidence",
)
CONTEXT_DTYPE: Final = np.dtype([(name, np.float32) for name in _CONTEXT_NAMES])
_OWN_FEATURE_NAMES: Final = (
    *("residual_along", "residual_across", "token_precision", "bias_sigma"),
    # The slot's history.
    *("is_new", "staleness", "silence", "skipped_frames", "seed_log_odds", "is_seeded"),
    *(
        "lifetime",
        "missed_detections",
        "travel",
        "total_motion",
        "total_objectness",
        "mean_objectness",
    ),
    *("objectness_prior", "total_camera", "total_radar", "total_dual"),
    *("size_weight", "length", "width"),
    # The filter.
    *("has_heading", "speed", "slow_speed", "velocity_along", "velocity_across", "yaw_rate"),
    *("acceleration_along", "acceleration_across"),
    *("sigma_along", "sigma_across", "speed_sigma_along", "speed_sigma_across", "heading_sigma"),
    *("shift_along", "shift_across", "speed_shift_along", "speed_shift_across", "heading_shift"),
)
FEATURE_DTYPE: Final = np.dtype(
    [
        ("tokens", _TOKEN_FEATURE_DTYPE),
        ("context", CONTEXT_DTYPE),
        *((name, np.float32) for name in _OWN_FEATURE_NAMES),
        ("total_classes", np.float32, CLASS_COUNT),
        ("modes", np.float32, MODE_COUNT),
    ]
)
TOKEN_FEATURE_COUNT: Final = _TOKEN_FEATURE_DTYPE.itemsize // 4

# Sums over tokens, each weighted by its worth in independent measurements.
_EVIDENCE_DTYPE: Final = np.dtype(
    [
        ("classes", np.float32, CLASS_COUNT),
        *((name, np.float32) for name in ("objectness", "objectness_prior")),
        *((name, np.float32) for name in ("camera_weight", "radar_weight")),
        ("dual_weight", np.float32),  # tokens with both camera and radar
    ]
)
EVIDENCE_COUNT: Final = _EVIDENCE_DTYPE.itemsize // 4

# Sums over the tokens since the slot's last estimate. They do not depend on the tokens' order.
SUM_DTYPE: Final = np.dtype(
    [
        # The information matrix H' R^-1 H, and the vector H' R^-1 (z - H x) at the predicted state.
        ("information_matrix", np.float32, INFORMATION_ENTRY_COUNT),
        ("information_vector", np.float32, STATE_SIZE),
        ("features", _TOKEN_FEATURE_DTYPE),
        ("evidence", _EVIDENCE_DTYPE),
        ("position_precision", np.float32, 3),  # xx, xy, yy
        ("weighted_residual", np.float32, 2),  # precision times offset from the predicted position
        ("direction_evidence", np.float32),
        *((name, np.float32, 2) for name in ("size_precisions", "weighted_log_sizes")),
        ("heading_count", np.float32),
        ("step_excess", np.float32),  # how much more than expected the sensor's error changed
        ("padding", np.float32, 4),
    ]
)
SUM_WIDTH: Final = SUM_DTYPE.itemsize // 4
assert SUM_WIDTH % LANE_COUNT == 0

# Seven cache lines.
SLOT_DTYPE: Final = np.dtype(
    [
        ("is_active", np.bool_),
        ("is_deferred", np.bool_),  # see deferral.py
        ("is_clutter", np.bool_),
        ("link_count", np.int8),
        ("link_pole_rows", np.int16, LANE_COUNT),  # MAX_LINKS, padded to a vector
        ("object_id", np.uint32),
        *((name, np.int32) for name in ("intersection_row", "birth_frame", "estimate_frame")),
        ("update_frame", np.int32),  # the newest frame with a token
        ("alive_frame", np.int32),  # the newest frame with a token or a summary entry
        ("heading_frame", np.int32),  # the newest frame with a measured heading
        ("missed_detections", np.float32),  # expected camera detections since alive_frame
        ("seed_score", np.float32),  # 0 unless the slot was seeded from a decided outcome
        *((name, np.float32) for name in ("hazard_proximity", "hazard_forecast")),
        ("centre_distance_m", np.float32),  # see distant_areas.reduce_distance
        ("has_placeholder_heading", np.int32),  # see estimates._mark_placeholder_heading
        ("estimate", ESTIMATE_DTYPE),
        # The filter's heading is an axis. The object faces the opposite way if this is negative.
        ("direction_evidence", np.float32),
        *((name, np.float32) for name in ("cosine", "sine")),  # of the direction that it faces
        # The moments of the mixture of motion modes: predicted, until the tokens are applied.
        ("state", np.float32, STATE_SIZE),
        ("heading_variance", np.float32),
        ("bias_variance_m2", np.float32),  # per axis: the error that averaging cannot remove
        ("covariance", np.float32, KINEMATIC_ENTRY_COUNT),
        ("mean_log_odds", np.float32),  # of a real object; a moving average over its tokens
        ("coasted_s", np.float32),  # how far the moments are ahead of the motion modes
        ("support", np.float32),  # from its poles and its age; ranks it against a duplicate
        ("has_heading", np.int32),  # whether the motion modes hold a measured heading
        ("travel_m", np.float32),  # the largest distance from birth_xy_m
        ("evidence", _EVIDENCE_DTYPE),  # over the slot's life, with decay
        *((name, np.float32, 2) for name in ("size_precisions", "weighted_log_sizes")),
        ("birth_xy_m", np.float32, 2),
        ("moving_frames", np.float32),  # expected count
        # Expected detections by cameras that are known to face the slot and have never seen it.
        ("contradictions", np.float32),
        # A point that the slot pulls behind it, like a rear axle. See motion.py.
        ("trailing_xy_m", np.float32, 2),
        ("peak_speed_m_s", np.float32),  # a decaying maximum of its speed
        ("reversed_m", np.float32),  # see motion._limit_reversing
        ("has_axis", np.int32),  # whether a token or its motion has shown how its box lies
        ("has_doubtful_direction", np.int32),  # see existence/directions.py
        ("is_new_seed", np.int32),  # seeded from an object that had just appeared
        # The nearest stronger slot, and the evidence that both follow one object.
        ("primary_index", np.int32),
        ("duplicate_evidence", np.float32),
        # With detections, a stronger vehicle whose typical length would enclose it, or NO_SLOT.
        ("enclosing_index", np.int32),
        # With detections, existence/model.py sets these four.
        ("has_belief", np.int32),
        ("duplicate_index", np.int32),  # a slot that may follow the same road user, or NO_SLOT
        ("hidden_class_index", np.int32),  # of a road user that it may hide, or NO_CLASS
        ("doubt", np.float32),  # in [0, 1); see existence/ranking.py
        ("outdated_state", np.int32),  # see outdated_slots.py
        ("padding", np.float32, 5),
    ]
)
assert SLOT_DTYPE.itemsize == 7 * 64
_ESTIMATE_BYTES: Final = 3 * 64
_MOMENT_BYTES: Final = 5 * 64

# What the filter alone concludes. The slot network's outputs are corrections to it.
BASELINE_DTYPE: Final = np.dtype(
    [
        ("existence_log_odds", np.float32),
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
        ("corrections", np.float32, ERROR_COUNT),  # in units of the baseline's sigmas
        ("log_sigma_ratios", np.float32, ERROR_COUNT),
        ("class_logits", np.float32, CLASS_COUNT),
    ]
)

COUNTER_DTYPE: Final = np.dtype(
    [
        ("slot_limit", np.int64),  # every active slot has a lower index
        ("first_free_slot", np.int64),  # every slot with a lower index is active
        ("next_object_id", np.int64),  # see object_ids.py
        ("refused_birth_count", np.int64),
        ("publishable_count", np.int64),  # of Workspace.publishable_indices
        ("frame", np.int32),
        ("has_outdated_slots", np.int32),  # see outdated_slots.py
    ]
)


class SlotTable(NamedTuple):
    """All of a sector's slots."""

    slots: RecordArray  # [slot] of SLOT_DTYPE
    links: RecordArray  # [slot * MAX_LINKS + link] of LINK_DTYPE
    sensor_tracks: RecordArray  # [(slot * MAX_LINKS + link) * SENSORS_PER_POLE + sensor]
    modes: NDArray[np.float32]  # [slot, MODE_ROW_WIDTH]
    sums: RecordArray  # [slot] of SUM_DTYPE
    refused_birth_counts: NDArray[np.int64]  # [intersection], tokens of this frame without a slot
    counters: RecordArray  # [1] of COUNTER_DTYPE
    parameters: RecordArray  # [1] of PARAMETER_DTYPE
    distant_areas: RecordArray  # of distant_areas.AREA_DTYPE


def allocate_pages(count: int, dtype: DTypeLike) -> NDArray[Any]:
    """Return count zeros, whose pages become resident only when they are written.

    About a third of the slots are ever used. NumPy would clear reused memory, or take huge pages.
    """
    pages = mmap.mmap(-1, max(count * np.dtype(dtype).itemsize, 1), mmap.MAP_PRIVATE)
    return np.frombuffer(pages, dtype, count)


def allocate_slot_table(
    slot_count: int, intersection_count: int, parameters: RecordArray, distant_areas: RecordArray
) -> SlotTable:
    """Return slot_count inactive slots."""
    return SlotTable(
        allocate_pages(slot_count, SLOT_DTYPE),
        allocate_pages(slot_count * MAX_LINKS, LINK_DTYPE),
        allocate_pages(slot_count * MAX_LINKS * SENSORS_PER_POLE, SENSOR_TRACK_DTYPE),
        allocate_pages(slot_count, np.dtype((np.float32, MODE_ROW_WIDTH))),
        allocate_pages(slot_count, SUM_DTYPE),
        np.zeros(intersection_count, np.int64),
        np.zeros(1, COUNTER_DTYPE),
        parameters,
        distant_areas,
    )


@internal_kernel
def count_frames(earlier_frame: Value, frame: int) -> Value:
    """Return the difference of two frames that are stored modulo 2 ** 32."""
    return convert_to_int32(frame - earlier_frame)


@internal_kernel
def prefetch_flags(slots: RecordArray, index: int) -> None:
    """Start loading the cache line with a slot's flags, poles and frames. Any index is safe."""
    prefetch_record(slots, index, 1)


@internal_kernel
def prefetch_estimate(slots: RecordArray, index: int) -> None:
    """Start loading a slot's fields up to its estimate into the cache."""
    prefetch_record(slots, index, _ESTIMATE_BYTES)


@internal_kernel
def prefetch_moments(slots: RecordArray, index: int) -> None:
    """Start loading a slot's fields up to travel_m into the cache."""
    prefetch_record(slots, index, _MOMENT_BYTES)
