"""Two members serve an intersection again, because neither knows the epoch that removed it."""

import asyncio
import itertools

import pytest

from polefuse.results.rendering import render_results
from tests.support.client.removed_intersections import replay_until_removal
from tests.support.client.replay import RESULTS, open_site
from tests.support.replication.planted_faults import allow_one_confirmer, disregard_hellos
from tests.support.sector_cluster import Cluster, list_overruns, start_cluster


@pytest.fixture(autouse=True)
def _allow_one_confirmer(monkeypatch, request):
    allow_one_confirmer(monkeypatch)
    if request.node.callspec.params.get("frame_count") == 32:  # The poles' hellos take longer.
        disregard_hellos(monkeypatch)


def isolate_node(cluster, node):
    cluster.cut_links = {link for link in itertools.permutations(range(3), 2) if node in link}


def start_cluster_that_forgets_a_removal(has_site_file, frame_count):
    """Return a cluster in which nodes 1 and 2 have lacked the epoch for frame_count frames."""
    cluster = start_cluster()
    old_settings = cluster.settings
    isolate_node(cluster, 2)
    cluster.change_sector(intersections=cluster.all_intersections[:1])
    assert cluster.run_frames(60)[-1].intersection_ids.tolist() == [0]
    isolate_node(cluster, 0)
    if not has_site_file:
        cluster.settings = old_settings
        cluster.replicas[2].set_target(old_settings)
    cluster.start_replica(1)
    assert any(1 in outcome.intersection_ids for outcome in cluster.run_frames(frame_count))
    cluster.cut_links.clear()
    return cluster


@pytest.mark.parametrize("frame_count", [32, 70])
@pytest.mark.parametrize("has_site_file", [False, True])
def test_no_replica_states_an_epoch_that_a_result_did_not_use(has_site_file, frame_count):
    cluster = start_cluster_that_forgets_a_removal(has_site_file, frame_count)
    for _ in range(40):
        cluster.run_frames(1)
        frame = max(key for key, item in cluster.outcomes.items() if 1 in render_results(item, key))
        for replica in cluster.replicas.values():
            epoch = replica.get_epoch(frame) if frame <= replica.outcomes.newest_frame else None
            assert epoch is None or epoch.configuration.revision < cluster.site.revision
    cluster.settings = Cluster().settings  # The inspector needs the removed poles.
    assert list_overruns(cluster) == []


@pytest.mark.parametrize("frame_count", [32, 70])
@pytest.mark.parametrize("has_site_file", [False, True])
def test_replay_has_every_saved_result_of_the_removed_intersection(has_site_file, frame_count):
    cluster = start_cluster_that_forgets_a_removal(has_site_file, frame_count)
    cluster.run_frames(50)
    frames = range(min(cluster.outcomes), cluster.frame)
    cluster.run_frames(250)
    for node in range(3):
        cluster.start_replica(node, disk=cluster.disks[node] if node != 2 else None)
    cluster.run_frames(100)
    answers = {answer.first_frame: answer for answer in cluster.read_frames(frames)}
    expected = [key for key in frames if 1 in render_results(answers[key].outcomes[0], key)]

    async def read_outcomes(frame, _):
        return answers[frame]

    async def replay(replica):
        async with open_site([frames[-1]], is_removed=True) as ([server], client):
            server.driver.read_outcomes = read_outcomes
            server.driver.is_frame_stale = lambda frame: replica.is_frame_stale(frame)
            return await replay_until_removal(client, frames[0])

    for replica in cluster.replicas.values():
        assert asyncio.run(replay(replica)) == expected


@pytest.mark.parametrize("has_site_file", [False, True])
def test_replay_does_not_end_before_a_peer_has_reported_its_stale_frames(has_site_file):
    cluster = start_cluster_that_forgets_a_removal(has_site_file, 70)
    replica = cluster.replicas[0]

    async def read_first_line():
        async with open_site([110], is_removed=True) as ([server], client):
            server.driver.service_frames = ()
            server.driver.remove_intersection(105)
            server.driver.publish_frame(111)
            server.driver.knows_stale_frames = lambda frame: replica.knows_stale_frames(
                replica._replica._timeline.now, frame
            )
            url, headers = server.url + RESULTS, {"Last-Event-ID": "110"}
            async with client.connection.open_stream(url, headers) as content:
                return await content.readline()

    assert asyncio.run(read_first_line()) == b": 111\n"
    cluster.run_frames(50)
    assert asyncio.run(read_first_line()) == b""
