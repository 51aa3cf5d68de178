# The backup of a stopped node that had lagged exits 0

**Found by** a developer model as a lead, and reproduced with the disk of a virtual cluster and on real processes.

**Symptom.** A node was cut off for 15 s, and then stopped. `backup` reported no problem, although the copy lacked those 15 s. The manual allows
only the last 3 s before the node stopped. The other two backups hold the results.

**Cause.** For a stopped node, the command took the newest frame in its directory for the time at which it stopped.

**Fix.** The lock file holds the frame until which the node runs, and the command demands all frames up to 3 s before it. A thread of worker 0
writes the time of its next write, so the value also bounds a crash. The supervisor writes it once more when it exits, which covers a paused worker.
The frame is that of the group clock: a slow wall clock would hide a gap, and a fast one would invent one.

**Rejected.** A field in the manifest is not written when the disk is full or the replica cannot start, which are causes of lag. Modification
times of the vote files are only accurate to the 10 s between checkpoints. Periodic writes by the supervisor would let a stalled disk delay revocations.

**Cost.** Five synchronous writes of 21 bytes per second and node. A node that outlasts both peers by 3 s gets exit 1, although nothing
was delivered meanwhile: its directory is that of a node that was cut off. Healthy replicas were at most 4 frames (voters) and 27 frames
(the third) behind the record, in 12,000 samples, against the 30 allowed.

**Limit.** A node that cannot write at all, and is then killed, leaves the same disk as one that crashed earlier. Version 0.2.0 wrote no record.

**Test.** `tests/server/test_backup_coverage.py`, on real processes. It replaces the expected failure on a virtual cluster, which has replicas but no node.
