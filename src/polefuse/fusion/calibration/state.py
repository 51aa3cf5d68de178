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
POSE_COUNT: Final = HEADING + 1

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
TRIALS_PER_POLE: Final = 3
_MAX_TRIAL_SIGHTINGS: Final = 32
LOG_LENGTH: Final = 1024
MAX_PATH_POINTS: Final = 128
WEDGE_COUNT, TURN_BIN_COUNT = 16, 240
SENSOR_BIN_COUNT: Final = TURN_BIN_COUNT + 16  # the bins of a turn, and then those of a lag
MAX_VOTERS: Final = 64
MOVED_EVIDENCE: Final = 4.0  # the movement_log_odds from which a pole counts as moved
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
        ("vehicle_probability", np.float32),
        ("existence", np.float32),  # of its slot, or 0
        ("object_id", np.uint32),  # of its slot, if has_velocity
        ("category", np.int32),
        ("has_label", np.bool_),  # its category is a detector's, and not a noisy feature's
        ("has_velocity", np.bool_),  # velocity_m_s is that of its slot
        ("is_likely", np.bool_),  # to be a road user, by its token or its slot
    ],
    align=True,
)

# How a pole's sightings with one token index relate to their slot. See landmarks.py.
TRACK_DTYPE: Final = np.dtype(
    [
        ("frame", np.int64),  # of the newest sighting
        ("offset_m", np.complex64),
        ("slot_index", np.int32),
        ("object_id", np.uint32),
        *((name, np.float32) for name in ("variance_m2", "vehicle_probability")),
    ],
    align=True,
)
# Columns of LANE_COUNT landmarks. The variances are along and across the axis (cosine, sine).
_LANDMARK_NAMES: Final = (
    *("x_m", "y_m", "vx_m_s", "vy_m_s", "cosine", "sine", "vehicle_probability"),
    *("along_m2", "across_m2", "along_m2_s2", "across_m2_s2"),
)
_LANDMARK_DTYPE: Final = np.dtype(
    [
        *((name, np.float32, LANE_COUNT) for name in _LANDMARK_NAMES),
        ("token_indices", np.int32, LANE_COUNT),
    ]
)
# The best landmark of a sighting, under the motion that was scored last.
_MATCH_DTYPE: Final = np.dtype(
    [
        *((name, np.complex64) for name in ("target_m", "velocity_m_s")),
        *((name, np.float32) for name in ("ratio", "probability", "precision")),
    ],
    align=True,
)
# A test of whether a pole has changed just after `frame`, which is 0 if unused. See knocks.py.
TRIAL_DTYPE: Final = np.dtype(
    [
        *((name, np.int64) for name in ("frame", "landmark_count", "sighting_count")),
        ("index_mask", np.int64),  # the token indices of its sightings
        ("alive_mask", np.int64),  # the monitor's, at its newest sighting
        ("score", np.float64),  # without a motion
        ("evidence", np.float64),  # of a motion: fitted, or else predicted
        ("fit_deficit", np.float64),  # by which its last fit fell short of the predicted evidence
        (
            "novel_share",
            np.float64,
        ),  # of the sightings, which have no landmark under the true motion
        ("errors", np.float64, LATENCY + 1),  # the estimate at `frame`
        ("landmarks", _LANDMARK_DTYPE, TOKENS_PER_POLE // LANE_COUNT),
        *((name, np.float32, LANE_COUNT) for name in ("block_ratios", "block_precisions")),
        ("sightings", SIGHTING_DTYPE, _MAX_TRIAL_SIGHTINGS),
        ("matches", _MATCH_DTYPE, _MAX_TRIAL_SIGHTINGS),
    ],
    align=True,
)

# A past sighting that may be of a moving road user. See sighting_log.py.
POINT_DTYPE: Final = np.dtype(
    [
        ("time_s", np.float64),  # as the pole reports it
        *((name, np.complex64) for name in ("position_m", "velocity_m_s")),
        *((name, np.float32) for name in ("variance_m2", "velocity_m2_s2", "surface_m")),
        ("object_id", np.uint32),
        ("category", np.int8),
        ("has_velocity", np.bool_),
    ],
    align=True,
)

# The test of whether only some sensors of a pole have its applied pose. See turned_paths.py.
ALTERNATIVE_FIELDS: Final = [
    ("alternative", "<f4", POSE_COUNT),  # relative to the accepted pose, like a knock
    ("wedge_evidence", "<f4", (2, WEDGE_COUNT)),
    ("has_turned_paths", "?", ()),
    ("is_provisional", "u1", MAX_PATH_POINTS),  # see paths.py
]
# The test of whether a pole's knock still applies. See knock_review.py.
REVIEW_DTYPE: Final = np.dtype(
    [
        ("heard_frame", np.int64),  # the newest in which the knocked pole could see, or 0
        ("partner_frame", np.int64),  # the newest in which a verified pole agreed with it
        ("point_count", np.int64),  # that were ever added to the ring buffer below
        *((name, np.float32) for name in ("repair_evidence", "confirmation_evidence")),
        ("is_doubtful", np.bool_),
        # On the paths of its road users, relative to the centre of the intersection. Plans carry
        # them, so they are small. A removed point has a direction of 0.
        *((name, np.int16, MAX_PATH_POINTS) for name in ("x_dm", "y_dm")),
        *((name, np.int8, MAX_PATH_POINTS) for name in ("cosine_percent", "sine_percent")),
        ("point_frames", np.uint16, MAX_PATH_POINTS),  # modulo 2**16
        *ALTERNATIVE_FIELDS,
    ],
    align=True,
)

# One road user's part in a pole's voter_evidence. See voters.py.
_VOTER_DTYPE: Final = np.dtype(
    [
        ("object_id", np.uint32),
        *((name, np.float32) for name in ("vote_count", "match_count", "gain", "cost")),
    ]
)

# The flags of a monitor that exclude its pole or make it doubtful, or describe its proposal.
FAULT_FLAGS: Final = (
    *("is_frozen", "is_inconsistent", "is_distorted"),
    "has_proposal",  # its estimate is too far from its applied pose, so it gets no correction
    "is_rejected",  # it has a proposal, and the other poles single it out
    "is_doubtful",
    "is_ambiguous",  # other poles of its group may be the wrong ones
    "may_be_shifted",  # a shift explains its proposed latency as well
)

MONITOR_DTYPE: Final = np.dtype(
    [
        ("sighting_count", np.int64),
        ("upload_frame", np.int64),  # of its newest sightings
        ("received_frame", np.int64),  # of its newest tokens, which may have been skipped
        ("alive_mask", np.int64),  # the unsent token indices that hold their previous candidates
        ("awaited_mask", np.int64),  # alive_mask at its newest due upload; see collection.py
        ("is_complete", np.bool_),  # its newest upload held all of its candidates
        ("covered_frame", np.int64),  # the newest in which it would have sent any new candidate
        ("is_partly_blind", np.bool_),  # in covered_frame, only some of its sensors worked
        # The logarithm of the pole's variance scale, minus that of the sector.
        *((name, np.float32) for name in ("log_variance", "variance_information")),
        # By bearing, in the axes that the survey implies. See field_of_view.py.
        *((name, np.float32, BEARING_BIN_COUNT) for name in ("seen_counts", "missed_counts")),
        ("seen_ranges_m", np.float32, (CATEGORY_COUNT, BEARING_BIN_COUNT)),  # furthest sighting
        ("survey_rotation", np.complex64),  # removes its applied heading error from a vector
        ("axis", np.complex64),  # the surveyed heading, of unit length
        ("miss_evidence", np.float32, BEARING_BIN_COUNT),  # see health.py
        ("path_evidence", np.float32),  # that it lacks objects on its own paths
        *((name, np.bool_) for name in (*FAULT_FLAGS, "is_excluded", "is_faulty")),
        ("is_discordant", np.bool_),  # see applied_poses._check_survey
        ("has_turned_sensor", np.bool_),  # or a late one; see turned_sensors.py
        ("turn_peaks", np.float32, WEDGE_COUNT),  # upper bounds of its turn_sums
        ("turn_evidence", np.float32),
        ("log_count", np.int64),  # of the points that were ever logged
        ("road_user_count", np.int64),  # that supported its proposal
        # See knocks.py.
        ("knock", np.float64, POSE_COUNT),  # the provisional part of its applied pose
        ("knock_frame", np.int64),
        *((name, np.int64) for name in ("trial_frame", "usual_count")),
        ("track_mask", np.int64),  # the token indices that have a track
        *((name, np.float32) for name in ("usual_score", "usual_match_rate")),  # per sighting
        ("repair_evidence", np.float32),  # see witnesses.py
        # See standstill.py.
        *((name, np.int64) for name in ("fast_frame", "fast_count")),
        ("fast_offsets_m", np.complex64, MAX_FAST_TOKENS),
        ("fast_speeds_m_s", np.float32, MAX_FAST_TOKENS),
        ("standstill_evidence", np.float32),
        # See voters.py.
        ("voter_evidence", np.float32),
        ("voter_count", np.int64),  # of the records that were ever added to voters
        ("voters", _VOTER_DTYPE, MAX_VOTERS),  # a ring buffer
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

# How one member's moving sightings compare with those of another. See agreement.py.
PAIR_DTYPE: Final = np.dtype(
    [
        *((name, np.float32) for name in ("agreement", "contradiction")),
        # For the other road users and for vehicles, since a latency displaces only fast ones.
        *((name, np.float32, 2) for name in ("suspicions", "match_rates")),
        ("failed_search_count", np.int32),
        ("is_verified", np.bool_),
        ("is_rising", np.bool_),  # the last comparison added to its suspicion for vehicles
    ],
    align=True,
)

GROUP_DTYPE: Final = np.dtype(
    [
        *((name, np.int64) for name in ("member_count", "compared_frame", "updated_frame")),
        *((name, np.int64) for name in ("logged_frame", "assessed_frame", "verified_frame")),
        ("change_count", np.int64),  # of the abrupt changes of its estimate
        # The group is suspended before resume_frame, and is not suspended before alert_end_frame.
        *((name, np.int64) for name in ("resume_frame", "alert_end_frame")),
        ("period", np.int64),  # the frames between those in which all its uploads are used
        ("is_dormant", np.bool_),  # see comparison.py
        ("dispute_end_frame", np.int64),  # see neighbour_surveys.py
        ("survey_status", np.uint8),
        ("is_changed", np.bool_),  # since its estimates were applied
        *((name, np.bool_) for name in ("needs_assessment", "needs_search")),
        ("pole_rows", np.int64, MAX_MEMBERS),
        ("origins_m", np.complex128, MAX_MEMBERS),  # the surveyed positions
        ("centre_m", np.complex128),
        ("priors", np.float64, ERRORS_SHAPE),  # what the site file and the bundle declare
        ("assessed_errors", np.float64, ERRORS_SHAPE),  # the estimate at its last assessment
        ("movement_log_odds", np.float64, MAX_MEMBERS),  # that its own view has shown a knock
        ("pairs", PAIR_DTYPE, MAX_MEMBERS**2),  # row-major; see agreement.get_pair
        ("estimate", ESTIMATE_DTYPE),
    ],
    align=True,
)

SECTOR_DTYPE: Final = np.dtype(
    [
        *((name, np.float64) for name in ("log_variance", "variance_information")),
        ("detection_rate", np.float64),  # the share of the other poles' objects that a pole has
        ("knock_count", np.float64),  # recent ones
        ("frame_count", np.int64),
        ("fault_revision", np.int64),  # increases when the state of a faulty pole may have changed
    ]
)

_ROW_NAMES: Final = (
    *("x_m", "y_m", "xx_m2", "xy_m2", "yy_m2", "vx_m_s", "vy_m_s", "velocity_m2_s2"),
    *("age_s", "vehicle_probability", "existence", "novelties"),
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
        ("witness_masks", np.int64, MAX_SCENE_ROWS),  # the members that have a match for the row
        ("dissent_masks", np.int64, MAX_SCENE_ROWS),  # those that see its position, but have none
        ("member_gains", np.float64, MAX_MEMBERS),  # see witnesses.py
        ("turn_votes", np.uint8, SENSOR_BIN_COUNT),  # all 0 between calls of turned_sensors.py
        ("jacobian", np.complex128, 2 * ERROR_COUNT),
        # The normal equations. The next column is their right side, and the next row is scratch.
        ("system", np.float64, (MAX_UNKNOWNS + 1, MAX_UNKNOWNS + 1)),
    ]
)


class CalibrationState(NamedTuple):
    """The arrays of one sector. The dtypes are in state.py."""

    sector: RecordArray  # [1]
    groups: RecordArray  # [intersection]
    monitors: RecordArray  # [pole]
    sightings: RecordArray  # [pole, TOKENS_PER_POLE]
    tracks: RecordArray  # [pole, TOKENS_PER_POLE]
    trials: RecordArray  # [pole, TRIALS_PER_POLE]
    logs: RecordArray  # [pole, LOG_LENGTH] of POINT_DTYPE, a ring buffer
    reviews: RecordArray  # [pole]
    turn_sums: NDArray[np.float32]  # [pole, WEDGE_COUNT, SENSOR_BIN_COUNT]
    variance_priors: NDArray[np.float64]  # [pole]
    scene: RecordArray  # [1], scratch space
