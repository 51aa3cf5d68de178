"""Standing road users whose pole returns from a pause with small grants."""

from tests.support.fusion.scenes import Actor, Scene
from tests.support.known_issues import check_precondition, mark_known_issue


@mark_known_issue("a slot ends 6 s after its last token, even if summaries still report it")
def test_reported_car_outlasts_a_pause_and_small_grants():
    scene = Scene([Actor(12 + 9j)])
    check_precondition(scene.advance_frames(60, [0]).objects.scores.max() > 0.5, "it is published")
    scene.advance_frames(40, [], scene.create_coverage(0))
    reported = scene.create_coverage(0, is_alive=True)
    check_precondition(len(scene.advance_frames(15, [], reported).objects.scores), "it is listed")
    assert len(scene.advance_frames(10, [], reported).objects.scores) == 1
