"""Shared helpers for the tests of parallel streets."""

from tests.support.fusion.proposals import find_faulty_poles, watch_site
from tests.support.fusion.shared_road_users import generate_street
from tests.support.fusion.surveyed_street import LateSite

LATE_STARTS_S = (0, 0, 32, 0)


def create_split_site(seed, northern_users, southern_users, lag_s=0.0, starts_s=(0, 0, 0, 0)):
    """Poles 0 and 1 see only northern_users, and poles 2 and 3 only southern_users."""

    def is_visible(pole, index, _):
        return (pole < 2) == (index < len(northern_users))

    return LateSite(seed, northern_users + southern_users, is_visible, lag_s, starts_s)


def create_parallel_site(seed, distance_m=22, **options):
    northern_users = [
        user._replace(positions_m=[item + 1j * distance_m for item in user.positions_m])
        for user in generate_street(seed, 7.5, 6)
    ]
    return create_split_site(seed, northern_users, generate_street(seed + 100, 7.5, 6), **options)


def check_wrong_survey_beside_a_parallel_street(seed):
    site = create_parallel_site(seed, starts_s=LATE_STARTS_S)
    site.move_pole(0, 4j, 0)
    for health in watch_site(site, 30):
        assert health.weights[1:].all() and not find_faulty_poles(health)[2:].any()
