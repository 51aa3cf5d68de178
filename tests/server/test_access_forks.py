"""Revocations on a line of access lists that a returning data volume replaces."""

import shutil

import pytest

from polefuse.config.access import AccessList, create_token
from polefuse.config.configuration import Configuration
from polefuse.server.configuration.store import ConfigurationStore
from tests.support.process_cluster import Cluster
from tests.support.server.access_forks import change_access
from tests.support.server.configuration_rounds import SITE
from tests.support.server.histories import NAMES
from tests.support.server.key_accidents import add_token, fetch_token_statuses
from tests.support.server.lost_changes import create_copies, install_copies, unmount_volumes


@pytest.mark.parametrize("lost_count", [1, 2, 3])
def test_pole_keys_stay_revoked_until_new_ones_are_issued(tmp_path, lost_count):
    installed = Configuration(SITE, AccessList((create_token("admin", "admin")[1],)))

    def start_store(name):
        (tmp_path / name).mkdir(exist_ok=True)
        return ConfigurationStore(tmp_path / name, 0, installed, tmp_path / "cache")

    store = start_store("data")
    for generation in range(lost_count):
        change_access(store, key_generations={1: generation + 1})
    (tmp_path / "data").rename(tmp_path / "volume")
    change_access(start_store("data"), revoked_poles=frozenset({1}))
    change_access(start_store("data"), key_generations={2: 1}, tokens=())
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "volume").rename(tmp_path / "data")
    for _ in range(2):
        store = start_store("data")
        assert store.enforced_access.revoked_poles == {1, 2}
        assert store.enforced_access.tokens == installed.access.tokens
    change_access(store, key_generations={1: lost_count + 1, 2: 1})
    assert store.enforced_access == store.configuration.access


@pytest.mark.processes
def test_token_revoked_from_an_old_directory_stays_revoked_after_a_mount(tmp_path):
    cluster = Cluster(tmp_path, 1, 1)
    cluster.installed_path = shutil.copytree(cluster.directory.path, tmp_path / "installed")
    with cluster:
        revoked_token = add_token(cluster, "cabinet")
        create_copies(cluster)
        valid_tokens = [add_token(cluster, name) for name in ("first", "second")]
        with unmount_volumes(cluster):
            install_copies(cluster, ("n0", "site"))
            cluster.run_command("keys", "revoke-token", "cabinet")
        for name in NAMES:
            assert fetch_token_statuses(cluster, name, revoked_token) == {401}
            assert fetch_token_statuses(cluster, name, valid_tokens[1]) == {200}
