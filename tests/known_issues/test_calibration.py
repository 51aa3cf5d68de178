"""Corrections of poles whose survey is right."""

from tests.fusion.signal_traffic import STEP_S
from tests.fusion.test_invented_corrections import TwoLaneSite
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("a correction that the first traffic supports is not tested on later traffic")
def test_adjacent_lanes_whose_first_vehicles_drive_side_by_side_end_with_their_survey():
    site, switch_step = TwoLaneSite(0), 30 / STEP_S
    users = [user for user in site.users[0] if user.first_step >= switch_step]
    for user in site.users[0]:
        if user.first_step < switch_step and user.positions_m[0].imag > -3.4:
            users += [user, user._replace(positions_m=[item - 3.3j for item in user.positions_m])]
    site.users[0] = users
    site.count_errors(85)
    assert not site.count_errors(90)["faulty_pole"]
