"""A changed layout gets its pipeline outside of a frame, and frees the previous one."""

import gc
import weakref

import pytest
from msgspec.structs import replace

from polefuse.config.geography import build_layout
from polefuse.constants import SECOND_NS
from polefuse.sector.coverage.maps import CoverageMaps
from polefuse.sector.pipeline import SectorPipeline
from polefuse.sector.pipeline_builds import PipelineBuild
from tests.support.sector.maintenance import shift_north
from tests.support.sector_cluster import list_fused_poles, start_cluster


def test_change_of_a_pole_frees_the_previous_fusion_without_the_garbage_collector():
    """A worker seldom collects its oldest generation, so replaced state must have no cycle."""
    cluster = start_cluster()
    fusion = cluster.replicas[cluster.owner_node]._proposer.pipeline.fusion
    references = [weakref.ref(item) for item in (fusion, fusion.calibration, fusion._reference)]
    del fusion
    first, second = cluster.all_intersections
    gc.disable()
    try:
        cluster.change_sector(intersections=(shift_north(first, 0.2), second))
        cluster.run_frames(80)
        assert [reference() for reference in references] == [None] * 3
    finally:
        gc.enable()


@pytest.fixture
def constructions(monkeypatch):
    """Whether each pipeline was constructed by a PipelineBuild, instead of within a frame."""
    records, run, construct = [], PipelineBuild.run, SectorPipeline.__init__

    def record_run(build):
        count, arrays = len(records), run(build)
        records[count:] = [True] * (len(records) - count)
        return arrays

    def record_construction(*arguments):
        records.append(False)
        construct(*arguments)

    monkeypatch.setattr(PipelineBuild, "run", record_run)
    monkeypatch.setattr(SectorPipeline, "__init__", record_construction)
    return records


def change_survey(cluster, distance_m):
    first, second = cluster.all_intersections
    cluster.change_sector(intersections=(shift_north(first, distance_m), second))


def list_fused_sectors(cluster):
    return [replica._proposer.fused_sector for replica in cluster.replicas.values()]


@pytest.mark.parametrize("change_count", [1, 2])
def test_no_frame_constructs_a_pipeline_after_a_change_or_its_next_takeover(
    constructions, change_count
):
    cluster = start_cluster()
    constructions.clear()
    for index in range(change_count):
        change_survey(cluster, 0.2 * (index + 1))
        cluster.run_frames(10)
    cluster.run_frames(70)
    assert list_fused_sectors(cluster) == [cluster.settings.sector] * 3
    del cluster.replicas[cluster.owner_node]
    assert len(list_fused_poles(cluster.run_frames(20)[-1:])) == 8
    assert constructions == [True] * 3 * change_count


def test_change_of_a_budget_constructs_no_pipeline(constructions):
    cluster = start_cluster()
    constructions.clear()
    cluster.change_sector(budget_mbit_s=2)
    cluster.run_frames(60)
    assert list_fused_sectors(cluster) == [cluster.settings.sector] * 3
    assert not constructions


def test_build_that_ends_too_late_changes_no_outcome():
    outcomes = []
    for delay_ns in (0, 5 * SECOND_NS):
        cluster = start_cluster()
        cluster.build_delay_ns = delay_ns
        change_survey(cluster, 3)
        cluster.run_frames(80)
        assert list_fused_sectors(cluster) == [cluster.settings.sector] * 3
        outcomes.append(cluster.outcomes)
    assert outcomes[0] == outcomes[1]


def test_change_keeps_the_maps_of_the_other_intersections():
    cluster = start_cluster()
    cluster.run_frames(50)
    old = cluster.replicas[cluster.owner_node]._proposer.pipeline.coverage_maps
    first, second = cluster.all_intersections
    poles = (replace(first.poles[0], heading_deg=first.poles[0].heading_deg + 9), *first.poles[1:])
    sector = replace(cluster.settings.sector, intersections=(second, replace(first, poles=poles)))
    new = CoverageMaps(build_layout(sector))
    new.adopt_maps(old)
    assert old.fields.witness_masks.any(axis=1).all()
    assert new.fields.witness_masks.any(axis=1).tolist() == [True, False]
    kept, expected = new.take_snapshot(0), old.take_snapshot(1)
    assert replace(kept, poses=[], pose_errors=[]) == replace(expected, poses=[], pose_errors=[])
