# A deleted cache directory blocks revocations while one node is down

**Found by** a tester model, on real processes. It is open.

**Symptom.** One node is dead. A second restarts on its intact data directory, without its cache directory. `keys revoke-token` and
`site replace-node --destroyed` then exit 1, and the token stays valid. docs/operating/commands.md says that the kernel cache may be deleted,
and that is the same directory, both by default and in the unit file.

**Cause.** Since 057555c, `select_vote` takes `lacks_earlier_votes` from the cache directory alone, so the intact vote file does not count.
site-changes.md states that rule and a remedy (an empty server at the dead node's address), but commands.md still calls the deletion harmless.

**Test.** `test_deleted_cache_blocks_no_change_while_a_node_is_down` in `tests/known_issues/`.
