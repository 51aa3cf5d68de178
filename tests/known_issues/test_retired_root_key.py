"""Keys that were retired after the backups and the site directory of a restore."""

from polefuse.config.configuration import SharedConfiguration
from tests.support.known_issues import mark_known_issue
from tests.support.server.access_forks import change_access
from tests.support.server.given_up_lines import restore_configuration
from tests.support.server.merged_revocations import start_store


@mark_known_issue("merged revocations name tokens and key generations, but no root keys")
def test_retired_root_key_stays_invalid_after_a_restore(tmp_path):
    store = start_store(tmp_path)
    change_access(store, root_key_ids=("old",))
    restored = restore_configuration(store.configuration, 0)
    change_access(store, root_key_ids=("new", "old"))
    change_access(store, root_key_ids=("new",))
    store.adopt_shared_configuration(SharedConfiguration(restored.site, restored.access))
    assert "old" not in store.enforced_access.root_key_ids


@mark_known_issue("merged revocations omit the key generations that a rotation has ended")
def test_retired_pole_key_stays_invalid_after_a_restore(tmp_path):
    store = start_store(tmp_path)
    restored = restore_configuration(store.configuration, 0)
    change_access(store, key_generations={2: 1}, previous_key_generations={2: 0})
    change_access(store, previous_key_generations={})
    store.adopt_shared_configuration(SharedConfiguration(restored.site, restored.access))
    assert store.enforced_access.revoked_poles == {2}
