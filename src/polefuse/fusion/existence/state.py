"""The record layouts of the model: per sensor, per slot, and per pair of a slot and a sensor."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import CLASS_COUNT, FRAME_PERIOD_S
from polefuse.fusion.poles import BEARING_BIN_COUNT
from polefuse.fusion.slots import MAX_LINKS, SENSORS_PER_POLE, RecordArray, allocate_pages
from polefuse.simd.arrays import allocate_aligned, build_padded_dtype

MAX_VIEWS: Final = MAX_LINKS * SENSORS_PER_POLE
NO_VIEW: Final = -1
NO_TOKEN: Final = -1
RANGE_BIN_COUNT: Final = 8
FIELD_POLYGON_COUNT: Final = 8  # per kind of road user: one for each sensor of a pole
FIELD_CORNER_COUNT: Final = 12
CATEGORY_COUNT: Final = 2  # motor vehicles, and other road users
BELIEF_HISTORY_FIELDS: Final = ("corroboration", "motion_evidence")
VIEW_HISTORY_FIELDS: Final = ("mean_log_odds", "score_weight", "detection_counts")

# What has been learned about one sensor. Every sum decays, and is 0 after a start.
SENSOR_DTYPE: Final = build_padded_dtype(
    [
        # The cells of one bearing are one cache line.
        ("cell_counts", np.float32, (CATEGORY_COUNT, BEARING_BIN_COUNT, RANGE_BIN_COUNT, 2)),
        ("bearing_counts", np.float32, (CATEGORY_COUNT, BEARING_BIN_COUNT, 2)),
        ("token_frame", np.int32),  # the newest with a token
        ("image_frame", np.int32),  # the newest with an image
        ("has_tokens", np.bool_),  # whether it has ever sent one
        ("is_present", np.bool_),  # it has, or it is the first of a pole that has sent none
        ("has_image", np.bool_),  # in this frame
        ("period_s", np.float32),  # between its images
        ("period_count", np.float32),
        ("running_s", np.float32),  # covered by its images
        # The time and the images that the next two counts cover.
        *((name, np.float32) for name in ("observed_s", "image_count")),
        ("clutter_count", np.float32),  # false detections that did not recur
        ("transient_count", np.float32),  # false sources that have ended
        # Weight, sum and sum of squares of the log-odds of real detections; the first two of false.
        ("real_moments", np.float32, (CATEGORY_COUNT, 3)),
        ("false_moments", np.float32, 2),
        ("bias_moments", np.float32, 2),  # weight and sum of its squared persistent errors
        # Pairs are the opportunities for a hit, and the hits.
        ("repeat_counts", np.float32, 2),  # in the image after a hit
        ("reversal_counts", np.float32, 2),  # headings of driving vehicles, and reversed ones
        ("second_box_counts", np.float32, (CATEGORY_COUNT, 2)),  # beside a hit
        ("total_counts", np.float32, (CATEGORY_COUNT, 2)),
    ]
)

# What one pole has declared, for vehicles and for pedestrians.
FIELD_DTYPE: Final = np.dtype(
    [
        ("is_declared", np.bool_),  # by all of its sensors
        ("polygon_counts", np.int32, 2),
        # Pole-local. A shorter polygon repeats its last corner.
        ("corners_m", np.complex64, (2, FIELD_POLYGON_COUNT, FIELD_CORNER_COUNT)),
    ],
    align=True,
)

# What one sensor has reported about one slot.
VIEW_DTYPE: Final = np.dtype(
    [
        ("sensor_row", np.int32),  # pole row * SENSORS_PER_POLE + sensor index
        ("token_index", np.int32),  # of the newest token, or NO_TOKEN
        ("token_frame", np.int32),
        ("hit_frame", np.int32),  # the newest with a token or a summary entry
        # The probabilities that this frame's image has the slot, and that it lacks it.
        *((name, np.float32) for name in ("hit", "miss")),
        ("missed_count", np.float32),  # images since hit_frame
        ("detection_counts", np.float32, 2),  # its images up to hit_frame, and their hits
        ("joint_count", np.float32),  # its images with both the slot and a possible original
        ("mean_log_odds", np.float32),  # of its tokens
        ("score_weight", np.float32),  # the independent tokens in that mean
        ("reliability", np.float32),  # of its labels, from that mean, or 0; see classes.py
        ("support", np.float32),  # evidence that it follows the slot, and did not hit it by chance
        ("miss_evidence", np.float32),  # against a road user, from its recent images
        ("is_familiar", np.bool_),  # at its newest miss, it had seen that category there
        ("witness_percent", np.uint8),  # of miss_evidence; lower where it has seen little traffic
        ("label_evidence", np.float32, CLASS_COUNT),  # in seconds of labels; at least 0
        # Per axis: the stated variance of its newest token, and its sensor's scatter.
        *((name, np.float32) for name in ("variance_m2", "scatter_m2")),
        ("position_m", np.complex64),  # of its newest token
        ("residual_count", np.int32),  # the tokens in mean_residual_m
        ("mean_residual_m", np.complex64),  # from the slot's predicted positions
        ("residual_variance_m2", np.float32),  # per axis, of the tokens in that mean
    ],
    align=True,
)

BELIEF_DTYPE: Final = np.dtype(
    [
        ("is_active", np.bool_),
        ("contradicts_traffic", np.bool_),  # its first steps have
        ("is_confident", np.bool_),  # a sensor reports it like a road user, whatever others do
        ("is_echo", np.bool_),  # see echoes.py
        ("is_occluded", np.bool_),  # see occlusions.py
        ("view_count", np.int32),
        ("birth_frame", np.int32),
        ("inherited_age_s", np.float32),  # from a history, before birth_frame
        ("hit_frame", np.int32),  # the newest of its views'
        ("token_count", np.int32),
        ("owner_index", np.int32),  # the view with the most support
        ("clutter_log_odds", np.float32),  # that its tokens coincide by chance, without scores
        ("departure_evidence", np.float32),  # from the images since hit_frame
        ("corroboration", np.float32),  # the support of all views but the owner
        ("motion_evidence", np.float32),
        ("hit_rate", np.float32),  # recent hits per second, which ranks it against a duplicate
        ("distinct_evidence", np.float32),  # that it is not a neighbour's duplicate
        ("duplicate_log_odds", np.float32),
        ("peak_duplicate_probability", np.float32),
        ("seed_class_index", np.int32),  # NO_CLASS unless another owner has published it
        ("category", np.int32),  # 0 for a motor vehicle, and otherwise 1
        ("label_counts", np.float32, CLASS_COUNT),  # of its cameras' recent likely tokens
        ("miss_evidence", np.float32),  # of all views but the owner
        ("familiar_evidence", np.float32),  # the part of the views that are is_familiar, unlimited
        ("presumed_evidence", np.float32),  # miss_evidence, also of sensors that are no witnesses
        *((name, np.int16) for name in ("echo_count", "parted_count")),
        ("echo_evidence", np.float32),  # from its velocity; see echoes.py
        ("joint_frame", np.int32),  # the newest image with it and an enclosing vehicle
        ("real_probability", np.float32),
    ],
    align=True,
)

# What a previous owner knew of a standing slot, beyond its published object.
HISTORY_DTYPE: Final = np.dtype(
    [
        ("object_id", np.uint32),
        ("sensor_row", np.int32),  # of its owner view
        ("age_s", np.float32),  # 0 in the rows after the last history
        *((name, BELIEF_DTYPE[name]) for name in BELIEF_HISTORY_FIELDS),
        *((name, VIEW_DTYPE[name]) for name in VIEW_HISTORY_FIELDS),
    ]
)


class ModelState(NamedTuple):
    """The state of one sector."""

    sensors: RecordArray  # [pole * SENSORS_PER_POLE + sensor] of SENSOR_DTYPE
    fields: RecordArray  # [pole] of FIELD_DTYPE
    beliefs: RecordArray  # [slot] of BELIEF_DTYPE
    views: RecordArray  # [slot, MAX_VIEWS] of VIEW_DTYPE
    histories: RecordArray  # [slot count] of HISTORY_DTYPE, in no order
    belief_limit: NDArray[np.int64]  # [1]; every active belief has a lower index
    parameters: RecordArray  # [1]


def allocate_state(pole_count: int, slot_count: int, parameters: RecordArray) -> ModelState:
    """Return a state that has learned nothing."""
    sensors = allocate_aligned(pole_count * SENSORS_PER_POLE, SENSOR_DTYPE)
    sensors["period_s"] = FRAME_PERIOD_S
    return ModelState(
        sensors,
        np.zeros(pole_count, FIELD_DTYPE),
        np.zeros(slot_count, BELIEF_DTYPE),
        allocate_pages(slot_count * MAX_VIEWS, VIEW_DTYPE).reshape(-1, MAX_VIEWS),
        np.zeros(slot_count, HISTORY_DTYPE),
        np.zeros(1, np.int64),
        parameters,
    )
