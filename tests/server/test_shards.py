"""A site of real nodes whose sectors 0 to 2 form one shard."""

import json
import shutil

import pytest
from msgspec.structs import replace

from polefuse.config.site import Sector, merge_sectors
from polefuse.config.site_file import format_site
from polefuse.results.rendering import render_results
from polefuse.results.row_records import OUTCOME_STREAM_TYPE
from tests.support.process_cluster import Cluster, read_events, wait_until
from tests.support.sites import build_intersection


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, sector_count=3, workers=1, sectors_per_shard=3) as running:
        yield running


def iterate_frames(response):
    """Yield the intersection IDs of each frame of a sector's stream."""
    frame, ids = None, []
    for event in read_events(response):
        if "data" in event:
            result = json.loads(event["data"])
            if frame not in (None, result["frame"]):
                yield ids
                ids = []
            frame = result["frame"]
            ids.append(result["intersection"])


def read_frame(cluster, path):
    url = cluster.site.get_node(next(iter(cluster.processes))).get_api_url()
    with cluster.open_request(url, path) as response:
        assert response.status == 200, response.read()
        return next(iterate_frames(response))


def add_intersection(cluster, sector, name, *options):
    path, index = cluster.path / "added.csv", len(list(cluster.site.iterate_intersections()))
    path.write_text(
        "sector,intersection,pole,latitude,longitude,heading\n"
        f"{sector},{name},{name}-0,{37.91 + index / 1000},-122.7,0\n"
    )
    cluster.run_command("site", "add-intersections", path, *options)
    return cluster.site.get_intersection(name).id


def read_budgets(cluster):
    [shard, *_] = cluster.fetch_status("n0")["sectors"]
    return {item["sector"]: item["budget_bytes"] for item in shard["state"]["uplinks"]}


def test_each_sector_is_addressed_as_if_it_had_its_own_replicas(cluster):
    url = cluster.get_urls()[0]
    assert [item["id"] for item in cluster.fetch_status("n0")["sectors"]] == [0]
    route = json.loads(cluster.fetch(url, "/v1/intersections/3")[1])
    assert (route["sector"], route["shard"]) == (1, 0)
    [frame] = cluster.receive_results(url, 0, 1)
    for sector, ids in enumerate(([0, 1], [2, 3], [4, 5])):
        assert read_frame(cluster, f"/v1/sectors/{sector}/results") == ids
        expected = [cluster.fetch_saved(url, f"/v1/intersections/{i}/results/{frame}") for i in ids]
        path = f"/v1/sectors/{sector}/history?first_frame={frame}&last_frame={frame}"
        assert cluster.fetch_saved(url, path).splitlines() == expected
        record = cluster.fetch(url, path, {"Accept": OUTCOME_STREAM_TYPE})[1]
        assert [*render_results(record[12:], frame).values()] == expected
    record = cluster.fetch(url, f"{path}&whole_shard=true", {"Accept": OUTCOME_STREAM_TYPE})[1]
    assert [*render_results(record[12:], frame)] == [*range(6)]
    assert cluster.fetch(url, f"{path}&whole_shard=1")[0] == 400
    assert read_frame(cluster, "/v1/sectors/1/results?intersections=0,5") == [0, 5]
    assert cluster.fetch(url, "/v1/sectors/3/results")[0] == 404
    metrics = cluster.fetch(url, "/metrics")[1].decode()
    assert 'frame_budget_bytes{sector="2"} 250000' in metrics

    export_path = cluster.path / "sector.jsonl"
    cluster.run_command("export", "sector:2", export_path, f"--from={frame}", f"--to={frame}")
    assert export_path.read_bytes().splitlines() == expected
    export_path = cluster.path / "all.jsonl"
    cluster.run_command("export", "all", export_path, f"--from={frame}", f"--to={frame}")
    lines = export_path.read_bytes().splitlines()
    assert [json.loads(line)["intersection"] for line in lines] == [*range(6)]
    summary = json.loads(cluster.run_command("status", "--json", expected_status=1).stdout)
    rows = [(item["name"], item["abstaining_count"]) for item in summary["sectors"]]
    assert rows == [(f"Zone {sector}", 2) for sector in range(3)]
    assert [loss["stopped_sector_count"] for loss in summary["losses"]] == [0, 0, 0]
    assert len(summary["problems"]) == len(set(summary["problems"]))


def test_changes_of_one_sector_leave_the_others_alone(cluster):
    cluster.run_command("site", "set-budget", "Zone 1", "2")
    wait_until(lambda: read_budgets(cluster) == {0: 250_000, 1: 25_000, 2: 250_000})
    with cluster.open_request(cluster.get_urls()[0], "/v1/sectors/1/results") as response:
        added_id = add_intersection(cluster, "Zone 1", "Added")
        assert next(ids for ids in iterate_frames(response) if ids != [2, 3]) == [2, 3, added_id]
    cluster.run_command("site", "remove-intersections", "0", "1")
    wait_until(lambda: read_budgets(cluster) == {1: 25_000, 2: 250_000})
    new_id = add_intersection(cluster, "New zone", "New")
    assert [shard.id for shard in cluster.site.sectors] == [0, 3]
    cluster.kill_node(cluster.site.get_node(cluster.site.sectors[0].replicas[0].node).name)
    for key in (4, added_id):
        assert len(cluster.receive_results(cluster.get_urls()[1], key, 5)) == 5
    assert read_frame(cluster, "/v1/sectors/3/results") == [new_id]
    summary = json.loads(cluster.run_command("status", "--json", expected_status=1).stdout)
    assert [loss["stopped_sector_count"] for loss in summary["losses"]] == [4, 4]


def test_open_stream_omits_a_sector_that_joins_its_shard(tmp_path):
    with Cluster(tmp_path, sector_count=1, workers=1) as cluster:
        joining = Sector(1, "Joining", (build_intersection(7),), shard=0)
        site = replace(cluster.site, sectors=merge_sectors([*cluster.site.sectors, joining]))
        cluster.directory.site_path.write_text(format_site(site))
        with cluster.open_request(cluster.get_urls()[0], "/v1/sectors/0/results") as response:
            assert next(iterate_frames(response)) == [0, 1]
            cluster.run_command("site", "apply")
            [joined_frame] = cluster.receive_results(cluster.get_urls()[0], 7, 1)
            for event in read_events(response):
                assert json.loads(event["data"])["intersection"] in (0, 1)
                if int(event["id"]) > joined_frame:
                    break
            assert int(event["id"]) > joined_frame
        assert read_frame(cluster, "/v1/sectors/1/results") == [7]


def test_backup_restores_every_sector_of_the_shard(cluster):
    url = cluster.get_urls()[0]
    [frame] = cluster.receive_results(url, 5, 1)
    path = f"/v1/sectors/{{}}/history?first_frame={frame}&last_frame={frame}"
    expected = [cluster.fetch_saved(url, path.format(sector)) for sector in range(3)]
    cluster.receive_results(url, 5, 5)
    names = list(cluster.processes)
    for name in names:
        cluster.run_command(
            "backup", f"--data={cluster.path / name}", f"--output={cluster.path / name}.copy"
        )
    for name in names:
        cluster.kill_node(name)
    for name in names:
        wait_until(lambda name=name: shutil.rmtree(cluster.path / name) is None)
        (cluster.path / f"{name}.copy").rename(cluster.path / name)
        cluster.start_node(name)
    cluster.wait_until_ready("/healthz")
    cluster.run_command("site", "restore", "--keep-credentials", "--yes")
    assert [cluster.fetch_saved(url, path.format(sector)) for sector in range(3)] == expected
    assert read_frame(cluster, "/v1/sectors/2/results") == [4, 5]
