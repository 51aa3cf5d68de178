"""Road users that fusion merges with a neighbour, or confirms late or never."""

from polefuse.constants import PEDESTRIAN
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.signal_traffic import RoadUser
from tests.support.known_issues import mark_known_issue


@mark_known_issue("missed images count as evidence that a group's member is a second box")
def test_noisy_group_is_published_promptly():
    users = [
        RoadUser(PEDESTRIAN, 1, 0, create_path(start_m + 0.7j * index, speed_m_s))
        for start_m, speed_m_s in [(-8 + 8j, 0), (-15 - 6j, 1.4)]
        for index in range(3)
    ]
    counts = []
    for seed in range(10):
        case = Case(seed, pole_count=1, noise_m=0.3, miss_probability=0.3, scores=(0.5, 0.9))
        outcomes = DetectionSite(case, [users]).run_frames(150)[8:]
        counts += [min((item.objects.scores >= 0.5).sum(), len(users)) for item in outcomes]
    assert sum(counts) > 0.99 * len(users) * len(counts)
