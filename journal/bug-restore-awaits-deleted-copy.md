# restore-awaits-deleted-copy

**Found by** a tester model, on real processes.

**Symptom.** `site restore --without-data` waited 30 s for the history of a drained node whose directory had been deleted, and exited 1.

**Cause.** The node reread its stored histories only after a site revision, and the command read that list only once.

**Fix.** The node also rereads them when a sector's directory appears or disappears. The command stops waiting for a node that no longer reports the history.

**Cost.** Each worker lists the data directory twice per second, in a thread.

**Test.** `test_restore_awaits_no_history_that_was_deleted`.
