"""The ranking of objects does not move one below the score that counts and priority need."""

import numpy as np

from polefuse.constants import BUS, CONFIDENT_OBJECT_SCORE
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import RoadUser


def test_ranking_does_not_delay_the_confident_score_of_a_new_bus():
    users = [RoadUser(BUS, 1, 0, list(1.4 * np.arange(40) - 30 + 0j))]
    outcomes = DetectionSite(Case(pole_count=1), [users]).run_frames(20)
    scores = np.concatenate([item.objects.scores for item in outcomes])
    assert (scores > 0.5).sum() >= 17 and scores[scores > 0.5].min() >= CONFIDENT_OBJECT_SCORE
