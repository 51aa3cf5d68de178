"""Lists the tokens that the poles are expected to have for the planned slots."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.parameters import SensorPrior
from polefuse.planner.targets import rotate_covariance
from polefuse.planner.tracked_tokens import TrackedTokens
from polefuse.planner.value import (
    ACROSS,
    ALONG,
    APPEARANCE,
    CANDIDATE,
    NOT_GRANTED,
    SPEED,
    Record,
    Records,
    add_information,
    compute_gain,
)

_MAX_AGE_FRAMES: Final = 255
_NO_TARGET: Final = -1
_LATERAL_SPEED_INFORMATION: Final = 0.2  # relative to a radar that looks along the motion

# One per age in frames.
_DECAY: Final = np.dtype(
    [
        ("present_probability", "f4"),  # of a token that the pole had that long ago
        ("return_probability", "f4"),  # of a token that the pole lacked that long ago
        ("independence", "f4"),  # of a token's error from that of a token of that age
    ]
)


def tabulate_decays(prior: SensorPrior) -> Records:
    """Return what a report or a token of each age says about the planned frame."""
    ages, decays = np.arange(_MAX_AGE_FRAMES + 1), np.zeros(_MAX_AGE_FRAMES + 1, _DECAY)
    memory = np.exp(-np.maximum(ages, 1) / prior.sighting_memory_frames)
    decays["return_probability"] = (1 - memory) * prior.detection_probability
    decays["present_probability"] = memory + decays["return_probability"]
    correlations = (1 - prior.repeat_independence) * np.exp(-ages / prior.error_memory_frames)
    decays["independence"] = 1 - correlations
    return decays


@internal_kernel
def _clamp_age(age_frames: int) -> int:
    return min(max(age_frames, 0), _MAX_AGE_FRAMES)


@internal_kernel
def _describe_candidate(
    candidate: Record, token: Record, target: Record, decays: Records, frame: int
) -> None:
    decay = decays[_clamp_age(frame - token["report_frame"])]
    is_present = token["seen_frame"] == token["report_frame"]
    probability = decay["present_probability"] if is_present else decay["return_probability"]
    candidate["detection_probability"] = max(probability, 0.01)
    independence = decays[_clamp_age(frame - token["sent_frame"])]["independence"]
    noise, rotation = token["covariance"], target["direction"].conjugate()
    along_m2, cross_m2, across_m2 = rotate_covariance(noise[0], noise[1], noise[2], rotation)
    # A token's error on one axis is partly known from its residual on the other.
    prior_m2, information = target["variances_m2"], candidate["information"]
    information[ALONG] = independence * prior_m2[ALONG]
    information[ALONG] /= along_m2 - cross_m2**2 / (across_m2 + prior_m2[ACROSS])
    information[ACROSS] = independence * prior_m2[ACROSS]
    information[ACROSS] /= across_m2 - cross_m2**2 / (along_m2 + prior_m2[ALONG])
    sight = token["radar_direction"] * rotation
    lateral_information = _LATERAL_SPEED_INFORMATION * sight.imag**2
    information[SPEED] = independence * (sight.real**2 + lateral_information)
    information[APPEARANCE] = independence * token["has_camera"]
    candidate["rate_index"], candidate["gain"] = NOT_GRANTED, compute_gain(target, candidate)


@kernel
def build_candidates(
    tracked: TrackedTokens,
    targets: Records,
    slot_count: int,
    decays: Records,
    frame: int,
    send_probability: float,
) -> tuple[Records, NDArray[np.int64]]:
    """Return the tracked tokens of targets, grouped by pole, and the groups' offsets.

    Each token adds to its target's information with send_probability, which is 0 unless the poles
    choose the tokens.
    """
    target_rows = np.full(slot_count, _NO_TARGET, np.int32)
    for row, target in enumerate(targets):
        target_rows[target["slot"]] = row
    candidates = np.empty(tracked.tokens.size, CANDIDATE)
    offsets, count = np.zeros(len(tracked.masks) + 1, np.int64), 0
    for pole, mask in enumerate(tracked.masks):
        for index in range(TOKENS_PER_POLE):
            if mask >> index & 1:
                token, candidate = tracked.tokens[pole, index], candidates[count]
                candidate["target"], candidate["token_index"] = target_rows[token["slot"]], index
                if candidate["target"] != _NO_TARGET:
                    target = targets[candidate["target"]]
                    _describe_candidate(candidate, token, target, decays, frame)
                    add_information(target, candidate, send_probability)
                    count += 1
        offsets[pole + 1] = count
    return candidates[:count], offsets
