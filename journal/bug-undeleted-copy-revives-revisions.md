# A cache copy that cannot be deleted revives given-up revisions

**Found by** a model that read the code, and confirmed by the test below.

**Symptom.** With a read-only cache directory, a node's first restart after a restore adopted the revisions that the restore had given up.

**Cause.** The failed deletion of the copy was only logged, and forgotten at the restart.

**Fix.** The node then writes the copy's checksum to `configuration-discarded.json` in its data directory, and ignores a copy with that checksum. If that fails too, so does its vote.

**Cost.** One small file, only after such a failure.

**Test.** `test_given_up_copy_that_cannot_be_deleted_is_not_recovered`.
