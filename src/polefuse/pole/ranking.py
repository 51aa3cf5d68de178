"""Values a pole's tokens, from the server's priorities or from the pole's own history."""

import math
from typing import Final

from polefuse.jit import internal_kernel
from polefuse.planner.hints import UNSENT_STALENESS_FRAMES, decode_priority
from polefuse.planner.value import Record

NO_PRIORITY: Final = -1
MAX_AGE_FRAMES: Final = 30
_MAX_SPEED_CHANGE_M_S: Final = 3.0
_MAX_STALENESS_SPEED_M_S: Final = 6.0


@internal_kernel
def _compute_local_value(state: Record, header: Record, weights: Record) -> float:
    """Return the value of a token about which the server has said nothing."""
    token, value = state.current, decode_priority(header.novelty_priority)
    if state.is_reported:
        speed_m_s = min(abs(token.radial_speed_m_s), _MAX_STALENESS_SPEED_M_S)
        ageing = 1 + weights.staleness_novelty_weight / state.sent_count
        ageing += weights.staleness_speed_weight * speed_m_s
        value *= min(ageing * (state.seen_frame - state.sent_frame) / UNSENT_STALENESS_FRAMES, 1.0)
    value *= 1.0 if token.has_radar else weights.staleness_camera_only_weight
    value *= 1.0 if token.has_camera else 1 - header.radar_penalty_percent / 100
    value *= token.view_count / (token.view_count + weights.tentative_view_count)
    value /= 1 + (token.range_m / header.novelty_range_m) ** weights.range_exponent
    return float(value * token.confidence**weights.staleness_confidence_exponent)


@internal_kernel
def compute_token_value(state: Record, priority: int, header: Record, weights: Record) -> float:
    """Return the value of state.current, 0 without a position. weights has RankingWeights' fields.

    priority is the server's for the token's index. It assumes a token like the last one sent.
    """
    token, sent = state.current, state.sent
    if not token.variance_m2 < math.inf:
        return 0.0
    if priority == NO_PRIORITY or not state.is_reported:
        return _compute_local_value(state, header, weights)
    if priority == 0:
        return float(weights.low_existence_weight * _compute_local_value(state, header, weights))
    age = min(state.seen_frame - state.sent_frame, MAX_AGE_FRAMES)
    value = decode_priority(priority) * (1 + (age - 1) * header.age_bonus_percent / 100)
    value *= (sent.variance_m2 / token.variance_m2) ** weights.quality_exponent
    if token.has_radar and sent.has_radar:
        change_m_s = min(abs(token.radial_speed_m_s - sent.radial_speed_m_s), _MAX_SPEED_CHANGE_M_S)
        value *= 1 + weights.speed_innovation_weight * change_m_s**2
    value *= 1.0 if token.has_radar else weights.camera_only_weight
    return float(value * (1.0 if token.has_camera else weights.radar_only_weight))
