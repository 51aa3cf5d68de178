# A restore's replacement of the admin token keeps a second restore from taking over the poles' keys

**Found by** a tester model, on real processes.

**Symptom.** After the backups, `keys rotate-poles` and `retire-pole-keys` ran, and the admin token was replaced, as when an administrator leaves. A restore with the old
site directory replaced the revoked admin token. A second restore with the later `access.json` then exited 2, and the later site directory got HTTP 401.
No pole was fused. Each needs `keys add-pole` and a new key file, although the operator has the access list that fits them.

**Promise.** backups.md: "a second restore takes over its `access.json` if no key or token has changed since the first". The operator changed none.

**Cause.** `_replace_revoked_token` decides one more access revision, so `_repeat_access_changes` finds the running list changed.

This was a regression of [the replacement of revoked admin tokens](bug-admin-token-after-restore-locks-out.md).

**Fix.** The running list also counts as unchanged if a revoked digest in the position of one admin token yields the checksum of the common ancestor.
The second restore then takes over the later list and keeps the replacement, so both admin tokens work and the revoked one does not.
The replacement's revision changes nothing else, and leaves other revoked tokens to the merged revocations.

**Cost.** Run the second restore in the directory of the first, which has the only valid admin token. The later directory, or a repetition of an
interrupted second restore, must then move its `access.json` away and run `site pull`, as the error says. Two tokens can have the same name.

**Tests.** `test_second_restore_takes_over_keys_after_a_token_replacement` and `test_second_restore_after_a_token_replacement_undoes_no_change`
in `tests/server/test_restored_credentials.py`.
