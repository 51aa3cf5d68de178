# A pole key that was replaced or retired is valid again after a restore

**Found by** a tester model, on real processes.

**Symptom.** `keys add-pole` or `keys retire-pole-keys` ended a key. After a restore with an older site directory, the nodes fused that key's
uploads again although their cache directories were intact, and `status` said nothing.

**Cause.** `extract_decided_revocations` recorded only the poles of `keys revoke-pole`.

**Fix.** It also records the keys that `keys add-pole` ends. That command raises a generation by at least `MIN_REISSUE_STEP`, and a rotation by 1.

**Cost.** After a restore that gives up a `keys add-pole`, the pole reads as revoked. It needs the later `access.json`, or `keys add-pole` again.

**Open.** A key that `keys retire-pole-keys` ended still returns with such a restore. Recording those too was undone, because it
[locked out every rotated pole](bug-rotation-cannot-be-repeated-after-restore.md). A retired root key or authority returns too. No fix was attempted for them:
the old site directory has no other key, so refusing it would also stop the restore. Keys that [0.2.0 ended](bug-upgrade-forgets-ended-keys.md) can return as well.

**Tests.** `test_pole_key_that_a_given_up_line_ended_stays_invalid` in `tests/server/test_given_up_lines.py`.
`tests/known_issues/test_retired_root_key.py` has the expected failures for retired pole keys and root keys.
