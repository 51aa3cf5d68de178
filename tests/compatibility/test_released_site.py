"""A site that release 0.1.0 wrote opens as it is, and its results reread byte for byte."""

import json
import re
import shutil
import sys
import tarfile
import time
from pathlib import Path

import pytest

from polefuse.config.certificates import create_authority
from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from tests.server.cluster import Cluster, find_free_port, wait_until

pytestmark = pytest.mark.processes

ARCHIVE_PATH = Path(__file__).with_name("release-0.1.0.tar.xz")
# Runs `polefuse` with a wall clock that is shifted by the first argument, in nanoseconds.
SHIFTED_MAIN = """
import sys, time
from polefuse.cli.main import main
from polefuse.server.environment import NodeEnvironment
offset_ns = int(sys.argv.pop(1))
NodeEnvironment.read_wall_ns = lambda _: time.time_ns() + offset_ns
main()
"""


class ReleasedCluster(Cluster):
    """The archived site on free ports, with new certificates, a minute after it was stopped."""

    def __init__(self, path):
        with tarfile.open(ARCHIVE_PATH) as archive:
            archive.extractall(path, filter="data")
        ports = {}
        for item in [path / "site" / "site.toml", *path.glob("*/configuration.json")]:
            text = re.sub(
                r'(\bport = |"port":)(\d+)',
                lambda match: f"{match[1]}{ports.setdefault(match[2], find_free_port())}",
                item.read_text(),
            )
            item.write_text(text)
        self.open_site(path)
        authority = create_authority()
        self.directory.ca_path.write_text(authority.certificate)
        (self.directory.path / "admin" / "ca.key").write_text(authority.private_key)
        for node in self.site.nodes:
            self.directory.create_node_secrets(node)
        self.expected = (path / "expected.jsonl").read_bytes()
        self.last_frame = json.loads(self.expected.splitlines()[-1])["frame"]
        offset_ns = self.last_frame * FRAME_PERIOD_NS + 60 * SECOND_NS - time.time_ns()
        self.node_command = (sys.executable, "-c", SHIFTED_MAIN, str(offset_ns), "serve")

    def check_history(self):
        def is_caught_up(name):
            replicas = [item["state"]["replica"] for item in self.fetch_status(name)["sectors"]]
            assert not any(replica["corrupt_record_count"] for replica in replicas)
            return not any(replica["missing_frame_count"] for replica in replicas)

        wait_until(lambda: all(map(is_caught_up, self.processes)))
        query = f"first_frame={self.site.first_frame}&last_frame={self.last_frame}"
        for node in self.site.nodes:
            paths = [f"/v1/sectors/{sector.id}/history?{query}" for sector in self.site.sectors]
            history = b"".join(self.fetch_saved(node.get_api_url(), path) for path in paths)
            assert history.splitlines() == self.expected.splitlines()


def test_released_site_rereads_identically_and_can_be_changed_and_rebuilt(tmp_path):
    cluster = ReleasedCluster(tmp_path)
    results = list(map(json.loads, cluster.expected.splitlines()))
    assert {item["abstain_reason"] for item in results} >= {None, "outage", "no_evidence"}
    with cluster:
        cluster.check_history()
        cluster.run_command("site", "set-budget", 1, 2)
    shutil.rmtree(tmp_path / "node-2")
    with cluster:
        cluster.check_history()
