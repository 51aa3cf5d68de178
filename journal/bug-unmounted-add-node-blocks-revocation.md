# After `add-node` and `pull` during an unmount, the site refuses every revocation

**Found by** a tester model, on real processes.

**Symptom.** After the mount, the site served, but every change exited 1 until `site restore`.

**Cause.** The pull's ballot on the new revision replaced the vote for that revision in the cache directories. After the mount, all nodes had lost a revision that nothing could decide again.

**Fix.** `site pull` starts no ballot while all data directories of a bootstrapped site are empty.

**Cost.** Such a pull does not settle an interrupted change.

A second change of the node list during the unmount had the same effect, until the [copy of the configuration in the cache directory](bug-revocation-forgotten-with-cache-intact.md) kept both.

**Tests.** `test_pull_below_the_mount_points_blocks_no_later_revocation` and `two_nodes_added`.
