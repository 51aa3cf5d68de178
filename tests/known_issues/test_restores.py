"""What a restore leaves wrong at the poles and in the archive."""

import asyncio

import pytest
from msgspec.structs import replace

from polefuse.archive.follower import SiteFollower
from polefuse.archive.store import Store
from polefuse.client import Client
from tests.support.archive.scenes import MIDNIGHT, Archive, build_busy_scene
from tests.support.archive.site import TOKEN, ScriptedSite
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.sector_cluster import list_fused_poles, start_cluster


@mark_known_issue("an agent takes its phase from its key file, and no server compares it")
def test_pole_with_a_stale_phase_in_its_key_file_is_corrected_or_not_fused():
    cluster = start_cluster(phase_ms=0)
    stale_file = replace(cluster.build_pole_file(0), phase_ms=40)
    cluster.build_pole_file = lambda pole: stale_file
    cluster.boot_pole(0)
    cluster.run_frames(50)
    is_fused = 0 in list_fused_poles(cluster.run_frames(30))
    expected_ns = cluster.settings.layout.get_capture_ns(cluster.frame)
    assert not is_fused or cluster.agents[0].get_capture_ns(cluster.frame) == expected_ns


@pytest.mark.wall_clock
@mark_known_issue("the archiver cannot tell clocks that are behind from clocks that were ahead")
def test_site_with_clocks_behind_takes_no_counts_out_of_the_archive(tmp_path):
    async def follow_site(site, period):
        async with Client(site.urls, TOKEN) as client, asyncio.timeout(240):
            await SiteFollower(client, Store(str(tmp_path)), period=period).follow_site()

    def count_passages():
        return len(Archive(str(tmp_path)).read_rows("passages"))

    period = range(MIDNIGHT - 600, MIDNIGHT + 600)
    outcomes = build_busy_scene(period.start, 2).list_outcomes(period)
    with ScriptedSite(outcomes) as site:
        site.get_site_frame = lambda: period.stop + 200
        asyncio.run(follow_site(site, period))
        check_precondition(expected_count := count_passages(), "the archive has passages")
        site.get_site_frame = lambda: MIDNIGHT - 1
        asyncio.run(follow_site(site, range(period.start, MIDNIGHT)))
    assert count_passages() == expected_count
