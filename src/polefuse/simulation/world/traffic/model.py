"""The parameters that distinguish one behaviour of generated traffic from another."""

from typing import NamedTuple


class TrafficModel(NamedTuple):
    """The defaults are calm traffic. Fitting tools may vary any field."""

    length_variation: float = 0.0  # relative, beyond the size scale; width varies half as much
    deceleration_m_s2: float = 2.5  # that a driver plans with
    max_deceleration_m_s2: float = 8.0  # except in a script or to avoid a jaywalker
    has_defensive_turns: bool = True  # a driver slows down before a turn creates a hazard
    wander_m: float = 0.0  # amplitude within the lane
    lane_change_share: float = 0.0  # of the motor vehicles on each approach
    lane_change_length_m: float = 25.0
    jaywalkers_per_intersection: int = 0  # at most
    running_speed_m_s: float = 2.8  # of a jaywalker


TRAFFIC_BEHAVIOURS = {
    "calm": TrafficModel(),
    "rough": TrafficModel(
        length_variation=0.2,
        deceleration_m_s2=4.5,
        max_deceleration_m_s2=4.5,
        has_defensive_turns=False,
        wander_m=0.25,
        lane_change_share=0.3,
        jaywalkers_per_intersection=2,
    ),
}
