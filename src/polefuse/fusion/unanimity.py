"""What sensors keep reporting about a slot, which neither the network nor a prior may overrule.

The slot network knows only the scores, noise and traffic of its fitting data. Each token therefore
also votes on whether its object is real and on its class, and lasting votes bound the estimate.
"""

import math
from typing import Final

from polefuse.constants import CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.geometry import clip_magnitude
from polefuse.fusion.innovations import predict_position
from polefuse.fusion.links import find_link, get_link
from polefuse.fusion.separation import (
    LABEL_MEMORY_FRAMES,
    VEHICLE_SPACING_M,
    check_split,
    is_split_off,
    record_label,
)
from polefuse.fusion.slots import NO_LINK, VX, VY, Record, SlotTable, count_frames
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block
from polefuse.simd.vectors import Vector, select_lanes

# The least published score of a confirmed slot. Consumers apply a threshold of 0.5.
MIN_CONFIRMED_SCORE: Final = 0.52
# The greatest published score of a slot whose detections are all more probably false than real,
# until its links' token_balance totals _MIN_TOKEN_BALANCE. A track of clutter has more misses.
_MAX_DOUBTFUL_SCORE: Final = 0.48
_MIN_TOKEN_BALANCE: Final = 8.0
_MAX_TOKEN_BALANCE: Final = 16.0  # of one link
# A token that is more probably real than false votes with its log-odds, within this range.
_POSITIVE_VOTE_RANGE: Final = (1.0, 3.0)
_QUANTIZATION_MARGIN: Final = 0.2  # of those log-odds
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
# A pole reports a slot until it has missed it in this many images, or is silent for these frames.
_MAX_MISSED_IMAGES: Final = 2.5
_MAX_SILENT_FRAMES: Final = 10
_MIN_PROVEN_VOTES: Final = 2.2  # with fewer, one miss suffices: two false tokens can coincide
_SEEDED_FRAMES: Final = 5  # a seeded slot waits this long for its first token
# With detections, one below this speed waits longer: poles send standing objects least often.
_MAX_STANDING_SPEED_M_S: Final = 0.7
_SEEDED_STANDING_FRAMES: Final = 20
_MIN_LABEL_LEAD: Final = 0.5  # of a token's likeliest class over the next, as a log-likelihood
_DISSENT_WEIGHT: Final = 5.0  # of a vote for another class
_LABEL_LOG_ODDS: Final = 3.0  # of a unanimous class against each other class


@internal_kernel
def add_votes(sums: Block, token: Block, parameters: Record) -> None:
    """Write the token's votes, weighted by its worth in independent tokens."""
    log_odds, novelty = token.objectness + parameters.object_log_odds, sums.features.novelty
    positive = min(max(log_odds, _POSITIVE_VOTE_RANGE[0]), _POSITIVE_VOTE_RANGE[1])
    negative = max(log_odds, -_MAX_NEGATIVE_VOTE)
    is_positive = log_odds > -_QUANTIZATION_MARGIN
    sums.existence_votes = novelty * select_lanes(is_positive, positive, 0.0)
    sums.negative_votes = novelty * select_lanes(is_positive, 0.0, negative)
    sums.existence_votes = min(sums.existence_votes, 1.0)  # one token alone confirms nothing
    largest = second = -math.inf
    for index in range(CLASS_COUNT):
        second = max(second, min(largest, token.class_evidence[index]))
        largest = max(largest, token.class_evidence[index])
    # A detector must label every candidate, also one that it does not consider real.
    weight = novelty * select_lanes(is_positive, 1.0, 1.0 - parameters.reads_detections)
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
def record_votes(table: SlotTable, slot_index: int, link: Record, token: Record) -> None:
    """Update the link's label and token_balance, and its sensor's balance of positive tokens."""
    slot, parameters = table.slots[slot_index], table.parameters[0]
    is_positive = token.objectness + parameters.object_log_odds > -_QUANTIZATION_MARGIN
    balance = link.vote_balances[token.sensor_index]
    balance += 1 if is_positive else -int(parameters.negative_token_weight)
    link.vote_balances[token.sensor_index] = min(max(balance, -_MAX_BALANCE), _MAX_BALANCE)
    token_balance = link.token_balance + 1 - link.missed_frames
    link.token_balance = min(max(token_balance, 0.0), _MAX_TOKEN_BALANCE)
    if is_positive and parameters.reads_detections:
        label_index = 0
        for index in range(CLASS_COUNT):
            if token.class_evidence[index] > token.class_evidence[label_index]:
                label_index = index
        record_label(link, slot, token, label_index)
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
    """
    slot, parameters = table.slots[slot_index], table.parameters[0]
    if not _reports_other_label(slot, token, parameters):
        return False
    if is_split_off(table, slot_index, token.pole_row):
        return True
    link_index = find_link(slot, token.pole_row)
    if link_index != NO_LINK and has_recent_label(table, slot_index, link_index):
        return False
    x_m, y_m = predict_position(slot, token)
    limit_m2 = max(VEHICLE_SPACING_M**2, _MISLABEL_SCATTER_FACTOR * token.scatter_m2)
    return bool((token.x_m - x_m) ** 2 + (token.y_m - y_m) ** 2 > limit_m2)


@internal_kernel
def check_reports(table: SlotTable, slot_index: int) -> None:
    """Set whether a pole still sees the slot. A positive balance cancels the negative votes."""
    slot, frame = table.slots[slot_index], table.counters[0].frame
    has_report = False
    if slot.link_count == 0:
        is_standing = math.hypot(slot.state[VX], slot.state[VY]) < _MAX_STANDING_SPEED_M_S
        is_rarely_sent = is_standing and table.parameters[0].reads_detections > 0
        timeout_frames = _SEEDED_STANDING_FRAMES if is_rarely_sent else _SEEDED_FRAMES
        has_report = count_frames(slot.birth_frame, frame) <= timeout_frames
    max_missed = _MAX_MISSED_IMAGES if slot.existence_votes > _MIN_PROVEN_VOTES else 0.5
    for link_index in range(slot.link_count):
        link = get_link(table.links, slot_index, link_index)
        is_recent = count_frames(link.alive_frame, frame) <= _MAX_SILENT_FRAMES
        if is_recent and link.missed_frames < max_missed:
            has_report = True
            balance = max(link.vote_balances[0], link.vote_balances[1])
            table.sums[slot_index].negative_votes *= balance <= 0
    table.sums[slot_index].is_reported = has_report


@internal_kernel
def seed_votes(slot: Record, class_index: int, score: float, parameters: Record) -> None:
    """Keep a published object confirmed, and count its class as one vote."""
    slot.existence_votes = (score >= 0.5) * (parameters.confirmation_votes + 1)
    slot.label_index, slot.label_votes = class_index, score >= 0.5


@internal_kernel
def compute_score_ceiling(table: SlotTable, slot_index: int) -> float:
    """Return the greatest published score: below 0.5 until a detection votes, or many agree."""
    slot, parameters, token_balance = table.slots[slot_index], table.parameters[0], 0.0
    for link_index in range(slot.link_count):
        token_balance += get_link(table.links, slot_index, link_index).token_balance
    has_vote = slot.existence_votes > 0 or slot.seed_score >= 0.5
    for index in range(CLASS_COUNT):
        has_vote |= slot.class_votes[index] > 0
    is_supported = has_vote or token_balance >= _MIN_TOKEN_BALANCE
    return 1.0 if is_supported or not parameters.reads_detections else _MAX_DOUBTFUL_SCORE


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
    ceiling = -math.inf
    for index in range(CLASS_COUNT):
        slot.class_votes[index] += sums.class_votes[index]
        is_voted = slot.class_votes[index] >= parameters.label_votes
        ceiling = max(ceiling, select_lanes(is_voted, logits[index] - _LABEL_LOG_ODDS, -math.inf))
    for index in range(CLASS_COUNT):
        is_limited = (slot.class_votes[index] == 0) & (ceiling > -math.inf)
        logits[index] = select_lanes(is_limited, min(logits[index], ceiling), logits[index])
    rival = -math.inf
    for index in range(CLASS_COUNT):
        rival = max(rival, select_lanes(slot.label_index == index, -math.inf, logits[index]))
    floor = select_lanes(votes >= parameters.label_votes, rival + _LABEL_LOG_ODDS, -math.inf)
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
