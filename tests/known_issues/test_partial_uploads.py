"""Two correctly surveyed poles that each see one lane, and upload only part of their view."""

import numpy as np
import pytest

from polefuse.constants import PEDESTRIAN
from tests.fusion.test_invented_corrections import TwoLaneSite
from tests.fusion.test_shared_road_users import DURATION_S, generate_lane
from tests.known_issues.marks import check_precondition, mark_known_issue


class BlindRadarSite(TwoLaneSite):
    """Each pole has a working camera and a blind radar."""

    def _submit_frame(self, pole, frame, encoded):
        self._encoders[pole].submit_image(None, self.now_ns, "radar")
        super()._submit_frame(pole, frame, encoded)


class SmallBudgetSite(TwoLaneSite):
    """Each pole also sees one pavement, with more pedestrians than its grant has tokens."""

    def __init__(self, seed):
        super().__init__(seed)
        self.change_sector(budget_mbit_s=0.012)
        random = np.random.default_rng(seed)
        for y_m in (8, -12):
            self.users[0] += generate_lane(random, PEDESTRIAN, 1, y_m, 15)


@mark_known_issue("partial uploads skip the test of a correction on past traffic")
@pytest.mark.parametrize("site_class", [BlindRadarSite, SmallBudgetSite])
def test_adjacent_lanes_with_partial_uploads_keep_their_survey(site_class):
    """Most seeds fail, so the outcome does not depend on any one of them."""
    for seed in range(8):
        site = site_class(seed)
        for time_s in range(10, DURATION_S + 1, 10):
            site.run_until(site.convert_time(time_s - 1))
            has_result = any(not item.abstain_reasons[0] for item in site.run_frames(10))
            check_precondition(has_result, f"seed {seed} has results at {time_s} s")
            is_misaligned = site.get_fusion().pole_health.is_misaligned
            assert not is_misaligned.any(), f"seed {seed} at {time_s} s"
