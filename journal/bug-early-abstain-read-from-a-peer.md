# A shed frame could be read before its capture

**Found by** reading the code. It was not shown on real processes.

**Cause.** A shed frame is decided up to 90 ms early, and a replica hid only those that it held itself. One that had voted on the frame without learning it fetched the abstain from a peer.

**Fix.** `EarlyAbstains.hide_outcomes` cuts every answer at the newest captured frame, unless a later one has a result, which shows that the clock is behind.

**Test.** `test_replica_that_has_missed_an_early_abstain_does_not_serve_it_from_a_peer`.
