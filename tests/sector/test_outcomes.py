import itertools

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from polefuse.config.pole_edits import fill_empty_sector
from polefuse.results.packing import pack_outcome
from polefuse.results.rendering import render_results
from polefuse.results.tables import HazardTable
from polefuse.sector.outcomes import DecidedOutcomes
from tests.support.outcomes import build_outcome
from tests.support.sector_cluster import start_cluster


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


def start_empty_cluster():
    cluster = start_cluster(spare_count=1)
    sector = replace(
        cluster.settings.sector,
        intersections=(),
        removed_intersection_ids=(0, 1),
        removed_pole_ids=tuple(cluster.settings.pole_ids),
    )
    cluster.change_sector(**asdict(fill_empty_sector(sector)))
    cluster.run_frames(40)
    return cluster


def test_sector_without_intersections_lists_no_pole():
    cluster = start_empty_cluster()
    cluster.agents.clear()
    cluster.run_frames(80)
    status = cluster.get_status()
    assert status.is_owner
    assert not any(status.list_pole_faults().values())
    assert status.unverified_poles == ()


def test_totals_omit_the_frames_of_a_sector_without_intersections():
    cluster = start_empty_cluster()
    before = cluster.get_status()
    cluster.run_frames(10)
    after = cluster.get_status()
    assert after.decided_frame_count > before.decided_frame_count
    assert (after.result_count, after.abstain_count) == (before.result_count, before.abstain_count)


@pytest.mark.parametrize("event", ["restart", "partition", "outage", "changes"])
def test_frames_of_a_sector_without_intersections_reread_without_results(event):
    cluster = start_empty_cluster()
    first_frame = cluster.frame - 3
    if event == "restart":
        cluster.start_replica(0, disk=cluster.disks[0])
    elif event == "changes":
        for budget_mbit_s in (2, 3, 4):
            cluster.change_sector(budget_mbit_s=budget_mbit_s)
            cluster.run_frames(40)
    else:
        links = itertools.permutations(range(3), 2)
        cluster.cut_links = {link for link in links if 0 in link or event == "outage"}
    cluster.run_frames(30)
    cluster.cut_links.clear()
    frames = range(first_frame, cluster.frame)
    cluster.change_sector(intersections=cluster.all_intersections[2:])
    assert cluster.run_frames(100)[-1].intersection_ids.tolist() == [2]
    answers = cluster.read_frames(frames)
    assert [render_results(answer.outcomes[0], 0) for answer in answers] == [{}] * 3 * len(frames)
