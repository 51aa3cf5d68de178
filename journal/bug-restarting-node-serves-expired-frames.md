# A restarting node serves frames that a lower retention period has expired

**Found by** a tester model, on real processes. It is a regression of [the fix for the lone survivor](bug-lone-survivor-serves-no-history.md). Before that, it needed the poles to confirm the clock, or a partition without a restart.

**Symptom.** The period is lowered while a node is down. That node restarts, and answers 200 for a frame that has read 410 until it reaches a peer.
On real processes, this showed only with the peers cut off or stopped. In virtual time, it also showed while the node connected to them.

**Cause.** With evidence of the time, the replica judged by its old period before any peer had reported. It also ignored the expiry of a peer with newer epochs.

**Partial fix.** For 1.2 s after a replica has loaded its vote log, a read waits for the heartbeat of a confirmed peer. A read also respects the expiry of every reachable peer, and the shorter period of a peer's later site file.

**Still open** (`lower_retention`). The tester's case remains. A replica that reaches no peer for longer judges by the last period that it knows, whether it has restarted or not.
It has the same disk, clocks and messages as the only survivor of a blackout, which must serve its history, so no rule is right for both.
The fix for the lone survivor stays, because its bug was worse: an ordinary blackout withheld all history. Undoing it would also leave this bug for a node that is cut off while it runs, or that the poles reach.

**Cost.** A node that starts alone answers its first reads up to 1.3 s later.

**Tests.** `test_restart_serves_no_frame_that_a_lower_retention_has_expired` in `tests/replication/test_final_expiry.py`.
The open case is `test_isolated_replica_serves_no_frame_that_a_lower_retention_has_expired` in `tests/known_issues/test_lone_replica.py`.
