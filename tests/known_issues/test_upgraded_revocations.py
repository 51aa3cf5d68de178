"""Pole keys that were ended before the nodes recorded revocations, as by version 0.2.0."""

import msgspec
import pytest
from msgspec.structs import replace

from polefuse.config.configuration import SharedConfiguration
from polefuse.config.revisions import seal_revision
from polefuse.server.configuration.store import StoredConfiguration
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.server.given_up_lines import restore_configuration
from tests.support.server.merged_revocations import INSTALLED, start_store


@mark_known_issue("a node records the ended keys only when its access list changes")
@pytest.mark.parametrize("fields", [{"key_generations": {1: 1}}, {"revoked_poles": frozenset({1})}])
def test_key_ended_before_an_upgrade_stays_invalid_after_a_restore(tmp_path, fields):
    access = seal_revision(replace(INSTALLED.access, **fields), INSTALLED.access)
    stored = StoredConfiguration(0, replace(INSTALLED, access=access))
    (tmp_path / "data").mkdir()
    (tmp_path / "data/configuration.json").write_bytes(msgspec.json.encode(stored))
    check_precondition(start_store(tmp_path).configuration.access == access, "the file is loaded")
    (tmp_path / "data").rename(tmp_path / "volume")
    store, restored = start_store(tmp_path), restore_configuration(INSTALLED, 0)
    store.adopt_shared_configuration(SharedConfiguration(restored.site, restored.access))
    assert store.enforced_access.revoked_poles == {1}
