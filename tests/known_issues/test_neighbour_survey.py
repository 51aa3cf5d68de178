from tests.support.known_issues import mark_known_issue
from tests.support.sector.neighbour_poles import build_street, start_neighbours


@mark_known_issue("a token over about 6 m from its slot starts a second one")
def test_large_error_of_a_neighbours_survey_causes_no_false_car():
    scene = build_street(1)
    counts = start_neighbours(scene, shift_m=-8j).count_errors(scene, 80)
    assert counts["false"] < 0.05 * counts["road_users"]
