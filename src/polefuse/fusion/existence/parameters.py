"""The priors and time constants of the model, as a model bundle stores them."""

from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np

from polefuse.errors import InputError
from polefuse.fusion.parameters import Fraction, LogOdds, Positive
from polefuse.fusion.slots import RecordArray


class ExistenceParameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The section `existence` of fusion.json. Rates are per second, and per sensor.

    Evidence is a natural logarithm of odds. Scores and their thresholds are log-odds.
    """

    # How often a sensor first detects a road user, and one that stands. At a start, it also finds
    # initial_object_count. These and its clutter are spread over field_area_m2, where traffic is.
    birth_rate: Positive = 0.25
    standing_birth_rate: Positive = 0.05
    initial_object_count: Positive = 10.0
    field_area_m2: Positive = 300.0

    # What is assumed of a sensor until it has been learned.
    prior_clutter_count: Positive = 0.3  # per image
    prior_transient_rate: Positive = 0.015
    prior_real_log_odds: LogOdds = 1.5
    prior_false_log_odds: LogOdds = -0.7
    prior_false_weight: Positive = 3.0
    prior_bias_m: Positive = 0.05
    prior_second_box_share: Positive = 0.04
    prior_box_count: Positive = 60.0  # the weight of that share

    # A view's mean score covers at most score_memory independent tokens. Averaging removes neither
    # object_variance nor object_variance_share of the sensor's variance.
    score_correlation_s: Positive = 0.25
    score_memory: Positive = 16.0
    object_variance: Positive = 0.1
    object_variance_share: Positive = 0.2
    real_tail_share: Positive = 0.2  # of road users whose scores are unlike the others'

    single_token_odds: Positive = 1.5
    mispairing_odds: Positive = 3.0
    transient_lifetime_s: Positive = 3.0
    # From about this age, a transient source that a sensor is confident of ends ever sooner.
    confident_lifetime_s: Positive = 5.0

    # A permanent source scores below a threshold: the evidence against it is score_slope per unit
    # above. That is 0, or threshold_margin below the sensor's road users if they score lower.
    permanent_log_odds: LogOdds = -1.0
    score_slope: Positive = 7.0
    max_score_evidence: Positive = 6.0
    score_shrinkage: Positive = 0.5  # in tokens
    threshold_margin: Positive = 0.8
    shared_threshold: LogOdds = -0.75
    # Both thresholds rise to at most max_threshold_shift for a sensor that has had several times
    # threshold_false_count false detections, from about threshold_miss_evidence.
    max_threshold_shift: Positive = 0.45
    threshold_false_count: Positive = 8.0
    threshold_miss_evidence: Positive = 0.33

    # The evidence that a sensor follows a slot, per hit and per frame without the slot.
    hit_support: Positive = 1.5
    miss_support: Positive = 0.7
    max_support: Positive = 6.0
    # Corroboration and motion evidence fall by this, per second and unit of miss evidence.
    switch_rate: Positive = 1.0
    standing_switch_rate: Positive = 4.0  # most false sources stand

    # Misses by other sensors: see visibility.py.
    max_visibility: Fraction = 0.8
    miss_time_s: Positive = 0.4
    moving_miss_factor: Positive = 1.5
    # One cause can hide a road user from all other sensors: a shelter if it stands, and darkness
    # or its class also if it moves. The first limit also applies from confident_log_odds.
    max_standing_miss_evidence: Positive = 1.5
    max_moving_miss_evidence: Positive = 8.0
    confident_log_odds: LogOdds = 0.75  # or confidence_margin below a sensor's road users
    confidence_margin: Positive = 0.4  # confidence falls to 0 over this range
    min_witness_count: Positive = 0.5  # road users that a sensor must have seen there
    echo_log_odds: LogOdds = -1.5  # of a slot that has always moved like one, before any misses

    # The evidence of motion, per metre, and its limit against each kind of false source.
    motion_slope: Positive = 1.5
    max_motion_evidence: Positive = 6.0
    reflection_evidence: Positive = 1.5
    shared_motion_evidence: Positive = 3.0

    # That a road user has left, before its misses; a false source ends sooner.
    departure_odds: Positive = 0.0025
    false_departure_share: Positive = 0.4
    source_lifetime_s: Positive = 4.0  # at which that share has halved
    departure_rate: Positive = 6.0  # the most evidence per second from one sensor's misses
    coasting_distance_m: Positive = 2.3  # a missed slot with this uncertainty has half its score

    seed_time_s: Positive = 3.0  # over which the previous owner's score and class fade

    # One sensor's labels give at most class_evidence, after class_saturation_s of them.
    class_evidence: Positive = 6.0
    class_saturation_s: Positive = 1.1
    class_memory_s: Positive = 8.0
    radar_class_weight: Positive = 0.62

    # One body or two: see bodies.py.
    one_body_log_odds: LogOdds = 2.0
    max_overlap_evidence: Positive = 2.0
    body_sigma_m: Positive = 0.05
    small_body_sigma_m: Positive = 0.45  # of two pedestrians or two cyclists
    body_timing_s: Positive = 0.15
    body_length_share: Positive = 0.75
    axis_sigma_rad: Positive = 0.1
    filter_variance_share: Positive = 0.02
    young_variance_share: Positive = 0.5  # of a new slot, whose velocity extrapolates its errors
    # For two bodies, from an image with both slots, or a frame in which they are clearly apart.
    # The first is joint_weight times a log-likelihood ratio, less up to twice spacing_evidence.
    joint_weight: Positive = 0.7
    max_joint_evidence: Positive = 3.0
    spacing_evidence: Positive = 2.0
    separate_evidence: Positive = 0.5
    single_evidence: Positive = 0.7  # for one body, from an image with one of the slots
    min_distinct_evidence: LogOdds = -3.0
    max_distinct_evidence: LogOdds = 8.0
    # A slot is removed above these log-odds of one body, and split below those.
    merge_log_odds: LogOdds = 4.0
    split_log_odds: LogOdds = -0.5


def read_existence_parameters(values: Mapping[str, Any]) -> RecordArray:
    """Return the defaults overridden by values, as an array of one record for kernels."""
    try:
        fields = msgspec.structs.asdict(msgspec.convert(values, ExistenceParameters))
    except msgspec.ValidationError as error:
        message = f"the bundle's fusion parameter 'existence' is invalid: {error}"
        raise InputError(message) from error
    return np.array([tuple(fields.values())], [(name, np.float64) for name in fields])
