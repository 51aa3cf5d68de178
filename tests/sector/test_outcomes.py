from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from polefuse.config.pole_edits import fill_empty_sector
from polefuse.results.packing import pack_outcome
from polefuse.results.tables import HazardTable
from polefuse.server.sector.outcomes import DecidedOutcomes
from tests.config.sites import build_test_site
from tests.results.outcomes import build_outcome
from tests.sector.cluster import start_cluster


def test_status_names_the_newest_frame_with_an_alarm():
    outcome, outcomes = start_cluster().run_frames(2)[0], DecidedOutcomes()
    objects = outcome.objects
    for frame, is_alarm in enumerate([(False, True), (False, False)]):
        hazards = HazardTable(
            offsets=np.arange(3),
            object_ids=objects.object_ids[objects.offsets[:2, None] + np.arange(2)],
            kinds=np.zeros(2, np.uint8),
            scores=np.ones(2, np.float32),
            is_alarm=np.array(is_alarm),
            time_to_collision_s=np.ones(2, np.float32),
        )
        outcomes.add_outcome(frame, pack_outcome(outcome._replace(hazards=hazards)), is_own=False)
    assert [item.alarm_frame for item in outcomes.list_intersections()] == [None, 0]


def test_totals_keep_the_outcomes_of_a_removed_intersection():
    outcomes = DecidedOutcomes()
    for frame, intersection_count in enumerate([3, 3, 2]):
        outcome = build_outcome(0, intersection_count, object_count=0, token_count=0)
        outcome.abstain_reasons[1:] = 1
        outcomes.add_outcome(frame, pack_outcome(outcome), is_own=False)
    outcomes.read_outcomes()
    assert (outcomes.result_count, outcomes.abstain_count) == (8, 5)


def test_totals_omit_the_abstains_of_a_sector_without_intersections():
    (sector,) = build_test_site(1, 1).sectors
    empty = replace(sector, intersections=(), removed_intersection_ids=(0,), removed_pole_ids=(0,))
    sectors = [sector, fill_empty_sector(empty), fill_empty_sector(empty)]
    outcomes = DecidedOutcomes(lambda frame: SimpleNamespace(sector=sectors[frame]))
    for frame in range(3):
        outcome = build_outcome(0, 1, object_count=0, token_count=0)
        outcome.abstain_reasons[:] = 1
        outcomes.add_outcome(frame, pack_outcome(outcome), is_own=False)
    outcomes.read_outcomes()
    assert (outcomes.result_count, outcomes.abstain_count) == (1, 1)
