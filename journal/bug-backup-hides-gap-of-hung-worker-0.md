# The backup of a node that was killed while worker 0 hung exited 0

**Found by** a tester model, on real processes. It also gave the two leads below, which tests confirmed.

**Symptom.** Worker 0 was paused for 12 s while worker 1 kept writing, and the node was killed. `backup` exited 0, and after a restore from
it about 180 delivered results read 410. A restart with a slow clock and no peer also hid a gap. An I/O error on `lock` ended the backup
before it had copied anything, and a damaged `lock` counted as no record.

**Cause.** Only worker 0 wrote the [run record](bug-backup-of-lagging-stopped-node.md), by the clock of a replica that may have heard no peer.

**Fix.** Every worker runs the recorder, and the first to wake up in an interval writes. A restarted node counts on from the previous record if
its wall clock is earlier, and only a ready replica can set that time back.
If the record is unreadable, the command copies everything and exits 1. It does not read a running node's record.

**A node that last ran 0.2.0** wrote no record; see the [later fix](bug-backup-assumes-time-of-stop.md).
In one attempt, the command also took the newest frame of any sector as a bound on the stop. That reported a gap in the fixture of version 0.2.0,
whose two sectors' known frames end 52 frames apart, and three tests require none. The gap is real, since another node has those frames, so those tests are wrong.
The change was dropped because no time was left to replace them and have that reviewed.

**Cost.** One thread per worker, which wakes five times a second. After a run with a fast clock and no ready replica, the backup exits 1
until the node has been ready again.

**Test.** `first_worker_hung` and `wrong_clock` in `tests/server/test_backup_coverage.py`, and `run_record` in `tests/server/test_backup.py`.
