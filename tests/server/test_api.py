import itertools
import json
import os
import signal
import socket

import jsonschema
import pytest
from prometheus_client.parser import text_string_to_metric_families

from polefuse.maps.documents import NO_FEATURES, encode_sector_map
from polefuse.results.row_records import ROW_STREAM_TYPE
from polefuse.results.row_stream import render_record
from tests.support.process_cluster import Cluster, read_events, wait_until

pytestmark = pytest.mark.processes

RESULTS = "/v1/intersections/0/results"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("api"), 2, 2) as running:
        yield running


@pytest.fixture(scope="module")
def results(cluster):
    return cluster.receive_results(cluster.get_urls()[0], 0, 5)


def test_every_replica_rereads_the_streamed_bytes(cluster, results):
    for url, (frame, expected) in itertools.product(cluster.get_urls(), results.items()):
        assert cluster.fetch_saved(url, f"{RESULTS}/{frame}") == expected
    assert json.loads(expected)["status"] == "abstain"


def test_trace_command_merges_the_three_replicas(cluster, results):
    frame = min(results)
    explanation = json.loads(cluster.run_command("trace", 0, frame, "--json").stdout)
    assert sorted(explanation["traces"]) == ["0", "1", "2"]
    assert list(explanation["stages_ms"]) == ["collect", "fuse", "commit", "publish"]
    assert json.loads(results[frame])["abstain_reason"] in explanation["causes"][-1]
    assert "abstained" in cluster.run_command("trace").stdout
    assert "no replica has a trace" in cluster.run_command("trace", 0, 5, expected_status=2).stderr


def test_binary_stream_renders_to_the_saved_bytes(cluster):
    url = cluster.get_urls()[0]
    with cluster.open_request(url, RESULTS, {"Accept": ROW_STREAM_TYPE}) as response:
        assert response.headers["Content-Type"] == ROW_STREAM_TYPE
        result = render_record(response.read(int.from_bytes(response.read(4), "little")))
    assert cluster.fetch_saved(url, f"{RESULTS}/{json.loads(result)['frame']}") == result


@pytest.mark.parametrize(
    ("query", "expected_ids"),
    [("", [0, 1]), ("?intersections=1", [1]), ("?intersections=1,0", [0, 1])],
)
def test_sector_stream_has_the_saved_bytes_of_its_intersections(cluster, query, expected_ids):
    url = cluster.get_urls()[0]
    with cluster.open_request(url, f"/v1/sectors/0/results{query}") as response:
        events = list(itertools.islice(read_events(response), 4))
    for event, intersection in zip(events, itertools.cycle(expected_ids)):
        path = f"/v1/intersections/{intersection}/results/{int(event['id'])}"
        assert cluster.fetch_saved(url, path) == event["data"]


def test_replay_has_no_gap_and_continues_into_live_frames(cluster, results):
    sector = next(item for item in cluster.fetch_status("n0")["sectors"] if item["id"] == 0)
    url, first_frame = cluster.get_urls()[1], sector["state"]["replica"]["first_retained_frame"]
    last_frame = max(cluster.receive_results(url, 0, 100)) + 10
    headers = {"Last-Event-ID": str(first_frame - 1)}
    with cluster.open_request(url, f"{RESULTS}?until={last_frame}", headers) as response:
        events = [(int(event["id"]), event["data"]) for event in read_events(response)]
    assert [frame for frame, _ in events] == list(range(first_frame, last_frame + 1))
    assert results.items() <= set(events)
    headers = {"Last-Event-ID": str(last_frame)}
    with cluster.open_request(url, f"{RESULTS}?until={last_frame}", headers) as response:
        assert response.status == 204


@pytest.mark.parametrize(
    ("subject", "intersections"), [("intersections", [0]), ("sectors", [0, 1])]
)
def test_history_has_one_line_per_result(cluster, results, subject, intersections):
    frames = range(min(results), max(results) + 1)
    path = f"/v1/{subject}/0/history?first_frame={frames[0]}&last_frame={frames[-1]}"
    lines = cluster.fetch_saved(cluster.get_urls()[2], path).splitlines()
    keys = [(result["frame"], result["intersection"]) for result in map(json.loads, lines)]
    assert keys == list(itertools.product(frames, intersections))
    assert set(results.values()) <= set(lines)


def test_http_1_0_stream_is_not_chunked(cluster):
    port = int(cluster.get_urls()[0].rpartition(":")[2])
    with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
        connection.sendall(
            f"GET {RESULTS} HTTP/1.0\r\nAuthorization: Bearer {cluster.token}\r\n\r\n".encode()
        )
        with connection.makefile("rb") as lines:
            body = itertools.dropwhile(lambda line: line != b"\r\n", lines)
            prefixes = [line[:3] for line in itertools.islice(body, 1, 4)]
    assert prefixes == [b"id:", b"dat", b"\n"]


def test_frame_older_than_the_retention_period_is_gone(tmp_path):
    with Cluster(tmp_path, 1, 1, retention_days=3 / 86_400) as cluster:
        url = cluster.get_urls()[0]
        frame = min(cluster.receive_results(url, 0, 1))
        wait_until(lambda: cluster.fetch(url, f"{RESULTS}/{frame}")[0] == 410)
        assert cluster.fetch(url, RESULTS, {"Last-Event-ID": str(frame - 1)})[0] == 410


def test_responses_match_the_openapi_description(cluster, results):
    url, frame = cluster.get_urls()[0], max(results)
    document = json.loads(cluster.fetch(url, "/openapi.json")[1])
    admin = {"Authorization": f"Bearer {cluster.directory.load_token('admin')}"}
    values = {
        "intersection": 0,
        "sector": 0,
        "frame": frame,
        "hash": json.loads(results[frame])["model_hash"],
    }
    query = f"?first_frame={frame}&last_frame={frame}&until={frame}"
    for name in ("proposal", "permits", "restore", "maps"):
        assert list(document["paths"].pop(f"/v1/admin/{name}")) == ["put"]
    sector_map = encode_sector_map({0: NO_FEATURES})
    map_hash = json.loads(cluster.fetch(url, "/v1/admin/maps", admin, "PUT", sector_map)[1])
    for template, operations in document["paths"].items():
        operation = operations["get"]
        cases = [
            (values | ({"hash": map_hash} if "/maps/" in template else {}), admin, 200),
            (values, {"Authorization": ""}, 401 if operation["security"] else 200),
        ]
        if "{hash}" in template:
            cases += [({"hash": "0" * 32}, admin, 404), (values, {}, 403)]
        elif template == "/v1/admin/epochs":
            cases += [(values, {}, 403)]
        elif "{" in template:
            cases += [(dict.fromkeys(values, 99), {}, 404), (dict.fromkeys(values, "x"), {}, 400)]
        for case_values, headers, expected_status in cases:
            path = template.format(**case_values) + query
            with cluster.open_request(
                url, path, headers | {"Last-Event-ID": str(frame - 1)}
            ) as response:
                assert response.status == expected_status, path
                media_type = response.headers.get_content_type()
                is_endless = template == "/v1/sectors/{sector}/results"
                body = response.readline() if is_endless else response.read()
            schema = operation["responses"][str(expected_status)]["content"][media_type]["schema"]
            value = (
                json.loads(body)
                if media_type in ("application/json", "application/geo+json")
                else body.decode("latin-1")
            )
            jsonschema.validate(value, schema | {"components": document["components"]})


@pytest.mark.parametrize(
    ("path", "expected_status"),
    [
        (f"{RESULTS}/5", 404),
        (f"{RESULTS}/-5", 404),
        (f"{RESULTS}/{10**25}", 404),
        (f"{RESULTS}/{'9' * 5000}", 400),
        (f"{RESULTS}/1_0", 400),
        (f"{RESULTS}?until=5", 400),
        ("/v1/intersections/-1/results", 404),
        ("/v1/intersections/0/history", 400),
        ("/v1/intersections/0/history?first_frame=2&last_frame=1", 400),
        ("/v1/sectors/0/results?intersections=", 400),
        ("/v1/sectors/0/results?intersections=0,,1", 400),
        ("/v1/sectors/0/results?intersections=0,2", 404),
        ("/v2", 404),
    ],
    ids=lambda value: str(value)[:60],
)
def test_bad_request_gets_a_json_error(cluster, path, expected_status):
    status, body = cluster.fetch(cluster.get_urls()[0], path)
    assert (status, list(json.loads(body))) == (expected_status, ["error"])


def test_other_worker_names_the_replicas(cluster):
    replica = cluster.site.sectors[0].replicas[0]
    url = cluster.site.get_node(replica.node).get_api_url(1 - replica.worker)
    status, body = cluster.fetch(url, f"{RESULTS}/1")
    assert (status, [item["url"] for item in json.loads(body)["replicas"]]) == (
        421,
        cluster.get_urls(),
    )


@pytest.mark.parametrize("method", ["GET", "PUT"])
def test_subscriber_token_cannot_administer(cluster, method):
    assert cluster.fetch(cluster.get_urls()[0], "/v1/admin/configuration", method=method)[0] == 403


def test_malformed_or_conflicting_configuration_is_refused(cluster):
    url, path = cluster.get_urls()[0], "/v1/admin/configuration"
    admin = {"Authorization": f"Bearer {cluster.directory.load_token('admin')}"}
    original = cluster.fetch(url, path, admin)[1]
    assert cluster.fetch(url, path, admin, "PUT", original[:-9])[0] == 400
    assert cluster.fetch(url, path, admin, "PUT", original.replace(b"Zone 0", b"Other"))[0] == 409
    assert cluster.fetch(url, path, admin | {"Content-Encoding": "gzip"}, "PUT", original)[0] == 400
    edited = original.replace(b'"revision":1', b'"revision":2', 1)
    assert cluster.fetch(url, path, admin, "PUT", edited)[0] == 409
    assert cluster.fetch(url, path, admin) == (200, original)


def test_browser_may_send_a_bearer_token_from_any_origin(cluster):
    url = cluster.get_urls()[0]
    with cluster.open_request(url, RESULTS, {"Authorization": ""}, "OPTIONS") as response:
        assert (response.status, response.headers["Access-Control-Allow-Origin"]) == (204, "*")
        assert "Authorization" in response.headers["Access-Control-Allow-Headers"]


def test_malformed_datagrams_appear_in_the_metrics(cluster):
    node = cluster.site.nodes[0]

    def send_and_count_drops():
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.sendto(b"not a datagram", (node.host, node.get_pole_port(0)))
        families = text_string_to_metric_families(
            cluster.fetch(node.get_api_url(), "/metrics")[1].decode()
        )
        samples = [sample for family in families for sample in family.samples]
        return sum(
            item.value for item in samples if item.name == "polefuse_dropped_datagrams_total"
        )

    assert wait_until(send_and_count_drops) >= 1


def test_refused_births_are_exported(cluster):
    metrics = cluster.fetch(cluster.site.nodes[0].get_api_url(), "/metrics")[1]
    assert b'polefuse_refused_births_total{sector="0"} 0.0' in metrics


def test_second_process_cannot_use_the_data_directory_or_the_ports(cluster):
    for data_name, message in (
        ("n0", "in use by another node process"),
        ("other", "cannot listen"),
    ):
        arguments = ("serve", "--node", "n0", "--data", cluster.path / data_name)
        (line,) = cluster.run_command(*arguments, expected_status=2).stderr.splitlines()
        assert message in line


def test_killed_worker_and_hung_worker_are_restarted(cluster, results):
    first_worker, second_worker = cluster.fetch_status("n1")["workers"]
    os.kill(first_worker["pid"], signal.SIGKILL)
    os.kill(second_worker["pid"], signal.SIGSTOP)
    wait_until(lambda: cluster.fetch_status("n1")["worker_restart_count"] == 2)
    cluster.wait_until_ready()
    test_every_replica_rereads_the_streamed_bytes(cluster, results)
    errors = [entry["event"] for entry in cluster.read_log("n1") if entry["level"] == "error"]
    assert errors == ["worker_exited", "worker_unresponsive", "worker_exited"]


def test_node_restarts_after_its_supervisor_is_killed_and_its_configuration_damaged(
    cluster, results
):
    # The new process starts only if the old workers have released the lock and the ports.
    cluster.kill_node("n2")
    (cluster.path / "n2" / "configuration.json").write_text("damaged")
    cluster.start_node("n2")
    cluster.wait_until_ready()
    test_every_replica_rereads_the_streamed_bytes(cluster, results)
