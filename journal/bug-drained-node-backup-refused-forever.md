# The backup of a drained node blocks later ones

**Found by** a tester model, on real processes.

**Symptom.** After one run on a drained node, `backup` refused its own output as "neither empty nor a backup". On a spare node it asked whether the volume was mounted.

**Cause.** The run copied the configuration and the bundles, and a backup is recognized by its sector directories.

**Fix.** A node whose configuration gives it no replica has nothing to back up. The command writes nothing, and exits 0.

**Test.** `test_backup_of_a_node_without_replicas_does_not_block_later_ones`.
