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

**Fix.** A command that finds its own token revoked replaces it with a random one of the same name: `site restore` before it sends
a permit, and `keys add-token --admin` in its own revision. The new token is saved as `admin/admin.token.new` before the round and renamed after it.
A request that fails meanwhile is repeated with the new token, because a node aborts the request that delivers the revision.
The next command finishes an interrupted replacement.

Rejected: deriving the new token from the files in `admin/`, which needs no pending file. Whoever holds the revoked token may have those too.

**Cost.** A restore and `keys add-token --admin` fetch the configuration of every node once. The replacement is one more access revision, which
other copies of the site directory and the servers' `access.json` need. If the directory is read-only, the restore warns and the token stays valid.
So does a token whose revocation only a stopped node knows, until one of the two commands runs after that node's return.

**Tests.** `tests/server/test_restored_admin_token.py`.
