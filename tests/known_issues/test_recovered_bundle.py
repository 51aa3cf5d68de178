"""A configuration that a node recovers from its cache directory."""

import shutil

import pytest

from polefuse.codec.bundle import SHIPPED_DIRECTORY, load_bundle
from tests.known_issues.marks import mark_known_issue
from tests.server.cluster import Cluster, wait_until

LACKS_BUNDLE = mark_known_issue("the cache directory holds the configuration, but not its bundles")


@pytest.mark.processes
@pytest.mark.parametrize("loses_disk", [False, pytest.param(True, marks=LACKS_BUNDLE)])
def test_recovered_configuration_has_its_bundle(tmp_path, loses_disk):
    path = shutil.copytree(SHIPPED_DIRECTORY / "detections", tmp_path / "bundle")
    (path / "fusion.json").write_text('{"format_version": 2, "networks": null}')
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        cluster.kill_node("n2")
        cluster.run_command("site", "set-bundle", path)
        for name in ("n0", "n1"):
            cluster.kill_node(name)
        if loses_disk:
            shutil.rmtree(tmp_path / "n1")
        for name in ("n1", "n2"):
            cluster.start_node(name)
        wait_until((tmp_path / f"n2/bundles/{load_bundle(str(path)).hash}.zip").exists)
