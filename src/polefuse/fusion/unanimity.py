"""What sensors keep reporting about a slot, which neither the network nor a prior may overrule.

The slot network knows only the scores, noise and traffic of its fitting data. Each token therefore
also votes on whether its object is real and on its class, and lasting votes bound the estimate.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import BUS, CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.agreement import measure_agreement
from polefuse.fusion.geometry import clip_magnitude
from polefuse.fusion.innovations import predict_position
from polefuse.fusion.lanes import check_lane
from polefuse.fusion.links import (
    MAX_SILENT_LINK_FRAMES,
    find_link,
    get_link,
    has_lost_candidate,
    is_reporting,
)
from polefuse.fusion.separation import (
    LABEL_MEMORY_FRAMES,
    VEHICLE_SPACING_M,
    check_split,
    is_split_off,
    record_label,
    sum_variances,
)
from polefuse.fusion.slots import NO_LINK, VX, VY, Record, RecordArray, SlotTable, X, count_frames
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.vectors import Vector, select_lanes

# The least published score of a confirmed slot. Consumers apply a threshold of 0.5.
MIN_CONFIRMED_SCORE: Final = 0.52
# The greatest published score of a slot that its detections do not support.
_MAX_DOUBTFUL_SCORE: Final = 0.48
# Sensors that agree on a slot confirm it from this mean score of one third.
_MIN_AGREED_LOG_ODDS: Final = -math.log(2)
_LOG_ODDS_GAIN: Final = 0.2  # per token
# A token that is more probably real than false votes with its log-odds, within this range.
_POSITIVE_VOTE_RANGE: Final = (1.0, 3.0)
QUANTIZATION_MARGIN: Final = 0.2  # of those log-odds
_MAX_NEGATIVE_VOTE: Final = 0.75
# No sensor can outvote one with a positive balance, which is limited to this many tokens.
_MAX_BALANCE: Final = 8
# A pedestrian's report as another class lies within VEHICLE_SPACING_M, or within a squared distance
# of this many times its sensor's scatter.
_MISLABEL_SCATTER_FACTOR: Final = 8.0
_MAX_SURPLUS: Final = 3.0  # of votes, beyond those that confirm a slot or its class
# These votes confirm a slot that several poles see, or that the network is this certain of.
_CORROBORATED_VOTES: Final = 4.0
_CERTAIN_LOG_ODDS: Final = 2.0
# A slot that lacks at most one vote is not treated as clutter. See deferral.CLUTTER_EXISTENCE.
_TENTATIVE_LOG_ODDS: Final = -4.0
_MAX_FLOOR_LOG_ODDS: Final = 3.0
# Two false tokens can coincide, so one miss ends the confirmation of a slot that has neither these
# votes nor this balance of one sensor's tokens.
MIN_PROVEN_VOTES: Final = 2.2
_MIN_PROVEN_BALANCE: Final = 3
# Without images, a moving slot stays confirmed up to this variance of its position, over both axes.
_MAX_COASTING_VARIANCE_M2: Final = 4.0
_SEEDED_FRAMES: Final = 5  # a seeded slot waits this long for its first token
# With detections, one below this speed waits longer: poles send standing objects least often.
_MAX_STANDING_SPEED_M_S: Final = 0.7
_SEEDED_STANDING_FRAMES: Final = 20
_MIN_LABEL_LEAD: Final = 0.5  # of a token's likeliest class over the next, as a log-likelihood
# After a sensor's first detection of a slot, its class vote grows with its log-odds. A radar must
# state a class even if it has no classifier, so its vote counts less than any camera's, and not at
# all while camera_label_balance is positive, however many radars there are. A camera's label adds
# _CAMERA_LABEL_WEIGHT to that balance, and a frame with a radar's label subtracts 1.
_CAMERA_LABEL_WEIGHT: Final = 10
_CAMERA_LABEL_BALANCE_RANGE: Final = (-20, 30)
_FULL_LABEL_LOG_ODDS: Final = 2.0
_MIN_LABEL_WEIGHT: Final = 0.5
_RADAR_LABEL_WEIGHT: Final = 0.25
_RELABELLING_VOTES: Final = 2.5  # unanimous ones, with which a class overrules the leading one
_DISSENT_WEIGHT: Final = 5.0  # of a vote for another class
# With detections, a class needs this share of the leading class's votes, which are scaled down to
# _MAX_CLASS_VOTES so that old ones fade.
_MIN_CLASS_VOTE_SHARE: Final = 0.8
_MAX_CLASS_VOTES: Final = 12.0
_MAX_VOTE_NOVELTY: Final = 0.25  # per detection, so that a first label is soon outvoted
_LABEL_LOG_ODDS: Final = 3.0  # of a unanimous class against each other class


@internal_kernel
def add_votes(sums: Block, token: Block, parameters: Record) -> None:
    """Write the token's votes, weighted by its worth in independent tokens."""
    log_odds, novelty = token.objectness + parameters.object_log_odds, sums.features.novelty
    positive = min(max(log_odds, _POSITIVE_VOTE_RANGE[0]), _POSITIVE_VOTE_RANGE[1])
    negative = max(log_odds, -_MAX_NEGATIVE_VOTE)
    is_positive = log_odds > -QUANTIZATION_MARGIN
    sums.existence_votes = novelty * select_lanes(is_positive, positive, 0.0)
    sums.negative_votes = novelty * select_lanes(is_positive, 0.0, negative)
    sums.existence_votes = min(sums.existence_votes, 1.0)  # one token alone confirms nothing
    largest = second = -math.inf
    for index in range(CLASS_COUNT):
        second = max(second, min(largest, token.class_evidence[index]))
        largest = max(largest, token.class_evidence[index])
    # A detector must label every candidate, also one that it does not consider real.
    weight = min(max(log_odds / _FULL_LABEL_LOG_ODDS, _MIN_LABEL_WEIGHT), 1.0)
    weight = select_lanes(token.sensor_index > 0, _RADAR_LABEL_WEIGHT, weight)
    weight = (is_positive & (token.is_label_ignored == 0)) * max(
        weight, sums.features.new_link_count
    )
    weight = novelty * max(weight, 1.0 - parameters.reads_detections)
    for index in range(CLASS_COUNT):
        sums.class_votes[index] = weight * (token.class_evidence[index] > second + _MIN_LABEL_LEAD)


@internal_kernel
def has_other_label(slot: Record, is_pedestrian: bool, parameters: Record) -> bool:
    """Return whether one token fixes a class, and the slot's class contradicts is_pedestrian."""
    has_other_class = is_pedestrian != (slot.estimate.class_probabilities[PEDESTRIAN] > 0.5)
    return bool(parameters.label_votes < 1 and has_other_class)


@internal_kernel
def _reports_other_label(slot: Record, token: Record, parameters: Record) -> bool:
    """Return whether token has a clear label, and has_other_label holds for it."""
    lead = math.inf
    for index in range(CLASS_COUNT):
        if index != PEDESTRIAN:
            lead = min(lead, token.class_evidence[PEDESTRIAN] - token.class_evidence[index])
    return abs(lead) > _MIN_LABEL_LEAD and has_other_label(slot, lead > 0, parameters)


@internal_kernel
def _find_label(evidence: NDArray[np.float32]) -> int:
    """Return the class with the most evidence."""
    label_index = 0
    for index in range(CLASS_COUNT):
        if evidence[index] > evidence[label_index]:
            label_index = index
    return label_index


@internal_kernel
def _prefer_camera_labels(slot: Record, sums: Record, token: Record, frame: int) -> None:
    """Discard the class votes of radars while cameras steadily label the slot."""
    balance = slot.camera_label_balance
    if token.sensor_index > 0:
        balance -= slot.radar_label_frame != frame
        slot.radar_label_frame, token.is_label_ignored = frame, balance > 0
    else:
        balance += _CAMERA_LABEL_WEIGHT
    if slot.camera_label_balance <= 0 < balance:
        slot.label_votes = 0.0
        for index in range(CLASS_COUNT):
            slot.class_votes[index] = sums.class_votes[index] = 0.0
    lowest, highest = _CAMERA_LABEL_BALANCE_RANGE
    slot.camera_label_balance = min(max(balance, lowest), highest)


@internal_kernel
def record_votes(table: SlotTable, slot_index: int, link: Record, token: Record) -> None:
    """Update the link's label and mean_log_odds, and its sensor's balance of positive tokens."""
    slot, parameters = table.slots[slot_index], table.parameters[0]
    log_odds = token.objectness + parameters.object_log_odds
    is_positive = log_odds > -QUANTIZATION_MARGIN
    balance = link.vote_balances[token.sensor_index]
    balance += 1 if is_positive else -int(parameters.negative_token_weight)
    link.vote_balances[token.sensor_index] = min(max(balance, -_MAX_BALANCE), _MAX_BALANCE)
    gain = 1.0 if link.first_frame == link.frame else _LOG_ODDS_GAIN
    link.mean_log_odds += gain * (log_odds - link.mean_log_odds)
    if is_positive and parameters.reads_detections:
        _prefer_camera_labels(slot, table.sums[slot_index], token, link.frame)
        record_label(link, slot, token, _find_label(token.class_evidence))
        check_lane(table, slot_index, link)
    if not _reports_other_label(slot, token, parameters):
        link.label_frame = link.frame
    elif is_positive:
        check_split(table, slot_index, link)


@internal_kernel
def has_recent_label(table: SlotTable, slot_index: int, link_index: int) -> bool:
    """Return whether the link's pole has recently reported the slot with the slot's label."""
    label_frame = get_link(table.links, slot_index, link_index).label_frame
    return bool(count_frames(label_frame, table.counters[0].frame) <= LABEL_MEMORY_FRAMES)


@internal_kernel
def contradicts_label(table: SlotTable, slot_index: int, token: Record) -> bool:
    """Return whether token has another label than the slot, and cannot just be mislabelled.

    It can be if it is near, or if its own pole has recently given the slot's label to the slot.
    A motor vehicle's token also contradicts a slot that check_lane has split its pole off.
    """
    slot, parameters = table.slots[slot_index], table.parameters[0]
    if not _reports_other_label(slot, token, parameters):
        is_vehicle = parameters.reads_detections > 0 and _find_label(token.class_evidence) <= BUS
        return bool(is_vehicle) and is_split_off(table, slot_index, token.pole_row)
    if is_split_off(table, slot_index, token.pole_row):
        return True
    link_index = find_link(slot, token.pole_row)
    if link_index != NO_LINK and has_recent_label(table, slot_index, link_index):
        return False
    x_m, y_m = predict_position(slot, token)
    limit_m2 = max(VEHICLE_SPACING_M**2, _MISLABEL_SCATTER_FACTOR * token.scatter_m2)
    return bool((token.x_m - x_m) ** 2 + (token.y_m - y_m) ** 2 > limit_m2)


@internal_kernel
def _confirm_agreement(table: SlotTable, slot_index: int) -> None:
    """Confirm a slot on which sensors agree. Without class votes, it gets their mean label."""
    slot, sums = table.slots[slot_index], table.sums[slot_index]
    is_agreed, log_odds = measure_agreement(table, slot_index)
    if is_agreed and log_odds > _MIN_AGREED_LOG_ODDS:
        slot.existence_votes = max(slot.existence_votes, table.parameters[0].confirmation_votes + 2)
        sums.negative_votes = 0.0
        if not _has_class_vote(slot):
            slot.label_index, slot.label_votes = _find_label(slot.evidence.classes), 1.0


@internal_kernel
def _has_class_vote(slot: Record) -> bool:
    has_vote = False
    for index in range(CLASS_COUNT):
        has_vote |= slot.class_votes[index] > 0
    return has_vote


@internal_kernel
def _is_standing(slot: Record) -> bool:
    return math.hypot(slot.state[VX], slot.state[VY]) < _MAX_STANDING_SPEED_M_S


@internal_kernel
def _get_vote_balance(link: Record) -> int:
    return int(max(link.vote_balances[0], link.vote_balances[1]))


@internal_kernel
def _is_denied(slot: Record, link: Record) -> bool:
    """Return whether the misses of the link's pole end its support of the slot."""
    is_proven = slot.existence_votes > MIN_PROVEN_VOTES
    is_proven |= _get_vote_balance(link) >= _MIN_PROVEN_BALANCE
    return has_lost_candidate(link) or not (is_proven or link.missed_frames < 0.5)


@internal_kernel
def _is_awaiting_image(table: SlotTable, slot_index: int, poles: RecordArray) -> bool:
    """Return whether the slot is confirmed, and no pole that saw it last has denied it since.

    A lost upload is no evidence of a departure, and a slow sensor's images are far apart.
    """
    slot, has_pole = table.slots[slot_index], False
    for link_index in range(slot.link_count):
        link = get_link(table.links, slot_index, link_index)
        if count_frames(link.alive_frame, slot.alive_frame) <= MAX_SILENT_LINK_FRAMES:
            if _is_denied(slot, link):
                return False
            has_pole |= poles[slot.link_pole_rows[link_index]].weight > 0
    is_located = _is_standing(slot) or sum_variances(slot, X) < _MAX_COASTING_VARIANCE_M2
    return bool(has_pole and is_located and slot.is_confirmed > 0)


@internal_kernel
def check_reports(table: SlotTable, slot_index: int, poles: RecordArray) -> None:
    """Set whether a pole still sees the slot. A positive balance cancels the negative votes."""
    slot, frame = table.slots[slot_index], table.counters[0].frame
    has_report = False
    if table.parameters[0].reads_detections:
        _confirm_agreement(table, slot_index)
        has_report = _is_awaiting_image(table, slot_index, poles)
    if slot.link_count == 0:
        is_rarely_sent = _is_standing(slot) and table.parameters[0].reads_detections > 0
        is_rarely_sent &= not slot.is_new_seed  # which may be a brief false object
        timeout_frames = _SEEDED_STANDING_FRAMES if is_rarely_sent else _SEEDED_FRAMES
        has_report = count_frames(slot.birth_frame, frame) <= timeout_frames
    for link_index in range(slot.link_count):
        link = get_link(table.links, slot_index, link_index)
        if is_reporting(link, frame) and not _is_denied(slot, link):
            has_report = True
            table.sums[slot_index].negative_votes *= _get_vote_balance(link) <= 0
    table.sums[slot_index].is_reported = has_report


@internal_kernel
def seed_votes(slot: Record, class_index: int, score: float, parameters: Record) -> None:
    """Keep a published object confirmed, and count its class as one vote."""
    slot.existence_votes = (score >= 0.5) * (parameters.confirmation_votes + 1)
    slot.label_index, slot.label_votes = class_index, score >= 0.5
    if score >= 0.5 and parameters.reads_detections:
        # The published class may be a camera's, whose next token can follow those of the radars.
        slot.camera_label_balance = _CAMERA_LABEL_BALANCE_RANGE[1]
        slot.class_votes[class_index] = _MAX_VOTE_NOVELTY


@internal_kernel
def _has_departed(table: SlotTable, slot_index: int) -> bool:
    """Return whether every pole of the slot keeps missing it. A silent pole misses nothing."""
    slot = table.slots[slot_index]
    has_departed = count_frames(slot.alive_frame, table.counters[0].frame) > MAX_SILENT_LINK_FRAMES
    for link_index in range(slot.link_count * has_departed):
        link = get_link(table.links, slot_index, link_index)
        has_departed &= has_lost_candidate(link)
    return bool(has_departed and slot.link_count > 0)


@internal_kernel
def compute_score_ceiling(table: SlotTable, slot_index: int) -> float:
    """Return the greatest published score: 1, or below 0.5 if detections do not support it."""
    if not table.parameters[0].reads_detections:
        return 1.0
    slot = table.slots[slot_index]
    has_vote = slot.existence_votes > 0 or slot.seed_score >= 0.5 or _has_class_vote(slot)
    is_supported = has_vote or measure_agreement(table, slot_index)[0]
    is_refuted = slot.is_second_slot > 0 or _has_departed(table, slot_index)
    return 1.0 if is_supported and not is_refuted else _MAX_DOUBTFUL_SCORE


@internal_kernel
def enforce_label(logits: Block, slot: Block, sums: Block, parameters: Record) -> None:
    """Count the class votes in sums, and make a class that has almost all of them the likeliest."""
    total = own = best = 0.0
    best_index = slot.label_index
    for index in range(CLASS_COUNT):
        votes = sums.class_votes[index]
        total, own = total + votes, own + votes * (slot.label_index == index)
        best_index, best = select_lanes(votes > best, index, best_index), max(best, votes)
    votes = slot.label_votes + own - _DISSENT_WEIGHT * (total - own)
    slot.label_index = select_lanes(votes > 0, slot.label_index, best_index)
    votes = select_lanes(votes > 0, votes, max(0.0, best - _DISSENT_WEIGHT * (total - best)))
    slot.label_votes = min(votes, parameters.label_votes + _MAX_SURPLUS)
    # If the sensors disagree, the class is still one that some of them report.
    ceiling, leading_votes, counts = -math.inf, 0.0, sums.features
    token_count = 2 * (counts.camera_count + counts.radar_count + counts.dual_count)
    scale = _MAX_VOTE_NOVELTY * token_count / (counts.novelty + 1e-6)
    scale = min(max(scale, 1.0 - parameters.reads_detections), 1.0)
    for index in range(CLASS_COUNT):
        slot.class_votes[index] += scale * sums.class_votes[index]
        leading_votes = max(leading_votes, parameters.reads_detections * slot.class_votes[index])
    min_votes, required = _MIN_CLASS_VOTE_SHARE * leading_votes, parameters.label_votes
    for index in range(CLASS_COUNT):
        is_voted = (leading_votes > 0) | (slot.class_votes[index] >= parameters.label_votes)
        is_voted &= slot.class_votes[index] > min_votes
        ceiling = max(ceiling, select_lanes(is_voted, logits[index] - _LABEL_LOG_ODDS, -math.inf))
    for index in range(CLASS_COUNT):
        is_limited = (slot.class_votes[index] <= min_votes) & (ceiling > -math.inf)
        is_outvoted = (slot.label_index == index) & (slot.class_votes[index] < min_votes)
        required = max(required, is_outvoted * _RELABELLING_VOTES)
        slot.class_votes[index] /= max(1.0, leading_votes / _MAX_CLASS_VOTES)
        logits[index] = select_lanes(is_limited, min(logits[index], ceiling), logits[index])
    rival = -math.inf
    for index in range(CLASS_COUNT):
        rival = max(rival, select_lanes(slot.label_index == index, -math.inf, logits[index]))
    floor = select_lanes(votes >= required, rival + _LABEL_LOG_ODDS, -math.inf)
    for index in range(CLASS_COUNT):
        raised = max(logits[index], floor)
        logits[index] = select_lanes(slot.label_index == index, raised, logits[index])


@internal_kernel
def enforce_existence(
    log_odds: Vector, penalty: Vector, slot: Block, sums: Block, features: Block, parameters: Record
) -> Vector:
    """Count the existence votes in sums, set is_confirmed, and return log_odds with their floor.

    penalty lowers that floor, which hazards depend on, but not the floor on the published score.
    """
    required, pole_count = parameters.confirmation_votes, 2 * features.context.recent_pole_count
    votes = max(0.0, slot.existence_votes + sums.existence_votes + sums.negative_votes)
    is_corroborated = ((pole_count > 1) | (log_odds > _CERTAIN_LOG_ODDS)) & (votes < required)
    is_corroborated &= (votes >= _CORROBORATED_VOTES) & (sums.existence_votes > 0)
    votes = select_lanes(is_corroborated, required + 1, votes)
    slot.existence_votes = min(votes, required + _MAX_SURPLUS)
    is_confirmed = (votes >= required) & (sums.is_reported > 0)
    slot.is_confirmed = is_confirmed
    mean_log_odds = features.mean_objectness - parameters.objectness_offset
    floor = pole_count + clip_magnitude(mean_log_odds + parameters.object_log_odds - 1, 1.0)
    floor = min(floor + 0.5, _MAX_FLOOR_LOG_ODDS) - penalty
    floor = select_lanes(is_confirmed, max(floor, _TENTATIVE_LOG_ODDS), _TENTATIVE_LOG_ODDS)
    is_bounded = (votes > required - 1) & (sums.is_reported > 0)
    return max(log_odds, select_lanes(is_bounded, floor, -math.inf))
