"""A site that an earlier release wrote opens as it is, and its results reread byte for byte."""

import contextlib
import hashlib
import json
import re
import shutil
import sys
import time
from pathlib import Path

import msgspec
import pytest

from polefuse.config.certificates import create_authority
from polefuse.config.revisions import compute_checksum, is_decided
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import FRAME_PERIOD_NS, SECOND_NS
from polefuse.server.configuration.files import StoredConfiguration
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.saved_replica import SavedReplica
from tests.support.archives import extract_archive
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server.histories import restart_nodes

pytestmark = pytest.mark.processes

# Runs `polefuse` with a wall clock that is shifted by the first argument, in nanoseconds. The
# second maps the change times of extracted identity files to those of the originals.
SHIFTED_MAIN = """
import json, sys, time
from polefuse.cli.main import main
from polefuse.storage.file_system import LocalFileSystem
from polefuse.server.runtime.environment import NodeEnvironment
offset_ns, change_times = int(sys.argv.pop(1)), json.loads(sys.argv.pop(1))
NodeEnvironment.read_wall_ns = lambda _: time.time_ns() + offset_ns
get_real_times = LocalFileSystem.get_times
def get_times(self, name):
    times = get_real_times(self, name)
    key = f"{self._directory.path}/{name} {times.changed_ns}"
    return times._replace(changed_ns=change_times.get(key, times.changed_ns))
LocalFileSystem.get_times = get_times
main()
"""


def assign_free_ports(path):
    """Replace the ports in the configuration files under path, and the checksum over them."""
    directory, ports = SiteDirectory(path / "site"), {}
    site, paths = directory.load_site(), [directory.site_path, *path.rglob("configuration*.json")]
    assert not site.lineage or (is_decided(site) and is_decided(directory.load_access()))
    stored_files = {
        item: msgspec.json.decode(item.read_bytes(), type=StoredConfiguration)
        for item in path.rglob("configuration.json")
    }
    for item in paths:
        text = re.sub(
            r'(\bport = |"port":)(\d+)',
            lambda match: f"{match[1]}{ports.setdefault(match[2], find_free_port())}",
            item.read_text(),
        )
        item.write_text(text)
    checksum = compute_checksum(directory.load_site())
    for item in paths if site.lineage else ():
        item.write_text(item.read_text().replace(site.lineage[-1], checksum))
    for item, stored in stored_files.items():
        changed = msgspec.json.decode(item.read_bytes(), type=StoredConfiguration)
        assert stored.is_intact
        if stored.checksum:
            item.write_text(item.read_text().replace(stored.checksum, changed.compute_checksum()))


class ReleasedCluster(Cluster):
    """The archived site on free ports, with new certificates, a minute after it was stopped."""

    def __init__(self, path, version):
        extract_archive(Path(__file__).with_name(f"release-{version}.tar.xz"), path)
        assign_free_ports(path)
        self.open_site(path)
        authority = create_authority()
        self.directory.ca_path.write_text(authority.certificate)
        (self.directory.path / "admin" / "ca.key").write_text(authority.private_key)
        for node in self.site.nodes:
            self.directory.create_node_secrets(node)
        self.expected = (path / "expected.jsonl").read_bytes()
        self.last_frame = json.loads(self.expected.splitlines()[-1])["frame"]
        offset_ns = self.last_frame * FRAME_PERIOD_NS + 60 * SECOND_NS - time.time_ns()
        arguments = (str(offset_ns), json.dumps(self.restore_host_state()), "serve")
        self.node_command = (sys.executable, "-c", SHIFTED_MAIN, *arguments)

    def restore_host_state(self):
        """Undo what marks the extracted directories as copies. Return the original change times."""
        change_times, records_path = {}, self.path / "cache" / "replicas"
        records_path.mkdir(parents=True)
        for record_path in self.path.glob("host-records/*/*"):
            name = f"{record_path.parent.name}/{record_path.name}"
            sector_path = self.path / name
            shutil.copy(record_path, records_path / hashlib.sha256(bytes(sector_path)).hexdigest())
            for vote_path in sector_path.glob("votes-*"):
                vote_path.touch()
            key = f"{sector_path / 'identity'} {(sector_path / 'identity').stat().st_ctime_ns}"
            change_times[key] = json.loads((self.path / "change-times.json").read_text())[name]
        return change_times

    def check_history(self):
        def is_caught_up(name):
            replicas = [item["state"]["replica"] for item in self.fetch_status(name)["sectors"]]
            assert not any(replica["corrupt_record_count"] for replica in replicas)
            return not any(replica["missing_frame_count"] for replica in replicas)

        wait_until(lambda: all(map(is_caught_up, self.processes)))
        ranges = []  # Each sector has one intersection, of the same ID. Lost frames split a range.
        for result in map(json.loads, self.expected.splitlines()):
            sector, frame = result["intersection"], result["frame"]
            if ranges and (ranges[-1][0], ranges[-1][2]) == (sector, frame - 1):
                ranges[-1][2] = frame
            else:
                ranges.append([sector, frame, frame])
        path = "/v1/sectors/{}/history?first_frame={}&last_frame={}"
        paths = [path.format(*item) for item in ranges]
        for node in self.site.nodes:
            history = b"".join(self.fetch_saved(node.get_api_url(), path) for path in paths)
            assert history.splitlines() == self.expected.splitlines()

    def check_map(self):
        if (path := self.path / "map.geojson").exists():  # from 0.4.0
            texts = self.run_command("map", "get").stdout, path.read_text()
            # `map get` adds this property since 0.4.1. It is not stored.
            actual, expected = (re.sub(r',"polefuse_base":"[^"]*"', "", text) for text in texts)
            assert actual == expected


@pytest.fixture(autouse=True)
def set_host_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path / "cache"))


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0", "01a55688", "0.4.0", "0.4.1"])
def test_released_site_rereads_identically_and_can_be_changed_and_rebuilt(tmp_path, version):
    cluster = ReleasedCluster(tmp_path, version)
    results = list(map(json.loads, cluster.expected.splitlines()))
    assert {item["abstain_reason"] for item in results} >= {None, "outage", "no_evidence"}
    with cluster:
        cluster.check_history()
        cluster.check_map()
        cluster.run_command("site", "set-budget", 1, 2)
    shutil.rmtree(tmp_path / "node-2")
    with cluster:
        cluster.check_history()


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0", "01a55688", "0.4.0", "0.4.1"])
def test_released_backup_restores_results_and_revocations(tmp_path, version):
    cluster = ReleasedCluster(tmp_path, version)
    shutil.rmtree(tmp_path / "cache")
    with contextlib.ExitStack() as stack:
        stack.push(cluster)
        for node in cluster.site.nodes:
            shutil.rmtree(tmp_path / node.name)
            shutil.copytree(tmp_path / "backups" / node.name, tmp_path / node.name)
            cluster.start_node(node.name)
            cluster.wait_until_ready("/healthz")
        cluster.run_command("site", "restore", "--keep-credentials", "--yes")
        cluster.wait_until_ready()
        cluster.check_history()
        cluster.check_map()
        headers = {"Authorization": f"Bearer {(tmp_path / 'revoked.token').read_text().strip()}"}
        assert {cluster.fetch(url, "/v1/site", headers)[0] for url in cluster.get_urls()} == {401}


def has_stored_its_loss(path):
    """An import needs a node without lag, whose files hold the lost frames."""
    replica = SavedReplica(path)
    stored = FrameSet(replica.manifest.stored_bounds)
    return bool(replica.manifest.lost_bounds) and stored.covers(
        replica.epochs[0].first_frame, replica.manifest.lost_bounds[-1] + 1
    )


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0", "01a55688", "0.4.0", "0.4.1"])
def test_released_volumes_are_imported(tmp_path, version):
    cluster = ReleasedCluster(tmp_path, version)
    names = [node.name for node in cluster.site.nodes]
    shutil.rmtree(tmp_path / "cache")
    with contextlib.ExitStack() as stack:
        stack.push(cluster)
        for name in names:
            (tmp_path / name).rename(tmp_path / f"{name}-volume")
            cluster.start_node(name)
        cluster.wait_until_ready("/healthz")
        cluster.run_command("site", "restore", "--keep-credentials", "--yes", "--without-data")
        paths = [*(tmp_path / names[0]).glob("sector-*")]
        wait_until(lambda: all(map(has_stored_its_loss, paths)))
        with restart_nodes(cluster, names[:1]):
            volumes = (f"--volume={tmp_path / name}-volume" for name in names)
            cluster.run_command("import-volume", *volumes, "--data", tmp_path / names[0])
        cluster.wait_until_ready()
        results = map(json.loads, cluster.expected.splitlines())
        for item in {item["intersection"]: item for item in results}.values():
            path = f"/v1/intersections/{item['intersection']}/results/{item['frame']}"
            for url in cluster.get_urls():  # A replica asks its peers before it answers 410.
                wait_until(lambda url=url, path=path: cluster.fetch(url, path)[0] == 200)
        cluster.check_history()
