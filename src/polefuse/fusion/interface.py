"""What fusion exchanges with the sector pipeline and the planner, one array per field."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.results.tables import HazardTable, ObjectTable

NO_SLOT: Final = -1


class Coverage(NamedTuple):
    """How to read the absence of a token from one frame's batch.

    A token that was not granted, or was lost, is not a missed detection. Only datagrams that
    arrived before the frame closed may contribute.
    """

    # [pole], probability that a candidate which the pole has never sent would be in the batch.
    new_candidates: NDArray[np.float32]
    # [pole, TOKENS_PER_POLE], for a token that is not in the batch: the probability that its
    # index holds no candidate. It is 1 if the token was due and its datagram arrived without it,
    # or if a summary lists the index as unused, and 0 if nothing is known.
    absent_tokens: NDArray[np.float32]
    # [pole, TOKENS_PER_POLE], a summary says that the index still holds the candidate last sent.
    is_token_alive: NDArray[np.bool_]


class SlotView(NamedTuple):
    """The sector's slots after the newest fused frame, in sector coordinates.

    A slot keeps its index while it is active. The other fields of an inactive slot are undefined.
    The arrays are overwritten by the next frame.
    """

    is_active: NDArray[np.bool_]  # [slot]
    object_ids: NDArray[np.uint32]  # [slot]
    states: NDArray[np.float32]  # [slot, 4]: x, y in m; vx, vy in m/s
    covariances: NDArray[np.float32]  # [slot, 4, 4]
    velocity_noise_m2_s3: NDArray[np.float32]  # [slot], growth rate of the velocity variance
    existence: NDArray[np.float32]  # [slot], probability of being a real object
    class_probabilities: NDArray[np.float32]  # [slot, class], given that it exists
    frames_since_update: NDArray[np.int64]  # [slot], 0 if the newest frame had a token for it
    intersection_rows: NDArray[np.int64]  # [slot], the nearest intersection
    hazard_proximity: NDArray[np.float32]  # [slot] in [0, 1], closeness to being in a hazard
    hazard_forecast: NDArray[np.float32]  # [slot], probability of a hazard 3 to 7 frames later


class PoleHealth(NamedTuple):
    """Sensor faults, inferred from each pole's disagreement with the other poles."""

    weights: NDArray[np.float32]  # [pole] in [0, 1]; at 0 its tokens are checked but not fused
    is_frozen: NDArray[np.bool_]  # [pole]
    is_inconsistent: NDArray[np.bool_]  # [pole], no correction makes it agree with the others
    is_misaligned: NDArray[np.bool_]  # [pole]
    is_stale: NDArray[np.bool_]  # [pole]
    is_knocked: NDArray[np.bool_]  # [pole], its own view showed a motion, which fusion applies
    has_proposal: NDArray[np.bool_]  # [pole], its estimate is too large for fusion to apply
    is_ambiguous: NDArray[np.bool_]  # [pole], other poles may be the wrong ones instead
    is_doubtful: NDArray[np.bool_]  # [pole], it is fused, but its objects may be misplaced
    witness_counts: NDArray[np.int64]  # [pole], the poles against which it has been verified
    road_user_counts: NDArray[np.int64]  # [pole], that supported its proposal when it was found
    # Estimated minus accepted values, which include the priors of the bundle.
    offset_xy_m: NDArray[np.float64]  # [pole, 2]
    heading_error_rad: NDArray[np.float64]  # [pole]
    latency_s: NDArray[np.float64]  # [pole]
    visibilities: NDArray[np.float32]  # [pole, bearing bin]: P(it is in the camera's field)


class FusedFrame(NamedTuple):
    """One frame's objects and hazards, and the tokens that they came from."""

    objects: ObjectTable
    hazards: HazardTable
    token_slots: NDArray[np.int64]  # [batch row], the token's slot or NO_SLOT
    # Result i lists the batch rows result_token_rows[result_token_offsets[i]:...[i + 1]]: every
    # token of its own poles, and other poles' tokens that were assigned to one of its objects.
    # They are sorted by pole ID and token index, without duplicates.
    result_token_offsets: NDArray[np.int64]  # [intersection + 1]
    result_token_rows: NDArray[np.int64]
    # [intersection]: a candidate near it found no free slot, or it has a crowd that hides people.
    is_incomplete: NDArray[np.bool_]
