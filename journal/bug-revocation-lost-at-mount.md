# revocation-lost-at-mount

**Found by** a tester model, on real processes.

**Symptom.** `keys revoke-token` exited 0 while all volumes were unmounted. After the mount the token worked again.

**Cause.** Every copy of the decision lay below a mount point. The promises of nodes that had lost later revisions also counted for any
command if all voters answered, and that round erased the cache directories' record of those revisions.

**Fix.** A bootstrapped site takes a change only if a node that answers holds a history. Lost revisions are given up only by `site restore`, or by
a change while a voter runs on a copy that awaits it. A promise on an earlier base no longer replaces the cached vote of a later round.

Keeping the whole access list in the cache directory was rejected: it would bring back a lost root key or authority after every restore with an old site directory.

**Cost.** Before `site restore --without-data`, nothing can be revoked; the nodes serve no token then. Changes of the node list stay possible, because
a restore may need a dead node replaced. If the volumes return instead, the next `site pull` decides such a change again, if it was the only one.

**unmount-guard-skipped-by-early-copy.** The next tester model used a directory that was copied before `site bootstrap`. `site pull` now removes its bootstrap markers.
It stayed open without that pull (`test_revocation_from_an_early_directory_survives_a_mount`), and as **unmount-guard-skipped-by-leftover**, where one mount point hides an old history
that passes for a copy awaiting its restore. Both need the nodes to apply the change in their cache directories by themselves.
The [copy of the configuration in the cache directory](bug-revocation-forgotten-with-cache-intact.md) does that, and the test passes.
The second case still failed if the site had changed since the hidden history: the copy then had an older site beside a later access list, and was recovered only as a whole.
Each document is now recovered by itself (`test_revocation_on_a_hidden_history_survives_a_mount`).

If the site directory also lacks a revision of the access list, the nodes and the command see what they see in a restore with an old site directory. The revocation must succeed there,
so it gets a revision number that has other content on the volumes. Each node now records both lines in its cache directory. If the given-up line returns, the node also enforces the other line's
revoked tokens and pole keys, and logs them. The nodes do not merge the lines into a new revision: without a round, two that are at different revisions would give one number two contents.

**hidden_history.** A node that had missed those revocations did not enforce them. They now enter the [set that all nodes merge](bug-deleted-cache-blocks-revocation.md), which has no revision number.
The returning list's root keys, authorities and last admin tokens stay valid, since nothing could be served or corrected without them.

**repeated-revocations-lock-out-new-key.** A tester model repeated two lost revocations in another order. Both lines then had the same content and checksum, so the current one passed for the lost one,
and the nodes refused the key of the next `keys add-pole`. A fork now compares whole lineages.

**Tests.** `tests/server/test_merged_revocations.py`, `test_no_revocation_is_saved_only_below_the_mount_points` and `tests/server/test_lost_rounds.py`; `tests/server/test_access_forks.py`.
