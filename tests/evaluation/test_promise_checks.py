"""Each check passes on a correct run and fails on a planted fault."""

import json
import os
import shutil

import pytest
from msgspec.structs import asdict, replace

from polefuse.errors import InputError
from polefuse.evaluation.directory import evaluate_directory
from polefuse.evaluation.reading import open_buffer
from polefuse.evaluation.records import SCHEMAS, RecordBuffer, RecordWriter
from polefuse.evaluation.report import ServerUsage, build_report
from polefuse.evaluation.summary import summarize_sector
from polefuse.evaluation.text_report import describe_report

MS = 1_000_000
FIRST_FRAME = 17_993_000_000
FRAME_COUNT = 310
ROW = 305  # in the second evaluation window
CAPTURE_NS = (FIRST_FRAME + ROW) * 100 * MS


def build_rows():
    """Return the records of a correct run of one intersection, one row per frame and table."""
    rows = {name: [] for name in SCHEMAS}
    end_ns = (FIRST_FRAME + FRAME_COUNT + 10) * 100 * MS
    for frame in range(FIRST_FRAME, FIRST_FRAME + FRAME_COUNT):
        capture_ns = frame * 100 * MS
        key = {"sector": 2, "intersection": 50, "pole": 200, "frame": frame}
        car = {"id": 1, "class": "car", "x_m": 1.0, "y_m": 2.0, "vx_m_s": 0, "vy_m_s": 0}
        covariance = {"covariance_xx_m2": 1, "covariance_xy_m2": 0, "covariance_yy_m2": 1}
        frame_rows = {
            "frames": {"capture_ns": capture_ns, "subscriber_stalled": False},
            "sector_frames": {
                "budget_bytes": 250,
                "multiple_faults": False,
                "expires_ns": 2 * end_ns,
            },
            "grants": {
                "grant_id": frame,
                "byte_limit": 200,
                "wildcard_count": 1,
                "token_indices": [3],
                "token_rates": [8],
                "sent_ns": capture_ns - 90 * MS,
                "delivered_ns": capture_ns - 60 * MS,
            },
            "uploads": {
                "wire_bytes": 150,
                "is_hello": False,
                "token_indices": [3, 9],
                "token_rates": [8, 6],
                "sent_ns": capture_ns,
                "delivered_ns": capture_ns + 30 * MS,
            },
            "deliveries": {
                "received_ns": capture_ns + 80 * MS,
                "status": "result",
                "abstain_reason": None,
                "evidence_age_ms": 0,
                "digest": str(frame),
                "token_ids": [200 * 64 + 3],
            },
            "rereads": {
                "node": 0,
                "requested_ns": end_ns,
                "http_status": 200,
                "digest": str(frame),
            },
            "objects": car | covariance | {"score": 0.9},
            "truth_objects": car,
            "generator_lag": {"component": "poles", "lag_ns": MS},
        }
        for name, row in frame_rows.items():
            rows[name].append(key | row)
    rows["poles"] = [{"sector": 2, "intersection": 50, "pole": pole} for pole in (200, 201)]
    return rows


def append_tables(buffer, rows):
    for name, schema in SCHEMAS.items():
        if rows[name]:
            buffer.append_rows(
                name, {key: [row[key] for row in rows[name]] for key in schema.names}
            )
    return buffer


def evaluate_rows(rows, servers=()):
    return build_report(
        [summarize_sector(open_buffer(append_tables(RecordBuffer(), rows)), 2)], servers
    )


def test_correct_run_passes():
    report = evaluate_rows(build_rows())
    assert (report.get_exit_code(), report.accuracy, report.latency_ms.max) == (0, 100, 80)
    assert report.uplink_bytes["fused"] == report.uplink_bytes["sent"] == 150 * FRAME_COUNT


def test_uploads_of_an_intersection_without_expected_results_are_no_evidence():
    rows = build_rows()
    rows["poles"][0]["intersection"] = 51
    assert [item.promise for item in evaluate_rows(rows).violations] == ["P7"]


HELLO = {"pole": 201, "is_hello": True, "token_indices": [], "token_rates": [], "wire_bytes": 60}
PLANTED_FAULTS = [
    ("P1", "was late", "change", "deliveries", {"received_ns": CAPTURE_NS + 250 * MS + 1}),
    ("P1", "no outcome", "delete", "deliveries", {}),
    ("P2", "copies differ", "copy", "deliveries", {"digest": "other"}),
    ("P3", "reread differs", "copy", "rereads", {"digest": "other"}),
    ("P3", "missing", "copy", "rereads", {"http_status": 404}),
    ("P3", "missing", "copy", "rereads", {"http_status": 410}),
    ("P3", "not reread", "change", "rereads", {"http_status": 503}),
    ("P4", "exceed the budget", "change", "grants", {"byte_limit": 251}),
    ("P4", "exceed the budget", "copy", "uploads", HELLO),
    ("P4", "exceed the budget", "copy", "grants", {"pole": 201, "delivered_ns": None}),
    ("P4", "two differing", "copy", "grants", {"grant_id": 1, "byte_limit": 10}),
    ("P4", "byte limit", "copy", "uploads", {"wire_bytes": 51}),
    ("P4", "without a grant", "change", "grants", {"delivered_ns": None}),
    ("P4", "granted rate", "change", "uploads", {"token_rates": [9, 6]}),
    ("P4", "wildcards", "change", "grants", {"wildcard_count": 0}),
    ("P5", "not arrived", "change", "uploads", {"delivered_ns": CAPTURE_NS + 81 * MS}),
    ("P5", "not arrived", "change", "uploads", {"delivered_ns": None}),
    ("P5", "not arrived", "change", "deliveries", {"token_ids": [999 * 64 + 3]}),
    ("P7", "no evidence age", "change", "deliveries", {"evidence_age_ms": None}),
    ("P7", "no reason", "change", "deliveries", {"status": "abstain"}),
]


@pytest.mark.parametrize(("promise", "text", "action", "table", "changes"), PLANTED_FAULTS)
def test_planted_fault_breaks_its_promise(promise, text, action, table, changes):
    rows = build_rows()
    original = rows[table].pop(ROW)
    changed = original | changes
    rows[table] += {"delete": [], "change": [changed], "copy": [original, changed]}[action]
    report = evaluate_rows(rows)

    (violation,) = [item for item in report.violations if text in item.description]
    assert (violation.promise, violation.count, report.get_exit_code()) == (promise, 1, 1)
    assert violation.first_occurrence.endswith(f"frame {FIRST_FRAME + ROW}")


@pytest.mark.parametrize(("blind_frame_count", "expected"), [(2, True), (3, False)])
def test_result_needs_an_upload_within_three_frames(blind_frame_count, expected):
    rows = build_rows()
    for row in range(ROW, ROW + blind_frame_count):
        rows["uploads"][row] |= HELLO | {"pole": 200}
        rows["deliveries"][row]["token_ids"] = []
    assert evaluate_rows(rows).promises["P7"] is expected


@pytest.mark.parametrize("http_status", [404, 410])
def test_delivered_result_may_not_read_as_missing_even_after_multiple_faults(http_status):
    rows = build_rows()
    rows["sector_frames"][ROW]["multiple_faults"] = True
    rows["rereads"][ROW]["http_status"] = http_status
    assert not evaluate_rows(rows).promises["P3"]


def test_late_result_earns_no_accuracy_even_where_p1_does_not_apply():
    rows = build_rows()
    rows["deliveries"][ROW]["received_ns"] += 200 * MS
    rows["sector_frames"][ROW]["multiple_faults"] = True
    report = evaluate_rows(rows)
    assert report.accuracy == pytest.approx(100 * (FRAME_COUNT - 1) / FRAME_COUNT)
    assert (report.deadline_miss_count, report.longest_gap_frames, report.violations) == (1, 1, [])


def test_every_form_of_the_report_gives_the_errors_at_a_score_of_one_half(tmp_path):
    rows = build_rows()
    objects = rows["objects"]
    objects += [item | {"id": 2, "x_m": 9.0, "score": 0.5} for item in objects[-62:]]
    objects[:31] = [item | {"score": 0.49} for item in objects[:31]]
    objects[31:124] = [item | {"class": "bus"} for item in objects[31:124]]
    objects.sort(key=lambda item: item["frame"])
    append_tables(RecordWriter(tmp_path, "all"), rows).close()
    report = evaluate_directory(tmp_path)
    expected = "10.00 missed, 20.00 false and 30.00 misclassified per 100 true objects"
    assert describe_report(report)["Accuracy"]["At a score of 0.5"] == expected
    assert expected in (tmp_path / "report.html").read_text()
    assert json.loads((tmp_path / "report.json").read_text())["object_errors"] == {
        "true_count": FRAME_COUNT,
        "missed_per_100": 10,
        "false_per_100": 20,
        "misclassified_per_100": 30,
    }


def test_report_of_one_shard_gets_its_share_of_the_cpu_time():
    servers = [ServerUsage(0, 4 * FRAME_COUNT / 1000, 0, site_intersection_count=4)]
    assert evaluate_rows(build_rows(), servers).server_cpu_ms_per_result == pytest.approx(1)


def test_lagging_generator_invalidates_the_run():
    rows = build_rows()
    rows["generator_lag"][ROW]["lag_ns"] = 300 * MS
    assert evaluate_rows(rows).get_exit_code() == 3


def test_files_and_summaries_give_the_same_report(tmp_path):
    rows = build_rows()
    rows["deliveries"][ROW] |= {"status": "abstain", "abstain_reason": "<b>"}
    append_tables(RecordWriter(tmp_path, "all"), rows).close()
    expected = evaluate_rows(rows)
    assert evaluate_directory(tmp_path) == expected
    shutil.rmtree(tmp_path / "records")
    assert evaluate_directory(tmp_path) == expected
    assert "&lt;b&gt;" in (tmp_path / "report.html").read_text()


def test_missing_or_truncated_records_are_input_errors(tmp_path):
    with pytest.raises(InputError, match="neither records"):
        evaluate_directory(tmp_path)
    append_tables(RecordWriter(tmp_path, "all"), build_rows()).close()
    (tmp_path / "records/uploads/all.parquet").write_bytes(b"PAR1")
    with pytest.raises(InputError, match=r"uploads/all\.parquet"):
        evaluate_directory(tmp_path)


def test_incident_gives_the_time_the_sector_and_the_concurrent_lag():
    rows = build_rows()
    rows["deliveries"][ROW]["received_ns"] += 200 * MS
    rows["deliveries"][ROW - 5] |= {"status": "abstain", "abstain_reason": "overload"}
    del rows["deliveries"][20]
    rows["generator_lag"][ROW + 2]["lag_ns"] = 40 * MS
    rows["generator_lag"][100]["lag_ns"] = 90 * MS
    report = evaluate_rows(rows)
    assert report.incidents[0].capture_time_ms == (FIRST_FRAME + 20) * 100
    report.incidents += [replace(report.incidents[1], sectors=[sector]) for sector in (3, 7)]
    lines = describe_report(report)["Incidents"]
    assert {label: text.partition(" UTC, ")[2] for label, text in lines.items()} == {
        "2 to 2.1 s": "sector 2: 1 missing; lag of poles 1 ms",
        "30 to 30.6 s": "sectors 2-3, 7: 3 late (up to 280 ms), 3 overload; lag of poles 40 ms",
    }


def test_shards_are_found_at_any_depth_and_validated(tmp_path):
    rows, shard_directory = build_rows(), tmp_path / "machine" / "shard"
    usage = ServerUsage(0, 1.0, 0, site_intersection_count=1)
    rows["servers"] = [asdict(usage)]
    append_tables(RecordWriter(shard_directory, "all"), rows).close()
    evaluate_directory(shard_directory)
    shutil.rmtree(shard_directory / "records")
    assert evaluate_directory(tmp_path) == evaluate_rows(rows, [usage])

    shutil.copytree(shard_directory, tmp_path / "other")
    with pytest.raises(InputError, match="same sector"):
        evaluate_directory(tmp_path)
    os.truncate(shard_directory / "summaries/sector-2.npz", 100)
    with pytest.raises(InputError, match=r"sector-2\.npz is truncated"):
        evaluate_directory(shard_directory)


def test_incident_of_an_added_sector_is_timed_from_the_start_of_the_run():
    rows = build_rows()
    del rows["deliveries"][ROW]
    later_rows = rows | {"frames": rows["frames"][100:]}
    summaries = [
        summarize_sector(open_buffer(append_tables(RecordBuffer(), tables)), 2)
        for tables in (rows, later_rows)
    ]
    assert [incident.start_s for incident in build_report(summaries).incidents] == [30.5, 30.5]
