# `site apply` and `keys` ignore that the site file is later than the nodes

**Found by** a tester model, on real processes, after the push of [pull-erases-newer-site](bug-pull-erases-newer-site.md) was removed.

| Name | Symptom | Fix |
|---|---|---|
| apply-starts-second-history | On unmounted nodes, `site apply` took decided revisions for edits, and started a sector again. Its results read 410 after the mount. | `apply` refuses a later file. The check for empty volumes exempts only changes of nodes and placement, not all that come with one. |
| rotation-on-copies-uses-old-site | On copies, a rotation skipped a later pole, and issued secrets for a destroyed node. | Every change of the access list refuses a later file, unless it only changes tokens or revokes poles. |
| keys-write-pole-files-of-given-up-site | `keys add-pole` ended a key, and wrote no new file. | The same. |
| refused-pull-sends-given-up-access | A `site pull` that exited 2 had sent an access list that a restore gave up, and locked out all poles. | With a later site file, the pull first settles the nodes' own configuration, and sends nothing if it is refused. |

**Cause.** Only the commands that rewrite the site file checked its revision. No command can tell whether a later file awaits a restore or was given up by one.

**Cost.** Keys are rotated after `site restore`, not before.

A command that was not refused still sent a later access list, until [given-up-rotation-repeated](bug-given-up-rotation-repeated.md) was fixed.

**Tests.** `test_later_site_file_allows_only_revocations_before_the_restore` and `test_added_node_carries_no_other_change_below_the_mount_points`.
