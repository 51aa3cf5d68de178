import numpy as np

from polefuse.results.packing import pack_outcome
from polefuse.results.tables import HazardTable
from polefuse.server.sector.outcomes import DecidedOutcomes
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
