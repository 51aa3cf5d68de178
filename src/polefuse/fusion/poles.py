"""What fusion knows about each pole: its pose, calibration and health."""

from typing import Final

import numpy as np

from polefuse.config.layout import SectorLayout
from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.interface import NO_SLOT, Coverage
from polefuse.fusion.slots import SENSORS_PER_POLE, Record, RecordArray
from polefuse.jit import internal_kernel
from polefuse.simd.vectors import Value, convert_to_int32, select_lanes

BEARING_BIN_COUNT: Final = 32
# Within this distance of a centre, its own poles have priority; see foreign_tokens.py. A displaced
# slot of a neighbour's poles then ends before it reaches SCORED_RADIUS_M.
PRIORITY_RADIUS_M: Final = 60.0
OFFSET_BIN_COUNT: Final = 8
OFFSET_VOTER_COUNT: Final = 4
_VOTE_NAMES: Final = ("inconsistency_votes", "match_votes", "range_error_votes")

POLE_DTYPE: Final = np.dtype(
    [
        ("sent_mask", np.int64),  # bit i is set if this frame's batch has token index i
        ("alive_mask", np.int64),  # this frame's Coverage.is_token_alive; 0 for feature tokens
        *((name, np.int64) for name in ("intersection_row", "token_start", "token_end")),
        ("silent_frame_count", np.int64),  # since its last upload; see outdated_slots.py
        ("radar_share", np.float32),  # of its recent tokens
        ("weight", np.float32),
        # The estimated pose.
        *((name, np.float32) for name in ("x_m", "y_m", "heading_rad", "cosine", "sine")),
        # The true range is the measured range times range_scale, plus range_offset_m.
        *((name, np.float32) for name in ("range_scale", "range_offset_m")),
        ("variance_scale", np.float32),  # of the sensor's part of the position covariance
        # Tokens lie this fraction of the way from an object's centre to its nearest surface.
        ("surface_share", np.float32),
        # The logarithm of how much faster than usual its position errors change.
        ("log_error_rate", np.float32),
        ("view_age_s", np.float32),  # the reported age of this frame's view, plus latency_s
        ("latency_s", np.float32),  # that the pole does not report
        # The share of its tokens that do not continue an earlier one, and its excess (CUSUM).
        *((name, np.float32) for name in ("anomaly_rate", "anomaly_excess")),
        ("configured_heading_rad", np.float32),
        ("own_radius_m", np.float32),  # around its centre, within which no token is foreign
        ("is_doubtful", np.int32),  # it is fused, although its objects may be misplaced
        # By sensor, along and across the line of sight. See noise_floor.py.
        ("scatter_sums_m2", np.float32, (SENSORS_PER_POLE, 2)),
        ("scatter_weights", np.float32, (SENSORS_PER_POLE, 2)),
        # By sensor. See noise_scale.py.
        ("log_noise_scales", np.float32, SENSORS_PER_POLE),
        ("noise_sample_counts", np.float32, SENSORS_PER_POLE),
        # By bearing, decaying sums over its foreign tokens: the count, the weight, and the weighted
        # x_m and y_m of the offset from their slots.
        ("offset_sums", np.float32, (OFFSET_BIN_COUNT, 4)),
        *((name, np.float32, OFFSET_BIN_COUNT) for name in _VOTE_NAMES),  # see foreign_offsets.py
        ("offset_evidence", np.float32, OFFSET_BIN_COUNT),  # see survey_offsets.py
        ("visibilities", np.float32, BEARING_BIN_COUNT),  # P(a bearing is in the camera's field)
        ("batch_rows", np.int32, TOKENS_PER_POLE),  # defined where sent_mask is set
        # The slot that last fused each token index, or NO_SLOT. It may have been reused since.
        ("slot_indices", np.int32, TOKENS_PER_POLE),
        # By bearing, with offset_evidence.
        ("offset_voter_counts", np.int32, OFFSET_BIN_COUNT),
        ("large_offsets_m", np.complex64, OFFSET_BIN_COUNT),
        ("offset_voter_ids", np.uint32, (OFFSET_BIN_COUNT, OFFSET_VOTER_COUNT)),
        ("offset_ranges_m", np.float32, (OFFSET_BIN_COUNT, 2)),  # of the nearest and furthest token
        # See calibration/neighbour_surveys.py.
        *((name, np.int32) for name in ("applied_offset_mask", "is_disputed")),
    ],
    align=True,
)
# What a pole has shown about the surveys of its neighbours.
OFFSET_FIELDS: Final = (
    *("offset_sums", *_VOTE_NAMES, "offset_evidence", "offset_voter_counts", "large_offsets_m"),
    *("offset_voter_ids", "offset_ranges_m", "applied_offset_mask", "is_disputed"),
)
# What misses.py reads of a pole in one frame, in half a cache line.
OBSERVER_DTYPE: Final = np.dtype(
    [
        *((name, np.float32) for name in ("x_m", "y_m")),
        *((name, np.float32) for name in ("radar_cosine", "radar_sine")),  # 0 without a radar
        ("weight", np.float32),
        ("sending_weight", np.float32),  # 0 unless the batch has a token of it
        ("new_coverage", np.float32),  # Coverage.new_candidates
        ("own_index", np.int32),  # its flat index in Workspace.own_pole_rows
    ]
)


def create_poles(layout: SectorLayout) -> RecordArray:
    """Return the pole records, in which SectorCalibration sets the estimates."""
    poles = np.zeros(layout.pole_count, POLE_DTYPE)
    poles["intersection_row"] = layout.pole_intersection_rows
    poles["configured_heading_rad"] = layout.pole_heading_rad
    poles["weight"], poles["slot_indices"] = 1, NO_SLOT
    centres_m = layout.intersection_xy_m @ [1, 1j]
    spacings_m = abs(centres_m - centres_m[:, None])
    np.fill_diagonal(spacings_m, np.inf)
    nearest_m = spacings_m.min(axis=1)[layout.pole_intersection_rows]
    poles["own_radius_m"] = np.maximum(nearest_m / 2, nearest_m - PRIORITY_RADIUS_M)
    return poles


@internal_kernel
def find_bearing_bin(offset_x_m: Value, offset_y_m: Value) -> Value:
    """Return the bin of a direction in sector axes. Bins are 8 to 14 degrees wide."""
    ratio = offset_x_m / (abs(offset_x_m) + abs(offset_y_m) + 1e-6)
    turns = select_lanes(offset_y_m >= 0, 1 - ratio, 3 + ratio) / 4
    return convert_to_int32(turns * BEARING_BIN_COUNT) & BEARING_BIN_COUNT - 1


@internal_kernel
def read_coverage(
    coverage: Coverage, pole: Record, pole_row: int, token_index: int
) -> tuple[bool, float]:
    """Return whether an index still holds its candidate, and the probability that it does not.

    This is for a slot that did not take the token, so a token in the batch counts as absent.
    """
    is_sent = pole.sent_mask >> token_index & 1
    is_alive = coverage.is_token_alive[pole_row, token_index] > is_sent
    return is_alive, max(coverage.absent_tokens[pole_row, token_index], is_sent) * (not is_alive)
