"""The epoch of an empty sector states nothing about its removed intersection."""

import pytest

from polefuse.results.packing import pack_abstain, unpack_outcome
from polefuse.sector.centres import find_centre_period
from polefuse.sector.settings import SectorSettings
from tests.support.client.replay import ScriptedDriver
from tests.support.sector_cluster import start_cluster


def build_empty_epoch():
    driver = ScriptedDriver(100)
    driver.remove_intersection(105, remaining_ids=())
    return driver.epochs[0]


def test_empty_sector_has_no_centres():
    epoch = build_empty_epoch()
    assert find_centre_period(lambda _: epoch, 110, 110).centres == {}


def build_abstain_with_rows(settings, model_hash, reason):
    """Return the abstain that version 0.2.0 built."""
    layout = settings.layout
    return pack_abstain(model_hash, layout.phase_ns, layout.intersection_ids, reason)


@pytest.mark.parametrize("change_count", [0, 1, 4])
def test_upgraded_empty_sector_has_no_outage_rows(monkeypatch, change_count):
    cluster = start_cluster()
    ids = tuple(item.id for item in cluster.all_intersections)
    with monkeypatch.context() as patch:
        patch.setattr(SectorSettings, "build_abstain", build_abstain_with_rows)
        cluster.change_sector(
            intersections=cluster.all_intersections[:1], removed_intersection_ids=ids
        )
    cluster.run_frames(50)
    paused = [cluster.replicas.pop(node) for node in range(3)]
    cluster.run_frames(30)
    frames = range(cluster.frame - 20, cluster.frame)
    # Nodes 0 and 2 witness the outage, which is filled only once node 2 has resumed.
    cluster.replicas[0] = paused[0]
    cluster.start_replica(1, disk=cluster.disks[1])
    cluster.run_frames(30)
    for index in range(change_count):
        cluster.change_sector(budget_mbit_s=2.0 + index)
        cluster.run_frames(70)
    assert cluster.get_status(0).replica.revision == cluster.site.revision
    cluster.replicas[2] = paused[2]
    cluster.run_frames(60)
    outcomes = [unpack_outcome(*answer.outcomes) for answer in cluster.read_frames(frames)]
    assert {len(outcome.intersection_ids) for outcome in outcomes} == {0}
