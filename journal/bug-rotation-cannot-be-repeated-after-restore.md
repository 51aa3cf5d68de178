# A finished rotation cannot be repeated after a restore

**Found by** a tester model, on real processes.

**Symptom.** `keys rotate-poles` and `retire-pole-keys` ran after the backups, and the later site directory was lost. After the restore, `keys rotate-poles` exits 2 with
"every pole is revoked". No pole is fused, although nobody revoked its current key. Each needs `keys add-pole` and a new key file.

**Promise.** Only ended keys stay revoked. backups.md has the operator repeat what an old site directory lacks.

**Cause.** The nodes remember generation 1 as the oldest valid one, so the restored generation 0 reads as revoked. `rotate_pole_keys` refuses a revoked pole, and
`keys add-pole` draws a generation from the clock. No command reaches generation 1, which the nodes would accept.

This was a regression of [the fix for replaced keys](bug-replaced-pole-key-valid-after-restore.md).

**Fix.** That part of the fix is undone: the nodes no longer remember the keys that a rotation has retired. One `keys rotate-poles` readmits the installed keys.

Rejected: letting `keys rotate-poles` raise such a pole to its oldest valid generation. The merged revocations do not tell a retirement from
`keys revoke-pole`, so it would also issue keys for revoked poles.

**Cost.** A retired key is valid again after such a restore, until the rotation and the retirement are repeated. That is the smaller bug.

**Test.** `test_repeated_rotation_readmits_the_installed_key` in `tests/server/test_restored_credentials.py`.
