"""The record layouts of calibration. A point or a vector in the plane is a complex number."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MAX_POLES_PER_INTERSECTION, TOKENS_PER_POLE
from polefuse.fusion.poles import BEARING_BIN_COUNT
from polefuse.fusion.slots import RecordArray
from polefuse.simd.vectors import LANE_COUNT

# The columns of an error vector, named in priors.PolePrior. Each is true minus assumed.
ERROR_COUNT: Final = 7
X, Y, HEADING, LATENCY, RANGE_SCALE, RANGE_OFFSET, SURFACE_SHARE = range(ERROR_COUNT)

# A group is the poles of one intersection, and a member is an index into them.
MAX_MEMBERS: Final = MAX_POLES_PER_INTERSECTION
# The row of an error matrix that holds the deviation from their priors which all members share.
COMMON: Final = MAX_MEMBERS
ERRORS_SHAPE: Final = (MAX_MEMBERS + 1, ERROR_COUNT)
MAX_UNKNOWNS: Final = MAX_MEMBERS * ERROR_COUNT
MAX_SCENE_ROWS: Final = MAX_MEMBERS * TOKENS_PER_POLE
MAX_PAIRS: Final = 8192
MAX_SIGHTING_AGE_FRAMES: Final = 8
MAX_FAST_TOKENS: Final = 8
HISTORY_LENGTH: Final = 64
VOTE_BIN_COUNT: Final = 720
HISTORY_SIGHTING_COUNT: Final = TOKENS_PER_POLE
# Poles detect the categories of road users up to different ranges, which ascend in this order.
CATEGORY_COUNT: Final = 3
PEDESTRIAN_CATEGORY, CYCLIST_CATEGORY, VEHICLE_CATEGORY = range(CATEGORY_COUNT)

# One token without the estimated errors of its pole, in the axes that the survey implies.
SIGHTING_DTYPE: Final = np.dtype(
    [
        ("direction", np.complex64),  # from the pole, of unit length
        ("velocity_m_s", np.complex64),  # of its slot, or the radial speed if it has none
        ("frame", np.int64),
        *((name, np.int32) for name in ("slot_index", "token_index")),
        *((name, np.float32) for name in ("range_m", "radial_m2", "tangential_m2")),
        ("sensor_share", np.float32),  # of the position variance; the rest is quantization noise
        ("velocity_m2_s2", np.float32),  # variance per axis
        ("reported_age_s", np.float32),
        ("surface_m", np.float32),  # from the object's centre to its edge, towards the pole
        ("length_m", np.float32),  # of its slot, or 0
        ("vehicle_probability", np.float32),
        ("existence", np.float32),  # of its slot, or 0
        ("category", np.int32),
        ("has_velocity", np.bool_),  # velocity_m_s is that of its slot
    ],
    align=True,
)

# One pole's sightings of a past frame, in the axes that the survey implies. See history.py.
SAMPLE_DTYPE: Final = np.dtype(
    [
        ("offsets_m", np.complex64, HISTORY_SIGHTING_COUNT),  # from the pole
        ("velocities_m_s", np.complex64, HISTORY_SIGHTING_COUNT),  # 0 unless it is known to move
        *((name, np.float32, HISTORY_SIGHTING_COUNT) for name in ("ages_s", "variances_m2")),
        ("slot_indices", np.int32, HISTORY_SIGHTING_COUNT),
        # Scratch space: the other pole's matched slot, and the consecutive misses and matches.
        ("partner_slots", np.int32, HISTORY_SIGHTING_COUNT),
        *((name, np.int8, HISTORY_SIGHTING_COUNT) for name in ("miss_counts", "match_counts")),
        ("categories", np.int8, HISTORY_SIGHTING_COUNT),
        ("is_standing", np.int8, HISTORY_SIGHTING_COUNT),  # 0 if its velocity is unknown
        ("row_count", np.int32),
        ("is_complete", np.bool_),
    ],
    align=True,
)

MONITOR_DTYPE: Final = np.dtype(
    [
        *((name, np.int64) for name in ("sighting_count", "upload_frame")),
        ("is_complete", np.bool_),  # its newest upload held all of its candidates
        ("covered_frame", np.int64),  # the newest in which it would have sent any new candidate
        ("is_partly_blind", np.bool_),  # in covered_frame, only some of its sensors worked
        # The first and the last frame of the newest such period.
        *((name, np.int64) for name in ("sensor_failure_frame", "partly_blind_frame")),
        # The logarithm of the pole's variance scale, minus that of the sector.
        *((name, np.float32) for name in ("log_variance", "variance_information")),
        # By bearing, in the axes that the survey implies. See field_of_view.py.
        *((name, np.float32, BEARING_BIN_COUNT) for name in ("seen_counts", "missed_counts")),
        ("seen_ranges_m", np.float32, (CATEGORY_COUNT, BEARING_BIN_COUNT)),  # furthest sighting
        ("axis", np.complex64),  # the surveyed heading, of unit length
        # See health.py.
        ("miss_evidence", np.float32, BEARING_BIN_COUNT),
        *((name, np.float32) for name in ("unmatched_excess", "missed_excess", "search_count")),
        ("moved_excess", np.float32),
        ("is_corrected", np.bool_),  # since its view last moved
        ("search_frame", np.int64),
        *((name, np.bool_) for name in ("is_inconsistent", "is_frozen", "is_excluded")),
        # See continuity.py.
        *((name, np.int64) for name in ("landmark_count", "landmark_frame", "hold_count")),
        ("alive_mask", np.int64),  # token indices that have kept their object since landmark_frame
        ("landmark_errors", np.float32, HEADING + 1),  # of the pose, at landmark_frame
        *((name, np.float32) for name in ("landmark_score", "movement_evidence")),
        ("retest_count", np.int64),  # the samples that will test its correction, see history.py
        # See standstill.py.
        *((name, np.int64) for name in ("fast_frame", "fast_count")),
        ("fast_offsets_m", np.complex64, MAX_FAST_TOKENS),
        ("fast_speeds_m_s", np.float32, MAX_FAST_TOKENS),
        ("standstill_evidence", np.float32),
    ],
    align=True,
)

# The errors of a group, and the normal equations of its past pairs at these errors. Unknown
# ERROR_COUNT * member + column is errors[member, column].
ESTIMATE_DTYPE: Final = np.dtype(
    [
        ("errors", np.float64, ERRORS_SHAPE),
        ("update_count", np.int64),
        ("gradient", np.float64, MAX_UNKNOWNS),
        # Row-major, with as many columns as the group has unknowns; upper triangle only.
        ("information", np.float64, MAX_UNKNOWNS**2),
    ]
)

# Whether poles see the same road users of one category. See history.py.
OVERLAP_DTYPE: Final = np.dtype(
    [
        # Moving sightings in another pole's view, and those that it matched.
        *((name, np.float32) for name in ("shared_count", "matched_count")),
        ("replay_frame", np.int64),  # in which verdict was last computed
        *((name, np.int32) for name in ("is_proven", "verdict")),
    ]
)

GROUP_DTYPE: Final = np.dtype(
    [
        *((name, np.int64) for name in ("member_count", "compared_frame", "updated_frame")),
        # The group is suspended before resume_frame, and is not suspended before alert_end_frame.
        *((name, np.int64) for name in ("resume_frame", "alert_end_frame")),
        ("pole_rows", np.int64, MAX_MEMBERS),
        ("origins_m", np.complex128, MAX_MEMBERS),  # the surveyed positions
        ("centre_m", np.complex128),
        ("priors", np.float64, ERRORS_SHAPE),
        # The members whose errors the candidate changes, or 0 if there is no candidate.
        *((name, np.int64) for name in ("candidate_mask", "candidate_frame")),
        ("candidate_deferred_frame", np.int64),  # the newest in which it waited for more history
        ("candidate_lead", np.float64),  # its log-odds against current
        ("candidate_gain", np.float64),  # its log-likelihood ratio on the newest sightings alone
        ("candidate_weight", np.float64),  # how much the objects in view may still count
        # The part of the lead that moving objects gave, and those of poles that have agreed.
        *((name, np.float64) for name in ("candidate_motion_lead", "candidate_overlap_lead")),
        # All that matches have added to the lead, and the part that resolves a contradiction.
        *((name, np.float64) for name in ("candidate_support", "candidate_resolved_support")),
        # See history.py.
        *((name, np.int64) for name in ("sample_count", "sample_frame")),
        ("retest_sample_count", np.int64),  # no correction is withdrawn below this sample_count
        ("sample_frames", np.int64, HISTORY_LENGTH),
        ("pair_overlaps", OVERLAP_DTYPE, MAX_MEMBERS**2 * CATEGORY_COUNT),
        # By pair: the newest frame in which a lag explained an object of an agreed category.
        ("lag_support_frames", np.int64, (MAX_MEMBERS, MAX_MEMBERS)),
        ("movement_log_odds", np.float64, MAX_MEMBERS),  # each monitor's movement_evidence
        # The members, followed by neighbour_count nearby poles of other groups. See anchoring.py.
        *((name, np.int64, MAX_MEMBERS) for name in ("bridge_groups", "bridge_members")),
        ("neighbour_count", np.int64),
        ("anchor_evidence", np.float64, MAX_MEMBERS + 1),
        ("anchored_mask", np.int64),  # the members that anchor_evidence is about
        ("is_ambiguous", np.int64),  # another anchor is about as probable
        ("is_restored", np.int64),  # a snapshot has replaced current.errors
        ("has_lag_evidence", np.int64),
        ("lag_evidence", np.float32, 2**MAX_MEMBERS * LANE_COUNT),  # [subset, lag], see latency.py
        ("current", ESTIMATE_DTYPE),
        ("candidate", ESTIMATE_DTYPE),
    ]
)

SECTOR_DTYPE: Final = np.dtype(
    [
        *((name, np.float64) for name in ("log_variance", "variance_information")),
        # Over all poles: the share of sightings with a match, and of objects that a pole has.
        *((name, np.float64) for name in ("match_rate", "detection_rate")),
        ("search_credit", np.float64),  # the number of searches that may start
        *((name, np.int64) for name in ("frame_count", "search_count")),
        # See pooling.py: a heading error, how many groups have it, and recent corrections.
        ("heading_rad", np.float64),
        ("turned_group_count", np.int64),
        ("pose_fault_count", np.float64),
        ("lag_counts", np.float64, LANE_COUNT),
    ]
)

_ROW_NAMES: Final = (
    *("x_m", "y_m", "xx_m2", "xy_m2", "yy_m2", "vx_m_s", "vy_m_s", "velocity_m2_s2"),
    *("age_s", "vehicle_probability", "existence", "length_m"),
)
_PADDED_ROWS: Final = MAX_SCENE_ROWS + LANE_COUNT

# Scratch space: one group's sightings in sector coordinates, under one matrix of errors.
SCENE_DTYPE: Final = np.dtype(
    [
        *((name, np.float32, _PADDED_ROWS) for name in _ROW_NAMES),
        *((name, np.int32, _PADDED_ROWS) for name in ("members", "categories")),
        ("block_ratios", np.float32, LANE_COUNT),
        ("starts", np.int64, MAX_MEMBERS + 1),  # the rows of member i are starts[i]:starts[i + 1]
        *((name, np.int64) for name in ("frame", "pair_count")),
        # Pairs of rows that may be one object, and the likelihood ratio that they are.
        ("pair_rows", np.int32, (MAX_PAIRS, 2)),
        ("pair_ratios", np.float32, MAX_PAIRS),
        ("ratio_sums", np.float32, (MAX_SCENE_ROWS, MAX_MEMBERS)),  # by the other row's member
        ("current_scores", np.float64, MAX_SCENE_ROWS),  # score_row under group.current
        ("speeds_m_s", np.float64, MAX_SCENE_ROWS),
        ("witness_masks", np.int64, MAX_SCENE_ROWS),  # the members that have a match for the row
        ("dissent_masks", np.int64, MAX_SCENE_ROWS),  # those that see its position, but have none
        ("is_resolved", np.int64, MAX_SCENE_ROWS),  # the candidate turns a dissent into a match
        ("lag_gains", np.float32, MAX_MEMBERS**2 * LANE_COUNT),  # [late, punctual member, lag]
        ("jacobian", np.complex128, 2 * ERROR_COUNT),
        # The normal equations. The next column is their right side, and the next row is scratch.
        ("system", np.float64, (MAX_UNKNOWNS + 1, MAX_UNKNOWNS + 1)),
    ]
)

# What other poles saw of one row of a sample. See review.py.
_MATCH_DTYPE: Final = np.dtype(
    [
        ("offset_m", np.complex64),
        ("velocity_m_s", np.complex64),  # if is_matched
        *((name, np.bool_) for name in ("is_matched", "is_in_view")),
        ("is_unique", np.bool_),  # if is_matched: the other pole has no second sighting nearby
    ],
    align=True,
)

# A matched road user, at the oldest of its matches so far.
_USER_DTYPE: Final = np.dtype(
    [
        ("offset_m", np.complex64),
        ("step", np.int64),
        *((name, np.float64) for name in ("age_s", "travel_m", "previous_travel_m")),
    ]
)

REVIEW_DTYPE: Final = np.dtype(
    [
        ("current_matches", _MATCH_DTYPE, HISTORY_SIGHTING_COUNT),
        ("proposed_matches", _MATCH_DTYPE, HISTORY_SIGHTING_COUNT),
        ("users", _USER_DTYPE, 4 * HISTORY_SIGHTING_COUNT),  # a ring buffer
        ("user_count", np.int64),
        ("votes", np.float32, VOTE_BIN_COUNT),
        ("voters", np.int32, VOTE_BIN_COUNT),  # the last sighting that voted for each bin
    ]
)


class CalibrationState(NamedTuple):
    """The arrays of one sector. The dtypes are in state.py."""

    sector: RecordArray  # [1]
    groups: RecordArray  # [intersection]
    monitors: RecordArray  # [pole]
    sightings: RecordArray  # [pole, TOKENS_PER_POLE]
    landmarks: RecordArray  # [pole + 1, TOKENS_PER_POLE] of SIGHTING_DTYPE; the last is scratch
    history: RecordArray  # [pole, HISTORY_LENGTH] of SAMPLE_DTYPE, a ring buffer
    variance_priors: NDArray[np.float64]  # [pole]
    has_jumped: NDArray[np.bool_]  # [pole], set when it is excluded or its errors change abruptly
    scene: RecordArray  # [1], scratch space
    search: RecordArray  # [1], scratch space
    review: RecordArray  # [1], scratch space
    bridge: RecordArray  # [1], scratch space of GROUP_DTYPE
