# A pole key that was replaced or retired is valid again after a restore

**Found by** a tester model, on real processes.

**Symptom.** `keys add-pole` or `keys retire-pole-keys` ended a key. After a restore with an older site directory, the nodes fused that key's
uploads again although their cache directories were intact, and `status` said nothing.

**Cause.** `extract_decided_revocations` recorded only the poles of `keys revoke-pole`.

**Fix.** It records the oldest valid key generation of every pole. An unfinished rotation still revokes nothing.

**Cost.** After a restore that gives up a finished rotation, each of its poles reads as revoked. They need the later `access.json`, or `keys add-pole` each.
The merged revocations have an entry for each pole whose key was ever replaced.

**Open.** A retired root key or authority still returns with such a restore (`tests/known_issues/test_retired_root_key.py`). No fix was attempted:
the old site directory has no other key, so refusing it would also stop the restore.

**Test.** `test_pole_key_that_a_given_up_line_ended_stays_invalid` in `tests/server/test_given_up_lines.py`.
