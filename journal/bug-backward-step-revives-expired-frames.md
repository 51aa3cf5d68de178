# An expired frame reads 200 on another node after a backward step of all clocks

**Found by** a tester model, on real processes. It precedes [the fix for forward steps](bug-forward-step-expires-results-early.md), which made it more frequent.

**Symptom.** All clocks step back by 2 s. When the group follows, a frame that has read 410 on one node reads 200 on another, until the next heartbeats.

**Cause.** A read examined the expiry only for a frame that was older than the period by the replica's clock. After the step, that clock precedes the served frames.

**Fix.** A read measures the age from the newest of the clock, the replica's served frames and its peers'. It also applies the expiry that a peer has just reported, without waiting for the periodic work.

**Cost.** After a backward step, the few oldest frames can read 503 until the clock has caught up, which takes at most 5 s.

**Test.** `test_backward_step_revives_no_expired_frame` in `tests/replication/test_final_expiry.py`.
