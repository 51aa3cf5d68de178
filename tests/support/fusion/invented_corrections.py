"""Shared helpers for the tests of invented corrections."""

import numpy as np

from polefuse.constants import BUS, PEDESTRIAN
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.shared_road_users import generate_lane
from tests.support.fusion.signal_traffic import STEP_S, generate_traffic


class TwoLaneSite(DetectionSite):
    """Two poles at one approach. The second one is shift_m from its surveyed position."""

    def __init__(self, seed, shift_m=0j):
        users, self.shift_m = [], shift_m
        for index in range(2):
            traffic = generate_traffic(np.random.default_rng([seed, index]), 90, headway_s=5)
            users += [
                user._replace(positions_m=[item - 3.3j * index for item in user.positions_m])
                for user in traffic
                if user.direction == 1 and user.class_index <= BUS
            ]
        super().__init__(Case(seed, 90, pole_count=2), [users])
        self.sensors[1] = self.sensors[1]._replace(position_m=self.sensors[1].position_m + shift_m)

    def is_in_view(self, sensor, position_m):
        """Without shift_m, each pole sees one lane."""
        is_own_lane = (position_m.imag < -3.4) == (sensor == self.sensors[1])
        return super().is_in_view(sensor, position_m) and (is_own_lane or bool(self.shift_m))


def create_side_by_side_site():
    """For 30 s, both lanes have identical traffic."""
    site, switch_step = TwoLaneSite(0), 30 / STEP_S
    users = [user for user in site.users[0] if user.first_step >= switch_step]
    for user in site.users[0]:
        if user.first_step < switch_step and user.positions_m[0].imag > -3.4:
            users += [user, user._replace(positions_m=[item - 3.3j for item in user.positions_m])]
    site.users[0] = users
    return site


class BlindRadarSite(TwoLaneSite):
    """Each pole has a working camera and a blind radar."""

    def _submit_frame(self, pole, frame, encoded):
        self._encoders[pole].submit_image(None, self.now_ns, "radar")
        super()._submit_frame(pole, frame, encoded)


class SmallBudgetSite(TwoLaneSite):
    """Each pole also sees one pavement, with more pedestrians than its grant has tokens."""

    def __init__(self, seed, shift_m=0j, budget_mbit_s=0.012):
        super().__init__(seed, shift_m)
        self.change_sector(budget_mbit_s=budget_mbit_s)
        random = np.random.default_rng(seed)
        for y_m in (8, -12):
            self.users[0] += generate_lane(random, PEDESTRIAN, 1, y_m, 15)
