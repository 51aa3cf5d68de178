# The backup of a stopped node assumed when it had stopped

**Found by** models, while they fixed [the hung worker](bug-backup-hides-gap-of-hung-worker-0.md).

**Symptom.** `backup` exited 0 with more than the last 3 s absent, for a node that was paused until it was killed, and for a lagging node of version 0.2.0.

**Cause.** The run record, like the newest saved frame, is only a lower bound of the stop. The command used it as an upper bound.

**Fix.** The command exits 0 only with a final record, which a process writes after it has seen the node end. That is the supervisor, or else a detached process that waits for the lock.
Without one it copies everything, and exits 1 with "unknown".

A machine that was frozen and then turned off leaves the disk of one that failed at once, so nothing better can be said of either.

**Rejected.** Without the detached process, every killed node would be unknown. For 0.2.0, the newest frame of any sector reveals one lagging sector, but not a node that was cut off.

**Cost.** One sleeping process per node, which shares the supervisor's memory. A backup after a failure of the machine, or of a node that last ran 0.2.0, exits 1 until the node has run again.
A pause of up to 0.5 s counts as part of the exit.

**Tests.** `paused_supervisor` in `tests/server/test_backup_coverage.py`, and `run_record` in `tests/server/test_backup.py`, whose fixtures now have a final record.
