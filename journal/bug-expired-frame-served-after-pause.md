# A replica that resumes after a pause serves expired frames

**Found by** a tester model, on real processes.

**Symptom.** After a pause of 6 s, a node briefly answered 200 for a frame for which both peers had answered 410.

**Cause.** The first live decision, or a heartbeat that was queued during the pause, ended the cautious bound on the expiry. The missed frames then counted as an outage until a newer heartbeat reported them.

**Fix.** All overdue frames count as served from the time at which a confirmed peer's newest summary was produced, which its echo proves. A frame that may have expired by that count reads 503.

**Cost.** During an outage, and for about a second after it, up to 2 s more of the oldest frames read 503. A decision within its deadline of 250 ms is [a separate cause](bug-decision-in-flight-revives-expired-frame.md).

**A second cause.** A model swept the duration of the fault, and 10 of 60 isolations of the owner still served an expired frame. The three newest frames were
left out of the count even if earlier ones were missing, although the peers may have served them. They now count whenever an overdue or an earlier frame is missing.

**Test.** `test_returning_replica_serves_no_frame_that_has_expired_meanwhile`.
