"""A wrong survey of one of the only two poles that share a street's road users."""

from tests.support.fusion.parallel_streets import create_parallel_site
from tests.support.known_issues import check_precondition, mark_known_issue


@mark_known_issue("the sightings of two poles do not show which of their surveys is wrong")
def test_wrong_survey_is_not_attributed_to_the_correct_pole_of_a_pair():
    """Both cases have the same relative error, so an arbitrary choice fails in one of them."""
    for wrong_pole, shift_m in ((1, -4j), (0, 4j)):
        for seed in range(3):
            site = create_parallel_site(seed)
            site.move_pole(wrong_pole, shift_m, 0)
            site.run_until(site.convert_time(40))
            fusion = site.get_fusion()
            health = fusion.pole_health
            is_reported = health.is_misaligned | fusion.calibration.find_ambiguous_poles()
            check_precondition(is_reported[:2].any(), "pole 0 or pole 1 is reported")
            correct_pole_shift_m = abs(health.offset_xy_m[1 - wrong_pole]).max()
            assert correct_pole_shift_m < 1, f"seed {seed}, wrong_pole {wrong_pole}"
