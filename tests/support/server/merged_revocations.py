"""Shared helpers for the tests of merged revocations."""

import shutil

import pytest
from msgspec.structs import replace

from polefuse.config.access import AccessList, create_token
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from polefuse.server.configuration.store import ConfigurationStore
from tests.support.process_cluster import Cluster
from tests.support.server.configuration_rounds import SITE

TOKENS = (create_token("admin", "admin")[1], create_token("cabinet", "subscriber")[1])
INSTALLED = Configuration(SITE, AccessList(TOKENS))


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        yield cluster


def start_store(path):
    (path / "data").mkdir(exist_ok=True)
    return ConfigurationStore(path / "data", 0, INSTALLED, path / "host")


def adopt_access(store, **fields):
    access = store.configuration.access
    store.adopt_configuration(Configuration(SITE, seal_revision(replace(access, **fields), access)))
    store.save_configuration()


def stop_node(cluster, name):
    cluster.processes[name].terminate()
    cluster.processes.pop(name).wait()
