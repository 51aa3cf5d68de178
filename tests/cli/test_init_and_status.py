import json
import re
import subprocess
import sys
import tomllib
from operator import attrgetter
from pathlib import Path

import pytest
from msgspec.structs import replace

from polefuse import __version__
from polefuse.cli.init import STORED_BYTES_PER_RESULT
from polefuse.config.site_directory import SiteDirectory, write_site_directory
from tests.support.process_cluster import Cluster, wait_until
from tests.support.sites import build_test_site

ROOT = Path(__file__).parents[2]
POLES_PATH = ROOT / "examples/poles.csv"


def run_init(poles_path, site_path, *options):
    defaults = ["--servers", "127.0.0.1,127.0.0.2,127.0.0.3:7500", "--retention-days", "30"]
    command = [sys.executable, "-m", "polefuse", "init", poles_path, "--site", site_path]
    return subprocess.run([*command, *defaults, *options], capture_output=True, text=True)


def test_version_needs_no_subcommand():
    output = subprocess.check_output([sys.executable, "-m", "polefuse", "--version"], text=True)
    assert output == f"polefuse {__version__}\n"


def test_init_prints_the_disk_size_and_never_overwrites(tmp_path):
    size_gb = 2 * 30 * 864_000 * STORED_BYTES_PER_RESULT / 1e9
    assert f"node-2 (127.0.0.3): {size_gb:.1f} GB" in run_init(POLES_PATH, tmp_path).stdout
    directory = SiteDirectory(tmp_path)
    keys = directory.load_pole_keys(range(6))
    pole_text = directory.get_pole_path(4).read_text()
    assert [pole for pole, key in keys.items() if key.hex() in pole_text] == [4]
    assert "already exists" in run_init(POLES_PATH, tmp_path).stderr
    assert directory.load_pole_keys(range(6)) == keys


def test_directory_named_like_a_shipped_bundle_is_not_used(tmp_path, monkeypatch):
    (tmp_path / "dense").mkdir()
    monkeypatch.chdir(tmp_path)
    run_init(POLES_PATH, tmp_path, "--bundle", "dense")
    assert tomllib.loads((tmp_path / "site.toml").read_text())["bundle"] == "dense"


def test_site_from_another_site_has_its_sectors_in_shards(tmp_path):
    source = build_test_site(sector_count=4, bundle="dense", range_m=100.0)
    first, *others = source.sectors
    first = replace(first, budget_mbit_s=3.0, removed_intersection_ids=(70,))
    emptied = replace(first, id=4, intersections=(), removed_intersection_ids=(71,))
    emptied = replace(emptied, removed_pole_ids=(900,))
    source = replace(source, sectors=(first, *others, emptied))
    old_directory = write_site_directory(tmp_path / "old", source)
    assert (
        "2 shard(s)" in run_init(tmp_path / "old", tmp_path / "new", "--sectors-per-shard=2").stdout
    )
    directory = SiteDirectory(tmp_path / "new")
    site = directory.load_site()
    get_fields = attrgetter("id", "name", "intersections", "budget_mbit_s", "used_intersection_ids")
    expected = replace(first, removed_intersection_ids=(70, 71)), *others
    assert list(map(get_fields, site.radio_sectors)) == list(map(get_fields, expected))
    assert site.radio_sectors[0].removed_pole_ids == (900,)
    assert (site.bundle, site.range_m) == ("dense", 100) and site.id != source.id
    assert directory.load_pole_keys([0]) != old_directory.load_pole_keys([0])

    first = replace(first, bundle_hashes=("0" * 32,))
    old_directory.save_site(replace(source, sectors=(first, *others)))
    assert "select one with --bundle" in run_init(tmp_path / "old", tmp_path / "third").stderr


def test_spreadsheet_export_gives_the_same_site(tmp_path):
    header, rows = POLES_PATH.read_text().replace(",", ";").split("\n", 1)
    export_path = tmp_path / "export.csv"
    export_path.write_text(f"Poles;;;;;\r\n\r\n{header.upper()}\r\n{rows};;;;;\r\n", "utf-8-sig")
    run_init(POLES_PATH, tmp_path / "expected")
    run_init(export_path, tmp_path / "actual")
    expected, actual = (
        SiteDirectory(tmp_path / name).load_site() for name in ("expected", "actual")
    )
    assert actual.sectors == expected.sectors


@pytest.mark.parametrize(
    ("option", "value", "message"),
    [
        ("--servers", "127.0.0.1,127.0.0.2", "at least 3"),
        ("--servers", "127.0.0.1:port", "--servers"),
        ("--retention-days", "0", "retention_days"),
        ("--bundle", "absent", "absent"),
    ],
)
def test_invalid_option_gets_one_line_and_writes_nothing(tmp_path, option, value, message):
    completed = run_init(POLES_PATH, tmp_path / "site", option, value)
    (line,) = completed.stderr.splitlines()
    assert message in line
    assert (completed.returncode, list(tmp_path.iterdir())) == (2, [])


@pytest.mark.processes
def test_status_names_a_dead_node_and_alerts_use_exported_metrics(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        metrics = cluster.fetch(cluster.get_urls()[0], "/metrics")[1].decode()
        alert_metrics = re.findall(r"polefuse_\w+", (ROOT / "deploy/alerts.yml").read_text())
        assert set(alert_metrics) <= set(re.findall(r"^\w+", metrics, re.MULTILINE))
        cluster.kill_node("n1")

        def fetch_summary_with_silent_poles():
            summary = json.loads(cluster.run_command("status", "--json", expected_status=1).stdout)
            return summary["sectors"][0]["silent_pole_count"] and summary

        summary = wait_until(fetch_summary_with_silent_poles)
        assert [node["state"] for node in summary["nodes"]] == ["ready", "unreachable", "ready"]
        assert "node n1 is unreachable" in cluster.run_command("status", expected_status=1).stdout
