"""What only a pole with a wrong survey sees is unobserved while that pole is excluded."""

from collections import Counter

import pytest

from polefuse.constants import PEDESTRIAN
from polefuse.results.rendering import render_result
from polefuse.results.schema import parse_result
from tests.support.fusion.shared_road_users import generate_street
from tests.support.fusion.surveys_beside_pedestrians import create_misplaced_site


def count_road_users(site, users, first_s, last_s):
    """Count the positions of users by whether they are listed, unobserved, or absent."""
    site.run_until(site.convert_time(first_s))
    assert site.get_fusion().pole_health.weights.tolist() == [1, 1, 0]
    known_count, counts = len(site.outcomes), Counter()
    site.run_until(site.convert_time(last_s))
    for frame, packed in list(site.outcomes.items())[known_count:]:
        result = parse_result(render_result(packed, frame, 0))
        listed_m = [complex(item.x_m, item.y_m) for item in result.objects if item.score >= 0.5]
        area = result.get_unobserved_area()
        for user in users:
            position_m = user.get_position(site.get_time_s(frame))
            if position_m is not None and abs(position_m) < 35:
                rectangles = area.pedestrians if user.class_index == PEDESTRIAN else area.vehicles
                x_m, y_m = position_m.real, position_m.imag
                is_unobserved = any(w <= x_m <= e and s <= y_m <= n for w, s, e, n in rectangles)
                is_listed = any(abs(item - position_m) < 2.5 for item in listed_m)
                counts[is_listed, is_unobserved] += 1
    return counts


@pytest.mark.parametrize("seed", [0, 1])
def test_road_users_that_the_fused_poles_miss_are_unobserved(monkeypatch, seed):
    """Poles 0 and 1 see every lane and pavement, but miss each fourth road user."""
    users = generate_street(seed, 10, 2)

    def is_visible(pole, index):
        return pole == 2 or index % 4 > 0

    site = create_misplaced_site(monkeypatch, seed, users, is_visible, [(0, 0), (0, 0), (0, 15)])
    counts = count_road_users(site, users, 30, 55)
    missing_count = counts[False, False] + counts[False, True]
    assert missing_count > 100 and counts[False, False] < 0.01 * missing_count, counts
    assert counts[True, True] < 0.3 * counts[True, False], counts
