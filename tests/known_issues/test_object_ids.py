"""Object IDs after a change in the number of a sector's intersections."""

from polefuse.simulation.scenario_file import parse_scenario
from tests.fusion.scenes import simulate_sector
from tests.fusion.test_sector_fusion import SETTINGS, check_object_ids_after_takeovers
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("seed_slots takes an ID that leads the counter by under 2**24 for a recent one")
def test_small_id_shift_causes_no_reuse_at_a_takeover():
    check_object_ids_after_takeovers(simulate_sector(parse_scenario(SETTINGS), 60), 2**20)
