"""Seeded traffic at a signalized crossing, without conflicts. Vectors are complex."""

from typing import NamedTuple

import numpy as np

from polefuse.constants import CLASS_COUNT, PEDESTRIAN
from polefuse.fusion.sizes import CLASS_SIZES_M

STEP_S = 0.05
DIRECTIONS = (1, 1j, -1, -1j)  # of travel on each approach
STOP_LINE_M = 12.0
_ROAD_END_M = 70.0
_LANE_OFFSETS_M = (1.75, 1.75, 1.75, 5.0, 9.0)  # by class, right of the centre line
_SPEEDS_M_S = (10.0, 9.0, 8.0, 5.0, 1.4)
_ACCELERATION_M_S2 = 1.5
_CLEARANCE_S = 8.0


class RoadUser(NamedTuple):
    class_index: int
    direction: complex
    first_step: int
    positions_m: list  # one per step

    def get_position(self, time_s):
        """Return the position at time_s, or None if the road user is not on the road."""
        index, share = divmod(time_s / STEP_S - self.first_step, 1)
        if not 0 <= index < len(self.positions_m) - 1:
            return None
        earlier, later = self.positions_m[int(index) : int(index) + 2]
        return earlier + share * (later - earlier)


def _accelerate(speed_m_s, max_speed_m_s, obstacles):
    """Return the intelligent driver model's acceleration. An obstacle is a gap and a speed."""
    crowding = 0.0
    for gap_m, other_m_s in obstacles:
        closing_m = speed_m_s * (speed_m_s - other_m_s) / (2 * _ACCELERATION_M_S2)
        crowding = max(crowding, (2 + max(0, 1.8 * speed_m_s + closing_m)) / max(gap_m, 0.1))
    return _ACCELERATION_M_S2 * (1 - (speed_m_s / max_speed_m_s) ** 4 - crowding**2)


def _drive_lane(random, direction, classes, is_green, headway_s):
    """Return the road users of one lane. is_green has one value per step."""
    users, states = [], []  # a state is [user, metres past the centre, speed]
    start_m = -STOP_LINE_M - 14 if classes == [PEDESTRIAN] else -_ROAD_END_M
    for step, may_pass in enumerate(is_green):
        has_room = not states or states[-1][1] > start_m + (8 if classes == [PEDESTRIAN] else 35)
        if has_room and random.random() < (0.7 if step == 0 else STEP_S / headway_s):
            users.append(RoadUser(int(random.choice(classes)), direction, step, []))
            states.append([users[-1], start_m, _SPEEDS_M_S[users[-1].class_index]])
        rear_m, leader_m_s = np.inf, 0.0
        for state in states:
            user, along_m, speed_m_s = state
            half_length_m = CLASS_SIZES_M[0, user.class_index] / 2
            obstacles = [(rear_m - along_m - half_length_m, leader_m_s)]
            line_m = -STOP_LINE_M - along_m - half_length_m
            if not may_pass and line_m + 1 > speed_m_s**2 / 5:
                obstacles.append((line_m + 2, 0.0))
            change = STEP_S * _accelerate(speed_m_s, _SPEEDS_M_S[user.class_index], obstacles)
            state[2] = max(0.0, speed_m_s + change)
            state[1] += STEP_S * state[2]
            user.positions_m.append(direction * (along_m - 1j * _LANE_OFFSETS_M[user.class_index]))
            rear_m, leader_m_s = along_m - half_length_m, speed_m_s
        states = [state for state in states if state[1] < _ROAD_END_M]
    return users


def generate_traffic(random, duration_s, green_s=12.0, headway_s=9.0):
    """Return road users of every class. Each axis has green_s of green, and pedestrians wait.

    headway_s is one value, or one for each of DIRECTIONS.
    """
    times_s = np.arange(0, duration_s + 1, STEP_S) + random.uniform(0, 2 * _CLEARANCE_S)
    users, headways_s = [], np.broadcast_to(headway_s, len(DIRECTIONS)).tolist()
    for index, direction in enumerate(DIRECTIONS):
        phase_s, headway_s = green_s + _CLEARANCE_S, headways_s[index]
        is_green = (times_s + index * phase_s) % (2 * phase_s) < green_s
        users += _drive_lane(random, direction, [0, 0, 0, 1, 2], is_green, headway_s)
        users += _drive_lane(random, direction, [CLASS_COUNT - 2], is_green, 5 * headway_s)
        users += _drive_lane(random, direction, [PEDESTRIAN], 0 * is_green, 10 * headway_s)
    return users
