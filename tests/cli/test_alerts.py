"""Prometheus fires each shipped alert for the condition that it names, also with a node down."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")

RULE_PATHS = sorted((Path(__file__).parents[2] / "deploy").glob("*alerts.yml"))
# Values are in promtool's notation, with one sample every 15 s. "a+bxn" starts at a and adds b.
FRAMES = "polefuse_publish_latency_seconds_count{sector='0'}"
TIMELY_FRAMES = "polefuse_publish_latency_seconds_bucket{sector='0',le='0.25'}"
READY = "polefuse_replica_ready{sector='0'}"
PEERS = "polefuse_replica_reachable_peers{sector='0'}"
CLOCK = "polefuse_clock_offset_seconds{sector='0'}"
VERSION = "polefuse_build_info{version='1'}"
HEALTHY_NODE = {
    "up{job='polefuse'}": "1x500",
    "polefuse_node_ready{}": "1x500",
    "polefuse_configuration_checksum{}": "7x500",
    "polefuse_certificate_expiry_timestamp_seconds{}": "99999999x500",
    "polefuse_disk_capacity_bytes{}": "100x500",
    "polefuse_disk_free_bytes{}": "50x500",
    "polefuse_disk_failing{sector='0'}": "0x500",
    "polefuse_results_total{sector='0'}": "0+150x500",
    "polefuse_abstains_total{sector='0'}": "0x500",
    "polefuse_worker_cpu_seconds_total{worker='0'}": "0+3x500",
    VERSION: "1x500",
    READY: "1x500",
    PEERS: "2x500",
    CLOCK: "0x500",
    FRAMES: "0+150x500",
    TIMELY_FRAMES: "0+150x500",
}
# Four frames are late 150 s after the start, which is 30 s after the third node's fault.
LATE = {TIMELY_FRAMES: "0+150x9 1496+150x490"}
DEAD_NODE = {
    "up{job='polefuse'}": "1x7 0x492",
    **dict.fromkeys(("polefuse_node_ready{}", READY, VERSION), "1x7 stale"),
    **dict.fromkeys((FRAMES, TIMELY_FRAMES), "0+150x7 stale"),
    "polefuse_results_total{sector='0'}": "0+150x7 stale",
    "polefuse_configuration_checksum{}": "7x7 stale",
    PEERS: "2x7 stale",
    CLOCK: "0x7 stale",
}


def build_controller_series(groups, is_writing):
    labels = f"{{intersection='0',controller='c:161',groups='{groups}'}}"
    return {
        f"polefuse_controller_writing{labels}": f"{int(is_writing)}x500",
        f"polefuse_controller_fail_safe{labels}": "0x500",
    }


# By alert: the minute at which it must fire, and the changed series of the first nodes.
CONDITIONS = {
    "NodeDown": (4, [{"polefuse_node_ready{}": "0x500"}]),
    "SectorUnavailable": (4, [{READY: "0x500"}] * 2),
    "DiskFailing": (4, [{"polefuse_disk_failing{sector='0'}": "1x500"}]),
    "DiskFilling": (32, [{"polefuse_disk_free_bytes{}": "50-0.01x500"}]),
    "ConfigurationDiffers": (4, [{"polefuse_configuration_checksum{}": "8x500"}]),
    "CertificateExpiring": (61, [{"polefuse_certificate_expiry_timestamp_seconds{}": "9999x500"}]),
    "VersionsDiffer": (61, [{VERSION: "_", "polefuse_build_info{version='2'}": "1x500"}]),
    "BackupOld": (121, [{"polefuse_last_backup_timestamp_seconds{}": "-20000x500"}]),
    "TokenExpiring": (4, [{"polefuse_token_expiry_timestamp_seconds{}": "9999x500"}]),
    "ResultsLate": (4, [LATE] * 3),
    "Abstaining": (4, [{"polefuse_abstains_total{sector='0'}": "0+3x500"}] * 3),
    "WorkerBusy": (16, [{"polefuse_worker_cpu_seconds_total{worker='0'}": "0+10x500"}]),
    "UncertainFrames": (4, [{"polefuse_uncertain_frames{sector='0'}": "5x500"}]),
    "ReplicationLag": (16, [{"polefuse_replication_lag_frames{sector='0'}": "500x500"}]),
    "CorruptRecords": (4, [{"polefuse_corrupt_records_total{sector='0'}": "0x9 1x490"}]),
    "ClockOffset": (6, [{CLOCK: "0.03x500"}] * 3),
    "ClockSpread": (6, [{CLOCK: "0.015x500"}, {CLOCK: "-0.015x500"}]),
    "FaultyPoles": (6, [{"polefuse_faulty_poles{sector='0',fault='blind'}": "1x500"}]),
    "UnauthenticatedDatagrams": (
        11,
        [{"polefuse_dropped_datagrams_total{sector='0',reason='unauthenticated'}": "0+3000x500"}],
    ),
    "AdapterDown": (4, [{"up{job='polefuse-ntcip'}": "0x500"}]),
    "ZonesUnobserved": (4, [{"polefuse_controller_unobserved_zones{controller='c'}": "2x500"}]),
    "ArchiverDown": (6, [{"up{job='polefuse-archive'}": "0x500"}]),
    "ArchiveLagging": (16, [{"polefuse_archive_lag_seconds{}": "70+15x500"}]),
    "ArchiveDamaged": (4, [{"polefuse_archive_damaged_units{}": "1x500"}]),
    "ArchiveMapUnusable": (4, [{"polefuse_archive_unusable_maps{}": "1x500"}]),
    "ControllerRefuses": (
        11,
        [{f"polefuse_controller_{name}{{}}": "1x500" for name in ("refusals", "writing")}],
    ),
    "DetectorsRefused": (
        4,
        [{f"polefuse_controller_{name}{{}}": "1x500" for name in ("refused_groups", "writing")}],
    ),
    "ZonesDeleted": (4, [{"polefuse_controller_zones{}": "4x4 0x495"}]),
    "TransitFeedUnusable": (11, [{"polefuse_transit_vehicles{known='position'}": "9x500"}]),
    "ControllerNotDriven": (
        4,
        [
            build_controller_series("pedestrian-1", True)
            | build_controller_series("vehicle-1", False)
        ],
    ),
}


def assert_alerts(path, minute, changes, expected_names):
    """Assert which alerts fire at minute, on three healthy nodes with changes applied."""
    series = [
        {"series": name.replace("{", f"{{instance='n{index}',"), "values": values}
        for index, node_changes in enumerate([*changes, {}, {}, {}][:3])
        for name, values in (HEALTHY_NODE | node_changes).items()
    ]
    check = {
        "expr": "group by (alertname) (ALERTS{alertstate='firing'})",
        "eval_time": f"{minute}m",
        "exp_samples": [
            {"labels": f"{{alertname='Polefuse{name}'}}", "value": 1} for name in expected_names
        ],
    }
    document = {
        "rule_files": list(map(str, RULE_PATHS)),
        "evaluation_interval": "15s",
        "tests": [{"interval": "15s", "input_series": series, "promql_expr_test": [check]}],
    }
    (path / "test.yml").write_text(json.dumps(document))
    command = ["promtool", "test", "rules", path / "test.yml"]
    completed = subprocess.run(command, capture_output=True, text=True)
    assert completed.returncode == 0, completed.stdout + completed.stderr


def test_every_alert_has_a_condition():
    rules = "".join(path.read_text() for path in RULE_PATHS)
    assert set(re.findall(r"alert: Polefuse(\w+)", rules)) == {*CONDITIONS, "LinkDown"}


@pytest.mark.parametrize("name", CONDITIONS)
def test_alert_fires_alone(tmp_path, name):
    assert_alerts(tmp_path, *CONDITIONS[name], {name})


@pytest.mark.parametrize("name", CONDITIONS)
def test_alert_fires_while_a_node_is_down(tmp_path, name):
    minute, changes = CONDITIONS[name]
    survivors = [item | {PEERS: "2x7 1x492"} for item in [*changes, {}][:2]]
    assert_alerts(tmp_path, minute, [*survivors, DEAD_NODE], {name, "NodeDown"})


@pytest.mark.parametrize(
    "third_node",
    [
        dict.fromkeys((FRAMES, TIMELY_FRAMES), "0+150x9 50+150x490"),
        dict.fromkeys((FRAMES, TIMELY_FRAMES), "0+150x7 1050x492") | {READY: "1x7 0x492"},
    ],
    ids=["restarted", "cut off"],
)
def test_replica_that_missed_the_late_frames_does_not_hide_them(tmp_path, third_node):
    assert_alerts(tmp_path, 4, [LATE, LATE, third_node], {"ResultsLate"})


def test_frames_that_one_replica_published_on_time_are_not_late(tmp_path):
    assert_alerts(tmp_path, 4, [LATE, LATE], set())
    assert_alerts(tmp_path, 4, [LATE, {}, DEAD_NODE], {"NodeDown"})


def test_cut_link_between_running_nodes_fires(tmp_path):
    assert_alerts(tmp_path, 4, [{PEERS: "1x500"}], {"LinkDown"})


def test_silent_pole_is_reported_although_each_new_primary_omits_it_at_first(tmp_path):
    series = {"polefuse_faulty_poles{sector='0',fault='silent'}": "1x6 0 " * 10}
    assert_alerts(tmp_path, 7, [series], ["FaultyPoles"])
