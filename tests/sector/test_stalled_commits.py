"""Uploads and fusion continue while no frame can be decided."""

import itertools

import pytest

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS
from polefuse.results.packing import unpack_outcome
from tests.support.sector_cluster import (
    inspect_traffic,
    list_fused_poles,
    list_overruns,
    start_cluster,
)


def stall_disks(cluster, nodes, frame_count):
    """Return the frames that were captured during the stall and in the second after it."""
    first_frame = cluster.frame + 1
    for node in nodes:
        cluster.disk_stall_ends_ns[node] = cluster.now_ns + frame_count * FRAME_PERIOD_NS
    cluster.run_frames(frame_count + 15)
    return range(first_frame, first_frame + frame_count + 10)


def assert_grants_fit_the_budget(cluster):
    grants, _ = inspect_traffic(cluster)
    columns = (grants[name].tolist() for name in ("frame", "pole", "grant_id", "byte_limit"))
    distinct = sorted(set(zip(*columns, strict=True)))
    assert len({item[:2] for item in distinct}) == len(distinct)
    for _, items in itertools.groupby(distinct, lambda item: item[0]):
        assert sum(item[-1] for item in items) <= cluster.settings.sector.budget_bytes
    assert not list_overruns(cluster)


@pytest.mark.parametrize("nodes", [(0, 1), (1, 2), (0, 1, 2)])
@pytest.mark.parametrize("offset_frames", [0.1, 1.6, 3.9])
def test_stall_of_one_second_leaves_every_intersection_its_uploads(nodes, offset_frames):
    cluster = start_cluster()
    cluster.run_frames(offset_frames)
    frames = stall_disks(cluster, nodes, 10)
    outcomes = [unpack_outcome(cluster.outcomes[frame]) for frame in frames]
    assert not any(item.abstain_reasons.any() for item in outcomes)
    # Only the windows of one cohort reach the last frame of the stall.
    assert sum(item.evidence_age_ms.any() for item in outcomes) <= 1
    assert max(cluster.latencies_ns[frame] for frame in frames[8:]) < DEADLINE_NS
    assert_grants_fit_the_budget(cluster)


@pytest.mark.parametrize("bundle", ["compact", "dense"])
def test_stall_of_half_a_second_loses_no_upload_and_no_object_id(bundle):
    clusters = [start_cluster(bundle=bundle, budget_mbit_s=20) for _ in range(2)]
    stall_disks(clusters[0], (), 5)
    for frame in stall_disks(clusters[1], (0, 1), 5):
        expected, actual = (unpack_outcome(item.outcomes[frame]) for item in clusters)
        assert list_fused_poles([actual]) == list_fused_poles([expected])
        assert actual.objects.object_ids.tolist() == expected.objects.object_ids.tolist()


@pytest.mark.parametrize("budget_mbit_s", [0.1, 1.6])
@pytest.mark.parametrize("frame_count", [4, 10, 18])
def test_lower_budget_and_a_stall_cause_no_overrun(budget_mbit_s, frame_count):
    cluster = start_cluster()
    cluster.change_sector(budget_mbit_s=budget_mbit_s)
    cluster.run_frames(15)
    cluster.uplink.clear()
    stall_disks(cluster, (0, 2), frame_count)
    assert not list_overruns(cluster)
    assert not any(item.abstain_reasons.any() for item in cluster.run_frames(30)[-10:])
