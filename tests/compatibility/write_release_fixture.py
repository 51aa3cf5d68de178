"""Write a release fixture: a site directory, its data directories and the JSON that they serve.

Run it with the interpreter of the release: python write_release_fixture.py OUTPUT.tar.xz
The archive omits the certificates, which expire. Its other credentials protect nothing.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path

from polefuse.config.site_directory import SiteDirectory

POLEFUSE = [sys.executable, "-P", "-m", "polefuse"]
SCENARIO = """
duration_s = 5
site = { intersections = 2, intersections_per_sector = 1 }
cluster = { workers_per_node = 1 }
traffic = { mean_objects = 10, hazards_per_minute = 20 }
events = [{ at_s = 0, kind = "set_budget", sector = 0, budget_mbit_s = 1 }]
"""
RESTART_DURATION_S = 20


def fetch_history(directory, last_frame):
    site, token = directory.load_site(), directory.load_token("subscriber")
    for sector in site.sectors:
        url = f"{site.get_replica_urls(sector)[0]}/v1/sectors/{sector.id}/history"
        url += f"?first_frame={site.first_frame}&last_frame={last_frame}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        with urllib.request.urlopen(request) as response:
            yield response.read()


def write_fixture(path, archive_path):
    (path / "scenario.toml").write_text(SCENARIO)
    subprocess.run([*POLEFUSE, "run", path / "scenario.toml", "--output", path / "run"], check=True)
    directory = SiteDirectory(path / "run" / "site")
    data_paths = [path / "run" / "nodes" / node.name for node in directory.load_nodes()]
    # A restart without poles adds an outage and abstains to the history.
    command = [*POLEFUSE, "serve", "--site", directory.path]
    nodes = [
        subprocess.Popen([*command, "--node", item.name, "--data", item]) for item in data_paths
    ]
    try:
        time.sleep(RESTART_DURATION_S)
        expected = b"".join(fetch_history(directory, int(time.time() * 10) - 3))
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()
    assert any(json.loads(line)["hazards"] for line in expected.splitlines())
    (path / "expected.jsonl").write_bytes(expected)

    def filter_member(member):
        return None if member.name.endswith((".pem", "ca.key")) else member

    with tarfile.open(archive_path, "w:xz") as archive:
        for item in (directory.path, *data_paths, path / "expected.jsonl"):
            archive.add(item, item.name, filter=filter_member)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(Path(temporary_directory), sys.argv[1])
