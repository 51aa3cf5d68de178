# The backup of a stopped node that had lagged exits 0 (open)

**Found by** a developer model as a lead, and reproduced with the disk of a virtual cluster.

**Symptom.** A node was cut off for 15 s, and then stopped. `backup` reported no problem, although the copy lacked those 15 s. The manual allows
only the last 3 s before the node stopped. The other two backups hold the results.

**Cause.** For a stopped node, the command takes the newest frame in its directory for the time at which it stopped.

**Attempt.** None. The node could record when it last ran, and the command could demand all frames up to 3 s before that.

**Test.** `stopped_while` in `tests/known_issues/test_backup_coverage.py` is expected to fail.
