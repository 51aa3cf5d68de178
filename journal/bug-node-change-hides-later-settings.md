# A node change before a restore reverted maps and poses

**Found by** a tester model, on real processes, in 2 of 2 runs. The site file was one map save old, and the nodes' `configuration.json` had been deleted as the manual says for a lost admin token.
After `site add-node`, the restore exited 0 and served the old map without a word. The same happened to poses, budgets and removals.

**Cause.** The restore compared the data's revision with the file's. A node change before a restore starts another branch, which uses the data's numbers again. A second one also replaced `maps/index`.

**Fix.** A revision that changes only nodes and replicas records `settings_revision`, the last one that changed anything else. The restore and the map index compare with that.
If the data is of the file's own branch, the settings between the two revisions are equal, so taking them changes nothing. Any other change is refused while the nodes await a restore and the data has later settings.

| Rejected | Why |
|---|---|
| A checksum of the lineage in each epoch and in the index, our first idea | No existing backup has one, and old backups are what a restore reads. It also shows only that the branches differ, not where they part. |
| A copy of the site in the data directory, which the remedy does not delete | The same gap for old backups, if the file is deleted before the first start. |
| A revision for each sector and map | One more key per sector in a file that people edit, for a case that the refusal already covers. |
| Refusing node changes | A restore needs them when an address is gone. |

The same review found four settings that a restore reverted even without a node change: `routing`, a later bundle, the removal of the last map before a backup's first run, and a range of 40 m under a file with a longer one.
A bundle is now taken if a node has it, which every complete backup ensures.

**Not covered.** A node change that an earlier release made before the restore. And nodes that serve from reverted machines, get other settings, and are then restored from later backups without their `configuration.json`: the higher number wins.

**Cost.** One key in `site.toml` after a node change, and peer protocol 7.

**Tests.** `test_node_changes_before_a_restore_hide_no_later_setting`, for eight settings, and `test_restore_after_node_changes_takes_pose_and_bundle_from_the_data` on real processes.
