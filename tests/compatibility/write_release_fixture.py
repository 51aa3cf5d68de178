"""Write a release fixture: a site directory, its data directories, and the JSON that they serve.

It also holds a backup of each node, the host records, the change times of the identity files, the
map, an archive with its counts, and the fingerprints of the formats, which marks them as released.

Run it with the interpreter of the release: python write_release_fixture.py OUTPUT.tar.xz
It omits the certificates, which expire, and the disk reserves. Its credentials protect nothing.
"""

import hashlib
import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

from polefuse.config.site_directory import SiteDirectory

POLEFUSE = [sys.executable, "-P", "-m", "polefuse"]
ROOT = Path(__file__).parents[2]
SCENARIO = """
duration_s = 8
site = { intersections = 3, intersections_per_sector = 1 }
cluster = { workers_per_node = 1, sectors_per_shard = 2 }
traffic = { mean_objects = 10, hazards_per_minute = 20 }
events = [
    { at_s = 0, kind = "set_budget", sector = 0, budget_mbit_s = 1 },
    { at_s = 0, kind = "set_bundle", sector = 2, bundle = "dense" },
    { at_s = 5, kind = "pause_node", node = 0, duration_s = 1.5 },
    { at_s = 5, kind = "pause_node", node = 1, duration_s = 1.5 },
]
"""
RESTART_DURATION_S = 20
# The last two belong to the simulated disk.
OMITTED_SUFFIXES = (".pem", "ca.key", "reserve", ".durable", ".unsynced")


def fetch_history(directory, last_frame):
    site, token = directory.load_site(), directory.load_token("subscriber")
    for sector in site.radio_sectors:
        url = f"{site.get_replica_urls(sector)[0]}/v1/intersections/{sector.id}/results"
        for frame in range(site.first_frame, last_frame + 1):
            headers = {"Authorization": f"Bearer {token}"}
            try:
                request = urllib.request.Request(f"{url}/{frame}", headers=headers)
                with urllib.request.urlopen(request) as response:
                    yield response.read().rstrip() + b"\n"
            except urllib.error.HTTPError as error:
                assert error.code in (404, 410)  # before the history began, or during the restart


def run_command(*arguments):
    return subprocess.run([*POLEFUSE, *arguments], check=True, stdout=subprocess.PIPE).stdout


def save_host_state(path, data_paths):
    """Save what identifies the data directories on this machine, which an archive would lose."""
    change_times = {}
    for sector_path in (item for data_path in data_paths for item in data_path.glob("sector-*")):
        name = f"{sector_path.parent.name}/{sector_path.name}"
        change_times[name] = (sector_path / "identity").stat().st_ctime_ns
        (path / "host-records" / name).parent.mkdir(parents=True, exist_ok=True)
        record_name = hashlib.sha256(bytes(sector_path)).hexdigest()
        shutil.copy(path / "cache" / "replicas" / record_name, path / "host-records" / name)
    (path / "change-times.json").write_text(json.dumps(change_times))


def write_fixture(path, archive_path):
    os.environ["POLEFUSE_HOST_DIRECTORY"] = str(path / "cache")
    (path / "scenario.toml").write_text(SCENARIO)
    # Exit status 1 and 3 report late results on a busy machine, which are as good for a fixture.
    command = [*POLEFUSE, "run", path / "scenario.toml", "--archive", "--output", path / "run"]
    completed = subprocess.run(command)
    assert completed.returncode in (0, 1, 3)
    directory = SiteDirectory(path / "run" / "site")
    data_paths = [path / "run" / "nodes" / node.name for node in directory.load_site().nodes]
    # A restart without poles adds lost frames and abstains to the history.
    command = [*POLEFUSE, "serve", "--site", directory.path]
    nodes = [
        subprocess.Popen([*command, "--node", item.name, "--data", item]) for item in data_paths
    ]
    try:
        time.sleep(RESTART_DURATION_S)
        expected = b"".join(fetch_history(directory, int(time.time() * 10) - 3))
        token = run_command("keys", "add-token", "cabinet", "--site", directory.path)
        (path / "revoked.token").write_bytes(token)
        run_command("keys", "revoke-token", "cabinet", "--site", directory.path)
        run_command("map", "set", ROOT / "examples/map.geojson", "--site", directory.path)
        run_command("map", "get", "--output", path / "map.geojson", "--site", directory.path)
        for item in data_paths:
            run_command("backup", "--data", item, "--output", path / "backups" / item.name)
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()
    assert any(json.loads(line)["hazards"] for line in expected.splitlines())
    (path / "expected.jsonl").write_bytes(expected)
    save_host_state(path, data_paths)
    counts = run_command("counts", path / "run/archive", "--bin=total", "--time-zone=UTC")
    (path / "counts.csv").write_bytes(counts)
    shutil.copy(ROOT / "tests/formats.json", path)
    names = ["expected.jsonl", "revoked.token", "backups", "host-records", "change-times.json"]
    names += ["map.geojson", "run/archive", "counts.csv", "formats.json"]

    def filter_member(member):
        return None if member.name.endswith(OMITTED_SUFFIXES) else member

    with tarfile.open(archive_path, "w:xz") as archive:
        for item in (directory.path, *data_paths, *(path / name for name in names)):
            archive.add(item, item.name, filter=filter_member)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(Path(temporary_directory), sys.argv[1])
