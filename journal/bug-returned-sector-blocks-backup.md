# A sector that returns to a node after its directory expired blocks the node's backup

**Found by** a model, as a lead. Reproduced in one process, on real files.

**Symptom.** Every later `backup` to the existing output exited 2 with "choose a new --output", and copied none of the node's sectors.

**Cause.** A node deletes the directory of a departed replica once its results have expired, but the backup keeps its copy. The returning
replica gets a directory with a new identity, which the command took for a rebuilt one.

**Fix.** The refusal protects the results in the backup. A directory with another identity is now accepted if it has the backup's site,
sector, node and history, and its durable expiry frame covers every result and vote in the backup. The usual update then deletes only
expired segments.

**Limits.** A directory that is deleted by hand before the backup's results expire still counts as rebuilt, and needs a new `--output`.
A run is also refused until the returning replica has saved its expiry frame.

**Test.** `test_backup_continues_when_a_replica_returns_after_its_directory_expired`, and
`test_new_directory_replaces_only_an_expired_backup_of_the_same_replica` for the refusals that stay.
