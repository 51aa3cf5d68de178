"""Pole keys that were revoked on a branch of access lists that a returning volume replaces."""

import shutil

from msgspec.structs import replace

from polefuse.config.access import AccessList, create_token
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from polefuse.server.configuration.store import ConfigurationStore
from tests.support.server.configuration_rounds import SITE


def change_access(store, **fields):
    access = store.configuration.access
    store.adopt_configuration(Configuration(SITE, seal_revision(replace(access, **fields), access)))
    store.save_configuration()


def test_rotation_after_a_mount_accepts_no_revoked_key(tmp_path):
    installed = Configuration(SITE, AccessList((create_token("admin", "admin")[1],)))

    def start_store():
        (tmp_path / "data").mkdir(exist_ok=True)
        return ConfigurationStore(tmp_path / "data", 0, installed, tmp_path / "host")

    change_access(start_store(), key_generations={2: 1})
    (tmp_path / "data").rename(tmp_path / "volume")
    change_access(start_store(), revoked_poles=frozenset({1}))
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "volume").rename(tmp_path / "data")
    store = start_store()
    assert 1 in store.enforced_access.revoked_poles
    change_access(store, key_generations={1: 1, 2: 1}, previous_key_generations={1: 0})
    access = store.enforced_access
    assert 1 in access.revoked_poles or 1 not in access.previous_key_generations
