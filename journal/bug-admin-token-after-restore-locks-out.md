# Adding an admin token after a restore invalidates the administrator's own token

**Found by** a tester model, on real processes, in 2 of 2 runs.

**Symptom.** The admin token is replaced and revoked after the backups. The site is restored with the old site directory and intact caches.
The old token works again, and neither `keys list` nor `status` mentions its revocation.
`keys add-token bob --admin` then exits 1 with "no node saved the decided change" and asks for a repeat.
The change has applied, and every later command gets 401. The only valid admin token is the one that the failed command printed.

**Cause.** The cache directories keep decided revocations [across a restore](bug-given-up-line-wins-after-restore.md).
`Revocations.restrict_access` exempts a revoked admin token only while no other exists, so the change ends the exemption of the command that sends it.
Enforcing the revocation is right, but the message is false and the site directory is left without a valid token.
This is a regression: such a restore used to forget the revocation.

**Fix.** Open; none has been attempted. The restore could replace a revoked admin token and save the new one in the site directory.

**Test.** `test_adding_an_admin_token_after_a_restore_succeeds` in `tests/known_issues/test_restored_admin_token.py`.
It is expected to fail with the replacement, and passes without it.
