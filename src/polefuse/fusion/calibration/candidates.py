"""Tests a search's best hypothesis on later tokens, and adopts it if it keeps its lead.

A search always finds a few coincidences, so only objects that have moved add further evidence.
The queues of two approaches can coincide without end, so a correction must also match moving
objects, and resolve a contradiction: objects that one pole lacks where it is known to see.
"""

import math
from typing import Final

from polefuse.fusion.calibration.history import has_agreed_witness
from polefuse.fusion.calibration.least_squares import refine_estimate, reset_estimate
from polefuse.fusion.calibration.matching import (
    get_sighting,
    match_sightings,
    measure_novelty,
    measure_speed,
    project_sightings,
)
from polefuse.fusion.calibration.pooling import compute_fault_log_odds
from polefuse.fusion.calibration.priors import find_corrected_members
from polefuse.fusion.calibration.search import COST_WEIGHT, copy_errors, measure_row_gain
from polefuse.fusion.calibration.state import COMMON
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel

# Log-odds against the current errors.
_ADOPTION_LEAD: Final = 10.0
# The survey is one fixed hypothesis and not the best of many, so it may need this much less.
_MAX_SURVEY_LOG_ODDS: Final = 5.5
_LOG_ODDS_PER_SEARCH: Final = 0.5  # against a correction, for each search that its pole has caused
_MIN_GAIN: Final = 3.5
_MIN_MOTION_LEAD: Final = 3.0
_MIN_RESOLVED_SHARE: Final = 0.15
_REJECTION_LEAD: Final = -12.0
_MAX_AGE_FRAMES: Final = 150
# The objects in view count once in total: partly in the search, and the rest in the next updates.
_SEARCH_WEIGHT: Final = 0.3
_INITIAL_WEIGHT: Final = 0.875
_UPDATE_SHARE: Final = 0.4  # of the remaining weight, for an update in which all sightings are new


@internal_kernel
def propose_candidate(search: Record, group: Record, frame: int) -> None:
    """Make the best hypothesis of search the group's candidate, unless that is better."""
    lead = _SEARCH_WEIGHT * search.best_gain - COST_WEIGHT * search.best_cost
    is_promising = search.best_gain - min(search.best_cost, 0.0) > _MIN_GAIN
    # Standing objects never reduce a lead, so one from past sightings must not block the others.
    advantage = search.best_gain - max(search.best_cost, 0.0) - max(group.candidate_gain, 0.0)
    is_better = max(lead, advantage) > group.candidate_lead
    if is_promising and (not group.candidate_mask or is_better):
        group.candidate_gain = search.best_gain
        group.candidate_mask, group.candidate_frame = search.best_mask, frame
        group.candidate_lead, group.candidate_weight = lead, _INITIAL_WEIGHT
        group.candidate_motion_lead = group.candidate_overlap_lead = 0.0
        group.candidate_support = group.candidate_resolved_support = 0.0
        copy_errors(group.candidate.errors, search.best_errors, -1)
        reset_estimate(group.candidate, group)


@internal_kernel
def _is_justified(group: Record, min_motion_lead: float) -> bool:
    """Return whether the candidate returns to the survey, or has the evidence to leave it."""
    if not find_corrected_members(group, group.candidate.errors) & group.candidate_mask:
        return True
    is_resolving = group.candidate_resolved_support > _MIN_RESOLVED_SHARE * group.candidate_support
    return bool(is_resolving and group.candidate_motion_lead >= min_motion_lead)


@kernel
def evaluate_candidate(
    scene: Record, group: Record, sightings: RecordArray, trusted_mask: int, elapsed_s: float
) -> None:
    """Add the scene's evidence to the candidate's lead, and refine or reject the candidate.

    The scene must hold the rows, current_scores and dissent_masks of group.current, and is
    overwritten.
    """
    candidate, mask = group.candidate, group.candidate_mask
    all_mask = (1 << group.member_count) - 1
    copy_errors(candidate.errors, group.current.errors, all_mask & ~mask)
    project_sightings(scene, group, sightings, candidate.errors, mask)
    match_sightings(scene, group, all_mask)
    for row in range(scene.starts[group.member_count]):
        scene.speeds_m_s[row], scene.is_resolved[row] = measure_speed(scene, row), False
    # The tokens of an excluded pole have no slot, and so no velocity of their own.
    for pair in range(scene.pair_count):
        for side in range(2 * (scene.pair_ratios[pair] > 1)):
            row, other = scene.pair_rows[pair, side], scene.pair_rows[pair, 1 - side]
            scene.speeds_m_s[row] = max(scene.speeds_m_s[row], measure_speed(scene, other))
            dissent = scene.dissent_masks[row] >> scene.members[other]
            scene.is_resolved[row] |= (
                dissent | scene.dissent_masks[other] >> scene.members[row]
            ) & 1
    initial_weight = _UPDATE_SHARE * group.candidate_weight
    total_gain, new_count, row_count = 0.0, 0, 0
    for row in range(scene.starts[group.member_count]):
        if mask >> scene.members[row] & 1:
            gain = measure_row_gain(scene, group, row, mask)
            novelty = measure_novelty(scene.speeds_m_s[row], elapsed_s)
            frame = get_sighting(scene, group, sightings, row).frame
            is_new = frame > max(group.compared_frame, group.candidate_frame)
            novelty *= frame > group.candidate_frame
            lead = gain * (novelty + initial_weight * is_new)
            group.candidate_lead += lead
            group.candidate_motion_lead += gain * novelty
            if has_agreed_witness(scene, group, row, gain):
                group.candidate_overlap_lead += gain * novelty
            group.candidate_support += max(lead, 0.0)
            group.candidate_resolved_support += max(lead, 0.0) * scene.is_resolved[row]
            total_gain, new_count, row_count = total_gain + gain, new_count + is_new, row_count + 1
    group.candidate_gain = total_gain
    group.candidate_weight -= initial_weight * new_count / max(row_count, 1)
    refine_estimate(scene, group, sightings, candidate, trusted_mask | mask, mask, elapsed_s)
    age_frames = scene.frame - max(group.candidate_frame, group.candidate_deferred_frame)
    is_expired = age_frames > _MAX_AGE_FRAMES
    is_losing = group.candidate_lead < (0.0 if total_gain <= 0 else _REJECTION_LEAD)
    is_baseless = group.candidate_lead > _ADOPTION_LEAD and not _is_justified(group, -math.inf)
    if is_expired or is_losing or is_baseless:
        group.candidate_mask = 0


@internal_kernel
def is_candidate_verified(sector: Record, group: Record, monitors: RecordArray) -> bool:
    """Return whether the candidate's lead suffices for its adoption.

    Less is needed after other faults, or to withdraw corrections whose poles keep disagreeing.
    """
    withdrawn_mask = find_corrected_members(group, group.current.errors) & group.candidate_mask
    remaining_mask = find_corrected_members(group, group.candidate.errors) & group.candidate_mask
    log_odds = _MAX_SURVEY_LOG_ODDS if withdrawn_mask and not remaining_mask else 0.0
    for member, row in enumerate(group.pole_rows[: group.member_count]):
        if withdrawn_mask >> member & 1:
            earlier_log_odds = _LOG_ODDS_PER_SEARCH * monitors[row].search_count
            log_odds = min(log_odds, earlier_log_odds + monitors[row].unmatched_excess)
    log_odds = max(log_odds, compute_fault_log_odds(sector.pose_fault_count))
    return group.candidate_lead + log_odds > _ADOPTION_LEAD and _is_justified(
        group, _MIN_MOTION_LEAD
    )


@internal_kernel
def defer_candidate(group: Record) -> None:
    """Limit the lead of a candidate that lacks other evidence, so that it blocks no better one."""
    group.candidate_lead = min(group.candidate_lead, _ADOPTION_LEAD)


@internal_kernel
def adopt_candidate(group: Record) -> None:
    """Replace the current errors by the candidate's."""
    copy_errors(group.current.errors, group.candidate.errors, group.candidate_mask | 1 << COMMON)
    reset_estimate(group.current, group)
    group.candidate_mask = 0
    group.anchor_evidence[:] = 0.0
